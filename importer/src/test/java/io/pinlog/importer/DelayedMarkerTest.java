package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.importer.state.ImportRegistry;
import java.nio.file.Files;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Markers that reach the log, or the buckets, after their cutover has ended. */
final class DelayedMarkerTest extends ChangeLogTestBase {
  private static final String INSERT = formatEvent("c", 1, null, "a");
  private static final String UPDATE = formatEvent("u", 2, "a", "b");
  private static final String BARE_MARKER = "{\"pinlog\":\"fence\"}\n";

  private final Queue<Request> delayedRequests = new ConcurrentLinkedQueue<>();
  private volatile int firstDelayedBucket;

  @ParameterizedTest
  @ValueSource(strings = {"abort", "rollback", "resync"})
  void bucketsRefuseTheMarkerOfAStoppedImporter(String action) throws Exception {
    delayMarkers(0).stopImporter();
    runAction(action);
    deliverDelayedRequests();
    assertThat(administrator.getStatus().liveBucketCount()).isZero();
    startImporter();
    assertNewMarkerIsNeeded(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "rollback"})
  void runningImporterContinuesAfterItsMarkerIsRefused(String action) throws Exception {
    RunningImporter importer = delayMarkers(0);
    runAction(action);
    deliverDelayedRequests();
    assertThat(administrator.getStatus().liveBucketCount()).isZero();
    assertNewMarkerIsNeeded(0);
    importer.awaitExit();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "rollback"})
  void markerOfAPartialCutoverIsVoidForTheOtherBuckets(String action) throws Exception {
    delayMarkers(1);
    runAction(action);
    deliverDelayedRequests();
    assertNewMarkerIsNeeded(action.equals("abort") ? 1 : 0);
  }

  @Test
  void newMarkerIsVerifiedAlthoughABucketIsLive() throws Exception {
    delayMarkers(1).stopImporter();
    administrator.abortCutover();
    administrator.requestCutover(256);
    appendText(formatCurrentMarker().replace("}", ",\"tables\":{\"public.claims\":{\"rows\":2}}}"));
    RunningImporter importer = startImporter();
    assertFails(ErrorCode.IMPORT_GAP, "do not match the fence marker", importer::awaitExit);
    assertThat(administrator.getStatus().liveBucketCount()).isOne();
  }

  @Test
  void partialCutoverResumesAlthoughAChangeFollowsItsMarker() throws Exception {
    delayMarkers(1).stopImporter();
    appendText(UPDATE);
    startImporter().awaitExit();
    assertThat(administrator.getStatus().quarantinedChangeCount()).isOne();
  }

  /** The new session may void the marker, or refuse the cutover. */
  @Test
  void retryOfTheImporterFencesItsEarlierSession() throws Exception {
    delayMarkers(0);
    Request stale = delayedRequests.element();
    cluster.responseInterceptor =
        request -> {
          if (request.hasMetadataCommand()) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "The test ends the session");
          }
        };
    AtomicBoolean acquired = new AtomicBoolean();
    cluster.commandInterceptor = command -> acquired.compareAndSet(false, command.hasAcquire());
    await()
        .forever()
        .until(() -> readProgress().getWaitingFor().contains("a retry") || acquired.get());
    cluster.responseInterceptor = _ -> {};
    await().forever().until(() -> delayedRequests.size() >= 2 * 256);
    assertThat(cluster.execute(stale).handle((_, error) -> PinlogException.from(error)).join())
        .extracting(PinlogException::getCode)
        .isEqualTo(ErrorCode.STALE_EPOCH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "rollback"})
  void markerThatFollowsAnAbortIsVoidAfterAnotherCommand(String action) throws Exception {
    appendText(INSERT);
    startStreaming().stopImporter();
    administrator.requestCutover(256);
    administrator.abortCutover();
    appendText(MARKER);
    runAction(action);
    startImporter();
    assertNewMarkerIsNeeded(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "rollback", "resync"})
  void requestedMarkerThatArrivesAfterItsCutoverIsVoid(String action) throws Exception {
    awaitMarkerRequest().stopImporter();
    runAction(action);
    appendText(MARKER);
    startImporter();
    assertNewMarkerIsNeeded(0);
  }

  @Test
  void runningImporterSkipsARequestedMarkerThatArrivesAfterAnAbort() throws Exception {
    RunningImporter importer = awaitMarkerRequest();
    deliverDelayedRequests();
    administrator.abortCutover();
    appendText(MARKER);
    assertNewMarkerIsNeeded(0);
    importer.awaitExit();
  }

  @Test
  void requestedMarkerIsVoidAlthoughAnotherCutoverWasAbortedBeforeIt() throws Exception {
    awaitMarkerRequest().stopImporter();
    administrator.abortCutover();
    administrator.requestCutover(256);
    administrator.abortCutover();
    appendText(MARKER);
    administrator.requestCutover(256);
    startImporter();
    assertNewMarkerIsNeeded(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedRequestAndRestartKeepTheCutoversMarker(boolean followsAbort) throws Exception {
    awaitMarkerRequest().stopImporter();
    if (followsAbort) {
      administrator.abortCutover();
      administrator.requestCutover(256);
    }
    appendText(formatCurrentMarker());
    administrator.requestCutover(256);
    startImporter().awaitExit();
  }

  @Test
  void markerThatFollowsTheRollbackOfAReceivedMarkerServesTheNextCutover() throws Exception {
    RunningImporter importer = awaitMarkerRequest();
    appendText(MARKER);
    await().forever().until(() -> !delayedRequests.isEmpty());
    importer.stopImporter();
    administrator.rollBackCutover();
    administrator.requestCutover(256);
    appendText(UPDATE + formatCurrentMarker());
    startImporter().awaitExit();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b");
  }

  @Test
  void unrequestedMarkerThatFollowsAnAbortIsVoid() throws Exception {
    appendText(INSERT);
    RunningImporter importer = startStreaming();
    administrator.abortCutover();
    appendText(MARKER);
    assertNewMarkerIsNeeded(0);
    importer.awaitExit();
  }

  @ParameterizedTest
  @ValueSource(strings = {"abort", "rollback", "resync"})
  void markersThatArriveDuringALaterCutoverAreVoid(String action) throws Exception {
    awaitMarkerRequest().stopImporter();
    runAction(action);
    administrator.requestCutover(256);
    String secondMarker = formatCurrentMarker();
    runAction(action);
    administrator.requestCutover(256);
    startImporter();
    awaitMarkerPrompt();
    appendText(MARKER + secondMarker);
    assertNewMarkerIsNeeded(0);
  }

  @Test
  void markerOfAnEndedCutoverDoesNotSupersedeTheCurrentOne() throws Exception {
    RunningImporter importer = awaitMarkerRequest();

    administrator.abortCutover();
    administrator.requestCutover(256);
    administrator.awaitStatus(
        status ->
            String.valueOf(status.waitingFor()).contains("--cutover-id " + status.cutoverId()));
    importer.stopImporter();
    appendText(formatCurrentMarker() + MARKER);
    startImporter().awaitExit();
  }

  /** Such a marker may be any import's, from a cutover that has long been aborted. */
  @ParameterizedTest
  @ValueSource(strings = {BARE_MARKER, MARKER})
  void firstCutoverSkipsAMarkerFromBeforeTheStart(String marker) throws Exception {
    editConfiguration(", firstCutoverId: first", "");
    appendText(INSERT + marker);
    assertThat(checkImport().warnings()).singleElement().asString().contains("firstCutoverId");

    startImporter();
    assertNewMarkerIsNeeded(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {BARE_MARKER, MARKER})
  void firstCutoverSkipsAndReportsALateMarkerWithoutItsId(String marker) throws Exception {
    editConfiguration(", firstCutoverId: first", "");
    awaitMarkerRequest();
    deliverDelayedRequests();
    appendText(marker);

    administrator.awaitStatus(status -> String.valueOf(status.waitingFor()).contains("skipped"));
    assertNewMarkerIsNeeded(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutoverThatAnEarlierReleaseRequestedGetsAnId(boolean restartsImporter) throws Exception {
    editConfiguration(", firstCutoverId: first", "");
    appendText(INSERT + BARE_MARKER);
    RunningImporter importer = startStreaming();
    if (restartsImporter) {
      importer.stopImporter();
    }
    new ImportRegistry(cluster)
        .updateProgress(
            "test",
            progress ->
                progress
                    .setPhase(ImportPhase.IMPORT_PHASE_CUTTING_OVER)
                    .setCutoverBucketCount(256));
    if (restartsImporter) {
      startImporter();
    }

    awaitMarkerPrompt();
    assertNewMarkerIsNeeded(0);
  }

  @Test
  void cutoverIsNotRequestedFromAnImporterOfAnEarlierRelease() throws Exception {
    appendText(INSERT + MARKER);
    startStreaming().stopImporter();
    new ImportRegistry(cluster)
        .updateProgress(
            "test", progress -> progress.setImporterEpoch(progress.getImporterEpoch() + 1));
    assertFails(ErrorCode.CONFLICT, "an earlier release", () -> administrator.requestCutover(256));
    completeImport();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changeThatArrivesBeforeTheApprovalVoidsTheMarker(boolean isIncomplete) throws Exception {
    appendText(INSERT + MARKER);
    int splitIndex = isIncomplete ? UPDATE.length() / 2 : UPDATE.length();
    CompletableFuture<Boolean> compared = new CompletableFuture<>();
    CompletableFuture<Boolean> appended = new CompletableFuture<>();
    // The feed compares the totals after it has found the marker at the end of the log.
    startImporter(
        request ->
            request.getImportQuery().hasSumTotals()
                    && (compared.complete(true) || !appended.isDone())
                ? appended.thenCompose(_ -> cluster.execute(request))
                : cluster.execute(request));
    administrator.requestCutover(256);
    compared.get();
    appendText(UPDATE.substring(0, splitIndex));
    appended.complete(true);
    if (isIncomplete) {
      ImportStatus waiting =
          administrator.awaitStatus(
              status ->
                  status.liveBucketCount() > 0
                      || String.valueOf(status.waitingFor()).contains("line is incomplete"));
      assertThat(waiting.liveBucketCount()).isZero();
      appendText(UPDATE.substring(splitIndex));
    }

    ImportStatus status =
        administrator.awaitStatus(
            current -> current.liveBucketCount() > 0 || current.appliedChangeCount() == 2);

    assertThat(status.liveBucketCount()).isZero();
    appendText(formatCurrentMarker());
    administrator.cutOverImport(_ -> {}).requireNoQuarantine();
    assertThat(readField("1", "/after/note")).containsExactly("a", "b");
  }

  @Test
  void abortDoesNotHideATakeover() throws Exception {
    appendText(INSERT);
    RunningImporter first = startStreaming();
    administrator.abortCutover();
    startImporter();
    administrator.abortCutover();
    assertFails(ErrorCode.STALE_EPOCH, "was taken over", first::awaitExit);
    assertNewMarkerIsNeeded(0);
  }

  /**
   * Returns when the buckets below {@code firstBucket} are live, and the other markers are sent.
   */
  private RunningImporter delayMarkers(int firstBucket) throws Exception {
    firstDelayedBucket = firstBucket;
    appendText(INSERT + MARKER);
    RunningImporter importer = startImporter(this::executeOrDelay);
    administrator.requestCutover(256);
    await().forever().until(() -> delayedRequests.size() >= 256 - firstBucket);
    administrator.awaitStatus(status -> status.liveBucketCount() == firstBucket);
    return importer;
  }

  private RunningImporter awaitMarkerRequest() throws Exception {
    appendText(INSERT);
    RunningImporter importer = startImporter(this::executeOrDelay);
    administrator.requestCutover(256);
    awaitMarkerPrompt();
    return importer;
  }

  private void awaitMarkerPrompt() throws InterruptedException {
    administrator.awaitStatus(
        status -> String.valueOf(status.waitingFor()).contains("fence marker:"));
  }

  private CompletableFuture<Response> executeOrDelay(Request request) {
    if (request.getImportCommand().getBucket() >= firstDelayedBucket
        && request.getImportCommand().getAppendFeed().getRecordsList().stream()
            .anyMatch(FeedRecord::hasFence)) {
      delayedRequests.add(request);
      return new CompletableFuture<>();
    }
    return cluster.execute(request);
  }

  private void deliverDelayedRequests() {
    firstDelayedBucket = Integer.MAX_VALUE;
    delayedRequests.forEach(request -> cluster.execute(request).handle((_, _) -> true).join());
  }

  private void runAction(String action) throws Exception {
    switch (action) {
      case "abort" -> administrator.abortCutover();
      case "rollback" -> administrator.rollBackCutover();
      default -> resynchronizeImport();
    }
  }

  private void assertNewMarkerIsNeeded(int liveBucketCount) throws Exception {
    administrator.requestCutover(256);
    long logSize = Files.size(logFile);
    ImportStatus waiting =
        administrator.awaitStatus(
            status ->
                status.liveBucketCount() > liveBucketCount
                    || (Long.parseLong(status.watermark()) == logSize
                        && String.valueOf(status.waitingFor()).contains("fence marker:")));
    assertThat(waiting.liveBucketCount()).isEqualTo(liveBucketCount);
    appendText(UPDATE + formatCurrentMarker());
    administrator.cutOverImport(_ -> {}).requireNoQuarantine();
    assertThat(readField("1", "/after/note")).endsWith("a", "b");
  }
}
