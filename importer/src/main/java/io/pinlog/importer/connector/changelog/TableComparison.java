package io.pinlog.importer.connector.changelog;

import static io.pinlog.importer.connector.changelog.TableTotals.ENCODING_COUNT_INFIX;
import static io.pinlog.importer.connector.changelog.TableTotals.VALUE_COUNT_SUFFIX;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.Exemptions;
import io.pinlog.importer.config.ImportMapping;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Compares one table of a marker with the sums of the imported {@link TableTotals}. */
final class TableComparison {
  private static final List<String> SUFFIXES =
      Stream.of(
              EncodedValue.SCALAR_SUFFIXES.stream(),
              Stream.of(EncodedValue.ARRAY),
              Stream.of(FloatEncoding.values()).map(encoding -> encoding.suffix))
          .flatMap(suffixes -> suffixes)
          .toList();

  private final ImportMapping.Table table;
  private final JsonNode expected;
  private final Map<Long, Long> totals;
  private final LogFormat format;
  private final Exemptions exemptions;
  private final boolean hasPartialImages;

  /** Every column of the marker that is not excluded. */
  private final Set<String> columns = new TreeSet<>();

  private final Set<String> comparedColumns = new TreeSet<>();
  private final Set<String> differingColumns = new TreeSet<>();

  TableComparison(
      ImportMapping.ChangeLog settings,
      ImportMapping.Table table,
      JsonNode expected,
      Map<Long, Long> totals,
      LogFormat format,
      Exemptions exemptions) {
    this.table = table;
    this.expected = expected;
    this.totals = totals;
    this.format = format;
    this.exemptions = exemptions;
    // A full image whose other columns are NULL looks like a partial one, so only the
    // configuration can exempt a table.
    this.hasPartialImages =
        getImported(TableTotals.UNCHECKED_CHANGE_COUNT) > 0
            && (!settings.checkBeforeImages() || settings.primaryKeys().containsKey(table.name()));
    listNames("values").forEach(columns::add);
    listNames("checksums").forEach(this::compareScalars);
    listNames("floatChecksums").forEach(this::compareFloats);
    listNames("arrayChecksums").forEach(this::compareArrays);
    listNames("unloggableValues")
        .filter(column -> parseTotal("unloggableValues", column) > 0)
        .forEach(
            column -> {
              comparedColumns.remove(column);
              differingColumns.remove(column);
            });
    columns.removeIf(this::isExcluded);
    differingColumns.removeIf(
        column -> isExcluded(column) || (hasPartialImages && !isKeyColumn(column)));
  }

  /** Returns whether the configuration exempts a part of the table from the comparison. */
  boolean hasExemption() {
    return hasPartialImages || !exemptions.listExcludedColumns(table.name()).isEmpty();
  }

  List<String> listMismatches() {
    long expectedRowCount = parseTotal("rows");
    long rowCount = getImported(TableTotals.ROW_COUNT);
    if (expectedRowCount != rowCount) {
      return List.of(describe("expected %d rows, found %d".formatted(expectedRowCount, rowCount)));
    }
    List<String> mismatches = new ArrayList<>(hasPartialImages ? List.of() : listReplacedNulls());
    if (!differingColumns.isEmpty()) {
      mismatches.add(describe("the checksums of the columns " + differingColumns + " differ"));
    }
    if (mismatches.isEmpty()
        && needsRowChecksum()
        && listUnverifiable().isEmpty()
        && parseTotal("rowChecksum") != getImported(TableTotals.ROW_CHECKSUM)) {
      mismatches.add(
          describe("the row checksums differ, so rows of one stream have exchanged values"));
    }
    return mismatches;
  }

