package io.pinlog.worker.logic;

import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Spaces out the pages of background replay while they slow down live steps. The latency of appends
 * reflects the CPU and the disk of the whole replica group, which the worker cannot observe
 * otherwise. Thread-safe.
 *
 * <p>The interval between pages doubles after each window whose mean latency is well above the
 * baseline, and otherwise shrinks. The baseline falls at any time, but rises only with next to no
 * background work. While the store's admission queue has a backlog, pages run at the minimum rate.
 */
public final class ReplayThrottle implements Executor {
  static final long WINDOW_NANOS = 50_000_000;

  /** Intervals are those of pages of this duration, and grow in proportion for slower pages. */
  private static final long NOMINAL_PAGE_NANOS = 2_000_000;

  /** A longer page has probably waited, for a download or for logic that timed out. */
  private static final long MAX_PAGE_NANOS = 50_000_000;

  /** Leaves replay a tenth of the time, so jobs advance on a saturated machine too. */
  static final long MAX_INTERVAL_NANOS = 10 * NOMINAL_PAGE_NANOS;

  /**
   * Leaves replay a third of the time. A standby raises the latency until its takeover ends, so
   * slower pages would only prolong that (journal/replay-speed.md).
   */
  static final long MODERATE_INTERVAL_NANOS = 3 * NOMINAL_PAGE_NANOS;

  /** Below this mean latency of appends, the interval is at most the moderate one. */
  private static final long MAX_MODERATE_LATENCY_NANOS = 100_000_000;

  /** Leaves replay a thirtieth of the time. Other replicas then finish this node's jobs. */
  static final long SEVERE_INTERVAL_NANOS = 30 * NOMINAL_PAGE_NANOS;

  /** On an overloaded core a page mostly waits, so a share of the time would be next to no work. */
  static final long MAX_SCALED_INTERVAL_NANOS = 500_000_000;

  /**
   * Leaves replay half of the time. Appends on a single core that has idle time wait for something
   * else, such as a slow follower.
   */
  static final long IDLE_CORE_INTERVAL_NANOS = 2 * NOMINAL_PAGE_NANOS;

  private static final int MAX_IDLE_CORE_PERCENT = 85;

  /** From this mean latency of appends on one core, the interval is at least the maximum one. */
  private static final long MIN_SEVERE_LATENCY_NANOS = 300_000_000;

  /** Requests wait this long in the store only if the worker has a full window. */
  private static final long MAX_QUEUE_DELAY_NANOS = 20_000_000;

  /** On one core, a request also waits for the next paced round, for up to 53 ms. */
  private static final long ONE_CORE_MAX_QUEUE_DELAY_NANOS = 100_000_000;

  private static final long INITIAL_INTERVAL_NANOS = 4_000_000;
  private static final double MIN_TOLERANCE_NANOS = 4e6;

  /** On few cores, steps wait for whole pages even if replay uses only idle time. */
  private static final double ONE_CORE_TOLERANCE_NANOS = 32e6;

  private static final double INTERVAL_DECAY = 0.85;
  private static final double PAGE_WEIGHT = 0.25;
  private static final double BASELINE_WEIGHT = 0.05;

  /** Small, so that the JIT compilation at the start of a job does not become the baseline. */
  private static final double CONGESTED_BASELINE_WEIGHT = 0.01;

  private static final long MIN_ACTIVITY_NANOS = 250_000_000;
  private static final long IDLE_NANOS = 1_000_000_000;

  private final WorkerEnvironment environment;
  private final boolean hasOneCore;
  private final double toleranceNanos;
  private final long maxQueueDelayNanos;
  private long windowStartNanos;
  private long latencySumNanos;
  private int appendCount;
  private int pageCount;
  private double baselineNanos;
  private double meanPageNanos;
  private long intervalNanos;
  private long nextPageNanos;
  private long activityEndNanos;
  private volatile int cpuPercent = 100;
  private volatile long queueDelayNanos;
  private long queueDelaySumNanos;

  public ReplayThrottle(WorkerEnvironment environment, int coreCount) {
    this.environment = environment;
    hasOneCore = coreCount == 1;
    toleranceNanos = Math.max(MIN_TOLERANCE_NANOS, ONE_CORE_TOLERANCE_NANOS / coreCount);
    maxQueueDelayNanos = hasOneCore ? ONE_CORE_MAX_QUEUE_DELAY_NANOS : MAX_QUEUE_DELAY_NANOS;
    windowStartNanos = environment.getNanoTime();
    nextPageNanos = windowStartNanos - IDLE_NANOS;
    activityEndNanos = windowStartNanos;
  }

