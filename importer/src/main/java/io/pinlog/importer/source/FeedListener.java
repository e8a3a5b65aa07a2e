package io.pinlog.importer.source;

import io.pinlog.api.v1.FeedRecord;

/** Receives a feed in commit order, on the thread that reads it. Blocking slows the reader. */
public interface FeedListener {
  void onRecord(int bucket, FeedRecord record) throws InterruptedException;

  /** Every record with an offset below {@code endOffset} has been delivered. */
  void onCommit(long endOffset);

  /** Every transaction that committed before {@code timeMs}, by the importer's clock, was read. */
  void onHeartbeat(long timeMs);

  /**
   * Offers the marker of a manual fence at {@code offset}, and returns whether it is approved by
   * now. Does not block, so that the reader can keep looking for changes after the marker.
   */
  default boolean requestMarkerApproval(long offset) {
    return true;
  }

  default boolean isFinished() {
    return false;
  }
}
