package io.pinlog.worker.stream;

import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the number of running batches, and starts the one with the oldest request first. A backlog
 * then waits once, where it can still be batched, instead of in each round trip. Thread-safe.
 */
final class BatchLimiter {
  private record Waiter(long arrivalNanos, long sequence, CompletableFuture<Boolean> permit) {}

  private final int maxRunningCount;
  private final Duration timeout;
  // At most one per stream queue.
  private final TreeSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.comparingLong(Waiter::arrivalNanos).thenComparingLong(Waiter::sequence));
  private long nextSequence;
  private int runningCount;

  /** A batch starts after {@code timeout} anyway, because the running ones may all be blocked. */
  BatchLimiter(int maxRunningCount, Duration timeout) {
    this.maxRunningCount = maxRunningCount;
    this.timeout = timeout;
  }

  /** Blocks until the batch may start. The caller must then call {@link #releasePermit}. */
  void acquirePermit(WorkerEnvironment environment, long arrivalNanos) {
    Waiter waiter;
    synchronized (this) {
      if (runningCount < maxRunningCount) {
        runningCount++;
        return;
      }
      waiter = new Waiter(arrivalNanos, nextSequence++, new CompletableFuture<>());
      waiters.add(waiter);
    }
    try {
      if (environment.awaitCompletion(waiter.permit(), timeout)) {
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    synchronized (this) {
      if (waiters.remove(waiter)) {
        runningCount++;
      }
    }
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
    next.permit().complete(true);
  }
}
