package io.pinlog.server.dispatch;

import io.pinlog.api.ClockLimits;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.api.v1.Request;
import java.util.concurrent.TimeUnit;

/** Sets the times of a plain append by the rules of a workflow's records. */
final class RecordTimes {
  private RecordTimes() {}

  /** Throws {@code UNAVAILABLE} if {@code time} is contradicted. */
  static Request assignTimes(Request request, ClusterTime time) {
    Request.Builder result = request.toBuilder();
    AppendRequest.Builder append = result.getStoreCommandBuilder().getAppendBuilder();
    if (time.getContradicted()) {
      throw ClockLimits.createContradictionError(append.getStreamId());
    }
    long timeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) + time.getMonotonicOffsetMs();
    append
        .clearUseClusterTime()
        .getRecordsBuilderList()
        .forEach(record -> record.setTimeMs(timeMs));
    return result.build();
  }
}
