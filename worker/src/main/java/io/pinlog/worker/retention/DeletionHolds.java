package io.pinlog.worker.retention;

import io.pinlog.api.v1.DeletionHold;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Pauses this worker's deletions while a backup chooses its cut. Only the backup's progress depends
 * on it, so it is not stored. Thread-safe.
 */
final class DeletionHolds {
  private static final long MAX_DURATION_MS = 60_000;

  /** Below the timeout of the backup's request. */
  private static final Duration RUNNING_DELETION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final WorkerEnvironment environment;
  private final Map<String, Long> endNanosById = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<Boolean>> runningDeletions = new ConcurrentHashMap<>();
  private final AtomicLong nextDeletionId = new AtomicLong();

  DeletionHolds(WorkerEnvironment environment) {
    this.environment = environment;
  }

  /** Blocks until the deletions that have begun before a new hold have ended. */
  void putHold(DeletionHold hold) {
    endNanosById.put(
        hold.getHoldId(),
        environment.getNanoTime()
            + Math.clamp(hold.getDurationMs(), 0, MAX_DURATION_MS) * 1_000_000);
    if (hold.getDurationMs() > 0) {
      Waits.awaitCompletion(
          environment,
          CompletableFuture.allOf(runningDeletions.values().toArray(CompletableFuture<?>[]::new)),
          RUNNING_DELETION_TIMEOUT);
    }
  }

  /** Returns empty without running {@code deletion} if there is a hold. */
  <T> Optional<T> runUnlessHeld(Supplier<T> deletion) {
    long deletionId = nextDeletionId.getAndIncrement();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    // In this order, a new hold either prevents the deletion or waits for it.
    runningDeletions.put(deletionId, ended);
    try {
      return isHeld() ? Optional.empty() : Optional.of(deletion.get());
    } finally {
      runningDeletions.remove(deletionId);
      ended.complete(true);
    }
  }

  /** Blocks until there is no hold, and then runs {@code deletion}. */
  <T> T runAfterHolds(Supplier<T> deletion) {
    while (true) {
      Optional<T> result = runUnlessHeld(deletion);
      if (result.isPresent()) {
        return result.get();
      }
      Waits.awaitCompletion(environment, new CompletableFuture<>(), POLL_INTERVAL);
    }
  }

  boolean isHeld() {
    endNanosById.values().removeIf(endNanos -> endNanos - environment.getNanoTime() <= 0);
    return !endNanosById.isEmpty();
  }
}
