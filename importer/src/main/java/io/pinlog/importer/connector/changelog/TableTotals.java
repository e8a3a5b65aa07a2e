package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.RowSet;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The row count of each table and a checksum of each column. The partitions add up the deltas of
 * the changes that they store, and the SQL of {@link MarkerSql} computes the same sums in the
 * source.
 *
 * <p>A column's checksum is the sum, modulo 2^64, of the first 60 bits of the SHA-256 of {@code
 * KEY|ID|VALUE} over the rows in which it is not NULL. {@code |ID} is present if the table has an
 * integer column {@code id}.
 */
final class TableTotals {
  private static final String ROW_COUNT = "#rows";
  private static final String VALUE_COUNT_SUFFIX = "#values";
  private static final String UNCHECKED_CHANGE_COUNT = "#unchecked";
  private static final String POSITIONLESS_CHANGE_COUNT = "#positionless";

  /** Outside these bounds, the databases and Debezium differ in calendars and infinite values. */
  private static final Instant MIN_TIME = Instant.parse("1600-01-01T00:00:00Z");

  private static final Instant MAX_TIME = Instant.parse("9999-01-01T00:00:00Z");
  private static final double MAX_FLOAT = 1e12;
  private static final double FLOAT_MULTIPLIER = 1e6;

  /** How a value is turned into text. It follows the column's name in a marker. */
  private enum Encoding {
    TEXT(""),
    DECIMAL(":decimal"),
    BYTES(":bytes"),
    TIME(":time"),
    FLOAT(":float"),
    /** The SQL computes no checksum of such values. */
    OTHER(":other");

    final String suffix;

    Encoding(String suffix) {
      this.suffix = suffix;
    }
  }

  private record EncodedValue(Encoding encoding, String text) {
    static final EncodedValue OTHER = new EncodedValue(Encoding.OTHER, "");

    /** Counts as NULL, as in the SQL. */
    static final EncodedValue OUT_OF_RANGE = new EncodedValue(Encoding.OTHER, "out of range");
  }

  /**
   * The differences, and the reasons why there may be others.
   *
   * @param unverifiable what the marker names, but its checksums do not cover
   * @param unchecked what the operator has omitted from the marker or from the log's lines
   */
  record Comparison(List<String> mismatches, List<String> unverifiable, List<String> unchecked) {}

  private TableTotals() {}

  /** {@code unchecked} means that the replaced row's other values are not known to be logged. */
  static RowTotals.Builder computeDeltas(
      RowChange change,
      @Nullable LoggedRow before,
      @Nullable LoggedRow after,
      boolean unchecked,
      List<FloatEncoding> floatEncodings) {
    String table = change.table();
    RowTotals.Builder deltas = RowTotals.newBuilder();
    if (unchecked) {
      deltas.addIds(computeId(table, UNCHECKED_CHANGE_COUNT)).addValues(1);
    }
    if (change.operation() != RowChange.Operation.UPDATE) {
      deltas.addIds(computeId(table, ROW_COUNT)).addValues(after == null ? -1 : 1);
    } else if (before == null) {
      return deltas;
    }
    boolean sameRow =
        before != null && after != null && formatRowId(before).equals(formatRowId(after));
    if (before != null) {
      addColumns(deltas, table, before, sameRow ? after : null, -1, floatEncodings);
    }
    if (after != null) {
      addColumns(deltas, table, after, sameRow ? before : null, 1, floatEncodings);
    }
    return deltas;
  }

  /** Counts a change whose redelivery would be stored again. */
  static void addPositionlessChange(RowTotals.Builder deltas, String table) {
    deltas.addIds(computeId(table, POSITIONLESS_CHANGE_COUNT)).addValues(1);
  }

  /** Counts the values that are not NULL, of any type, including those that have no checksum. */
  static void addValueCounts(
      RowTotals.Builder deltas,
      String table,
      @Nullable LoggedRow before,
      @Nullable LoggedRow after) {
    if (before != null) {
      countUnmatchedValues(deltas, table, before, after, -1);
    }
    if (after != null) {
      countUnmatchedValues(deltas, table, after, before, 1);
    }
  }

  /** Counts the columns that have a value in {@code row}, but none in {@code otherImage}. */
  private static void countUnmatchedValues(
      RowTotals.Builder deltas,
      String table,
      LoggedRow row,
      @Nullable LoggedRow otherImage,
      int sign) {
    row.values()
        .forEachEntry(
            (column, value) -> {
              if (!value.isNull()
                  && (otherImage == null || !otherImage.values().hasNonNull(column))) {
                deltas.addIds(computeId(table, column + VALUE_COUNT_SUFFIX)).addValues(sign);
              }
            });
  }

