package io.pinlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskDirectoryTest {
  @Test
  void openSyncsWhatAKilledProcessCreated(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectory(parent.resolve("2"));
    Path recordingFile = parent.resolve("syncs.jfr");

    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DiskDirectory.open(directory);
      recording.stop();
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .contains(parent.toString(), directory.toString());
  }
}
