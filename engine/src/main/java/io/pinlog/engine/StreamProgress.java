package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.StreamStatus;
import java.util.Map;

/**
 * What follows from a stream's records without running logic.
 *
 * @param importing whether there are imported records but no {@code IMPORT_COMPLETED} record
 * @param tasks the pending tasks by ID; never modified
 */
record StreamProgress(
    String streamId,
    long nextPosition,
    ByteString digest,
    Pin pin,
    StreamStatus status,
    boolean importing,
    Map<String, PendingTask> tasks) {
  static StreamProgress createEmpty(String streamId, Pin pin) {
    return new StreamProgress(
        streamId, 0, ByteString.EMPTY, pin, StreamStatus.STREAM_OPEN, false, Map.of());
  }
}
