package io.pinlog.api;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapDelta;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Deltas between versions of a cluster map. Each entry of a map records the version that last
 * changed it, so any node can create the delta from any older version without keeping a history.
 */
public final class MapDeltas {
  private MapDeltas() {}

  /**
   * Records the version of {@code next} in each entry that differs from {@code previous}. Groups
   * may only be changed or appended.
   */
  public static ClusterMap stampChanges(ClusterMap previous, ClusterMap next) {
    ClusterMap.Builder stamped = next.toBuilder();
    long version = next.getVersion();
    boolean nodeDeleted =
        next.getNodesCount() < previous.getNodesCount()
            || next.getRemovedNodeIdsCount() != previous.getRemovedNodeIdsCount();
    Map<Long, NodeInfo> previousNodes = indexNodes(previous);
    for (int i = 0; i < next.getNodesCount(); i++) {
      NodeInfo node = next.getNodes(i);
      nodeDeleted |=
          i < previous.getNodesCount() && previous.getNodes(i).getNodeId() != node.getNodeId();
      if (!node.equals(previousNodes.get(node.getNodeId()))) {
        stamped.setNodes(i, node.toBuilder().setChangedVersion(version));
      }
    }
    for (int i = 0; i < next.getGroupsCount(); i++) {
      GroupInfo group = next.getGroups(i);
      if (i >= previous.getGroupsCount() || !group.equals(previous.getGroups(i))) {
        stamped.setGroups(i, group.toBuilder().setChangedVersion(version));
      }
    }
    return (nodeDeleted ? stamped.setNodeDeletionVersion(version) : stamped).build();
  }

  public static ClusterMapDelta createDelta(ClusterMap map, long baseVersion) {
    if (baseVersion <= 0) {
      return ClusterMapDelta.newBuilder().setChanges(map).build();
    }
    ClusterMapDelta.Builder delta = ClusterMapDelta.newBuilder().setBaseVersion(baseVersion);
    ClusterMap.Builder changes = map.toBuilder().clearNodes().clearGroups();
    map.getNodesList().stream()
        .filter(node -> node.getChangedVersion() > baseVersion)
        .forEach(changes::addNodes);
    map.getGroupsList().stream()
        .filter(group -> group.getChangedVersion() > baseVersion)
        .forEach(changes::addGroups);
    if (map.getNodeDeletionVersion() > baseVersion) {
      map.getNodesList().forEach(node -> delta.addNodeIds(node.getNodeId()));
    } else {
      changes.clearRemovedNodeIds();
    }
    return delta.setChanges(changes).build();
  }

  /**
   * Returns {@code map} itself if {@code delta} is of another cluster, is not newer, or has a later
   * base version.
   */
  public static ClusterMap applyDelta(ClusterMap map, ClusterMapDelta delta) {
    ClusterMap changes = delta.getChanges();
    if (changes.getVersion() <= map.getVersion()
        || delta.getBaseVersion() > map.getVersion()
        || (map.getVersion() > 0 && !changes.getClusterId().equals(map.getClusterId()))) {
      return map;
    }
    if (delta.getBaseVersion() == 0) {
      return changes;
    }
    Map<Long, NodeInfo> nodes = indexNodes(map);
    nodes.putAll(indexNodes(changes));
    Map<Integer, GroupInfo> groups = new LinkedHashMap<>();
    map.getGroupsList().forEach(group -> groups.put(group.getGroupId(), group));
    changes.getGroupsList().forEach(group -> groups.put(group.getGroupId(), group));
    ClusterMap.Builder next =
        changes.toBuilder().clearNodes().clearGroups().addAllGroups(groups.values());
    if (changes.getNodeDeletionVersion() > delta.getBaseVersion()) {
      delta.getNodeIdsList().forEach(id -> next.addNodes(Objects.requireNonNull(nodes.get(id))));
    } else {
      next.addAllNodes(nodes.values()).addAllRemovedNodeIds(map.getRemovedNodeIdsList());
    }
    return next.build();
  }

  private static Map<Long, NodeInfo> indexNodes(ClusterMap map) {
    Map<Long, NodeInfo> nodes = new LinkedHashMap<>();
    map.getNodesList().forEach(node -> nodes.put(node.getNodeId(), node));
    return nodes;
  }
}
