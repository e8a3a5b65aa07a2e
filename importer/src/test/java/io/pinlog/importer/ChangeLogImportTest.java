package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.importer.state.ImportRegistry;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Change logs as Debezium writes them and as users save them. */
final class ChangeLogImportTest extends ChangeLogTestBase {
  private static final String HISTORY =
      formatEvent("r", 0, null, "a")
          + formatEvent("u", 1, "a", "b")
          + formatEvent("u", 2, "b", "a")
          + formatEvent("u", 3, "a", "b");

  static Stream<String> listEquivalentLogs() {
    return Stream.of(
        HISTORY + MARKER,
        (HISTORY + MARKER).replace("\n", "\r\n"),
        (HISTORY + MARKER).replace("\n", "\r"),
        "\uFEFF" + HISTORY + MARKER.strip(),
        "\uFEFF\n" + HISTORY.replace("\n", " \n\n \t\n") + MARKER + "\n",
        HISTORY.replace("claims", "CLAIMS").replace("\"id\"", "\"ID\"") + MARKER,
        HISTORY.replaceAll(
                "(?m)^.+$",
                "{\"schema\":{\"type\":\"struct\"},\"payload\":$0}\n{\"schema\":null,\"payload\":null}\nnull")
            + MARKER,
        HISTORY + HISTORY + MARKER + HISTORY,
        HISTORY.replace(",\"lsn\":0", "") + MARKER,
        HISTORY
                .replace("\"schema\"", "\"file\":\"bin.000003\",\"pos\":154,\"db\"")
                .replace("lsn", "row")
                .repeat(2)
            + MARKER,
        "{\"status\":\"BEGIN\",\"id\":\"571:5\"}\n"
            + HISTORY
            + "{\"ts_ms\":1}\n"
            + HISTORY.replace("public", "archive")
            + "{\"op\":\"m\",\"source\":{\"table\":\"\"},\"message\":{\"prefix\":\"pinlog.fence\",\"content\":\"{\\\"cutoverId\\\":\\\"first\\\"}\"}}\n");
  }

  @ParameterizedTest(name = "variant {index}")
  @MethodSource("listEquivalentLogs")
  void equivalentLogsGiveTheSameStream(String content) throws Exception {
    appendText(content);
    startImporter();
    administrator.cutOverImport(_ -> {});
    assertThat(readField("1", "/after/note")).containsExactly("a", "b", "a", "b");
    assertThat(readField("1", "/operation")).containsExactly("READ", "UPDATE", "UPDATE", "UPDATE");
    assertThat(readField("1", "/after/amount")).containsOnly("12345678901234567890.10");
    assertVerified();
  }

  @Test
  void cutoverNeedsTheMarker() throws Exception {
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    appendText(HISTORY.substring(0, 20));
    administrator.awaitStatus(
        status -> String.valueOf(status.waitingFor()).contains("fence marker"));
    appendText(HISTORY.substring(20));
    assertVerified();
    assertThat(directory.resolve("fence-request")).exists();
    assertFails(ErrorCode.NOT_CUT_OVER, PREFIX + 1, () -> appendEvent("1"));
    appendText(MARKER);
    importer.awaitExit();
    appendEvent("1");
    assertThat(directory.resolve("fence-request")).doesNotExist();

    appendText(formatEvent("u", 9, "b", "late"));
    assertThat(verifyImport().mismatches())
        .singleElement()
        .asString()
        .contains("5 events and the stream's 4 records");
  }

