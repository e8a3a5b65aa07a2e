package io.pinlog.raft;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * Summarizes the committed log prefix that ends at {@code index}.
 *
 * @param term the term of the entry at {@code index}
 * @param configuration the configuration in effect at {@code index}
 */
public record Checkpoint(long index, long term, Configuration configuration) {
  /** The checkpoint of a replica that has not received any state. */
  public static final Checkpoint EMPTY = new Checkpoint(0, 0, Configuration.EMPTY);

  private static final byte FORMAT_VERSION = 1;

  /** Returns a versioned encoding. */
  public byte[] toBytes() {
    byte[] members = configuration.toBytes();
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + members.length)
        .put(FORMAT_VERSION)
        .putLong(index)
        .putLong(term)
        .put(members)
        .array();
  }

  /** Throws {@link IllegalArgumentException} unless {@code bytes} came from {@link #toBytes}. */
  public static Checkpoint fromBytes(byte[] bytes) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      byte version = buffer.get();
      if (version != FORMAT_VERSION) {
        throw new IllegalArgumentException(
            "Unsupported checkpoint format: expected version "
                + FORMAT_VERSION
                + ", found "
                + version);
      }
      Checkpoint checkpoint =
          new Checkpoint(buffer.getLong(), buffer.getLong(), Configuration.readFrom(buffer));
      if (buffer.hasRemaining()) {
        throw new IllegalArgumentException(
            "Checkpoint has " + buffer.remaining() + " trailing bytes");
      }
      return checkpoint;
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(
          "Checkpoint is truncated at " + bytes.length + " bytes", e);
    }
  }
}
