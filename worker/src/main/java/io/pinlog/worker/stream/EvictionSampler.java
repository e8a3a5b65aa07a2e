package io.pinlog.worker.stream;

/**
 * Selects a few streams to evict from a busy cache that never misses. Otherwise both processes
 * would first compile rehydration during a failover (journal/leadership-policy.md). It is not
 * synchronized, because a lost update only moves a sample.
 */
final class EvictionSampler {
  static final int INITIAL_HIT_COUNT = 20_000;
  private static final int MIN_INTERVAL = 64;

  /** Compiled code stays, so the interval grows by one hit per this many samples. */
  private static final int SAMPLES_PER_INTERVAL_STEP = 256;

  private long hitsUntilSample = INITIAL_HIT_COUNT;
  private long sampleCount;

  void recordMiss() {
    hitsUntilSample = Math.max(hitsUntilSample, MIN_INTERVAL / 2);
  }

  /** Counts one hit, and returns whether to evict its stream. */
  boolean recordHit() {
    if (--hitsUntilSample > 0) {
      return false;
    }
    hitsUntilSample = MIN_INTERVAL + sampleCount++ / SAMPLES_PER_INTERVAL_STEP;
    return true;
  }
}
