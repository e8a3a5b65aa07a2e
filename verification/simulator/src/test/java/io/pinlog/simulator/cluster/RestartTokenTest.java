package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static io.pinlog.simulator.cluster.Scenario.D;
import static io.pinlog.simulator.cluster.Scenario.E;
import static io.pinlog.simulator.cluster.Scenario.isAmong;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.TokenConfirmation;
import io.pinlog.raft.Message.TokenRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A graceful restart needs one running peer, and its token never makes an old disk count. */
class RestartTokenTest {
  private final Scenario scenario = new Scenario(3);

  @Test
  void twoNodesRestartInTurnWhileTheThirdIsDown() {
    scenario.crashNode(C);
    for (long nodeId : List.of(B, A, A, B, B, A)) {
      stopGracefully(nodeId);
      scenario.runFor(5_000);
      scenario.startNode(nodeId);
      scenario.waitUntil(() -> !scenario.getStatus(nodeId).recovering());
      scenario.commitWrite(scenario.getStatus(nodeId).leaderId());
    }
    scenario.startNode(C);
    scenario.checkRecovery();
  }

  /**
   * The target of a transfer would raise its term, and could not win once the leader has stopped.
   */
  @Test
  void leaderWithATokenStartsNoTransfer() {
    scenario.crashNode(C);
    scenario.runFor(1_000);
    scenario.getProcess(A).host.requestRestartTokens();
    scenario.runFor(50);
    scenario.deliverOnly((link, _) -> link.senderId() == A);
    var _ = scenario.getReplica(A).transferLeadership(B);
    scenario.runFor(50);
    scenario.cluster.getNode(A).stopGracefully();

    scenario.connectOnly(A, B);
    scenario.startNode(A);
    scenario.waitUntil(() -> !scenario.getStatus(A).recovering());
    scenario.commitWrite(scenario.getStatus(A).leaderId());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 20, 300})
  void replicaThatStopsBeforeTheElectionWaitsForANewToken(long runMs) {
    scenario.crashNode(C);
    stopGracefully(B);
    scenario.runFor(5_000);
    scenario.startNode(B);
    scenario.runFor(runMs);
    for (int elapsedMs = 0;
        elapsedMs < 4_000 && scenario.getProcess(B).host.requestRestartTokens();
        elapsedMs += 10) {
      scenario.runFor(10);
    }
    scenario.cluster.getNode(B).stopGracefully();
    assertThat(scenario.createBackup(B).restartTokens()).containsOnlyKeys(0);

    scenario.startNode(B);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
  }

  /** A leader that loses its quorum sends {@code TimeoutNow}, which would raise the term. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void claimSurvivesTheResignationOfItsWitness(boolean startFails) {
    scenario.crashNode(C);
    scenario.commitWrite(A);
    stopGracefully(B);
    scenario.deliverOnly((link, _) -> link.senderId() == A);
    scenario.startNode(B);
    scenario.waitUntil(() -> !scenario.getStatus(A).isLeader());
    scenario.runFor(200);
    if (startFails) {
      scenario.crashNode(B);
      scenario.runFor(50);
      scenario.startNode(B);
    }

    scenario.connectOnly(A, B);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    scenario.commitWrite(scenario.getStatus(B).leaderId());
  }

  @Test
  void tokenSurvivesAReboot() {
    scenario.crashNode(C);
    stopGracefully(B);
    scenario.restartNode(B);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
  }

  /** The schedule that loses a write if either of two peers may confirm a token. */
  @ParameterizedTest
  @ValueSource(longs = {A, B})
  void diskFromAGracefulStopDoesNotElectALaggingPeer(long restartedId) {
    long peerId = restartedId == A ? B : A;
    scenario.connectOnly(A, B);
    scenario.runFor(200);
    Disk backup = stopGracefully(restartedId);
    scenario.startNode(restartedId);
    scenario.waitUntil(() -> !scenario.getStatus(restartedId).recovering());
    scenario.commitWrite(scenario.getStatus(peerId).leaderId());

    scenario.restoreNode(restartedId, backup);
    scenario.connectOnly(restartedId, C);
    assertNeverLeads(restartedId, C);
    scenario.checkRecovery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessConfirmsOnlyOneIncarnation(boolean requestRepeated) {
    scenario.crashNode(C);
    List<Message> requests = recordMessages(TokenRequest.class);
    Disk backup = stopGracefully(B);
    List<Message> confirmations = recordMessages(TokenConfirmation.class);
    scenario.startNode(B);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    scenario.commitWrite(A);
    assertThat(scenario.getStatus(A).term()).isEqualTo(confirmations.getFirst().term());

    scenario.crashNode(B);
    scenario.runFor(50);
    if (requestRepeated) {
      scenario.deliverMessage(B, A, requests.getFirst());
      scenario.runFor(10);
    }
    scenario.restoreNode(B, backup);
    scenario.deliverMessage(A, B, confirmations.getFirst());
    assertNeverRecovers(B);
  }

  @Test
  void recoveringReplicaGetsNoToken() {
    scenario.crashNode(C);
    scenario.restartNode(B);
    scenario.waitUntil(() -> scenario.getStatus(B).leaderId() == A);
    scenario.runFor(100);
    assertThat(scenario.getProcess(B).host.requestRestartTokens()).isFalse();
  }

  @Test
  void laterTermVoidsTheToken() {
    Disk backup = stopGracefully(B);
    scenario.awaitSuccess(scenario.getReplica(A).transferLeadership(C));
    // A never sees the incarnation of B that acknowledges this write.
    scenario.deliverOnly((link, _) -> !isAmong(link, A, B));
    scenario.startNode(B);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    scenario.connectOnly(B, C);
    scenario.commitWrite(C);

    scenario.restoreNode(B, backup);
    scenario.connectOnly(A, B);
    assertNeverLeads(A, B);
    scenario.checkRecovery();
  }

  @Test
  void holderThatHasVotedInALaterTermStoresNoToken() {
    scenario.getProcess(B).host.requestRestartTokens();
    scenario.runFor(50);
    scenario.connectOnly(B, C);
    scenario.waitUntil(() -> scenario.getStatus(B).leaderId() > A);
    scenario.cluster.getNode(B).stopGracefully();
    assertThat(scenario.createBackup(B).restartTokens()).isEmpty();
  }

  @Test
  void changeOfVotersVoidsTheToken() {
    scenario.getProcess(D).openReplica(0, Checkpoint.EMPTY);
    scenario.awaitSuccess(scenario.getReplica(A).addLearner(D));
    scenario.waitUntil(() -> scenario.getStatus(A).caughtUpMembers().contains(D));
    stopGracefully(B);
    scenario.awaitSuccess(scenario.getReplica(A).promoteLearner(D, 0));

    List<Message> confirmations = recordMessages(TokenConfirmation.class);
    scenario.startNode(B);
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    assertThat(confirmations).isEmpty();
  }

  @Test
  void tokenDoesNotCoverALogThatLacksAnAcknowledgedEntry() {
    scenario.crashNode(C);
    Disk oldDisk = scenario.createBackup(B);
    scenario.commitWrite(A);
    oldDisk.restartTokens().putAll(stopGracefully(B).restartTokens());
    scenario.restoreNode(B, oldDisk);
    assertNeverRecovers(B);
  }

  @Test
  void groupOfFiveGrantsNoToken() {
    Scenario large = new Scenario(5);
    for (long nodeId : List.of(A, E)) {
      assertThat(large.getProcess(nodeId).host.requestRestartTokens()).isFalse();
    }
  }

  /** Returns a copy of the stopped node's disk. */
  private Disk stopGracefully(long nodeId) {
    scenario.runFor(200);
    assertThat(scenario.getProcess(nodeId).host.requestRestartTokens()).isTrue();
    scenario.runFor(50);
    scenario.cluster.getNode(nodeId).stopGracefully();
    Disk backup = scenario.createBackup(nodeId);
    assertThat(backup.restartTokens()).containsOnlyKeys(0);
    return backup;
  }

  private List<Message> recordMessages(Class<? extends Message.Body> type) {
    List<Message> messages = new ArrayList<>();
    scenario.deliverOnly((_, message) -> !type.isInstance(message.body()) || messages.add(message));
    return messages;
  }

  private void assertNeverRecovers(long nodeId) {
    scenario.assertNever(() -> !scenario.getStatus(nodeId).recovering(), 10_000);
  }

  private void assertNeverLeads(long firstId, long secondId) {
    scenario.runFor(1_000);
    scenario.assertNever(
        () -> scenario.getStatus(firstId).isLeader() || scenario.getStatus(secondId).isLeader(),
        10_000);
  }
}
