package io.pinlog.worker.deploy.job;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.StreamHead;
import java.util.List;

/** What a job does with each stream. Thread-safe; every method may be repeated. */
interface StreamTask {
  /** Returns whether the stream needs {@link #processStream}. Does not block. */
  boolean selectsStream(StreamHead head);

  /** A {@code PinlogException} that is not retryable counts as that stream's failure. */
  StreamResult processStream(StreamHead head);

  /** Returns how many records the streams of one {@link #processStreams} call may have in total. */
  default long getMaxBatchRecordCount() {
    return 0;
  }

  /** Like {@link #processStream}. If it fails, each stream is processed again by itself. */
  default List<StreamResult> processStreams(List<StreamHead> heads) {
    return heads.stream().map(this::processStream).toList();
  }

  /** Makes the results of the processed streams durable before a checkpoint passes them. */
  default void flushResults() {}

  /** Returns whether the stream is exempt from {@code failure}, since no release can replay it. */
  default boolean isUnreplayable(StreamHead head, PinlogException failure) {
    return false;
  }

  default boolean stopsOnFailure() {
    return false;
  }
}
