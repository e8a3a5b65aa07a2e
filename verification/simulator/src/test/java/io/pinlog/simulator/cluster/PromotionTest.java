package io.pinlog.simulator.cluster;

import static io.pinlog.simulator.cluster.Scenario.A;
import static io.pinlog.simulator.cluster.Scenario.B;
import static io.pinlog.simulator.cluster.Scenario.C;
import static io.pinlog.simulator.cluster.Scenario.D;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.core.replica.ReplicaException.Reason;
import io.pinlog.raft.Checkpoint;
import org.junit.jupiter.api.Test;

/** The schedules in which a promotion without a joint configuration loses data or stops a group. */
class PromotionTest {
  @Test
  void growingPairCommitsNothingThatOneOldDiskCouldUndo() {
    Scenario scenario = createScenarioWithLearner(2, C);
    Disk backup = scenario.createBackup(A);
    scenario.connectOnly(A, C);
    scenario.getReplica(A).promoteLearner(C, 0);
    scenario.waitUntil(() -> scenario.getStatus(C).configuration().isVoter(C));
    assertThat(scenario.awaitFailure(scenario.proposeWrite(A)).getReason())
        .isEqualTo(Reason.OUTCOME_UNKNOWN);

    scenario.restoreNode(A, backup);
    scenario.connectOnly(A, B);
    scenario.commitWrite(waitForLeader(scenario));
    scenario.setFilter(null);
    scenario.waitUntil(() -> !scenario.getStatus(C).configuration().isVoter(C));
  }

  @Test
  void replacementOfAWipedVoterMayRestartDuringItsPromotion() {
    Scenario scenario = createScenarioWithLearner(3, D);
    scenario.cluster.wipeNode(scenario.cluster.getNode(C));
    scenario.getReplica(A).promoteLearner(D, C);
    scenario.waitUntil(() -> scenario.getStatus(A).configuration().isVoter(D));
    scenario.restartNode(D);

    scenario.commitWrite(A);
    scenario.checkRecovery();
    assertThat(scenario.getStatus(D).configuration().voters()).containsExactly(A, B, D);
  }

  @Test
  void zoneOfTheOldAndTheNewVoterMayFailDuringAMove() {
    Scenario scenario = createScenarioWithLearner(3, D);
    scenario.connectOnly(A, B);
    scenario.awaitSuccess(scenario.getReplica(A).promoteLearner(D, C));

    scenario.commitWrite(A);
    scenario.checkRecovery();
  }

  private static Scenario createScenarioWithLearner(int voterCount, long learnerId) {
    Scenario scenario = new Scenario(voterCount);
    scenario.getProcess(learnerId).openReplica(0, Checkpoint.EMPTY);
    scenario.awaitSuccess(scenario.getReplica(A).addLearner(learnerId));
    scenario.waitUntil(() -> scenario.getStatus(A).caughtUpMembers().size() == voterCount + 1);
    return scenario;
  }

  private static long waitForLeader(Scenario scenario) {
    scenario.waitUntil(() -> !scenario.cluster.findLeaders(0).isEmpty());
    return scenario.cluster.findLeaders(0).getFirst().nodeId;
  }
}
