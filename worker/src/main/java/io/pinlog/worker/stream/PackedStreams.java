package io.pinlog.worker.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.HeadCache;
import io.pinlog.api.v1.StreamHead;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cached streams whose states are small, as bytes that each step overwrites. A cached object
 * would make every young collection scan it and copy its state (journal/step-path.md). Thread-safe.
 */
final class PackedStreams {
  private static final int SHARD_COUNT = 32;

  /** The minimum epoch, the confirmed epoch and term, a flag and the length of the snapshots. */
  private static final int HEADER_BYTES = 3 * Long.BYTES + 1 + Short.BYTES;

  /** A stream ID, encoded once so that a removal needs no memory. */
  static final class Key {
    final String streamId;
    private final byte[] bytes;
    private final long hash;

    Key(String streamId) {
      this.streamId = streamId;
      bytes = streamId.getBytes(UTF_8);
      hash = hashKey(bytes, 0, bytes.length);
    }
  }

  private final HeadCache[] shards = new HeadCache[SHARD_COUNT];

  PackedStreams(long maxBytes) {
    Arrays.setAll(shards, _ -> new HeadCache(() -> maxBytes / SHARD_COUNT, PackedStreams::hashKey));
  }

  /** Returns a new object, whose states are still snapshots. */
  @Nullable CachedStream findStream(Key key) {
    HeadCache shard = getShard(key);
    ByteString packed;
    synchronized (shard) {
      packed = shard.findState(key.bytes, key.hash);
    }
    return packed == null ? null : unpackStream(key, packed);
  }

  /** Returns false, and leaves no entry, if the stream's ID or head is too large. */
  boolean putStream(CachedStream stream) {
    ByteString packed = packStream(stream);
    HeadCache shard = getShard(stream.key);
    synchronized (shard) {
      try {
        return shard.putState(stream.key.bytes, stream.key.hash, packed);
      } catch (OutOfMemoryError e) {
        // The ring could not grow, and has at most lost entries.
        return false;
      }
    }
  }

  void removeStream(Key key) {
    HeadCache shard = getShard(key);
    synchronized (shard) {
      shard.removeState(key.hash);
    }
  }

  /** A shard uses the lowest and the highest bits of the hash. */
  private HeadCache getShard(Key key) {
    return shards[(int) (key.hash >>> 24) & (SHARD_COUNT - 1)];
  }

  private static long hashKey(byte[] bytes, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
  }

  private static ByteString packStream(CachedStream stream) {
    byte[] head = stream.getHead().toByteArray();
    ByteString snapshots = stream.getSnapshots();
    ByteBuffer packed =
        ByteBuffer.allocate(HEADER_BYTES + snapshots.size() + head.length)
            .putLong(stream.minimumEpoch)
            .putLong(stream.confirmedEpoch)
            .putLong(stream.confirmedTerm)
            .put((byte) (stream.expectsRetries ? 1 : 0))
            .putShort((short) snapshots.size());
    snapshots.copyTo(packed);
    return UnsafeByteOperations.unsafeWrap(packed.put(head).array());
  }

  private static CachedStream unpackStream(Key key, ByteString packed) {
    ByteBuffer header = packed.asReadOnlyByteBuffer();
    int headOffset = HEADER_BYTES + header.getShort(HEADER_BYTES - Short.BYTES);
    CachedStream stream;
    try {
      stream =
          new CachedStream(
              key,
              StreamHead.parseFrom(packed.substring(headOffset)),
              packed.substring(HEADER_BYTES, headOffset));
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("The cached head of " + key.streamId + " is malformed", e);
    }
    stream.minimumEpoch = header.getLong();
    stream.confirmedEpoch = header.getLong();
    stream.confirmedTerm = header.getLong();
    stream.expectsRetries = header.get() != 0;
    stream.invalidated = false;
    return stream;
  }
}
