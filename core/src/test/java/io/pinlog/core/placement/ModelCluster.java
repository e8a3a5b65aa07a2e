package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.CompleteMove;
import io.pinlog.api.v1.DrainNode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeResources;
import io.pinlog.api.v1.RemoveNode;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SplitOrigin;
import io.pinlog.api.v1.SplitPhase;
import io.pinlog.api.v1.SplitUpdate;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A map that the production planner changes, and whose moves and splits end at random times. */
final class ModelCluster {
  final Set<Long> unreachableIds = new HashSet<>();
  final Set<Long> failedIds = new HashSet<>();
  final Set<SlotRange> oversizedSlots = new HashSet<>();
  ClusterMap map;
  int moveCount;
  long movedSlotCount;

  private final SplittableRandom random;
  private final int zoneCount;
  private long lastNodeId;
  final Map<Long, Long> cpuCapacities = new HashMap<>();
  final Map<Long, Long> usableBytes = new HashMap<>();

  ModelCluster(int nodeCount, int zoneCount, int replicationFactor, long seed) {
    this.random = new SplittableRandom(seed);
    this.zoneCount = zoneCount;
    this.lastNodeId = nodeCount;
    this.map = createMap(nodeCount, zoneCount, replicationFactor);
  }

  static ClusterMap createMap(int nodeCount, int zoneCount, int replicationFactor) {
    return InitialPlacement.createMap(
        LongStream.rangeClosed(1, nodeCount).mapToObj(id -> createNode(id, zoneCount)).toList(),
        InitializeCluster.newBuilder().setReplicationFactor(replicationFactor).build());
  }

  static NodeInfo createNode(long nodeId, int zoneCount) {
    return NodeInfo.newBuilder()
        .setNodeId(nodeId)
        .setAddress("127.0.0.1:" + (10_000 + nodeId))
        .setZone("zone-" + nodeId % zoneCount)
        .build();
  }

  /** Returns the updates with which a leader ends the move or the split of {@code group}. */
  static List<ClusterMapUpdate> listCompletions(GroupInfo group) {
    if (group.getRetiringNodeIdsCount() > 0) {
      CompleteMove.Builder move =
          CompleteMove.newBuilder()
              .setGroupId(group.getGroupId())
              .setPlacementVersion(group.getPlacementVersion());
      return List.of(ClusterMapUpdate.newBuilder().setCompleteMove(move).build());
    } else if (group.getSplitPhase() != SplitPhase.SPLIT_REQUESTED) {
      return List.of();
    }
    GroupInfo child = Splits.listHalves(group).getLast();
    SplitOrigin.Builder origin =
        SplitOrigin.newBuilder()
            .setChildSlots(child.getSlots())
            .addAllVoterNodeIds(group.getReplicaNodeIdsList());
    return Stream.of(
            SplitUpdate.newBuilder().setPublish(origin),
            SplitUpdate.newBuilder().setCompleteChildId(child.getGroupId()))
        .map(split -> ClusterMapUpdate.newBuilder().setSplit(split).build())
        .toList();
  }

  void applyUpdate(ClusterMapUpdate.Builder update) {
    map = MapUpdates.applyUpdate(map, update.build());
  }

  void growTo(int nodeCount) {
    while (map.getNodesCount() < nodeCount) {
      applyUpdate(ClusterMapUpdate.newBuilder().setJoinNode(createNode(++lastNodeId, zoneCount)));
    }
    runUntilConverged();
  }

  /** Drains and removes random nodes of the largest zones. */
  void shrinkTo(int nodeCount) {
    Collection<List<NodeInfo>> zones =
        map.getNodesList().stream().collect(Collectors.groupingBy(NodeInfo::getZone)).values();
    DrainNode.Builder drain = DrainNode.newBuilder();
    while (map.getNodesCount() - drain.getNodeIdsCount() > nodeCount) {
      List<NodeInfo> zone = Collections.max(zones, Comparator.comparingInt(List::size));
      drain.addNodeIds(zone.remove(random.nextInt(zone.size())).getNodeId());
    }
    applyUpdate(ClusterMapUpdate.newBuilder().setDrainNode(drain));
    runUntilConverged();
    for (long nodeId : drain.getNodeIdsList()) {
      applyUpdate(
          ClusterMapUpdate.newBuilder().setRemoveNode(RemoveNode.newBuilder().setNodeId(nodeId)));
    }
    runUntilConverged();
  }

