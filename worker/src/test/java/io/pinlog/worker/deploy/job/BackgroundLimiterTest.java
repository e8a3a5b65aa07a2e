package io.pinlog.worker.deploy.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.worker.environment.SystemEnvironment;
import org.junit.jupiter.api.Test;

class BackgroundLimiterTest {
  private final BackgroundLimiter limiter =
      new BackgroundLimiter(new SystemEnvironment(), BackgroundLimiter.MAX_CONCURRENCY);
  private long nowNanos;

  @Test
  void yieldsToQueuedStepsAndRecovers() {
    recordDelays(20, 2 * BackgroundLimiter.TARGET_DELAY_NANOS, 1_000_000);
    assertThat(limiter.getLimit()).isEqualTo(BackgroundLimiter.MIN_CONCURRENCY);
    recordDelays(200, 0, 1_000_000);
    assertThat(limiter.getLimit()).isEqualTo(BackgroundLimiter.MAX_CONCURRENCY);
  }

  @Test
  void growsWhileJobsAreBelowTheMinimumRate() {
    recordDelays(200, 2 * BackgroundLimiter.TARGET_DELAY_NANOS, 1);
    assertThat(limiter.getLimit()).isEqualTo(BackgroundLimiter.MAX_CONCURRENCY);
  }

  private void recordDelays(int sampleCount, long delayNanos, long recordCount) {
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += BackgroundLimiter.ADJUSTMENT_INTERVAL_NANOS;
      limiter.recordProcessedStream(recordCount);
      limiter.recordDelay(delayNanos, nowNanos);
    }
  }
}
