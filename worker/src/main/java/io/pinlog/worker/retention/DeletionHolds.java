package io.pinlog.worker.retention;

import io.pinlog.api.v1.DeletionHold;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Pauses this worker's deletions while a backup chooses its cut. Only the backup's progress depends
 * on it, so it is not stored. Thread-safe.
 */
final class DeletionHolds {
  private static final long MAX_DURATION_MS = 60_000;

  private final WorkerEnvironment environment;
  private final Map<String, Long> endNanosById = new ConcurrentHashMap<>();

  DeletionHolds(WorkerEnvironment environment) {
    this.environment = environment;
  }

  void putHold(DeletionHold hold) {
    endNanosById.put(
        hold.getHoldId(),
        environment.getNanoTime()
            + Math.clamp(hold.getDurationMs(), 0, MAX_DURATION_MS) * 1_000_000);
  }

  boolean isHeld() {
    endNanosById.values().removeIf(endNanos -> endNanos - environment.getNanoTime() <= 0);
    return !endNanosById.isEmpty();
  }
}
