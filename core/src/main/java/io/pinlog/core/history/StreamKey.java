package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import org.jspecify.annotations.Nullable;

/** A valid stream ID with its slot and its encoded key, each computed once. */
public final class StreamKey {
  private final String streamId;
  private final int slot;
  private final ByteString bytes;

  public StreamKey(String streamId) {
    this.streamId = streamId;
    this.slot = Slots.computeSlot(streamId);
    this.bytes = new KeyBuilder().addSlot(slot).addString(streamId).build();
  }

  public String getStreamId() {
    return streamId;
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
