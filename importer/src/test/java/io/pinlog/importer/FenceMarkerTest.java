package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.importer.source.RowSet;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which markers of a change log start a cutover, and what their totals reveal. */
final class FenceMarkerTest extends ChangeLogTestBase {
  private static final String INSERT = formatEvent("c", 1, null, "a");
  private static final String UPDATE = formatEvent("u", 2, "a", "b");

  @Test
  void markerThatAChangeFollowsIsVoid() throws Exception {
    appendText(INSERT + MARKER + formatEvent("c", 2, null, "x").replace("\"id\":1", "\"id\":2"));
    startImporter();
    administrator.requestCutover(256);
    assertNewMarkerIsNeeded();
  }

  @Test
  void markerOfAnAbortedCutoverIsVoid() throws Exception {
    appendText(INSERT);
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    importer.stopImporter();
    appendText(MARKER);
    administrator.abortCutover();
    administrator.requestCutover(256);
    startImporter();
    assertNewMarkerIsNeeded();
  }

  @Test
  void markerThatReachedSomeBucketsIsVoidAfterARollback() throws Exception {
    appendText(INSERT + MARKER);
    AtomicBoolean blocking = new AtomicBoolean(true);
    cluster.commandInterceptor =
        command -> {
          if (blocking.get()
              && command.getBucket() >= 128
              && command.getAppendFeed().getRecordsList().stream().anyMatch(FeedRecord::hasFence)) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "The test blocks this bucket");
          }
        };
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() == 128);
    importer.stopImporter();
    administrator.rollBackCutover();
    blocking.set(false);
    administrator.requestCutover(256);
    startImporter();
    assertNewMarkerIsNeeded();
  }

  @Test
  void markerThatIsAppendedAfterAnAbortNeedsNoRunningImporter() throws Exception {
    abortCutoverAtMarker();
    administrator.requestCutover(256);
    appendText(UPDATE + formatCurrentMarker());
    startImporter();

    administrator.cutOverImport(_ -> {}).requireNoQuarantine();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b");
  }

  @Test
  void abortThatSawAnotherCopyOfTheLogVoidsEveryMarker() throws Exception {
    abortCutoverAtMarker();
    Files.move(
        Files.writeString(directory.resolve("copy"), INSERT + MARKER + MARKER),
        logFile,
        StandardCopyOption.REPLACE_EXISTING);
    administrator.requestCutover(256);
    startImporter();
    assertNewMarkerIsNeeded();
  }

  @Test
  void voidMarkerStaysVoidAfterAResynchronization() throws Exception {
    abortCutoverAtMarker();
    resynchronizeImport();
    administrator.requestCutover(256);
    startImporter();
    assertMarkersAreSkipped();
    appendText(UPDATE + formatCurrentMarker());
    administrator.cutOverImport(_ -> {}).requireNoQuarantine();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowWithOnlyNullsLeavesTheChecksumsEnabled(boolean lacksChange) throws Exception {
    requireVerification();
    appendText(
        formatChange("c", 1, "null", "{\"id\":1,\"note\":null}")
            + formatChange("u", 2, "{\"id\":1,\"note\":null}", "{\"id\":1,\"note\":\"a\"}")
            + formatMarker(
                "\"checksums\":{\"note\":\"%d\"}"
                    .formatted(computeChecksum(lacksChange ? "1|1|b" : "1|1|a"))));
    if (lacksChange) {
      assertCutoverFails("the checksums of the columns [note] differ");
    } else {
      completeImport();
      assertThat(readProgress().getMarkerVerified()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void valueThatIsOutOfRangeLeavesTheCutoverUnverified(boolean outOfRange) throws Exception {
    requireVerification();
    appendText(
        formatChange("c", 1, "null", "{\"id\":1,\"due\":%s}".formatted(outOfRange ? 1.7e12 : 1.5))
            + formatMarker(
                "\"checksums\":{\"due:float\":\"%d\"},\"values\":{\"due\":1},\"outOfRange\":{\"due\":%d}"
                    .formatted(
                        outOfRange ? 0 : computeChecksum("1|1|1500000"), outOfRange ? 1 : 0)));
    if (outOfRange) {
      assertCutoverNeedsOverride("the columns [due]");
    } else {
      completeImport();
      assertThat(readProgress().getMarkerVerified()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void duplicateRowIdsWithoutARowChecksumStopTheCutover(int duplicateCount) throws Exception {
    requireVerification();
    appendText(
        formatChange("c", 1, "null", "{\"id\":1,\"note\":\"a\"}")
            + formatMarker(
                "\"checksums\":{\"id\":%d,\"note\":\"%d\"},\"values\":{\"id\":1,\"note\":1},\"duplicateRowIds\":%d"
                    .formatted(
                        computeChecksum("1|1|1"), computeChecksum("1|1|a"), duplicateCount)));
    if (duplicateCount > 0) {
      assertCutoverNeedsOverride("duplicateRowIds");
    } else {
      completeImport();
      assertThat(readProgress().getMarkerVerified()).isTrue();
    }
  }

  @Test
  void columnThatTheMarkerOmitsMustBeNamed() throws Exception {
    requireVerification();
    appendText(
        INSERT + formatMarker("\"checksums\":{\"id\":%d}".formatted(computeChecksum("1|1|1"))));
    assertCutoverFails("a column that it omits");

    excludeColumns("{public.claims: [amount, NOTE]}");
    completeImport();
    assertThat(readProgress().getMarkerVerified()).isFalse();
  }

  @Test
  void markerWithoutTotalsStopsTheCutover() throws Exception {
    requireVerification();
    appendText(INSERT + MARKER);
    assertCutoverNeedsOverride("it has no tables");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.THIRD_LEVEL, FeatureLevels.FOURTH_LEVEL})
  void importDoesNotStartWithAChangeWithoutAPosition(int level) throws Exception {
    cluster.setFeatureLevel(level);
    appendText(INSERT.replace(",\"lsn\":1", ""));
    assertFails(ErrorCode.INVALID_ARGUMENT, "expected a log position", this::startImporter);
  }

  @Test
  void changeWithoutAPositionStopsTheCutoverOfAThirdLevelImport() throws Exception {
    cluster.setFeatureLevel(FeatureLevels.THIRD_LEVEL);
    requireVerification();
    startStreaming().stopImporter();
    cluster.setFeatureLevel(FeatureLevels.FOURTH_LEVEL);
    appendText(
        formatChange("c", 1, "null", "{\"id\":1}").replace(",\"lsn\":1", "")
            + formatMarker("\"checksums\":{\"id\":%d}".formatted(computeChecksum("1|1|1"))));
    assertCutoverNeedsOverride("no log position");
  }

  @Test
  void excludedColumnMayDifferBetweenTheSnapshotAndTheBinlog() throws Exception {
    excludeColumns("{public.claims: price}");
    String row = "{\"id\":1,\"status\":%d,\"price\":%s}";
    appendText(
        (formatChange("r", 1, "null", row.formatted(1, "1.0E-10"))
                    + formatChange(
                        "u", 2, row.formatted(1, "9.999999999999999E-11"), row.formatted(2, "2.5")))
                .replace("\"lsn\"", "\"file\":\"binlog.000001\",\"row\":0,\"pos\"")
            + MARKER);
    completeImport();
    assertThat(readField("1", "/after/status")).containsExactly("1", "2");
  }

  @ParameterizedTest
  @CsvSource({
    "1.36, 1.3599999999999999, true",
    "-1.0E-4, -9.999999999998899E-5, true",
    "-0.123456789, -0.12345678900000001, true",
    "-1.163759243702042, -1.1637592437020419, true",
    "-0.1799999999999999, -0.17999999999999994, true",
    "-1.0E-20, -2.0E-20, false",
    "1.36, 1.3600000000000003, false",
    "1.0E-20, 2.0E-20, false"
  })
  void beforeImageMayHaveTheStoredValueOfAScaledDouble(
      String snapshotValue, String binlogValue, boolean isSameValue) throws Exception {
    String row = "{\"id\":1,\"price\":%s}";
    appendText(
        (formatChange("r", 1, "null", row.formatted(snapshotValue))
                    + formatChange("u", 2, row.formatted(binlogValue), row.formatted("2.5")))
                .replace("\"lsn\"", "\"file\":\"binlog.000001\",\"row\":0,\"pos\"")
            + MARKER);
    if (isSameValue) {
      completeImport();
    } else {
      assertCutoverFails("before-image");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "5, 9.999999999999999E-11, true",
    "5, 9.999999999999996E-11, false",
    "4, 9.999999999999999E-11, false"
  })
  void beforeImageMayHaveTheStoredValueOfAScaleAbove22(
      int featureLevel, String binlogValue, boolean isAccepted) throws Exception {
    cluster.setFeatureLevel(featureLevel);
    beforeImageMayHaveTheStoredValueOfAScaledDouble("1.0E-10", binlogValue, isAccepted);
  }

  @Test
  @KnownIssue(symptom = "before-image")
  void beforeImageMayHaveSevenStoredValuesOfAScaleAbove22() throws Exception {
    cluster.setFeatureLevel(FeatureLevels.FIFTH_LEVEL);
    String row = "{'id':1,'a':V,'b':V,'c':V,'d':V,'e':V,'f':V,'g':V}".replace('\'', '"');
    appendText(
        (formatChange("r", 1, "null", row.replace("V", "1.0E-10"))
                    + formatChange(
                        "u", 2, row.replace("V", "9.999999999999999E-11"), row.replace("V", "2.5")))
                .replace("\"lsn\"", "\"file\":\"binlog.000001\",\"row\":0,\"pos\"")
            + MARKER);
    RunningImporter importer = startImporter();

    administrator.requestCutover(256);

    importer.awaitExit();
  }

  @ParameterizedTest
  @CsvSource({
    "double, 1.0E-9, 1.0E-9, true",
    "double, 1.0E-9, 2.0E-9, false",
    "double, 1.36, 1.3599999999999999, false",
    "double, 1.7E12, 1.7E12, true",
    "double, 1.7E12, 1.8E12, false",
    "real, 0.1, 0.10000000149011612, true",
    "real, 10.0, 20.0, false",
    "scaled, 1.36, 1.3599999999999999, true",
    "scaled, 1.3599999999999999, 1.3599999999999999, true",
    "scaled, 19.99, 2500, false"
  })
  void floatingPointColumnIsComparedExactly(
      String encoding, String loggedValue, double storedValue, boolean isSameValue)
      throws Exception {
    requireVerification();
    appendPriceAndMarker(encoding, loggedValue, storedValue);
    if (isSameValue) {
      completeImport();
      assertThat(readProgress().getMarkerVerified()).isTrue();
    } else {
      assertCutoverFails("the checksums of the columns [price] differ");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1e99999999999]", "[1e999]"})
  void binlogTextMayResembleJsonWithAnOverflowingExponent(String note) throws Exception {
    appendText(
        (formatEvent("c", 1, null, note) + formatEvent("u", 2, note, "b"))
                .replace("\"lsn\"", "\"file\":\"binlog\",\"pos\"")
            + MARKER);
    completeImport();
    assertThat(readField("1", "/after/note")).containsExactly(note, "b");
  }

  private void appendPriceAndMarker(String encoding, String loggedValue, double storedValue)
      throws Exception {
    String change = formatChange("r", 1, "null", "{\"id\":1,\"price\":" + loggedValue + "}");
    String roundedChecksum =
        ",\"price:float\":"
            + (storedValue < 1e12 ? computeChecksum("1|1|" + (long) (storedValue * 1e6)) : 0);
    appendText(
        (encoding.equals("scaled")
                ? change.replace("\"lsn\"", "\"file\":\"binlog\",\"pos\"")
                : change)
            + formatMarker(
                "\"checksums\":{\"id\":%d%s},\"floatChecksums\":{\"price:%s\":%d},\"values\":{\"price\":1}"
                    .formatted(
                        computeChecksum("1|1|1"),
                        encoding.equals("real") ? "" : roundedChecksum,
                        encoding,
                        computeChecksum("1|1|" + Double.doubleToLongBits(storedValue)))));
  }

  @Test
  void nullThatWasLoggedAsADefaultStopsTheCutover() throws Exception {
    requireVerification();
    String row = "{\"id\":1,\"due\":0}";
    String marker =
        formatMarker(
            "\"checksums\":{\"id\":\"%d\"},\"values\":{\"due\":\"0\"}"
                .formatted(computeChecksum("1|1|1")));
    appendText(formatChange("c", 1, "null", row) + marker);
    assertCutoverFails("expected 0 values other than NULL in the column due, found 1");

    appendText(formatChange("u", 2, row, "{\"id\":1,\"due\":null}") + marker);
    completeImport();
    assertThat(readProgress().getMarkerVerified()).isTrue();
  }

  @Test
  void firstRowOfAnEntityAfterTheCutoverParksItsStream() throws Exception {
    cutOverWithoutCompletion();
    appendText(formatEvent("c", 2, null, "x").replace("\"id\":1", "\"id\":2"));
    administrator.awaitStatus(status -> status.quarantinedChangeCount() == 1);
    assertFails(ErrorCode.STREAM_PARKED, "quarantined", () -> appendEvent("2"));
    assertThat(readEvents("2")).containsExactly(parseJson("{\"tables\":{}}"));
    assertThat(verifyImport().mismatches()).anyMatch(text -> text.contains("bypassed the fence"));
  }

  @Test
  void resynchronizationEndsAQuarantine() throws Exception {
    RunningImporter importer = cutOverWithoutCompletion();
    appendText(UPDATE + formatEvent("c", 3, null, "x").replace("\"id\":1", "\"id\":2"));
    administrator.awaitStatus(status -> status.quarantinedChangeCount() == 2);
    importer.stopImporter();
    administrator.rollBackCutover();
    resynchronizeImport();
    cluster.commandInterceptor = _ -> {};
    startImporter();
    administrator.requestCutover(256);
    assertMarkersAreSkipped();
    appendText(formatCurrentMarker());
    ImportStatus status = administrator.cutOverImport(_ -> {});
    assertThat(readField("1", "/after/note")).endsWith("a", "b");

    status.requireNoQuarantine();
    assertVerified();
    appendEvent("1");
    appendEvent("2");
  }

  private RunningImporter cutOverWithoutCompletion() throws Exception {
    appendText(INSERT + MARKER);
    cluster.commandInterceptor =
        command -> {
          if (command.hasComplete()) {
            throw new PinlogException(ErrorCode.CONFLICT, "The test delays the completion");
          }
        };
    RunningImporter importer = startImporter();
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() == 256);
    return importer;
  }

  /** The feed must pass the log's markers, and apply a change that follows them. */
  private void assertNewMarkerIsNeeded() throws Exception {
    assertMarkersAreSkipped();
    appendText(UPDATE + formatCurrentMarker());
    administrator.cutOverImport(_ -> {}).requireNoQuarantine();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b");
  }

  private void assertMarkersAreSkipped() throws Exception {
    long logSize = Files.size(logFile);
    administrator.awaitStatus(
        status ->
            status.liveBucketCount() > 0
                || (Long.parseLong(status.watermark()) == logSize
                    && String.valueOf(status.waitingFor()).contains("fence marker")));
    assertThat(administrator.getStatus().liveBucketCount()).isZero();
  }

  private void abortCutoverAtMarker() throws Exception {
    appendText(INSERT + MARKER);
    Importer.acquireImport(cluster, readConfiguration());
    administrator = new ImportAdministrator(cluster, "test");
    administrator.requestCutover(256);
    administrator.abortCutover();
  }

  private static long computeChecksum(String text) {
    return RowSet.computeFingerprint(text) >>> 4;
  }

  private static String formatChange(String operation, int lsn, String before, String after) {
    return formatEvent(operation, lsn, "before", "after")
        .replace(formatRow("before"), before)
        .replace(formatRow("after"), after);
  }

  private static String formatMarker(String totals) {
    return MARKER.replace("}", ",\"tables\":{\"public.claims\":{\"rows\":1," + totals + "}}}");
  }

  @Test
  void markerWithAnAmbiguousKeyCutsNothingOver() throws Exception {
    appendText(INSERT + MARKER.replace("}", ",\"ambiguousKey\":\"ABC\"}"));
    assertCutoverFails("stream key \"ABC\"");
    appendText(MARKER.replace("}", ",\"ambiguousKey\":null}"));
    completeImport();
  }
}
