package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.DIVERGENT;
import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.TestPartition.GROUP_ID;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.job.PartitionJobs;
import io.pinlog.worker.logic.FirstPage;
import io.pinlog.worker.stream.Standby;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest extends WorkerTestBase {
  private static final int SHORT_TAIL_RECORD_COUNT = 40;

  private volatile ApplicationState application = ApplicationState.getDefaultInstance();

  @Test
  void activeStreamNeedsNoRehydrationInATakeoverOrItsRollback() {
    worker.sendDeposit(STREAM, 1);
    assertThat(prepareTakeover(FIXED).getFailuresList()).isEmpty();
    waitUntilFollowed(STREAM);

    worker.rehydrationCount.set(0);
    partition.deployVersions(assignVersion(1, FIXED).setShadowRelease(ORIGINAL));
    sendDeposits(STREAM, 300);
    partition.deployVersions(assignVersion(1, ORIGINAL));

    assertThat(worker.getBalance(STREAM)).isEqualTo(partition.getHead(STREAM).getNextPosition());
    assertThat(worker.rehydrationCount).hasValue(0);
    waitUntil(() -> measureLag(STREAM, ORIGINAL) < SHORT_TAIL_RECORD_COUNT);
  }

  @Test
  void followsAStreamWhoseHistoryOutweighsTheCache() {
    worker.runtime.close();
    worker = partition.startWorker(Duration.ofSeconds(30), 24 << 20);
    sendDeposits(STREAM, 40_000);
    startStandby(FIXED);
    waitUntilFollowed(STREAM);

    worker.rehydrationCount.set(0);
    partition.deployVersions(assignVersion(1, FIXED).setShadowRelease(ORIGINAL));
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.rehydrationCount).hasValue(0);
  }

  @Test
  void snapshotsBoundTheReplayOfAStreamThatStartsAfterThePreparation() {
    prepareTakeover(FIXED);
    sendDeposits(STREAM, 5_000);
    waitUntilFollowed(STREAM);

    restartWorker();
    partition.deployVersions(assignVersion(1, FIXED));
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.readRecordCount).hasValueLessThan(SHORT_TAIL_RECORD_COUNT);
  }

  @Test
  void newLeaderCatchesUpBeforeItHandsOff() {
    prepareTakeover(FIXED);
    restartWorker();
    sendDeposits(STREAM, 1_000);
    restartWorker();

    Deployment.Builder deployment =
        partition.getState().getApplications(0).getDeploymentsList().getLast().toBuilder();
    JobRequest.Builder handoff = JobRequest.newBuilder().setJobId("handoff");
    handoff.getHandoffBuilder().setDeployment(deployment).addStandbyTargets(createTarget(FIXED));
    runJob(handoff.build());

    assertThat(measureLag(STREAM, FIXED)).isZero();
  }

  @Test
  void gateRefusesATakeoverAndNamesOnlyTheStreamsThatStayBehind() {
    sendDeposits(STREAM, 5_000);
    sendDeposits(OTHER_STREAM, 1_000);
    restartWorker();
    // The snapshots are acknowledged but not stored, so no catch-up has an effect.
    worker.network =
        request ->
            request.getStoreCommand().hasPutSnapshots()
                ? CompletableFuture.completedFuture(Response.getDefaultInstance())
                : partition.execute(request);

    assertThat(prepareTakeover(FIXED).getFailures(0).getFailure().getMessage())
        .contains(STREAM + " is 5000 records behind")
        .doesNotContain(OTHER_STREAM);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "State(long balance, String padding) { State(long balance) { this(balance, \"x\".repeat(balance == 5000 ? 15 << 20 : 0)); } }",
        "State(long balance, long copyCount) { public State { copyCount++; } State(long balance) { this(balance, 0); } }"
      })
  void gatePassesAnIdleStreamThatCanHaveNoSnapshot(String stateClass) throws InterruptedException {
    sendDeposits(STREAM, 5_000);
    restartWorker();
    ByteString release =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace("State(long balance) {}", stateClass));

    assertThat(startStandby(release).findLaggingStreams(List.of(partition.getHead(STREAM))))
        .isEmpty();
    assertThat(measureLag(STREAM, release)).isEqualTo(5_000);
  }

  @Test
  void gateDoesNotWaitForABlockedStream() throws InterruptedException {
    sendDeposits(STREAM, 5_000);
    Runnable releaseAppend =
        worker.holdAppend(
            () -> {
              var _ = worker.startDeposit(STREAM, "held", 1);
            });

    assertThat(startStandby(FIXED).findLaggingStreams(List.of(partition.getHead(STREAM))))
        .isEmpty();
    assertThat(measureLag(STREAM, FIXED)).isZero();
    releaseAppend.run();
  }

  @Test
  void standbyThatDecidesDifferentlyChangesNoStep() {
    startStandby(DIVERGENT);
    waitUntil(
        () -> {
          worker.sendDeposit(STREAM, 1);
          return partition.loadStream(STREAM, DIVERGENT).hasSnapshot();
        });
    long position = worker.sendDeposit(STREAM, 13).getPosition();
    sendDeposits(STREAM, 100);

    assertThat(worker.getBalance(STREAM)).isEqualTo(position + 113);
    assertThat(partition.readRecords(STREAM))
        .extracting(StreamRecord::getRelease)
        .containsOnly(ORIGINAL);
    assertThat(partition.loadStream(STREAM, DIVERGENT).getSnapshot().getPosition())
        .isLessThan(position);
    assertThat(worker.mismatches).isEmpty();
  }

  @Test
  void standbyStopsWhenItsRolloutHasEnded() {
    prepareTakeover(FIXED);
    Standby standby = startStandby(FIXED);
    assertThat(standby.hasPassedGate()).isTrue();

    application = ApplicationState.getDefaultInstance();
    waitUntil(() -> !standby.isRunning());
  }

  /** Sends signals until the steps themselves, without any read, keep the snapshot current. */
  private void waitUntilFollowed(String streamId) {
    waitUntil(
        () -> {
          boolean hadCaughtUp = measureLag(streamId, FIXED) < SHORT_TAIL_RECORD_COUNT;
          worker.rehydrationCount.set(0);
          worker.readRecordCount.set(0);
          IntStream.range(0, 100).forEach(_ -> worker.sendDeposit(streamId, 1));
          return hadCaughtUp
              && measureLag(streamId, FIXED) < SHORT_TAIL_RECORD_COUNT
              && worker.rehydrationCount.get() + worker.readRecordCount.get() == 0;
        });
  }

  private long measureLag(String streamId, ByteString release) {
    return FirstPage.from(partition.loadStream(streamId, release)).getTailRecordCount();
  }

  private void sendDeposits(String streamId, int depositCount) {
    for (List<Integer> batch : Lists.partition(Collections.nCopies(depositCount, 1), 200)) {
      batch.stream()
          .map(amount -> worker.startDeposit(streamId, UUID.randomUUID().toString(), amount))
          .toList()
          .forEach(Futures::await);
    }
  }

  private Standby startStandby(ByteString release) {
    return worker.runtime.getContext().findOrStartStandby(GROUP_ID, List.of(createTarget(release)));
  }

  private JobProgress prepareTakeover(ByteString release) {
    ApplicationState.Builder state = ApplicationState.newBuilder();
    state
        .getRolloutBuilder()
        .setPhase(RolloutPhase.ROLLOUT_PREPARING)
        .addChangesBuilder()
        .setKind(VersionChangeKind.VERSION_TAKEN_OVER)
        .setStreamType("account")
        .setLogicVersion(1)
        .setRelease(release);
    application = state.build();
    JobRequest.Builder job = JobRequest.newBuilder().setJobId("preparation");
    job.getReplayBuilder().setWriteSnapshots(true).addTargets(createTarget(release));
    return runJob(job.build());
  }

  private JobProgress runJob(JobRequest job) {
    PartitionJobs jobs = new PartitionJobs(worker.runtime.getContext(), () -> List.of(application));
    jobs.setLedGroups(Set.of(GROUP_ID));
    try {
      waitUntil(() -> jobs.pollJob(GROUP_ID, Slots.ALL, job).getFinished());
      return jobs.pollJob(GROUP_ID, Slots.ALL, job);
    } finally {
      jobs.setLedGroups(Set.of());
    }
  }

  private static VersionRelease createTarget(ByteString release) {
    return VersionRelease.newBuilder()
        .setStreamType("account")
        .setLogicVersion(1)
        .setRelease(release)
        .build();
  }
}
