package io.pinlog.worker.projection;

import com.google.common.collect.Comparators;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Failure;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A part of a runner's iteration whose failure neither stops nor slows the other parts. One thread
 * runs it, and any thread may read its failure.
 */
final class RetryingStep {
  private static final Logger LOG = LoggerFactory.getLogger(RetryingStep.class);
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(10);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(900);

  /** A failover or a lost race is over within this time, and is no failure of the projection. */
  private static final Duration TRANSIENT_DURATION = Duration.ofSeconds(2);

  private final WorkerEnvironment environment;
  private final String name;
  private final Runnable action;
  private volatile @Nullable Failure failure;
  private volatile long firstAttemptNanos;
  private Duration retryDelay = Duration.ZERO;
  private long failureNanos;

  RetryingStep(WorkerEnvironment environment, String name, Runnable action) {
    this.environment = environment;
    this.name = name;
    this.action = action;
  }

  /** Runs the action unless a retry is not due yet, and returns whether it has succeeded. */
  boolean runIfDue() {
    Failure previous = failure;
    if (previous == null) {
      firstAttemptNanos = environment.getNanoTime();
    } else if (environment.getNanoTime() - failureNanos < retryDelay.toNanos()) {
      return false;
    }
    try {
      action.run();
      failure = null;
      retryDelay = Duration.ZERO;
      return true;
    } catch (RuntimeException | OutOfMemoryError e) {
      PinlogException error = PinlogException.from(e);
      if (!error.getFailure().equals(previous) && !Thread.currentThread().isInterrupted()) {
        LOG.warn(
            "{} failed and will be retried: {}",
            name,
            error.getFailure().getMessage(),
            e instanceof PinlogException ? null : e);
      }
      failure = error.getFailure();
      failureNanos = environment.getNanoTime();
      retryDelay =
          error.isRetryable()
              ? Comparators.min(retryDelay.multipliedBy(2).plus(MIN_RETRY_DELAY), MAX_RETRY_DELAY)
              : MAX_RETRY_DELAY;
      return false;
    }
  }

  /** Returns the failure of the last attempt, unless it may still be transient. */
  Optional<Failure> findFailure() {
    return Optional.ofNullable(failure)
        .filter(
            last ->
                !Failures.isRetryable(last.getCode())
                    || environment.getNanoTime() - firstAttemptNanos
                        >= TRANSIENT_DURATION.toNanos());
  }
}
