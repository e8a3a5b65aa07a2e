package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.AccountReleases.SECOND_VERSION;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.BackgroundLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A worker follows a partition that another one owns, and then becomes its owner. */
class PartitionStandbyTest extends WorkerTestBase {
  private static final ByteString LARGE_STATE =
      AccountReleases.compileRelease(
          AccountReleases.SOURCE.replace(
              "State(long balance) {}",
              "State(long balance, String padding) {"
                  + " State(long balance) { this(balance, \"x\".repeat(32_000)); } }"));

  @Test
  void newOwnerReadsOnlyTheRecordsThatItsLargeStandbyStateLacks() {
    TestWorker leader = startLeaderOfLargeState();
    followPartition(() -> leader.sendDeposit(STREAM, 1), () -> leader.sendDeposit(STREAM, 2));
    assertThat(worker.rehydrationCount).as("loads of the standby").hasValue(1);
    assertThat(worker.appendCount).hasValue(0);
    leader.sendDeposit(STREAM, 4);
    partition.electLeader(worker);
    worker.readRecordCount.set(0);

    worker.sendDeposit(STREAM, 8);

    assertThat(worker.readRecordCount).hasValue(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(15);
  }

  @Test
  void successorKeepsALargeBusyStateWithoutBeingOfferedThePartition() throws InterruptedException {
    TestWorker leader = partition.startWorker();
    partition.deployVersions(assignVersion(1, AccountReleases.WITH_PADDING));
    leader.sendDeposit(STREAM, 300_000);
    RequestExecutor node =
        _ -> {
          Response.Builder response = Response.newBuilder();
          response
              .getClusterBuilder()
              .getNodeStatusBuilder()
              .addReplicasBuilder()
              .setGroupId(TestPartition.GROUP_ID)
              .setLeaderNodeId(2)
              .setSuccessor(true)
              .setAppliedIndex(
                  Futures.await(partition.store.getPartitionState(TestPartition.GROUP_ID))
                      .getAppliedIndex());
          return CompletableFuture.completedFuture(response.build());
        };
    try (BackgroundLoop preparation = worker.runtime.createFailoverPreparation(node)) {
      preparation.start();
      worker.host.preparationEnd.await();
      assertThat(worker.downloadedReleases).containsExactly(AccountReleases.WITH_PADDING);
      for (int index = 0; index < 5; index++) {
        leader.sendDeposit(STREAM, 1);
      }
      waitUntil(
          () -> {
            preparation.awaitIteration(Duration.ofMinutes(1));
            return worker.readRecordCount.get() >= 5;
          });
      preparation.awaitIteration(Duration.ofMinutes(1));
    }
    leader.sendDeposit(STREAM, 1);
    partition.electLeader(worker);
    worker.readRecordCount.set(0);

    worker.sendDeposit(STREAM, 1);

    assertThat(worker.readRecordCount).hasValue(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(300_007);
  }

  @Test
  void stateFromBeforeAMigrationIsNotUsed() {
    TestWorker leader = startLeaderOfLargeState();
    followPartition(() -> leader.sendDeposit(STREAM, 1));
    partition.deployVersions(assignVersion(1, LARGE_STATE), assignVersion(2, SECOND_VERSION));
    leader.runtime.getContext().migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {});
    partition.electLeader(worker);

    assertThat(worker.sendDeposit(STREAM, 2).getLogicVersion()).isEqualTo(2);
    assertThat(worker.getBalance(STREAM)).isEqualTo(102);
  }

  @Test
  void standbyLoadsBothReleasesOfATakeoverAndAnOutdatedSmallStateIsNotUsed() {
    TestWorker leader = partition.startWorker();
    partition.deployVersions(assignVersion(1, FIXED).setShadowRelease(ORIGINAL));
    followPartition(() -> leader.sendDeposit(STREAM, 1), () -> leader.sendDeposit(OTHER_STREAM, 1));
    assertThat(worker.downloadedReleases).containsExactlyInAnyOrder(FIXED, ORIGINAL);
    leader.sendDeposit(STREAM, 2);
    partition.electLeader(worker);

    worker.sendDeposit(STREAM, 4);
    worker.sendDeposit(OTHER_STREAM, 4);

    assertThat(worker.getBalance(STREAM)).isEqualTo(7);
    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(5);
  }

  /** The stream has a snapshot, and a tail after it. */
  private TestWorker startLeaderOfLargeState() {
    TestWorker leader = partition.startWorker();
    partition.deployVersions(assignVersion(1, LARGE_STATE));
    for (int index = 0; index < 40; index++) {
      leader.sendDeposit(STREAM, 0);
    }
    return leader;
  }

  /** Runs each action while {@link #worker} is a standby, and lets it catch up after each. */
  private void followPartition(Runnable... actions) {
    worker.sendAssignment(
        Assignment.newBuilder().addStandbyGroupIds(TestPartition.GROUP_ID).build());
    awaitNewRound();
    for (Runnable action : actions) {
      action.run();
      awaitNewRound();
    }
    worker.sendAssignment(Assignment.getDefaultInstance());
    // A round that has already begun must not read later changes.
    worker.network =
        request ->
            request.getStoreQuery().hasReadChanges()
                ? TestWorker.createFailure(ErrorCode.UNAVAILABLE)
                : partition.execute(request);
  }

  private void awaitNewRound() {
    int initialCount = worker.host.standbyRoundCount.get();
    waitUntil(() -> worker.host.standbyRoundCount.get() >= initialCount + 2);
  }
}