  public void setCpuPercent(int percent) {
    cpuPercent = percent;
  }

  public void setQueueDelay(long delayNanos) {
    queueDelayNanos = delayNanos;
  }

  public synchronized void recordAppend(long startNanos, long nowNanos) {
    closeWindow(nowNanos);
    // Slow appends end in bursts, so a window without one does not show that a single core is idle.
    activityEndNanos = nowNanos + Math.max(MIN_ACTIVITY_NANOS, 4 * (nowNanos - startNanos));
    latencySumNanos += nowNanos - startNanos;
    queueDelaySumNanos += queueDelayNanos;
    appendCount++;
  }

  /** Blocks until the next page may be replayed, and runs {@code page}. */
  @Override
  public void execute(Runnable page) {
    long delayNanos = reservePage(environment.getNanoTime());
    try {
      if (delayNanos > 0) {
        environment.sleepFor(Duration.ofNanos(delayNanos));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    long startNanos = environment.getNanoTime();
    page.run();
    recordPage(environment.getNanoTime() - startNanos);
  }

  synchronized void recordPage(long durationNanos) {
    meanPageNanos += PAGE_WEIGHT * (Math.min(durationNanos, MAX_PAGE_NANOS) - meanPageNanos);
  }

  /** Returns how long the page must wait. */
  synchronized long reservePage(long nowNanos) {
    closeWindow(nowNanos);
    pageCount++;
    long delayNanos = Math.max(0, nextPageNanos - nowNanos);
    nextPageNanos =
        nowNanos
            + delayNanos
            + Math.min(MAX_SCALED_INTERVAL_NANOS, (long) (intervalNanos * computePageFactor()));
    return delayNanos;
  }

  private double computePageFactor() {
    return Math.max(1, meanPageNanos / NOMINAL_PAGE_NANOS);
  }

  private void closeWindow(long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    if (appendCount > 0) {
      intervalNanos = computeInterval((double) latencySumNanos / appendCount);
      if (hasOneCore && cpuPercent <= MAX_IDLE_CORE_PERCENT) {
        intervalNanos = Math.min(intervalNanos, IDLE_CORE_INTERVAL_NANOS);
      }
    } else if (!hasOneCore || nowNanos - activityEndNanos >= 0) {
      intervalNanos = 0;
    }
    windowStartNanos = nowNanos;
    latencySumNanos = 0;
    queueDelaySumNanos = 0;
    appendCount = 0;
    pageCount = 0;
  }

  private long computeInterval(double meanNanos) {
    long maxIntervalNanos =
        meanNanos < MAX_MODERATE_LATENCY_NANOS ? MODERATE_INTERVAL_NANOS : MAX_INTERVAL_NANOS;
    if (baselineNanos == 0) {
      baselineNanos = meanNanos;
    } else if (meanNanos < baselineNanos || windowStartNanos - nextPageNanos > IDLE_NANOS) {
      baselineNanos += BASELINE_WEIGHT * (meanNanos - baselineNanos);
    } else if (pageCount == 0 || intervalNanos >= maxIntervalNanos) {
      baselineNanos += CONGESTED_BASELINE_WEIGHT * (meanNanos - baselineNanos);
    }
    boolean isCongested = meanNanos > baselineNanos + Math.max(toleranceNanos, baselineNanos / 2);
    if (hasOneCore && meanNanos >= MIN_SEVERE_LATENCY_NANOS) {
      return isCongested ? SEVERE_INTERVAL_NANOS : MAX_INTERVAL_NANOS;
    } else if (queueDelaySumNanos / appendCount > maxQueueDelayNanos) {
      return MAX_INTERVAL_NANOS;
    } else if (pageCount == 0 && windowStartNanos - nextPageNanos > 0) {
      return INITIAL_INTERVAL_NANOS;
    }
    // When something else limits the rate, doubling the configured interval would have no effect.
    long effectiveIntervalNanos =
        Math.max(
            intervalNanos, (long) (WINDOW_NANOS / computePageFactor() / Math.max(1, pageCount)));
    return isCongested
        ? Math.min(2 * effectiveIntervalNanos, maxIntervalNanos)
        : (long) (INTERVAL_DECAY * intervalNanos);
  }
}
