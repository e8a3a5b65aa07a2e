package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static io.pinlog.simulator.cluster.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Message.StateOffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group with a damaged voter heals without an operator, unless that could lose a write. */
class DamagedVoterTest {
  private final Scenario scenario = new Scenario(3);

  @ParameterizedTest
  @ValueSource(longs = {A, C})
  void corruptStoreIsRepairedWhileAnotherVoterIsGone(long corruptId) {
    scenario.cluster.wipeNode(scenario.cluster.getNode(B));
    scenario.commitWrite(A);
    reportCorruption(corruptId);
    scenario.waitUntil(() -> !scenario.getStatus(corruptId).recovering());
    scenario.commitWrite(scenario.getStatus(corruptId).leaderId());
  }

  @Test
  void voterWithACorruptStoreRefusesAShorterLog() {
    scenario.connectOnly(A, B);
    scenario.commitWrite(A);
    scenario.crashNode(A);
    reportCorruption(B);
    scenario.setFilter(null);
    // B is elected, and C leads only after B has sent it the write.
    scenario.waitUntil(() -> !scenario.getStatus(B).recovering());
    scenario.startNode(A);
    scenario.checkRecovery();
  }

  @Test
  void restartedVoterCountsWhileItWaitsForAState() {
    scenario.deliverOnly((_, message) -> !(message.body() instanceof StateOffer));
    scenario.restartNode(B);
    reportCorruption(B);
    scenario.runFor(1_000);
    scenario.crashNode(C);
    scenario.commitWrite(A);
    assertThat(scenario.getStatus(B).recovering()).isTrue();
  }

  @Test
  void powerFailureAfterAMoveHealsWithOneLostReplica() {
    replaceBByD();
    List.of(A, C).forEach(scenario::restartNode);
    loseReplica(D);
    scenario.checkRecovery();
    assertThat(scenario.cluster.lostNodeIds).isEmpty();
  }

  @Test
  void lostReplicaDoesNotElectALaggingPeer() {
    replaceBByD();
    scenario.connectOnly(A, D);
    scenario.commitWrite(A);
    scenario.crashNode(A);
    loseReplica(D);
    scenario.setFilter(null);
    scenario.assertNever(() -> scenario.getStatus(C).isLeader(), 10_000);
    assertThat(scenario.getStatus(C).awaitedVoters()).containsExactly(A);

    scenario.startNode(A);
    scenario.checkRecovery();
  }

  private void replaceBByD() {
    scenario.getProcess(D).openReplica(0, Checkpoint.EMPTY);
    scenario.awaitSuccess(scenario.getReplica(A).addLearner(D));
    scenario.waitUntil(() -> scenario.getStatus(A).caughtUpMembers().contains(D));
    scenario.awaitSuccess(scenario.getReplica(A).promoteLearner(D, B));
    scenario.getProcess(B).deleteReplica(0);
    scenario.commitWrite(A);
    scenario.runFor(200);
  }

  private void loseReplica(long nodeId) {
    scenario.restoreNode(nodeId, scenario.createBackup(nodeId).copyWithoutReplicas());
    scenario.getProcess(nodeId).openReplica(0, Checkpoint.EMPTY);
  }

  private void reportCorruption(long nodeId) {
    scenario
        .getReplica(nodeId)
        .reportCorruption(new CorruptDataException(ObservedStateMachine.INJECTED_CORRUPTION));
    scenario.runFor(1);
    assertThat(scenario.getStatus(nodeId).recovering()).isTrue();
  }
}
