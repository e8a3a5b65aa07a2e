package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** Computes scan bounds, and decodes the components that {@link KeyBuilder} encodes. */
public final class Keys {
  private static final ByteString NUL = ByteString.copyFrom(new byte[1]);

  private Keys() {}

  /** Returns the lowest key above {@code key}. */
  public static ByteString getSuccessor(ByteString key) {
    return key.concat(NUL);
  }

  /** Returns the lowest key above all that start with {@code prefix}, or null if there is none. */
  public static @Nullable ByteString getPrefixEnd(ByteString prefix) {
    byte[] bytes = prefix.toByteArray();
    for (int index = bytes.length - 1; index >= 0; index--) {
      if (++bytes[index] != 0) {
        return ByteString.copyFrom(bytes, 0, index + 1);
      }
    }
    return null;
  }

  public static ByteString encodeSlot(int slot) {
    return new KeyBuilder().addSlot(slot).build();
  }

  public static ByteString encodeLong(long value) {
    return new KeyBuilder().addLong(value).build();
  }

  public static int decodeSlot(ByteString key, int offset) {
    return (int) decodeBigEndian(key, offset, Short.BYTES);
  }

  /** Returns the stream ID of a {@link StreamKey#toBytes} key. */
  public static String decodeStreamId(ByteString key) {
    return key.substring(Short.BYTES, key.size() - 1).toStringUtf8();
  }

  public static int decodeInt(ByteString key, int offset) {
    return (int) decodeBigEndian(key, offset, Integer.BYTES) ^ Integer.MIN_VALUE;
  }

  public static long decodeLong(ByteString key, int offset) {
    return decodeBigEndian(key, offset, Long.BYTES) ^ Long.MIN_VALUE;
  }

  private static long decodeBigEndian(ByteString key, int offset, int byteCount) {
    long value = 0;
    for (int index = offset; index < offset + byteCount; index++) {
      value = (value << Byte.SIZE) | (key.byteAt(index) & 0xff);
    }
    return value;
  }
}
