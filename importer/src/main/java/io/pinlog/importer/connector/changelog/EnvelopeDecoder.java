package io.pinlog.importer.connector.changelog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoggedTable;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.RowChange;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes Debezium's JSON change events, with or without the {@code schema} wrapper. Thread-safe.
 */
final class EnvelopeDecoder {
  private static final LogEvent IGNORED = new LogEvent.Ignored(null, null);

  /** A connector that resumes within a transaction logs its start again. */
  private static final LogEvent TRANSACTION_START = new LogEvent.Ignored("", null);

  private static final LogEvent TRANSACTION_BOUNDARY = new LogEvent.Ignored("", "");
  private static final Pattern ROW_DELETING_DDL =
      Pattern.compile(
          "(?i)^\\s*(DROP\\s+TABLE|TRUNCATE)\\b|\\b(DROP|TRUNCATE|EXCHANGE)\\s+PARTITION\\b");
  private static final String FENCE_MESSAGE_PREFIX = "pinlog.fence";

  /** The fields of {@code source} that locate a change in the log of its database. */
  private static final List<String> POSITION_FIELDS =
      List.of("lsn", "file", "pos", "row", "scn", "rs_id", "ssn", "change_lsn", "event_serial_no");

  private final List<ImportMapping.Table> tables;
  private final LogFormat format;
  private final EnvelopeParser parser = new EnvelopeParser();
  private final RowDecoder rowDecoder;
  private final GapChecks gapChecks;
  private final Map<LoggedTable, Optional<ImportMapping.Table>> tablesByOrigin =
      new ConcurrentHashMap<>();

  EnvelopeDecoder(ImportMapping mapping, LogFormat format) {
    this.tables = mapping.tables();
    this.format = format;
    ImportMapping.ChangeLog settings = (ImportMapping.ChangeLog) mapping.source();
    this.rowDecoder = new RowDecoder(settings);
    this.gapChecks = new GapChecks(format, settings.checkBeforeImages());
  }

  LogEvent decodeEvent(LogFile.Line line) {
    EnvelopeParser.Envelope envelope = parser.parseEnvelope(line.content());
    JsonNode event = envelope.event();
    if (event.isMissingNode() || event.isNull()) {
      return IGNORED;
    }
    String operation = event.path("op").asText().toLowerCase(Locale.ROOT);
    if (event.path("pinlog").asText().equalsIgnoreCase("fence")) {
      return decodeMarker(event, getTimeMs(event));
    }
    if (operation.equals("m")) {
      return event.path("message").path("prefix").asText().equals(FENCE_MESSAGE_PREFIX)
          ? decodeFenceMessage(event)
          : IGNORED;
    }
    if (event.size() == 1 && event.has("ts_ms")) {
      return IGNORED; // A heartbeat.
    }
    if (operation.isEmpty()
        && event.has("id")
        && event.path("status").asText().matches("BEGIN|END")) {
      return event.path("status").asText().equals("BEGIN")
          ? TRANSACTION_START
          : TRANSACTION_BOUNDARY;
    }
    if (operation.isEmpty()
        && event.path("source").isObject()
        && (event.has("ddl") || event.has("tableChanges"))) {
      requireRowsKept(event);
      return TRANSACTION_BOUNDARY;
    }
    if (operation.isEmpty() || !event.path("source").path("table").isTextual()) {
      throw createError(
          "expected a Debezium event with op and source.table, or a fence marker, found "
              + (event.isObject()
                  ? "the fields " + event.propertyStream().map(Map.Entry::getKey).limit(20).toList()
                  : event.getNodeType()));
    }
    LoggedTable origin = TableNames.readOrigin(event.path("source"));
    Optional<ImportMapping.Table> table = findTable(origin);
    return table.isEmpty()
        ? new LogEvent.Unmapped(
            origin,
            getPositionGroup(event.path("source")),
            getGtid(event.path("source")),
            operation.equals("r") ? null : getBinlogPosition(event.path("source")))
        : decodeChange(table.get(), origin, envelope.schema(), event, line.offset());
  }

