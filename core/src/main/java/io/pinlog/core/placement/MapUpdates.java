package io.pinlog.core.placement;

import static io.pinlog.api.ClusterMaps.describeNode;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Edits;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.MapDeltas;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.CompleteMove;
import io.pinlog.api.v1.DrainNode;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupAssignment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.api.v1.RaiseFeatureLevel;
import io.pinlog.api.v1.RemoveNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The transitions of the cluster map. Each is idempotent. */
public final class MapUpdates {
  /** A node's reports can pause for several seconds while it finds another parent. */
  private static final int MIN_REPAIR_DELAY_SECONDS = 10;

  /** Every delta of the map carries these addresses. */
  private static final int MAX_REMOVED_ADDRESS_COUNT = 128;

  private MapUpdates() {}

  /**
   * Returns the next version of {@code map}, or {@code map} itself if nothing changes.
   *
   * @throws PinlogException if the update is refused
   */
  public static ClusterMap applyUpdate(ClusterMap map, ClusterMapUpdate update) {
    ClusterMap.Builder next = map.toBuilder().setVersion(map.getVersion() + 1);
    ClusterMap unchanged = next.build();
    switch (update.getChangeCase()) {
      case JOIN_NODE -> joinNode(map, update.getJoinNode(), next);
      case DRAIN_NODE -> drainNode(map, update.getDrainNode(), next);
      case REMOVE_NODE -> removeNode(map, update.getRemoveNode(), next);
      case COMPLETE_MOVE -> completeMove(update.getCompleteMove(), next);
      case SPLIT -> PartitionSplits.applyUpdate(map, update.getSplit(), next);
      case RAISE_FEATURE_LEVEL -> raiseFeatureLevel(update.getRaiseFeatureLevel(), next);
      case CHANGE_SETTINGS -> changeSettings(map, update.getChangeSettings(), next);
      case ASSIGN_GROUP -> assignGroup(update.getAssignGroup(), next);
      case PERMIT_STOP -> StopPermits.applyUpdate(map, update.getPermitStop(), next);
      case CHANGE_NOT_SET -> {}
    }
    PartitionSplits.removeFormerInitialNodes(next);
    if (next.build().equals(unchanged)) {
      return map;
    } else if (isEdit(update) && FeatureLevels.getActiveLevel(map) >= FeatureLevels.FIFTH_LEVEL) {
      Edits.checkRevision(
          update.hasEditRevision(), update.getEditRevision(), map.getEditRevision());
      next.setEditRevision(map.getEditRevision() + 1);
    }
    return MapDeltas.stampChanges(map, next.build());
  }

  /** Returns whether a later update can undo {@code update}, which does not name its state. */
  private static boolean isEdit(ClusterMapUpdate update) {
    return switch (update.getChangeCase()) {
      case DRAIN_NODE, CHANGE_SETTINGS, PERMIT_STOP -> true;
      case JOIN_NODE,
          REMOVE_NODE,
          COMPLETE_MOVE,
          ASSIGN_GROUP,
          SPLIT,
          RAISE_FEATURE_LEVEL,
          CHANGE_NOT_SET ->
          false;
    };
  }

  /**
   * Returns why no node can be added to {@code map}. A copy of a single node's disk is a quorum by
   * itself, so restoring it after the cluster had grown would start a second history.
   */
  public static Optional<String> findGrowthRefusal(ClusterMap map) {
    return map.getNodesCount() == 1
        ? Optional.of(
            ("Cluster %s has a single node, which is for development and cannot grow. Create a"
                    + " cluster of 3 nodes, and move the data by backup and restore")
                .formatted(map.getClusterId()))
        : Optional.empty();
  }

