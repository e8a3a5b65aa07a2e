package io.pinlog.worker.deploy.job;

import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.StreamHead;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a job found in one stream.
 *
 * @param recordCount the records replayed or written; with 0, only a failed stream is counted
 * @param diverged whether only a withdrawn release can replay the stream
 */
record StreamResult(
    long recordCount, boolean diverged, List<FieldChange> fieldChanges, @Nullable Failure failure) {
  static StreamResult createSuccess(long recordCount) {
    return new StreamResult(recordCount, false, List.of(), null);
  }

  static StreamResult createDivergence(StreamHead head) {
    return new StreamResult(head.getNextPosition(), true, List.of(), null);
  }

  static StreamResult createFailure(Failure failure) {
    return new StreamResult(0, false, List.of(), failure);
  }

  StreamResult withFieldChanges(List<FieldChange> changes) {
    return new StreamResult(recordCount, diverged, changes, failure);
  }
}
