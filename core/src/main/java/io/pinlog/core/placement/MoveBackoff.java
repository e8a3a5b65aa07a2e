package io.pinlog.core.placement;

/** A delay that doubles with each move, until a minute has passed without one. Not thread-safe. */
final class MoveBackoff {
  private static final long RESET_MILLIS = 60_000;
  private static final int MAX_FACTOR = 16;

  private final long initialMillis;
  private long delayMillis;
  private long endMillis = Long.MIN_VALUE;

  MoveBackoff(long initialMillis) {
    this.initialMillis = initialMillis;
  }

  boolean isActive(long nowMillis) {
    return nowMillis < endMillis;
  }

  void recordMove(long nowMillis) {
    delayMillis =
        nowMillis - RESET_MILLIS > endMillis
            ? initialMillis
            : Math.min(2 * delayMillis, MAX_FACTOR * initialMillis);
    endMillis = nowMillis + delayMillis;
  }
}
