package io.pinlog.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The import relies only on durable state of the source, and leaves its durability as it was. */
final class PostgresDurabilityTest extends PostgresTestBase {
  private static final String COMMIT_WAITS =
      "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')";

  private static final String QUERY_START_MICROS =
      "(extract(epoch FROM query_start) * 1000000)::bigint";
  private static final String CLOSED_FENCE_COUNT =
      "SELECT count(*) FROM pinlog_test.fence WHERE closed";
  private static final String LOSE_REOPENING =
      "UPDATE pinlog_test.fence SET closed = true WHERE bucket IN (SELECT bucket FROM pinlog_test.last_attempt WHERE attempt > 0)";

  private final ImportRegistry registry = new ImportRegistry(cluster);

  @Test
  void chunkSnapshotSurvivesACrash() throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    ProcessHandle walWriter =
        ProcessHandle.of(
                queryLong("SELECT pid FROM pg_stat_activity WHERE backend_type = 'walwriter'"))
            .orElseThrow();
    Processes.sendSignal(walWriter, "STOP");
    executeSql(("BEGIN; " + formatUpdate(2, "rolled back") + " ROLLBACK;").repeat(5));
    executeSql("SET synchronous_commit = off; " + formatUpdate(1, "asynchronous"));
    TransactionSnapshot snapshot;
    try (ChangeSource source = ChangeSources.createSource(readConfiguration().mapping())) {
      snapshot =
          source
              .openChunkReader(registry.getDefinition("test"))
              .readChunk(0, 0, (_, _) -> {})
              .orElseThrow()
              .snapshot();
    }
    // The pending SIGQUIT ends the WAL writer before it can flush.
    Processes.sendSignal(walWriter, "QUIT");
    Processes.sendSignal(walWriter, "CONT");
    server.crashServer();
    server.startServer();

    long nextTransactionId = queryLong("SELECT pg_current_xact_id()::text::bigint");
    assertThat(Imports.containsTransaction(snapshot, nextTransactionId)).isFalse();
    assertThat(queryLong("SELECT count(*) FROM claims WHERE note = 'asynchronous'")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredServerStopsTheImport(boolean reusesLsns) throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    writeWalSegments(1);
    executeSql(formatUpdate(1, "lost"));
    awaitCheckpoint();
    importer.stopImporter();
    restoreSnapshot();
    executeSql(formatUpdate(2, "after restore"));
    writeWalSegments(reusesLsns ? 3 : 0);

    assertFails(ErrorCode.IMPORT_GAP, "restored to an earlier state", startImporter()::awaitExit);
    assertFails(ErrorCode.IMPORT_GAP, "restored to an earlier state", startImporter()::awaitExit);
    resynchronizeImport();
    startStreaming();
    assertVerified();
  }

  @Test
  void restoreThatLosesOnlyCopiedRowsStopsTheImport() throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    executeSql(formatUpdate(1, "holds the checkpoint back"));
    refuseCommands(true);
    RunningImporter importer = startImporter();
    awaitCondition("(SELECT lsn > 0 FROM pinlog_test.high_water_mark)");
    createSnapshot();
    executeSql(formatUpdate(2, "lost"));
    refuseCommands(false);
    administrator.awaitStatus(status -> status.copyPercent() == 100);
    importer.stopImporter();
    restoreSnapshot();
    executeSql(("BEGIN; " + formatUpdate(3, "reuses an ID") + " COMMIT;").repeat(2_000));
    cluster.commandInterceptor = _ -> {};

