package io.pinlog.core.placement;

/** A delay that grows with each move, until a minute has passed without one. Not thread-safe. */
final class MoveBackoff {
  private static final long RESET_MILLIS = 60_000;

  private final long initialMillis;
  private final long maxMillis;
  private long delayMillis;
  private long endMillis = Long.MIN_VALUE;

  MoveBackoff(long initialMillis, long maxMillis) {
    this.maxMillis = maxMillis;
    this.initialMillis = initialMillis;
  }

  boolean isActive(long nowMillis) {
    return nowMillis < endMillis;
  }

  /** Ignores a move during the delay, which belongs to the same event. */
  void recordMove(int factor, long nowMillis) {
    if (isActive(nowMillis)) {
      return;
    }
    delayMillis =
        nowMillis - RESET_MILLIS > endMillis
            ? initialMillis
            : Math.min(factor * delayMillis, maxMillis);
    endMillis = nowMillis + delayMillis;
  }
}
