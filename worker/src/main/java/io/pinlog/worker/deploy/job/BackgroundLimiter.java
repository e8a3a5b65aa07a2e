package io.pinlog.worker.deploy.job;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * Limits the concurrency of background tasks so that live steps go first.
 *
 * <p>Steps and tasks share the virtual thread scheduler, so the delay between submitting a task and
 * its start is the queueing delay that steps see too. The limit halves when that delay exceeds the
 * target and otherwise grows by one per interval. It is never 0, so jobs always advance.
 */
final class BackgroundLimiter {
  static final int MAX_CONCURRENCY = 64;
  static final long TARGET_DELAY_NANOS = Duration.ofMillis(2).toNanos();
  static final long ADJUSTMENT_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private int limit = MAX_CONCURRENCY / 4;
  private int runningCount;
  private long intervalStartNanos;
  private long delaySumNanos;
  private int sampleCount;

  /** Blocks until a task may start, then submits it. */
  <T> Future<T> submitTask(ExecutorService threads, Supplier<T> task) {
    acquirePermit();
    long submitNanos = System.nanoTime();
    try {
      return threads.submit(
          () -> {
            try {
              long startNanos = System.nanoTime();
              recordDelay(startNanos - submitNanos, startNanos);
              return task.get();
            } finally {
              releasePermit();
            }
          });
    } catch (RuntimeException e) {
      releasePermit();
      throw e;
    }
  }

  synchronized int getLimit() {
    return limit;
  }

  synchronized void recordDelay(long delayNanos, long nowNanos) {
    if (sampleCount++ == 0) {
      intervalStartNanos = nowNanos;
    }
    delaySumNanos += delayNanos;
    if (nowNanos - intervalStartNanos >= ADJUSTMENT_INTERVAL_NANOS) {
      limit =
          delaySumNanos / sampleCount > TARGET_DELAY_NANOS
              ? Math.max(1, limit / 2)
              : Math.min(MAX_CONCURRENCY, limit + 1);
      sampleCount = 0;
      delaySumNanos = 0;
      notifyAll();
    }
  }

  private synchronized void acquirePermit() {
    try {
      while (runningCount >= limit) {
        wait();
      }
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    }
    runningCount++;
  }

  private synchronized void releasePermit() {
    runningCount--;
    notifyAll();
  }
}
