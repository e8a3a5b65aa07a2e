package io.pinlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.CheckpointTarget;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** A decoded record body survives a round trip. No checksum shields the decoder here. */
public final class LogRecordTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    HardState hardState = new HardState(1, 2, 3);
    return Stream.<LogRecord>of(
            new LogRecord.SyncMarker(7),
            new LogRecord.GroupState(1, hardState, CheckpointTarget.SAMPLE),
            new LogRecord.Append(1, new Entry(5, 2, EntryType.COMMAND, new byte[3])),
            new LogRecord.SaveHardState(1, hardState),
            new LogRecord.Compact(1, CheckpointTarget.SAMPLE),
            new LogRecord.Reset(1, Checkpoint.EMPTY),
            new LogRecord.DeleteGroup(1))
        .map(LogRecordTarget::encodeBody)
        .toList();
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    LogRecord record;
    try {
      record = RecordCodec.decodeRecord(ByteBuffer.wrap(input));
    } catch (IOException e) {
      return false;
    }
    assertThat(RecordCodec.decodeRecord(ByteBuffer.wrap(encodeBody(record)))).isEqualTo(record);
    return true;
  }

  private static byte[] encodeBody(LogRecord record) {
    ByteBuffer fields = ByteBuffer.allocate(RecordCodec.MAX_FIELD_BYTES);
    byte[] payload = RecordCodec.encodeRecord(record, fields);
    return ByteBuffer.allocate(fields.position() + payload.length)
        .put(fields.flip())
        .put(payload)
        .array();
  }
}
