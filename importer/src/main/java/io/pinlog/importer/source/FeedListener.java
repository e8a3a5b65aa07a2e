package io.pinlog.importer.source;

import io.pinlog.api.v1.FeedRecord;

/** Receives a feed in commit order, on the thread that reads it. Blocking slows the reader. */
public interface FeedListener {
  void onRecord(int bucket, FeedRecord record) throws InterruptedException;

  /** Every record with an offset below {@code endOffset} has been delivered. */
  void onCommit(long endOffset);

  /** Every transaction that committed before {@code timeMs}, by the importer's clock, was read. */
  void onHeartbeat(long timeMs);

  default boolean isFinished() {
    return false;
  }
}
