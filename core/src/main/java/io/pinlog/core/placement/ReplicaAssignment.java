package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Moves replicas off absent and draining nodes, and adds replicas to groups that have too few. */
final class ReplicaAssignment {
  /** A replacement avoids taking a node above this many peers. */
  private static final int MAX_PEER_COUNT = 12;

  private final Map<Long, NodeInfo> nodes = new LinkedHashMap<>();
  private final Map<Long, Integer> replicaCounts = new HashMap<>();
  private final Map<Long, Integer> leaderCounts = new HashMap<>();

  /** Each set includes the node itself. */
  private final Map<Long, Set<Long>> peerIds = new HashMap<>();

  private ReplicaAssignment(List<NodeInfo> nodeList) {
    nodeList.forEach(node -> nodes.put(node.getNodeId(), node));
  }

  /**
   * Updates the groups of {@code map}, whose nodes and version are final.
   *
   * @param successorIds by absent node, the node that takes over its replicas
   */
  static void reassignReplicas(ClusterMap.Builder map, Map<Long, Long> successorIds) {
    ReplicaAssignment assignment = new ReplicaAssignment(map.getNodesList());
    List<List<Long>> groups = new ArrayList<>();
    for (GroupInfo group : map.getGroupsList()) {
      groups.add(
          new ArrayList<>(
              group.getReplicaNodeIdsList().stream()
                  .map(id -> successorIds.getOrDefault(id, id))
                  .distinct()
                  .toList()));
    }
    groups.forEach(replicaIds -> replicaIds.forEach(id -> assignment.countReplica(id, replicaIds)));
    groups.forEach(replicaIds -> assignment.repairGroup(replicaIds, map.getReplicationFactor()));
    groups.forEach(
        replicaIds -> assignment.leaderCounts.merge(replicaIds.getFirst(), 1, Integer::sum));
    groups.forEach(assignment::selectPreferredLeader);
    for (int i = 0; i < groups.size(); i++) {
      map.setGroups(i, updateGroup(map.getGroups(i), groups.get(i), map.getVersion()));
    }
  }

  private static GroupInfo updateGroup(GroupInfo group, List<Long> replicaIds, long mapVersion) {
    GroupInfo.Builder updated =
        group.toBuilder().clearReplicaNodeIds().addAllReplicaNodeIds(replicaIds);
    if (!Set.copyOf(replicaIds).equals(Set.copyOf(group.getReplicaNodeIdsList()))) {
      updated
          .setPlacementVersion(mapVersion)
          .clearRetiringNodeIds()
          .addAllRetiringNodeIds(
              ClusterMaps.listHostIds(group).stream()
                  .filter(id -> !replicaIds.contains(id))
                  .toList());
    }
    return updated.build();
  }

  private void repairGroup(List<Long> replicaIds, int replicationFactor) {
    if (replicaIds.stream().noneMatch(nodes::containsKey)) {
      return; // No replica is left to copy from.
    }
    List<Long> drainingIds =
        replicaIds.stream().filter(id -> nodes.containsKey(id) && !isActive(id)).toList();
    replicaIds.removeIf(id -> !isActive(id));
    while (replicaIds.size() < replicationFactor) {
      Optional<NodeInfo> candidate = selectCandidate(replicaIds);
      if (candidate.isEmpty()) {
        break;
      }
      replicaIds.add(candidate.get().getNodeId());
      countReplica(replicaIds.getLast(), replicaIds);
    }
    // A drain never lowers the replica count.
    replicaIds.addAll(
        drainingIds.subList(
            0, Math.min(drainingIds.size(), replicationFactor - replicaIds.size())));
  }

  private Optional<NodeInfo> selectCandidate(List<Long> replicaIds) {
    List<String> zones =
        nodes.values().stream()
            .filter(node -> replicaIds.contains(node.getNodeId()))
            .map(NodeInfo::getZone)
            .toList();
    return nodes.values().stream()
        .filter(node -> !node.getDraining() && !replicaIds.contains(node.getNodeId()))
        .min(
            Comparator.<NodeInfo>comparingInt(node -> Collections.frequency(zones, node.getZone()))
                .thenComparing(node -> exceedsPeerLimit(node.getNodeId(), replicaIds))
                .thenComparingInt(node -> replicaCounts.getOrDefault(node.getNodeId(), 0))
                .thenComparingInt(node -> listNewPeers(node.getNodeId(), replicaIds).size()));
  }

  private boolean exceedsPeerLimit(long nodeId, List<Long> replicaIds) {
    List<Long> newPeerIds = listNewPeers(nodeId, replicaIds);
    return newPeerIds.stream().anyMatch(id -> getPeerIds(id).size() > MAX_PEER_COUNT)
        || (!newPeerIds.isEmpty()
            && getPeerIds(nodeId).size() - 1 + newPeerIds.size() > MAX_PEER_COUNT);
  }

  private List<Long> listNewPeers(long nodeId, List<Long> replicaIds) {
    return replicaIds.stream().filter(id -> !getPeerIds(nodeId).contains(id)).toList();
  }

  /** Changes the preferred leader only if it is draining or that makes the counts more even. */
  private void selectPreferredLeader(List<Long> replicaIds) {
    long currentId = replicaIds.getFirst();
    long bestId =
        replicaIds.stream()
            .filter(this::isActive)
            .min(Comparator.comparingInt(this::getLeaderCount))
            .orElse(currentId);
    if (!isActive(currentId) || getLeaderCount(currentId) > getLeaderCount(bestId) + 1) {
      Collections.swap(replicaIds, 0, replicaIds.indexOf(bestId));
      leaderCounts.merge(currentId, -1, Integer::sum);
      leaderCounts.merge(bestId, 1, Integer::sum);
    }
  }

  private void countReplica(long nodeId, List<Long> replicaIds) {
    replicaCounts.merge(nodeId, 1, Integer::sum);
    getPeerIds(nodeId).addAll(replicaIds);
    replicaIds.forEach(id -> getPeerIds(id).add(nodeId));
  }

  private Set<Long> getPeerIds(long nodeId) {
    return peerIds.computeIfAbsent(nodeId, _ -> new HashSet<>(Set.of(nodeId)));
  }

  private int getLeaderCount(long nodeId) {
    return leaderCounts.getOrDefault(nodeId, 0);
  }

  private boolean isActive(long nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node != null && !node.getDraining();
  }
}
