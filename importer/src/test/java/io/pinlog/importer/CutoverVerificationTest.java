package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.api.v1.VerificationState;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.core.history.StoredMessages;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

class CutoverVerificationTest extends PostgresTestBase {
  @Test
  void changeThatAStoredSnapshotWronglyContainsStopsTheCutover() throws Exception {
    writeConfiguration("verification: {enabled: false}");
    RunningImporter importer = startImporter(this::executeWithReusedTransactionIds);
    administrator.awaitStatus(status -> status.copyPercent() == 100);
    executeSql(formatUpdate(7, "lost"));
    importer.stopImporter();

    writeConfiguration("");
    startImporter(this::executeWithReusedTransactionIds);
    assertFails(ErrorCode.IMPORT_GAP, PREFIX + "7:", () -> administrator.cutOverImport(_ -> {}));
    assertThat(administrator.getStatus().verified()).isFalse();
    assertThat(queryLong("SELECT max(attempt) FROM pinlog_test.last_attempt")).isZero();

    resynchronizeImport();
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    assertThat(readField("7", "/tables/claims/0/note")).endsWith("lost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void verificationIsRepeatedAfterASourceCrash(boolean postmasterSurvives) throws Exception {
    startImporter(this::executeWithReusedTransactionIds);
    administrator.awaitStatus(ImportStatus::verified);
    executeSql(formatUpdate(7, "lost"));
    if (postmasterSurvives) {
      int backendPid = openSession("SELECT").unwrap(PGConnection.class).getBackendPID();
      ProcessHandle.of(backendPid).orElseThrow().destroyForcibly();
    } else {
      server.crashServer();
      server.startServer();
    }
    assertFails(ErrorCode.IMPORT_GAP, PREFIX + "7:", () -> administrator.awaitStatus(_ -> false));
    assertThat(administrator.getStatus().verified()).isFalse();
  }

  @Test
  void anotherImporterResumesTheScanAndTheComparison() throws Exception {
    writeConfiguration("verification: {maxRowsPerSecond: 100}");
    editConfiguration("chunkRows: 50", "chunkRows: 4");
    RunningImporter importer = startImporter();
    administrator.awaitStatus(_ -> readStoredState().getScannedChunkCount() > 0);
    importer.stopImporter();
    // Some of these rows are in the stored checksums, and the others are not scanned yet.
    executeSql("UPDATE claims SET amount = 1; DELETE FROM items WHERE id % 50 = 0");

    importer = startImporter();
    administrator.awaitStatus(_ -> countComparedBuckets() > 0);
    importer.stopImporter();
    long comparedCount = countComparedBuckets();

    AtomicLong listingCount = new AtomicLong();
    cluster.responseInterceptor =
        request -> listingCount.addAndGet(request.getStoreQuery().hasListStreams() ? 1 : 0);
    writeConfiguration("");
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    assertThat(listingCount).hasValue(256 - comparedCount);
    assertThat(listStoredEntries("")).isEmpty();
  }

  @Test
  void cutoverWithoutVerificationIsReportedAsUnverified() throws Exception {
    RunningImporter importer = startImporter();
    administrator.awaitStatus(ImportStatus::verified);
    importer.stopImporter();

    writeConfiguration("verification: {enabled: false}");
    importer = startImporter();
    administrator.cutOverBuckets(1, _ -> {});
    importer.stopImporter();

    writeConfiguration("");
    startImporter();
    ImportStatus status = administrator.cutOverImport(_ -> {});
    assertThat(status.verified()).isFalse();
    assertThat(status.verificationPercent()).isEqualTo(100);
    assertThat(status.formatSummary()).contains("COMPLETED", "unverified");
  }

  @Test
  void retainedLogSizeIsMeasuredOrUnknownWithoutAnImporter() throws Exception {
    startStreaming().stopImporter();
    assertThat(administrator.awaitStatus(status -> !status.importerRunning()).retainedSourceBytes())
        .isNull();
    long retainedBytes = administrator.measureStatus().retainedSourceBytes();
    executeSql("SELECT pg_logical_emit_message(true, 'other', repeat('x', 2000000))");
    assertThat(administrator.measureStatus().retainedSourceBytes())
        .isGreaterThan(retainedBytes + 1_000_000);
  }

  @Test
  void importerCountsAsRunningDuringASlowCleanup() throws Exception {
    CompletableFuture<Boolean> cleanupAllowed = new CompletableFuture<>();
    RunningImporter importer =
        startImporter(
            request ->
                request.getImportCommand().hasDeleteFingerprints()
                    ? cleanupAllowed.thenCompose(_ -> cluster.execute(request))
                    : cluster.execute(request));
    administrator.requestCutover(256);
    // The size is unknown once the session's last report has expired.
    ImportStatus status =
        administrator.awaitStatus(
            current -> current.liveBucketCount() == 256 && current.retainedSourceBytes() == null);
    assertThat(status.formatSummary()).endsWith("waiting for the cleanup after the cutover");
    assertThat(status.lagMs()).isZero();
    cleanupAllowed.complete(true);
    importer.awaitExit();
  }

  /**
   * Stores what an unflushed snapshot amounts to after a crash of the source: one that contains the
   * IDs of future transactions.
   */
  private CompletableFuture<Response> executeWithReusedTransactionIds(Request request) {
    Request.Builder altered = request.toBuilder();
    if (request.getImportCommand().hasLoadSlice()) {
      TransactionSnapshot.Builder snapshot =
          altered.getImportCommandBuilder().getLoadSliceBuilder().getSnapshotBuilder();
      snapshot.setXmax(snapshot.getXmax() + 100_000);
    }
    return cluster.execute(altered.build()).thenApply(CutoverVerificationTest::hideMaxXmax);
  }

  /** Disables the importer's other check of stored snapshots, so that only verification is left. */
  private static Response hideMaxXmax(Response response) {
    Response.Builder altered = response.toBuilder();
    if (response.hasImportResponse()) {
      altered
          .getImportResponseBuilder()
          .getBucketsBuilderList()
          .forEach(BucketState.Builder::clearMaxXmax);
    }
    return altered.build();
  }

  private long countComparedBuckets() {
    return readStoredState().getBucketsList().stream()
        .filter(bucket -> bucket.getComparisonNumber() > 0)
        .count();
  }

  private VerificationState readStoredState() {
    return listStoredEntries("test/state").stream()
        .map(entry -> StoredMessages.parseMessage(VerificationState.parser(), entry.getValue()))
        .findAny()
        .orElse(VerificationState.getDefaultInstance());
  }

  private List<MetadataEntry> listStoredEntries(String keySuffix) {
    return Futures.await(
        new MetadataClient(cluster)
            .listEntries(Protocol.IMPORT_VERIFICATION_KEY_PREFIX + keySuffix));
  }

  @Test
  void liveBucketsAreComparedWithoutTheColumnsThatDdlChanged() throws Exception {
    executeSql("ALTER TABLE items ADD COLUMN weight int DEFAULT 1");
    RunningImporter importer = startStreaming();
    executeSql("UPDATE claims SET amount = 5");
    administrator.cutOverBuckets(64, _ -> {});
    alterAndResynchronize(
        importer, "ALTER TABLE claims ADD COLUMN extra text, ADD COLUMN rank int DEFAULT 3");
    importer = startImporter();
    administrator.awaitStatus(ImportStatus::verified);
    alterAndResynchronize(
        importer,
        "ALTER TABLE items DROP COLUMN weight; ALTER TABLE claims ALTER amount TYPE text");

    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    assertVerified();

    int inheritedClaim = findClaim(bucket -> bucket < 64);
    int copiedClaim = findClaim(bucket -> bucket >= 64);
    executeSql(
        "UPDATE pinlog_test.fence SET closed = false; UPDATE claims SET rank = 4 WHERE id = %d; %s"
            .formatted(copiedClaim, formatUpdate(inheritedClaim, "unfenced")));
    assertThat(verifyImport().mismatches()).hasSize(2);
  }

  @Test
  void rolledBackBucketWithOutdatedColumnsIsCopiedAgain() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(64, _ -> {});
    alterAndResynchronize(importer, "ALTER TABLE claims ADD COLUMN rank int DEFAULT 3");
    startImporter();
    administrator.awaitStatus(ImportStatus::verified);

    administrator.rollBackCutover();
    assertFails(
        ErrorCode.IMPORT_GAP, "columns changed", () -> administrator.cutOverImport(_ -> {}));

    resynchronizeImport();
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    assertThat(readField("" + findClaim(bucket -> bucket < 64), "/tables/claims/0/rank"))
        .endsWith("3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TYPE status RENAME VALUE 'open' TO 'new'",
        "ALTER TABLE claims ALTER status TYPE status USING 'paid'"
      })
  void liveBucketsAreComparedWithoutARewrittenColumnOnceItIsNamed(String ddl) throws Exception {
    executeSql(
        "CREATE TYPE status AS ENUM ('open', 'paid'); ALTER TABLE claims ADD status status; UPDATE claims SET status = 'open'");
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(16, _ -> {});
    alterAndResynchronize(importer, ddl);
    assertFails(ErrorCode.IMPORT_GAP, "verification.excludeColumns", startImporter()::awaitExit);

    writeConfiguration("verification: {excludeColumns: {claims: Status}}");
    resynchronizeImport();
    startImporter();

    assertThat(administrator.cutOverImport(_ -> {}).verified()).isFalse();
    assertVerified();
    executeSql(
        "UPDATE pinlog_test.fence SET closed = false; UPDATE claims SET status = NULL WHERE id = %d; %s"
            .formatted(
                findClaim(bucket -> bucket >= 16),
                formatUpdate(findClaim(bucket -> bucket < 16), "unfenced")));
    assertThat(verifyImport().mismatches()).hasSize(2);
  }

  private void alterAndResynchronize(RunningImporter importer, String ddl) throws Exception {
    importer.stopImporter();
    removeDdlGuard();
    executeSql(ddl);
    resynchronizeImport();
  }
}
