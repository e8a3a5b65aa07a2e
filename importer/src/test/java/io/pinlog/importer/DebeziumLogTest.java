package io.pinlog.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.LegacyPayloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Imports Debezium's default output, with the markers that the generated SQL printed. {@code
 * scripts/test-debezium} captures the logs from the workloads beside them.
 */
final class DebeziumLogTest extends ChangeLogTestBase {
  private static final Path CAPTURES =
      Path.of(
          Objects.requireNonNullElse(
              System.getenv("PINLOG_DEBEZIUM_LOGS"), "src/test/resources/debezium"));

  @BeforeEach
  void copyConfiguration() throws IOException {
    Files.writeString(
        directory.resolve("import.yaml"), Files.readString(CAPTURES.resolve("import.yaml")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mariadb"})
  void completeLogIsImported(String server) throws Exception {
    Files.write(logFile, exemptColumnsWithoutChecksums(readLog(server, 1)));
    completeImport();
    // The log still has the exempted columns, which the marker no longer covers.
    assertThat(readProgress().getMarkerVerified()).isFalse();
    assertThat(administrator.getStatus().verified()).isFalse();
    assertThat(readField("1", "/after/amount"))
        .filteredOn(amount -> !amount.isEmpty())
        .containsExactly("100", "150", "100", "150");
    assertThat(readField("1", "/after/price")).containsOnly("-12.50", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mariadb"})
  void columnsWithChecksumsAreVerified(String server) throws Exception {
    List<String> lines = exemptColumnsWithoutChecksums(readLog(server, 1));
    Files.write(logFile, lines);
    assertCutoverIsVerified(parseJson(lines.getLast()));
  }

  @ParameterizedTest
  @CsvSource({"postgres, ratio", "postgres, distance", "mysql, distance", "mariadb, distance"})
  void floatChecksumAloneVerifiesItsColumn(String server, String column) throws Exception {
    cluster.setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    List<String> lines = readLog(server, 1);
    JsonNode marker = parseJson(lines.removeLast());
    marker.withObject("/tables/claims/outOfRange").removeAll();
    marker.withObject("/tables/claims/checksums").retain("id", "id:decimal");
    assertThat(marker.withObject("/tables/claims/values").retain("id", column).get(column).asInt())
        .isPositive();
    lines.add(marker.toString());
    Files.write(logFile, lines);
    assertCutoverIsVerified(marker);
  }

  @Test
  void logWithoutSchemasIsImportedButItsEncodedColumnsAreUnverified() throws Exception {
    Files.write(logFile, removeSchemas(exemptColumnsWithoutChecksums(readLog("mysql", 1))));
    assertCutoverNeedsOverride("price");
  }

  @Test
  void logWithoutSchemasIsVerifiedWithoutItsEncodedColumns() throws Exception {
    List<String> lines = readLog("mysql", 1);
    lines.add(lines.removeLast().replaceAll(", \"\\w+:(time|bytes|decimal)\": \"\\d+\"", ""));
    Files.write(logFile, removeSchemas(exemptColumnsWithoutChecksums(lines)));
    assertCutoverIsVerified(parseJson(lines.getLast()));
  }

  @Test
  void markerRevealsWhatALogWithoutSchemasOmits() throws Exception {
    List<String> lines = readLog("mysql", 1);
    lines.removeIf(line -> line.contains("last change"));
    Files.write(logFile, removeSchemas(lines));
    assertCutoverFails("table items: the checksums of the columns [note] differ");
  }

  @Test
  void columnWithoutAChecksumLeavesTheCutoverUnverified() throws Exception {
    List<String> lines = exemptColumnsWithoutChecksums(readLog("postgres", 1));
    JsonNode marker = parseJson(lines.removeLast());
    marker.withObject("/tables/claims/values").put("ratio", "1");
    lines.add(marker.toString());
    Files.write(logFile, lines);
    assertCutoverNeedsOverride("the columns [ratio]");
  }

  @Test
  void decimalKeyWithoutSchemaIsRefused() throws Exception {
    Files.write(logFile, removeSchemas(readLog("postgres", 1)));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "\"AQ==\", which may be a decimal", this::startImporter);
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mariadb"})
  void markerRevealsWhatTheLogOmits(String server) throws Exception {
    Files.write(
        logFile,
        readLog(server, 1).stream().filter(line -> !line.contains("last change")).toList());
    assertCutoverFails("table items: the checksums of the columns [note] differ");
    Files.write(logFile, readLog(server, 2));
    assertCutoverFails("table items: the checksums of the columns [note] differ");
    assertThat(readField("1", "/after/note")).endsWith("last change", "none");
    Files.write(logFile, readLog(server, 3));
    assertCutoverFails("table items: expected 0 rows, found 2");
  }

  @Test
  void deleteWithoutStreamKeyReachesNoStream() throws Exception {
    editConfiguration("name: items", "name: deleted_items");
    editConfiguration("type: changelog", "type: changelog, checkBeforeImages: false");
    Files.write(logFile, readLog("postgres", 1));
    assertCutoverFails("REPLICA IDENTITY FULL");
    assertFails(ErrorCode.NOT_FOUND, PREFIX + 0, () -> readEvents("0"));
  }

  @ParameterizedTest
  @CsvSource({
    "moved_items, may have changed the stream key",
    "text_arrays, placeholder",
    "integer_arrays, placeholder",
    "uuid_arrays, placeholder"
  })
  void incompleteUpdateIsRefused(String table, String messagePart) throws Exception {
    editConfiguration(
        "items, streamKey: claim_id",
        table + ", streamKey: " + (table.endsWith("items") ? "claim_id" : "id"));
    Files.write(logFile, readLog("postgres", 1));
    assertFails(ErrorCode.INVALID_ARGUMENT, messagePart, this::startImporter);
  }

  @Test
  void markerMayBeTheContentOfAMessage() throws Exception {
    List<String> lines = exemptColumnsWithoutChecksums(readLog("postgres", 1));
    JsonNode marker = parseJson(lines.getLast());
    String content = Base64.getEncoder().encodeToString(lines.removeLast().getBytes(UTF_8));
    lines.add(
        "{\"op\":\"m\",\"message\":{\"prefix\":\"pinlog.fence\",\"content\":\"" + content + "\"}}");
    Files.write(logFile, lines);
    assertCutoverIsVerified(marker);
  }

  /**
   * First removes the columns that the marker omits, as the connector's column.exclude.list does.
   */
  private void assertCutoverIsVerified(JsonNode marker) throws Exception {
    List<String> lines = new ArrayList<>();
    for (String line : Files.readAllLines(logFile)) {
      JsonNode root = LegacyPayloads.EXACT_READER.readTree(line);
      JsonNode event = root.has("payload") ? root.get("payload") : root;
      JsonNode columns =
          marker.path("tables").path(event.at("/source/table").asText()).path("values");
      for (String image : List.of("before", "after")) {
        if (columns.isObject() && event.path(image) instanceof ObjectNode row) {
          row.retain(columns.propertyStream().map(Map.Entry::getKey).toList());
        }
      }
      lines.add(root.toString());
    }
    Files.write(logFile, lines);
    completeImport();
    assertThat(readProgress().getMarkerVerified()).isTrue();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  /** Returns the lines up to and including the {@code markerCount}-th marker. */
  private static List<String> readLog(String server, int markerCount) throws IOException {
    List<String> lines = Files.readAllLines(CAPTURES.resolve(server + ".jsonl"));
    String marker =
        lines.stream().filter(line -> line.contains("\"pinlog\"")).toList().get(markerCount - 1);
    return new ArrayList<>(lines.subList(0, lines.indexOf(marker) + 1));
  }

  /** Edits the marker in the last line as an operator does who accepts those columns unchecked. */
  private static List<String> exemptColumnsWithoutChecksums(List<String> lines) throws IOException {
    JsonNode marker = parseJson(lines.removeLast());
    for (JsonNode table : marker.get("tables")) {
      table.withObjectProperty("outOfRange").removeAll();
      table.withObjectProperty("floatChecksums").removeAll();
      table
          .withObjectProperty("values")
          .retain(
              table
                  .get("checksums")
                  .propertyStream()
                  .map(entry -> entry.getKey().replaceFirst(":.*", ""))
                  .toList());
    }
    lines.add(marker.toString());
    return lines;
  }

  private static List<String> removeSchemas(List<String> lines) {
    return lines.stream()
        .map(line -> line.replaceFirst("^\\{\"schema\":.*,\"payload\":(.*)}$", "$1"))
        .toList();
  }
}
