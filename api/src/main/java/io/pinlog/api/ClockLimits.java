package io.pinlog.api;

/** When two wall clocks count as equal. */
public final class ClockLimits {
  public static final long MAX_SKEW_MS = 1_000;

  /** Without a majority of clocks, a larger skew stops steps, and a smaller one only expiry. */
  public static final long MAX_STEP_SKEW_MS = 60_000;

  private ClockLimits() {}

  public static boolean isWithinSkew(long leftMs, long rightMs) {
    return Math.abs(leftMs - rightMs) <= MAX_SKEW_MS;
  }
}
