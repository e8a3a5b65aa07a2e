package io.pinlog.importer.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** The rows that a stream's imported events add up to, as a multiset of fingerprints. */
final class RowSet {
  private final Map<Long, Integer> rowCounts = new HashMap<>();

  static long computeFingerprint(String text) {
    return Hashes.computeSha256(text.getBytes(UTF_8)).asReadOnlyByteBuffer().getLong();
  }

  /** The result does not depend on the order of the columns. */
  static long computeFingerprint(String table, JsonNode row) {
    return computeFingerprint(
        table + row.propertyStream().sorted(Map.Entry.comparingByKey()).toList());
  }

  static JsonNode parseJson(ByteString json) {
    try {
      return LegacyPayloads.EXACT_READER.readTree(json.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns false if the event is a change whose before-image is not a current row. */
  boolean applyEvent(JsonNode event) {
    event
        .path("tables")
        .forEachEntry((table, rows) -> rows.forEach(row -> addRow(computeFingerprint(table, row))));
    String table = event.path("table").asText();
    boolean beforeImageFound =
        !event.hasNonNull("before") || removeRow(computeFingerprint(table, event.get("before")));
    if (event.hasNonNull("after")) {
      addRow(computeFingerprint(table, event.get("after")));
    }
    return beforeImageFound;
  }

  boolean removeRow(long fingerprint) {
    boolean found = rowCounts.containsKey(fingerprint);
    rowCounts.computeIfPresent(fingerprint, (_, count) -> count == 1 ? null : count - 1);
    return found;
  }

  int getRowCount() {
    return rowCounts.values().stream().mapToInt(Integer::intValue).sum();
  }

  private void addRow(long fingerprint) {
    rowCounts.merge(fingerprint, 1, Integer::sum);
  }
}
