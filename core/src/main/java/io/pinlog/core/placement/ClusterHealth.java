package io.pinlog.core.placement;

import static java.util.stream.Collectors.toSet;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.Degradation;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeResources;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Derives the health of each group and of the cluster from the nodes' own reports. */
public final class ClusterHealth {
  private ClusterHealth() {}

  public static ClusterStatus summarizeStatus(ClusterMap map, List<NodeStatus> nodes) {
    VoterState.Observations observations = new VoterState.Observations(nodes);
    Map<Long, NodeResources> resources = new HashMap<>();
    nodes.forEach(node -> resources.put(node.getNode().getNodeId(), node.getResources()));
    List<GroupStatus> groups =
        map.getGroupsList().stream().map(group -> summarizeGroup(group, observations)).toList();
    Set<Long> eligibleIds =
        nodes.stream()
            .filter(NodeStatus::getLeadershipEligible)
            .map(node -> node.getNode().getNodeId())
            .collect(toSet());
    boolean available = !groups.isEmpty() && groups.stream().allMatch(GroupStatus::getAvailable);
    boolean rebalancing =
        !PlacementPlanner.planUpdates(
                map, ClusterObservation.createHealthy(map, ClusterResources.fromReports(resources)))
            .isEmpty();
    return ClusterStatus.newBuilder()
        .setClusterId(map.getClusterId())
        .setMapVersion(map.getVersion())
        .setFeatureLevel(FeatureLevels.getActiveLevel(map))
        .setAvailable(available)
        .setHealthy(
            available
                && groups.stream().allMatch(GroupStatus::getHealthy)
                && nodes.stream()
                    .allMatch(
                        node ->
                            node.getReady()
                                && !isWorkerMissing(node)
                                && node.getDegradation() != Degradation.DEGRADATION_SLOW
                                && !node.getFetchingReleases()
                                && !node.getClockContradicted()
                                && node.getScrub().getUnrepairedProblemsCount() == 0
                                && node.getMapVersion() == map.getVersion()))
        .setBalanced(
            available
                && groups.stream()
                    .map(GroupStatus::getGroup)
                    .allMatch(
                        group ->
                            group.getLeaderNodeId() == group.getReplicaNodeIds(0)
                                && eligibleIds.contains(group.getLeaderNodeId()))
                && !rebalancing)
        .setRebalancing(rebalancing)
        .setMissingReplicaCount(countMissingReplicas(map))
        .addAllNodes(nodes)
        .addAllGroups(groups)
        .build();
  }

  private static int countMissingReplicas(ClusterMap map) {
    return MapUpdates.findGrowthRefusal(map).isPresent()
        ? 0
        : map.getGroupsList().stream()
            .mapToInt(
                group -> Math.max(0, map.getReplicationFactor() - group.getReplicaNodeIdsCount()))
            .sum();
  }

  /** Returns whether a ready node avoids leadership only because its worker is not attached. */
  public static boolean isWorkerMissing(NodeStatus node) {
    return node.getReady()
        && !node.getLeadershipEligible()
        && !node.getNode().getDraining()
        && !node.getDisk().getSlow()
        && !node.getDisk().getWriteBlocked();
  }

  /** Returns what an operator must do about a node that a group waits for, or "". */
  public static String describeRemedy(ClusterStatus status, long nodeId) {
    String id = ClusterMaps.formatNodeId(nodeId);
    String removal = "run `pinlog cluster remove %s --lost`.".formatted(id);
    NodeStatus node =
        status.getNodesList().stream()
            .filter(candidate -> candidate.getNode().getNodeId() == nodeId)
            .findAny()
            .orElse(null);
    Optional<String> dependentGroup = findDependentGroup(status, nodeId);
    if (dependentGroup.isPresent() && (node == null || !node.getReachable())) {
      return "Start node %s%s with its data. It may have the only copy of acknowledged writes of %s."
          .formatted(
              id,
              node == null ? "" : " (" + node.getNode().getAddress() + ")",
              dependentGroup.get());
    } else if (node == null) {
      return "Node %s has been replaced, but is still a voter: %s".formatted(id, removal);
    } else if (!node.getReachable()) {
      return "Start node %s (%s). Only if its data is gone, %s"
          .formatted(id, node.getNode().getAddress(), removal);
    }
    // The removal is refused while a group lacks another node.
    List<GroupStatus> waitingGroups =
        status.getGroupsList().stream()
            .filter(group -> group.getAwaitedNodeIdsList().contains(nodeId))
            .toList();
    boolean blocking =
        waitingGroups.stream().allMatch(group -> group.getAwaitedNodeIdsCount() == 1)
            && waitingGroups.stream().anyMatch(group -> isEmptyReplica(node, group));
    return blocking
        ? "Node %s (%s) has no data of a group that waits for it. Stop it, and %s"
            .formatted(id, node.getNode().getAddress(), removal)
        : "";
  }

