package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.fuzz.FuzzTarget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The input is the content inside gzip, so that its checksum does not shield the decoder. */
public final class HistoryFileTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() throws IOException {
    StreamChange change =
        StreamChange.newBuilder()
            .setStreamId("claim/1")
            .setRecord(StreamRecord.newBuilder().setRequestId("a").setEpoch(2))
            .build();
    return List.of(encodeChanges(List.of(change, change)));
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    List<StreamChange> changes;
    try {
      changes = decodeChanges(input);
    } catch (IOException e) {
      return false;
    }
    assertThat(decodeChanges(encodeChanges(changes))).isEqualTo(changes);
    return true;
  }

  private static List<StreamChange> decodeChanges(byte[] content) throws IOException {
    Path file = Files.createTempFile("pinlog-fuzz-", ".history");
    try {
      try (OutputStream output =
          new GZIPOutputStream(Files.newOutputStream(file, StandardOpenOption.APPEND))) {
        output.write(content);
      }
      List<StreamChange> changes = new ArrayList<>();
      HistoryFile.readChanges(file, changes::add);
      return changes;
    } finally {
      Files.delete(file);
    }
  }

  private static byte[] encodeChanges(List<StreamChange> changes) throws IOException {
    Path file = Path.of(System.getProperty("java.io.tmpdir"), "pinlog-fuzz-" + UUID.randomUUID());
    HistoryFile.writeChanges(file, changes.iterator());
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return input.readAllBytes();
    } finally {
      Files.delete(file);
    }
  }
}
