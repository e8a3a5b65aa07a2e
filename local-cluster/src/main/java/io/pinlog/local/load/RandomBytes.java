package io.pinlog.local.load;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Seeded payload bytes. {@link SplittableRandom#nextBytes} stores one byte at a time. */
public final class RandomBytes {
  private RandomBytes() {}

  public static byte[] createBytes(long seed, int byteCount) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] bytes = new byte[byteCount];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    while (buffer.hasRemaining()) {
      buffer.put((byte) random.nextInt());
    }
    return bytes;
  }
}
