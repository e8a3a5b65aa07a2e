package io.pinlog.worker.logic;

import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.WorkflowInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What precedes each of the last segments in a scan of one stream, so that the repetition of a
 * reset or migration need not read the history from position 0. Runs no logic. Not thread-safe.
 */
public final class SegmentIndex {
  /** A pending task may retain the page of its record, so the number of entries is bounded. */
  private static final int MAX_ENTRY_COUNT = 32;

  private static final int MAX_BUFFERED_RECORD_COUNT = 100;

  /**
   * The stream before position 0, or before a record that has a pin.
   *
   * @param instance has no state
   * @param pendingTasks in the order of their decisions
   */
  public record Entry(WorkflowInstance instance, List<Task> pendingTasks) {
    static Entry createFirst(String streamId) {
      return new Entry(WorkflowInstance.createEmpty(streamId), List.of());
    }

    public long getPosition() {
      return instance.getNextPosition();
    }
  }

  private final String streamId;
  private final NavigableMap<Long, Entry> entriesByPosition = new TreeMap<>();
  private final TaskTable tasks = new TaskTable();
  private final List<StreamRecord> bufferedRecords = new ArrayList<>();
  private WorkflowInstance instance;

  public SegmentIndex(String streamId) {
    this.streamId = streamId;
    instance = WorkflowInstance.createEmpty(streamId);
  }

  public String getStreamId() {
    return streamId;
  }

  /** Must get the stream's records in order, from position 0. */
  public void addRecord(StreamRecord record) {
    if (record.hasPin() || bufferedRecords.size() == MAX_BUFFERED_RECORD_COUNT) {
      instance = instance.replayRecords(bufferedRecords, _ -> null);
      bufferedRecords.clear();
    }
    if (record.hasPin()) {
      entriesByPosition.put(record.getPosition(), new Entry(instance, tasks.listTasks()));
      if (entriesByPosition.size() > MAX_ENTRY_COUNT) {
        entriesByPosition.pollFirstEntry();
      }
    }
    bufferedRecords.add(record);
    Tasks.deriveChanges(streamId, record, tasks);
  }

  /** Returns the last entry at or before {@code position}. */
  Entry findEntry(long position) {
    Map.Entry<Long, Entry> found = entriesByPosition.floorEntry(position);
    return found == null ? Entry.createFirst(streamId) : found.getValue();
  }
}