  /**
   * Returns why equal totals would not prove that no change is missing. That depends on the columns
   * and their encodings, so it also holds for a marker that was computed during writes.
   */
  List<String> listUnverifiable() {
    List<String> reasons = new ArrayList<>();
    if (getImported(TableTotals.POSITIONLESS_CHANGE_COUNT) > 0) {
      reasons.add(describe("some changes have no log position, so they may be redeliveries"));
    }
    if (hasPartialImages) {
      return reasons;
    }
    if (expected.path("checksums").isEmpty()) {
      reasons.add(describe("the marker has no checksums"));
    }
    List<String> generated =
        expected
            .path("generatedColumns")
            .valueStream()
            .map(JsonNode::asText)
            .filter(column -> !isExcluded(column))
            .toList();
    if (!generated.isEmpty()) {
      reasons.add(describe("the log may lack the generated columns " + generated));
    }
    List<String> uncompared =
        columns.stream()
            .filter(column -> hasValues(column) && !comparedColumns.contains(column))
            .toList();
    if (!uncompared.isEmpty()) {
      reasons.add(
          describe(
              "the columns %s have values without a checksum that the log's encoding can match"
                  .formatted(uncompared)));
    }
    if (needsRowChecksum()) {
      reasons.addAll(listRowChecksumProblems());
    }
    if (!format.hasRowChecksums()
        && (needsRowChecksum() || listNames("arrayChecksums").findAny().isPresent())
        && !reasons.isEmpty()) {
      reasons.add(
          describe(
              "arrays and duplicateRowIds are verified after pinlog cluster finalize-upgrade and pinlog import resync"));
    }
    return reasons;
  }

  /** Reports a table or columns that have values in the source, but none in the log's rows. */
  List<String> listAbsentData() {
    long expectedRowCount = parseOptionalTotal("rows");
    if (expectedRowCount > 0 && getImported(TableTotals.ROW_COUNT) == 0) {
      return List.of(
          describe("expected %d rows, found none in the log".formatted(expectedRowCount)));
    }
    List<String> absent =
        columns.stream()
            .filter(
                column ->
                    getImported(TableTotals.ROW_COUNT) > 0
                        && !hasPartialImages
                        && hasValues(column)
                        && getImported(column + VALUE_COUNT_SUFFIX) == 0)
            .toList();
    return absent.isEmpty()
        ? List.of()
        : List.of(describe("the log has no value in the columns " + absent));
  }

  /** Returns the IDs of the totals of the table, and of every column that is accounted for. */
  Stream<Long> streamCoveredIds() {
    List<String> names =
        new ArrayList<>(
            List.of(
                TableTotals.ROW_COUNT,
                TableTotals.ROW_CHECKSUM,
                TableTotals.UNCHECKED_CHANGE_COUNT,
                TableTotals.POSITIONLESS_CHANGE_COUNT));
    List<String> covered = new ArrayList<>(columns);
    covered.addAll(table.streamKey());
    covered.addAll(exemptions.listExcludedColumns(table.name()));
    expected.path("generatedColumns").forEach(column -> covered.add(column.asText()));
    for (String column : covered) {
      names.add(column + VALUE_COUNT_SUFFIX);
      for (String suffix : SUFFIXES) {
        names.add(column + suffix);
        names.add(column + ENCODING_COUNT_INFIX + suffix);
      }
    }
    return names.stream().map(name -> TableTotals.computeId(table.name(), name));
  }

  /** Without the schema wrapper, or with other connector settings, it has another encoding. */
  private void compareScalars(String name) {
    String column = removeSuffix(name);
    columns.add(column);
    long found = getImported(name);
    if (found == 0 && SUFFIXES.stream().anyMatch(suffix -> getImported(column + suffix) != 0)) {
      return;
    }
    // Both sides omit values that are out of range, so a change between them does not show.
    if (parseOptionalTotal("outOfRange", column) == 0
        && countEncoded(column, EncodedValue.OUT_OF_RANGE.suffix()) == 0) {
      comparedColumns.add(column);
    }
    if (parseTotal("checksums", name) != found) {
      differingColumns.add(column);
    }
  }

  /** An exact checksum overrides the rounded one. The log has NaN and infinity as text. */
  private void compareFloats(String name) {
    String column = removeSuffix(name);
    columns.add(column);
    if (getImported(column + EncodedValue.TEXT) != 0) {
      comparedColumns.remove(column);
      return;
    }
    comparedColumns.add(column);
    differingColumns.remove(column);
    if (parseTotal("floatChecksums", name) != getImported(name)) {
      differingColumns.add(column);
    }
  }

