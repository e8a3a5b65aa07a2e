package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import java.io.StringReader;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The feed delivers every change once, or stops with an error. */
final class PostgresFeedTest extends PostgresTestBase {
  @Test
  void interleavedTransactionsAndRowsThatShareAnLsnSurviveARestart() throws Exception {
    RunningImporter importer = startStreaming();
    Connection earlier = openSession("BEGIN; " + formatUpdate(1, "second"));
    executeSql("UPDATE items SET note = 'first' WHERE id = 1");
    assertVerified();
    importer.stopImporter();
    earlier
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY items FROM STDIN", new StringReader("301\t1\ta\n302\t1\tb\n303\t1\tc\n"));
    executeSql(earlier, "SAVEPOINT s; " + formatUpdate(1, "undone") + " ROLLBACK TO s; COMMIT");
    startImporter();
    assertVerified();
    assertThat(readField("1", "/after/note")).containsExactly("", "first", "second", "a", "b", "c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitThatIsInTheFeedBeforeItIsVisibleIsNotLost(boolean feedFirst) throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    CountDownLatch changeApplied = new CountDownLatch(1);
    cluster.responseInterceptor =
        request -> {
          if (request.getImportCommand().hasAppendFeed()) {
            changeApplied.countDown();
          }
        };
    cluster.commandInterceptor =
        command -> {
          if (feedFirst && command.hasOpenSlice()) {
            assertDoesNotThrow(() -> changeApplied.await());
          } else if (!feedFirst && command.hasAppendFeed()) {
            throw new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure");
          }
        };
    // The commit is flushed, but stays invisible while it waits for a standby that does not exist.
    setSystemSetting("synchronous_standby_names", "absent");
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      try {
        Connection writer = openSession("CHECKPOINT; SET synchronous_commit = on");
        thread.submit(() -> writer.createStatement().execute(formatUpdate(1, "invisible")));
        await()
            .forever()
            .until(
                () ->
                    queryLong("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                        == 1);
        if (feedFirst) {
          // The slice has discarded the change, so its copy must wait until the change is visible.
          startImporter();
          administrator.awaitStatus(
              status ->
                  String.valueOf(status.waitingFor()).contains("end of a source transaction"));
        } else {
          startStreaming();
          cluster.commandInterceptor = _ -> {};
          administrator.awaitStatus(status -> status.appliedChangeCount() == 1);
        }
        assertThat(queryLong("SELECT count(*) FROM claims WHERE note = 'invisible'")).isZero();
      } finally {
        setSystemSetting("synchronous_standby_names", "");
      }
    }
    assertVerified();
    assertThat(readField("1", feedFirst ? "/tables/claims/0/note" : "/after/note"))
        .isEqualTo(feedFirst ? List.of("invisible") : List.of("", "invisible"));
  }

  @Test
  void slotThatMovesBackwardsInACrashCausesNoDuplicates() throws Exception {
    startStreaming();
    executeSql(formatUpdate(1, "before crash"));
    long lsn = queryLong("SELECT pg_current_wal_lsn() - '0/0'");
    await()
        .forever()
        .until(
            () -> queryLong("SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots") >= lsn);
    server.crashServer();
    server.startServer();
    executeSql(formatUpdate(1, "after crash"));
    assertVerified();
    assertThat(readField("1", "/after/note")).containsExactly("", "before crash", "after crash");
  }

  @Test
  void slotIsNotAdvancedPastAChangeThatIsOnlySpooled() throws Exception {
    RunningImporter importer = startStreaming();
    AtomicInteger refusalCount = new AtomicInteger();
    cluster.commandInterceptor =
        command -> {
          if (command.hasAppendFeed()) {
            refusalCount.incrementAndGet();
            throw new PinlogException(ErrorCode.UNAVAILABLE, "Injected failure");
          }
        };
    executeSql(formatUpdate(1, "spooled"));
    long lsn = queryLong("SELECT pg_current_wal_lsn() - '0/0'");
    await().forever().until(() -> refusalCount.get() > 25);
    assertThat(queryLong("SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots"))
        .isLessThan(lsn);
    importer.stopImporter();
    cluster.commandInterceptor = _ -> {};
    startImporter();
    assertVerified();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      SELECT pg_replication_slot_advance('pinlog_test', pg_current_wal_lsn()) | confirmed_flush_lsn
      SELECT pg_drop_replication_slot('pinlog_test')                          | does not exist
      ALTER TABLE items REPLICA IDENTITY DEFAULT; DELETE FROM items           | REPLICA IDENTITY
      DROP TABLE items; CREATE TABLE items (id int, claim_id int)             | was replaced
      ALTER PUBLICATION pinlog_test DROP TABLE items                          | publication
      ALTER TABLE items DISABLE TRIGGER pinlog_test_fence                     | fence trigger
          ALTER TABLE claims ALTER amount TYPE int USING amount + 1               | failed its verification
          ALTER PUBLICATION pinlog_test DROP TABLE items; ALTER PUBLICATION pinlog_test ADD TABLE items | was altered
      """)
  void gapStopsTheImportUntilAResynchronization(String sql, String messagePart) throws Exception {
    startStreaming().stopImporter();
    await()
        .forever()
        .until(() -> queryLong("SELECT count(*) FROM pg_replication_slots WHERE active") == 0);
    removeDdlGuard();
    executeSql(formatUpdate(1, "changed"));
    executeSql(sql);
    assertFails(ErrorCode.IMPORT_GAP, messagePart, startImporter()::awaitExit);
    assertFails(ErrorCode.IMPORT_GAP, messagePart, () -> administrator.cutOverImport(_ -> {}));
    assertThat(administrator.getStatus().liveBucketCount()).isZero();

    resynchronizeImport();
    startImporter();
    administrator.cutOverImport(_ -> {});
    assertVerified();
    assertSqlState("PL001", () -> executeSql("INSERT INTO items VALUES (999, 1)"));
  }

  /**
   * The driver's automatic flush takes a message with a low LSN, from a transaction that began
   * early, as proof that everything before it is acknowledged. The driver also closes a connection
   * that the garbage collector finds unreachable.
   */
  @Test
  void driverNeitherAcknowledgesNorClosesTheFeedByItself() throws Exception {
    Importer.acquireImport(cluster, readConfiguration());
    ImportDefinition definition = new ImportRegistry(cluster).getDefinition("test");
    Connection early =
        openSession(
            "BEGIN; INSERT INTO items SELECT id, 3, 'bulk' FROM generate_series(1001, 61000) id");
    executeSql(formatUpdate(1, "acknowledged"));
    executeSql(formatUpdate(2, "unacknowledged"));
    executeSql(early, "COMMIT");
    List<Long> endOffsets = new ArrayList<>();

    try (ChangeSource source = ChangeSources.createSource(readConfiguration().mapping())) {
      source.readFeed(
          definition,
          definition.getSource().getStartOffset(),
          new FeedListener() {
            @Override
            public void onRecord(int bucket, FeedRecord record) throws InterruptedException {
              if (record.getPosition().getOrdinal() % 15_000 == 14_000) {
                System.gc();
                Thread.sleep(1_100); // Exceeds the interval of the driver's status updates.
              }
            }

            @Override
            public void onCommit(long endOffset) {
              endOffsets.add(endOffset);
              source.acknowledgeCheckpoint(endOffsets.getFirst());
            }

            @Override
            public void onHeartbeat(long timeMs) {}

            @Override
            public boolean isFinished() {
              return endOffsets.size() == 3;
            }
          });
    }

    await()
        .forever()
        .until(() -> queryLong("SELECT count(*) FROM pg_replication_slots WHERE active") == 0);
    assertThat(queryLong("SELECT confirmed_flush_lsn - '0/0' FROM pg_replication_slots"))
        .isEqualTo(endOffsets.getFirst());
  }

  @Test
  void urlMayChangeOnlyToTheSameDatabase() throws Exception {
    startStreaming().stopImporter();
    editConfiguration("/legacy\"", "/postgres\"");
    assertFails(ErrorCode.IMPORT_GAP, "database postgres", this::startImporter);

    editConfiguration("/postgres\"", "/legacy?connectTimeout=20\"");
    startImporter();
    executeSql(formatUpdate(1, "moved"));
    administrator.cutOverImport(_ -> {});

    assertThat(readField("1", "/after/note")).containsExactly("", "moved");
    assertThat(
            Futures.await(BucketClient.listNamespaces(cluster, 1))
                .getNamespaces(0)
                .getConfiguration())
        .contains("connectTimeout=20");
  }

  @Test
  void truncateThatBypassesItsTriggerStopsTheImport() throws Exception {
    RunningImporter importer = startStreaming();
    removeDdlGuard();
    executeSql("ALTER TABLE items DISABLE TRIGGER pinlog_test_truncate; TRUNCATE items");
    assertFails(ErrorCode.IMPORT_GAP, "truncated", importer::awaitExit);
  }

  @Test
  void invalidatedSlotStopsTheImport() throws Exception {
    startStreaming().stopImporter();
    setSystemSetting("max_slot_wal_keep_size", "0");
    try {
      while (queryLong("SELECT count(*) FROM pg_replication_slots WHERE wal_status = 'lost'")
          == 0) {
        executeSql(formatUpdate(1, "changed") + " SELECT pg_switch_wal()");
        executeSql("CHECKPOINT");
      }
    } finally {
      setSystemSetting("max_slot_wal_keep_size", "-1");
    }
    assertFails(ErrorCode.IMPORT_GAP, "max_slot_wal_keep_size", startImporter()::awaitExit);
  }

  @Test
  void promotedServerStopsTheImport() throws Exception {
    startStreaming().stopImporter();
    executeSql(
        "DO $$ BEGIN EXECUTE format('COPY (SELECT) TO %L', current_setting('data_directory') || '/standby.signal'); END $$");
    server.crashServer();
    server.startServer();
    executeSql("SELECT pg_promote()");
    assertFails(ErrorCode.IMPORT_GAP, "timeline", startImporter()::awaitExit);

    resynchronizeImport();
    startStreaming();
    assertVerified();
  }

  @Test
  void ddlIsBlockedAndAnUnknownSchemaStopsTheImport() throws Exception {
    RunningImporter importer = startStreaming();
    for (String statement :
        List.of(
            "TRUNCATE items",
            "DROP TABLE items",
            "ALTER TABLE claims ALTER amount TYPE int USING amount * 100",
            "ALTER TABLE claims RENAME note TO remark",
            "ALTER TABLE claims DISABLE TRIGGER ALL",
            "DROP TRIGGER pinlog_test_fence ON claims",
            "ALTER PUBLICATION pinlog_test DROP TABLE items",
            "ALTER PUBLICATION pinlog_test SET (publish = 'insert')",
            "DROP PUBLICATION pinlog_test")) {
      assertSqlState("PL002", () -> executeSql(statement));
    }
    executeSql(
        "CREATE TABLE unrelated (id int); ALTER TABLE unrelated ADD note text; DROP TABLE unrelated; CREATE INDEX ON claims (amount)");
    executeSql("VACUUM FULL claims");
    assertVerified();
    removeDdlGuard();
    executeSql(
        "ALTER TABLE claims ADD extra int; "
            + formatUpdate(1, "changed")
            + " ALTER TABLE claims DROP extra");
    assertFails(
        ErrorCode.UNKNOWN_VERSION,
        "Table claims has an unknown schema at position",
        importer::awaitExit);
    assertThat(readEvents("1")).hasSize(1);
  }

  @Test
  void hugeTransactionNeedsASpoolThatHoldsItAndEndsOncePerStream() throws Exception {
    writeConfiguration("feed: {maxSpoolMiB: 1}");
    RunningImporter importer = startStreaming();
    executeSql(
        "INSERT INTO items SELECT id, 1 + id % 2, 'bulk' FROM generate_series(1001, 21000) id");
    assertFails(ErrorCode.LIMIT_EXCEEDED, "feed.maxSpoolMiB", importer::awaitExit);
    writeConfiguration("");
    startImporter();
    assertVerified();
    List<String> flags = readField("1", "/endsTransaction");
    assertThat(flags).hasSize(10_001).containsOnlyOnce("true").endsWith("true");
  }

  @Test
  void backlogLargerThanTheSpoolDrains() throws Exception {
    writeConfiguration("feed: {maxSpoolMiB: 1, maxChangesPerSecond: 20000}");
    startStreaming().stopImporter();
    for (int batch = 1; batch <= 30; batch++) {
      executeSql(
          "INSERT INTO items SELECT %d * 1000 + id, id %% 3, 'bulk' FROM generate_series(1, 1000) id"
              .formatted(batch));
    }
    startImporter();
    assertVerified();
    assertThat(administrator.getStatus().appliedChangeCount()).isEqualTo(30_000);
  }

  @Test
  void preparedTransactionIsImportedOnlyIfItCommits() throws Exception {
    startStreaming();
    executeSql("BEGIN; " + formatUpdate(1, "committed") + " PREPARE TRANSACTION 'first'");
    executeSql("BEGIN; " + formatUpdate(2, "rolled back") + " PREPARE TRANSACTION 'second'");
    assertVerified();
    assertThat(checkImport().warnings())
        .anyMatch(text -> text.contains("Prepared transaction 'first'"));
    assertThat(readEvents("1")).hasSize(1);
    executeSql("COMMIT PREPARED 'first'");
    executeSql("ROLLBACK PREPARED 'second'");
    assertVerified();
    assertThat(readField("1", "/after/note")).containsExactly("", "committed");
    assertThat(readEvents("2")).hasSize(1);
  }

  @Test
  void secondClusterCannotConsumeTheSlot() throws Exception {
    startStreaming();
    try (InMemoryCluster otherCluster = new InMemoryCluster()) {
      Futures.await(new StoreClient(otherCluster).declareStreamType("claim"));
      assertFails(
          ErrorCode.CONFLICT,
          "belongs to another import",
          () -> Importer.acquireImport(otherCluster, readConfiguration()));
    }
  }

  @Test
  void cutoverDoesNotNarrowTheFeedOfTheOtherBuckets() throws Exception {
    Set<Integer> pendingBuckets = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    startImporter(
        request -> {
          if (request.getImportCommand().hasAppendFeed()) {
            pendingBuckets.add(request.getImportCommand().getBucket());
            return released.thenCompose(_ -> cluster.execute(request));
          }
          return cluster.execute(request);
        });
    administrator.awaitStatus(ImportStatus::verified);
    // A lagging wave keeps its buckets at priority.
    executeSql(
        "UPDATE claims SET amount = 1 WHERE id IN (SELECT id FROM claims WHERE get_byte(sha256(('"
            + PREFIX
            + "' || id)::bytea), 0) < 128)");
    administrator.awaitStatus(status -> status.lagMs() > 1_000);
    administrator.requestCutover(128);
    administrator.awaitStatus(status -> String.valueOf(status.waitingFor()).contains("the lag"));

    executeSql("UPDATE claims SET note = repeat('x', 5000)");
    long bucketCount =
        queryLong(
            "SELECT count(DISTINCT get_byte(sha256(('"
                + PREFIX
                + "' || id)::bytea), 0)) FROM claims WHERE get_byte(sha256(('"
                + PREFIX
                + "' || id)::bytea), 0) >= 128");
    await()
        .forever()
        .until(
            () -> pendingBuckets.stream().filter(bucket -> bucket >= 128).count() == bucketCount);
    released.complete(true);
    administrator.cutOverImport(_ -> {});
    assertVerified();
  }

  @Test
  void vacuumFullOfATableWithAnAddedColumnIsNoGap() throws Exception {
    executeSql("ALTER TABLE claims ADD priority int NOT NULL DEFAULT 3");
    startStreaming().stopImporter();
    executeSql("VACUUM FULL claims");
    startImporter();
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET DEFAULT 4", "SET STATISTICS 500", "SET NOT NULL"})
  void vacuumFullAfterAChangeOfAColumnIsNoGap(String alteration) throws Exception {
    startImporter();
    administrator.awaitStatus(ImportStatus::verified);
    removeDdlGuard();
    executeSql("ALTER TABLE claims ALTER amount " + alteration);
    executeSql("VACUUM FULL claims");
    assertThat(administrator.cutOverImport(_ -> {}).verified()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"true, failed its verification", "false, altered and rewritten"})
  void rewriteOfValuesAfterTheVerificationIsAGap(boolean verifies, String messagePart)
      throws Exception {
    writeConfiguration("verification: {enabled: %s}".formatted(verifies));
    startStreaming();
    removeDdlGuard();
    if (verifies) {
      // An earlier rewrite that kept the values must not hide the next one.
      executeSql("ALTER TABLE claims ALTER amount TYPE int USING amount + 0");
      administrator.cutOverBuckets(1, _ -> {});
    }
    executeSql("ALTER TABLE claims ALTER amount TYPE int USING amount + 1");
    assertFails(ErrorCode.IMPORT_GAP, messagePart, () -> administrator.cutOverImport(_ -> {}));
    assertThat(administrator.getStatus().liveBucketCount()).isEqualTo(verifies ? 1 : 0);
  }
}
