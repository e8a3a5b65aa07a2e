package io.pinlog.importer.connector.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.JsonBytes;
import io.pinlog.importer.source.LegacyPayloads;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.StreamKeys;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Decodes Debezium's JSON change events, with or without the {@code schema} wrapper. */
final class EnvelopeDecoder {
  private static final LogEvent IGNORED = new LogEvent.Ignored();
  private static final String FENCE_MESSAGE_PREFIX = "pinlog.fence";

  /** Debezium's placeholder for an unchanged TOAST value, in text and in binary columns. */
  private static final Set<String> UNAVAILABLE_VALUES =
      Set.of(
          "__debezium_unavailable_value",
          Base64.getEncoder().encodeToString("__debezium_unavailable_value".getBytes(UTF_8)));

  /** The fields of {@code source} that locate a change in the log of its database. */
  private static final List<String> POSITION_FIELDS =
      List.of("lsn", "file", "pos", "row", "scn", "rs_id", "ssn", "change_lsn", "event_serial_no");

  private final List<ImportMapping.Table> tables;
  private final Consumer<String> warningListener;
  private final Map<String, Optional<ImportMapping.Table>> tablesByQualifiedName = new HashMap<>();

  EnvelopeDecoder(List<ImportMapping.Table> tables, Consumer<String> warningListener) {
    this.tables = tables;
    this.warningListener = warningListener;
  }

  LogEvent decodeEvent(LogFile.Line line) {
    JsonNode root = parseLine(line.content());
    JsonNode event =
        root.has("payload") && root.size() == (root.has("schema") ? 2 : 1)
            ? root.get("payload")
            : root;
    if (event.isMissingNode() || event.isNull()) {
      return IGNORED;
    }
    String operation = event.path("op").asText().toLowerCase(Locale.ROOT);
    if (event.path("pinlog").asText().equalsIgnoreCase("fence")
        || (operation.equals("m")
            && event.path("message").path("prefix").asText().equals(FENCE_MESSAGE_PREFIX))) {
      return new LogEvent.Marker(getTimeMs(event));
    }
    boolean heartbeat = event.size() == 1 && event.has("ts_ms");
    boolean transactionMetadata = operation.isEmpty() && event.has("status") && event.has("id");
    if (heartbeat
        || (transactionMetadata && event.path("status").asText().matches("BEGIN|END"))
        || operation.equals("m")) {
      return IGNORED;
    }
    if (operation.isEmpty() || !event.path("source").path("table").isTextual()) {
      throw createError(
          "expected a Debezium event with op and source.table, or {\"pinlog\":\"fence\"}, found "
              + (event.isObject()
                  ? "the fields " + event.propertyStream().map(Map.Entry::getKey).limit(20).toList()
                  : event.getNodeType()));
    }
    return findTable(event.path("source"))
        .map(table -> decodeChange(table, operation, event, line.offset()))
        .orElse(IGNORED);
  }

  private static JsonNode parseLine(ByteString line) {
    try {
      return LegacyPayloads.EXACT_READER.readTree(line.toByteArray());
    } catch (IOException e) {
      throw createError(
          "expected one JSON value per line, in UTF-8: "
              + (e instanceof JsonProcessingException syntaxError
                  ? syntaxError.getOriginalMessage()
                  : e.getMessage()));
    }
  }

  /** A mapped name matches {@code table}, {@code schema.table} or {@code db.table}, in any case. */
  private Optional<ImportMapping.Table> findTable(JsonNode source) {
    String name = source.path("table").asText();
    String qualifier =
        source.hasNonNull("schema") ? source.get("schema").asText() : source.path("db").asText("");
    String qualifiedName = qualifier.isEmpty() ? name : qualifier + "." + name;
    return tablesByQualifiedName.computeIfAbsent(
        qualifiedName,
        _ -> {
          Optional<ImportMapping.Table> match =
              Stream.of(qualifiedName, name)
                  .flatMap(
                      candidate ->
                          tables.stream().filter(table -> table.name().equalsIgnoreCase(candidate)))
                  .findFirst();
          if (match.isEmpty()) {
            warningListener.accept(
                "Table "
                    + qualifiedName
                    + " is in the change log but not in the configuration, so it is not imported");
          }
          return match;
        });
  }

