package io.pinlog.api;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PlacementSettings;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Lookups in a cluster map. */
public final class ClusterMaps {
  private static final PlacementSettings DEFAULT_SETTINGS =
      PlacementSettings.newBuilder()
          .setRebalancing(true)
          .setRepairDelaySeconds(60)
          .setMoveMibPerSecond(32)
          .setPartitionCount(0)
          .build();

  private ClusterMaps() {}

  /** Returns the map's settings, with the default for each absent one. */
  public static PlacementSettings resolveSettings(ClusterMap map) {
    return DEFAULT_SETTINGS.toBuilder().mergeFrom(map.getSettings()).build();
  }

  public static String formatNodeId(long nodeId) {
    return HexFormat.of().toHexDigits(nodeId);
  }

  /** Returns the node's ID and, if the map has it, its address. */
  public static String describeNode(ClusterMap map, long nodeId) {
    return formatNodeId(nodeId)
        + findNode(map, nodeId).map(node -> " (" + node.getAddress() + ")").orElse("");
  }

  public static Optional<NodeInfo> findNode(ClusterMap map, long nodeId) {
    return map.getNodesList().stream().filter(node -> node.getNodeId() == nodeId).findFirst();
  }

  /** Throws {@code NOT_FOUND} if the map lacks the node. */
  public static NodeInfo requireNode(ClusterMap map, long nodeId) {
    return findNode(map, nodeId)
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.NOT_FOUND, "The cluster has no node " + formatNodeId(nodeId)));
  }

  public static Optional<GroupInfo> findGroup(ClusterMap map, int groupId) {
    return map.getGroupsList().stream().filter(group -> group.getGroupId() == groupId).findFirst();
  }

  /** Returns the group's assigned replicas, then its retiring ones. */
  public static List<Long> listHostIds(GroupInfo group) {
    return Stream.concat(
            group.getReplicaNodeIdsList().stream(), group.getRetiringNodeIdsList().stream())
        .toList();
  }

  /** Returns the groups in which the node has an assigned or a retiring replica. */
  public static List<GroupInfo> listHostedGroups(ClusterMap map, long nodeId) {
    return map.getGroupsList().stream()
        .filter(
            group ->
                group.getReplicaNodeIdsList().contains(nodeId)
                    || group.getRetiringNodeIdsList().contains(nodeId))
        .toList();
  }

  /** Returns the removed nodes that every group has replaced. Those can never return. */
  public static Set<Long> listBannedIds(ClusterMap map) {
    Set<Long> nodeIds = new HashSet<>(map.getRemovedNodeIdsList());
    if (!nodeIds.isEmpty()) {
      map.getGroupsList().forEach(group -> listHostIds(group).forEach(nodeIds::remove));
    }
    return nodeIds;
  }
}
