package io.pinlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.HistoryFile;
import io.pinlog.server.security.CertificateAuthority;
import io.pinlog.storage.runs.directory.DiskRunDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An operation syncs every file and directory that its success depends on. */
class FileDurabilityTest {
  private final Recording recording = new Recording();
  @TempDir Path directory;

  @BeforeEach
  void enableSyncEvents() {
    recording.enable("jdk.FileForce").withoutThreshold();
  }

  @AfterEach
  void closeRecording() {
    recording.close();
  }

  @Test
  void exportSyncsItsContentAndThenItsName() throws IOException {
    Path file = directory.resolve("export");
    recording.start();
    HistoryFile.writeChanges(file, Collections.emptyIterator());

    assertThat(listSyncedPaths()).containsExactly(file, directory);
  }

  @Test
  void authoritySyncsEveryFileAndDirectory() throws IOException {
    CertificateAuthority authority = new CertificateAuthority(directory.resolve("new/security"));
    recording.start();
    authority.createAuthority();
    authority.issueNodeCertificate(List.of("127.0.0.1"));

    try (Stream<Path> paths = Files.walk(directory)) {
      List<Path> expected = paths.toList();
      assertThat(listSyncedPaths()).containsAll(expected);
    }
  }

  @Test
  void deletionOfAStoreSyncsItsParent() throws IOException {
    DiskRunDirectory store = new DiskRunDirectory(directory.resolve("1"));
    recording.start();
    store.deleteDirectory();

    assertThat(listSyncedPaths()).containsExactly(directory);
  }

  /** Returns the paths within the test's directory, and a temporary file under its final name. */
  private List<Path> listSyncedPaths() throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    recording.stop();
    recording.dump(recordingFile);
    return RecordingFile.readAllEvents(recordingFile).stream()
        .filter(event -> event.getEventType().getName().equals("jdk.FileForce"))
        .map(event -> Path.of(event.getString("path").replaceAll("\\.[-0-9a-f]{36}\\.tmp$", "")))
        .filter(path -> path.startsWith(directory))
        .toList();
  }
}
