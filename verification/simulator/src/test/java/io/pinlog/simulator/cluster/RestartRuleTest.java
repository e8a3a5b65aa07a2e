package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static io.pinlog.simulator.cluster.Scenario.D;
import static io.pinlog.simulator.cluster.Scenario.E;
import static io.pinlog.simulator.cluster.Scenario.isAmong;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.Response;
import io.pinlog.core.replica.ReplicaException.Reason;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.AppendRequest;
import io.pinlog.raft.Message.TimeoutNow;
import io.pinlog.raft.Message.VoteResponse;
import io.pinlog.raft.Role;
import io.pinlog.simulator.cluster.Network.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first five tests are the schedules in which simpler restart rules lose data. */
class RestartRuleTest {
  @Test
  void forgottenVoteDoesNotLetTheOldLeaderCommit() {
    Scenario scenario = new Scenario(5);
    Disk backup = scenario.createBackup(C);
    // B learns every nonce as the leader, so its later candidacy needs only one round.
    scenario.awaitSuccess(scenario.getReplica(A).transferLeadership(B));
    scenario.runFor(1_000);
    scenario.awaitSuccess(scenario.getReplica(B).transferLeadership(A));
    scenario.runFor(1_000);
    collectVoteOfC(scenario);
    scenario.pauseNode(B, 3_000);

    scenario.restoreNode(C, backup);
    // D keeps A in office, but receives no entries.
    scenario.deliverOnly(
        (link, message) -> isAmong(link, A, C, E) || (isAmong(link, A, D) && !hasEntries(message)));
    CompletableFuture<Response> write = scenario.proposeWrite(A);
    scenario.assertNever(() -> write.isDone() || !scenario.getStatus(C).recovering(), 2_900);
    assertThat(scenario.getStatus(C).lastIndex()).isEqualTo(scenario.getStatus(A).lastIndex());

    scenario.connectOnly(B, D);
    scenario.waitUntil(() -> scenario.getStatus(B).isLeader());
    scenario.checkRecovery();
    assertThat(write).isCompletedExceptionally();
  }

  @Test
  void delayedAcknowledgementOfRestoredReplicaDoesNotCommit() {
    Scenario scenario = new Scenario(3);
    Disk backup = scenario.createBackup(B);
    scenario.setFilter(
        (link, _) ->
            !isAmong(link, A, B)
                ? Action.DROP
                : link.senderId() == B ? Action.WITHHOLD : Action.DELIVER);
    CompletableFuture<Response> write = scenario.proposeWrite(A);
    scenario.runFor(20);
    assertThat(scenario.cluster.findLeaders(0)).hasSize(1);

    scenario.restoreNode(B, backup);
    scenario.deliverOnly((link, message) -> isAmong(link, A, B) && !hasEntries(message));
    scenario.waitUntil(
        () ->
            scenario.getStatus(B).leaderId() == A
                && scenario.getStatus(B).appliedIndex() == scenario.getStatus(A).commitIndex());
    scenario.runFor(10);
    scenario.pauseNode(A, 3_000);
    scenario.connectOnly(B, C);
    scenario.assertNever(() -> scenario.cluster.findLeaders(0).size() > 1, 3_000);

    assertThat(scenario.cluster.network.releaseFrames(B)).isPositive();
    assertThat(scenario.awaitFailure(write).getReason()).isEqualTo(Reason.OUTCOME_UNKNOWN);
    scenario.checkRecovery();
  }

  @Test
  void restoredCandidateDoesNotWinTheSameTermOnOldVotes() {
    Scenario scenario = new Scenario(3);
    Disk backup = scenario.createBackup(B);
    Map<Long, Message> oldVotes = new TreeMap<>();
    List<Message> transferRequests = new ArrayList<>();
    scenario.deliverOnly(
        (link, message) -> {
          if (message.body() instanceof TimeoutNow) {
            transferRequests.add(message);
          } else if (message.body().equals(new VoteResponse(true))) {
            oldVotes.put(link.senderId(), message);
          }
          return link.senderId() != B || !(message.body() instanceof AppendRequest);
        });
    scenario.getReplica(A).transferLeadership(B);
    scenario.waitUntil(() -> scenario.getStatus(B).isLeader() && oldVotes.size() == 2);
    scenario.runFor(10);
    long term = scenario.getStatus(B).term();

    scenario.restoreNode(B, backup);
    scenario.deliverMessage(A, B, transferRequests.getFirst());
    scenario.waitUntil(() -> scenario.getStatus(B).role() == Role.CANDIDATE);
    assertThat(scenario.getStatus(B).term()).isEqualTo(term);
    for (int i = 0; i < 3; i++) {
      oldVotes.forEach((voter, vote) -> scenario.deliverMessage(voter, B, vote));
    }
    scenario.assertNever(
        () -> scenario.getStatus(B).isLeader() && scenario.getStatus(B).term() == term, 2_000);
    scenario.checkRecovery();
  }

  @Test
  void deletedReplicaDoesNotVoteInAnObsoleteConfiguration() {
    Scenario scenario = new Scenario(3);
    Disk backup = scenario.createBackup(A);
    replaceBWithoutC(scenario);
    scenario.getProcess(B).deleteReplica(0);
    scenario.runFor(100);
    scenario.getProcess(B).openReplica(0, Checkpoint.EMPTY);

    scenario.restoreNode(A, backup);
    scenario.connectOnly(A, B, C);
    scenario.assertNever(() -> !scenario.cluster.findLeaders(0).isEmpty(), 10_000);
    assertThat(scenario.getStatus(A).awaitedVoters()).containsExactly(B);

    scenario.checkRecovery();
    assertThat(scenario.getStatus(A).configuration().voters()).containsExactly(A, C, D);
  }