  /** A new ID at a known address is that node with another disk, and inherits its replicas. */
  private static void joinNode(ClusterMap map, NodeInfo joining, ClusterMap.Builder next) {
    long nodeId = joining.getNodeId();
    if (map.getRemovedNodeIdsList().contains(nodeId)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Node %s was removed from the cluster, and can join again only with an empty data directory"
              .formatted(describeNode(map, nodeId)));
    }
    Optional<NodeInfo> predecessor =
        ClusterMaps.findNode(map, nodeId)
            .or(
                () ->
                    map.getNodesList().stream()
                        .filter(node -> node.getAddress().equals(joining.getAddress()))
                        .findFirst());
    NodeInfo.Builder node =
        joining.toBuilder()
            .setDraining(predecessor.map(NodeInfo::getDraining).orElse(false))
            .setChangedVersion(predecessor.map(NodeInfo::getChangedVersion).orElse(0L));
    predecessor
        .filter(entry -> entry.getNodeId() == nodeId && entry.hasStopPermit())
        .ifPresent(entry -> node.setStopPermit(entry.getStopPermit()));
    if (predecessor.isEmpty()) {
      Optional<String> refusal = findGrowthRefusal(map);
      if (refusal.isPresent()) {
        throw new PinlogException(ErrorCode.CONFLICT, refusal.get());
      }
      next.addNodes(node);
      if (map.getGroupsList().stream()
          .anyMatch(group -> group.getReplicaNodeIdsCount() < map.getReplicationFactor())) {
        ReplicaAssignment.reassignReplicas(next, Map.of());
      }
      return;
    }
    next.setNodes(map.getNodesList().indexOf(predecessor.get()), node);
    if (predecessor.get().getNodeId() != nodeId) {
      ReplicaAssignment.reassignReplicas(next, Map.of(predecessor.get().getNodeId(), nodeId));
    }
  }

  private static void raiseFeatureLevel(RaiseFeatureLevel levels, ClusterMap.Builder next) {
    next.setFeatureLevel(Math.max(next.getFeatureLevel(), levels.getFeatureLevel()))
        .setRequiredFeatureLevel(
            Math.max(next.getRequiredFeatureLevel(), levels.getRequiredFeatureLevel()));
  }

  private static void drainNode(ClusterMap map, DrainNode drain, ClusterMap.Builder next) {
    for (long nodeId : drain.getNodeIdsList()) {
      NodeInfo node = ClusterMaps.requireNode(map, nodeId);
      next.setNodes(
          map.getNodesList().indexOf(node), node.toBuilder().setDraining(!drain.getCancel()));
    }
    ReplicaAssignment.reassignReplicas(next, Map.of());
  }

  private static void removeNode(ClusterMap map, RemoveNode removal, ClusterMap.Builder next) {
    long nodeId = removal.getNodeId();
    if (map.getRemovedNodeIdsList().contains(nodeId)) {
      return;
    }
    if (!removal.getLost()) {
      ClusterMaps.requireNode(map, nodeId); // A lost node may already have been replaced.
    }
    List<Integer> groupIds =
        ClusterMaps.listHostedGroups(map, nodeId).stream().map(GroupInfo::getGroupId).toList();
    if (!removal.getLost() && !groupIds.isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Cannot remove node %s: expected no replicas, found replicas of groups %s"
              .formatted(describeNode(map, nodeId), groupIds));
    }
    if (wouldLeaveOneNode(map, nodeId)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Cannot remove node %s yet: expected two other nodes, because no node can join a single one; found 1. Start another node"
              .formatted(describeNode(map, nodeId)));
    }
    ClusterMaps.findNode(map, nodeId).ifPresent(node -> deleteEntry(map, node, next));
    ReplicaAssignment.reassignReplicas(next.addRemovedNodeIds(nodeId), Map.of());
  }

  public static boolean wouldLeaveOneNode(ClusterMap map, long removedId) {
    return map.getNodesCount() == 2 && ClusterMaps.findNode(map, removedId).isPresent();
  }

  /** Keeps the address, by which a repeated removal may name the node. */
  private static void deleteEntry(ClusterMap map, NodeInfo node, ClusterMap.Builder next) {
    next.removeNodes(map.getNodesList().indexOf(node));
    if (next.getRemovedNodesCount() == MAX_REMOVED_ADDRESS_COUNT) {
      next.removeRemovedNodes(0);
    }
    next.addRemovedNodes(
        NodeInfo.newBuilder().setNodeId(node.getNodeId()).setAddress(node.getAddress()));
  }

  private static void changeSettings(
      ClusterMap map, PlacementSettings settings, ClusterMap.Builder next) {
    int delaySeconds = settings.getRepairDelaySeconds();
    if (delaySeconds != 0 && delaySeconds < MIN_REPAIR_DELAY_SECONDS) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a repair delay of 0 or at least %d s, found %d"
              .formatted(MIN_REPAIR_DELAY_SECONDS, delaySeconds));
    }
    if (settings.hasMoveMibPerSecond() && settings.getMoveMibPerSecond() < 1) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a move rate of at least 1 MiB/s, found " + settings.getMoveMibPerSecond());
    }
    InitialPlacement.checkPartitionCount(settings.getPartitionCount(), map.getNodesCount());
    next.mergeSettings(settings);
  }

  private static void assignGroup(GroupAssignment assignment, ClusterMap.Builder next) {
    for (int i = 0; i < next.getGroupsCount(); i++) {
      GroupInfo group = next.getGroups(i);
      if (group.getGroupId() == assignment.getGroupId()) {
        next.setGroups(
            i,
            ReplicaAssignment.updateGroup(
                    group, assignment.getReplicaNodeIdsList(), next.getVersion())
                .setExtraWeight(assignment.getExtraWeight()));
      }
    }
  }

  private static void completeMove(CompleteMove move, ClusterMap.Builder next) {
    for (int i = 0; i < next.getGroupsCount(); i++) {
      GroupInfo group = next.getGroups(i);
      if (group.getGroupId() == move.getGroupId()
          && group.getPlacementVersion() == move.getPlacementVersion()) {
        next.setGroups(i, group.toBuilder().clearRetiringNodeIds());
      }
    }
  }
}
