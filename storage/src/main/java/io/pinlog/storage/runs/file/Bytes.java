package io.pinlog.storage.runs.file;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Big-endian numbers in byte arrays. */
public final class Bytes {
  public static final byte[] EMPTY = new byte[0];

  private static final VarHandle CHAR = createHandle(char[].class);
  private static final VarHandle INT = createHandle(int[].class);
  private static final VarHandle LONG = createHandle(long[].class);

  private Bytes() {}

  static int getUnsignedShort(byte[] bytes, int offset) {
    return (char) CHAR.get(bytes, offset);
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  /** Returns the 8 bytes at {@code offset}, with zeros for those at or above {@code end}. */
  public static long getWord(byte[] bytes, int offset, int end) {
    if (offset + Long.BYTES <= end) {
      return getLong(bytes, offset);
    }
    if (offset < end && end >= Long.BYTES) {
      return getLong(bytes, end - Long.BYTES) << ((offset + Long.BYTES - end) * Byte.SIZE);
    }
    long word = 0;
    for (int index = offset; index < end; index++) {
      word |= (bytes[index] & 0xffL) << ((offset + Long.BYTES - 1 - index) * Byte.SIZE);
    }
    return word;
  }

  static void putShort(byte[] bytes, int offset, int value) {
    CHAR.set(bytes, offset, (char) value);
  }

  public static void putInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public static void putLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  /** Returns {@code bytes}, or a longer copy if it is shorter than {@code minLength}. */
  public static byte[] ensureLength(byte[] bytes, int minLength) {
    return bytes.length >= minLength
        ? bytes
        : Arrays.copyOf(bytes, Math.max(minLength, 2 * bytes.length));
  }

  private static VarHandle createHandle(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }
}
