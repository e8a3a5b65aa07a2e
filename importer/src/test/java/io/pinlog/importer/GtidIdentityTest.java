package io.pinlog.importer;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.importer.state.ImportRegistry;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** From feature level 5, a GTID identifies a change. The inherited tests run at that level too. */
final class GtidIdentityTest extends ChangeLogIdentityTest {
  private static final String INTERLEAVING_ERROR = "the lines of GTID 0-1-1 are not consecutive";

  @BeforeEach
  void raiseFeatureLevel() {
    cluster.setFeatureLevel(FeatureLevels.FIFTH_LEVEL);
  }

  /** The importer of release 0.4.0 reads up to version 3, and computes other request IDs. */
  @Test
  void definitionHasANewFormatVersion() throws Exception {
    startImporter();
    assertThat(new ImportRegistry(cluster).getDefinition("test").getFormatVersion()).isEqualTo(4);
  }

  /** The connector continues at {@code position} of another server, five seconds later. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      1ab 2ba,         binlog.2, 100,  1ab 2ba,             aba
      1ab,             binlog.2, 100,  1ab,                 ab
      1ab,             binlog.1, 5000, 1ab 2bc,             abc
      1ab,             binlog.2, -48,  1ab 2bc,             abc
      1a- 2-b,         binlog.2, 100,  2-b,                 a-b
      1ab 1bc,         binlog.1, 10,   1bc 1cb 1bc,         abcbc
      1ab 1ba 1ab 2bc, binlog.2, 100,  1ba 1ab 2bc,         ababc
      1ab 2bc 2cb,     binlog.2, 100,  1ab 2bc 2cb 2bc 2cb, abcbcb
      1ab 1ba,         binlog.2, 100,  1ab 1bc,             ababc
      """)
  void changesThatAFailoverRedeliversAreStoredOnce(
      String first, String file, int position, String second, String expectedNotes)
      throws Exception {
    appendText(formatBinlog("0-a " + first, "binlog.1", 100, 10_000));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    appendText(formatBinlog(second, file, position, 15_000) + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo(expectedNotes);
  }

  @Test
  @KnownIssue(symptom = "notes of the stream")
  void changesThatAFailoverRedeliversAreStoredOnceAtTheFourthLevel() throws Exception {
    cluster.setFeatureLevel(FeatureLevels.FOURTH_LEVEL);
    appendText(
        formatBinlog("0-a 1ab 2ba", "binlog.1", 100, 10_000)
            + formatBinlog("1ab 2ba", "binlog.2", 100, 15_000)
            + MARKER);

    completeImport();

    assertThat(readNotes()).as("notes of the stream").isEqualTo("aba");
  }

  /** The positions and the clock show that one server has written each line once. */
  @Test
  void interleavedTransactionsLoseNoChange() throws Exception {
    appendText(formatBinlog("0-a 1ab 2ba 1ab 2ba", "binlog.1", 100, 10_000) + MARKER);
    assertFails(ErrorCode.INVALID_ARGUMENT, INTERLEAVING_ERROR, this::startImporter);

    Files.writeString(logFile, Files.readString(logFile).replaceAll("\"gtid\":\"0-1-.\",", ""));
    completeImport();

    assertThat(readNotes()).as("notes of the stream").isEqualTo("ababa");
  }

  /** The importer restarts within the transaction, and a marker may precede its other lines. */
  @ParameterizedTest
  @CsvSource({"ab, ba, 10000, false", "ab, ba, 15000, true", "a-, -a, 15000, false"})
  void repeatedChangeAfterAnotherTransactionStopsTheImport(
      String change, String inverse, long processingTimeMs, boolean followsMarker)
      throws Exception {
    String changes = "1" + change + " 1" + inverse;
    appendText(
        formatBinlog("0-a " + changes, "binlog.1", 100, 10_000)
            + formatOtherRow(1000)
            + "{\"ts_ms\":1}\n".repeat(10_000));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    appendText(
        (followsMarker ? MARKER : "")
            + formatBinlog(changes, "binlog.1", 400, processingTimeMs)
            + (followsMarker ? "" : MARKER));

    assertCutoverFails(INTERLEAVING_ERROR);
  }

