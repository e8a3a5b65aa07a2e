package io.pinlog.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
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
    Files.delete(trialFile);
  }

  @ParameterizedTest
  @CsvSource({
    "postgres, expires",
    "mysql, 'detail, history, ratio, volume'",
    "mariadb, 'ratio, volume'"
  })
  void completeLogIsImportedOnceItsColumnsWithoutChecksumsAreNamed(String server, String columns)
      throws Exception {
    Files.write(logFile, readLog(server, 1));
    assertCutoverFails("the columns [" + columns + "] have values without a checksum");

    excludeColumns("{claims: [" + columns + "]}");
    completeImport();

    assertThat(administrator.getStatus().verified()).isFalse();
    assertThat(readField("1", "/after/amount"))
        .filteredOn(amount -> !amount.isEmpty())
        .containsExactly("100", "150", "100", "150");
    assertThat(readField("1", "/after/price")).containsOnly("-12.50", "");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mariadb"})
  void childRowsAndArraysAreVerified(String server) throws Exception {
    Files.write(logFile, selectPayees(server));
    completeImport();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "mysql", "mariadb"})
  void markerRevealsThatChildRowsHaveExchangedValues(String server) throws Exception {
    List<String> lines = selectPayees(server);
    lines.removeIf(line -> line.contains("\"table\":\"payees\"") && line.contains("\"op\":\"u\""));
    Files.write(logFile, lines);
    assertCutoverFails("table payees: the row checksums differ");
  }

  @Test
  void thirdLevelImportVerifiesChildRowsAfterAResynchronization() throws Exception {
    cluster.setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    List<String> lines = selectPayees("postgres");
    String marker = lines.removeLast();
    Files.write(logFile, lines);
    startStreaming().stopImporter();
    cluster.setFeatureLevel(FeatureLevels.FOURTH_LEVEL);
    Files.writeString(trialFile, marker);
    assertCutoverFails("finalize-upgrade and pinlog import resync");

    resynchronizeImport();
    administrator.requestCutover(256);
    appendText(marker.replace("\"first\"", '"' + readProgress().getCutoverId() + '"'));
    completeImport();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  @Test
  void logWithoutSchemasHasNoChecksumOfItsEncodedColumns() throws Exception {
    excludeColumns("{claims: [detail, history, ratio, volume]}");
    Files.write(logFile, removeSchemas(readLog("mysql", 1)));
    assertCutoverNeedsOverride("the columns [due, filed, paid, price, scan]");
  }

  @Test
  void logWithoutSchemasHasNoChecksumOfItsEncodedArrays() throws Exception {
    Files.write(logFile, removeSchemas(selectPayees("postgres")));
    assertCutoverNeedsOverride("the columns [days, fees, iban, rates, scans, share, since, times]");
  }

  @Test
  void markerRevealsWhatALogWithoutSchemasOmits() throws Exception {
    List<String> lines = readLog("mysql", 1);
    lines.removeIf(line -> line.contains("last change"));
    Files.write(logFile, removeSchemas(lines));
    assertCutoverFails("table items: the checksums of the columns [note] differ");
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
    List<String> lines = selectPayees("postgres");
    String content = Base64.getEncoder().encodeToString(lines.removeLast().getBytes(UTF_8));
    lines.add(
        "{\"op\":\"m\",\"message\":{\"prefix\":\"pinlog.fence\",\"content\":\"" + content + "\"}}");
    Files.write(logFile, lines);
    completeImport();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  /** Maps only the table whose columns all have checksums, and returns the complete log. */
  private List<String> selectPayees(String server) throws IOException {
    editConfiguration("{name: claims, streamKey: id}, {name: items, streamKey: claim_id}, ", "");
    return readLog(server, 1);
  }

  /** Returns the lines up to and including the {@code markerCount}-th marker. */
  private static List<String> readLog(String server, int markerCount) throws IOException {
    List<String> lines = Files.readAllLines(CAPTURES.resolve(server + ".jsonl"));
    String marker =
        lines.stream().filter(line -> line.contains("\"pinlog\"")).toList().get(markerCount - 1);
    return new ArrayList<>(lines.subList(0, lines.indexOf(marker) + 1));
  }

  private static List<String> removeSchemas(List<String> lines) {
    return lines.stream()
        .map(line -> line.replaceFirst("^\\{\"schema\":.*,\"payload\":(.*)}$", "$1"))
        .toList();
  }
}
