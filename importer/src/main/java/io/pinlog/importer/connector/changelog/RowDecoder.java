package io.pinlog.importer.connector.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.StreamKeys;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decodes row images, and refuses those whose values or stream key the log does not determine. */
final class RowDecoder {
  private static final List<JsonNode> UNAVAILABLE_VALUES = listUnavailableValues();
  private static final Pattern PADDED_BASE64 = Pattern.compile("[A-Za-z0-9+/]+={1,2}");

  private final ImportMapping.ChangeLog settings;

  RowDecoder(ImportMapping.ChangeLog settings) {
    this.settings = settings;
  }

  /** Decodes {@code field} of {@code event} in place. The before-image must be decoded first. */
  LoggedRow decodeRow(ImportMapping.Table table, RowSchema schema, JsonNode event, String field) {
    if (!(event.path(field) instanceof ObjectNode values)) {
      throw createError(
          table,
          "expected an object in \"%s\", found %s"
              .formatted(field, event.path(field).getNodeType()));
    }
    for (Map.Entry<String, JsonNode> column : values.properties()) {
      try {
        if (!isUnavailable(column.getValue())) {
          column.setValue(
              RowSchema.decodeValue(schema.getType(column.getKey()), column.getValue()));
        }
      } catch (IllegalArgumentException e) {
        throw createError(
            table,
            "expected a decimal in %s.%s: %s".formatted(field, column.getKey(), e.getMessage()));
      }
    }
    List<String> keyColumns = new ArrayList<>(table.streamKey().size());
    for (String name : table.streamKey()) {
      String column = Objects.requireNonNullElse(LoggedRow.findColumn(values, name), name);
      String problem = findKeyProblem(schema.getType(column), values.path(column));
      if (problem != null) {
        throw createError(
            table,
            "expected an integer or text in the stream key %s.%s, found %s"
                .formatted(field, name, problem));
      }
      keyColumns.add(column);
    }
    LoggedRow row = new LoggedRow(values, keyColumns, schema, isKeyedByPrimaryKey(table));
    for (Map.Entry<String, JsonNode> column : values.properties()) {
      if (isUnavailable(column.getValue())) {
        JsonNode previousValue = event.path("before").path(column.getKey());
        if (previousValue.getNodeType() != column.getValue().getNodeType()
            || isUnavailable(previousValue)) {
          throw createError(
              table,
              "key %s: expected a value in %s.%s, found Debezium's placeholder; the source must log full row images"
                  .formatted(StreamKeys.formatKey(row.listKeyValues()), field, column.getKey()));
        }
        column.setValue(previousValue);
      }
    }
    return row;
  }

  static PinlogException createError(ImportMapping.Table table, String detail) {
    return new PinlogException(ErrorCode.INVALID_ARGUMENT, "table " + table.name() + ": " + detail);
  }

  /**
   * Events do not name the primary key. It defaults to {@code id} only in a log that is declared to
   * have partial images.
   */
  private boolean isKeyedByPrimaryKey(ImportMapping.Table table) {
    List<String> primaryKey =
        settings
            .primaryKeys()
            .getOrDefault(
                table.name(),
                settings.checkBeforeImages() ? List.of() : List.of(LoggedRow.ID_COLUMN));
    return !primaryKey.isEmpty()
        && table.streamKey().stream()
            .allMatch(column -> primaryKey.stream().anyMatch(column::equalsIgnoreCase));
  }

  private static @Nullable String findKeyProblem(JsonNode type, JsonNode value) {
    if (!value.isTextual() && !value.isIntegralNumber()) {
      return value.getNodeType() + "; the source must log full row images";

    } else if (RowSchema.isBinary(type)) {
      return "bytes in Base64; set the connector's binary.handling.mode to hex";
    } else if (value.isNumber()
        && type.has("name")
        && !type.get("name").asText().equals("io.debezium.time.Year")) {
      return "an encoded " + type.get("name").asText();
    } else if (type.isMissingNode()
        && value.isTextual()
        && value.asText().length() % 4 == 0
        && PADDED_BASE64.matcher(value.asText()).matches()) {
      return "%.100s, which may be a decimal or bytes in Base64; set the converter's schemas.enable to true"
          .formatted(value);
    }
    return null;
  }

  private static boolean isUnavailable(JsonNode value) {
    return !value.isNumber() && UNAVAILABLE_VALUES.contains(value);
  }

  /** Debezium's placeholder for an unchanged TOAST value takes the form of the column's type. */
  private static List<JsonNode> listUnavailableValues() {
    String text = "__debezium_unavailable_value";
    String base64 = Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    ArrayNode integers = nodes.arrayNode();
    text.chars().forEach(integers::add);
    ObjectNode hstore = nodes.objectNode().put(text, text);
    return List.of(
        nodes.textNode(text),
        nodes.textNode(base64),
        nodes.textNode(hstore.toString()),
        hstore,
        integers,
        nodes.arrayNode().add(text),
        nodes.arrayNode().add(base64),
        nodes.arrayNode().add(UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString()));
  }
}
