package io.pinlog.engine;

import io.pinlog.api.Tasks;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.task.Links;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.RowChange;
import java.util.Map;

/** Creates the inputs of {@link WorkflowInstance#executeInput}: records without decisions. */
public final class Inputs {
  public static final String IMPORT_COMPLETED_REQUEST_ID =
      Tasks.RESERVED_REQUEST_ID_PREFIX + "import-completed";

  private Inputs() {}

  public static StreamRecord createSignal(String requestId, Payload payload, long timeMs) {
    return createInput(RecordKind.SIGNAL, requestId, timeMs).setPayload(payload).build();
  }

  public static StreamRecord createSignal(SignalRequest signal, long timeMs) {
    StreamRecord.Builder input =
        createInput(RecordKind.SIGNAL, signal.getRequestId(), timeMs)
            .setPayload(signal.getPayload())
            .setCaller(signal.getCaller());
    Traces.addSpan(input, signal.getStreamId(), Traces.findParent(signal));
    if (!signal.hasDeliveryId()) {
      return input.build();
    }
    StreamRecord.Builder delivery = input.setDeliveryId(signal.getDeliveryId());
    switch (signal.getDecisionKind()) {
      case START_CHILD -> delivery.addDecisions(Links.createParentLink(signal));
      case NOTIFY_PARENT ->
          delivery.setKind(RecordKind.CHILD_FINISHED).clearPayload().setNotice(signal.getPayload());
      case REQUEST_CANCEL ->
          delivery
              .setKind(RecordKind.CANCEL_REQUESTED)
              .clearPayload()
              .setNotice(signal.getPayload());
      case TERMINATE_CHILD ->
          delivery
              .setKind(RecordKind.CANCELLED)
              .setPayload(
                  createCancellation("", Links.getReason(signal.getPayload()), 0).getPayload());
      default -> {}
    }
    return delivery.build();
  }

  public static StreamRecord createCancellationRequest(
      String requestId, String reason, long timeMs) {
    return createInput(RecordKind.CANCEL_REQUESTED, requestId, timeMs)
        .setNotice(Links.createCancellationRequest(reason))
        .build();
  }

  /** Adds the caller and the trace of {@code request} to the {@code input} that it causes. */
  public static StreamRecord addOrigin(StreamRecord input, CancelWorkflowRequest request) {
    return Traces.addSpan(
            input.toBuilder().setCaller(request.getCaller()),
            request.getStreamId(),
            Traces.parseContext(request.getTraceparent(), request.getTracestate()))
        .build();
  }

  /** Returns whether the logic may refuse an input of {@code kind}, because it has a caller. */
  public static boolean isRequest(RecordKind kind) {
    return kind == RecordKind.SIGNAL || kind == RecordKind.CANCEL_REQUESTED;
  }

  public static StreamRecord createImportCompleted(long timeMs) {
    return createInput(RecordKind.IMPORT_COMPLETED, IMPORT_COMPLETED_REQUEST_ID, timeMs)
        .setPayload(JsonValueCodec.createPayload("ImportCompleted", Map.of()))
        .build();
  }

  public static StreamRecord createCancellation(String requestId, String reason, long timeMs) {
    return createInput(RecordKind.CANCELLED, requestId, timeMs)
        .setPayload(
            JsonValueCodec.createPayload("Cancelled", Map.of("reason", JsonValue.of(reason))))
        .build();
  }

  /** Creates a record that is appended without being executed. */
  public static StreamRecord createTaskCancellation(CancelTaskRequest request, long timeMs) {
    return createInput(RecordKind.TASK_CANCELLED, request.getRequestId(), timeMs)
        .setTaskId(request.getTaskId())
        .setPayload(
            JsonValueCodec.createPayload(
                "TaskCancelled", Map.of("reason", JsonValue.of(request.getReason()))))
        .build();
  }

  /** Creates a record like those of the importer, for tests of a legacy mapping. */
  public static StreamRecord createImported(RowChange change, long timeMs) {
    return createInput(RecordKind.IMPORTED, "", timeMs)
        .setPayload(RowChanges.createPayload(change))
        .build();
  }

  /** Returns whether the record's payload is an application's event, not one of Pinlog's own. */
  public static boolean hasEvent(StreamRecord record) {
    return switch (record.getKind()) {
      case EVENT, SIGNAL, TIMER_FIRED, EFFECT_FINISHED, CHILD_FINISHED, CANCEL_REQUESTED ->
          record.hasPayload();
      default -> false;
    };
  }

  private static StreamRecord.Builder createInput(RecordKind kind, String requestId, long timeMs) {
    return StreamRecord.newBuilder().setKind(kind).setRequestId(requestId).setTimeMs(timeMs);
  }
}