  /** The content of the message may be a marker with totals, which Debezium encodes in Base64. */
  private static LogEvent decodeFenceMessage(JsonNode event) {
    String text = event.path("message").path("content").asText("");
    ByteString content;
    try {
      content = ByteString.copyFrom(Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException e) {
      content = ByteString.copyFromUtf8(text);
    }
    JsonNode marker =
        content.toStringUtf8().strip().startsWith("{")
            ? EnvelopeParser.parseJson(content)
            : MissingNode.getInstance();
    return decodeMarker(marker, marker.path("ts_ms").asLong(getTimeMs(event)));
  }

  private static LogEvent decodeMarker(JsonNode marker, long timeMs) {
    return new LogEvent.Marker(
        timeMs,
        marker.path("cutoverId").asText(""),
        marker.path("tables"),
        marker.path("ambiguousKey"));
  }

  /** A snapshot's schema events drop and create every table, without affecting the source. */
  private void requireRowsKept(JsonNode schemaChange) {
    JsonNode source = schemaChange.path("source");
    String ddl = schemaChange.path("ddl").asText("");
    if (!source.path("snapshot").asText("false").equals("false")
        || !ROW_DELETING_DDL.matcher(ddl).find()) {
      return;
    }
    LoggedTable origin = TableNames.readOrigin(source);
    for (String name : origin.getTable().split(",", -1)) {
      if (findTable(origin.toBuilder().setTable(name).build()).isPresent()) {
        throw new PinlogException(
            ErrorCode.IMPORT_GAP,
            "table %s: the log does not name the rows that this statement deleted: %.200s"
                .formatted(name, ddl));
      }
    }
  }

  private Optional<ImportMapping.Table> findTable(LoggedTable origin) {
    return tablesByOrigin.computeIfAbsent(origin, _ -> TableNames.findTable(tables, origin));
  }

  private LogEvent decodeChange(
      ImportMapping.Table table,
      LoggedTable origin,
      RowSchema schema,
      JsonNode event,
      long offset) {
    RowChange.Operation operation =
        decodeOperation(table, event.path("op").asText().toLowerCase(Locale.ROOT));
    boolean deleted = operation == RowChange.Operation.DELETE;
    boolean updated = operation == RowChange.Operation.UPDATE;
    LoggedRow before =
        deleted || (updated && event.hasNonNull("before"))
            ? rowDecoder.decodeRow(table, schema, event, "before")
            : null;
    LoggedRow after = deleted ? null : rowDecoder.decodeRow(table, schema, event, "after");
    if (updated && before == null && !requireNonNull(after).isKeyedByPrimaryKey()) {
      throw RowDecoder.createError(
          table,
          "expected a before-image, because the update may have changed the stream key %s; the source must log full row images (REPLICA IDENTITY FULL), unless that key is part of the primary key in source.primaryKeys"
              .formatted(table.streamKey()));
    }
    RowChange change =
        new RowChange(
            table.name(),
            operation,
            before == null ? null : before.encodeImage(),
            after == null ? null : after.encodeImage());
    JsonNode source = event.path("source");
    boolean snapshotRow = operation == RowChange.Operation.READ;
    if (format.hasRowChecksums() && !snapshotRow && !hasPosition(source)) {
      throw RowDecoder.createError(
          table,
          "expected a log position, such as a sequence number in source.lsn, because a redelivered change cannot otherwise be told from a repeated one");
    }
    List<LogEvent.StreamChange> parts = new ArrayList<>(1);
    for (RowChange part : change.splitByStream()) {
      parts.add(
          new LogEvent.StreamChange(
              part,
              gapChecks.computeChecks(
                  part,
                  part.before() == null ? null : before,
                  part.after() == null ? null : after,
                  isFromBinlog(source),
                  hasPosition(source))));
    }
    String gtid = snapshotRow ? "" : getGtid(source);
    return new LogEvent.Change(
        change,
        parts,
        origin,
        source.path("txId").asLong(),
        snapshotRow ? "" : getTransactionKey(event),
        getTimeMs(event),
        getProcessingTimeMicros(event),
        computeRequestId(change, source, offset, /* includesPosition= */ gtid.isEmpty()),
        snapshotRow ? "" : getPositionGroup(source),
        gtid,
        gtid.isEmpty() ? null : getBinlogPosition(source));
  }

  private LogEvent.@Nullable BinlogPosition getBinlogPosition(JsonNode source) {
    return getGtid(source).isEmpty()
        ? null
        : new LogEvent.BinlogPosition(
            source.get("file").asText(), source.get("pos").asLong(), source.path("row").asLong());
  }

  private String getGtid(JsonNode source) {
    return format.identifiesByGtid() && isFromBinlog(source) ? source.path("gtid").asText("") : "";
  }

  private static boolean hasPosition(JsonNode source) {
    return POSITION_FIELDS.stream().anyMatch(source::hasNonNull);
  }

  private static RowChange.Operation decodeOperation(ImportMapping.Table table, String code) {
    return switch (code) {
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
              "table %s: expected op r, c, u or d, found \"%.20s\"".formatted(table.name(), code));
    };
  }

  private static boolean isFromBinlog(JsonNode source) {
    return source.hasNonNull("file") && source.hasNonNull("pos");
  }

  /**
   * The statements of a compressed MySQL transaction share its position. MariaDB 11.4 and later log
   * the end position 0 within a transaction, so only the GTID tells its transactions apart.
   */
  private static String getPositionGroup(JsonNode source) {
    return isFromBinlog(source)
        ? source.get("file").asText()
            + ":"
            + Math.max(0, source.get("pos").asLong())
            + ":"
            + source.path("gtid").asText("")
        : "";
  }

  /**
   * Includes the content, because different changes can share a log position.
   *
   * @param includesPosition false for a GTID, whose position differs between servers
   */
  private static String computeRequestId(
      RowChange change, JsonNode source, long offset, boolean includesPosition) {
    StringJoiner identity =
        new StringJoiner("\n").add(change.table()).add(change.operation().name());
    if (includesPosition) {
      POSITION_FIELDS.forEach(field -> identity.add(source.path(field).asText("")));
    }
    // A snapshot row needs no position, and feature level 3 accepts a change without one.
    identity.add(hasPosition(source) ? source.path("txId").asText("") : "offset " + offset);
    identity.add(change.before() == null ? "" : change.before().json().toStringUtf8());
    identity.add(change.after() == null ? "" : change.after().json().toStringUtf8());
    if (source.hasNonNull("gtid")) {
      identity.add(source.get("gtid").asText());
    }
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

  private static long getTimeMs(JsonNode event) {
    return event
        .path("source")
        .path("ts_ms")
        .asLong(event.path("ts_ms").asLong(System.currentTimeMillis()));
  }

  private static long getProcessingTimeMicros(JsonNode event) {
    return event.path("ts_us").asLong(TimeUnit.MILLISECONDS.toMicros(event.path("ts_ms").asLong()));
  }

  private static PinlogException createError(String message) {
    return new PinlogException(ErrorCode.INVALID_ARGUMENT, message);
  }
}
