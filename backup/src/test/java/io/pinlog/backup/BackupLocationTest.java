package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupLocationTest {
  @TempDir Path directory;

  @Test
  void fileOfAnEarlierBackupIsNeverOverwrittenInPlace() throws IOException {
    BackupLocation location = new BackupLocation(directory);
    BackupFile file = location.writeContent("", new byte[] {1, 2, 3}, ".jar");
    Path earlier = Files.createLink(directory.resolve("link"), directory.resolve(file.getName()));

    location.writeContent("", new byte[] {1, 2, 3}, ".jar");

    assertThat(Files.isSameFile(earlier, directory.resolve(file.getName()))).isFalse();
    assertThat(earlier).hasBinaryContent(location.readFile(file));
  }

  @ParameterizedTest
  @CsvSource({"report.pdf, rwxr-xr-x", "000001.manifest, rwx------"})
  void directoryWithOtherFilesKeepsItsModeUnlessItExposesABackup(String name, String expectedMode)
      throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.setPosixFilePermissions(
        Files.createFile(directory.resolve(name)), PosixFilePermissions.fromString("rw-r--r--"));

    new BackupLocation(directory).lockLocation().close();

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo(expectedMode);
  }

  @Test
  void manifestIsNeverReplaced() throws IOException {
    BackupLocation location = new BackupLocation(directory);
    BackupManifest first = BackupManifest.newBuilder().setNumber(1).setBackupId("first").build();
    location.writeManifest(first);
    location.writeManifest(first);

    assertThatThrownBy(() -> location.writeManifest(first.toBuilder().setBackupId("other").build()))
        .hasMessageContaining("Another backup is writing");
    assertThat(location.readManifest(0)).isEqualTo(first);
  }

  @Test
  void namesABucketThatDoesNotAnswer() throws IOException {
    int port;
    try (ServerSocket closed = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = closed.getLocalPort();
    }
    Map<String, String> variables =
        Map.of(
            "PINLOG_S3_ENDPOINT", "http://127.0.0.1:" + port,
            "PINLOG_S3_ACCESS_KEY_ID", "test",
            "PINLOG_S3_SECRET_ACCESS_KEY", "test");

    assertThatThrownBy(() -> new BackupLocation("s3://backups", variables).readManifest(0))
        .hasMessageContainingAll("Cannot use s3://backups", "Connection refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gs://backups/pinlog", "s3://", "s3://backups/../other"})
  void refusesAnotherUrl(String url) {
    assertThatThrownBy(() -> new BackupLocation(url, Map.of()))
        .hasMessageContaining("file:///DIRECTORY or s3://BUCKET/PREFIX");
  }
}
