package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.RowSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one change adds to its table's counts and checksums. The partitions add up the deltas of the
 * changes that they store, and the SQL of {@link MarkerSql} computes the same sums in the source.
 *
 * <p>A column's checksum is the sum, modulo 2^64, of the first 60 bits of the SHA-256 of {@code
 * KEY|ID|VALUE} over the rows in which it is not NULL. {@code |ID} is present if the table has an
 * integer column {@code id}. The row checksum has all values of a row in one hash, and so changes
 * if rows with the same {@code KEY|ID} exchange values.
 */
final class TableTotals {
  static final String ROW_COUNT = "#rows";
  static final String ROW_CHECKSUM = "#checksum";
  static final String UNCHECKED_CHANGE_COUNT = "#unchecked";
  static final String POSITIONLESS_CHANGE_COUNT = "#positionless";
  static final String VALUE_COUNT_SUFFIX = "#values";

  /**
   * Joins a column and an encoding in the name of a count: of array elements, floating-point
   * numbers and times that are out of range, whose encodings no checksum's name reveals.
   */
  static final String ENCODING_COUNT_INFIX = "#encoded";

  private final RowTotals.Builder deltas = RowTotals.newBuilder();
  private final String table;
  private final LogFormat format;
  private final boolean fromBinlog;

  TableTotals(String table, LogFormat format, boolean fromBinlog) {
    this.table = table;
    this.format = format;
    this.fromBinlog = fromBinlog;
  }

  static long computeId(String table, String name) {
    return RowSet.computeFingerprint(table + "\n" + name.toLowerCase(Locale.ROOT));
  }

  RowTotals.Builder getDeltas() {
    return deltas;
  }

  void addDelta(String name, long value) {
    deltas.addIds(computeId(table, name)).addValues(value);
  }

  void addChange(
      RowChange.Operation operation, @Nullable LoggedRow before, @Nullable LoggedRow after) {
    boolean isUpdate = operation == RowChange.Operation.UPDATE;
    if (!isUpdate) {
      addDelta(ROW_COUNT, after == null ? -1 : 1);
    }
    if (before != null) {
      countValues(before, after, -1);
      addRow(before, after, -1);
    }
    if (after != null) {
      countValues(after, before, 1);
      if (before != null || !isUpdate) {
        addRow(after, before, 1);
      }
    }
  }

  /** Counts the columns that have a value in {@code row}, but none in {@code otherImage}. */
  private void countValues(LoggedRow row, @Nullable LoggedRow otherImage, int sign) {
    row.values()
        .forEachEntry(
            (column, value) -> {
              if (!value.isNull()
                  && (otherImage == null || !otherImage.values().hasNonNull(column))) {
                addDelta(column + VALUE_COUNT_SUFFIX, sign);
              }
            });
  }

  /** Omits the columns that have the same value in {@code otherImage}, whose deltas cancel out. */
  private void addRow(LoggedRow row, @Nullable LoggedRow otherImage, int sign) {
    String rowId = formatRowId(row);
    JsonNode otherValues =
        otherImage != null && formatRowId(otherImage).equals(rowId) ? otherImage.values() : null;
    for (Map.Entry<String, JsonNode> column : row.values().properties()) {
      String name = column.getKey();
      JsonNode value = column.getValue();
      if (!value.isNull() && (otherValues == null || !value.equals(otherValues.get(name)))) {
        addValue(rowId, name, row.schema().getType(name), value, sign);
      }
    }
    if (format.hasRowChecksums()) {
      addChecksum(ROW_CHECKSUM, rowId + formatValues(row), sign);
    }
  }

  private void addValue(String rowId, String column, JsonNode type, JsonNode value, int sign) {
    boolean isArray = value.isArray() && format.hasRowChecksums();
    EncodedValue encoded =
        isArray
            ? EncodedValue.encodeExactly(type, value, fromBinlog)
            : EncodedValue.encodeScalar(type, value);
    boolean isOutOfRange = encoded.equals(EncodedValue.OUT_OF_RANGE);
    if (!isOutOfRange) {
      addChecksum(column + encoded.suffix(), rowId + "|" + encoded.text(), sign);
    }
    if (value.isFloatingPointNumber()) {
      for (FloatEncoding encoding : FloatEncoding.listEncodings(fromBinlog)) {
        addChecksum(
            column + encoding.suffix,
            rowId + "|" + encoding.encodeNumber(value.doubleValue()),
            sign);
      }
    }
    if (isArray) {
      countEncodings(column, type.path("items"), value, sign);
    } else if (format.hasRowChecksums() && (isOutOfRange || value.isFloatingPointNumber())) {
      countEncodings(column, type, List.of(value), sign);
    }
  }

  private void countEncodings(String column, JsonNode type, Iterable<JsonNode> values, int sign) {
    Map<String, Long> countsBySuffix = new TreeMap<>();
    for (JsonNode value : values) {
      if (!value.isNull()) {
        countsBySuffix.merge(
            EncodedValue.encodeExactly(type, value, fromBinlog).suffix(), 1L, Long::sum);
      }
    }
    countsBySuffix.forEach(
        (suffix, count) -> addDelta(column + ENCODING_COUNT_INFIX + suffix, sign * count));
  }

  private void addChecksum(String name, String text, int sign) {
    addDelta(name, sign * (RowSet.computeFingerprint(text) >>> 4));
  }

  /** Returns {@code |NAME="VALUE"} for each value outside the stream key, ordered by name. */
  private String formatValues(LoggedRow row) {
    Map<String, EncodedValue> valuesByColumn = new TreeMap<>();
    row.omitColumns(format.listExcludedColumns(table))
        .forEachEntry(
            (column, value) -> {
              if (!value.isNull() && !row.keyColumns().contains(column)) {
                valuesByColumn.put(
                    column,
                    EncodedValue.encodeExactly(row.schema().getType(column), value, fromBinlog));
              }
            });
    StringBuilder text = new StringBuilder();
    valuesByColumn.forEach(
        (column, value) -> text.append('|').append(column).append('=').append(value.quoteText()));
    return text.toString();
  }

  private static String formatRowId(LoggedRow row) {
    String idColumn = LoggedRow.findColumn(row.values(), LoggedRow.ID_COLUMN);
    String key = String.join("|", row.listKeyValues());
    return idColumn != null && row.values().get(idColumn).isIntegralNumber()
        ? key + "|" + row.values().get(idColumn).asText()
        : key;
  }
}
