package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MissingFileFinderTest {
  @TempDir Path directory;
  private final List<BackupFile> files = new ArrayList<>();
  private BackupLocation location;
  private MissingFileFinder finder;

  @BeforeEach
  void writeFirstCut() throws IOException {
    location = new BackupLocation(directory);
    finder = new MissingFileFinder(location);
    for (byte value = 0; value < 3; value++) {
      files.add(location.writeContent("partition-1/", new byte[] {value}, ""));
    }
    assertThat(finder.findMissingFiles(files)).isEmpty();
  }

  @Test
  void findsAMissingNewFileAtOnce() throws IOException {
    files.add(location.writeContent("partition-1/", new byte[] {3}, ""));
    Files.delete(directory.resolve(files.getLast().getName()));

    assertThat(finder.findMissingFiles(files)).containsExactly(files.getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void findsSilentCorruptionOfAnEarlierFile(int index) throws IOException {
    Files.write(directory.resolve(files.get(index).getName()), new byte[] {9});

    Set<BackupFile> found = Set.of();
    while (found.isEmpty()) {
      Parallel.sleepFor(Duration.ofMillis(1));
      found = finder.findMissingFiles(files);
    }
    assertThat(found).containsExactly(files.get(index));
  }
}
