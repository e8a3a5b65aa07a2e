package io.pinlog.storage.wal;

import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.HardState;
import io.pinlog.storage.wal.LogRecord.Append;
import io.pinlog.storage.wal.LogRecord.Compact;
import io.pinlog.storage.wal.LogRecord.DeleteGroup;
import io.pinlog.storage.wal.LogRecord.GroupState;
import io.pinlog.storage.wal.LogRecord.Reset;
import io.pinlog.storage.wal.LogRecord.SaveHardState;
import io.pinlog.storage.wal.LogRecord.SyncMarker;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Encodes a record's body as fixed-size fields followed by a variable-length payload. */
final class RecordCodec {
  /** The body's length and checksum, which precede the body. */
  static final int PREFIX_BYTES = 2 * Integer.BYTES;

  static final int MAX_FIELD_BYTES = 1 + Integer.BYTES + 3 * Long.BYTES;
  static final int MAX_BODY_BYTES = MAX_FIELD_BYTES + Entry.MAX_DATA_BYTES;

  /** The prefix, the type and a group ID. No record is shorter. */
  static final int HEAD_BYTES = PREFIX_BYTES + 1 + Integer.BYTES;

  /** The offset of the salt in a sync marker. */
  static final int MARKER_SALT_OFFSET = PREFIX_BYTES + 1;

  private static final byte SYNC_MARKER = 1;
  private static final byte GROUP_STATE = 2;
  private static final byte APPEND = 3;
  private static final byte SAVE_HARD_STATE = 4;
  private static final byte COMPACT = 5;
  private static final byte RESET = 6;
  private static final byte DELETE_GROUP = 7;
  private static final byte[] NO_PAYLOAD = new byte[0];

  private RecordCodec() {}

  /** Writes the record's fields to {@code fields}, and returns its payload without copying it. */
  static byte[] encodeRecord(LogRecord record, ByteBuffer fields) {
    return switch (record) {
      case SyncMarker(long salt) -> {
        fields.put(SYNC_MARKER).putLong(salt);
        yield NO_PAYLOAD;
      }
      case GroupState(int groupId, HardState hardState, Checkpoint checkpoint) -> {
        writeHardState(fields.put(GROUP_STATE).putInt(groupId), hardState);
        yield checkpoint.toBytes();
      }
      case Append(int groupId, Entry entry) -> {
        fields.put(APPEND).putInt(groupId);
        fields.putLong(entry.index()).putLong(entry.term()).put(entry.type().getCode());
        yield entry.data();
      }
      case SaveHardState(int groupId, HardState hardState) -> {
        writeHardState(fields.put(SAVE_HARD_STATE).putInt(groupId), hardState);
        yield NO_PAYLOAD;
      }
      case Compact(int groupId, Checkpoint checkpoint) -> {
        fields.put(COMPACT).putInt(groupId);
        yield checkpoint.toBytes();
      }
      case Reset(int groupId, Checkpoint checkpoint) -> {
        fields.put(RESET).putInt(groupId);
        yield checkpoint.toBytes();
      }
      case DeleteGroup(int groupId) -> {
        fields.put(DELETE_GROUP).putInt(groupId);
        yield NO_PAYLOAD;
      }
    };
  }

  /** Tests the first {@link #HEAD_BYTES} of a record. */
  static boolean isAppend(ByteBuffer head, int groupId) {
    return head.get(PREFIX_BYTES) == APPEND && head.getInt(PREFIX_BYTES + 1) == groupId;
  }

  /** Decodes a body whose checksum is valid. */
  static LogRecord decodeRecord(ByteBuffer body) throws IOException {
    try {
      return readRecord(body);
    } catch (BufferUnderflowException | IllegalArgumentException e) {
      throw new IOException("A log record has a valid checksum but an unknown format: " + e, e);
    }
  }

  private static LogRecord readRecord(ByteBuffer body) throws IOException {
    byte type = body.get();
    return switch (type) {
      case SYNC_MARKER -> new SyncMarker(body.getLong());
      case GROUP_STATE -> new GroupState(body.getInt(), readHardState(body), readCheckpoint(body));
      case APPEND -> new Append(body.getInt(), readEntry(body));
      case SAVE_HARD_STATE -> new SaveHardState(body.getInt(), readHardState(body));
      case COMPACT -> new Compact(body.getInt(), readCheckpoint(body));
      case RESET -> new Reset(body.getInt(), readCheckpoint(body));
      case DELETE_GROUP -> new DeleteGroup(body.getInt());
      default -> throw new IOException("Unknown log record type: expected 1 to 7, found " + type);
    };
  }

  /**
   * Starts a record's checksum. The salt and the offset make a record invalid anywhere else, which
   * exposes misdirected writes and the old content of a recycled file.
   */
  static CRC32C startChecksum(long salt, long offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(salt).putLong(offset).flip());
    return checksum;
  }

  private static void writeHardState(ByteBuffer fields, HardState state) {
    fields.putLong(state.term()).putLong(state.votedFor()).putLong(state.votedForNonce());
  }

  private static HardState readHardState(ByteBuffer body) {
    return new HardState(body.getLong(), body.getLong(), body.getLong());
  }

  private static Entry readEntry(ByteBuffer body) {
    return new Entry(
        body.getLong(), body.getLong(), EntryType.fromCode(body.get()), readPayload(body));
  }

  private static Checkpoint readCheckpoint(ByteBuffer body) {
    return Checkpoint.fromBytes(readPayload(body));
  }

  private static byte[] readPayload(ByteBuffer body) {
    byte[] payload = new byte[body.remaining()];
    body.get(payload);
    return payload;
  }
}
