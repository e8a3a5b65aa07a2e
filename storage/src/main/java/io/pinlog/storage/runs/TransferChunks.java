package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Frames;
import io.pinlog.storage.runs.file.RunKeys;
import java.nio.ByteBuffer;

/**
 * The chunks of an incremental transfer: a version byte, then a frame whose content starts with a
 * type byte. docs/internals/formats/store.md has their fields. An instance builds them.
 */
final class TransferChunks {
  static final byte FORMAT_VERSION = 2;

  static final byte HEADER = 1;
  static final byte RECORDS = 2;
  static final byte STATE = 3;
  static final byte END = 4;

  /** The key of an entry whose value is the hashes of state entries that the receiver has. */
  static final byte[] HASHES_KEY = {-1};

  private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;

  /**
   * The records that a receiver has: all up to {@code lowIndex}, and those up to {@code highIndex}
   * that are at or before {@code lastKey}.
   *
   * @param lastKey a chunk key, or empty if the indexes are equal
   */
  record RecordCursor(long lowIndex, long highIndex, ByteString lastKey) {
    static RecordCursor createAfter(long logIndex) {
      return new RecordCursor(logIndex, logIndex, ByteString.EMPTY);
    }

    byte[] encodeCursor() {
      ByteBuffer target = ByteBuffer.allocate(2 * Long.BYTES + lastKey.size());
      lastKey.copyTo(target.putLong(lowIndex).putLong(highIndex));
      return target.array();
    }

    static RecordCursor decodeCursor(ByteBuffer source) {
      return new RecordCursor(source.getLong(), source.getLong(), ByteString.copyFrom(source));
    }
  }

  /**
   * What a receiver has.
   *
   * @param stateIndex the applied index of its state entries, or 0 if it cannot use them
   * @param hashSeed is random, so that no client can choose entries with equal hashes
   */
  record ResumePoint(long stateIndex, long hashSeed, RecordCursor records) {
    byte[] encodePoint() {
      byte[] cursor = records.encodeCursor();
      return ByteBuffer.allocate(2 * Long.BYTES + cursor.length)
          .putLong(stateIndex)
          .putLong(hashSeed)
          .put(cursor)
          .array();
    }

    /** Empty {@code bytes} stand for a receiver that has nothing. */
    static ResumePoint decodePoint(byte[] bytes) {
      ByteBuffer source = ByteBuffer.wrap(bytes);
      return bytes.length == 0
          ? new ResumePoint(0, 0, RecordCursor.createAfter(-1))
          : new ResumePoint(source.getLong(), source.getLong(), RecordCursor.decodeCursor(source));
    }

    long hashEntry(Cursor entry) {
      return RunKeys.hashKey(
          entry.valueBytes,
          entry.valueOffset,
          entry.valueLength,
          RunKeys.hashKey(entry.keyBytes, entry.keyOffset, entry.keyLength, hashSeed));
    }
  }

  private byte[] content = Bytes.EMPTY;
  private int length;

  int getSizeBytes() {
    return length;
  }

  /** Returns a buffer for the next {@code byteCount} bytes of the chunk. */
  ByteBuffer addBytes(int byteCount) {
    content = Bytes.ensureLength(content, length + byteCount);
    length += byteCount;
    return ByteBuffer.wrap(content, length - byteCount, byteCount);
  }

  void addEntry(byte[] key, byte[] valueBytes, int valueOffset, int valueLength) {
    addBytes(ENTRY_HEADER_BYTES + key.length + valueLength)
        .putInt(key.length)
        .putInt(valueLength)
        .put(key)
        .put(valueBytes, valueOffset, valueLength);
  }

  /** Returns the chunk, and starts the next. */
  byte[] finishChunk() {
    byte[] frame = Frames.encodeFrame(content, length);
    length = 0;
    return ByteBuffer.allocate(1 + frame.length).put(FORMAT_VERSION).put(frame).array();
  }

  /** Verifies a chunk, and returns its content. */
  static ByteBuffer decodeChunk(byte[] chunk) {
    if (chunk.length == 0 || chunk[0] != FORMAT_VERSION) {
      throw new CorruptDataException("Expected a chunk of format version " + FORMAT_VERSION);
    }
    return Frames.decodeFrame(chunk, 1, "a transferred chunk");
  }

  /** Opens the entries in the rest of {@code source}. */
  static Cursor openEntries(ByteBuffer source) {
    return new Cursor() {
      @Override
      public boolean advanceEntry() {
        if (!source.hasRemaining()) {
          return false;
        }
        keyBytes = source.array();
        valueBytes = keyBytes;
        keyLength = source.getInt();
        valueLength = source.getInt();
        if (keyLength < 1 || valueLength < 0 || keyLength > source.remaining() - valueLength) {
          throw new CorruptDataException("An entry exceeds the bounds of its transferred chunk");
        }
        keyOffset = source.arrayOffset() + source.position();
        valueOffset = keyOffset + keyLength;
        source.position(source.position() + keyLength + valueLength);
        return true;
      }
    };
  }
}
