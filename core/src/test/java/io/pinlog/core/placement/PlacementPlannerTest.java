package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.DrainNode;
import io.pinlog.api.v1.GroupAssignment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.api.v1.RemoveNode;
import io.pinlog.api.v1.SlotRange;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlacementPlannerTest {
  @Test
  void clusterGrowsToAThousandNodesAndShrinks() {
    ModelCluster cluster = new ModelCluster(3, 3, 3, 1);
    for (int nodeCount : List.of(24, 1_000)) {
      cluster.growTo(nodeCount);
      assertBalanced(cluster);
      assertThat(cluster.summarizeCounts(1).getAverage()).isBetween(2.0, 4.0);
    }
    // Each doubling moves about half of the data.
    assertThat(cluster.movedSlotCount).isLessThan(5 * 3L * Slots.COUNT);

    for (int nodeCount : List.of(400, 60)) {
      double minMoveCount =
          3.0
              * cluster.map.getGroupsCount()
              * (1 - (double) nodeCount / cluster.map.getNodesCount());
      cluster.moveCount = 0;
      cluster.shrinkTo(nodeCount);
      assertBalanced(cluster);
      assertThat((double) cluster.moveCount).isLessThan(1.1 * minMoveCount);
    }
  }

  @Test
  void leadersFollowTheMeasuredCapacityButNotItsNoise() {
    ModelCluster cluster = new ModelCluster(3, 3, 3, 1);
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setChangeSettings(PlacementSettings.newBuilder().setPartitionCount(64)));
    cluster.runUntilConverged();
    List<Long> nodeIds = cluster.map.getNodesList().stream().map(NodeInfo::getNodeId).toList();

    cluster.cpuCapacities.putAll(
        Map.of(nodeIds.get(0), 700L, nodeIds.get(1), 1_000L, nodeIds.get(2), 1_500L));
    assertThat(PlacementPlanner.planUpdates(cluster.map, cluster.createObservation())).isEmpty();

    cluster.cpuCapacities.putAll(Map.of(nodeIds.get(0), 500L, nodeIds.get(2), 2_000L));
    cluster.runUntilConverged();
    for (int index = 0; index < 3; index++) {
      long nodeId = nodeIds.get(index);
      assertThat(cluster.map.getGroupsList())
          .filteredOn(group -> group.getReplicaNodeIds(0) == nodeId)
          .hasSizeBetween(65 * (1 << index) / 7 - 1, 65 * (1 << index) / 7 + 1);
    }
  }

  @Test
  void replicasLeaveASmallDiskAndBalancingDoesNotReturnThem() {
    ModelCluster cluster = new ModelCluster(3, 3, 3, 1);
    cluster.growTo(48);
    long meanBytes = 3_000L * Slots.COUNT / 48;
    cluster
        .map
        .getNodesList()
        .forEach(node -> cluster.usableBytes.put(node.getNodeId(), 2 * meanBytes));
    long smallId = cluster.map.getNodes(7).getNodeId();
    cluster.usableBytes.put(smallId, meanBytes * 6 / 10);
    cluster.moveCount = 0;

    cluster.runUntilConverged();

    assertThat(
            cluster.reportResources(smallId).getStoredBytesByGroupMap().values().stream()
                .mapToLong(bytes -> bytes)
                .sum())
        .isBetween(meanBytes / 4, meanBytes * 48 / 100);
    assertThat(cluster.moveCount).isLessThanOrEqualTo(10);
    cluster.assertReplicasAreSpread();
  }

  @Test
  void largePartitionsSplitOneAtATime() {
    ModelCluster cluster = new ModelCluster(6, 3, 3, 1);
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setChangeSettings(PlacementSettings.newBuilder().setPartitionCount(64)));

    List<ClusterMapUpdate> updates =
        PlacementPlanner.planUpdates(cluster.map, cluster.createObservation());
    assertThat(updates).singleElement().matches(ClusterMapUpdate::hasSplit);
    cluster.applyUpdate(updates.getFirst().toBuilder());
    assertThat(PlacementPlanner.planUpdates(cluster.map, cluster.createObservation())).isEmpty();

    cluster.runUntilConverged();
    assertThat(cluster.map.getGroupsCount()).isEqualTo(65);
    assertBalanced(cluster);
  }

  @Test
  void partitionThatStoresTooMuchSplitsOnce() {
    ModelCluster cluster = new ModelCluster(6, 3, 3, 1);
    int groupCount = cluster.map.getGroupsCount();
    SlotRange slots = cluster.map.getGroups(3).getSlots();
    cluster.oversizedSlots.add(slots);

    cluster.runUntilConverged();

    assertThat(cluster.map.getGroupsList())
        .hasSize(groupCount + 1)
        .extracting(GroupInfo::getSlots)
        .doesNotContain(slots);
  }

  @Test
  void clusterShrinksBackToThreeNodes() {
    ModelCluster cluster = new ModelCluster(3, 3, 3, 1);
    cluster.growTo(96);

    cluster.shrinkTo(3);

    assertBalanced(cluster);
  }

  @ParameterizedTest
  @CsvSource({"1,3,3", "2,3,3", "3,3,3", "4,1,3", "5,1,3", "6,2,3", "7,5,3", "8,3,5", "9,1,5"})
  void randomResizesKeepZonesPeerCountsAndBalance(long seed, int zoneCount, int replicationFactor) {
    ModelCluster cluster = new ModelCluster(6, zoneCount, replicationFactor, seed);
    for (int zoneSize : new SplittableRandom(seed).ints(8, 6, 60 / zoneCount).toArray()) {
      cluster.growTo(zoneSize * zoneCount);
      cluster.shrinkTo(zoneSize * zoneCount);
      assertBalanced(cluster);
    }
  }

  @Test
  void plannerConvergesAfterRandomChangesDuringMovesAndSplits() {
    for (long seed = 1; seed <= 200; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int zoneCount = random.nextInt(1, 5);
      ModelCluster cluster = new ModelCluster(random.nextInt(3, 9), zoneCount, 3, seed);
      for (int step = 0; step < 100; step++) {
        applyRandomChange(cluster, ModelCluster.createNode(100L + step, zoneCount), random);
        PlacementPlanner.planUpdates(cluster.map, cluster.createObservation())
            .forEach(update -> cluster.applyUpdate(update.toBuilder()));
        cluster.map.getGroupsList().stream()
            .filter(_ -> random.nextInt(3) == 0)
            .forEach(cluster::completeOperation);
      }
      DrainNode.Builder cancellation = DrainNode.newBuilder().setCancel(true);
      cluster.map.getNodesList().forEach(node -> cancellation.addNodeIds(node.getNodeId()));
      cluster.applyUpdate(ClusterMapUpdate.newBuilder().setDrainNode(cancellation));
      cluster.map.getGroupsList().forEach(cluster::completeOperation);
      cluster.unreachableIds.clear();
      cluster.failedIds.clear();

      cluster.runUntilConverged();

      assertThat(cluster.map.getGroupsList())
          .as("seed %d", seed)
          .allMatch(group -> Set.copyOf(group.getReplicaNodeIdsList()).size() == 3);
    }
  }

  @Test
  void oneNewNodeMovesLittleMoreThanItsOwnReplicas() {
    ModelCluster cluster = new ModelCluster(400, 3, 3, 1);

    cluster.growTo(401);

    assertBalanced(cluster);
    assertThat(cluster.moveCount).isBetween(7, 14);
  }

  @Test
  void unreachableNodeKeepsItsReplicasUntilItHasFailed() {
    ModelCluster cluster = new ModelCluster(30, 3, 3, 1);
    cluster.unreachableIds.add(1L);
    cluster.runUntilConverged();
    assertThat(cluster.map.getVersion()).isEqualTo(1);

    cluster.failedIds.add(1L);
    cluster.runUntilConverged();
    assertThat(ClusterMaps.listHostedGroups(cluster.map, 1)).isEmpty();
    assertThat(cluster.map.getRemovedNodeIdsList()).isEmpty();
    cluster.assertReplicasAreSpread();

    cluster.unreachableIds.clear();
    cluster.failedIds.clear();
    cluster.runUntilConverged();
    assertBalanced(cluster);
  }

  @ParameterizedTest
  @CsvSource({"4,3", "30,3", "40,4"})
  void failedZoneCausesNoMove(int nodeCount, int zoneCount) {
    ModelCluster cluster = new ModelCluster(nodeCount, zoneCount, 3, 1);
    LongStream.rangeClosed(1, nodeCount)
        .filter(id -> id % zoneCount == 0)
        .forEach(cluster.failedIds::add);
    cluster.unreachableIds.addAll(cluster.failedIds);

    cluster.runUntilConverged();

    assertThat(cluster.map.getVersion()).isEqualTo(1);
  }

  @Test
  void moveToAFailedNodeGetsAnotherTarget() {
    ModelCluster cluster = new ModelCluster(10, 1, 3, 1);
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setAssignGroup(
                GroupAssignment.newBuilder().addAllReplicaNodeIds(List.of(1L, 2L, 9L))));
    cluster.unreachableIds.add(9L);
    cluster.failedIds.add(9L);

    assertThat(
            PlacementPlanner.planUpdates(cluster.map, cluster.createObservation())
                .getFirst()
                .getAssignGroup())
        .matches(
            assignment ->
                assignment.getGroupId() == 0
                    && assignment.getReplicaNodeIdsCount() == 3
                    && !assignment.getReplicaNodeIdsList().contains(9L));
  }

  @Test
  void nodeOfAHeavyPartitionLeadsNoOther() {
    ModelCluster cluster = new ModelCluster(24, 3, 3, 1);
    setExtraWeight(cluster, 9, 3);

    cluster.runUntilConverged();

    long leaderId = cluster.map.getGroups(9).getReplicaNodeIds(0);
    assertThat(ClusterMaps.listHostedGroups(cluster.map, leaderId))
        .hasSizeLessThanOrEqualTo(6)
        .filteredOn(group -> group.getReplicaNodeIds(0) == leaderId)
        .hasSize(1);
  }

  /** Each of the 12 leaders hosts up to 8 replicas. */
  @ParameterizedTest
  @CsvSource({"1,0", "6,96"})
  void busyPartitionsMoveNoMoreReplicasThanTheirLeadersHost(int extraWeight, int maxMoveCount) {
    ModelCluster cluster = new ModelCluster(400, 3, 3, 1);
    int[] busyGroupIds =
        new SplittableRandom(1)
            .ints(1, cluster.map.getGroupsCount())
            .distinct()
            .limit(12)
            .toArray();
    for (int groupId : busyGroupIds) {
      setExtraWeight(cluster, groupId, extraWeight);
    }
    cluster.runUntilConverged();
    assertThat(cluster.moveCount).isLessThanOrEqualTo(maxMoveCount);
  }

  @Test
  void withoutRebalancingOnlyDrainsMoveReplicas() {
    ModelCluster cluster = new ModelCluster(3, 1, 3, 1);
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setChangeSettings(PlacementSettings.newBuilder().setRebalancing(false)));
    cluster.growTo(9);
    assertThat(cluster.moveCount).isZero();

    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder().setDrainNode(DrainNode.newBuilder().addNodeIds(1)));
    cluster.runUntilConverged();

    assertThat(cluster.moveCount).isEqualTo(9).isEqualTo(cluster.map.getGroupsCount());
  }

  @ParameterizedTest
  @CsvSource({
    "-1,1,0,found -1",
    "9,1,0,at least 10 s",
    "0,0,0,at least 1 MiB/s",
    "0,1,12,power of two"
  })
  void invalidSettingsAreRefused(
      int delaySeconds, int moveRate, int partitionCount, String expectedMessage) {
    PlacementSettings.Builder settings =
        PlacementSettings.newBuilder()
            .setRepairDelaySeconds(delaySeconds)
            .setMoveMibPerSecond(moveRate)
            .setPartitionCount(partitionCount);

    assertThatThrownBy(
            () ->
                new ModelCluster(3, 1, 3, 1)
                    .applyUpdate(ClusterMapUpdate.newBuilder().setChangeSettings(settings)))
        .hasMessageContaining(expectedMessage);
  }

  private static void setExtraWeight(ModelCluster cluster, int groupId, int extraWeight) {
    cluster.applyUpdate(
        ClusterMapUpdate.newBuilder()
            .setAssignGroup(
                GroupAssignment.newBuilder()
                    .setGroupId(groupId)
                    .addAllReplicaNodeIds(cluster.map.getGroups(groupId).getReplicaNodeIdsList())
                    .setExtraWeight(extraWeight)));
  }

  private static void applyRandomChange(
      ModelCluster cluster, NodeInfo newNode, SplittableRandom random) {
    NodeInfo node = cluster.map.getNodes(random.nextInt(cluster.map.getNodesCount()));
    ClusterMapUpdate.Builder update = ClusterMapUpdate.newBuilder();
    switch (random.nextInt(cluster.map.getNodesCount() > 3 ? 7 : 6)) {
      case 0 -> update.setJoinNode(newNode);
      case 1 -> update.setJoinNode(newNode.toBuilder().setAddress(node.getAddress()));
      case 2 ->
          update.setDrainNode(
              DrainNode.newBuilder().addNodeIds(node.getNodeId()).setCancel(node.getDraining()));
      case 3 -> cluster.unreachableIds.add(node.getNodeId());
      case 4 -> cluster.failedIds.addAll(cluster.unreachableIds);
      case 5 -> {
        cluster.unreachableIds.clear();
        cluster.failedIds.clear();
      }
      default ->
          update.setRemoveNode(RemoveNode.newBuilder().setNodeId(node.getNodeId()).setLost(true));
    }
    cluster.applyUpdate(update);
  }

  private static void assertBalanced(ModelCluster cluster) {
    int replicationFactor = cluster.map.getReplicationFactor();
    cluster.assertReplicasAreSpread();
    // A drain exceeds the limit if no target is within it.
    assertThat(cluster.getMaxPeerCount()).isLessThanOrEqualTo(6 * (replicationFactor - 1) + 1);
    for (int replicaCount : List.of(1, replicationFactor)) {
      IntSummaryStatistics counts = cluster.summarizeCounts(replicaCount);
      double tolerance = 2 + counts.getAverage() / 20;
      assertThat(List.of(counts.getMin(), counts.getMax()))
          .as("%s", counts)
          .allMatch(count -> count > 0 && Math.abs(count - counts.getAverage()) <= tolerance);
    }
  }
}