  /** The rows: no equal changes, a replay by the consumer, and four failovers. */
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
      1ab,         1bc,     binlog.1, 300,  10000, abc
      1ab 1ba 1ab, 1ab,     binlog.1, 400,  10000, abab
      1ab 1ba,     1ab 1ba, binlog.2, 400,  15000, aba
      1ab 1ba,     1ab 1ba, binlog.1, 190,  15000, aba
      1ab 1ba,     1ab 1ba, binlog.1, 5000, 15000, aba
      1ab 1bc,     1ab 1bc, binlog.1, 210,  15000, abc
      """)
  void gtidMayRecurAfterAnotherTransaction(
      String first,
      String second,
      String file,
      int position,
      long processingTimeMs,
      String expectedNotes)
      throws Exception {
    appendText(
        formatBinlog("0-a " + first, "binlog.1", 100, 10_000)
            + formatOtherRow(1000)
            + formatBinlog(second, file, position, processingTimeMs)
            + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo(expectedNotes);
  }

  @Test
  void unmappedTransactionBetweenTwoPositionsShowsAFailover() throws Exception {
    appendText(
        formatBinlog("0-a 1ab 1ba", "binlog.1", 100, 10_000)
            + formatOtherRow(1000).replace("claims", "unmapped")
            + formatBinlog("1ab 1ba", "binlog.1", 5000, 15_000)
            + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo("aba");
  }

  /** The second part of transaction 1 has the same bytes as a redelivery of its first part. */
  @Test
  @KnownIssue(symptom = "notes of the stream")
  void interleavedTransactionWithOnePositionLosesNoChange() throws Exception {
    String changes = formatChanges("1ab 1ba", 10_000);
    appendText(formatChanges("0-a", 10_000) + changes + formatOtherRow(-48) + changes + MARKER);

    completeImport();

    assertThat(readNotes()).as("notes of the stream").isEqualTo("ababa");
  }

  @Test
  void markerRevealsADroppedChangeOfAnInterleavedTransactionWithOnePosition() throws Exception {
    appendText(formatChanges("0-a 1a- 1-a", 10_000) + formatOtherRow(-48));
    RunningImporter importer = startImporter();
    assertVerified();
    importer.stopImporter();
    appendText(
        formatChanges("1a-", 10_000)
            + MARKER.replace("}", ",\"tables\":{\"public.claims\":{\"rows\":1}}}"));

    assertCutoverFails("rows");
  }

  @ParameterizedTest
  @CsvSource({"binlog.2, 100", "binlog.1, 5000"})
  void cancellingChangesThatRecurAfterAFailoverAreRefused(String file, int position)
      throws Exception {
    appendText(
        formatBinlog("0-a 1ab 1ba", "binlog.1", 100, 10_000)
            + formatBinlog("1ab 1ba", file, position, 15_000));
    assertFails(ErrorCode.INVALID_ARGUMENT, "after a failover", this::startImporter);

    Files.writeString(
        logFile, Files.readString(logFile).replace("\"gtid\":\"0-1-1\",", "") + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo("ababa");
  }

  /** The connector restarts at each line of the transaction, and resumes at each earlier one. */
  @Test
  void positionsOfOneServerTellCancellingChangesApart() throws Exception {
    StringBuilder expectedNotes = new StringBuilder("a");
    appendText(formatBinlog("0-a", "binlog.1", 100, 10_000));
    StringBuilder pendingText = new StringBuilder();
    int gtid = 0;
    for (int endIndex = 1; endIndex <= 4; endIndex++) {
      for (int resumeIndex = 0; resumeIndex < Math.min(endIndex, 3); resumeIndex++) {
        gtid++;
        String changes = "Nab Nba Nab Nba".replace("N", Integer.toString(gtid));
        formatBinlog(changes, "binlog.1", 1000 * gtid, 10_000)
            .lines()
            .limit(endIndex)
            .forEach(line -> pendingText.append(line).append('\n'));
        formatBinlog(changes, "binlog.1", 1000 * gtid, 15_000)
            .lines()
            .skip(resumeIndex)
            .forEach(line -> pendingText.append(line).append('\n'));
        expectedNotes.append("baba");
      }
    }
    appendText(pendingText + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo(expectedNotes.toString());
  }

  @Test
  void repeatedChangeVoidsAMarkerWithinItsTransaction() throws Exception {
    appendText(
        formatBinlog("0-a 1ab 1ba", "binlog.1", 100, 10_000)
            + MARKER
            + formatBinlog("1ab", "binlog.1", 400, 10_000)
            + MARKER);
    completeImport();
    assertThat(readNotes()).isEqualTo("abab");
  }

  /** Returns transaction 2, which inserts a row of another stream. */
  private static String formatOtherRow(int position) {
    return formatBinlog("2-z", "binlog.1", position, 10_000).replace("\"id\":1", "\"id\":2");
  }

  /** The lines are 100 bytes apart in {@code file}, unless {@code position} is negative. */
  private static String formatBinlog(
      String changes, String file, int position, long processingTimeMs) {
    return Streams.mapWithIndex(
            formatChanges(changes, processingTimeMs).lines(),
            (line, index) ->
                line.replace("binlog.1", file)
                        .replace(":-48", ":" + (position < 0 ? position : position + 100 * index))
                    + "\n")
        .collect(joining());
  }
}
