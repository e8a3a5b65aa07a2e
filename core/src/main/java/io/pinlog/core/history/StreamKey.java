package io.pinlog.core.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import org.jspecify.annotations.Nullable;

/** A valid stream ID with its slot and its encoded key, each computed once. */
public final class StreamKey {
  private final String streamId;
  private final int slot;
  private final ByteString bytes;
  private @Nullable String streamType;

  public StreamKey(String streamId) {
    this(streamId, streamId.getBytes(UTF_8));
  }

  /** Trusts that {@code slot} is the slot of {@code utf8StreamId}. */
  public StreamKey(int slot, byte[] utf8StreamId) {
    this(new String(utf8StreamId, UTF_8), slot, utf8StreamId);
  }

  private StreamKey(String streamId, byte[] utf8) {
    this(streamId, Slots.computeSlot(utf8), utf8);
  }

  private StreamKey(String streamId, int slot, byte[] utf8) {
    this.streamId = streamId;
    this.slot = slot;
    byte[] key = new byte[Short.BYTES + utf8.length + 1];
    key[0] = (byte) (slot >>> Byte.SIZE);
    key[1] = (byte) slot;
    System.arraycopy(utf8, 0, key, Short.BYTES, utf8.length);
    this.bytes = UnsafeByteOperations.unsafeWrap(key);
  }

  /** Returns the stream of a key that {@link #startKey} began. */
  public static StreamKey fromPrefix(ByteString key) {
    int endOffset = Short.BYTES;
    while (endOffset < key.size() && key.byteAt(endOffset) != 0) {
      endOffset++;
    }
    return new StreamKey(
        Keys.decodeSlot(key, 0), key.substring(Short.BYTES, endOffset).toByteArray());
  }

  public String getStreamId() {
    return streamId;
  }

  public String getStreamType() {
    String type = streamType;
    if (type == null) {
      type = StreamIds.getType(streamId);
      streamType = type;
    }
    return type;
  }

  public int getSlot() {
    return slot;
  }

  /** Returns the slot and the terminated ID, so no stream's key is a prefix of another's. */
  public ByteString toBytes() {
    return bytes;
  }

  /** Starts the key of something that belongs to this stream. */
  public KeyBuilder startKey() {
    return new KeyBuilder().addBytes(bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamKey key && streamId.equals(key.streamId);
  }

  @Override
  public int hashCode() {
    return streamId.hashCode();
  }

  @Override
  public String toString() {
    return streamId;
  }
}
