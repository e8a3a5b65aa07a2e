package io.pinlog.server.disk;

import java.util.Arrays;

/**
 * Decides whether a disk is much slower than its peers' disks, from one sample per {@link
 * DiskMonitor#SAMPLE_INTERVAL}. Counting samples keeps a pause of the process from counting as
 * time. Not thread-safe.
 */
final class SlowDiskDetector {
  static final long SLOW_MS = 200;
  static final long NORMAL_MS = SLOW_MS / 2;
  private static final int SLOW_RATIO = 4;
  private static final int NORMAL_RATIO = 2;
  private static final int WINDOW_SAMPLE_COUNT = 20;

  /** Two heartbeat intervals, so that a peer that slowed down at the same time has reported it. */
  private static final int SLOW_SAMPLE_COUNT = 10;

  private static final int NORMAL_SAMPLE_COUNT = 50;

  private final long[] window = new long[WINDOW_SAMPLE_COUNT];
  private int nextIndex;
  private long medianMs;
  private boolean slow;

  /** The consecutive samples that contradict {@code slow}. */
  private int contradictionCount;

  void addSample(long latencyMs, long[] peerMedianMs) {
    window[nextIndex] = latencyMs;
    nextIndex = (nextIndex + 1) % window.length;
    medianMs = computeMedian(window);
    // Without peers, no other disk is faster.
    long peerMs = peerMedianMs.length == 0 ? medianMs : computeMedian(peerMedianMs);
    boolean contradicted =
        slow
            ? medianMs < Math.max(NORMAL_MS, NORMAL_RATIO * peerMs)
            : medianMs >= Math.max(SLOW_MS, SLOW_RATIO * peerMs);
    contradictionCount = contradicted ? contradictionCount + 1 : 0;
    if (contradictionCount >= (slow ? NORMAL_SAMPLE_COUNT : SLOW_SAMPLE_COUNT)) {
      slow = !slow;
      contradictionCount = 0;
    }
  }

  long getMedianMs() {
    return medianMs;
  }

  boolean isSlow() {
    return slow;
  }

  /** Of two middle values, returns the higher: a majority includes that disk anyway. */
  private static long computeMedian(long[] values) {
    return Arrays.stream(values).sorted().toArray()[values.length / 2];
  }
}
