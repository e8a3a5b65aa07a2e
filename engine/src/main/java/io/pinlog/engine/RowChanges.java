package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.RowChange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Converts between row changes and the payloads of {@code IMPORTED} records. */
final class RowChanges {
  private static final String BASELINE_TYPE = "LegacyBaseline";
  private static final String CHANGE_TYPE = "LegacyChange";

  private RowChanges() {}

  /** A baseline gives one insert per row, with its tables in name order. */
  static List<RowChange> parsePayload(Payload payload) {
    boolean isBaseline = payload.getType().equals(BASELINE_TYPE);
    if (payload.getSchemaVersion() != 1 || !(isBaseline || payload.getType().equals(CHANGE_TYPE))) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "expected %s or %s with schema version 1, found %s with schema version %s"
              .formatted(
                  BASELINE_TYPE, CHANGE_TYPE, payload.getType(), payload.getSchemaVersion()));
    }
    JsonValue json = JsonValueCodec.parseJson(payload.getData());
    if (!isBaseline) {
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
    List<RowChange> changes = new ArrayList<>();
    for (Map.Entry<String, JsonValue> table : json.getField("tables").asMap().entrySet()) {
      for (JsonValue row : table.getValue().asList()) {
        changes.add(new RowChange(table.getKey(), RowChange.Operation.INSERT, JsonValue.NULL, row));
      }
    }
    return changes;
  }

  static Payload createPayload(RowChange change) {
    return Inputs.createPayload(
        CHANGE_TYPE,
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
