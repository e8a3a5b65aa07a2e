package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.ReadValuesResponse;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.api.v1.Task;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.List;

/**
 * Reads and restores what workers store and no record implies: the attempts of pending tasks, and
 * the refused deliveries of feature level 1.
 */
final class WorkerStateBackup {
  private WorkerStateBackup() {}

  /** The pages of tasks precede those of refusals. A page may be empty although another follows. */
  static BackupResponse readPage(HistoryView view, SlotRange slots, TableEntry start) {
    BackupResponse.Builder page = BackupResponse.newBuilder();
    TableEntry.Builder nextValue = TableEntry.newBuilder().setTableId(Table.VALUES.id());
    if (start.getTableId() != Table.VALUES.id()) {
      BackupResponse tasks = TableBackup.readEntries(view, List.of(Table.TASKS), start);
      tasks.getImportEntriesList().stream()
          .map(entry -> StoredMessages.parseMessage(Task.parser(), entry.getValue()))
          .filter(Task::hasAttempts)
          .forEach(
              task ->
                  page.getWorkerStateBuilder().addFailingTasks(task.toBuilder().clearDecision()));
      return page.setNext(tasks.hasNext() ? tasks.getNext() : nextValue.build()).build();
    }
    ReadValuesResponse refusals =
        Values.readValues(
            view,
            slots,
            ReadValuesRequest.newBuilder()
                .setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE)
                .setCursor(start.getKey())
                .build());
    page.getWorkerStateBuilder().addAllFirstLevelRefusals(refusals.getEntriesList());
    if (!refusals.getCursor().isEmpty()) {
      page.setNext(nextValue.setKey(refusals.getCursor()));
    }
    return page.build();
  }

  /** The backup's partition may be larger than this one. */
  static void loadBatch(CommandContext context, RestoreBatch batch) {
    for (Task task : batch.getFailingTasksList()) {
      StreamIds.validateStreamId(task.getStreamId());
      StreamKey stream = new StreamKey(task.getStreamId());
      if (Slots.containsSlot(context.slots, stream.getSlot())) {
        PendingTasks.recordAttempts(
            context.transaction,
            stream,
            RecordAttemptsRequest.newBuilder()
                .setTaskId(task.getTaskId())
                .setAttempts(task.getAttempts())
                .build());
      }
    }
    for (KeyValue refusal : batch.getFirstLevelRefusalsList()) {
      if (Slots.containsSlot(context.slots, refusal.getSlot())) {
        ByteString key = Values.createKey(Deliveries.FIRST_LEVEL_REFUSAL_TABLE, refusal);
        context.transaction.putValue(Table.VALUES, key, refusal.getValue());
      }
    }
  }
}
