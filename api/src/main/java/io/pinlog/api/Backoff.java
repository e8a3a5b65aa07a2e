package io.pinlog.api;

/** A delay between attempts, which starts at {@code initialMs} and doubles up to {@code maxMs}. */
public record Backoff(long initialMs, long maxMs) {
  /** Returns the delay that follows {@code retryCount} earlier delays. */
  public long computeDelayMs(int retryCount) {
    // Unlike a shift, this saturates.
    return Math.min((long) Math.scalb((double) initialMs, retryCount), maxMs);
  }

  /** Returns the delay that follows {@code delayMs}. */
  public long computeNextDelayMs(long delayMs) {
    return Math.min(2 * delayMs, maxMs);
  }
}
