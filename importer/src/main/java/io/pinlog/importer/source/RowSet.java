package io.pinlog.importer.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Imports;
import io.pinlog.importer.config.ImportMapping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The rows that a stream's imported events add up to, as a multiset. */
public final class RowSet {
  private record TableRow(String table, JsonNode image) {}

  private final Map<Long, List<TableRow>> rowsByFingerprint = new LinkedHashMap<>();
  private final List<TableRow> unindexedSnapshotRows = new ArrayList<>();
  private final Map<Long, Long> snapshotFingerprintsByNormalForm = new HashMap<>();

  private final Function<String, List<String>> primaryKeyByTable;
  private final Map<List<String>, Long> fingerprintsByPrimaryKey = new HashMap<>();

  /** Creates a set in which only a full before-image identifies a row. */
  public RowSet() {
    this.primaryKeyByTable = _ -> List.of();
  }

  /**
   * Creates a set in which a change log's primary key identifies the row of a missing or partial
   * before-image. An undeclared one is {@code id}, as the records may predate the configuration.
   */
  public RowSet(ImportMapping mapping) {
    this.primaryKeyByTable =
        table ->
            mapping.source() instanceof ImportMapping.ChangeLog settings
                ? settings.primaryKeys().getOrDefault(table, List.of("id"))
                : List.of();
  }

  /** Returns the first 64 bits of the SHA-256. */
  public static long computeFingerprint(String text) {
    return Hashes.computeSha256(text.getBytes(UTF_8)).asReadOnlyByteBuffer().getLong();
  }

  /**
   * Ignores the order of the columns, and NULL values, so adding a nullable column changes no row.
   */
  public static long computeFingerprint(String table, JsonNode row) {
    List<Map.Entry<String, JsonNode>> columns = new ArrayList<>(row.properties());
    columns.removeIf(column -> column.getValue().isNull());
    columns.sort(Map.Entry.comparingByKey());
    // The partitions store fingerprints, so this text must not change.
    StringBuilder text = new StringBuilder(256).append(table).append('[');
    String separator = "";
    for (Map.Entry<String, JsonNode> column : columns) {
      JsonBytes.appendJson(
          text.append(separator).append(column.getKey()).append('='), column.getValue());
      separator = ", ";
    }
    return computeFingerprint(text.append(']').toString());
  }

  /** Returns {@code row} without {@code columns}, in any letter case. Changes no argument. */
  public static JsonNode omitColumns(JsonNode row, List<String> columns) {
    if (columns.isEmpty() || !row.isObject()) {
      return row;
    }
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    row.forEachEntry(
        (column, value) -> {
          if (columns.stream().noneMatch(column::equalsIgnoreCase)) {
            result.set(column, value);
          }
        });
    return result;
  }

  public static JsonNode parseJson(ByteString json) {
    try {
      return LegacyPayloads.EXACT_READER.readTree(json.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false if the event removes or replaces a row that is not in the set. */
  public boolean applyEvent(String type, JsonNode event) {
    boolean rowsFound = true;
    for (Map.Entry<String, JsonNode> table : event.path("tables").properties()) {
      for (JsonNode row : table.getValue()) {
        if (type.equals(Imports.RETRACTION_TYPE)) {
          rowsFound &= removeRow(computeFingerprint(table.getKey(), row));
        } else {
          addRow(table.getKey(), row);
        }
      }
    }
    String table = event.path("table").asText();
    if (event.hasNonNull("before")) {
      JsonNode before = event.get("before");
      rowsFound = removeRow(computeFingerprint(table, before)) || removeSnapshotRow(table, before);
      if (!rowsFound) {
        removeByPrimaryKey(table, before);
      }
    } else if (event.path("operation").asText().equals(RowChange.Operation.UPDATE.name())) {
      removeByPrimaryKey(table, event.path("after"));
    }
    if (event.hasNonNull("after")) {
      addRow(table, event.get("after"));
      if (event.path("operation").asText().equals(RowChange.Operation.READ.name())) {
        unindexedSnapshotRows.add(new TableRow(table, event.get("after")));
      }
    }
    return rowsFound;
  }

  public boolean removeRow(long fingerprint) {
    List<TableRow> copies = rowsByFingerprint.get(fingerprint);
    if (copies == null) {
      return false;
    }
    copies.removeLast();
    if (copies.isEmpty()) {
      rowsByFingerprint.remove(fingerprint);
    }
    return true;
  }

  public int getRowCount() {
    return rowsByFingerprint.values().stream().mapToInt(List::size).sum();
  }

  /** Returns the rows, grouped by table. */
  public List<ChunkReader.Row> listRows() {
    return rowsByFingerprint.values().stream()
        .flatMap(List::stream)
        .sorted(Comparator.comparing(TableRow::table))
        .map(row -> new ChunkReader.Row(row.table(), JsonBytes.encodeJson(row.image())))
        .toList();
  }

  /** A change log's snapshot may spell a row differently than the row's first change does. */
  private boolean removeSnapshotRow(String table, JsonNode before) {
    for (TableRow row : unindexedSnapshotRows) {
      snapshotFingerprintsByNormalForm.put(
          computeNormalFingerprint(row.table(), row.image()),
          computeFingerprint(row.table(), row.image()));
    }
    unindexedSnapshotRows.clear();
    Long fingerprint =
        snapshotFingerprintsByNormalForm.remove(computeNormalFingerprint(table, before));
    if (fingerprint == null) {
      Iterator<JsonNode> queriedRows = BinlogValues.listQueriedRows(before).iterator();
      while (fingerprint == null && queriedRows.hasNext()) {
        fingerprint =
            snapshotFingerprintsByNormalForm.remove(
                computeNormalFingerprint(table, queriedRows.next()));
      }
    }
    return fingerprint != null && removeRow(fingerprint);
  }

  /** Returns the fingerprint of the {@linkplain BinlogValues normal form} of {@code row}. */
  public static long computeNormalFingerprint(String table, JsonNode row) {
    return computeFingerprint(
        table, BinlogValues.normalizeRow(BinlogValues.roundScaledDoubles(row)));
  }

  private void addRow(String table, JsonNode row) {
    long fingerprint = computeFingerprint(table, row);
    rowsByFingerprint
        .computeIfAbsent(fingerprint, _ -> new ArrayList<>(1))
        .add(new TableRow(table, row));
    findPrimaryKey(table, row).ifPresent(key -> fingerprintsByPrimaryKey.put(key, fingerprint));
  }

  private void removeByPrimaryKey(String table, JsonNode row) {
    findPrimaryKey(table, row).map(fingerprintsByPrimaryKey::remove).ifPresent(this::removeRow);
  }

  /** Returns the table and the values of its primary key, if {@code row} has them all. */
  private Optional<List<String>> findPrimaryKey(String table, JsonNode row) {
    List<String> columns = primaryKeyByTable.apply(table);
    List<String> key = new ArrayList<>(List.of(table));
    for (String name : columns) {
      row.propertyStream()
          .filter(column -> column.getKey().equalsIgnoreCase(name))
          .findFirst()
          .ifPresent(column -> key.add(column.getValue().toString()));
    }
    return columns.isEmpty() || key.size() <= columns.size() ? Optional.empty() : Optional.of(key);
  }
}
