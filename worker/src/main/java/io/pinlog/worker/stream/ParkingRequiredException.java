package io.pinlog.worker.stream;

import io.pinlog.api.v1.Failure;

/** The stream cannot continue under its current deployment. */
final class ParkingRequiredException extends RuntimeException {
  private final Failure failure;
  private final boolean shadowMismatch;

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

  Failure getFailure() {
    return failure;
  }

  boolean isShadowMismatch() {
    return shadowMismatch;
  }
}
