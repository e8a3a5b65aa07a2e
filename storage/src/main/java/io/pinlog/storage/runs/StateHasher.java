package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RunKeys;
import java.security.MessageDigest;
import java.util.function.LongConsumer;

/** Hashes the content of a view, in a form that does not depend on its runs or chunks. */
final class StateHasher {
  private static final int THROTTLE_INTERVAL_BYTES = 256 << 10;

  private final MessageDigest digest = Hashes.createSha256();
  private final byte[] lengthBytes = new byte[Integer.BYTES];
  private final LongConsumer throttle;
  private long unreportedBytes;

  StateHasher(LongConsumer throttle) {
    this.throttle = throttle;
  }

  ByteString computeHash(RunView view) {
    view.scanEntries(
        new byte[] {0},
        new byte[] {RunKeys.TABLE_COUNT},
        entry -> {
          addField(entry.keyBytes, entry.keyOffset, entry.keyLength);
          addField(entry.valueBytes, entry.valueOffset, entry.valueLength);
          return true;
        });
    byte[] endKey = RunKeys.createSlotKey(view.getSlots().getEnd());
    Cursor chunks =
        view.openChunks(
            new RecordRange(RunKeys.createSlotKey(view.getSlots().getStart()), 0), endKey);
    byte[] streamKey = Bytes.EMPTY;
    boolean deleted = false;
    while (chunks.advanceEntry() && chunks.compareKey(endKey) < 0) {
      if (!ChunkReader.hasStreamKey(chunks, streamKey)) {
        streamKey = ChunkReader.copyStreamKey(chunks);
        deleted = view.isStreamDeleted(streamKey);
        if (!deleted) {
          addField(streamKey, 0, streamKey.length);
        }
      }
      if (deleted) {
        reportBytes(chunks.valueLength);
      } else {
        addBytes(chunks.valueBytes, chunks.valueOffset, chunks.valueLength);
      }
    }
    if (unreportedBytes > 0) {
      throttle.accept(unreportedBytes);
    }
    return ByteString.copyFrom(digest.digest());
  }

  private void addField(byte[] bytes, int offset, int length) {
    Bytes.putInt(lengthBytes, 0, length);
    addBytes(lengthBytes, 0, Integer.BYTES);
    addBytes(bytes, offset, length);
  }

  private void addBytes(byte[] bytes, int offset, int length) {
    digest.update(bytes, offset, length);
    reportBytes(length);
  }

  private void reportBytes(int length) {
    unreportedBytes += length;
    if (unreportedBytes >= THROTTLE_INTERVAL_BYTES) {
      throttle.accept(unreportedBytes);
      unreportedBytes = 0;
    }
  }
}
