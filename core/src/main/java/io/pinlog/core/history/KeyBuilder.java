package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Builds a key whose unsigned byte order is the order of its components. */
public final class KeyBuilder {
  private byte[] bytes = new byte[64];
  private int length;

  /** Adds an unsigned 16-bit number. */
  public KeyBuilder addSlot(int slot) {
    return addBigEndian(slot, Short.BYTES);
  }

  public KeyBuilder addInt(int value) {
    return addBigEndian(value ^ Integer.MIN_VALUE, Integer.BYTES);
  }

  public KeyBuilder addLong(long value) {
    return addBigEndian(value ^ Long.MIN_VALUE, Long.BYTES);
  }

  /** Adds UTF-8 and a NUL terminator. Only the last component of a key may itself contain NUL. */
  public KeyBuilder addString(String value) {
    return addBytes(ByteString.copyFromUtf8(value)).addBigEndian(0, 1);
  }

  /** Adds bytes without a terminator. */
  public KeyBuilder addBytes(ByteString value) {
    ensureCapacity(value.size());
    value.copyTo(bytes, length);
    length += value.size();
    return this;
  }

  public ByteString build() {
    return ByteString.copyFrom(bytes, 0, length);
  }

  private KeyBuilder addBigEndian(long value, int byteCount) {
    ensureCapacity(byteCount);
    for (int shift = (byteCount - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[length++] = (byte) (value >>> shift);
    }
    return this;
  }

  private void ensureCapacity(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
  }
}
