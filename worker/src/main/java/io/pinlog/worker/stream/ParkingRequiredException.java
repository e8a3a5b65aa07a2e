package io.pinlog.worker.stream;

import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordAttemptsRequest;
import org.jspecify.annotations.Nullable;

/** The stream cannot continue under its current deployment. */
final class ParkingRequiredException extends RuntimeException {
  private final Failure failure;
  private final boolean shadowMismatch;
  private transient @Nullable EffectInputFactory effectResult;

  /**
   * Creates the exception.
   *
   * @param shadowMismatch whether the failure is a reason to roll back a takeover
   */
  ParkingRequiredException(Failure failure, boolean shadowMismatch) {
    super(failure.getMessage());
    this.failure = failure;
    this.shadowMismatch = shadowMismatch;
  }

  /**
   * Notes that {@code step} is the cause. The parking then stores it, if it is an effect's result.
   */
  ParkingRequiredException setFailedStep(Operation.Step step) {
    effectResult = step.inputFactory() instanceof EffectInputFactory effect ? effect : null;
    return this;
  }

  @Nullable RecordAttemptsRequest createKeptResult() {
    return effectResult == null ? null : effectResult.keptResultFactory().apply(failure);
  }

  Failure getFailure() {
    return failure;
  }

  boolean isShadowMismatch() {
    return shadowMismatch;
  }
}
