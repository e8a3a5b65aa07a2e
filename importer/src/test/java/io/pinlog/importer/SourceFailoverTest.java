package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.cutover.FenceWatchdog;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A live bucket's fence survives the source's failover, and is closed again after its restore. */
final class SourceFailoverTest extends PostgresTestBase {
  private static final String CLOSED_FENCE_COUNT =
      "(SELECT count(*) FROM pinlog_test.fence WHERE closed)";

  @AfterEach
  void removeStandbys() throws SQLException {
    setSystemSetting("synchronous_standby_names", "");
    awaitCondition(
        "NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_type = 'physical' AND active)");
    executeSql(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'physical'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cutoverWaitsForADisconnectedStandbyWhosePromotionKeepsTheFence(boolean hasSlot)
      throws Exception {
    try (LocalPostgres standby = startStandby(hasSlot)) {
      RunningImporter importer = startStreaming();
      standby.crashServer();
      importer.stopImporter();
      importer = startImporter();
      administrator.requestCutover(256);
      awaitWait("standby 'replica");
      assertThat(queryLong("SELECT max(attempt) FROM pinlog_test.last_attempt")).isZero();

      standby.startServer();
      importer.awaitExit();
      try (Connection promoted =
          DriverManager.getConnection(standby.getJdbcUrl("legacy"), LocalPostgres.USER, "")) {
        executeSql(promoted, "SELECT pg_promote()");
        for (int id : List.of(findClaim(bucket -> bucket < 8), findClaim(bucket -> bucket > 247))) {
          assertSqlState("PL001", () -> executeSql(promoted, formatUpdate(id, "unfenced")));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void importerOfAnEarlierReleaseIsAskedForNoFurtherBucket(int liveBucketCount) throws Exception {
    RunningImporter importer = startStreaming();
    if (liveBucketCount > 0) {
      administrator.cutOverBuckets(liveBucketCount, _ -> {});
    }
    importer.stopImporter();
    // A takeover by release 0.3.0 raises importer_epoch, but not trial_owner_epoch.
    ImportRegistry registry = new ImportRegistry(cluster);
    registry.updateProgress(
        "test", progress -> progress.setImporterEpoch(progress.getImporterEpoch() + 1));

    assertFails(ErrorCode.CONFLICT, "an earlier release", () -> administrator.requestCutover(256));
    assertThat(registry.getProgress("test").getCutoverBucketCount()).isEqualTo(liveBucketCount);

    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
  }

  @Test
  void standbyIsAwaitedAfterItsSlotIsDroppedAndTheImportIsResynchronized() throws Exception {
    try (LocalPostgres standby = startStandby(/* hasSlot= */ true)) {
      RunningImporter importer = startStreaming();
      standby.crashServer();
      importer.stopImporter();
      awaitCondition(
          "NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = 'replica' AND active)");
      executeSql("SELECT pg_drop_replication_slot('replica')");
      resynchronizeImport();
      startImporter();

      administrator.requestCutover(256);

      awaitWait("standby 'replica");
      assertThat(administrator.getStatus().liveBucketCount()).isZero();
    }
  }

  @Test
  void fenceReopensIfAStandbyStallsAfterTheCheckBeforeIt() throws Exception {
    try (LocalPostgres standby = startStandby(/* hasSlot= */ true)) {
      RunningImporter importer = startStreaming();
      ProcessHandle receiver = findWalReceiver(standby);
      CompletableFuture<Boolean> stalled = new CompletableFuture<>();
      cluster.commandInterceptor =
          command -> {
            if (command.hasArm() && stalled.complete(true)) {
              Processes.sendSignal(receiver, "STOP");
            }
          };
      try {
        administrator.requestCutover(256);
        stalled.get();
        awaitWait("it lags");
        awaitCondition(CLOSED_FENCE_COUNT + " = 0");
        assertThat(administrator.getStatus().liveBucketCount()).isZero();
        executeSql("UPDATE claims SET amount = 1");
      } finally {
        Processes.sendSignal(receiver, "CONT");
      }
      importer.awaitExit();
      assertVerified();
    }
  }

  @Test
  void standbyWithoutASlotNeedsARoleThatSeesItsPosition() throws Exception {
    executeSql(
        "CREATE ROLE unprivileged LOGIN REPLICATION; GRANT CREATE ON DATABASE legacy TO unprivileged;"
            + "ALTER TABLE claims OWNER TO unprivileged; ALTER TABLE items OWNER TO unprivileged");
    editConfiguration("user: " + LocalPostgres.USER, "user: unprivileged");
    try (LocalPostgres _ = startStandby(/* hasSlot= */ false)) {
      RunningImporter importer = startStreaming();
      administrator.requestCutover(256);
      awaitWait("pg_read_all_stats");
      executeSql("GRANT pg_read_all_stats TO unprivileged");
      importer.awaitExit();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"* | *", "ANY 1 (\"East\", west) | East', 'west"})
  void absentSynchronousStandbyIsNamedAndDelaysOnlyTheCutover(String setting, String names)
      throws Exception {
    setSystemSetting("synchronous_standby_names", setting);
    RunningImporter importer = startStreaming();
    administrator.requestCutover(256);
    awaitWait("standby '" + names.replaceFirst("'.*", "") + "'");
    executeSql("UPDATE claims SET amount = 1");
    assertThat(
            administrator
                .awaitStatus(status -> status.appliedChangeCount() == 200)
                .liveBucketCount())
        .isZero();
    assertThat(queryLong("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        .isZero();

    importer.stopImporter();
    editConfiguration("type: postgres", "type: postgres, ignoreStandbys: ['" + names + "']");
    startImporter().awaitExit();
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 256})
  void nodesCloseTheFencesThatARestoreHasOpened(int liveBucketCount) throws Exception {
    try (FenceWatchdog _ = startWatchdog()) {
      RunningImporter importer = startStreaming();
      createSnapshot();
      administrator.cutOverBuckets(liveBucketCount, _ -> {});
      importer.stopImporter();
      assertThat(administrator.getStatus().lostFenceCount()).isZero();

      restoreSnapshot();
      awaitCondition(CLOSED_FENCE_COUNT + " = " + liveBucketCount);
      assertThat(administrator.getStatus().lostFenceCount()).isEqualTo(liveBucketCount);
      assertThat(administrator.getStatus().verified()).isFalse();

      resynchronizeImport();
      startImporter();
      assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    }
  }

  @Test
  void schemaWithoutItsCommentIsNotTakenForAnAbsentOne() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.requestCutover(256);
    importer.awaitExit();
    executeSql(
        "COMMENT ON SCHEMA pinlog_test IS NULL; UPDATE pinlog_test.fence SET closed = false");
    assertFails(ErrorCode.CONFLICT, "run COMMENT ON SCHEMA", () -> startImporter().awaitExit());
  }

  @Test
  void slotThatAPausedStartCreatesAfterTheCompletionIsDropped() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.requestCutover(256);
    importer.awaitExit();
    // The paused process had installed the publication, which the completion has dropped since.
    executeSql("SELECT pg_create_logical_replication_slot('pinlog_test', 'pgoutput')");

    startImporter().awaitExit();

    assertThat(
            queryLong("SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'pinlog_test'"))
        .isZero();
  }

  @Test
  void writeBeforeTheNodesCloseALostFenceIsReported() throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    administrator.requestCutover(256);
    importer.awaitExit();
    restoreSnapshot();
    executeSql(formatUpdate(7, "unfenced"));

    try (FenceWatchdog _ = startWatchdog()) {
      awaitCondition(CLOSED_FENCE_COUNT + " = 256");
    }

    assertFails(ErrorCode.IMPORT_GAP, PREFIX + "7:", this::resynchronizeImport);
    assertThat(administrator.getStatus().formatSummary()).contains("unverified", "lost 256 fences");
  }

  @Test
  void overlappingTransactionsDoNotKeepALostFenceOpen() throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    administrator.requestCutover(256);
    importer.awaitExit();
    restoreSnapshot();
    // These take the bucket's lock as a write does, but no row lock, so they overlap.
    String sql = "SELECT pinlog_test.check_fence('" + PREFIX + "7'); SELECT pg_sleep(1.2)";
    try (ScheduledExecutorService writers = Executors.newScheduledThreadPool(4)) {
      for (int index = 0; index < 4; index++) {
        Connection connection = openSession("SELECT 1");
        var _ =
            writers.scheduleWithFixedDelay(
                () -> {
                  var _ = catchThrowable(() -> executeSql(connection, sql));
                },
                300L * index,
                1,
                TimeUnit.MILLISECONDS);
      }
      awaitCondition("(SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep') > 2");

      try (FenceWatchdog _ = startWatchdog()) {
        await()
            .atMost(Duration.ofSeconds(40))
            .until(() -> queryLong("SELECT " + CLOSED_FENCE_COUNT) == 256);
      }
    }
  }

  @Test
  void nodesReportAMissingFenceUntilTheSourceIsDetached() throws Exception {
    try (FenceWatchdog _ = startWatchdog()) {
      RunningImporter importer = startStreaming();
      assertFails(ErrorCode.CONFLICT, "is not completed", administrator::detachSource);
      administrator.cutOverBuckets(4, _ -> {});
      administrator.rollBackCutover();
      administrator.requestCutover(256);
      importer.awaitExit();
      executeSql("DROP SCHEMA pinlog_test CASCADE");
      ImportStatus status =
          administrator.awaitStatus(
              current -> String.valueOf(current.sourceWarning()).contains("lacks"));
      assertThat(status.lostFenceCount()).isZero();

      administrator.detachSource();

      assertThat(administrator.getStatus().sourceWarning()).isNull();
      AtomicLong requestCount = new AtomicLong();
      cluster.responseInterceptor = _ -> requestCount.incrementAndGet();
      await()
          .forever()
          .pollInterval(Duration.ofSeconds(3))
          .until(() -> requestCount.getAndSet(0) == 0);
    }
  }

  private FenceWatchdog startWatchdog() {
    return FenceWatchdog.start(cluster, cluster::getClusterId, cluster::getLedGroups);
  }

  private void awaitWait(String text) throws InterruptedException {
    ImportStatus status =
        administrator.awaitStatus(
            current ->
                current.liveBucketCount() > 0
                    || String.valueOf(current.waitingFor()).contains(text));
    assertThat(status.liveBucketCount()).isZero();
  }

  private LocalPostgres startStandby(boolean hasSlot) throws IOException, SQLException {
    LocalPostgres standby =
        LocalPostgres.start(
            Path.of(System.getProperty("java.io.tmpdir")),
            List.of(),
            created -> {
              created.initializeStandby(server, "replica");
              if (!hasSlot) {
                Files.writeString(
                    created.getDataDirectory().resolve("postgresql.auto.conf"),
                    "primary_slot_name = ''\n",
                    StandardOpenOption.APPEND);
              }
            });
    if (!hasSlot) {
      // The standby must find its WAL after an outage.
      setSystemSetting("wal_keep_size", "256");
      executeSql("SELECT pg_drop_replication_slot('replica')");
    }
    awaitCondition(
        "EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'replica' AND state = 'streaming')");
    return standby;
  }

  private static ProcessHandle findWalReceiver(LocalPostgres standby) throws SQLException {
    try (Connection connection = standby.openConnection();
        Statement statement = connection.createStatement()) {
      ResultSet result = statement.executeQuery("SELECT pid FROM pg_stat_wal_receiver");
      result.next();
      return ProcessHandle.of(result.getLong(1)).orElseThrow();
    }
  }
}
