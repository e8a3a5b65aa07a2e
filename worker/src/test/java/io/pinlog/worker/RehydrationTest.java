package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RehydrationTest extends WorkerTestBase {
  private static final int RECORD_COUNT = 3000;

  @Test
  void backlogOfColdStreamsNeedsNoReadBarrier() {
    CompletableFuture<Boolean> loadsAllowed = new CompletableFuture<>();
    AtomicInteger barrierCount = new AtomicInteger();
    worker.sendDeposit(STREAM, 1);
    worker.network =
        request -> {
          if (!request.getStoreQuery().hasLoadStream()) {
            return partition.execute(request);
          }
          barrierCount.addAndGet(request.getStoreQuery().getLoadStream().getSpeculative() ? 0 : 1);
          return loadsAllowed.thenCompose(_ -> partition.execute(request));
        };
    // More streams than may be loaded at once.
    var responses =
        IntStream.range(0, 5_000)
            .mapToObj(index -> worker.startDeposit("account/" + index, "first", 1))
            .toList();
    worker.awaitLink();
    CompletableFuture.runAsync(() -> {}, worker.runtime.getStepExecutor()).join();
    loadsAllowed.complete(true);

    responses.forEach(Futures::await);
    assertThat(barrierCount).hasValue(0);
  }

  @Test
  void smallStateIsLoadedWithoutRecords() {
    appendHistory();
    worker.sendDeposit(STREAM, 1);
    restartWorker();

    assertThat(worker.getBalance(STREAM)).isEqualTo(RECORD_COUNT + 1);
    assertThat(worker.readRecordCount).hasValue(0);
  }

  @Test
  void snapshotsBoundTheReplayedTail() {
    worker.sendDeposit(STREAM, 0);
    startTimersUntilLarge();
    appendHistory();
    // A large snapshot is written after its steps have been answered.
    waitUntil(() -> partition.loadStream(STREAM, ORIGINAL).getRecordsCount() < 256);
    restartWorker();

    assertThat(worker.getBalance(STREAM)).isEqualTo(RECORD_COUNT);
    assertThat(worker.readRecordCount).hasValueLessThan(256);
  }

  @Test
  void stateThatOutgrowsTheHeadKeepsItsLastSnapshot() {
    worker.sendDeposit(STREAM, 7);
    startTimersUntilLarge();
    restartWorker();

    assertThat(worker.getBalance(STREAM)).isEqualTo(7);
    assertThat(worker.readRecordCount).hasValue(1);
  }

  private void startTimersUntilLarge() {
    for (int index = 0; partition.loadStream(STREAM, ORIGINAL).getRecordsCount() == 0; index++) {
      assertThat(index).isLessThan(100);
      worker.sendSignal(
          STREAM, "StartTimer", "{'name':'t%d','delayMs':86400000,'amount':0}".formatted(index));
    }
  }

  @Test
  void anotherReleaseReplaysEverythingAndWritesItsOwnSnapshot() {
    appendHistory();
    partition.deployVersions(assignVersion(1, FIXED));

    assertThat(worker.getBalance(STREAM)).isEqualTo(RECORD_COUNT);
    assertThat(worker.readRecordCount).hasValue(RECORD_COUNT);
    waitUntil(
        () -> partition.loadStream(STREAM, FIXED).getSnapshot().getPosition() == RECORD_COUNT - 1);
  }

  @Test
  void corruptSnapshotIsReplacedByAReplay() {
    appendHistory();
    restartWorker();
    worker.interceptNext(
        request -> request.getStoreQuery().hasLoadStream(),
        request ->
            partition
                .execute(request)
                .thenApply(
                    response -> {
                      Response.Builder corrupt = response.toBuilder();
                      corrupt
                          .getStoreBuilder()
                          .getLoadStreamBuilder()
                          .getSnapshotBuilder()
                          .setState(ByteString.copyFromUtf8("corrupt"));
                      return corrupt.build();
                    }));

    assertThat(worker.getBalance(STREAM)).isEqualTo(RECORD_COUNT);
    assertThat(worker.readRecordCount).hasValueGreaterThanOrEqualTo(RECORD_COUNT);
  }

  @Test
  void longHistoryDoesNotBlockAShortOne() {
    appendHistory();
    worker.sendDeposit(OTHER_STREAM, 1);
    partition.deployVersions(assignVersion(1, FIXED));
    CompletableFuture<Request> held = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreQuery().hasReadHistories(),
        request -> {
          held.complete(request);
          return released.thenCompose(_ -> partition.execute(request));
        });
    var blocked = worker.startDeposit(STREAM, "r", 1);
    Futures.await(held);

    assertThat(worker.sendDeposit(OTHER_STREAM, 1).getPosition()).isEqualTo(1);
    released.complete(null);
    assertThat(Futures.await(blocked).getPosition()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void evictedStreamsAreRehydrated() {
    worker = partition.startWorker(Duration.ofSeconds(30), 256 << 10);
    IntStream.range(0, 1000).forEach(index -> worker.sendDeposit("account/" + index, index));
    int previousCount = worker.rehydrationCount.get();

    IntStream.range(0, 1000)
        .forEach(index -> assertThat(worker.getBalance("account/" + index)).isEqualTo(index));
    assertThat(worker.rehydrationCount.get() - previousCount).isGreaterThan(500);
  }

  @Test
  void failedDownloadIsRetryableAndDoesNotPark() {
    worker.sendDeposit(STREAM, 1);
    restartWorker();
    worker.downloadsFail = true;

    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.UNAVAILABLE);
    assertThat(partition.getHead(STREAM).hasParking()).isFalse();
    worker.downloadsFail = false;
    waitUntil(
        () ->
            Futures.await(worker.startDeposit(STREAM, "r", 1).handle((_, error) -> error == null)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void migrationOrResetLeavesASnapshotInsteadOfAReadOfTheWholeHistory(boolean migrates) {
    appendHistory();
    if (migrates) {
      partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
      worker.runtime.getContext().migrateStream(STREAM, "m", Set.of(1), 2, false, _ -> {});
    } else {
      var reset = ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setRequestId("reset");
      Futures.await(worker.client.resetWorkflow(reset.setToPosition(RECORD_COUNT - 2).build()));
    }
    long expectedBalance = migrates ? 100L * RECORD_COUNT : RECORD_COUNT - 1;
    worker.readRecordCount.set(0);

    assertThat(worker.getBalance(STREAM)).isEqualTo(expectedBalance);
    assertThat(worker.readRecordCount).hasValue(0);
    ByteString release = migrates ? SECOND_VERSION : ORIGINAL;
    waitUntil(
        () -> partition.loadStream(STREAM, release).getSnapshot().getPosition() == RECORD_COUNT);
    restartWorker();
    assertThat(worker.getBalance(STREAM)).isEqualTo(expectedBalance);
    assertThat(worker.readRecordCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowStepsOfALargeStateBringItsSnapshotForward(boolean isShadow) {
    String fastSource =
        AccountReleases.SOURCE.replace(
            "State(long balance) {}",
            "State(long balance, String padding) {"
                + " State(long balance) { this(balance, \"x\".repeat(1_000_000)); } }");
    ByteString release =
        AccountReleases.compileRelease(
            fastSource.replace(
                "context.emitEvent(new Deposit(deposit.amount()));",
                "long value = 1; for (long round = 0; round < 10_000_000; round++) value = value * 31 % 1000003;"
                    + " context.emitEvent(new Deposit(value > 0 ? deposit.amount() : 0));"));
    partition.deployVersions(
        isShadow
            ? assignVersion(1, AccountReleases.compileRelease(fastSource)).setShadowRelease(release)
            : assignVersion(1, release));

    // The first snapshot is due after 20 records. By their bytes, the second needs 2,600 more.
    for (int count = 0;
        partition.loadStream(STREAM, release).getSnapshot().getPosition() < 25;
        count++) {
      assertThat(count).isLessThan(500);
      worker.sendDeposit(STREAM, 1);
    }
  }

  @Test
  void migrationRaisesTheEpochAndEachSegmentReplaysUnderItsOwnPin() {
    long oldEpoch = worker.sendDeposit(STREAM, 3).getEpoch();
    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
    WorkerContext context = worker.runtime.getContext();

    assertThat(
            context.migrateStream(
                STREAM, UUID.randomUUID().toString(), Set.of(1), 2, true, _ -> {}))
        .isTrue();
    assertThat(worker.getBalance(STREAM)).isEqualTo(3);
    assertThat(
            context.migrateStream(
                STREAM, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {}))
        .isTrue();
    assertThat(
            context.migrateStream(
                STREAM, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {}))
        .isFalse();
    SignalResponse response = worker.sendDeposit(STREAM, 1);
    assertThat(response.getLogicVersion()).isEqualTo(2);
    assertThat(response.getEpoch())
        .isGreaterThan(oldEpoch)
        .isEqualTo(partition.readRecords(STREAM).get(1).getLogIndex());
    assertThat(
            context
                .verifyStream(STREAM, pin -> pin.getLogicVersion() == 1 ? ORIGINAL : SECOND_VERSION)
                .recordCount())
        .isEqualTo(3);

    partition.deployVersions(assignVersion(2, SECOND_VERSION));
    restartWorker();
    assertThat(worker.getBalance(STREAM)).isEqualTo(301);
  }

  private void appendHistory() {
    IntStream.range(0, RECORD_COUNT)
        .mapToObj(index -> worker.startDeposit(STREAM, "r" + index, 1))
        .toList()
        .forEach(Futures::await);
  }
}
