package io.pinlog.worker.logic;

import io.pinlog.api.Tasks;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import java.util.Iterator;

/**
 * The last of some records that ran logic. The others name the serving release too, although a
 * diverged stream accepts them.
 *
 * @param record the default instance if there is none
 * @param generation the last one that a step has stored, or 0
 */
public record LastStep(StreamRecord record, long generation) {
  /** The workflow counts as open before the first of {@code records}. */
  public static LastStep fromRecords(Iterator<StreamRecord> records) {
    StreamRecord last = StreamRecord.getDefaultInstance();
    long generation = 0;
    StreamStatus status = StreamStatus.STREAM_OPEN;
    while (records.hasNext()) {
      StreamRecord record = records.next();
      RecordKind kind = record.getKind();
      if (kind == RecordKind.RESET
          || (status == StreamStatus.STREAM_OPEN
              && kind != RecordKind.CANCELLED
              && kind != RecordKind.TASK_CANCELLED)) {
        last = record;
        generation = Math.max(generation, record.getGeneration());
      }
      status = Tasks.deriveStatus(status, record);
    }
    return new LastStep(last, generation);
  }

  /** Only a takeover below feature level 5 lacks {@code startGeneration}, and needs the clock. */
  boolean precedesTakeover(long startGeneration, long startTimeMs) {
    return startGeneration > 0 ? generation < startGeneration : record.getTimeMs() < startTimeMs;
  }
}
