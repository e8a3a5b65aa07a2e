package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.BackgroundLoop;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How a new owner answers the signals that accumulated during a failover. */
class FailoverBacklogTest extends WorkerTestBase {
  @Test
  void backlogWithCommittedSignalsNeedsOneLoad() {
    SignalResponse first = Futures.await(worker.startDeposit(STREAM, "first", 1));
    SignalResponse second = Futures.await(worker.startDeposit(STREAM, "second", 2));
    restartWorker();
    CompletableFuture<Void> loadStarted = new CompletableFuture<>();
    CompletableFuture<Void> loadReleased = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreQuery().hasLoadStream(),
        request -> {
          loadStarted.complete(null);
          return loadReleased.thenCompose(_ -> partition.execute(request));
        });

    var firstRetry = worker.startDeposit(STREAM, "first", 100);
    Futures.await(loadStarted);
    var third = worker.startDeposit(STREAM, "third", 4);
    var secondRetry = worker.startDeposit(STREAM, "second", 200);
    var fourth = worker.startDeposit(STREAM, "fourth", 8);
    worker.awaitLink();
    loadReleased.complete(null);

    assertThat(Futures.await(firstRetry)).isEqualTo(first);
    assertThat(Futures.await(secondRetry)).isEqualTo(second);
    assertThat(Futures.await(third).getPosition()).isEqualTo(2);
    assertThat(Futures.await(fourth).getPosition()).isEqualTo(3);
    assertThat(worker.rehydrationCount).hasValue(1);
    // The store refuses one append in each of the two batches that hold a stored request ID.
    assertThat(worker.appendCount).hasValueLessThanOrEqualTo(3);
    assertThat(worker.getBalance(STREAM)).isEqualTo(15);
  }

  @Test
  void largeBacklogWithARetryFromBeforeTheSnapshotNeedsOneAppend() {
    SignalResponse original = Futures.await(worker.startDeposit(STREAM, "first", 1));
    for (int index = 0; index < 300; index++) {
      worker.sendDeposit(STREAM, 1);
    }
    CompletableFuture<Void> handoffReleased = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreCommand().hasHandoff(),
        request -> handoffReleased.thenCompose(_ -> partition.execute(request)));
    partition.electLeader(worker);
    worker.appendCount.set(0);

    var retry = worker.startDeposit(STREAM, "first", 100);
    var deposits = startTenDeposits();
    worker.awaitLink();
    handoffReleased.complete(null);

    assertThat(Futures.await(retry)).isEqualTo(original);
    deposits.forEach(Futures::await);
    assertThat(worker.appendCount).hasValue(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(311);
  }

  @Test
  void backlogAfterARetryNeedsOneLookupAndOneAppend() {
    SignalResponse original = Futures.await(worker.startDeposit(STREAM, "first", 1));
    AtomicInteger lookupCount = new AtomicInteger();
    Runnable releaseRetry = holdLookupOfRetry(lookupCount);
    worker.appendCount.set(0);

    var retry = worker.startDeposit(STREAM, "first", 100);
    var rejection = startOverdraft("rejected");
    var deposits = startTenDeposits();
    var repeatedDeposit = worker.startDeposit(STREAM, "new-0", 100);
    var query = worker.client.getWorkflow(STREAM);
    releaseRetry.run();

    assertThat(Futures.await(retry)).isEqualTo(original);
    assertFailure(rejection, ErrorCode.REJECTED);
    assertThat(Futures.await(repeatedDeposit)).isEqualTo(Futures.await(deposits.getFirst()));
    assertThat(TestWorker.parseBalance(Futures.await(query))).isEqualTo(11);
    assertThat(worker.appendCount).hasValue(1);
    assertThat(lookupCount).hasValue(1);
  }

  @Test
  void reusedRequestIdOfTheSameBatchIsNotAppended() {
    Futures.await(worker.startDeposit(STREAM, "first", 1));
    Runnable releaseRetry = holdLookupOfRetry(new AtomicInteger());
    worker.appendCount.set(0);

    var deposit = worker.startDeposit(STREAM, "reused", 10);
    var conflict = worker.startSignal(STREAM, "reused", "Withdraw", "{'amount':1}");
    releaseRetry.run();

    assertFailure(conflict, ErrorCode.CONFLICT);
    assertThat(Futures.await(deposit).getPosition()).isEqualTo(1);
    assertThat(worker.appendCount).hasValue(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(11);
  }

  @Test
  void retryOfAnEarlierRoundNeedsNoAppendAndNoLookup() {
    Futures.await(worker.startDeposit(STREAM, "first", 1));
    AtomicInteger lookupCount = new AtomicInteger();
    Runnable releaseRetry = holdLookupOfRetry(lookupCount);
    worker.appendCount.set(0);

    // A record of 1 MiB ends its round.
    var original =
        worker.startSignal(STREAM, "large", "Deposit", "{'amount':2" + " ".repeat(1 << 20) + "}");
    worker.awaitLink();
    var next = worker.startDeposit(STREAM, "next", 4);
    var retry = worker.startDeposit(STREAM, "large", 100);
    releaseRetry.run();

    assertThat(Futures.await(retry)).isEqualTo(Futures.await(original));
    assertThat(Futures.await(next).getPosition()).isEqualTo(2);
    assertThat(worker.appendCount).hasValue(2);
    assertThat(lookupCount).hasValue(0);
    assertThat(worker.getBalance(STREAM)).isEqualTo(7);
  }

  @Test
  void rejectedRequestThatItsBatchLaterStoresGetsTheStoredResponse() {
    Futures.await(worker.startDeposit(STREAM, "first", 1));
    Runnable releaseRetry = holdLookupOfRetry(new AtomicInteger());

    var overdraft = startOverdraft("withdrawal");
    var _ = startTenDeposits();
    var retry = worker.startSignal(STREAM, "withdrawal", "Withdraw", "{'amount':1}");
    releaseRetry.run();

    assertThat(Futures.await(overdraft)).isEqualTo(Futures.await(retry));
  }

  @Test
  void signalQueuedInAnEarlierTermDoesNotExecuteInALaterOne() {
    Runnable releaseAppend =
        worker.holdAppend(
            () -> {
              var _ = worker.startDeposit(STREAM, "first", 0);
            });
    var queued = worker.startDeposit(STREAM, "queued", 1);
    worker.awaitLink();
    partition.electLeader(worker);
    var later = worker.startDeposit(STREAM, "later", 2);
    releaseAppend.run();

    assertFailure(queued, ErrorCode.NOT_LEADER);
    Futures.await(later);
    assertThat(worker.getBalance(STREAM)).isEqualTo(2);
  }

  @Test
  void timerYieldsToTheBacklogOfANewPartitionForALimitedTime() {
    worker.sendDeposit(STREAM, 0);
    long assignmentMs = System.currentTimeMillis();
    restartWorker();
    CompletableFuture<Void> backlogReleased = new CompletableFuture<>();
    worker.network =
        request ->
            request.getStoreQuery().getLoadStream().getStreamId().startsWith(STREAM + "-")
                ? backlogReleased.thenCompose(_ -> partition.execute(request))
                : partition.execute(request);
    var backlog =
        IntStream.range(0, 8)
            .mapToObj(index -> worker.startDeposit(STREAM + "-" + index, "first", 1))
            .toList();

    worker.sendSignal(STREAM, "StartTimer", "{'name':'due','delayMs':0,'amount':1}");
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);

    assertThat(partition.readRecords(STREAM).getLast().getTimeMs())
        .isGreaterThan(assignmentMs + 4_900);
    backlogReleased.complete(null);
    backlog.forEach(Futures::await);
  }

  @Test
  void retryFromBeforeAMigrationGetsItsOriginalLogicVersion() {
    SignalResponse original = Futures.await(worker.startDeposit(STREAM, "first", 1));
    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
    assertThat(
            worker
                .runtime
                .getContext()
                .migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {}))
        .isTrue();
    restartWorker();

    assertThat(Futures.await(worker.startDeposit(STREAM, "first", 1))).isEqualTo(original);
  }

  @Test
  void followerLoadsAReleaseBeforeItsFirstSignal() {
    TestWorker follower = worker;
    partition.startWorker().sendDeposit(STREAM, 1);
    partition.deleteSnapshot(STREAM, ORIGINAL);

    try (BackgroundLoop preloader = createPreloader(follower)) {
      preloader.start();
      waitUntil(() -> follower.downloadedReleases.contains(ORIGINAL));
      partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
      waitUntil(() -> follower.downloadedReleases.contains(SECOND_VERSION));
    }
    assertThat(follower.downloadedReleases).containsExactly(ORIGINAL, SECOND_VERSION);
  }

  @Test
  void followerLoadsTheReleasesOfOlderLogicVersions() {
    TestWorker follower = worker;
    partition.startWorker().sendDeposit(STREAM, 1);
    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));

    try (BackgroundLoop preloader = createPreloader(follower)) {
      preloader.start();
      waitUntil(() -> follower.downloadedReleases.containsAll(List.of(ORIGINAL, SECOND_VERSION)));
    }
  }

  @Test
  void returningOwnerDoesNotAppendToAnOutdatedState() {
    worker.sendDeposit(STREAM, 1);
    partition.startWorker().sendDeposit(STREAM, 2);
    partition.electLeader(worker);
    worker.appendCount.set(0);

    assertThat(worker.sendDeposit(STREAM, 4).getPosition()).isEqualTo(2);
    assertThat(worker.appendCount).hasValue(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(7);
  }

  private BackgroundLoop createPreloader(TestWorker follower) {
    Response.Builder status = Response.newBuilder();
    status
        .getClusterBuilder()
        .getNodeStatusBuilder()
        .setMapVersion(1)
        .addReplicasBuilder()
        .setGroupId(TestPartition.GROUP_ID)
        .setAppliedIndex(1)
        .setLeaderNodeId(2);
    var statusResponse = CompletableFuture.completedFuture(status.build());
    return follower.runtime.createFailoverPreparation(_ -> statusResponse);
  }

  private List<CompletableFuture<SignalResponse>> startTenDeposits() {
    return IntStream.range(0, 10)
        .mapToObj(index -> worker.startDeposit(STREAM, "new-" + index, 1))
        .toList();
  }

  private CompletableFuture<SignalResponse> startOverdraft(String requestId) {
    return worker.startSignal(STREAM, requestId, "Withdraw", "{'amount':1000}");
  }

  /** Repeats request "first", and holds its lookup until the result is run. */
  private Runnable holdLookupOfRetry(AtomicInteger laterLookupCount) {
    CompletableFuture<Void> lookupStarted = new CompletableFuture<>();
    CompletableFuture<Void> lookupReleased = new CompletableFuture<>();
    worker.network =
        request -> {
          if (!request.getStoreQuery().hasFindRequests()) {
            return partition.execute(request);
          }
          if (!lookupStarted.complete(null)) {
            laterLookupCount.incrementAndGet();
          }
          return lookupReleased.thenCompose(_ -> partition.execute(request));
        };
    var _ = worker.startDeposit(STREAM, "first", 1);
    Futures.await(lookupStarted);
    return () -> {
      worker.awaitLink();
      lookupReleased.complete(null);
    };
  }
}
