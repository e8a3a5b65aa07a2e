package io.pinlog.worker.effect;

import io.pinlog.api.v1.EffectRateLimit;

/** Holds one token plus those of a tenth of a second, and starts with one. Not thread-safe. */
final class TokenBucket {
  private static final double BURST_SECONDS = 0.1;
  private static final double NANOS_PER_SECOND = 1e9;

  private EffectRateLimit limit = EffectRateLimit.getDefaultInstance();
  private double tokenCount = 1;
  private long refillNanos;

  /** Ignores the limit of an older generation. */
  void updateLimit(EffectRateLimit next, long nowNanos) {
    if (next.getGeneration() > limit.getGeneration()) {
      refillTokens(nowNanos);
      limit = next;
    }
  }

  /** Returns 0 if there is no limit. */
  double getRate() {
    return limit.getAttemptsPerSecond();
  }

  int countTokens(long nowNanos) {
    refillTokens(nowNanos);
    return getRate() == 0 ? Integer.MAX_VALUE : (int) tokenCount;
  }

  /** {@code count} must not exceed {@link #countTokens}. */
  void takeTokens(int count) {
    tokenCount -= getRate() == 0 ? 0 : count;
  }

  /** Returns the time until there is a token. */
  long computeDelayNanos(long nowNanos) {
    return countTokens(nowNanos) > 0
        ? 0
        : (long) Math.ceil((1 - tokenCount) / getRate() * NANOS_PER_SECOND);
  }

  private void refillTokens(long nowNanos) {
    double addedCount = (nowNanos - refillNanos) / NANOS_PER_SECOND * getRate();
    tokenCount = Math.min(1 + BURST_SECONDS * getRate(), tokenCount + addedCount);
    refillNanos = nowNanos;
  }
}
