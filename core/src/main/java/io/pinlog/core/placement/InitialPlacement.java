package io.pinlog.core.placement;

import static java.util.stream.Collectors.groupingBy;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupAssignment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PlacementSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Creates the first map of a cluster.
 *
 * <p>Nodes form a ring in which zones alternate, and a group's replicas are neighbors on it. With
 * zones of equal size, a node therefore has {@code 2 * (replicas - 1)} peers at any cluster size. A
 * node's groups alternate between its two sides, so that all those peers share its failure.
 */
public final class InitialPlacement {
  public static final long MAP_VERSION = 1;

  private static final int DEFAULT_REPLICATION_FACTOR = 3;
  private static final int MIN_LEADERS_PER_NODE = 2;

  /** Each replica has its own store, with open files and a write buffer. */
  private static final int MAX_LEADERS_PER_NODE = 64;

  private static final int CLUSTER_ID_BYTES = 8;

  private InitialPlacement() {}

  /** The result, including its cluster ID, does not depend on the order of {@code nodes}. */
  public static ClusterMap createMap(Collection<NodeInfo> nodes, InitializeCluster parameters) {
    int replicationFactor = resolveReplicationFactor(parameters.getReplicationFactor());
    checkPartitionCount(parameters.getPartitionCount(), nodes.size());
    int defaultCount = computeDefaultPartitionCount(nodes.size());
    int partitionCount =
        parameters.getPartitionCount() == 0 ? defaultCount : parameters.getPartitionCount();
    List<NodeInfo> ring = interleaveZones(nodes);
    ClusterMap.Builder map =
        ClusterMap.newBuilder()
            .setVersion(MAP_VERSION)
            .setReplicationFactor(replicationFactor)
            .addAllNodes(ring);
    if (partitionCount < defaultCount) {
      // Otherwise the partitions would split at once.
      map.setSettings(PlacementSettings.newBuilder().setPartitionCount(partitionCount));
    }
    int slotCount = Slots.COUNT / partitionCount;
    for (int groupId = 0; groupId <= partitionCount; groupId++) {
      GroupInfo.Builder group =
          GroupInfo.newBuilder()
              .setGroupId(groupId)
              .setPlacementVersion(MAP_VERSION)
              .addAllReplicaNodeIds(
                  selectReplicas(
                      ring,
                      computeStartIndex(groupId, partitionCount + 1, ring.size()),
                      groupId / ring.size() % 2 == 0 ? 1 : -1,
                      Math.min(replicationFactor, ring.size())));
      if (groupId != Protocol.METADATA_GROUP_ID) {
        group.setSlots(Slots.createRange((groupId - 1) * slotCount, groupId * slotCount));
      }
      map.addGroups(group);
    }
    balanceGroups(map);
    return map.setClusterId(
            Hashes.formatHex(
                Hashes.computeSha256(map.build().toByteArray()).substring(0, CLUSTER_ID_BYTES)))
        .build();
  }

  /** With unequal zones, the planner would otherwise move replicas right after initialization. */
  private static void balanceGroups(ClusterMap.Builder map) {
    ClusterObservation observation =
        ClusterObservation.createHealthy(map.build(), ClusterResources.UNIFORM);
    List<GroupAssignment> assignments;
    do {
      assignments =
          PlacementPlanner.planUpdates(map.build(), observation).stream()
              .filter(ClusterMapUpdate::hasAssignGroup)
              .map(ClusterMapUpdate::getAssignGroup)
              .toList();
      for (GroupAssignment assignment : assignments) {
        int groupId = assignment.getGroupId();
        map.setGroups(
            groupId,
            map.getGroups(groupId).toBuilder()
                .clearReplicaNodeIds()
                .addAllReplicaNodeIds(assignment.getReplicaNodeIdsList()));
      }
    } while (!assignments.isEmpty());
  }

  /** Spreads the nodes of each zone evenly over the ring. */
  private static List<NodeInfo> interleaveZones(Collection<NodeInfo> nodes) {
    Map<NodeInfo, Double> ringPositions = new HashMap<>();
    for (List<NodeInfo> zone :
        nodes.stream()
            .sorted(
                Comparator.comparing(NodeInfo::getAddress).thenComparingLong(NodeInfo::getNodeId))
            .collect(groupingBy(NodeInfo::getZone))
            .values()) {
      for (int i = 0; i < zone.size(); i++) {
        ringPositions.put(zone.get(i), (i + 0.5) / zone.size());
      }
    }
    return ringPositions.entrySet().stream()
        .sorted(
            Map.Entry.<NodeInfo, Double>comparingByValue()
                .thenComparing(entry -> entry.getKey().getZone()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Spreads the last, incomplete turn over the whole ring, which evens the replica counts. */
  private static int computeStartIndex(int groupId, int groupCount, int nodeCount) {
    int turnGroupCount = Math.min(nodeCount, groupCount - groupId / nodeCount * nodeCount);
    return groupId % nodeCount * nodeCount / turnGroupCount;
  }

  /** Walks the ring, and uses a zone again only after a full turn. */
  private static List<Long> selectReplicas(
      List<NodeInfo> ring, int startIndex, int direction, int replicaCount) {
    List<Long> nodeIds = new ArrayList<>();
    List<String> zones = new ArrayList<>();
    for (int step = 0; nodeIds.size() < replicaCount; step++) {
      NodeInfo node = ring.get(Math.floorMod(startIndex + direction * step, ring.size()));
      if (!nodeIds.contains(node.getNodeId())
          && Collections.frequency(zones, node.getZone()) <= step / ring.size()) {
        nodeIds.add(node.getNodeId());
        zones.add(node.getZone());
      }
    }
    return nodeIds;
  }

  private static int resolveReplicationFactor(int requested) {
    if (requested != 0 && requested != 3 && requested != 5) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a replication factor of 3 or 5, found " + requested);
    }
    return requested == 0 ? DEFAULT_REPLICATION_FACTOR : requested;
  }

  static int computeDefaultPartitionCount(int nodeCount) {
    return Math.clamp(
        Integer.highestOneBit(2 * MIN_LEADERS_PER_NODE * nodeCount - 1), 1, Slots.COUNT);
  }

  /** Accepts 0, which selects the default. */
  static void checkPartitionCount(int requested, int nodeCount) {
    int maxCount = Math.min(Slots.COUNT, Integer.highestOneBit(MAX_LEADERS_PER_NODE * nodeCount));
    if (requested < 0 || requested > maxCount || Integer.bitCount(requested) > 1) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a partition count that is a power of two and at most %d for %d nodes, found %d"
              .formatted(maxCount, nodeCount, requested));
    }
  }
}
