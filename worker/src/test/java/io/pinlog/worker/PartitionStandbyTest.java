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
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.worker.deploy.BackgroundLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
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
    try (BackgroundLoop preparation = createPreparation(() -> true)) {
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
  void newOwnerRestoresASnapshotThatIsLaterThanItsStandbyState() {
    TestWorker leader = startLeaderOfLargeState();
    followPartition(() -> leader.sendDeposit(STREAM, 1));
    int depositCount = depositUntilNextSnapshot(leader, LARGE_STATE);
    partition.electLeader(worker);
    int tailRecordCount = partition.loadStream(STREAM, LARGE_STATE).getRecordsCount();
    worker.readRecordCount.set(0);

    worker.sendDeposit(STREAM, 1);

    assertThat(worker.readRecordCount).hasValue(tailRecordCount);
    assertThat(worker.getBalance(STREAM)).isEqualTo(depositCount + 2);
  }

  @Test
  void successorRestoresASnapshotThatIsLaterThanItsState() throws InterruptedException {
    ByteString release = AccountReleases.WITH_PADDING;
    TestWorker leader = partition.startWorker();
    partition.deployVersions(assignVersion(1, release));
    leader.sendDeposit(STREAM, 270_000);
    // With this snapshot, the next one is due after several hundred records.
    int depositCount = depositUntilNextSnapshot(leader, release);
    AtomicBoolean isEnabled = new AtomicBoolean(true);
    try (BackgroundLoop preparation = createPreparation(isEnabled::get)) {
      preparation.start();
      worker.host.preparationEnd.await();
      isEnabled.set(false);
      preparation.awaitIteration(Duration.ofMinutes(1));
      preparation.awaitIteration(Duration.ofMinutes(1));
      depositCount += depositUntilNextSnapshot(leader, release);
      int tailRecordCount = partition.loadStream(STREAM, release).getRecordsCount();
      worker.readRecordCount.set(0);

      isEnabled.set(true);
      waitUntil(
          () -> {
            preparation.awaitIteration(Duration.ofMinutes(1));
            return worker.readRecordCount.get() > 0;
          });
      preparation.awaitIteration(Duration.ofMinutes(1));

      assertThat(worker.readRecordCount).hasValue(tailRecordCount);
    }
    partition.electLeader(worker);
    worker.readRecordCount.set(0);
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.readRecordCount).hasValue(0);
    assertThat(worker.getBalance(STREAM)).isEqualTo(270_001 + depositCount);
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

  /** Makes {@link #worker} the successor. Its rounds fail while {@code isEnabled} is false. */
  private BackgroundLoop createPreparation(BooleanSupplier isEnabled) {
    RequestExecutor node =
        _ -> {
          if (!isEnabled.getAsBoolean()) {
            return TestWorker.createFailure(ErrorCode.UNAVAILABLE);
          }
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
    return worker.runtime.createFailoverPreparation(node);
  }

  /** Deposits 1 until a tail follows a snapshot after the present head, and returns the count. */
  private int depositUntilNextSnapshot(TestWorker leader, ByteString release) {
    long nextPosition = partition.loadStream(STREAM, release).getHead().getNextPosition();
    int depositCount = 0;
    LoadStreamResponse stored;
    do {
      for (int index = 0; index < 7; index++) {
        leader.sendDeposit(STREAM, 1);
        depositCount++;
      }
      stored = partition.loadStream(STREAM, release);
    } while (stored.getSnapshot().getPosition() < nextPosition || stored.getRecordsCount() == 0);
    return depositCount;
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
