package io.pinlog.importer.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.Imports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The rows that a stream's imported events add up to, as a multiset. */
public final class RowSet {
  private record TableRow(String table, JsonNode image) {}

  private final Map<Long, List<TableRow>> rowsByFingerprint = new LinkedHashMap<>();
  private final List<TableRow> unindexedSnapshotRows = new ArrayList<>();
  private final Map<Long, Long> snapshotFingerprintsByNormalForm = new HashMap<>();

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
          computeFingerprint(row.table(), BinlogValues.normalizeRow(row.image())),
          computeFingerprint(row.table(), row.image()));
    }
    unindexedSnapshotRows.clear();
    Long fingerprint =
        snapshotFingerprintsByNormalForm.remove(
            computeFingerprint(table, BinlogValues.normalizeRow(before)));
    return fingerprint != null && removeRow(fingerprint);
  }

  private void addRow(String table, JsonNode row) {
    rowsByFingerprint
        .computeIfAbsent(computeFingerprint(table, row), _ -> new ArrayList<>(1))
        .add(new TableRow(table, row));
  }
}
