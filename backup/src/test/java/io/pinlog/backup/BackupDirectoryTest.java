package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  @Test
  void releaseOfAnEarlierBackupIsNeverOverwrittenInPlace(@TempDir Path path) throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    directory.writeBytes("release.jar", new byte[] {1, 2, 3});
    Path earlierFile = Files.createLink(path.resolve("link"), path.resolve("release.jar"));

    BackupFile written = directory.writeBytes("release.jar", new byte[] {1});

    assertThat(earlierFile).hasBinaryContent(new byte[] {1, 2, 3});
    assertThat(directory.readBytes(written)).containsExactly(1);
    assertThat(written.getName()).isEqualTo("release.jar");
  }
}
