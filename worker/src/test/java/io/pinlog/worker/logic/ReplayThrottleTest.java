package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.worker.environment.SystemEnvironment;
import org.junit.jupiter.api.Test;

class ReplayThrottleTest {
  private ReplayThrottle throttle = new ReplayThrottle(new SystemEnvironment(), 8);
  private long nowNanos = System.nanoTime();

  @Test
  void backlogInTheStoreSetsTheMinimumRate() {
    runWindows(10, 5);
    throttle.setQueueDelay(100_000_000);
    assertThat(runWindows(3, 5)).isEqualTo(ReplayThrottle.MAX_INTERVAL_NANOS);
    throttle.setQueueDelay(0);
    assertThat(runWindows(10, 5)).isLessThan(ReplayThrottle.MAX_INTERVAL_NANOS / 2);
  }

  @Test
  void slowsDownWhileAppendsAreSlowerThanBeforeAndThenRecovers() {
    runWindows(10, 40);
    assertThat(runWindows(30, 45)).isLessThan(100_000);
    assertThat(runWindows(10, 200)).isEqualTo(ReplayThrottle.MAX_INTERVAL_NANOS);
    assertThat(runWindows(40, 40)).isLessThan(100_000);
  }

  @Test
  void latencyThatThrottlingDoesNotReduceBecomesTheBaseline() {
    runWindows(10, 5);
    assertThat(runWindows(200, 50)).isLessThan(100_000);
  }

  @Test
  void firstCongestedWindowHalvesTheMeasuredRate() {
    runWindows(10, 5);
    for (int pageCount = 2; pageCount < 25; pageCount++) {
      throttle.reservePage(nowNanos);
    }
    throttle.recordAppend(nowNanos - 100_000_000, nowNanos);

    assertThat(runWindows(1, 5)).isEqualTo(2 * ReplayThrottle.WINDOW_NANOS / 25);
  }

  @Test
  void slowPagesGetATenthOfTheTimeDuringABacklog() {
    runWindows(10, 5);
    for (int pageCount = 0; pageCount < 50; pageCount++) {
      throttle.recordPage(30_000_000);
    }
    throttle.setQueueDelay(100_000_000);

    assertThat(runWindows(3, 5)).isGreaterThan(290_000_000);
  }

  @Test
  void latencySpikeDoesNotBecomeTheBaseline() {
    runWindows(10, 5);
    runWindows(40, 200);
    runWindows(100, 5);
    assertThat(runWindows(10, 20)).isEqualTo(ReplayThrottle.MODERATE_INTERVAL_NANOS);
  }

  @Test
  void windowWithoutAnAppendKeepsTheIntervalWhileSlowAppendsMayBeInFlight() {
    throttle = new ReplayThrottle(new SystemEnvironment(), 1);
    runWindows(10, 5);
    runWindows(10, 200);

    nowNanos += 10 * ReplayThrottle.WINDOW_NANOS;
    assertThat(measureInterval()).isEqualTo(ReplayThrottle.MAX_INTERVAL_NANOS);
    nowNanos += 10 * ReplayThrottle.WINDOW_NANOS;
    assertThat(measureInterval()).isZero();
  }

  @Test
  void verySlowAppendsBecomeTheBaselineOnSeveralCores() {
    runWindows(10, 5);
    assertThat(runWindows(3, 600)).isEqualTo(ReplayThrottle.MAX_INTERVAL_NANOS);
    assertThat(runWindows(1_000, 600)).isLessThan(100_000);
  }

  @Test
  void verySlowAppendsLimitReplayOnOneCoreEvenAsTheBaseline() {
    throttle = new ReplayThrottle(new SystemEnvironment(), 1);
    runWindows(10, 5);
    assertThat(runWindows(3, 600)).isEqualTo(ReplayThrottle.SEVERE_INTERVAL_NANOS);
    assertThat(runWindows(1_000, 600)).isEqualTo(ReplayThrottle.MAX_INTERVAL_NANOS);
  }

  @Test
  void overloadedCoreReplaysTwoPagesASecond() {
    throttle = new ReplayThrottle(new SystemEnvironment(), 1);
    runWindows(10, 5);
    for (int pageCount = 0; pageCount < 50; pageCount++) {
      throttle.recordPage(300_000_000);
    }

    assertThat(runWindows(3, 2_000)).isEqualTo(ReplayThrottle.MAX_SCALED_INTERVAL_NANOS);
  }

  @Test
  void singleCoreWithIdleTimeReplaysDespiteSlowAppends() {
    throttle = new ReplayThrottle(new SystemEnvironment(), 1);
    runWindows(10, 20);
    throttle.setCpuPercent(60);
    assertThat(runWindows(3, 400)).isEqualTo(ReplayThrottle.IDLE_CORE_INTERVAL_NANOS);
    throttle.setCpuPercent(95);
    assertThat(runWindows(3, 400)).isEqualTo(ReplayThrottle.SEVERE_INTERVAL_NANOS);
  }

  @Test
  void waitForAPacedRoundIsNoBacklogOnOneCore() {
    throttle = new ReplayThrottle(new SystemEnvironment(), 1);
    throttle.setQueueDelay(53_000_000);
    assertThat(runWindows(40, 20)).isLessThan(100_000);
    throttle.setQueueDelay(200_000_000);
    assertThat(runWindows(3, 20)).isEqualTo(ReplayThrottle.MAX_INTERVAL_NANOS);
  }

  private long measureInterval() {
    long delayNanos = throttle.reservePage(nowNanos);
    return throttle.reservePage(nowNanos) - delayNanos;
  }

  /** Returns the last interval between two pages. */
  private long runWindows(int windowCount, long appendLatencyMs) {
    long intervalNanos = 0;
    for (int window = 0; window < windowCount; window++) {
      nowNanos += ReplayThrottle.WINDOW_NANOS;
      throttle.recordAppend(nowNanos - appendLatencyMs * 1_000_000, nowNanos);
      intervalNanos = measureInterval();
    }
    return intervalNanos;
  }
}
