package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class OwnershipTest extends WorkerTestBase {
  @Test
  void outdatedAssignmentDoesNotTakeThePartitionBack() {
    worker.sendDeposit(STREAM, 1);
    TestWorker successor = partition.startWorker();
    long epoch = successor.sendDeposit(OTHER_STREAM, 1).getEpoch();

    var stale = worker.startDeposit(STREAM, "stale", 10);
    waitUntil(() -> partition.getState().getStaleAppendCount() == 1);
    assertFailure(stale, ErrorCode.UNAVAILABLE);

    assertThat(successor.sendDeposit(STREAM, 2).getEpoch()).isEqualTo(epoch);
    assertThat(successor.getBalance(STREAM)).isEqualTo(3);
  }

  @Test
  void storeAcquiresWhileTheWorkerReadsNothing() {
    long oldEpoch = worker.sendDeposit(STREAM, 1).getEpoch();
    var group =
        LedGroup.newBuilder().setGroupId(TestPartition.GROUP_ID).setSlots(Slots.ALL).setTerm(2);
    // The worker needs this lock to apply an assignment.
    synchronized (worker.runtime) {
      worker.host.runOnDriver(
          () -> worker.host.driver.setAssignment(Assignment.newBuilder().addGroups(group).build()));
      waitUntil(() -> getStoredEpoch() > oldEpoch);
    }
    long acquiredEpoch = getStoredEpoch();

    assertThat(worker.sendDeposit(STREAM, 1).getEpoch()).isEqualTo(acquiredEpoch);
  }

  @Test
  void workerHandsOffByItselfIfTheOutcomeOfTheStoresHandoffIsUnknown() {
    long oldEpoch = worker.sendDeposit(STREAM, 1).getEpoch();
    worker.interceptNext(
        request -> request.getStoreCommand().hasHandoff(),
        request ->
            partition
                .execute(request)
                .thenCompose(_ -> TestWorker.createFailure(ErrorCode.UNAVAILABLE)));
    partition.electLeader(worker);

    assertThat(worker.sendDeposit(STREAM, 1).getEpoch())
        .isGreaterThan(oldEpoch)
        .isEqualTo(getStoredEpoch());
  }

  private long getStoredEpoch() {
    return partition.getState().getApplications(0).getRanges(0).getOwnership().getEpoch();
  }

  @Test
  void staleOwnerAnswersNothingFromMemory() {
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(OTHER_STREAM, 1);
    TestWorker successor = partition.startWorker();
    successor.sendDeposit(STREAM, 10);
    successor.sendDeposit(OTHER_STREAM, 10);

    var query = worker.client.getWorkflow(STREAM);
    var withdrawal = worker.startSignal(OTHER_STREAM, "w", "Withdraw", "{'amount':5}");
    worker.runtime.applyAssignment(Assignment.getDefaultInstance());

    assertFailure(query, ErrorCode.NOT_LEADER);
    assertFailure(withdrawal, ErrorCode.NOT_LEADER);
  }

  @Test
  void returningOwnerDetectsItsOutdatedCache() {
    List<String> streamIds = List.of("account/query", "account/rejection", "account/append");
    streamIds.forEach(streamId -> worker.sendDeposit(streamId, 1));
    TestWorker interim = partition.startWorker();
    streamIds.forEach(streamId -> interim.sendDeposit(streamId, 10));
    partition.electLeader(worker);

    assertThat(worker.getBalance("account/query")).isEqualTo(11);
    assertThat(worker.sendSignal("account/rejection", "Withdraw", "{'amount':5}").getPosition())
        .isEqualTo(2);
    assertThat(worker.sendDeposit("account/append", 1).getPosition()).isEqualTo(2);
  }

  @Test
  void signalsWaitForTheHandoffAndKeepTheCache() {
    long oldEpoch = worker.sendDeposit(STREAM, 1).getEpoch();
    CompletableFuture<Void> released = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreCommand().hasHandoff(),
        request -> released.thenCompose(_ -> partition.execute(request)));
    partition.deployVersions(assignVersion(1, ORIGINAL), assignVersion(2, SECOND_VERSION));
    var queued = worker.startDeposit(STREAM, "r", 1);
    released.complete(null);

    assertThat(Futures.await(queued).getEpoch()).isGreaterThan(oldEpoch);
    assertThat(Futures.await(queued).getLogicVersion()).isEqualTo(1);
    assertThat(worker.rehydrationCount).hasValue(1);
    assertThat(partition.getState().getStaleAppendCount()).isZero();
    assertThat(worker.sendDeposit(OTHER_STREAM, 1).getLogicVersion()).isEqualTo(2);
  }

  @Test
  void appendOvertakenByAHandoffRunsAgainUnderTheNewRelease() {
    worker.sendDeposit(STREAM, 1);
    AtomicReference<CompletableFuture<SignalResponse>> result = new AtomicReference<>();
    Runnable deliverAppend =
        worker.holdAppend(() -> result.set(worker.startDeposit(STREAM, "r", 1)));
    partition.deployVersions(assignVersion(1, FIXED));
    long epoch = worker.sendDeposit(OTHER_STREAM, 1).getEpoch();
    deliverAppend.run();

    assertThat(Futures.await(result.get()).getEpoch()).isEqualTo(epoch);
    assertThat(partition.readRecords(STREAM))
        .extracting(StreamRecord::getRelease)
        .containsExactly(ORIGINAL, FIXED);
  }

  @Test
  void acquiresEveryApplicationIfTheStoreAdmitsOneHandoffInEachRound() {
    worker.sendDeposit(STREAM, 1);
    AtomicInteger handoffCount = new AtomicInteger();
    worker.network =
        request -> {
          if (request.getStoreQuery().hasGetPartitionState()) {
            handoffCount.set(0);
          }
          return request.getStoreCommand().hasHandoff() && handoffCount.incrementAndGet() > 1
              ? CompletableFuture.failedFuture(
                  new PinlogException(ErrorCode.OVERLOADED, "Expected one handoff in each round"))
              : partition.execute(request);
        };
    for (String application : List.of("first", "second")) {
      Deployment.Builder deployment =
          Deployment.newBuilder()
              .setApplication(application)
              .setGeneration(1)
              .setCurrentRelease(ORIGINAL);
      deployment
          .addStreamTypesBuilder()
          .setStreamType(application)
          .setStartVersion(1)
          .addVersions(assignVersion(1, ORIGINAL));
      Futures.await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
    }
    partition.sendAssignment();

    waitUntil(() -> worker.runtime.getContext().getOwnedApplications().size() == 3);
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(2);
  }
}
