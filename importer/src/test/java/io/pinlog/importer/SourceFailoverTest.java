package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.pinlog.api.Imports;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.Request;
import io.pinlog.client.Futures;
import io.pinlog.importer.cutover.FenceWatchdog;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resynchronizationAfterAFailoverForgetsOnlyThePromotedStandby(boolean hasSlot)
      throws Exception {
    try (LocalPostgres standby = startStandby(hasSlot)) {
      startStreaming().stopImporter();
      ImportRegistry registry = new ImportRegistry(cluster);
      assertThat(registry.getProgress("test").getStandbysList()).hasSize(1);
      registry.updateProgress("test", progress -> progress.addStandbys("second@10.0.0.2"));
      awaitCondition(
          "(SELECT flush_lsn >= pg_current_wal_flush_lsn() FROM pg_stat_replication WHERE application_name = 'replica')");
      try (Connection promoted = standby.openConnection()) {
        executeSql(promoted, "SELECT pg_promote()");
      }
      editConfiguration(server.getJdbcUrl("legacy"), standby.getJdbcUrl("legacy"));

      resynchronizeImport();

      assertThat(registry.getProgress("test").getStandbysList()).containsExactly("second@10.0.0.2");
      RunningImporter importer = startImporter();
      administrator.requestCutover(256);
      awaitWait("standby 'second");
      importer.stopImporter();
    }
  }

  @Test
  void resynchronizationRecordsTheConnectedStandbys() throws Exception {
    startStreaming().stopImporter();
    try (LocalPostgres _ = startStandby(/* hasSlot= */ true)) {
      resynchronizeImport();
    }
    assertThat(new ImportRegistry(cluster).getProgress("test").getStandbysList())
        .containsExactly("replica");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE claims DISABLE TRIGGER ALL",
        "DROP TRIGGER pinlog_test_fence ON claims; DROP TABLE items; CREATE TABLE items (id int PRIMARY KEY, claim_id bigint, note text); INSERT INTO items SELECT id, id, 'initial' FROM generate_series(1, 200) id",
        "CREATE TABLE copy (LIKE claims INCLUDING ALL); INSERT INTO copy TABLE claims; ALTER TABLE claims RENAME TO previous; ALTER TABLE copy RENAME TO claims",
        "DROP SCHEMA pinlog_test CASCADE"
      })
  void lostTriggerIsReportedAndInstalledAgain(String sql) throws Exception {
    RunningImporter importer = startStreaming();
    administrator.requestCutover(256);
    importer.awaitExit();
    executeSql(sql);

    try (FenceWatchdog _ = startWatchdog()) {
      ImportStatus status = administrator.awaitStatus(current -> current.sourceWarning() != null);
      assertThat(status.sourceWarning()).contains("public.claims", "pinlog import resync");
      assertThat(status.lostFenceCount()).isEqualTo(256);
      assertThat(status.verified()).isFalse();
    }
    resynchronizeImport();

    assertSqlState("PL001", () -> executeSql(formatUpdate(7, "unfenced")));
    assertSqlState("PL001", () -> executeSql("DELETE FROM items WHERE id = 8"));
    assertThat(administrator.getStatus().verified()).isTrue();
    assertThat(queryLong("SELECT count(*) FROM pg_publication")).isZero();
    assertThat(queryLong("SELECT count(*) FROM pg_class WHERE relreplident = 'f'")).isZero();
    assertFails(ErrorCode.CONFLICT, "is completed", this::resynchronizeImport);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void descendantClusterClosesTheFencesOfACompletedImport(boolean isWatched) throws Exception {
    RunningImporter importer = startStreaming();
    createSnapshot();
    administrator.requestCutover(256);
    importer.awaitExit();
    cluster.becomeRestoredCluster();
    restoreSnapshot();

    if (isWatched) {
      try (FenceWatchdog _ = startWatchdog()) {
        ImportStatus status =
            administrator.awaitStatus(
                current ->
                    current.lostFenceCount() > 0
                        || String.valueOf(current.sourceWarning()).contains("lacks"));
        assertThat(status.lostFenceCount()).isEqualTo(256);
        awaitCondition(CLOSED_FENCE_COUNT + " = 256");
      }
    } else {
      new ImportRegistry(cluster)
          .updateProgress(
              "test", progress -> progress.clearSourceWatched().setSourceWarning("restored"));
      assertThat(administrator.getStatus().sourceWarning()).isEqualTo("restored");
    }
    resynchronizeImport();

    assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT)).isEqualTo(256);
    assertThat(administrator.getStatus().sourceWatched()).isTrue();
    assertThat(administrator.getStatus().verified()).isTrue();
  }

  /** The primary may have rolled its buckets back after the cut that the promotion has adopted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promotedClusterClosesTheFencesOfAnUnfinishedImport(boolean wasRolledBack) throws Exception {
    RunningImporter importer = startStreaming();
    if (!wasRolledBack) {
      createSnapshot();
    }
    administrator.cutOverBuckets(8, _ -> {});
    importer.stopImporter();
    promoteCluster();
    if (wasRolledBack) {
      executeSql("UPDATE pinlog_test.fence SET closed = false");
    } else {
      restoreSnapshot();
    }

    try (FenceWatchdog _ = startWatchdog()) {
      assertThat(administrator.getStatus().sourceWatched()).isTrue();
      awaitCondition(CLOSED_FENCE_COUNT + " = 8");
      assertThat(administrator.getStatus().lostFenceCount()).isEqualTo(8);
      assertSqlState(
          "PL001", () -> executeSql(formatUpdate(findClaim(index -> index < 8), "late")));
      executeSql(formatUpdate(findClaim(index -> index >= 8), "legacy"));
    }
    if (wasRolledBack) {
      administrator.detachSource();
      assertThat(administrator.getStatus().sourceWatched()).isFalse();
    } else {
      executeSql("DROP SCHEMA pinlog_test CASCADE");
      resynchronizeImport();
      assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT)).isEqualTo(8);
      startImporter();
      assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void promotedClusterReopensTheFencesThatClosedAfterItsCut(int liveCount) throws Exception {
    RunningImporter importer = startStreaming();
    if (liveCount > 0) {
      administrator.cutOverBuckets(liveCount, _ -> {});
    }
    importer.stopImporter();
    String closing = "SELECT pinlog_test.close_fences('{8,9}', '{%1$d,%1$d}')";
    executeSql(closing.formatted(5));
    promoteCluster();

    try (FenceWatchdog _ = startWatchdog()) {
      awaitCondition(CLOSED_FENCE_COUNT + " = " + liveCount);
    }

    executeSql(closing.formatted(6));
    assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT))
        .as("after another attempt of the primary's importer")
        .isEqualTo(liveCount);
    executeSql(formatUpdate(findClaim(index -> index >= 8), "legacy"));
    assertThat(administrator.getStatus().lostFenceCount()).isZero();
  }

  @Test
  void formerPrimaryCannotCloseTheFencesThatAPromotedClusterHasReopened() throws Exception {
    startStreaming();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    executeSql(
        "SELECT pinlog_test.reopen_fences('{8,9}', '{%1$d,%1$d}')"
            .formatted(Fence.Automatic.FINAL_ATTEMPT));
    executeSql("UPDATE pinlog_test.fence SET closed = false WHERE bucket = 10");
    String warning = "a promoted standby has reopened the fences of 2 buckets";

    try (FenceWatchdog _ = startWatchdog()) {
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(
              () -> assertThat(administrator.getStatus().sourceWarning()).contains(warning));
    }

    assertFails(ErrorCode.CONFLICT, warning, this::resynchronizeImport);
    assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT)).isEqualTo(254);
    executeSql("DROP SCHEMA pinlog_test CASCADE");
    resynchronizeImport();
    assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT)).isEqualTo(256);
  }

  @Test
  void rollbackAfterAPromotionReturnsTheBucketsThatWereCutOverSince() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(8, _ -> {});
    importer.stopImporter();
    promoteCluster();
    executeSql("DROP SCHEMA pinlog_test CASCADE");
    resynchronizeImport();
    startImporter();
    administrator.cutOverBuckets(32, _ -> {});

    assertFails(
        ErrorCode.CONFLICT,
        "keeps 8 buckets that a restore or a promotion has completed",
        administrator::rollBackCutover);

    assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT)).isEqualTo(8);
    assertThat(administrator.getStatus().liveBucketCount()).isEqualTo(8);
    executeSql(formatUpdate(findClaim(index -> index >= 8 && index < 32), "legacy"));
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
  }

  @Test
  void resynchronizationRefusesTheRowsOfADeletedStreamBeforeItChangesAnything() throws Exception {
    RunningImporter importer = startStreaming();
    importer.stopImporter();
    administrator.abandonImport();
    String streamId = PREFIX + 7;
    Request.Builder deletion = Request.newBuilder().setSlot(Slots.computeSlot(streamId));
    deletion
        .getStoreCommandBuilder()
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .addTargetsBuilder()
        .setStreamId(streamId)
        .setRecordCount(1);
    cluster.execute(deletion.build()).join();

    assertFails(ErrorCode.STREAM_DELETED, streamId, this::resynchronizeImport);

    assertThat(administrator.getStatus().phase()).isEqualTo(ImportStatus.Phase.ABANDONED);
    assertThat(queryLong("SELECT count(*) FROM pg_namespace WHERE nspname = 'pinlog_test'"))
        .isZero();
    executeSql("DELETE FROM claims WHERE id = 7; DELETE FROM items WHERE claim_id = 7");
    resynchronizeImport();
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
  }

  /** Ends the import as a promotion does: it completes the live buckets and abandons the others. */
  private void promoteCluster() {
    ImportRegistry registry = new ImportRegistry(cluster);
    BucketClient buckets =
        new BucketClient(
            SystemImportEnvironment.INSTANCE,
            cluster,
            registry.getDefinition("test").getNamespace(),
            registry.getProgress("test").getImporterEpoch());
    for (BucketState state : buckets.listBuckets()) {
      ImportCommand.Builder command =
          Imports.isLive(state.getPhase())
              ? ImportCommand.newBuilder().setComplete(Empty.getDefaultInstance())
              : ImportCommand.newBuilder().setAbandonGeneration(0);
      buckets.sendCommand(state.getBucket(), command).join();
    }
    registry.updateProgress(
        "test", progress -> progress.setPhase(ImportPhase.IMPORT_PHASE_ABANDONED));
    cluster.becomeRestoredCluster();
  }

  @Test
  void nodesReopenTheFencesThatARestoreHasClosed() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(8, _ -> {});
    importer.stopImporter();
    createSnapshot();
    administrator.rollBackCutover();
    restoreSnapshot();
    assertThat(queryLong("SELECT " + CLOSED_FENCE_COUNT)).isEqualTo(8);

    try (FenceWatchdog _ = startWatchdog()) {
      awaitCondition(CLOSED_FENCE_COUNT + " = 0");
    }
  }

  /** Pauses the command before each of its statements that remove or install something. */
  @ParameterizedTest
  @CsvSource({"abandon, removeFeed", "abandon, removeFence", "resync, removeFeed"})
  void pausedCommandLeavesTheNextGenerationUnchanged(String command, String method)
      throws Exception {
    startStreaming().stopImporter();
    CompletableFuture<Boolean> paused = new CompletableFuture<>();
    CompletableFuture<Boolean> resumed = new CompletableFuture<>();
    ImportEnvironment environment =
        createPausingEnvironment(
            method,
            () -> {
              paused.complete(true);
              resumed.join();
            });
    ImportPlanner planner = new ImportPlanner(environment, cluster, readConfiguration());
    CompletableFuture<Void> stale =
        CompletableFuture.runAsync(
            command.equals("abandon")
                ? new ImportAdministrator(environment, cluster, "test")::abandonImport
                : planner::resynchronizeImport,
            Thread::startVirtualThread);
    paused.get();
    resynchronizeImport();
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(4, _ -> {});

    resumed.complete(true);

    assertFails(ErrorCode.CONFLICT, "expected generation 0", () -> Futures.await(stale));
    int claim = findClaim(bucket -> bucket < 4);
    assertSqlState("PL001", () -> executeSql(formatUpdate(claim, "unfenced")));
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
    importer.awaitExit();
  }

  private static ImportEnvironment createPausingEnvironment(String sourceMethod, Runnable pause) {
    return Reflection.newProxy(
        ImportEnvironment.class,
        (_, factory, factoryArguments) -> {
          Object result = invokeMethod(factory, SystemImportEnvironment.INSTANCE, factoryArguments);
          return result instanceof ChangeSource source
              ? Reflection.newProxy(
                  ChangeSource.class,
                  (_, method, arguments) -> {
                    if (method.getName().equals(sourceMethod)) {
                      pause.run();
                    }
                    return invokeMethod(method, source, arguments);
                  })
              : result;
        });
  }

  private static Object invokeMethod(Method method, Object target, Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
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
      // No table takes writes, so only a false report of the rollback could count a lost fence.
      executeSql("DROP SCHEMA pinlog_test CASCADE; DROP TABLE claims, items");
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