    assertFails(ErrorCode.IMPORT_GAP, "to reach transaction ID", startImporter()::awaitExit);
  }

  @Test
  void restoreThatLosesOnlyAChangeAboveTheCheckpointStopsTheImport() throws Exception {
    RunningImporter importer = startStreaming();
    cluster.commandInterceptor =
        command -> {
          if (command.hasAppendFeed() && command.getBucket() < 128) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure");
          }
        };
    executeSql(formatUpdate(findClaim(bucket -> bucket < 128), "holds the checkpoint back"));
    awaitCondition("(SELECT lsn FROM pinlog_test.high_water_mark) >= " + readWalLsn());
    createSnapshot();
    executeSql(formatUpdate(findClaim(bucket -> bucket >= 128), "lost"));
    administrator.awaitStatus(status -> status.appliedChangeCount() == 1);
    importer.stopImporter();
    restoreSnapshot();
    writeWalSegments(2);
    cluster.commandInterceptor = _ -> {};

    assertFails(ErrorCode.IMPORT_GAP, "the feed has changed", startImporter()::awaitExit);
  }

  @Test
  void importWithoutTrackingTablesResumes() throws Exception {
    startStreaming().stopImporter();
    executeSql(
        "DROP TABLE pinlog_test.high_water_mark, pinlog_test.definition; DROP FUNCTION pinlog_test.find_changed_definition");
    registry.updateProgress("test", progress -> progress.clearCheckpointChecksum());
    executeSql(formatUpdate(1, "after upgrade"));
    startImporter();
    administrator.cutOverImport(_ -> {});
    assertThat(readField("1", "/after/note")).containsExactly("", "after upgrade");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importerIsNeverASynchronousStandby(boolean setBeforeFeed) throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      try {
        setSystemSetting("synchronous_standby_names", setBeforeFeed ? "*" : "");
        startStreaming();
        awaitCheckpoint();
        setSystemSetting("synchronous_standby_names", "*");
        Connection writer = openSession("CHECKPOINT; SET synchronous_commit = on");
        Future<?> commit =
            thread.submit(() -> writer.createStatement().execute(formatUpdate(1, "waiting")));
        awaitCondition(COMMIT_WAITS);
        long commitLsn = readWalLsn();
        writeWalSegments(17);
        awaitCondition(
            "(SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots) > " + commitLsn);
        executeSql(formatUpdate(2, "after advance"));
        awaitCheckpoint();
        assertThat(commit).isNotDone();
      } finally {
        setSystemSetting("synchronous_standby_names", "");
      }
    }
    assertThat(readField("1", "/after/note")).containsExactly("", "waiting");
    assertThat(readField("2", "/after/note")).containsExactly("", "after advance");
  }

  @Test
  void rollbackSucceedsOnlyOnceTheStandbysHaveIt() throws Exception {
    startStreaming();
    administrator.requestCutover(4);
    administrator.awaitStatus(status -> status.liveBucketCount() == 4);
    try {
      setSystemSetting("synchronous_standby_names", "absent");
      executeSql("CHECKPOINT");
      assertFails(ErrorCode.UNAVAILABLE, "synchronous standby", administrator::rollBackCutover);
      assertThat(queryLong(CLOSED_FENCE_COUNT)).isZero();
    } finally {
      setSystemSetting("synchronous_standby_names", "");
    }
    executeSql(LOSE_REOPENING);

    administrator.rollBackCutover();

    assertThat(queryLong(CLOSED_FENCE_COUNT)).isZero();
  }

  @Test
  void importerReopensTheFencesThatARestoreHasClosed() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.requestCutover(4);
    administrator.awaitStatus(status -> status.liveBucketCount() == 4);
    createSnapshot();
    administrator.rollBackCutover();
    writeWalSegments(1);
    executeSql(formatUpdate(1, "lost"));
    awaitCheckpoint();
    importer.stopImporter();
    restoreSnapshot();
    assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(4);

    assertFails(ErrorCode.IMPORT_GAP, "restored to an earlier state", startImporter()::awaitExit);

    assertThat(queryLong(CLOSED_FENCE_COUNT)).isZero();
  }

  @Test
  void importerWaitsForAPromotionAndReopensTheFences() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(4, _ -> {});
    administrator.rollBackCutover();
    importer.stopImporter();
    executeSql(LOSE_REOPENING);
    server.crashServer();
    Files.createFile(server.getDataDirectory().resolve("standby.signal"))
        .toFile()
        .setWritable(true, false);
    server.startServer();
    try {
      importer = startImporter();
      administrator.awaitStatus(
          status -> String.valueOf(status.waitingFor()).contains("found a standby"));
      assertThat(checkImport().errors()).contains("Expected a primary server, found a standby");
    } finally {
      executeSql("SELECT pg_promote()");
    }

    assertFails(ErrorCode.IMPORT_GAP, "expected the server with", importer::awaitExit);
    assertThat(queryLong(CLOSED_FENCE_COUNT)).isZero();
  }

  @Test
  void partlyRefusedRollbackWaitsForTheStandbys() throws Exception {
    startStreaming();
    administrator.cutOverBuckets(4, _ -> {});
    cluster.commandInterceptor =
        command -> {
          if (command.hasRollback() && command.getBucket() == 0) {
            throw new PinlogException(ErrorCode.CONFLICT, "Injected refusal");
          }
        };
    try {
      setSystemSetting("synchronous_standby_names", "absent");
      executeSql("CHECKPOINT");
      assertFails(ErrorCode.CONFLICT, "no synchronous standby", administrator::rollBackCutover);
    } finally {
      setSystemSetting("synchronous_standby_names", "");
    }
    executeSql(LOSE_REOPENING);
    cluster.commandInterceptor =
        command -> {
          if (command.hasCheckRollback() && command.getBucket() == 0) {
            throw new PinlogException(ErrorCode.CONFLICT, "Injected refusal");
          }
        };

    assertFails(ErrorCode.CONFLICT, "Injected refusal", administrator::rollBackCutover);

    assertThat(queryLong(CLOSED_FENCE_COUNT)).isOne();
  }

  @Test
  void cancelledWaitForAStandbyIsRepeated() throws Exception {
    startStreaming();
    administrator.cutOverBuckets(1, _ -> {});
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      try {
        setSystemSetting("synchronous_standby_names", "absent");
        executeSql("CHECKPOINT");
        Future<?> rollback = thread.submit(administrator::rollBackCutover);
        awaitCondition(COMMIT_WAITS);
        long startMicros =
            queryLong(
                "SELECT "
                    + QUERY_START_MICROS
                    + " FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        executeSql(
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
        awaitCondition(
            "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND %s > %d)"
                .formatted(QUERY_START_MICROS, startMicros));
        assertThat(rollback).isNotDone();
      } finally {
        setSystemSetting("synchronous_standby_names", "");
      }
    }
  }

  @Test
  void writeThatALostFenceAdmittedStopsTheImport() throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    administrator.cutOverBuckets(64, _ -> {});
    importer.stopImporter();
    restoreSnapshot();
    int liveClaim = findClaim(bucket -> bucket < 64);
    executeSql(formatUpdate(liveClaim, "unfenced"));
    resynchronizeImport();

    startImporter();
    assertFails(
        ErrorCode.IMPORT_GAP, PREFIX + liveClaim + ":", () -> administrator.cutOverImport(_ -> {}));
    assertThat(administrator.getStatus().verified()).isFalse();

    administrator.rollBackCutover();
    resynchronizeImport();
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    assertThat(readField("" + liveClaim, "/tables/claims/0/note")).endsWith("unfenced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completedImportClosesTheFencesThatARestoreHasOpened(boolean usesResync) throws Exception {
    ThrowingCallable restoreFences = () -> repairSource(usesResync);
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(4, _ -> {});
    createSnapshot();
    administrator.requestCutover(256);
    importer.awaitExit();

    restoreSnapshot();
    createSnapshot();
    assertThatCode(restoreFences).doesNotThrowAnyException();
    assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(256);
    assertThat(queryLong("SELECT count(*) FROM pg_replication_slots")).isZero();
    assertThat(queryLong("SELECT count(*) FROM pg_class WHERE relreplident = 'f'")).isZero();

    restoreSnapshot();
    createSnapshot();
    int unfencedClaim = findClaim(bucket -> bucket >= 4);
    executeSql(formatUpdate(unfencedClaim, "unfenced"));
    assertFails(ErrorCode.IMPORT_GAP, PREFIX + unfencedClaim + ":", restoreFences);
    assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(256);

    restoreSnapshot();
    executeSql("COMMENT ON SCHEMA pinlog_test IS 'another cluster'");
    assertFails(ErrorCode.CONFLICT, "is completed", this::resynchronizeImport);
    startImporter().awaitExit();
    assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(4);

    executeSql("DROP SCHEMA pinlog_test CASCADE");
    startImporter().awaitExit();
    assertThat(queryLong("SELECT count(to_regnamespace('pinlog_test'))")).isZero();
    resynchronizeImport();
    assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(256);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completedImportFencesAndComparesADumpOnAnotherServer(boolean usesResync) throws Exception {
    executeSql("CREATE TYPE status AS ENUM ('open'); ALTER TABLE claims ADD status status");
    // The other server's transaction IDs stay below that of the imported update.
    executeSql("BEGIN; SELECT pg_current_xact_id(); COMMIT;".repeat(1000));
    RunningImporter importer = startStreaming();
    executeSql(formatUpdate(1, "imported"));
    String dumpFile = directory.resolve("dump").toString();
    runClientProgram(server, "pg_dump", "--format=custom", "--file=" + dumpFile);
    administrator.requestCutover(256);
    importer.awaitExit();

    LocalPostgres original = server;
    try (LocalPostgres restored = LocalPostgres.start(Map.of("fsync", "off"));
        Connection connection = restored.openConnection()) {
      server = restored;
      executeSql(connection, "CREATE DATABASE legacy");
      editConfiguration(original.getJdbcUrl("legacy"), restored.getJdbcUrl("legacy"));
      assertFails(ErrorCode.IMPORT_GAP, "was replaced", this::startImporter);

      runClientProgram(restored, "pg_restore", dumpFile);
      executeSql(formatUpdate(2, "unfenced"));
      assertFails(ErrorCode.IMPORT_GAP, "finds 1 mismatches", () -> repairSource(usesResync));
      assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(256);
      assertThat(verifyImport().mismatches()).singleElement().asString().contains(PREFIX + "2:");
    } finally {
      server = original;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completedImportRepeatsALostCleanupAlthoughNoFenceIsOpen(boolean usesResync)
      throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    administrator.requestCutover(256);
    importer.awaitExit();
    restoreSnapshot();
    executeSql("UPDATE pinlog_test.fence SET closed = true");

    repairSource(usesResync);
    assertThat(queryLong("SELECT count(*) FROM pg_publication")).isZero();
    assertThat(queryLong("SELECT count(*) FROM pg_event_trigger")).isZero();
    assertThat(queryLong("SELECT count(*) FROM pg_replication_slots")).isZero();
    assertThat(queryLong("SELECT count(*) FROM pg_class WHERE relreplident = 'f'")).isZero();
    assertFails(ErrorCode.CONFLICT, "is completed", this::resynchronizeImport);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDuringTheCleanupIsCompared(boolean usesResync) throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    stopDuringCleanup(importer);
    restoreSnapshot();
    executeSql(formatUpdate(1, "unfenced"));

    assertFails(ErrorCode.IMPORT_GAP, PREFIX + "1:", () -> repairSource(usesResync));

    assertThat(queryLong(CLOSED_FENCE_COUNT)).isEqualTo(256);
    assertThat(administrator.getStatus().lostFenceCount()).isPositive();
  }

  @Test
  void resynchronizationDuringTheCleanupCompletesTheImport() throws Exception {
    stopDuringCleanup(startStreaming());

    resynchronizeImport();

    assertThat(administrator.getStatus().phase()).isEqualTo(ImportStatus.Phase.COMPLETED);
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  /** The buckets complete after the resynchronization has read their phases. */
  @Test
  void resynchronizationThatTheCompletionOvertakesIsCompared() throws Exception {
    stopDuringCleanup(startStreaming());
    executeSql("UPDATE pinlog_test.fence SET closed = false");
    executeSql(formatUpdate(1, "unfenced"));
    executeSql("UPDATE pinlog_test.fence SET closed = true");
    registry.updateProgress(
        "test", progress -> progress.clearCopiedChunkCount().clearLostFenceCount());

    assertFails(ErrorCode.IMPORT_GAP, PREFIX + "1:", () -> startImporter().awaitExit());
  }

  @Test
  void loginThatSetsARoleTakesTheSlotFromAnotherImporter() throws Exception {
    useLoginThatSetsARole("feed");
    startStreaming();
    awaitCondition("EXISTS (SELECT FROM pg_replication_slots WHERE active)");

    resynchronizeImport();

    startStreaming();
    assertVerified();
  }

  /** The owner's role has no privilege over the sessions of the login. */
  private void useLoginThatSetsARole(String name) throws Exception {
    executeSql(
        """
        CREATE ROLE NAME_owner REPLICATION; GRANT CREATE ON DATABASE legacy TO NAME_owner;
        ALTER TABLE claims OWNER TO NAME_owner; ALTER TABLE items OWNER TO NAME_owner;
        CREATE ROLE NAME_login LOGIN REPLICATION IN ROLE NAME_owner;
        ALTER ROLE NAME_login SET role = NAME_owner
        """
            .replace("NAME", name));
    editConfiguration("user: " + LocalPostgres.USER, "user: " + name + "_login");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resynchronizationEndsTheTransactionOfAPausedReader(boolean setsRole) throws Exception {
    if (setsRole) {
      useLoginThatSetsARole("copy");
    }
    Importer.acquireImport(cluster, readConfiguration());
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    Connection unrelated = openSession("BEGIN; SELECT FROM pg_class");
    try (ExecutorService threads = Executors.newSingleThreadExecutor();
        ChangeSource source = ChangeSources.createSource(readConfiguration().mapping())) {
      Future<?> read =
          threads.submit(
              () ->
                  source
                      .openChunkReader(registry.getDefinition("test"))
                      .readChunk(
                          0,
                          0,
                          (_, _) -> {
                            paused.complete(true);
                            resumed.join();
                          }));
      paused.get();
      try {
        resynchronizeImport();
      } finally {
        resumed.complete(true);
      }
      assertThatThrownBy(read::get)
          .cause()
          .isInstanceOfSatisfying(
              PinlogException.class, error -> assertThat(error.isRetryable()).isTrue());
    }
    executeSql(unrelated, "COMMIT");
  }

  /** Stops the importer after every bucket has completed, and before the import has. */
  private void stopDuringCleanup(RunningImporter importer) {
    cluster.commandInterceptor =
        command -> {
          if (command.hasDeleteFingerprints()) {
            throw new PinlogException(ErrorCode.INVALID_ARGUMENT, "Injected failure");
          }
        };
    administrator.requestCutover(256);
    assertFails(ErrorCode.INVALID_ARGUMENT, "Injected failure", importer::awaitExit);
    cluster.commandInterceptor = _ -> {};
  }

  private void repairSource(boolean usesResync) throws IOException {
    if (usesResync) {
      resynchronizeImport();
    } else {
      startImporter().awaitExit();
    }
  }

  private static void runClientProgram(LocalPostgres target, String program, String... arguments)
      throws Exception {
    List<String> command = new ArrayList<>();
    try (Connection connection = target.openConnection();
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery("SELECT setting FROM pg_config WHERE name = 'BINDIR'")) {
      result.next();
      command.add(result.getString(1) + "/" + program);
    }
    command.add("--username=" + LocalPostgres.USER);
    command.add("--dbname=" + target.getJdbcUrl("legacy").substring("jdbc:".length()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  /** Makes the partitions refuse the feed, and also the copy if {@code refusesCopy}. */
  private void refuseCommands(boolean refusesCopy) {
    cluster.commandInterceptor =
        command -> {
          if (command.hasAppendFeed() || (refusesCopy && command.hasOpenSlice())) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure");
          }
        };
  }

  private void writeWalSegments(int segmentCount) throws SQLException {
    executeSql(
        "SELECT pg_logical_emit_message(false, 'other', ''::text), pg_switch_wal() FROM generate_series(1, "
            + segmentCount
            + ")");
  }

  private long readWalLsn() throws SQLException {
    return queryLong("SELECT pg_current_wal_lsn() - '0/0'");
  }

  private void awaitCheckpoint() throws SQLException {
    long lsn = readWalLsn();
    await().forever().until(() -> registry.getProgress("test").getCheckpoint() >= lsn);
  }
}
