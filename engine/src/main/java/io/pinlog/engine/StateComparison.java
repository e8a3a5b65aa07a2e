package io.pinlog.engine;

import static io.pinlog.engine.json.JsonValueCodec.parseJson;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.JsonField;
import io.pinlog.engine.loading.UserCode;
import java.util.List;

/** Compares two instances of one stream field by field. Methods may call user code. */
public final class StateComparison {
  private StateComparison() {}

  /** Compares the query results that two releases give at the same position. */
  public static List<FieldChange> compareViews(WorkflowInstance baseline, WorkflowInstance other) {
    Object state = baseline.getState();
    if (state == null) {
      return List.of();
    }
    WorkflowDefinition.View view;
    try {
      view =
          LargeStack.callWithRetry(
              () -> UserCode.callLogic(() -> baseline.getDefinition().encodeView(state, 0)));
    } catch (PinlogException e) {
      rethrowIfTransient(e);
      // The baseline has no query result to preserve, and the other release may be its fix.
      return List.of();
    }
    ByteString json = other.getStateJson();
    return json.equals(view.json())
        ? List.of()
        : addStream(
            baseline,
            JsonField.createRoot(view.codec())
                .compareValues(parseJson(view.json()), parseJson(json)));
  }

  /** Compares two encoded states. Only {@code oldState} must belong to {@code definition}. */
  public static List<FieldChange> compareStates(
      WorkflowDefinition definition, Payload oldState, Payload newState) {
    return LargeStack.callWithRetry(
        () ->
            JsonField.createRoot(definition.getStateCodec())
                .compareValues(parseJson(oldState.getData()), parseJson(newState.getData())));
  }

  /** These errors may not recur, so they do not show that the baseline is faulty. */
  private static void rethrowIfTransient(PinlogException error) {
    if (UserCode.isResourceFailure(error)) {
      throw error;
    }
  }

  private static List<FieldChange> addStream(WorkflowInstance instance, List<FieldChange> changes) {
    return changes.stream()
        .map(
            change ->
                change.toBuilder().setStreamId(instance.getStreamId()).setStreamCount(1).build())
        .toList();
  }
}