  private static boolean isEmptyReplica(NodeStatus node, GroupStatus group) {
    return node.getReplicasList().stream()
        .anyMatch(
            report ->
                report.getGroupId() == group.getGroup().getGroupId()
                    && report.getVoterNodeIdsCount() == 0
                    && !report.getStateLost());
  }

  /**
   * Returns a group that lacks an intact majority without the node, and a voter that has lost data.
   */
  private static Optional<String> findDependentGroup(ClusterStatus status, long nodeId) {
    VoterState.Observations observations = new VoterState.Observations(status.getNodesList());
    for (GroupStatus groupStatus : status.getGroupsList()) {
      GroupInfo group = groupStatus.getGroup();
      List<Long> damagedIds =
          group.getReplicaNodeIdsList().stream()
              .filter(id -> observations.getState(group.getGroupId(), id) == VoterState.LOG_DAMAGED)
              .toList();
      if (groupStatus.getAwaitedNodeIdsList().contains(nodeId)
          && !damagedIds.isEmpty()
          && 2 * (damagedIds.size() + 1) >= group.getReplicaNodeIdsCount()) {
        return Optional.of(
            "group %d, because node %s has lost log entries"
                .formatted(group.getGroupId(), ClusterMaps.formatNodeId(damagedIds.getFirst())));
      }
    }
    return Optional.empty();
  }

  private static GroupStatus summarizeGroup(GroupInfo group, VoterState.Observations observations) {
    Map<Long, ReplicaReport> reports = observations.getReports(group.getGroupId());
    ReplicaReport latest =
        observations
            .findLatestReport(group.getGroupId())
            .orElse(ReplicaReport.getDefaultInstance());
    List<Long> voterIds =
        latest.getVoterNodeIdsCount() > 0
            ? latest.getVoterNodeIdsList()
            : group.getReplicaNodeIdsList();
    List<Long> absentIds =
        voterIds.stream()
            .filter(
                id ->
                    reports
                            .getOrDefault(id, ReplicaReport.getDefaultInstance())
                            .getVoterNodeIdsCount()
                        == 0)
            .toList();
    boolean available = latest.getServing() && latest.getAwaitedNodeIdsCount() == 0;
    GroupStatus.Builder status =
        GroupStatus.newBuilder()
            .setGroup(group.toBuilder().setLeaderNodeId(available ? latest.getLeaderNodeId() : 0))
            .setAvailable(available)
            .setTerm(latest.getTerm())
            .setCommitIndex(latest.getCommitIndex())
            .setHealthy(
                available
                    && !PartitionSplits.isSplitting(group)
                    && group.getRetiringNodeIdsCount() == 0
                    && latest.getConfigurationCommitted()
                    && Set.copyOf(voterIds).equals(Set.copyOf(group.getReplicaNodeIdsList()))
                    && voterIds.stream()
                        .allMatch(id -> observations.getState(group.getGroupId(), id).isCurrent()));
    if (!available) {
      List<Long> awaitedIds =
          absentIds.stream()
              .filter(id -> !reports.containsKey(id) || !reports.get(id).getStateLost())
              .toList();
      // Without a majority of intact replicas, the group also lacks those that have lost their
      // state.
      status.addAllAwaitedNodeIds(
          !awaitedIds.isEmpty()
              ? awaitedIds
              : 2 * absentIds.size() >= voterIds.size()
                  ? absentIds
                  : latest.getAwaitedNodeIdsList());
    }
    return status.build();
  }
}