  /** Compares the {@code tables} of a marker with the sums of all buckets, by total ID. */
  static Comparison compareTotals(
      ImportMapping mapping, JsonNode markerTables, Map<Long, Long> totals) {
    Comparison comparison = new Comparison(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    Map<Long, Long> omittedTotals = new HashMap<>(totals);
    ImportMapping.ChangeLog settings = (ImportMapping.ChangeLog) mapping.source();
    for (ImportMapping.Table table : mapping.tables()) {
      ToLongFunction<String> imported =
          name -> totals.getOrDefault(computeId(table.name(), name), 0L);
      JsonNode expected = removeExemptColumns(markerTables.path(table.name()));
      streamCoveredIds(table, expected).forEach(omittedTotals::remove);
      long expectedRowCount = parseTotal(expected.path("rows"), table.name() + ".rows");
      if (expectedRowCount != imported.applyAsLong(ROW_COUNT)) {
        comparison
            .mismatches()
            .add(
                "table %s: expected %d rows, found %d"
                    .formatted(table.name(), expectedRowCount, imported.applyAsLong(ROW_COUNT)));
        continue;
      }
      // A full image whose other columns are NULL looks like a partial one, so only the
      // configuration can exempt a table.
      boolean unchecked =
          imported.applyAsLong(UNCHECKED_CHANGE_COUNT) > 0
              && (!settings.checkBeforeImages()
                  || settings.primaryKeys().containsKey(table.name()));
      if (!unchecked) {
        comparison.mismatches().addAll(findReplacedNulls(table.name(), expected, imported));
      }
      if (unchecked || expected.path("checksums").isEmpty()) {
        comparison
            .unchecked()
            .add(
                "table %s has partial row images, or no checksums in the marker"
                    .formatted(table.name()));
      }
      if (imported.applyAsLong(POSITIONLESS_CHANGE_COUNT) > 0) {
        comparison
            .unchecked()
            .add(
                "table %s has changes without a log position, which may be redeliveries"
                    .formatted(table.name()));
      }
      if (!expected.path("generatedColumns").isEmpty()) {
        comparison
            .unchecked()
            .add(
                "table %s has the generated columns %s, which the log may lack"
                    .formatted(table.name(), expected.path("generatedColumns")));
      }
      List<String> columns = new ArrayList<>();
      Set<String> uncheckedColumns = listColumnsWithValues(table.name(), expected);
      expected
          .path("checksums")
          .forEachEntry(
              (name, checksum) -> {
                String column = removeEncodingSuffix(name);
                long found = imported.applyAsLong(name);
                boolean comparable = found != 0 || !hasChecksum(imported, column);
                if (comparable && !hasValuesOutOfRange(table.name(), expected, column)) {
                  uncheckedColumns.remove(column);
                } else {
                  uncheckedColumns.add(column);
                }
                if (parseTotal(checksum, table.name() + ".checksums." + name) != found
                    && comparable) {
                  columns.add(column);
                }
              });
      compareFloatChecksums(table.name(), expected, imported, columns, uncheckedColumns);
      if (unchecked) {
        columns.removeIf(column -> table.streamKey().stream().noneMatch(column::equalsIgnoreCase));
      } else {
        comparison
            .unverifiable()
            .addAll(describeUnverifiable(table.name(), expected, uncheckedColumns));
      }
      if (!columns.isEmpty()) {
        comparison
            .mismatches()
            .add(
                "table %s: the checksums of the columns %s differ"
                    .formatted(table.name(), columns));
      }
    }
    if (omittedTotals.values().stream().anyMatch(total -> total != 0)) {
      comparison.unchecked().add("the imported rows have a column that the marker omits");
    }
    return comparison;
  }

  /**
   * An operator exempts a column by deleting its checksum. {@code checksumNames} distinguishes that
   * from a column whose type has none.
   */
  private static JsonNode removeExemptColumns(JsonNode markerTable) {
    JsonNode table = markerTable.deepCopy();
    for (JsonNode name : table.path("checksumNames")) {
      if (!table.path("checksums").has(name.asText())
          && table.path("values") instanceof ObjectNode values) {
        values.remove(removeEncodingSuffix(name.asText()));
      }
    }
    return table;
  }

  private static List<String> describeUnverifiable(
      String table, JsonNode expected, Set<String> uncheckedColumns) {
    List<String> reasons = new ArrayList<>();
    if (hasDuplicateRowIds(table, expected)) {
      reasons.add(
          "table %s has rows with one stream key and no distinct integer id (duplicateRowIds), which may have exchanged values"
              .formatted(table));
    }
    if (!uncheckedColumns.isEmpty()) {
      reasons.add(
          "table %s: the columns %s have values without a checksum that the log's encoding can match"
              .formatted(table, uncheckedColumns));
    }
    return reasons;
  }

  /** Returns the IDs of the totals of a table, its stream key, and the marker's columns. */
  private static Stream<Long> streamCoveredIds(ImportMapping.Table table, JsonNode expected) {
    List<String> columns = new ArrayList<>(table.streamKey());
    expected.path("values").forEachEntry((column, _) -> columns.add(column));
    expected.path("checksums").forEachEntry((name, _) -> columns.add(removeEncodingSuffix(name)));
    List<String> names =
        new ArrayList<>(List.of(ROW_COUNT, UNCHECKED_CHANGE_COUNT, POSITIONLESS_CHANGE_COUNT));
    for (String column : columns) {
      names.add(column + VALUE_COUNT_SUFFIX);
      Stream.of(Encoding.values()).forEach(encoding -> names.add(column + encoding.suffix));
      Stream.of(FloatEncoding.values()).forEach(encoding -> names.add(column + encoding.suffix));
    }
    return names.stream().map(name -> computeId(table.name(), name));
  }

  /** Without the schema wrapper, or with other connector settings, it has another encoding. */
  private static boolean hasChecksum(ToLongFunction<String> imported, String column) {
    return Stream.of(Encoding.values())
        .anyMatch(encoding -> imported.applyAsLong(column + encoding.suffix) != 0);
  }

  /** An exact checksum overrides the rounded one, which alone verifies no column. */
  private static void compareFloatChecksums(
      String table,
      JsonNode expected,
      ToLongFunction<String> imported,
      List<String> differingColumns,
      Set<String> uncheckedColumns) {
    for (Map.Entry<String, JsonNode> checksum : expected.path("floatChecksums").properties()) {
      String name = checksum.getKey();
      String column = name.substring(0, Math.max(0, name.lastIndexOf(':')));
      // An operator accepts a column by deleting it from values.
      if (!expected.path("values").has(column)) {
        continue;
      }
      long found = imported.applyAsLong(name);
      boolean matches = parseTotal(checksum.getValue(), table + ".floatChecksums." + name) == found;
      // The log has NaN as text, and an earlier log format has no exact checksums.
      if (found != 0 && imported.applyAsLong(column + Encoding.TEXT.suffix) == 0) {
        uncheckedColumns.remove(column);
        differingColumns.remove(column);
        if (!matches) {
          differingColumns.add(column);
        }
      } else if (!matches) {
        uncheckedColumns.add(column);
      }
    }
  }

  /** No checksum reveals that rows with the same {@code KEY|ID} have exchanged their values. */
  private static boolean hasDuplicateRowIds(String table, JsonNode expected) {
    JsonNode count = expected.path("duplicateRowIds");
    return !count.isMissingNode() && parseTotal(count, table + ".duplicateRowIds") > 0;
  }

  /** Both sides omit such values from the checksum, so it cannot reveal a change between them. */
  private static boolean hasValuesOutOfRange(String table, JsonNode expected, String column) {
    JsonNode count = expected.path("outOfRange").path(column);
    return !count.isMissingNode() && parseTotal(count, table + ".outOfRange." + column) > 0;
  }

  private static Set<String> listColumnsWithValues(String table, JsonNode expected) {
    return expected
        .path("values")
        .propertyStream()
        .filter(count -> parseTotal(count.getValue(), table + ".values." + count.getKey()) > 0)
        .map(Map.Entry::getKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** A log may have fewer values than the source, because Debezium omits some, but never more. */
  private static List<String> findReplacedNulls(
      String table, JsonNode expected, ToLongFunction<String> imported) {
    List<String> mismatches = new ArrayList<>();
    expected
        .path("values")
        .forEachEntry(
            (column, count) -> {
              long expectedCount = parseTotal(count, table + ".values." + column);
              long foundCount = imported.applyAsLong(column + VALUE_COUNT_SUFFIX);
              if (foundCount > expectedCount) {
                mismatches.add(
                    "table %s: expected %d values other than NULL in the column %s, found %d"
                        .formatted(table, expectedCount, column, foundCount));
              }
            });
    return mismatches;
  }

  /** Omits the columns that have the same value in {@code otherImage}, whose deltas cancel out. */
  private static void addColumns(
      RowTotals.Builder deltas,
      String table,
      LoggedRow row,
      @Nullable LoggedRow otherImage,
      int sign,
      List<FloatEncoding> floatEncodings) {
    String rowId = formatRowId(row);
    for (Map.Entry<String, JsonNode> column : row.values().properties()) {
      JsonNode value = column.getValue();
      if (!value.isNull()
          && (otherImage == null || !value.equals(otherImage.values().get(column.getKey())))) {
        EncodedValue encoded = encodeValue(row.schema().getType(column.getKey()), value);
        BiConsumer<String, String> addChecksum =
            (suffix, text) ->
                deltas
                    .addIds(computeId(table, column.getKey() + suffix))
                    .addValues(sign * (RowSet.computeFingerprint(rowId + "|" + text) >>> 4));
        if (!encoded.equals(EncodedValue.OUT_OF_RANGE)) {
          addChecksum.accept(encoded.encoding().suffix, encoded.text());
        }
        if (value.isFloatingPointNumber()) {
          for (FloatEncoding encoding : floatEncodings) {
            addChecksum.accept(encoding.suffix, encoding.encodeNumber(value.doubleValue()));
          }
        }
      }
    }
  }

  private static String formatRowId(LoggedRow row) {
    String idColumn = LoggedRow.findColumn(row.values(), LoggedRow.ID_COLUMN);
    String key = String.join("|", row.listKeyValues());
    return idColumn != null && row.values().get(idColumn).isIntegralNumber()
        ? key + "|" + row.values().get(idColumn).asText()
        : key;
  }

  private static EncodedValue encodeValue(JsonNode type, JsonNode value) {
    if (RowSchema.isDecimal(type)) {
      return new EncodedValue(Encoding.DECIMAL, value.asText());
    } else if (RowSchema.isBinary(type)) {
      return new EncodedValue(Encoding.BYTES, value.asText());
    }
    try {
      return switch (type.path("name").asText()) {
        case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
            encodeTime(Instant.EPOCH.plus(value.asLong(), ChronoUnit.DAYS));
        case "io.debezium.time.Timestamp" -> encodeTime(Instant.ofEpochMilli(value.asLong()));
        case "io.debezium.time.MicroTimestamp" ->
            encodeTime(Instant.EPOCH.plus(value.asLong(), ChronoUnit.MICROS));
        case "io.debezium.time.ZonedTimestamp" -> encodeTime(Instant.parse(value.asText()));
        default -> encodeUntypedValue(value);
      };
    } catch (DateTimeException | ArithmeticException e) {
      return EncodedValue.OUT_OF_RANGE;
    }
  }

  private static EncodedValue encodeUntypedValue(JsonNode value) {
    if (value.isTextual() || value.isIntegralNumber()) {
      return new EncodedValue(Encoding.TEXT, value.asText());
    } else if (value.isBoolean()) {
      return new EncodedValue(Encoding.TEXT, value.asBoolean() ? "1" : "0");
    } else if (value.isNumber() && Math.abs(value.doubleValue()) < MAX_FLOAT) {
      return new EncodedValue(
          Encoding.FLOAT, Long.toString((long) Math.floor(value.doubleValue() * FLOAT_MULTIPLIER)));
    }
    return value.isNumber() ? EncodedValue.OUT_OF_RANGE : EncodedValue.OTHER;
  }

  /** Debezium turns MySQL's zero dates into the epoch. */
  private static EncodedValue encodeTime(Instant time) {
    return time.isBefore(MIN_TIME) || time.isAfter(MAX_TIME) || time.equals(Instant.EPOCH)
        ? EncodedValue.OUT_OF_RANGE
        : new EncodedValue(
            Encoding.TIME, Long.toString(ChronoUnit.MICROS.between(Instant.EPOCH, time)));
  }

  private static String removeEncodingSuffix(String name) {
    return Stream.of(Encoding.values())
        .filter(encoding -> encoding != Encoding.TEXT && name.endsWith(encoding.suffix))
        .map(encoding -> name.substring(0, name.length() - encoding.suffix.length()))
        .findAny()
        .orElse(name);
  }

  private static long computeId(String table, String name) {
    return RowSet.computeFingerprint(table + "\n" + name.toLowerCase(Locale.ROOT));
  }

  private static long parseTotal(JsonNode value, String path) {
    if (!value.asText().matches("[0-9]{1,40}")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected an integer in the fence marker's tables.%s, found %.50s"
              .formatted(path, value.isMissingNode() ? "none" : value));
    }
    return new BigInteger(value.asText()).longValue();
  }
}
