package io.pinlog.core.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import java.security.MessageDigest;

/**
 * The entries of {@link Table#TOMBSTONES}. A key holds a hash instead of the stream ID, so its size
 * is constant and the ID is erased with the stream.
 */
public final class Tombstones {
  /** Keeps a tombstone, with its key and its share of indexes and filters, within 64 bytes. */
  public static final int MAX_VALUE_BYTES = 32;

  private static final int HASH_BYTES = 16;

  private Tombstones() {}

  /** Returns the slot of {@code stream}, then the first 16 bytes of the SHA-256 of its ID. */
  public static ByteString createKey(StreamKey stream) {
    return createKey(stream.toBytes());
  }

  /** Like {@link #createKey(StreamKey)}, for a {@link StreamKey#toBytes} key. */
  public static ByteString createKey(ByteString streamKey) {
    MessageDigest digest = Hashes.createSha256();
    digest.update(streamKey.substring(Short.BYTES, streamKey.size() - 1).toByteArray());
    return streamKey
        .substring(0, Short.BYTES)
        .concat(ByteString.copyFrom(digest.digest(), 0, HASH_BYTES));
  }

  /** Stores the tombstone, as part of {@link HistoryTransaction#deleteStream}. */
  public static void putTombstone(
      HistoryTransaction transaction, StreamKey stream, ByteString tombstone) {
    checkArgument(
        tombstone.size() <= MAX_VALUE_BYTES,
        "Expected a tombstone of at most %s bytes, found %s",
        MAX_VALUE_BYTES,
        tombstone.size());
    transaction.putValue(Table.TOMBSTONES, createKey(stream), tombstone);
  }
}
