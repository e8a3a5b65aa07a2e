package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeadCacheTest {

  private final AtomicLong budgetBytes = new AtomicLong(1 << 20);
  private final HeadCache cache = new HeadCache(budgetBytes::get, HeadCacheTest::hashKey);

  @Test
  void neverReturnsAnOutdatedState() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, ByteString> expected = new HashMap<>();
    int hitCount = 0;
    for (int step = 0; step < 200_000; step++) {
      int stream = random.nextInt(1 + random.nextInt(2000));
      ByteString found = cache.findState(createKey(stream), hashKey(stream));
      if (found != null) {
        hitCount++;
        assertThat(found).isEqualTo(expected.get(stream));
      }
      if (step % 10 == 0) {
        cache.removeState(hashKey(stream));
        expected.remove(stream);
      } else {
        byte[] state = new byte[random.nextInt(1 + random.nextInt(step % 50 == 1 ? 2000 : 400))];
        random.nextBytes(state);
        expected.put(stream, ByteString.copyFrom(state));
        cache.putState(createKey(stream), hashKey(stream), expected.get(stream));
      }
      if (step % 5000 == 0) {
        budgetBytes.set(1L << random.nextInt(20));
        cache.enforceBudget();
      }
    }
    assertThat(hitCount).isGreaterThan(10_000);
  }

  @Test
  void keepsItsEntriesWhileItGrows() {
    IntStream.range(0, 10_000)
        .forEach(
            stream ->
                cache.putState(
                    createKey(stream),
                    hashKey(stream),
                    ByteString.copyFrom(Longs.toByteArray(stream))));
    assertThat(
            IntStream.range(0, 10_000)
                .filter(stream -> cache.findState(createKey(stream), hashKey(stream)) == null)
                .count())
        .isLessThan(500);
  }

  @Test
  void retainsUpdatedEntriesWhileOthersPassThrough() {
    budgetBytes.set(64 << 10);
    int missCount = 0;
    for (int stream = 100; stream < 50_000; stream++) {
      int busyStream = stream % 100;
      missCount += cache.findState(createKey(busyStream), hashKey(busyStream)) == null ? 1 : 0;
      cache.putState(
          createKey(busyStream),
          hashKey(busyStream),
          ByteString.copyFrom(Longs.toByteArray(stream)));
      cache.putState(
          createKey(stream), hashKey(stream), ByteString.copyFrom(Longs.toByteArray(stream)));
    }
    // Without retention, each of the 28 passes over the ring would cost 100 misses.
    assertThat(missCount).isLessThan(1000);
  }

  @Test
  void reusesTheSpaceOfRemovedEntriesInsteadOfGrowing() {
    for (int stream = 0; stream < 100_000; stream++) {
      cache.putState(
          createKey(stream), hashKey(stream), ByteString.copyFrom(Longs.toByteArray(stream)));
      cache.removeState(hashKey(stream - 100));
    }
    assertThat(cache.isFull()).isFalse();
  }

  private static byte[] createKey(int stream) {
    // A store key has four bytes besides the stream ID.
    return ByteString.copyFromUtf8("....shipment/" + stream).toByteArray();
  }

  private static long hashKey(int stream) {
    byte[] key = createKey(stream);
    return hashKey(key, 0, key.length);
  }

  private static long hashKey(byte[] bytes, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
  }
}