  /** The suffix of {@code name} is the encoding of the elements. */
  private void compareArrays(String name) {
    String column = removeSuffix(name);
    columns.add(column);
    String elementSuffix = name.substring(column.length());
    if (SUFFIXES.stream()
        .allMatch(
            suffix ->
                (suffix.equals(elementSuffix) || countEncoded(column, suffix) == 0)
                    && (suffix.equals(EncodedValue.ARRAY) || getImported(column + suffix) == 0))) {
      comparedColumns.add(column);
      if (parseTotal("arrayChecksums", name) != getImported(column + EncodedValue.ARRAY)) {
        differingColumns.add(column);
      }
    }
  }

  /** No column's checksum reveals that rows with the same {@code KEY|ID} have exchanged values. */
  private boolean needsRowChecksum() {
    return !hasPartialImages && parseOptionalTotal("duplicateRowIds") > 0;
  }

  private List<String> listRowChecksumProblems() {
    String prefix = "rows with one stream key and no distinct integer id (duplicateRowIds) need ";
    if (!format.hasRowChecksums() || !expected.has("rowChecksum")) {
      return List.of(describe(prefix + "a rowChecksum in the import and in the marker"));
    }
    List<String> problems = new ArrayList<>();
    List<String> stored = format.listExcludedColumns(table.name());
    if (Stream.concat(stored.stream(), exemptions.listExcludedColumns(table.name()).stream())
        .anyMatch(
            column ->
                getImported(column + VALUE_COUNT_SUFFIX) > 0
                    && isExcluded(column) != stored.stream().anyMatch(column::equalsIgnoreCase))) {
      problems.add(
          describe(prefix + "pinlog import resync after a change of verification.excludeColumns"));
    }
    if (listNames("floatChecksums")
        .filter(name -> name.endsWith(FloatEncoding.REAL.suffix))
        .map(TableComparison::removeSuffix)
        .anyMatch(
            column ->
                !isExcluded(column) && countEncoded(column, FloatEncoding.DOUBLE.suffix) > 0)) {
      problems.add(describe(prefix + "the log's schema wrapper for a column of the type real"));
    }
    return problems;
  }

  /** A log may have fewer values than the source, because Debezium omits some, but never more. */
  private List<String> listReplacedNulls() {
    return listNames("values")
        .filter(column -> !isExcluded(column))
        .filter(column -> getImported(column + VALUE_COUNT_SUFFIX) > parseTotal("values", column))
        .map(
            column ->
                describe(
                    "expected %d values other than NULL in the column %s, found %d"
                        .formatted(
                            parseTotal("values", column),
                            column,
                            getImported(column + VALUE_COUNT_SUFFIX))))
        .toList();
  }

  private boolean hasValues(String column) {
    return parseOptionalTotal("values", column) > 0 || getImported(column + VALUE_COUNT_SUFFIX) > 0;
  }

  private boolean isExcluded(String column) {
    return exemptions.isExcluded(table.name(), column);
  }

  private boolean isKeyColumn(String column) {
    return table.streamKey().stream().anyMatch(column::equalsIgnoreCase);
  }

  private long countEncoded(String column, String suffix) {
    return getImported(column + ENCODING_COUNT_INFIX + suffix);
  }

  private long getImported(String name) {
    return totals.getOrDefault(TableTotals.computeId(table.name(), name), 0L);
  }

  private Stream<String> listNames(String field) {
    return expected.path(field).propertyStream().map(Map.Entry::getKey);
  }

  private String describe(String detail) {
    return "table " + table.name() + ": " + detail;
  }

  private static String removeSuffix(String name) {
    String suffix = name.substring(Math.max(0, name.lastIndexOf(':')));
    return SUFFIXES.contains(suffix) ? name.substring(0, name.length() - suffix.length()) : name;
  }

  private long parseOptionalTotal(String... path) {
    return findField(path).isMissingNode() ? 0 : parseTotal(path);
  }

  private long parseTotal(String... path) {
    JsonNode value = findField(path);
    if (!value.asText().matches("[0-9]{1,40}")) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected an integer in the fence marker's tables.%s.%s, found %.50s"
              .formatted(
                  table.name(), String.join(".", path), value.isMissingNode() ? "none" : value));
    }
    return new BigInteger(value.asText()).longValue();
  }

  private JsonNode findField(String... path) {
    JsonNode value = expected;
    for (String field : path) {
      value = value.path(field);
    }
    return value;
  }
}
