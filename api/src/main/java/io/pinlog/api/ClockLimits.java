package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;

/** When two wall clocks count as equal. */
public final class ClockLimits {
  public static final long MAX_SKEW_MS = 1_000;

  /** Without a majority of clocks, a larger skew stops steps, and a smaller one only expiry. */
  public static final long MAX_STEP_SKEW_MS = 60_000;

  private ClockLimits() {}

  /** Returns the refusal of a record whose time would be contradicted. */
  public static PinlogException createContradictionError(String streamId) {
    return new PinlogException(
        ErrorCode.UNAVAILABLE,
        "Stream %s: expected the leader's clock within %d ms of a majority of the clocks, found no such majority; synchronize the nodes' clocks"
            .formatted(streamId, MAX_STEP_SKEW_MS));
  }

  /**
   * Returns whether the wall clock has moved ahead of the monotonic clock. Either it was set, or
   * the machine was suspended, which stops the monotonic clock and outdates every offset from it.
   */
  public static boolean hasJumpedAhead(long previousOffsetMs, long offsetMs) {
    return offsetMs - previousOffsetMs > MAX_SKEW_MS;
  }

  public static boolean isWithinSkew(long leftMs, long rightMs) {
    return Math.abs(leftMs - rightMs) <= MAX_SKEW_MS;
  }
}
