package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.task.TaskSet;

/**
 * What follows from a stream's records without running logic.
 *
 * @param importing whether there are imported records but no {@code IMPORT_COMPLETED} record
 */
record StreamProgress(
    String streamId,
    long nextPosition,
    ByteString digest,
    Pin pin,
    StreamStatus status,
    boolean importing,
    TaskSet tasks) {
  static StreamProgress createEmpty(String streamId, Pin pin) {
    return new StreamProgress(
        streamId, 0, ByteString.EMPTY, pin, StreamStatus.STREAM_OPEN, false, TaskSet.EMPTY);
  }
}
