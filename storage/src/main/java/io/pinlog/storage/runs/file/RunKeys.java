package io.pinlog.storage.runs.file;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.Tombstones;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * The keys of runs and their hashes. A state key is a table ID and the table's key. A chunk key is
 * the state key of a stream and the position of the chunk's last record.
 */
public final class RunKeys {
  public static final int STREAM_TABLE = 1;
  public static final int TABLE_COUNT = Byte.MAX_VALUE;
  public static final int MAX_KEY_BYTES = 32_000;

  /** A table ID, a slot, a terminator and a position. */
  public static final int MIN_CHUNK_KEY_BYTES = 1 + Short.BYTES + 1 + Long.BYTES;

  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private RunKeys() {}

  public static byte[] createKey(int tableId, ByteString key) {
    byte[] bytes = new byte[1 + key.size()];
    bytes[0] = (byte) tableId;
    key.copyTo(bytes, 1);
    return bytes;
  }

  /** Returns a key below those of the streams in {@code slot}, and above all earlier streams. */
  public static byte[] createSlotKey(int slot) {
    return createKey(STREAM_TABLE, Keys.encodeSlot(slot));
  }

  public static byte[] createChunkKey(byte[] streamKey, long position) {
    byte[] bytes = Arrays.copyOf(streamKey, streamKey.length + Long.BYTES);
    Bytes.putLong(bytes, streamKey.length, position);
    return bytes;
  }

  public static int decodeSlot(byte[] streamKey) {
    return Bytes.getUnsignedShort(streamKey, 1);
  }

  /** Returns the state key of the tombstone of the stream with the state key {@code streamKey}. */
  public static byte[] createTombstoneKey(byte[] streamKey) {
    return createKey(
        Table.TOMBSTONES.id(),
        Tombstones.createKey(UnsafeByteOperations.unsafeWrap(streamKey, 1, streamKey.length - 1)));
  }

  public static String decodeStreamId(byte[] streamKey) {
    int start = 1 + Short.BYTES;
    return new String(streamKey, start, streamKey.length - start - 1, StandardCharsets.UTF_8);
  }

  public static long hashKey(byte[] bytes, int offset, int length, long seed) {
    return HASH.hash(bytes, offset, length, seed);
  }

  /** Returns 0 if and only if {@code requestId} is empty. */
  public static long hashRequestId(ByteString requestId, long streamHash) {
    long hash = HASH.hash(requestId.toByteArray(), 0, requestId.size(), streamHash);
    return requestId.isEmpty() ? 0 : hash == 0 ? 1 : hash;
  }

  /** Returns whether a state that covers {@code slots} includes a state key or a chunk key. */
  public static boolean containsKey(SlotRange slots, Cursor entry) {
    int slot = Table.getSlot(entry.keyBytes[entry.keyOffset], entry.wrapTableKey());
    return slot == Table.NO_SLOT || Slots.containsSlot(slots, slot);
  }
}
