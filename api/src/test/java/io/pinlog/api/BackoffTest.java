package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackoffTest {
  private final Backoff backoff = new Backoff(8, 100);

  @Test
  void delayDoublesUpToTheMaximum() {
    assertThat(IntStream.range(0, 6).mapToLong(backoff::computeDelayMs))
        .containsExactly(8L, 16L, 32L, 64L, 100L, 100L);
    assertThat(LongStream.iterate(8, backoff::computeNextDelayMs).limit(6))
        .containsExactly(8L, 16L, 32L, 64L, 100L, 100L);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 61, 64, Integer.MAX_VALUE})
  void delayDoesNotOverflow(int retryCount) {
    assertThat(backoff.computeDelayMs(retryCount)).isEqualTo(100);
  }
}
