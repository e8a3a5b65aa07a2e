package io.pinlog.worker.deploy.job;

import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Limits the concurrency of background tasks so that live steps go first.
 *
 * <p>Steps and tasks share the virtual thread scheduler, so the delay between submitting a task and
 * its start is the queueing delay that steps see too. The limit halves when that delay exceeds the
 * target and otherwise grows by one per interval.
 *
 * <p>On a saturated machine the delay stays high whatever the jobs do. So that they still advance,
 * the limit grows while they are below a minimum rate, which is a small part of one core.
 */
final class BackgroundLimiter {
  /** The limit changes only when a task starts, so one long task must not hold every permit. */
  static final int MIN_CONCURRENCY = 2;

  static final int MAX_CONCURRENCY = 64;
  static final long TARGET_DELAY_NANOS = Duration.ofMillis(2).toNanos();
  static final long ADJUSTMENT_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  /** Work is counted in records. Each stream adds {@link #STREAM_WORK}. */
  static final long MIN_WORK_PER_MS = 10;

  private static final long STREAM_WORK = 10;
  private static final long MAX_WORK_DEFICIT = 1_000 * MIN_WORK_PER_MS;

  private final WorkerEnvironment environment;
  private final Lock lock = new ReentrantLock();
  private final Condition permitAvailable = lock.newCondition();
  private final int maxConcurrency;
  private volatile int limit;
  private int runningCount;
  private long intervalStartNanos;
  private long delaySumNanos;
  private int sampleCount;
  private long adjustmentNanos;
  private long workDeficit;

  BackgroundLimiter(WorkerEnvironment environment, int maxConcurrency) {
    this.maxConcurrency = Math.max(MIN_CONCURRENCY, maxConcurrency);
    limit = Math.max(MIN_CONCURRENCY, maxConcurrency / 4);
    this.environment = environment;
    adjustmentNanos = environment.getNanoTime();
  }

  /** Blocks until a task may start, then submits it. */
  <T> Future<T> submitTask(ExecutorService threads, Supplier<T> task) {
    acquirePermit();
    long submitNanos = environment.getNanoTime();
    try {
      return threads.submit(
          () -> {
            try {
              long startNanos = environment.getNanoTime();
              recordDelay(startNanos - submitNanos, startNanos);
              // The limit may have grown.
              releasePermits(0);
              return task.get();
            } finally {
              releasePermits(1);
            }
          });
    } catch (RuntimeException e) {
      releasePermits(1);
      throw e;
    }
  }

  int getLimit() {
    return limit;
  }

  synchronized void recordProcessedStream(long recordCount) {
    workDeficit = Math.max(-MAX_WORK_DEFICIT, workDeficit - STREAM_WORK - recordCount);
  }

  synchronized void recordDelay(long delayNanos, long nowNanos) {
    if (sampleCount++ == 0) {
      intervalStartNanos = nowNanos;
    }
    delaySumNanos += delayNanos;
    if (nowNanos - intervalStartNanos >= ADJUSTMENT_INTERVAL_NANOS) {
      long elapsedMs = Math.max(0, nowNanos - adjustmentNanos) / 1_000_000;
      adjustmentNanos = nowNanos;
      workDeficit = Math.min(MAX_WORK_DEFICIT, workDeficit + elapsedMs * MIN_WORK_PER_MS);
      int next =
          delaySumNanos / sampleCount > TARGET_DELAY_NANOS && workDeficit <= 0
              ? Math.max(MIN_CONCURRENCY, limit / 2)
              : Math.min(maxConcurrency, limit + 1);
      limit = next;
      sampleCount = 0;
      delaySumNanos = 0;
    }
  }

  private void acquirePermit() {
    lock.lock();
    try {
      while (runningCount >= limit) {
        permitAvailable.await();
      }
      runningCount++;
    } catch (InterruptedException e) {
      throw Waits.translateInterrupt(e);
    } finally {
      lock.unlock();
    }
  }

  private void releasePermits(int count) {
    lock.lock();
    try {
      runningCount -= count;
      permitAvailable.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
