package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static io.pinlog.simulator.cluster.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaException.Reason;
import io.pinlog.core.replica.ReplicaOptions;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.core.replica.StateMachine;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.Message;
import io.pinlog.raft.RaftOptions;
import io.pinlog.raft.Role;
import io.pinlog.simulator.cluster.Network.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted behavior of the replica host with default options. All times are simulated. */
class ReplicationTest {
  private final Scenario scenario = new Scenario(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesResumeAfterTheLeaderStops(boolean paused) {
    for (long seed = 1; seed <= 200; seed++) {
      Scenario failover = new Scenario(3, seed);
      long startMs = failover.getTimeMillis();
      if (paused) {
        failover.pauseNode(A, 10_000);
      } else {
        failover.crashNode(A);
      }
      failover.waitUntil(
          () -> failover.getStatus(B).leaderReady() || failover.getStatus(C).leaderReady());
      failover.commitWrite(failover.getStatus(B).leaderId());
      assertThat(failover.getTimeMillis() - startMs).as("seed %d", seed).isLessThan(1_500);
    }
  }

  @Test
  void rejoiningFollowerDoesNotCauseAnElection() {
    long term = scenario.getStatus(A).term();
    scenario.connectOnly(A, B);
    scenario.runFor(10_000);
    scenario.checkRecovery();
    scenario.pauseNode(B, 10_000);
    scenario.assertNever(
        () -> scenario.getStatus(A).term() != term || !scenario.getStatus(A).isLeader(), 600_000);
  }

  @Test
  void simultaneousPauseOfAllNodesDoesNotCauseAnElection() {
    List.of(A, B, C).forEach(nodeId -> scenario.pauseNode(nodeId, 5_000));
    scenario.assertNever(() -> !scenario.getStatus(A).isLeader(), 10_000);
  }

  @Test
  void responsesThatPredateAReadDoNotConfirmIt() {
    scenario.setFilter((link, _) -> link.receiverId() == A ? Action.WITHHOLD : Action.DELIVER);
    scenario.runFor(200);
    scenario.connectOnly(B, C);
    scenario.pauseNode(A, 3_000);
    scenario.runFor(2_000);
    scenario.commitWrite(scenario.getStatus(B).leaderId());
    scenario.runFor(1_000);

    assertThat(scenario.getStatus(A).isLeader()).isTrue();
    CompletableFuture<Long> barrier = scenario.getReplica(A).awaitReadBarrier();
    scenario.runFor(1);
    assertThat(scenario.cluster.network.releaseFrames(B)).isPositive();
    assertThat(scenario.awaitFailure(barrier).getReason()).isEqualTo(Reason.NOT_LEADER);
  }

  @Test
  void commitWaitsForTheFsyncOfAMajority() {
    List.of(A, B).forEach(nodeId -> stallDisk(nodeId, 1_000));
    CompletableFuture<Response> write = scenario.proposeWrite(A);
    scenario.assertNever(write::isDone, 990);
    scenario.awaitSuccess(write);
  }

  @Test
  void entryOfAnEarlierTermIsNotCommittedByCountingReplicas() {
    long index = scenario.getStatus(A).lastIndex() + 1;
    scenario.connectOnly();
    // An entry of this size is sent without the no-op that follows it.
    scenario.awaitFailure(
        scenario.sendRequest(A, createPaddedWrite(RaftOptions.DEFAULT.maxBatchBytes())));
    scenario.deliverOnly(
        (link, message) ->
            Scenario.isAmong(link, A, B)
                && !(message.body() instanceof Message.AppendRequest request
                    && request.entries().stream().anyMatch(entry -> entry.index() > index)));
    scenario.waitUntil(() -> scenario.getStatus(B).lastIndex() == index);
    scenario.assertNever(() -> scenario.getStatus(A).commitIndex() >= index, 2_000);
    scenario.checkRecovery();
  }

  @Test
  void candidateSendsNothingBeforeItsTermIsDurable() {
    long term = scenario.getStatus(A).term();
    stallDisk(B, 400);
    CompletableFuture<ReplicaStatus> transfer = scenario.getReplica(A).transferLeadership(B);
    scenario.assertNever(
        () -> scenario.getStatus(A).term() > term || scenario.getStatus(C).term() > term, 390);
    assertThat(scenario.getStatus(B).role()).isEqualTo(Role.CANDIDATE);
    scenario.awaitSuccess(transfer);
  }

  @Test
  void followersCommitForALeaderWithASlowDiskAndThenReplaceIt() {
    stallDisk(A, 60_000);
    scenario.commitWrite(A);
    scenario.waitUntil(
        () -> scenario.getStatus(B).leaderReady() || scenario.getStatus(C).leaderReady());
  }

  @Test
  void stalledStateMachineMovesLeadershipOnlyAfterSeveralSeconds() {
    scenario.cluster.getNode(A).stateMachineStalledUntilMs = scenario.getTimeMillis() + 20_000;
    CompletableFuture<Response> write = scenario.proposeWrite(A);
    scenario.assertNever(() -> !scenario.getStatus(A).isLeader(), 5_000);
    scenario.runFor(3_000);
    assertThat(scenario.getStatus(A).leaderId()).isIn(B, C);
    scenario.awaitSuccess(write);
  }

  @Test
  void restartReplaysOnlyRecentEntries() {
    scenario.awaitSuccess(scenario.sendRequest(A, createPaddedWrite(600 << 10)));
    scenario.commitWrite(A);
    long index = scenario.getStatus(A).commitIndex();
    StateMachine<?> state = scenario.cluster.getNode(B).findReplica(0).stateMachine();
    scenario.waitUntil(() -> state.getDurableIndex() >= index);
  }

  @Test
  void nodeThatAvoidsSuccessionKeepsItsLeadershipButGetsNoOther() {
    for (long nodeId : List.of(A, B, C)) {
      scenario.getProcess(nodeId).host.setSuccessionAvoided(nodeId == A);
    }
    scenario.assertNever(() -> !scenario.getStatus(A).isLeader(), 2_000);
    scenario.getProcess(B).host.setSuccessionAvoided(true);
    scenario.getProcess(C).host.setSuccessionAvoided(true);
    scenario.runFor(300);
    scenario.getProcess(A).host.setLeadershipAvoided(true);
    scenario.assertNever(() -> !scenario.getStatus(A).isLeader(), 2_000);
    scenario.getProcess(C).host.setSuccessionAvoided(false);
    scenario.waitUntil(() -> scenario.getStatus(C).leaderReady());
  }

  @Test
  void corruptLeaderIsRepairedWhileAllNodesAvoidLeadership() {
    for (long nodeId : List.of(A, B, C)) {
      scenario.getProcess(nodeId).host.setLeadershipAvoided(nodeId != A);
    }
    scenario.runFor(500);
    assertThat(scenario.getStatus(A).isLeader()).isTrue();
    scenario
        .getReplica(A)
        .reportCorruption(new CorruptDataException(ObservedStateMachine.INJECTED_CORRUPTION));
    scenario.waitUntil(() -> scenario.getStatus(A).recovering());
    scenario.waitUntil(() -> !scenario.getStatus(A).recovering());
    assertThat(scenario.getStatus(A).leaderId()).isIn(B, C);
  }

  @Test
  void leaderThatReceivesNothingIsReplacedAfterOneTimeout() {
    scenario.deliverOnly((link, _) -> link.receiverId() != A);
    scenario.runFor(900);
    assertThat(List.of(B, C)).anyMatch(nodeId -> scenario.getStatus(nodeId).leaderReady());
  }

  @Test
  void stallOfAllDisksAndStateMachinesDoesNotMoveLeadership() {
    for (long nodeId : List.of(A, B, C)) {
      stallDisk(nodeId, 3_000);
      scenario.cluster.getNode(nodeId).stateMachineStalledUntilMs =
          scenario.getTimeMillis() + 20_000;
    }
    CompletableFuture<Response> write = scenario.proposeWrite(A);
    scenario.assertNever(() -> !scenario.getStatus(A).isLeader(), 40_000);
    scenario.awaitSuccess(write);
  }

  @Test
  void failedFsyncStopsTheNode() {
    scenario.cluster.getNode(B).disk.logDirectory().syncFailing = true;
    scenario.commitWrite(A);
    scenario.waitUntil(() -> scenario.getProcess(B) == null);
  }

  @Test
  void leadershipTransferLeavesNoOutcomeUnknown() {
    CompletableFuture<Response> before = scenario.proposeWrite(A);
    scenario.runFor(0);
    CompletableFuture<ReplicaStatus> transfer = scenario.getReplica(A).transferLeadership(B);
    CompletableFuture<Response> during = scenario.proposeWrite(A);
    scenario.awaitSuccess(transfer);
    scenario.awaitSuccess(before);
    assertThat(scenario.awaitFailure(during).getReason()).isEqualTo(Reason.NOT_LEADER);
    assertThat(scenario.awaitFailure(during).getLeaderId()).isEqualTo(B);
  }

  @Test
  void learnerIsPromotedOnlyAfterCatchingUpAndCountsTowardNoQuorum() {
    scenario.awaitSuccess(scenario.getReplica(A).addLearner(D));
    assertThat(scenario.awaitFailure(scenario.getReplica(A).promoteLearner(D, 0)).getReason())
        .isEqualTo(Reason.NOT_READY);
    scenario.getProcess(D).openReplica(0, Checkpoint.EMPTY);
    scenario.waitUntil(() -> !scenario.getStatus(D).recovering());

    scenario.connectOnly(A, D);
    assertThat(scenario.awaitFailure(scenario.proposeWrite(A)).getReason())
        .isEqualTo(Reason.OUTCOME_UNKNOWN);
    scenario.assertNever(() -> !scenario.cluster.findLeaders(0).isEmpty(), 5_000);
  }

  @Test
  void largestCommandIsReplicatedAndALargerOneIsRefused() {
    scenario.crashNode(C);
    scenario.awaitSuccess(scenario.sendRequest(A, createPaddedWrite(Entry.MAX_DATA_BYTES - 100)));
    assertThat(
            scenario
                .awaitFailure(
                    scenario.getReplica(A).proposeCommand(new byte[Entry.MAX_DATA_BYTES + 1]))
                .getReason())
        .isEqualTo(Reason.INVALID_REQUEST);
  }

  @Test
  void overloadIsRefusedUntilPendingRequestsComplete() {
    CompletableFuture<Response> large =
        scenario.sendRequest(
            A, createPaddedWrite((int) ReplicaOptions.DEFAULT.maxPendingBytes() / 4));
    assertThat(scenario.awaitFailure(scenario.proposeWrite(A)).getReason())
        .isEqualTo(Reason.OVERLOADED);
    scenario.awaitSuccess(large);
    scenario.commitWrite(A);
  }

  @Test
  void replicaBehindTheCompactedLogImportsAStateEvenIfAllVotersAreRecovering() {
    scenario.crashNode(C);
    for (int i = 0; i < 20; i++) {
      scenario.awaitSuccess(scenario.sendRequest(A, createPaddedWrite(200_000)));
      scenario.runFor(1_000);
    }
    List.of(A, B, C).forEach(scenario::restartNode);
    scenario.checkRecovery();
    assertThat(scenario.cluster.coverage.getCounts()).containsEntry("Kind.IMPORT_COMPLETED", 1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveRateLimitsATransferUnlessAVoterIsMissing(boolean voterMissing) {
    for (int i = 0; i < 400; i++) {
      scenario.commitWrite(A);
    }
    if (voterMissing) {
      scenario.crashNode(C);
    }
    scenario.runFor(1_000);
    scenario.getProcess(A).host.setMoveRate(2_000);

    scenario.getProcess(Scenario.D).openReplica(0, Checkpoint.EMPTY);
    scenario.getReplica(A).addLearner(Scenario.D);
    scenario.runFor(3_000);

    assertThat(scenario.getStatus(A).caughtUpMembers().contains(Scenario.D))
        .isEqualTo(voterMissing);
    scenario.getProcess(A).host.setMoveRate(1 << 20);
    scenario.waitUntil(() -> scenario.getStatus(A).caughtUpMembers().contains(Scenario.D));
    assertThat(scenario.cluster.coverage.getCounts()).containsEntry("Kind.EXPORT_STARTED", 1L);
  }

  @Test
  void onlyVoterRefusesToOpenWithoutItsState() {
    Scenario single = new Scenario(1);
    for (int i = 0; i < 20; i++) {
      single.awaitSuccess(single.sendRequest(A, createPaddedWrite(200_000)));
      single.runFor(1_000);
    }
    single.crashNode(A);
    single.cluster.getNode(A).disk.stores().clear();
    assertThatThrownBy(() -> single.restartNode(A))
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("restore it from a backup");
  }

  @Test
  void reportedLeaderCrashShortensTheElection() {
    long startMs = scenario.getTimeMillis();
    scenario.crashNode(A);
    List.of(B, C).forEach(nodeId -> scenario.getProcess(nodeId).host.reportPeerDown(A));
    scenario.waitUntil(() -> scenario.getStatus(B).leaderReady());
    assertThat(scenario.getTimeMillis() - startMs).isLessThan(150);
  }

  @Test
  void simultaneousPreVotesElectALeaderInOneTerm() {
    Scenario current = new Scenario(3);
    long initialTerm = current.getStatus(A).term();
    current.pauseNode(A, 60_000);
    current.getProcess(B).host.reportPeerDown(A);
    current.getProcess(C).host.reportPeerDown(A);
    current.getReplica(B).startElection();
    current.getReplica(C).startElection();
    current.waitUntil(() -> current.getStatus(B).isLeader() || current.getStatus(C).isLeader());

    assertThat(current.getStatus(B).term()).isEqualTo(initialTerm + 1);
  }

  @Test
  void preferredSuccessorReplacesAPausedOrIneligibleLeader() {
    for (long successorId : List.of(B, C)) {
      for (boolean paused : List.of(true, false)) {
        Scenario current = new Scenario(3);
        List<String> events = new ArrayList<>();
        for (long nodeId : List.of(A, B, C)) {
          current.getReplica(nodeId).setPreferredSuccessor(successorId);
          current.getProcess(nodeId).host.addEventListener(event -> events.add(event.detail()));
        }
        if (paused) {
          current.pauseNode(A, 60_000);
        } else {
          current.getProcess(A).host.setLeadershipAvoided(true);
        }
        current.waitUntil(() -> current.getStatus(B).isLeader() || current.getStatus(C).isLeader());

        assertThat(current.getStatus(successorId).isLeader()).isTrue();
        assertThat(events)
            .anyMatch(event -> event.contains(paused ? "sent nothing" : "not eligible"));
      }
    }
  }

  @Test
  void leaderThatMustLeaveNeedsNoFurtherResponse() {
    scenario.deliverOnly((link, _) -> link.receiverId() != A);
    scenario.proposeWrite(A);
    scenario.runFor(0);
    long lastIndex = scenario.getStatus(B).lastIndex() + 1;
    scenario.getProcess(A).host.setLeadershipAvoided(true);
    scenario.getReplica(A).transferLeadership(B);

    scenario.runFor(RaftOptions.DEFAULT.minElectionMs() / 2);

    assertThat(scenario.getStatus(B).leaderReady()).isTrue();
    assertThat(scenario.getStatus(B).commitIndex()).isGreaterThan(lastIndex);
  }

  @Test
  void busyLeaderCanLeaveOverLinksWhoseRoundTripExceedsTheCatchUpInterval() {
    for (int round = 0; round < 100; round++) {
      scenario.cluster.network.minLatencyMs = Math.min(10 * round, 350);
      scenario.proposeWrite(A);
      scenario.runFor(100);
    }
    scenario.getProcess(A).host.setLeadershipAvoided(true);
    for (int round = 0; round < 20 && scenario.getStatus(A).isLeader(); round++) {
      scenario.proposeWrite(A);
      scenario.runFor(100);
    }
    assertThat(scenario.getStatus(A).isLeader()).isFalse();
  }

  @Test
  void oneWrongCrashReportDoesNotCauseAnElection() {
    scenario.getProcess(B).host.reportPeerDown(A);
    scenario.assertNever(() -> !scenario.getStatus(A).isLeader(), 5_000);
  }

  private void stallDisk(long nodeId, long durationMs) {
    scenario.cluster.getNode(nodeId).diskStalledUntilMs = scenario.getTimeMillis() + durationMs;
  }

  private Request createPaddedWrite(int paddingBytes) {
    UnknownFieldSet.Field padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[paddingBytes]))
            .build();
    return scenario.createWrite().toBuilder()
        .setUnknownFields(UnknownFieldSet.newBuilder().addField(1_000, padding).build())
        .build();
  }
}
