package io.pinlog.engine;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Converts between row changes and the payloads of {@code IMPORTED} records. */
final class RowChanges {
  private static final List<String> PAYLOAD_TYPES =
      List.of(Imports.BASELINE_TYPE, Imports.CHANGE_TYPE, Imports.RETRACTION_TYPE);

  private RowChanges() {}

  /**
   * Passes each change to {@code logic}, and adds the table to the message of its failure. The
   * message omits the row, whose other columns may be confidential.
   */
  static void applyPayload(Payload payload, Consumer<RowChange> logic) {
    for (RowChange change : parsePayload(payload)) {
      try {
        logic.accept(change);
      } catch (PinlogException e) {
        throw e;
      } catch (RuntimeException e) {
        throw new PinlogException(
            ErrorCode.LOGIC_FAILED,
            "cannot apply the %s of a row in table %s: %s"
                .formatted(change.operation(), change.table(), UserCode.describeError(e)),
            e);
      }
    }
  }

  /** A baseline gives one insert per row and a retraction one delete, with tables in name order. */
  private static List<RowChange> parsePayload(Payload payload) {
    if (payload.getSchemaVersion() != Imports.PAYLOAD_SCHEMA_VERSION
        || !PAYLOAD_TYPES.contains(payload.getType())) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "expected one of %s with schema version %s, found %s with schema version %s"
              .formatted(
                  PAYLOAD_TYPES,
                  Imports.PAYLOAD_SCHEMA_VERSION,
                  payload.getType(),
                  payload.getSchemaVersion()));
    }
    JsonValue json = JsonValueCodec.parseJson(payload.getData());
    if (payload.getType().equals(Imports.CHANGE_TYPE)) {
      String operation = json.getField("operation").asString();
      return List.of(
          new RowChange(
              json.getField("table").asString(),
              operation.equals("READ")
                  ? RowChange.Operation.INSERT
                  : RowChange.Operation.valueOf(operation),
              json.findField("before").orElse(JsonValue.NULL),
              json.findField("after").orElse(JsonValue.NULL)));
    }
    boolean isBaseline = payload.getType().equals(Imports.BASELINE_TYPE);
    List<RowChange> changes = new ArrayList<>();
    for (Map.Entry<String, JsonValue> table : json.getField("tables").asMap().entrySet()) {
      for (JsonValue row : table.getValue().asList()) {
        changes.add(
            isBaseline
                ? new RowChange(table.getKey(), RowChange.Operation.INSERT, JsonValue.NULL, row)
                : new RowChange(table.getKey(), RowChange.Operation.DELETE, row, JsonValue.NULL));
      }
    }
    return changes;
  }

  static Payload createPayload(RowChange change) {
    return JsonValueCodec.createPayload(
        Imports.CHANGE_TYPE,
        Map.of(
            "table",
            JsonValue.of(change.table()),
            "operation",
            JsonValue.of(change.operation().name()),
            "before",
            change.before(),
            "after",
            change.after()));
  }
}
