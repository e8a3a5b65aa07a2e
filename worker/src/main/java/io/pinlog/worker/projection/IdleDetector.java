package io.pinlog.worker.projection;

import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Detects that no cluster commits a database's checkpoints any longer. Thread-safe. */
final class IdleDetector {
  /** A running cluster commits a checkpoint every second, even without records. */
  static final Duration MIN_IDLE_TIME = Duration.ofSeconds(5);

  private final WorkerEnvironment environment;
  private @Nullable Object lastCheckpoints;
  private long lastChangeNanos;

  IdleDetector(WorkerEnvironment environment) {
    this.environment = environment;
  }

  /** Returns whether every call for {@link #MIN_IDLE_TIME} has had equal {@code checkpoints}. */
  synchronized boolean isIdle(Object checkpoints) {
    if (!checkpoints.equals(lastCheckpoints)) {
      lastCheckpoints = checkpoints;
      lastChangeNanos = environment.getNanoTime();
    }
    return environment.getNanoTime() - lastChangeNanos >= MIN_IDLE_TIME.toNanos();
  }

  synchronized boolean isObserving(Object checkpoints) {
    return checkpoints.equals(lastCheckpoints);
  }
}
