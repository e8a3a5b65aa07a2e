package io.pinlog.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Change logs whose positions or table names are not unique. */
class ChangeLogIdentityTest extends ChangeLogTestBase {
  /** A change is its transaction's number, the note before and the note after; "-" is no row. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      1ab 1ba 1ab,                         abab
      1ab 1ba 1ab 1ba 1ab,                 ababab
      1a- 1-a 1a- 1-a,                     a-a-a
      1ab 2ba 3ab,                         abab
      1ab 1ba 1ab 1ab 1ba 1ab 2bc,         ababc
      1ab 1ab 1ba 1ab,                     abab
      1ab 1ba 1ab 2bc 1ba 1ab 2bc,         ababc
      1a- 2-b 2bc 2-b 2bc,                 a-bc
      """)
  void changesThatShareAPositionAreStoredOnce(String changes, String expectedNotes)
      throws Exception {
    appendText(
        numberLines(formatChanges("0-a " + changes), "\"op\"", "\"ts_us\":%d,\"op\"") + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo(expectedNotes);
  }

  @ParameterizedTest
  @CsvSource({
    "1ab 1ba 1ab 1ba, false, ababa",
    "1ab 1ba 1ab 1ba, true, ababa",
    "1a- 1-a 1a- 1-a, false, a-a-a",
    "1ab 1bc 1cb 1bc 1cb 1bd, false, abcbcbd"
  })
  void cancellingChangesThatRecurWithoutAnAdvancingClockNeedDistinctPositions(
      String changes, boolean hasClock, String expectedNotes) throws Exception {
    String lines =
        hasClock ? formatChanges("0-a " + changes, 10_000) : formatChanges("0-a " + changes);
    appendText(lines);
    assertFails(ErrorCode.INVALID_ARGUMENT, "a distinct source.row", this::startImporter);

    Files.writeString(logFile, numberLines(lines, "\"row\":0", "\"row\":%d") + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo(expectedNotes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1ab 1ba 1ab 1ab 1ba 2ac", "1a- 2-b 2b- 2-c 2-b 2b- 2-c"})
  void ambiguousRedeliveryIsRefused(String changes) throws Exception {
    appendText(formatChanges("0-a " + changes));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "cannot be told from redeliveries", this::startImporter);
  }

  @ParameterizedTest
  @CsvSource({"1ab 1ba, 1ab 1ba, 5000", "1ab 1ba, 1ab 1ba 1ac, -1", "1ab 1bc 1cb, 1bc 1cb, 5000"})
  void cancellingChangesThatRecurAfterARestartAreRefused(
      String first, String second, long elapsedMs) throws Exception {
    appendText(formatChanges("0-a " + first, 10_000) + formatChanges(second, 10_000 + elapsedMs));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, "cannot be told from redeliveries", this::startImporter);
  }

  @Test
  void repeatedChangeAfterAConnectorPauseIsStored() throws Exception {
    appendText(formatChanges("0-a 1ab 1ba", 10_000) + formatChanges("1ab 1bc", 15_000) + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo("ababc");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "claim_id"})
  void updateWithoutBeforeImageNeedsADeclaredPrimaryKey(String column) throws Exception {
    editConfiguration("streamKey: id", "streamKey: " + column);
    appendText(
        (formatEvent("c", 1, null, "a") + formatEvent("u", 2, null, "b"))
                .replace("\"id\"", '"' + column + '"')
            + MARKER);
    assertFails(ErrorCode.INVALID_ARGUMENT, "source.primaryKeys", this::startImporter);
    editConfiguration("type: changelog", "type: changelog, primaryKeys: {public.claims: [amount]}");
    assertFails(ErrorCode.INVALID_ARGUMENT, "source.primaryKeys", this::startImporter);
    editConfiguration("[amount]", "[amount, " + column + "]");
    completeImport();
    assertThat(readNotes()).isEqualTo("ab");
  }

  @Test
  void importerResumesWithinASharedPosition() throws Exception {
    String padding = "{\"ts_ms\":1}\n".repeat(10_000);
    appendText(padding.repeat(2) + formatChanges("0-a 1ab") + padding + formatChanges("1ba"));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    appendText(formatChanges("1ab") + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo("abab");
  }

  @ParameterizedTest
  @CsvSource({
    "claims, public, staging",
    "public.claims, freight, archive",
    "public.claims, claims, Claims"
  })
  void nameThatMatchesTwoTablesIsRefused(String name, String original, String replacement)
      throws Exception {
    editConfiguration("public.claims", name);
    String line =
        formatEvent("c", 1, null, "a").replace("\"schema\"", "\"db\":\"freight\",\"schema\"");
    appendText(line);
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    appendText(line.replace(original, replacement).replace("\"a\"", "\"b\"") + MARKER);
    assertCutoverFails("matches two tables");
    assertThat(checkImport().errors())
        .singleElement()
        .asString()
        .contains("line 2", original, replacement);

    ImportProgress failed = readProgress();
    assertThat(failed.hasFailure()).isTrue();
    // The second iteration repeats the abandonment of an import that still has its failures.
    for (int iteration = 0; iteration < 2; iteration++) {
      new ImportRegistry(cluster)
          .updateProgress(
              "test",
              progress ->
                  progress
                      .setFailure(failed.getFailure())
                      .getVerificationBuilder()
                      .setMappingFailure(failed.getFailure()));
      administrator.abandonImport();
      assertThat(readProgress().hasFailure()).isFalse();
      assertThat(readProgress().getVerification().hasMappingFailure()).isFalse();
    }
    editConfiguration("name: " + name, "name: 'freight.public.\"claims\"'");
    resynchronizeImport();
    administrator.requestCutover(256);
    appendText(formatCurrentMarker());
    completeImport();
    assertThat(readNotes()).isEqualTo("a-a");
  }

  String readNotes() throws IOException {
    return readField("1", "/after/note").stream()
        .map(note -> note.isEmpty() ? "-" : note)
        .collect(joining());
  }

  /** Replaces {@code text} in each line by {@code format} with the line's number. */
  private static String numberLines(String lines, String text, String format) {
    return Streams.mapWithIndex(
            lines.lines(), (line, index) -> line.replace(text, format.formatted(index + 1)) + "\n")
        .collect(joining());
  }

  static String formatChanges(String changes, long processingTimeMs) {
    return formatChanges(changes).replace("\"op\"", "\"ts_ms\":" + processingTimeMs + ",\"op\"");
  }

  /** All lines have one binlog position, so only their GTIDs differ. */
  private static String formatChanges(String changes) {
    return Stream.of(changes.split(" "))
        .map(
            change -> {
              String before = change.charAt(1) == '-' ? null : change.substring(1, 2);
              String after = change.charAt(2) == '-' ? null : change.substring(2);
              String operation = before == null ? "c" : after == null ? "d" : "u";
              return formatEvent(operation, 0, before, after)
                  .replace(
                      "\"lsn\"",
                      "\"gtid\":\"0-1-"
                          + change.charAt(0)
                          + "\",\"file\":\"binlog.1\",\"pos\":-48,\"row\"");
            })
        .collect(joining());
  }
}
