package io.pinlog.engine;

import io.pinlog.api.Tasks;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.RowChange;
import java.util.Map;
import java.util.regex.Pattern;

/** Creates the inputs of {@link WorkflowInstance#executeInput}: records without decisions. */
public final class Inputs {
  public static final String IMPORT_COMPLETED_REQUEST_ID =
      Tasks.RESERVED_REQUEST_ID_PREFIX + "import-completed";

  /** Marks an input as a signal from a workflow. Its record gets no delivery ID. */
  public static final DeliveryId UNSTORED_DELIVERY_ID = DeliveryId.getDefaultInstance();

  private static final Pattern IDEMPOTENCY_KEY_PATTERN = Pattern.compile("[0-9a-f]{32}");

  private Inputs() {}

  /** Recognizes a signal from a workflow by its request ID, for senders that add no delivery ID. */
  public static StreamRecord inferDelivery(StreamRecord signal) {
    return !signal.hasDeliveryId()
            && IDEMPOTENCY_KEY_PATTERN.matcher(signal.getRequestId()).matches()
        ? signal.toBuilder().setDeliveryId(UNSTORED_DELIVERY_ID).build()
        : signal;
  }

  public static StreamRecord createSignal(String requestId, Payload payload, long timeMs) {
    return createInput(RecordKind.SIGNAL, requestId, timeMs).setPayload(payload).build();
  }

  public static StreamRecord createSignal(SignalRequest signal, long timeMs) {
    StreamRecord input = createSignal(signal.getRequestId(), signal.getPayload(), timeMs);
    return signal.hasDeliveryId()
        ? input.toBuilder().setDeliveryId(signal.getDeliveryId()).build()
        : input;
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
      case EVENT, SIGNAL, TIMER_FIRED, EFFECT_FINISHED -> record.hasPayload();
      default -> false;
    };
  }

  private static StreamRecord.Builder createInput(RecordKind kind, String requestId, long timeMs) {
    return StreamRecord.newBuilder().setKind(kind).setRequestId(requestId).setTimeMs(timeMs);
  }
}
