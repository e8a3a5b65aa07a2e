package io.pinlog.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EvictionSamplerTest {
  private final EvictionSampler sampler = new EvictionSampler();

  @Test
  void samplesOnlyABusyCacheAndEverLessOften() {
    assertThat(countSamples(EvictionSampler.INITIAL_HIT_COUNT - 1)).isZero();
    assertThat(countSamples(1_000_000)).isBetween(10_000L, 16_000L);
    countSamples(20_000_000);
    assertThat(countSamples(1_000_000)).isBetween(1L, 3_000L);
  }

  @Test
  void cacheThatMissesNeedsNoSamples() {
    for (int index = 0; index < 10_000; index++) {
      sampler.recordMiss();
      assertThat(countSamples(20)).isZero();
    }
  }

  private long countSamples(int hitCount) {
    return IntStream.range(0, hitCount).filter(_ -> sampler.recordHit()).count();
  }
}
