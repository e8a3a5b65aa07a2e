package io.pinlog.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.Replica;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scripted schedules around one split. Until {@link #checkRecovery}, no operator runs. */
class SplitRecoveryTest {
  private static final int PARENT_ID = 1;
  private static final int CHILD_ID = 2;

  private final Scheduler scheduler = new Scheduler(1, null);
  private final Cluster cluster =
      new Cluster(scheduler, Settings.createFixed(3, 4).withGroupCount(2));
  private final Node spare = cluster.getNode(1);
  private final Node leader = cluster.getNode(2);
  private final Node follower = cluster.getNode(3);
  private final Node target = cluster.getNode(4);

  @BeforeEach
  void electLeader() {
    getReplica(leader, PARENT_ID).startElection();
    waitUntil(() -> leader.findStatus(PARENT_ID).caughtUpMembers().size() == 3);
    runClient(PARENT_ID);
  }

  @Test
  void majorityServesBothHalvesWithoutTheMap() {
    target.stopProcess(/* powerFailure= */ true);
    splitParent();
    runClient(PARENT_ID);
    runClient(CHILD_ID);

    target.startProcess();
    waitUntil(() -> leader.findStatus(CHILD_ID).caughtUpMembers().size() == 3);
    cluster.nodes.forEach(node -> node.stopProcess(/* powerFailure= */ true));
    cluster.nodes.forEach(Node::startProcess);
    runClient(CHILD_ID);
    assertThat(ClusterMaps.findGroup(cluster.splits.getMap(), CHILD_ID)).isEmpty();
    checkRecovery();
  }

  @Test
  void noVoterDropsTheChildSlotsBeforeTheSplitIsComplete() {
    target.pausedUntilMs = scheduler.getTimeMillis() + 500;
    target.findReplica(PARENT_ID).stateMachine().corrupt = true;
    splitParent();
    CompletableFuture<Configuration> removal =
        getReplica(leader, PARENT_ID).removeMember(target.nodeId);
    scheduler.runFor(10_000);

    assertThat(removal.exceptionNow()).hasMessageContaining("splitting");
    assertThat(getSlots(target)).isEqualTo(Slots.ALL);
    checkRecovery();
  }

  @Test
  void voterThatMissedTheEntryCompletesAQuorumOfAllVoters() {
    target.pausedUntilMs = scheduler.getTimeMillis() + 500;
    target.findReplica(PARENT_ID).stateMachine().corrupt = true;
    splitParent();
    runClient(CHILD_ID);
    follower.stopProcess(/* powerFailure= */ true);
    follower.startProcess();

    assertThat(target.findReplica(CHILD_ID)).isNull();
    checkRecovery();
    assertThat(target.wiped).isFalse();
  }

  @Test
  void lateEntryFillsAnOpenChildAfterItsOnlyCopyIsLost() {
    follower.stateMachineStalledUntilMs = scheduler.getTimeMillis() + 20_000;
    target.stateMachineStalledUntilMs = follower.stateMachineStalledUntilMs;
    splitParent();
    driveSplitUntil(() -> ClusterMaps.findGroup(cluster.splits.getMap(), CHILD_ID).isPresent());
    cluster.wipeNode(leader);
    for (Node node : List.of(follower, target)) {
      cluster.splits.copyMap(node);
      node.process.openReplica(CHILD_ID, cluster.getGroup(CHILD_ID).getBootstrapCheckpoint(node));
      assertThat(getSlots(node)).isEqualTo(Slots.ALL);
    }
    checkRecovery();
  }

  @Test
  void leaderWhosePreparationStallsTransfersItsLeadership() {
    long lastIndex = leader.findStatus(PARENT_ID).lastIndex();
    // Until the followers resume, the split entry cannot commit.
    for (Node node : List.of(follower, target)) {
      node.pausedUntilMs = scheduler.getTimeMillis() + 400;
    }
    repeatUntil(
        () -> getReplica(leader, PARENT_ID).requestSplit(CHILD_ID),
        () -> leader.findStatus(PARENT_ID).lastIndex() > lastIndex);
    leader.stateMachineStalledUntilMs = scheduler.getTimeMillis() + 20_000;
    scheduler.runFor(10_000);

    assertThat(getSlots(leader)).isEqualTo(Slots.ALL);
    assertThat(leader.findStatus(PARENT_ID).leaderId()).isIn(follower.nodeId, target.nodeId);
    checkRecovery();
  }

  @Test
  void restoredVoterCreatesARecoveringChild() {
    Disk backup = target.disk.createBackup();
    splitParent();
    runClient(CHILD_ID);
    long lastIndex = cluster.getGroup(CHILD_ID).getLastIndex();
    target.restoreDisk(backup);
    target.startProcess();

    waitUntil(() -> target.matchesStatus(CHILD_ID, status -> !status.recovering()));
    assertThat(target.findStatus(CHILD_ID).appliedIndex()).isGreaterThan(lastIndex);
    checkRecovery();
  }

  @Test
  void replayedEntryDoesNotReviveADeletedChild() {
    splitParent();
    driveSplitUntil(cluster.splits::isIdle);
    cluster.splits.copyMap(leader);
    spare.process.openReplica(CHILD_ID, Checkpoint.EMPTY);
    awaitChange(getReplica(leader, CHILD_ID).addLearner(spare.nodeId));
    waitUntil(() -> leader.findStatus(CHILD_ID).caughtUpMembers().contains(spare.nodeId));
    awaitChange(getReplica(leader, CHILD_ID).promoteLearner(spare.nodeId, target.nodeId));
    waitUntil(() -> !cluster.getGroup(CHILD_ID).getConfiguration().isMember(target.nodeId));
    cluster.splits.copyMap(target);
    target.process.deleteReplica(CHILD_ID);
    waitUntil(() -> target.process.isHealthy());

    target.stopProcess(/* powerFailure= */ false);
    target.disk.stores().remove(PARENT_ID);
    target.startProcess();
    waitUntil(() -> !getSlots(target).equals(Slots.ALL));
    assertThat(target.findReplica(CHILD_ID)).isNull();
    checkRecovery();
  }

  private void splitParent() {
    repeatUntil(
        () -> getReplica(leader, PARENT_ID).requestSplit(CHILD_ID),
        () -> !getSlots(leader).equals(Slots.ALL));
  }

  private void driveSplitUntil(BooleanSupplier condition) {
    repeatUntil(
        () -> {
          cluster.splits.copyMap(leader);
          cluster.groups.forEach(group -> cluster.splits.advanceSplit(group, leader));
        },
        condition);
  }

  private void repeatUntil(Runnable step, BooleanSupplier condition) {
    for (int attempt = 0; !condition.getAsBoolean(); attempt++) {
      assertThat(attempt).isLessThan(1_000);
      step.run();
      scheduler.runFor(20);
    }
  }

  private void runClient(int groupId) {
    GroupHistory group = cluster.getGroup(groupId);
    long expectedIndex = group.getLastIndex() + 50;
    Client client = new Client(cluster, group);
    waitUntil(() -> group.getLastIndex() >= expectedIndex);
    client.stopOperations();
    scheduler.runFor(300);
  }

  private void awaitChange(CompletableFuture<Configuration> change) {
    waitUntil(change::isDone);
    change.join();
  }

  private void waitUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 30_000)).as("condition within 30 s").isTrue();
  }

  private void checkRecovery() {
    new Operator(cluster);
    Simulation.checkConvergence(cluster);
  }

  private static Replica<?> getReplica(Node node, int groupId) {
    return node.findReplica(groupId).replica();
  }

  private static SlotRange getSlots(Node node) {
    return node.findReplica(PARENT_ID).stateMachine().getDelegate().getSlots();
  }
}
