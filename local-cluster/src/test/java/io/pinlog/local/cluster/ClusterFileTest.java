package io.pinlog.local.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  @Test
  void syncsItsContentAndItsName(@TempDir Path directory) throws IOException {
    Path recordingFile = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      new ClusterFile(List.of()).writeTo(directory);
      recording.stop();
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> event.getString("path"))
        .contains(directory.resolve("cluster.json.tmp").toString(), directory.toString());
  }
}
