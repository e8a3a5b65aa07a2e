package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.importer.source.JsonBytes;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.RowSet;
import io.pinlog.importer.source.StreamKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A decoded row image.
 *
 * @param keyColumns the stream key's columns, as {@code values} spells them
 * @param isKeyedByPrimaryKey the stream key is part of the primary key, so even a partial image has
 *     it
 */
record LoggedRow(
    ObjectNode values, List<String> keyColumns, RowSchema schema, boolean isKeyedByPrimaryKey) {
  static final String ID_COLUMN = "id";

  /** Returns the column's name as {@code row} spells it, or null if {@code row} lacks it. */
  static @Nullable String findColumn(JsonNode row, String name) {
    if (row.has(name)) {
      return name;
    }
    for (Map.Entry<String, JsonNode> column : row.properties()) {
      if (column.getKey().equalsIgnoreCase(name)) {
        return column.getKey();
      }
    }
    return null;
  }

  /** Returns {@code values} without {@code columns}, in any letter case. */
  JsonNode omitColumns(List<String> columns) {
    return RowSet.omitColumns(values, columns);
  }

  List<String> listKeyValues() {
    List<String> keyValues = new ArrayList<>(keyColumns.size());
    keyColumns.forEach(column -> keyValues.add(values.get(column).asText()));
    return keyValues;
  }

  RowChange.Image encodeImage() {
    return new RowChange.Image(StreamKeys.formatKey(listKeyValues()), JsonBytes.encodeJson(values));
  }

  /** Debezium fills the columns that the source did not log with their default, 0 or "". */
  boolean mayHaveFilledKey() {
    for (String column : keyColumns) {
      String value = values.get(column).asText();
      if (!column.equalsIgnoreCase(ID_COLUMN)
          && (value.isEmpty() || value.matches("0(\\.0+)?") || isDefaultValue(column))) {
        return true;
      }
    }
    return false;
  }

  boolean hasOnlyKey() {
    int valueCount = 0;
    for (JsonNode value : values) {
      valueCount += value.isNull() ? 0 : 1;
    }
    return valueCount <= keyColumns.size();
  }

  private boolean isDefaultValue(String column) {
    return schema.getType(column).path("default").equals(values.get(column));
  }
}
