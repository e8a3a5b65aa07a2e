package io.pinlog.client.internal.routing;

/**
 * Lowers a connection's credit until a round trip takes a quarter of its calls' timeout. A node's
 * queue can be seconds long. Calls with a shorter timeout would expire in it, or just after they
 * were executed, and their retries would keep the node overloaded. Not thread-safe.
 */
final class DelayLimit {
  static final long MIN_BYTES = 512 << 10;
  private static final int TIMEOUT_DIVISOR = 4;

  private long creditBytes = SendWindow.INITIAL_CREDIT_BYTES;

  /** How far the limit is below the credit. */
  private double fraction = 1;

  private long minRoundTripNanos = Long.MAX_VALUE;

  void setCreditBytes(long creditBytes) {
    this.creditBytes = creditBytes;
  }

  long getLimitBytes() {
    return Math.min(creditBytes, Math.max(MIN_BYTES, (long) (fraction * creditBytes)));
  }

  /** The limit is stable if a sixth of the calls are late. It at most halves in one round trip. */
  void recordRoundTrip(long roundTripNanos, long timeoutNanos, int costBytes) {
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    // A smaller window would not shorten the round trip of a distant node.
    boolean isLate =
        roundTripNanos > timeoutNanos / TIMEOUT_DIVISOR && roundTripNanos / 2 > minRoundTripNanos;
    if (isLate || fraction < 1) {
      double step = (isLate ? -0.5 : 0.1) * costBytes / creditBytes;
      fraction = Math.min(1, Math.max(fraction + step, (double) MIN_BYTES / creditBytes));
    }
  }
}
