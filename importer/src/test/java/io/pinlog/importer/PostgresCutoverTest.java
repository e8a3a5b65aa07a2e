package io.pinlog.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.cutover.FenceWatchdog;
import io.pinlog.importer.cutover.SourceProber;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** No claim is ever writable in both systems, and none stays writable in neither. */
final class PostgresCutoverTest extends PostgresTestBase {
  @Test
  void fenceWaitsForAnOpenTransactionAndOtherBucketsProceed() throws Exception {
    RunningImporter importer = startStreaming();
    Connection writer = openSession("BEGIN; " + formatUpdate(1, "slow"));
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() == 255);
    assertFails(ErrorCode.NOT_CUT_OVER, PREFIX + 1, () -> appendEvent("1"));
    executeSql(writer, "COMMIT");
    importer.awaitExit();

    assertThat(readField("1", "/after/note")).containsExactly("", "slow");
    assertSqlState("PL001", () -> executeSql(formatUpdate(1, "late")));
    assertSqlState("PL001", () -> executeSql("INSERT INTO claims VALUES (1000)"));
    appendEvent("1");
    assertThat(store.scanRecords(PREFIX + 1, 1).map(StreamRecord::getEpoch).toList())
        .hasSize(2)
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(
            queryLong(
                "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_publication) + (SELECT count(*) FROM pg_event_trigger)"))
        .isZero();
    assertVerified();
    assertFails(ErrorCode.CONFLICT, "completed", administrator::rollBackCutover);
  }

  @Test
  void partitionThatStopsRespondingDelaysOnlyItsOwnBuckets() throws Exception {
    CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    AtomicBoolean isStopped = new AtomicBoolean();
    int lastPartitionSlot = Imports.computeSlots(4, 3).getStart();
    RunningImporter importer =
        startImporter(
            request -> {
              isStopped.compareAndSet(false, request.getImportCommand().hasArm());
              boolean isAffected =
                  request.getGroupId() == 4 || request.getSlot() >= lastPartitionSlot;
              return isStopped.get() && isAffected
                  ? recovery.thenCompose(_ -> cluster.execute(request))
                  : cluster.execute(request);
            });
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() == 192);
    executeSql(formatUpdate(findClaim(bucket -> bucket >= 192), "still legacy"));

    recovery.complete(true);
    importer.awaitExit();
    assertVerified();
  }

  @Test
  void fenceReopensWithoutThePartitionIfThatStallsBeforeTheMarker() throws Exception {
    int claimId = findClaim(_ -> true);
    int bucket = Imports.computeBucket(256, Slots.computeSlot(PREFIX + claimId));
    CompletableFuture<Boolean> recovery = new CompletableFuture<>();
    CompletableFuture<Boolean> arming = new CompletableFuture<>();
    CompletableFuture<Boolean> lastChange = new CompletableFuture<>();
    RunningImporter importer =
        startImporter(
            request -> {
              if (!request.hasImportCommand() || request.getImportCommand().getBucket() != bucket) {
                return cluster.execute(request);
              } else if (arming.isDone()) {
                return recovery.thenCompose(_ -> cluster.execute(request));
              } else if (request.getImportCommand().hasArm()) {
                // The marker will wait for this change, which the partition does not apply.
                arming.complete(true);
                lastChange.join();
              }
              return cluster.execute(request);
            });
    administrator.requestCutover(256);
    arming.join();
    executeSql(formatUpdate(claimId, "before"));
    lastChange.complete(true);

    awaitCondition(
        "(SELECT attempt = 1 AND NOT closed FROM pinlog_test.fence JOIN pinlog_test.last_attempt USING (bucket) WHERE bucket = %d)"
            .formatted(bucket));
    executeSql(formatUpdate(claimId, "after"));
    recovery.complete(true);

    importer.awaitExit();
    assertThat(readField(String.valueOf(claimId), "/after/note")).endsWith("before", "after");
    assertVerified();
  }

  @Test
  void repeatableReadWriterDelaysOnlyItsOwnBucket() throws Exception {
    RunningImporter importer = startStreaming();
    Connection writer =
        openSession("BEGIN ISOLATION LEVEL REPEATABLE READ; " + formatUpdate(1, "slow"));
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() == 255);
    executeSql(writer, formatUpdate(1, "slower") + " COMMIT");
    importer.awaitExit();
    assertThat(readField("1", "/after/note")).containsExactly("", "slow", "slower");
  }

  @Test
  void oldSnapshotsAndReplicaRoleSessionsAreFenced() throws Exception {
    Connection beforeImport = openSession("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    startStreaming();
    Connection repeatableRead =
        openSession("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM claims");
    Connection serializable = openSession("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT FROM claims");
    administrator.cutOverImport(_ -> {});
    assertSqlState("40001", () -> executeSql(beforeImport, formatUpdate(4, "late")));
    assertSqlState("40001", () -> executeSql(repeatableRead, formatUpdate(1, "late")));
    assertSqlState("40001", () -> executeSql(serializable, formatUpdate(2, "late")));
    assertSqlState(
        "PL001",
        () -> executeSql("SET session_replication_role = replica; " + formatUpdate(3, "late")));
  }

  @Test
  void rowCannotMoveIntoOrOutOfALiveBucket() throws Exception {
    startStreaming();
    administrator.cutOverBuckets(128, _ -> {});
    int liveClaim = findClaim(bucket -> bucket < 128);
    int legacyClaim = findClaim(bucket -> bucket >= 128);
    assertSqlState(
        "PL001",
        () ->
            executeSql(
                "UPDATE items SET claim_id = %d WHERE id = %d".formatted(liveClaim, legacyClaim)));
    assertSqlState(
        "PL001",
        () ->
            executeSql(
                "UPDATE items SET claim_id = %d WHERE id = %d".formatted(legacyClaim, liveClaim)));
  }

  @Test
  void watchdogReopensTheFenceOfADeadImporter() throws Exception {
    RunningImporter importer = startStreaming();
    cluster.commandInterceptor =
        command -> {
          if (command.hasAppendFeed()) {
            throw new PinlogException(ErrorCode.INTERNAL, "Injected failure");
          }
        };
    administrator.requestCutover(256);
    assertFails(ErrorCode.INTERNAL, "Injected", importer::awaitExit);
    cluster.commandInterceptor = _ -> {};
    assertThat(queryLong("SELECT count(*) FROM pinlog_test.fence WHERE closed")).isPositive();

    try (FenceWatchdog _ =
        FenceWatchdog.start(cluster, cluster::getClusterId, cluster::getLedGroups)) {
      await().forever().until(() -> administrator.getStatus().fencedBucketCount() == 0);
    }
    // The aborted attempt's markers precede these changes in the feed, and must activate nothing.
    executeSql("UPDATE claims SET note = 'after abort'");
    startImporter().awaitExit();
    assertVerified();
    assertThat(administrator.getStatus().appliedChangeCount()).isEqualTo(200);
  }

  @Test
  void delayedFenceOfAnAbortedAttemptDoesNothing() throws Exception {
    startStreaming().stopImporter();
    List<BucketState> firstAttempt =
        List.of(BucketState.newBuilder().setBucket(3).setAttempt(1).build());
    List<BucketState> secondAttempt =
        List.of(BucketState.newBuilder().setBucket(3).setAttempt(2).build());
    try (ChangeSource source = ChangeSources.createSource(readConfiguration().mapping())) {
      Fence.Automatic fence = (Fence.Automatic) source.getFence();
      SourceOwner owner = new SourceOwner(cluster.getClusterId(), 256, /* generation= */ 0);
      fence.reopenBuckets(owner, firstAttempt);
      fence.closeBuckets(owner, firstAttempt);
      assertThat(queryLong("SELECT count(*) FROM pinlog_test.fence WHERE closed")).isZero();
      fence.closeBuckets(owner, secondAttempt);
      fence.reopenBuckets(owner, firstAttempt);
      assertThat(queryLong("SELECT count(*) FROM pinlog_test.fence WHERE closed")).isOne();
    }
  }

  @Test
  void reopeningsThatWaitTogetherShareOneCommit() throws Exception {
    startStreaming().stopImporter();
    List<BucketState> attempts =
        IntStream.range(0, 64)
            .mapToObj(bucket -> BucketState.newBuilder().setBucket(bucket).setAttempt(1).build())
            .toList();
    try (ChangeSource source = ChangeSources.createSource(readConfiguration().mapping())) {
      Fence.Automatic fence = (Fence.Automatic) source.getFence();
      SourceOwner owner = new SourceOwner(cluster.getClusterId(), 256, /* generation= */ 0);
      fence.closeBuckets(owner, attempts);
      // Each transaction takes 50 ms, like a commit on a busy disk.
      executeSql(
          """
          CREATE FUNCTION delay_once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF current_setting('test.delayed', true) IS DISTINCT FROM 'yes' THEN
              PERFORM pg_sleep(0.05), set_config('test.delayed', 'yes', true);
            END IF;
            RETURN NULL;
          END $$;
          CREATE TRIGGER delay AFTER UPDATE ON pinlog_test.fence EXECUTE FUNCTION delay_once()
          """);

      attempts.stream()
          .map(
              attempt ->
                  CompletableFuture.runAsync(
                      () -> fence.reopenBuckets(owner, List.of(attempt)),
                      task -> new Thread(task).start()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(queryLong("SELECT count(*) FROM pinlog_test.fence WHERE closed")).isZero();
    assertThat(queryLong("SELECT count(DISTINCT xmin::text) FROM pinlog_test.fence"))
        .isLessThan(attempts.size() / 2);
  }

  @Test
  void importerEndsAnAttemptWhoseArmingWasLateWithoutAWatchdog() throws Exception {
    AtomicBoolean isDelayed = new AtomicBoolean();
    AtomicLong settledFenceMs = new AtomicLong(-1);
    RunningImporter importer =
        startImporter(
            request -> {
              ImportCommand command = request.getImportCommand();
              if (command.getBucket() != 0) {
                return cluster.execute(request);
              } else if (command.hasArm() && !isDelayed.getAndSet(true)) {
                return CompletableFuture.runAsync(
                        () -> {}, CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS))
                    .thenCompose(_ -> cluster.execute(request));
              }
              return cluster
                  .execute(request)
                  .thenApply(
                      response -> {
                        if (command.getSettle().getAttempt() == 1) {
                          settledFenceMs.set(
                              response.getImportResponse().getBuckets(0).getMaxFenceMs());
                        }
                        return response;
                      });
            });
    administrator.requestCutover(256);
    importer.awaitExit();

    assertThat(settledFenceMs).hasValue(0);
    assertVerified();
  }

  @Test
  void rollbackReturnsBucketsUnlessAWorkflowHasAppended() throws Exception {
    RunningImporter importer = startStreaming();
    int appendedClaim = findClaim(bucket -> bucket < 64);
    int otherClaim = findClaim(bucket -> bucket >= 64 && bucket < 128);
    administrator.cutOverBuckets(128, _ -> {});
    administrator.rollBackCutover();
    assertFails(ErrorCode.NOT_CUT_OVER, PREFIX, () -> appendEvent("" + appendedClaim));
    executeSql(formatUpdate(appendedClaim, "after rollback"));

    administrator.cutOverBuckets(128, _ -> {});
    appendEvent("" + appendedClaim);
    assertFails(ErrorCode.CONFLICT, "a workflow has appended", administrator::rollBackCutover);
    assertSqlState("PL001", () -> executeSql(formatUpdate(appendedClaim, "late")));
    assertSqlState("PL001", () -> executeSql(formatUpdate(otherClaim, "late")));
    assertThat(administrator.getStatus().liveBucketCount()).isEqualTo(128);

    administrator.requestCutover(256);
    importer.awaitExit();
    assertVerified();
    assertThat(store.scanRecords(PREFIX + appendedClaim, 0).map(StreamRecord::getEpoch).toList())
        .hasSize(3)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void changeThatBypassesTheFenceIsQuarantinedAndParksItsStream() throws Exception {
    startStreaming();
    administrator.cutOverBuckets(128, _ -> {});
    int claim = findClaim(bucket -> bucket < 128);
    executeSql("UPDATE pinlog_test.fence SET closed = false; " + formatUpdate(claim, "bypassed"));
    assertThat(verifyImport().mismatches())
        .hasSize(2)
        .allMatch(text -> text.contains(PREFIX + claim + ":"))
        .anyMatch(text -> text.contains("quarantined") && text.contains("\"note\":\"bypassed\""));
    assertThat(readEvents("" + claim)).hasSize(1);
    assertFails(ErrorCode.STREAM_PARKED, "bypassed the fence", () -> appendEvent("" + claim));
  }

  @Test
  void partialCutoverWaitsForItsOwnBuckets() throws Exception {
    startStreaming();
    int claim = findClaim(bucket -> bucket < 8);
    Connection writer = openSession("BEGIN; " + formatUpdate(claim, "slow"));
    administrator.requestCutover(256);
    administrator.awaitStatus(status -> status.liveBucketCount() >= 8);
    administrator.abortCutover();

    AtomicInteger pollCount = new AtomicInteger();
    administrator.cutOverBuckets(
        8,
        _ -> {
          if (pollCount.incrementAndGet() == 2) {
            assertThatCode(() -> executeSql(writer, "COMMIT")).doesNotThrowAnyException();
          }
        });

    assertThat(pollCount).hasValueGreaterThan(1);
    assertSqlState("PL001", () -> executeSql(formatUpdate(claim, "late")));
  }

  @Test
  void abandonRemovesEverythingFromTheSourceOnceNoBucketIsLive() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(8, _ -> {});
    assertFails(ErrorCode.CONFLICT, "rollback first", administrator::abandonImport);
    administrator.rollBackCutover();
    administrator.abandonImport();
    administrator.abandonImport();
    assertFails(ErrorCode.CONFLICT, "abandoned", importer::awaitExit);
    assertThat(
            queryLong(
                "SELECT (SELECT count(*) FROM pg_replication_slots) + (SELECT count(*) FROM pg_trigger)"))
        .isZero();
    assertFails(ErrorCode.NOT_CUT_OVER, PREFIX, () -> appendEvent("1"));
  }

  @Test
  void nothingIsFencedUntilAMajorityOfReplicasHasReachedTheSource() throws Exception {
    probers.removeLast().close();
    probers.removeLast().close();
    RunningImporter importer = startStreaming();
    administrator.requestCutover(256);
    administrator.awaitStatus(
        status -> String.valueOf(status.waitingFor()).contains("has not reported"));
    assertThat(queryLong("SELECT max(attempt) FROM pinlog_test.last_attempt")).isZero();

    // The third node stays down, which only delays the cutover.
    probers.add(
        SourceProber.start(cluster, cluster::getClusterId, 2, cluster::getConfigurationIndexes));
    importer.awaitExit();
  }

  @Test
  void probeThatAStopInterruptsIsNotReported() throws Exception {
    startStreaming();
    CompletableFuture<Thread> probeThread = new CompletableFuture<>();
    AtomicBoolean hasReported = new AtomicBoolean();
    SourceProber prober =
        SourceProber.start(
            request -> {
              hasReported.compareAndSet(false, request.getImportCommand().hasReportProbe());
              return cluster.execute(request);
            },
            () -> {
              probeThread.complete(Thread.currentThread());
              while (!Thread.currentThread().isInterrupted()) {
                LockSupport.park();
              }
              return cluster.getClusterId();
            },
            /* nodeId= */ 4,
            cluster::getConfigurationIndexes);

    probeThread.join();
    prober.close();
    probeThread.join().join();

    assertThat(hasReported).isFalse();
  }

  @Test
  void resynchronizationKeepsLiveBucketsAndCopiesTheOthersAgain() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(64, _ -> {});
    int liveClaim = findClaim(bucket -> bucket < 64);
    int changedClaim = findClaim(bucket -> bucket >= 64 && bucket < 128);
    int deletedClaim = findClaim(bucket -> bucket >= 128);
    appendEvent("" + liveClaim);
    stopAndDropSlot(importer);
    executeSql(
        formatUpdate(changedClaim, "missed")
            + "DELETE FROM claims WHERE id = %1$d; DELETE FROM items WHERE claim_id = %1$d"
                .formatted(deletedClaim));
    assertFails(ErrorCode.IMPORT_GAP, "pinlog import resync", startImporter()::awaitExit);
    Importer staleImporter = Importer.acquireImport(cluster, readConfiguration());

    resynchronizeImport();
    assertFails(ErrorCode.STALE_EPOCH, "taken over", staleImporter::runImport);
    assertSqlState("PL001", () -> executeSql(formatUpdate(liveClaim, "late")));
    startStreaming();
    executeSql(formatUpdate(changedClaim, "seen"));
    administrator.cutOverImport(_ -> {});

    assertVerified();
    assertThat(readTypes("" + liveClaim)).containsExactly("LegacyBaseline", "Noted");
    assertThat(readTypes("" + deletedClaim)).containsExactly("LegacyBaseline", "LegacyRetraction");
    assertThat(readTypes("" + changedClaim))
        .containsExactly("LegacyBaseline", "LegacyRetraction", "LegacyBaseline", "LegacyChange");
    assertThat(readField("" + changedClaim, "/tables/claims/0/note"))
        .containsExactly("initial", "initial", "missed", "");
    assertFails(ErrorCode.CONFLICT, "completed", this::resynchronizeImport);
  }

  @Test
  void abandonedImportStartsOverWithOtherTables() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.abandonImport();
    assertFails(ErrorCode.CONFLICT, "abandoned", importer::awaitExit);
    writeConfiguration("[{name: claims, streamKey: id}]", "");

    resynchronizeImport();
    startImporter();
    administrator.cutOverImport(_ -> {});

    assertVerified();
    assertThat(readField("1", "/tables/items/0/note")).containsExactly("initial", "initial", "");
    executeSql("DELETE FROM items");
    appendEvent("1");
  }

  @Test
  void rollbackKeepsTheFenceOfAnotherCluster() throws Exception {
    RunningImporter importer = startStreaming();
    administrator.cutOverBuckets(64, _ -> {});
    importer.stopImporter();
    executeSql("COMMENT ON SCHEMA pinlog_test IS 'Pinlog cluster other'");
    assertFails(ErrorCode.CONFLICT, "belongs to another import", administrator::rollBackCutover);
    assertSqlState(
        "PL001", () -> executeSql(formatUpdate(findClaim(bucket -> bucket < 64), "late")));
  }

  @Test
  void repeatedAbandonKeepsTheImportOfAnotherCluster() throws Exception {
    startStreaming().stopImporter();
    administrator.abandonImport();
    try (InMemoryCluster otherCluster = new InMemoryCluster()) {
      Futures.await(new StoreClient(otherCluster).declareStreamType("claim"));
      Importer.acquireImport(otherCluster, readConfiguration());
    }
    executeSql("UPDATE pinlog_test.fence SET closed = true");

    assertFails(ErrorCode.CONFLICT, "belongs to another import", administrator::abandonImport);
    assertSqlState("PL001", () -> executeSql(formatUpdate(1, "late")));
    assertThat(queryLong("SELECT count(*) FROM pg_replication_slots")).isOne();
    assertThat(queryLong("SELECT count(*) FROM pg_publication")).isOne();
  }

  @Test
  void abortKeepsTheFenceOfAnotherCluster() throws Exception {
    RunningImporter importer = startStreaming();
    cluster.commandInterceptor =
        command -> {
          if (command.hasAppendFeed()) {
            throw new PinlogException(ErrorCode.INTERNAL, "Injected failure");
          }
        };
    administrator.requestCutover(256);
    assertFails(ErrorCode.INTERNAL, "Injected", importer::awaitExit);
    cluster.commandInterceptor = _ -> {};
    executeSql(
        "COMMENT ON SCHEMA pinlog_test IS 'Pinlog cluster other'; UPDATE pinlog_test.fence SET closed = true");

    assertFails(ErrorCode.CONFLICT, "belongs to another import", administrator::abortCutover);
    assertThat(queryLong("SELECT count(*) FROM pinlog_test.fence WHERE NOT closed")).isZero();
  }

  @Test
  void fenceWaitsLongerForABucketWhoseAttemptsKeepFailing() throws Exception {
    RunningImporter importer = startStreaming();
    Connection writer = openSession("BEGIN; " + formatUpdate(1, "slow"));
    administrator.requestCutover(256);

    String longWaits =
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND clock_timestamp() - waitstart > '400 ms'";
    await().atMost(Duration.ofSeconds(150)).until(() -> queryLong(longWaits) > 0);
    executeSql(writer, "COMMIT");

    importer.awaitExit();
    assertThat(readField("1", "/after/note")).endsWith("slow");
  }

  @Test
  void bucketWithOverlappingTransactionsIsCutOverWithALongerWait() throws Exception {
    editConfiguration("bucketsPerWave: 128", "bucketsPerWave: 1, maxFenceWaitMs: 30000");
    RunningImporter importer = startStreaming();
    int claimId = findClaim(bucket -> bucket < 4);
    Connection writer = openSession("BEGIN; " + formatUpdate(claimId, "slow"));
    try (FenceWatchdog _ =
            FenceWatchdog.start(cluster, cluster::getClusterId, cluster::getLedGroups);
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      administrator.requestCutover(4);
      awaitCondition(
          "EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND clock_timestamp() - waitstart > '1.5 s')");
      Future<?> queued =
          thread.submit(
              () ->
                  assertSqlState(
                      "PL001",
                      () -> executeSql("INSERT INTO items VALUES (0, %d)".formatted(claimId))));
      awaitCondition(
          "(SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted) = 2");
      executeSql(writer, "COMMIT");

      queued.get();
      administrator.awaitStatus(status -> status.liveBucketCount() == 4);
    }
    assertThat(importer.outcome()).isNotDone();
    assertThat(readField("" + claimId, "/after/note")).endsWith("slow");
  }
}
