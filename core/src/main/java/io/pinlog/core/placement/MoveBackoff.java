package io.pinlog.core.placement;

/** A delay that grows with each move, until a minute has passed without one. Not thread-safe. */
final class MoveBackoff {
  private static final long RESET_MS = 60_000;

  private final long initialMs;
  private final long maxMs;
  private long delayMillis;
  private long endMs = Long.MIN_VALUE;

  MoveBackoff(long initialMs, long maxMs) {
    this.maxMs = maxMs;
    this.initialMs = initialMs;
  }

  boolean isActive(long nowMs) {
    return nowMs < endMs;
  }

  /** Ignores a move during the delay, which belongs to the same event. */
  void recordMove(int factor, long nowMs) {
    if (isActive(nowMs)) {
      return;
    }
    delayMillis = nowMs - RESET_MS > endMs ? initialMs : Math.min(factor * delayMillis, maxMs);
    endMs = nowMs + delayMillis;
  }
}