  @Test
  void candidateDoesNotCollectForgottenVotesAcrossTwoRestores() {
    Scenario scenario = new Scenario(5);
    long term = scenario.getStatus(A).term();
    Disk backupOfC = scenario.createBackup(C);
    Disk backupOfD = scenario.createBackup(D);
    collectVoteOfC(scenario);
    scenario.pauseNode(B, 1_000);
    scenario.restoreNode(C, backupOfC);
    List<Message> votesOfD = new ArrayList<>();
    scenario.deliverOnly(
        (link, message) -> {
          if (link.senderId() == D && link.receiverId() == B) {
            votesOfD.add(message);
          }
          return message.term() == term
              ? link.receiverId() != B
              : link.senderId() == B && link.receiverId() == D;
        });
    scenario.waitUntil(() -> !scenario.getStatus(C).recovering());

    // Recovery through the log has made B's log too short for a second vote.
    scenario.waitUntil(() -> !votesOfD.isEmpty());
    assertThat(votesOfD.getFirst().body()).isEqualTo(new VoteResponse(false));
    scenario.pauseNode(B, 2_000);
    scenario.crashNode(D);
    scenario.runFor(10);
    scenario.restoreNode(D, backupOfD);
    scenario.waitUntil(() -> !scenario.getStatus(D).recovering());
    scenario.commitWrite(A);

    scenario.deliverMessage(D, B, votesOfD.getFirst());
    scenario.assertNever(() -> scenario.getStatus(B).isLeader(), 5_000);
    scenario.checkRecovery();
  }

  @Test
  void powerFailureWaitsForAllVotersAndNamesTheMissingOne() {
    Scenario scenario = new Scenario(3);
    List.of(A, B, C).forEach(scenario::crashNode);
    List.of(A, B).forEach(scenario::restartNode);
    scenario.assertNever(() -> !scenario.cluster.findLeaders(0).isEmpty(), 10_000);
    assertThat(scenario.getStatus(A).awaitedVoters()).containsExactly(C);

    scenario.restartNode(C);
    scenario.checkRecovery();
  }

  @Test
  void declaringANodeLostUnblocksOnlyAMajority() {
    Scenario scenario = new Scenario(3);
    scenario.crashNode(C);
    scenario.restartNode(B);
    assertThat(scenario.awaitFailure(scenario.proposeWrite(A)).getReason())
        .isEqualTo(Reason.OUTCOME_UNKNOWN);

    scenario.cluster.declareLost(C);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    scenario.commitWrite(scenario.getStatus(B).leaderId());

    scenario.crashNode(B);
    scenario.restartNode(A);
    scenario.cluster.declareLost(B);
    scenario.assertNever(() -> scenario.getStatus(A).isLeader(), 10_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void initialMemberWithoutAStoreVotesOnlyTogetherWithAllOthers(boolean logLost) {
    Scenario scenario = new Scenario(3);
    scenario.connectOnly(A, B);
    scenario.commitWrite(A);
    scenario.crashNode(A);
    Disk disk = scenario.createBackup(B);
    disk.stores().clear();
    scenario.restoreNode(B, logLost ? disk.copyWithoutReplicas() : disk);

    scenario.setFilter(null);
    scenario.assertNever(() -> !scenario.cluster.findLeaders(0).isEmpty(), 10_000);

    scenario.restartNode(A);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    scenario.checkRecovery();
    assertThat(scenario.cluster.lostNodeIds).isEmpty();
  }

  @Test
  void memberThatBootstrapsWithAnOutdatedMapElectsNobodyInTheInitialConfiguration() {
    Scenario scenario = new Scenario(3);
    replaceBWithoutC(scenario);
    scenario.restoreNode(C, scenario.createBackup(C).copyWithoutReplicas());
    assertThat(scenario.getStatus(C).configuration().voters()).containsExactly(A, B, C);

    scenario.connectOnly(B, C);
    scenario.assertNever(
        () -> scenario.getStatus(B).isLeader() || scenario.getStatus(C).isLeader(), 10_000);

    scenario.checkRecovery();
    assertThat(scenario.getStatus(C).configuration().voters()).containsExactly(A, C, D);
  }

  /** Changes the voters from ABC to ACD and commits a write, while C is disconnected. */
  private static void replaceBWithoutC(Scenario scenario) {
    scenario.connectOnly(A, B, D);
    scenario.getProcess(D).openReplica(0, Checkpoint.EMPTY);
    scenario.awaitSuccess(scenario.getReplica(A).addLearner(D));
    scenario.waitUntil(() -> scenario.getStatus(A).caughtUpMembers().contains(D));
    scenario.awaitSuccess(scenario.getReplica(A).promoteLearner(D, B));
    scenario.commitWrite(A);
  }

  /** Makes B a candidate with C's vote, while A remains the leader of the previous term. */
  private static void collectVoteOfC(Scenario scenario) {
    scenario.deliverOnly(
        (link, message) ->
            isAmong(link, B, C) || isAmong(link, A, D, E) || message.body() instanceof TimeoutNow);
    scenario.getReplica(A).transferLeadership(B);
    scenario.runFor(50);
    assertThat(scenario.getStatus(B).role()).isEqualTo(Role.CANDIDATE);
    assertThat(scenario.getStatus(C).term()).isEqualTo(scenario.getStatus(A).term() + 1);
  }

  private static boolean hasEntries(Message message) {
    return message.body() instanceof AppendRequest request && !request.entries().isEmpty();
  }
}
