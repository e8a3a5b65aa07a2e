package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.connector.changelog.MarkerSql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A change log's cutover asks the writers to stop only for a marker that is known to verify. */
final class TrialMarkerTest extends PostgresTestBase {
  private Path requestFile;

  @BeforeEach
  void writeLogConfiguration() throws IOException {
    requestFile = directory.resolve("request");
    Files.writeString(directory.resolve("log"), "");
    Files.writeString(
        directory.resolve("import.yaml"),
        """
        name: test
        streamPrefix: "claim/legacy:"
        source: {type: changelog, path: log, fenceRequestPath: request}
        tables: [{name: visits, streamKey: id}]
        """);
  }

  @Test
  void markerIsRequestedOnlyAfterATrial() throws Exception {
    executeSql("CREATE TABLE visits AS SELECT 1 AS id, ARRAY[1] AS tags");
    appendRow(1, "{\"id\":1,\"tags\":[1]}");
    assertThat(checkImport().warnings()).singleElement().asString().contains("log.trial");
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    awaitPrompt("a trial marker");
    assertThat(requestFile).doesNotExist();

    saveTrialMarker();
    awaitPrompt("stop the legacy writers");
    assertThat(requestFile).exists();
    executeSql("INSERT INTO visits VALUES (2, '{}')");
    appendRow(2, "{\"id\":2,\"tags\":[]}");
    appendMarker();

    importer.awaitExit();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int GENERATED ALWAYS AS (id * 2) STORED | {"id":1}                | generated columns [extra]
          interval DEFAULT '1 s'                  | {"id":1,"extra":1000}   | the columns [extra]
          inet[] DEFAULT '{}'                     | {"id":1,"extra":[]}     | the columns [extra]
          numeric DEFAULT 1                       | {"id":1,"extra":"AQ=="} | the columns [extra]
          int[] DEFAULT '{{1},{2}}'               | {"id":1,"extra":[1,2]}  | the columns [extra]
          text DEFAULT 'secret'                   | {"id":1}                | no value in the columns [extra]
          """)
  void columnThatNoMarkerVerifiesMustBeNamedBeforeTheWritersStop(
      String definition, String loggedRow, String messagePart) throws Exception {
    executeSql("CREATE TABLE visits (id int, extra %s)".formatted(definition));
    executeSql("INSERT INTO visits VALUES (1)");
    appendRow(1, loggedRow);
    RunningImporter importer = startImporter();
    saveTrialMarker();
    administrator.requestCutover(256);
    assertFails(ErrorCode.INVALID_ARGUMENT, messagePart, importer::awaitExit);
    assertThat(requestFile).doesNotExist();

    excludeExtraColumn();
    assertCutoverIsUnverified();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'NaN'::numeric(10,2)     | 1
          ARRAY[1, 'NaN'::numeric] | 1
          12300::numeric(5,-2)     | 1
          123.45::numeric(10,2)    | 0
          ARRAY[1.5, NULL]         | 0
          """)
  void markerCountsTheDecimalsThatDebeziumCannotLog(String value, int expectedCount)
      throws Exception {
    executeSql("CREATE TABLE visits AS SELECT 1 AS id, %s AS extra".formatted(value.strip()));
    saveTrialMarker();
    assertThat(Files.readString(directory.resolve("log.trial")))
        .contains("\"unloggableValues\":{\"extra\":\"%d\"}".formatted(expectedCount));
  }

  @Test
  void tableThatTheLogLacksIsReportedBeforeTheWritersStop() throws Exception {
    executeSql("CREATE TABLE visits AS SELECT 1 AS id");
    executeSql("CREATE TABLE notes AS SELECT generate_series(1, 3) AS id");
    editConfiguration("tables: [", "tables: [{name: notes, streamKey: id}, ");
    appendRow(1, "{\"id\":1}");
    saveTrialMarker();
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    assertFails(
        ErrorCode.INVALID_ARGUMENT,
        "table notes: expected 3 rows, found none in the log",
        () -> awaitPrompt("stop the legacy writers"));
    assertFails(ErrorCode.INVALID_ARGUMENT, "Keep the legacy writers running", importer::awaitExit);
    assertThat(requestFile).doesNotExist();

    executeSql("DELETE FROM notes");
    saveTrialMarker();
    RunningImporter restarted = startImporter();
    awaitPrompt("stop the legacy writers");
    appendMarker();
    restarted.awaitExit();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  @Test
  void startRefusesWhatAnExistingTrialMarkerCannotVerify() throws Exception {
    executeSql("CREATE TABLE visits AS SELECT 1 AS id, interval '1 s' AS extra");
    saveTrialMarker();
    assertFails(ErrorCode.INVALID_ARGUMENT, "the columns [extra]", this::startImporter);
  }

  @Test
  void valueThatFollowsTheTrialIsFoundInTheLog() throws Exception {
    executeSql("CREATE TABLE visits (id int, extra interval)");
    saveTrialMarker();
    RunningImporter importer = startImporter();
    appendRow(1, "{\"id\":1,\"extra\":1000}");
    administrator.awaitStatus(status -> status.copiedRowCount() + status.appliedChangeCount() == 1);
    administrator.requestCutover(256);
    assertFails(ErrorCode.INVALID_ARGUMENT, "the columns [extra]", importer::awaitExit);
    assertThat(requestFile).doesNotExist();
  }

  @Test
  void rowChecksumOmitsTheColumnsThatItsGenerationExcludes() throws Exception {
    executeSql("CREATE TABLE visits AS SELECT 1 AS id, generate_series(1, 2) AS day, 's' AS extra");
    appendRow(1, "{\"id\":1,\"day\":1,\"extra\":\"masked\"}");
    appendRow(2, "{\"id\":1,\"day\":2,\"extra\":\"masked\"}");
    startStreaming().stopImporter();
    excludeExtraColumn();
    saveTrialMarker();
    administrator.requestCutover(256);
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "need pinlog import resync", startImporter()::awaitExit);

    resynchronizeImport();
    administrator.requestCutover(256);
    assertCutoverIsUnverified();
  }

  private void assertCutoverIsUnverified() throws Exception {
    RunningImporter importer = startImporter();
    awaitPrompt("stop the legacy writers");
    appendMarker();
    importer.awaitExit();
    assertThat(administrator.getStatus().verified()).isFalse();
  }

  private void excludeExtraColumn() throws IOException {
    editConfiguration("name: test", "name: test\nverification: {excludeColumns: {visits: extra}}");
  }

  private void awaitPrompt(String text) throws InterruptedException {
    administrator.awaitStatus(status -> String.valueOf(status.waitingFor()).contains(text));
  }

  private void appendRow(int lsn, String row) throws IOException {
    appendLine(
        "{\"op\":\"c\",\"after\":%s,\"source\":{\"table\":\"visits\",\"lsn\":%d}}"
            .formatted(row, lsn));
  }

  private void saveTrialMarker() throws Exception {
    Files.writeString(directory.resolve("log.trial"), formatMarker(""));
  }

  private void appendMarker() throws Exception {
    appendLine(formatMarker(administrator.getStatus().cutoverId()));
  }

  private void appendLine(String line) throws IOException {
    Files.writeString(directory.resolve("log"), line + "\n", StandardOpenOption.APPEND);
  }

  private String formatMarker(String cutoverId) throws Exception {
    String sql = MarkerSql.generateSql(readConfiguration(), MarkerSql.Dialect.POSTGRES, cutoverId);
    return computeMarker(openSession("SELECT"), sql).toString();
  }
}
