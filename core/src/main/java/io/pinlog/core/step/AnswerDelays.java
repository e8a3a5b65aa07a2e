package io.pinlog.core.step;

import java.util.Arrays;

/**
 * How long the callers of one application's last successful requests have waited, in their clients
 * and on this node. Blocked streams and looping logic give no such answer, and the caller samples
 * each stream so seldom that a few hot ones cannot determine the median. Not thread-safe.
 */
final class AnswerDelays {
  /** The minimum time between two samples of a stream that has a backlog. */
  static final long STREAM_INTERVAL_NANOS = 1_000_000_000;

  private static final long MAX_SAMPLE_AGE_NANOS = STREAM_INTERVAL_NANOS;
  private static final int MIN_SAMPLE_COUNT = 4;
  private static final int MAX_SAMPLE_COUNT = 32;

  // Ring buffers.
  private final long[] delaysNanos = new long[MAX_SAMPLE_COUNT];
  private final long[] timesNanos = new long[MAX_SAMPLE_COUNT];
  private long totalCount;

  void addSample(long delayNanos, long nowNanos) {
    int index = (int) (totalCount++ % MAX_SAMPLE_COUNT);
    delaysNanos[index] = delayNanos;
    timesNanos[index] = nowNanos;
  }

  /** Returns 0 if too few streams have had an answer in the last second. */
  long computeMedianNanos(long nowNanos) {
    long[] recentNanos = new long[MAX_SAMPLE_COUNT];
    int recentCount = 0;
    for (int index = 0; index < Math.min(totalCount, MAX_SAMPLE_COUNT); index++) {
      if (nowNanos - timesNanos[index] < MAX_SAMPLE_AGE_NANOS) {
        recentNanos[recentCount++] = delaysNanos[index];
      }
    }
    Arrays.sort(recentNanos, 0, recentCount);
    return recentCount < MIN_SAMPLE_COUNT ? 0 : recentNanos[(recentCount - 1) / 2];
  }
}
