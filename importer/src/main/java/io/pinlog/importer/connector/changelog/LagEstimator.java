package io.pinlog.importer.connector.changelog;

import io.pinlog.importer.source.FeedListener;

/**
 * Emits heartbeats before the reader reaches the end of the file. Once it has passed the size that
 * the file had at some time, it has read every change from before that time. Within a backlog, the
 * events' own times give the age of the unread changes.
 */
final class LagEstimator {
  /** Exceeds a connector's batch, so that the source's clock does not affect a current reader. */
  private static final long MIN_BACKLOG_BYTES = 16 << 20;

  /**
   * Exceeds every {@code cutover.maxLagMs}, so no backlog passes for current, whatever its times.
   */
  private static final long MIN_BACKLOG_LAG_MS = 1_001;

  private final LogFile file;
  private final FeedListener listener;
  private long sampleTimeMs = System.currentTimeMillis();
  private long sampleSize;
  private boolean inBacklog = true;

  LagEstimator(LogFile file, FeedListener listener) {
    this.file = file;
    this.listener = listener;
    this.sampleSize = file.getSize();
  }

  /** Must precede the records of the change at {@code offset}. */
  void reportChange(long offset, long changeTimeMs) {
    if (offset >= sampleSize) {
      listener.onHeartbeat(sampleTimeMs);
      sampleTimeMs = System.currentTimeMillis();
      sampleSize = file.getSize();
      inBacklog = sampleSize - offset >= MIN_BACKLOG_BYTES;
    }
    if (inBacklog) {
      listener.onHeartbeat(Math.clamp(changeTimeMs, 0, sampleTimeMs - MIN_BACKLOG_LAG_MS));
    }
  }

  /** A read that started at {@code readTimeMs} has found the end of the file. */
  void reportEnd(long readTimeMs) {
    sampleTimeMs = readTimeMs;
    sampleSize = 0;
    listener.onHeartbeat(readTimeMs);
  }
}
