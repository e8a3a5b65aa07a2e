package io.pinlog.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** A saturated caller, and a node that answers one call in each interval, in order. */
class DelayLimitTest {
  private static final long CREDIT_BYTES = 32 << 20;
  private static final int COST_BYTES = 1_600;
  private static final long SERVICE_NANOS = 125_000;

  private final DelayLimit limit = new DelayLimit();
  private final Queue<Long> sendTimesNanos = new ArrayDeque<>();
  private long nowNanos;

  @Test
  void roundTripStaysWithinHalfOfAShortTimeoutAndTheCreditReturnsAfterwards() {
    answerCalls(100_000, Duration.ofSeconds(1));
    assertThat(answerCalls(100_000, Duration.ofSeconds(1)))
        .isBetween(Duration.ofMillis(200), Duration.ofMillis(500));

    answerCalls(300_000, Duration.ofSeconds(30));
    assertThat(limit.getLimitBytes()).isEqualTo(CREDIT_BYTES);
  }

  @Test
  void distantNodeKeepsItsCredit() {
    limit.setCreditBytes(CREDIT_BYTES);
    for (int index = 0; index < 100_000; index++) {
      limit.recordRoundTrip(400_000_000, 1_000_000_000, COST_BYTES);
    }
    assertThat(limit.getLimitBytes()).isEqualTo(CREDIT_BYTES);
  }

  /** Returns the longest round trip. */
  private Duration answerCalls(int callCount, Duration timeout) {
    limit.setCreditBytes(CREDIT_BYTES);
    long maxNanos = 0;
    for (int index = 0; index < callCount; index++) {
      while ((long) sendTimesNanos.size() * COST_BYTES < limit.getLimitBytes()) {
        sendTimesNanos.add(nowNanos);
      }
      nowNanos += SERVICE_NANOS;
      long roundTripNanos = nowNanos - sendTimesNanos.remove();
      limit.recordRoundTrip(roundTripNanos, timeout.toNanos(), COST_BYTES);
      maxNanos = Math.max(maxNanos, roundTripNanos);
    }
    return Duration.ofNanos(maxNanos);
  }
}
