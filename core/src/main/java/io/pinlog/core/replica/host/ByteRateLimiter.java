package io.pinlog.core.replica.host;

/** A token bucket in bytes, which one send may overdraw. Unlimited until a rate is set. */
final class ByteRateLimiter {
  private static final long BURST_MS = 100;

  private double bytesPerMillisecond = Double.POSITIVE_INFINITY;
  private double nextSendMs;

  void setRate(long bytesPerSecond) {
    bytesPerMillisecond = bytesPerSecond / 1_000.0;
  }

  boolean isSendAllowed(long nowMs) {
    return nowMs >= nextSendMs;
  }

  void recordSend(long sizeBytes, long nowMs) {
    nextSendMs =
        Math.max(nextSendMs, (double) (nowMs - BURST_MS)) + sizeBytes / bytesPerMillisecond;
  }
}