  /** Fails if the planner does not converge or exceeds its limits. */
  void runUntilConverged() {
    for (int round = 0; ; round++) {
      assertThat(round).as("planning rounds").isLessThan(10_000);
      List<ClusterMapUpdate> updates = PlacementPlanner.planUpdates(map, createObservation());
      updates.forEach(update -> applyUpdate(update.toBuilder()));
      List<GroupInfo> busyGroups =
          map.getGroupsList().stream().filter(group -> !listCompletions(group).isEmpty()).toList();
      if (updates.isEmpty() && busyGroups.isEmpty()) {
        return;
      }
      assertThat(busyGroups.size()).isLessThanOrEqualTo(PlacementPlanner.MAX_CLUSTER_OPERATIONS);
      assertThat(
              busyGroups.stream()
                  .flatMap(group -> ClusterMaps.listHostIds(group).stream())
                  .filter(id -> !unreachableIds.contains(id))
                  .collect(Collectors.groupingBy(id -> id, Collectors.counting()))
                  .values())
          .allMatch(count -> count <= PlacementPlanner.MAX_NODE_OPERATIONS);
      busyGroups.stream().filter(_ -> random.nextInt(4) > 0).forEach(this::completeOperation);
    }
  }

  int getMaxPeerCount() {
    Map<Long, Set<Long>> peerIds = new HashMap<>();
    for (GroupInfo group : map.getGroupsList()) {
      for (long id : group.getReplicaNodeIdsList()) {
        peerIds.computeIfAbsent(id, _ -> new HashSet<>()).addAll(group.getReplicaNodeIdsList());
      }
    }
    return peerIds.values().stream().mapToInt(ids -> ids.size() - 1).max().orElseThrow();
  }

  /** Summarizes how often each node is among the first {@code replicaCount} replicas of a group. */
  IntSummaryStatistics summarizeCounts(int replicaCount) {
    Map<Long, Integer> counts = new HashMap<>();
    map.getNodesList().forEach(node -> counts.put(node.getNodeId(), 0));
    map.getGroupsList().stream()
        .flatMap(group -> group.getReplicaNodeIdsList().stream().limit(replicaCount))
        .forEach(id -> counts.merge(id, 1, Integer::sum));
    return counts.values().stream().mapToInt(count -> count).summaryStatistics();
  }

  void assertReplicasAreSpread() {
    int replicaCount = Math.min(map.getReplicationFactor(), map.getNodesCount());
    for (GroupInfo group : map.getGroupsList()) {
      List<Long> nodeIds = group.getReplicaNodeIdsList();
      assertThat(nodeIds).hasSize(replicaCount).doesNotHaveDuplicates();
      assertThat(
              nodeIds.stream()
                  .collect(Collectors.groupingBy(id -> id % zoneCount, Collectors.counting()))
                  .values())
          .allMatch(count -> count <= Math.ceilDiv(replicaCount, zoneCount));
    }
  }

  void completeOperation(GroupInfo group) {
    moveCount += group.getRetiringNodeIdsCount();
    movedSlotCount += (long) group.getRetiringNodeIdsCount() * Slots.countSlots(group.getSlots());
    listCompletions(group).forEach(update -> applyUpdate(update.toBuilder()));
  }

  /** Each slot stores 1,000 bytes. */
  NodeResources reportResources(long nodeId) {
    NodeResources.Builder report =
        NodeResources.newBuilder()
            .setCpuCapacity(cpuCapacities.getOrDefault(nodeId, 0L))
            .setUsableBytes(usableBytes.getOrDefault(nodeId, 0L));
    if (!usableBytes.isEmpty()) {
      map.getGroupsList().stream()
          .filter(group -> group.getReplicaNodeIdsList().contains(nodeId))
          .forEach(
              group ->
                  report.putStoredBytesByGroup(
                      group.getGroupId(), 1_000L * Slots.countSlots(group.getSlots())));
    }
    return report.build();
  }

  ClusterObservation createObservation() {
    Map<Long, NodeResources> reports = new HashMap<>();
    map.getNodesList()
        .forEach(node -> reports.put(node.getNodeId(), reportResources(node.getNodeId())));
    ClusterObservation healthy =
        ClusterObservation.createHealthy(map, ClusterResources.fromReports(reports));
    Set<Long> reachableIds = new HashSet<>(healthy.reachableNodeIds());
    reachableIds.removeAll(unreachableIds);
    return new ClusterObservation(
        reachableIds,
        reachableIds,
        failedIds,
        healthy.healthyGroupIds(),
        Map.of(),
        Set.of(),
        oversizedSlots,
        true,
        healthy.resources());
  }
}
