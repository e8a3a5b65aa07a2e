package io.pinlog.core.replica.host;

/** A token bucket in bytes, which one send may overdraw. Unlimited until a rate is set. */
final class ByteRateLimiter {
  private static final long BURST_MILLIS = 100;

  private double bytesPerMillisecond = Double.POSITIVE_INFINITY;
  private double nextSendMillis;

  void setRate(long bytesPerSecond) {
    bytesPerMillisecond = bytesPerSecond / 1_000.0;
  }

  boolean isSendAllowed(long nowMillis) {
    return nowMillis >= nextSendMillis;
  }

  void recordSend(long sizeBytes, long nowMillis) {
    nextSendMillis =
        Math.max(nextSendMillis, (double) (nowMillis - BURST_MILLIS))
            + sizeBytes / bytesPerMillisecond;
  }
}