  @Test
  void markerWaitsForTheCutoverCommand() throws Exception {
    appendText(HISTORY + MARKER);
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    assertThat(administrator.getStatus().liveBucketCount()).isZero();
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).liveBucketCount()).isEqualTo(256);
  }

  @Test
  void changeAfterAnAcceptedMarkerIsQuarantined() throws Exception {
    appendText(HISTORY + MARKER);
    CompletableFuture<Boolean> markerSent = new CompletableFuture<>();
    CompletableFuture<Boolean> changeLogged = new CompletableFuture<>();
    startImporter(
        request -> {
          if (request.getImportCommand().getAppendFeed().getRecordsList().stream()
              .anyMatch(FeedRecord::hasFence)) {
            markerSent.complete(true);
            return changeLogged.thenCompose(_ -> cluster.execute(request));
          }
          return cluster.execute(request);
        });
    administrator.requestCutover(256);
    markerSent.get();
    appendText(formatEvent("u", 4, "b", "c"));
    changeLogged.complete(true);
    assertFails(
        ErrorCode.IMPORT_GAP,
        "1 changes quarantined",
        administrator.cutOverImport(_ -> {})::requireNoQuarantine);
    assertThat(readEvents("1")).hasSize(4);
    assertFails(ErrorCode.STREAM_PARKED, "bypassed the fence", () -> appendEvent("1"));

    // This marker has no totals. A verified one does not outweigh the quarantine either.
    new ImportRegistry(cluster)
        .updateProgress("test", progress -> progress.setMarkerVerified(true));
    assertThat(administrator.getStatus().verified()).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"op":"c",                                                        | one JSON value per line
      {} {}                                                             | one JSON value per line
      {"id":1,"note":"flattened"}                                       | found the fields [id, note]
      {"id":1,"payload":null}                                           | found the fields [id, payload]
      {"op":"c",SOURCE,"after":{"id":2}}                                | expected a log position
      {"op":"x",SOURCE}                                                 | expected op r, c, u or d
      {"op":"t",SOURCE}                                                 | truncated
      {"op":"c",SOURCE,"after":null}                                    | object in "after"
      {"op":"d",SOURCE,"before":{"id":null}}                            | stream key before.id
      {"op":"u",SOURCE,"after":{"id":1,"n":"__debezium_unavailable_value"}} | key 1
      """)
  void badLineStopsTheImportUntilItIsRepaired(String line, String messagePart) throws Exception {
    appendText(HISTORY);
    RunningImporter importer = startImporter();
    appendText(
        line.replace("SOURCE", "\"source\":{\"schema\":\"public\",\"table\":\"claims\"}") + "\n");
    assertThatThrownBy(importer::awaitExit)
        .hasMessageContainingAll("changes.jsonl, line 5", messagePart);
    assertThat(checkImport().errors()).singleElement().asString().contains("line 5", messagePart);
    Files.writeString(logFile, HISTORY + formatEvent("u", 4, "b", "__debezium_unavailable_value"));
    startImporter();
    assertVerified();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b", "a", "b", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void truncatedOrRewrittenLogIsAGap(int copyCount) throws Exception {
    appendText(HISTORY);
    RunningImporter importer = startImporter();
    assertVerified();
    Files.writeString(logFile, HISTORY.replace("\"b\"", "\"c\"").repeat(copyCount));
    assertFails(ErrorCode.IMPORT_GAP, "rewritten", importer::awaitExit);
    assertFails(ErrorCode.IMPORT_GAP, "rewritten", startImporter()::awaitExit);
  }

  @Test
  void secondSnapshotIsAGap() throws Exception {
    appendText(HISTORY + formatEvent("r", 50, null, "z"));
    assertFails(ErrorCode.IMPORT_GAP, "found a snapshot row", startImporter()::awaitExit);
  }

  @Test
  void restartedSnapshotIsAGap() throws Exception {
    appendText(formatEvent("r", 1, null, "a") + formatEvent("r", 50, null, "a"));
    assertFails(ErrorCode.IMPORT_GAP, "one snapshot only", startImporter()::awaitExit);
  }

  @Test
  void missingLineStopsTheCutoverUntilAResynchronization() throws Exception {
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.waitingFor() != null);
    appendText(formatEvent("r", 0, null, "a"));
    assertVerified();
    appendText(formatEvent("u", 2, "b", "a") + MARKER);
    assertFails(ErrorCode.IMPORT_GAP, "a change is missing", importer::awaitExit);
    assertThat(administrator.getStatus().failure().message())
        .contains(PREFIX + 1, "source position", "\"table\":\"public.claims\"");
    assertThat(administrator.getStatus().liveBucketCount()).isZero();

    Files.writeString(logFile, HISTORY + MARKER);
    resynchronizeImport();
    // The resynchronization has ended the cutover before it received its marker.
    administrator.requestCutover(256);
    appendText(formatCurrentMarker());
    startImporter();
    administrator.cutOverImport(_ -> {});
    assertVerified();
    assertThat(readField("1", "/after/note")).containsExactly("a", "", "a", "b", "a", "b");
    assertThat(readTypes("1").get(1)).isEqualTo("LegacyRetraction");
  }

  @Test
  void withoutTheBeforeImageCheckOnlyVerifyFindsAMissingLine() throws Exception {
    appendText(formatEvent("c", 1, null, "a") + formatEvent("u", 3, "b", "c"));
    assertFails(ErrorCode.IMPORT_GAP, "checkBeforeImages", startImporter()::awaitExit);

    editConfiguration("type: changelog", "type: changelog, checkBeforeImages: false");
    startImporter();
    assertThat(verifyImport().mismatches())
        .singleElement()
        .asString()
        .contains("claim/legacy:1", "before-image at position 1");
  }

  @Test
  void addedNullColumnAndKeyOnlyImageAreNoGap() throws Exception {
    appendText(
        formatEvent("c", 1, null, "a")
            + formatEvent("u", 2, "a", "b").replace("\"id\"", "\"added\":null,\"id\"")
            + formatEvent("d", 3, "b", null).replace(formatRow("b"), "{\"id\":1,\"note\":null}")
            + MARKER);
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).appliedChangeCount()).isEqualTo(3);
  }

  @Test
  void transactionEndsAtItsLastChangeDespiteRedelivery() throws Exception {
    String first =
        (formatEvent("c", 1, null, "a") + "null\n" + formatEvent("u", 2, "a", "b"))
            .replace("\"lsn\"", "\"txId\":7,\"lsn\"");
    String second =
        (formatEvent("u", 3, "b", "c") + formatEvent("u", 4, "c", "d"))
            .replace("\"lsn\"", "\"txId\":8,\"lsn\"");
    appendText(first + first + second);
    startImporter();
    assertVerified();
    assertThat(readField("1", "/endsTransaction"))
        .containsExactly("false", "true", "false", "true");
  }

  @Test
  void importNeedsAnEmptyNamespaceAndAnUnchangedMapping() throws Exception {
    startImporter();
    administrator.awaitStatus(ImportStatus::importerRunning);
    Path file = directory.resolve("import.yaml");
    String original = Files.readString(file);
    Files.writeString(file, original.replace("streamKey: id", "streamKey: note"));
    assertFails(ErrorCode.CONFLICT, "its streamPrefix is fixed", this::startImporter);
    Files.writeString(
        file, original.replace("name: test", "name: other").replace("legacy:", "legacy:1"));
    assertFails(ErrorCode.CONFLICT, "overlaps import test", this::startImporter);
    Files.writeString(
        file, original.replace("name: test", "name: other").replace("claim/", "unknown/"));
    assertFails(ErrorCode.NOT_FOUND, "deploy its application", this::startImporter);
  }
}
