package io.pinlog.worker.stream;

import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * Limits the number of running batches, and starts the one with the oldest request first. A backlog
 * then waits once, where it can still be batched, instead of in each round trip. Thread-safe.
 */
final class BatchLimiter {
  private static final int CHECKS_PER_TIMEOUT = 10;

  private record Waiter(long arrivalNanos, long sequence, long deadlineNanos, Runnable starter) {}

  private final int maxRunningCount;
  private final Duration timeout;
  // At most one per stream queue.
  private final TreeSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::arrivalNanos).thenComparingLong(Waiter::sequence));
  private long nextSequence;
  private int runningCount;
  private boolean timerRunning;

  /** A batch starts after {@code timeout} anyway, because the running ones may all be blocked. */
  BatchLimiter(int maxRunningCount, Duration timeout) {
    this.maxRunningCount = maxRunningCount;
    this.timeout = timeout;
  }

  /**
   * Calls {@code starter}, which must not block, when it has a permit. The batch must then call
   * {@link #releasePermit}.
   */
  void acquirePermit(WorkerEnvironment environment, long arrivalNanos, Runnable starter) {
    synchronized (this) {
      if (runningCount >= maxRunningCount) {
        if (!timerRunning) {
          Thread.startVirtualThread(() -> runTimer(environment));
          timerRunning = true;
        }
        long deadlineNanos = environment.getNanoTime() + timeout.toNanos();
        waiters.add(new Waiter(arrivalNanos, nextSequence++, deadlineNanos, starter));
        return;
      }
      runningCount++;
    }
    starter.run();
  }

  void releasePermit() {
    Waiter next;
    synchronized (this) {
      if (runningCount > maxRunningCount || waiters.isEmpty()) {
        runningCount--;
        return;
      }
      next = waiters.removeFirst();
    }
    next.starter().run();
  }

  private void runTimer(WorkerEnvironment environment) {
    try {
      do {
        environment.sleepFor(timeout.dividedBy(CHECKS_PER_TIMEOUT));
        takeExpiredWaiters(environment.getNanoTime()).forEach(waiter -> waiter.starter().run());
      } while (continueTimer());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized List<Waiter> takeExpiredWaiters(long nowNanos) {
    List<Waiter> expired = new ArrayList<>();
    waiters.removeIf(waiter -> waiter.deadlineNanos() <= nowNanos && expired.add(waiter));
    runningCount += expired.size();
    return expired;
  }

  private synchronized boolean continueTimer() {
    timerRunning = !waiters.isEmpty();
    return timerRunning;
  }
}