  private static LogEvent decodeChange(
      ImportMapping.Table table, String code, JsonNode event, long offset) {
    RowChange.Operation operation =
        switch (code) {
          case "r" -> RowChange.Operation.READ;
          case "c" -> RowChange.Operation.INSERT;
          case "u" -> RowChange.Operation.UPDATE;
          case "d" -> RowChange.Operation.DELETE;
          case "t" ->
              throw new PinlogException(
                  ErrorCode.IMPORT_GAP,
                  "table "
                      + table.name()
                      + " was truncated, and the log does not name the deleted rows");
          default ->
              throw createError(
                  "table %s: expected op r, c, u or d, found \"%.20s\""
                      .formatted(table.name(), code));
        };
    boolean deleted = operation == RowChange.Operation.DELETE;
    boolean hasBefore =
        deleted || (operation == RowChange.Operation.UPDATE && event.hasNonNull("before"));
    RowChange change =
        new RowChange(
            table.name(),
            operation,
            hasBefore ? decodeImage(table, event, "before") : null,
            deleted ? null : decodeImage(table, event, "after"));
    JsonNode source = event.path("source");
    return new LogEvent.Change(
        change,
        source.path("txId").asLong(),
        operation == RowChange.Operation.READ ? "" : getTransactionKey(event),
        getTimeMs(event),
        computeRequestId(change, source, offset));
  }

  private static RowChange.Image decodeImage(
      ImportMapping.Table table, JsonNode event, String field) {
    if (!(event.path(field) instanceof ObjectNode row)) {
      throw createError(
          "table %s: expected an object in \"%s\", found %s"
              .formatted(table.name(), field, event.path(field).getNodeType()));
    }
    List<String> keyValues = new ArrayList<>();
    for (String column : table.streamKey()) {
      JsonNode value =
          row.has(column)
              ? row.get(column)
              : row.propertyStream()
                  .filter(entry -> entry.getKey().equalsIgnoreCase(column))
                  .map(Map.Entry::getValue)
                  .findFirst()
                  .orElse(row.path(column));
      if (!value.isTextual() && !value.isIntegralNumber()) {
        throw createError(
            "table %s: expected an integer or text in the stream key %s.%s, found %s; the source must log full row images"
                .formatted(table.name(), field, column, value.getNodeType()));
      }
      keyValues.add(value.asText());
    }
    String key = StreamKeys.formatKey(keyValues);
    for (Map.Entry<String, JsonNode> column : row.properties()) {
      if (isUnavailable(column.getValue())) {
        JsonNode previousValue = event.path("before").path(column.getKey());
        if (!previousValue.isTextual() || isUnavailable(previousValue)) {
          throw createError(
              "table %s, key %s: expected a value in %s.%s, found Debezium's placeholder; the source must log full row images"
                  .formatted(table.name(), key, field, column.getKey()));
        }
        column.setValue(previousValue);
      }
    }
    return new RowChange.Image(key, JsonBytes.encodeJson(row));
  }

  /** Includes the content, because different changes can share a log position. */
  private static String computeRequestId(RowChange change, JsonNode source, long offset) {
    StringJoiner identity =
        new StringJoiner("\n").add(change.table()).add(change.operation().name());
    POSITION_FIELDS.forEach(field -> identity.add(source.path(field).asText("")));
    // Without a log position, a repeated line may be a repeated change, so it is never dropped.
    identity.add(
        POSITION_FIELDS.stream().anyMatch(source::hasNonNull)
            ? source.path("txId").asText("")
            : "offset " + offset);
    identity.add(change.before() == null ? "" : change.before().json().toStringUtf8());
    identity.add(change.after() == null ? "" : change.after().json().toStringUtf8());
    String prefix =
        change.operation() == RowChange.Operation.READ
            ? Imports.SNAPSHOT_ROW_REQUEST_ID_PREFIX
            : Tasks.RESERVED_REQUEST_ID_PREFIX + "change:";
    return prefix
        + Hashes.formatHex(
            Hashes.computeSha256(identity.toString().getBytes(UTF_8)).substring(0, 16));
  }

  /** {@code transaction.id} is last, because for PostgreSQL it includes each change's LSN. */
  private static String getTransactionKey(JsonNode event) {
    JsonNode source = event.path("source");
    return Stream.of(
            source.path("txId"),
            source.path("gtid"),
            source.path("commit_lsn"),
            event.path("transaction").path("id"))
        .map(value -> value.asText(""))
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }

  private static boolean isUnavailable(JsonNode value) {
    return value.isTextual() && UNAVAILABLE_VALUES.contains(value.asText());
  }

  private static long getTimeMs(JsonNode event) {
    return event
        .path("source")
        .path("ts_ms")
        .asLong(event.path("ts_ms").asLong(System.currentTimeMillis()));
  }

  private static PinlogException createError(String message) {
    return new PinlogException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
