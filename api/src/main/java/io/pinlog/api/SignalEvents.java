package io.pinlog.api;

import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalEvent;
import io.pinlog.api.v1.SignalEvent.Stage;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stages of signals from workflows and schedules, whose order a backup's cut must
 * respect.
 */
public final class SignalEvents {
  /** That of an idempotency key, under which a signal is delivered. */
  private static final int REQUEST_ID_LENGTH = 32;

  private SignalEvents() {}

  public static SignalEvent createEvent(Stage stage, String requestId, long logIndex) {
    return SignalEvent.newBuilder()
        .setStage(stage)
        .setRequestId(requestId)
        .setLogIndex(logIndex)
        .build();
  }

  public static List<SignalEvent> listEvents(StreamChange change) {
    String streamId = change.getStreamId();
    StreamRecord record = change.getRecord();
    List<SignalEvent> events = new ArrayList<>();
    BiConsumer<Stage, String> output =
        (stage, requestId) -> events.add(createEvent(stage, requestId, record.getLogIndex()));
    if (record.getKind() == RecordKind.SIGNAL || record.hasDeliveryId()) {
      if (record.getRequestId().length() == REQUEST_ID_LENGTH) {
        output.accept(Stage.DELIVERED, record.getRequestId());
      }
      if (record.getRequestId().startsWith(Schedules.START_ID_PREFIX)) {
        // All runs of a schedule have one request ID, so the workflow identifies the signal.
        output.accept(Stage.DELIVERED, streamId);
      }
    } else if (isMatchedWithReceiver(TaskKind.findByOutcome(record.getKind()))) {
      output.accept(Stage.CONFIRMED, Tasks.createIdempotencyKey(streamId, record.getRequestId()));
    } else {
      Deliveries.listCancelledIds(streamId, record)
          .forEach(id -> output.accept(Stage.CONFIRMED, Deliveries.createRequestId(id)));
      if (record.getTaskId().startsWith(Tasks.SIGNAL_ID_PREFIX)) {
        String id = record.getTaskId().substring(Tasks.SIGNAL_ID_PREFIX.length());
        output.accept(
            Stage.CONFIRMED, Deliveries.createRequestId(Deliveries.parseId(streamId, id)));
      }
    }
    Tasks.deriveChanges(
        streamId,
        record,
        new Tasks.Listener() {
          @Override
          public void putTask(Task task) {
            if (isMatchedWithReceiver(TaskKind.getKind(task))) {
              output.accept(Stage.DECIDED, Tasks.createIdempotencyKey(task));
            }
          }

          @Override
          public void deleteTask(String taskId) {}

          @Override
          public void deleteTasks(TaskKind kind) {}
        });
    return events;
  }

  private static boolean isMatchedWithReceiver(@Nullable TaskKind kind) {
    return kind != null && kind.getOnRestore() == TaskKind.OnRestore.MATCH_RECEIVER;
  }
}
