package io.pinlog.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class WriteHasherTest {
  private static final ByteString KEY = ByteString.copyFromUtf8("key");
  private static final long TAG = 7;

  /** Replicas of different releases compare these hashes. */
  @Test
  void hashesEachRepresentationOfAValueByTheSameFormula() {
    byte[] array = new byte[10_000];
    new SplittableRandom(1).nextBytes(array);
    ByteString slice = UnsafeByteOperations.unsafeWrap(array, 100, 9_000);
    ByteBuffer direct = ByteBuffer.allocateDirect(slice.size()).put(slice.toByteArray()).flip();
    WriteHasher hasher = new WriteHasher();

    for (ByteString value :
        List.of(
            slice,
            ByteString.copyFrom(slice.toByteArray()),
            slice.substring(0, 4_000).concat(slice.substring(4_000)),
            UnsafeByteOperations.unsafeWrap(direct),
            ByteString.EMPTY)) {
      hasher.addWrite(TAG, KEY, value);
      assertThat(hasher.takeHash()).isEqualTo(computeExpectedHash(value));
    }
  }

  private static long computeExpectedHash(ByteString value) {
    CRC32C checksum = new CRC32C();
    checksum.update(KEY.concat(value).toByteArray());
    long multiplier = 0x9E3779B97F4A7C15L;
    long mixed = (checksum.getValue() + ((long) KEY.size() << 32) + TAG * multiplier) * multiplier;
    return mixed ^ (mixed >>> 29);
  }
}
