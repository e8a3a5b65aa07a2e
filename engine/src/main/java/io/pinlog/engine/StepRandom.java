package io.pinlog.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.pinlog.api.Hashes;
import io.pinlog.sdk.SeededRandom;
import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * SHA-256 in counter mode, seeded by the step. It is specified in docs/internals/formats/digest.md,
 * and frozen: any change needs a new engine version.
 */
final class StepRandom implements SeededRandom {
  static final int ID_DOMAIN = 1;
  static final int RANDOM_DOMAIN = 2;

  private final byte[] seed;
  private long blockIndex;
  private ByteBuffer block = ByteBuffer.allocate(0);

  StepRandom(int domain, String streamId, long position, long timeMs) {
    byte[] id = streamId.getBytes(UTF_8);
    seed =
        ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES + id.length)
            .putInt(domain)
            .putLong(position)
            .putLong(timeMs)
            .put(id)
            .array();
  }

  /** Returns a UUID with the version 4 and RFC variant bits. */
  UUID nextUuid() {
    long high = (nextLong() & ~0xf000L) | 0x4000L;
    long low = (nextLong() >>> 2) | Long.MIN_VALUE;
    return new UUID(high, low);
  }

  @Override
  public long nextLong() {
    if (!block.hasRemaining()) {
      byte[] input =
          ByteBuffer.allocate(seed.length + Long.BYTES).put(seed).putLong(blockIndex++).array();
      block = ByteBuffer.wrap(Hashes.createSha256().digest(input));
    }
    return block.getLong();
  }

  @Override
  public long nextLong(long bound) {
    if (bound <= 0) {
      throw new IllegalArgumentException("Expected a positive bound, found " + bound);
    }
    // Values from the last, incomplete multiple of bound would bias the result.
    long limit = Long.MAX_VALUE - Long.MAX_VALUE % bound;
    long value;
    do {
      value = nextLong() >>> 1;
    } while (value >= limit);
    return value % bound;
  }

  @Override
  public int nextInt(int bound) {
    return (int) nextLong(bound);
  }

  @Override
  public double nextDouble() {
    return (double) (nextLong() >>> 11) * 0x1.0p-53;
  }
}
