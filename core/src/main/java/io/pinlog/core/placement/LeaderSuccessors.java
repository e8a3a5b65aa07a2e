package io.pinlog.core.placement;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Plans which replica replaces each partition's preferred leader, so that the failure of one node
 * leaves its peers with even shares. The plan depends only on the map, so all nodes agree on it.
 */
public final class LeaderSuccessors {
  private LeaderSuccessors() {}

  /** Returns the node ID of the successor by group ID, for partitions with several replicas. */
  public static Map<Integer, Long> planSuccessors(ClusterMap map) {
    Map<Long, List<GroupInfo>> partitionsByLeader =
        map.getGroupsList().stream()
            .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
            .collect(Collectors.groupingBy(group -> group.getReplicaNodeIds(0)));
    Map<Integer, Long> successorIds = new HashMap<>();
    for (List<GroupInfo> partitions : partitionsByLeader.values()) {
      Map<Long, Integer> addedCounts = new HashMap<>();
      Comparator<Long> byLeaderCount =
          Comparator.comparingInt(
              nodeId ->
                  partitionsByLeader.getOrDefault(nodeId, List.of()).size()
                      + addedCounts.getOrDefault(nodeId, 0));
      // An added partition costs more than another one, because its streams are not cached.
      Comparator<Long> byLoad =
          byLeaderCount.thenComparingInt(nodeId -> addedCounts.getOrDefault(nodeId, 0));
      for (GroupInfo partition : partitions) {
        partition.getReplicaNodeIdsList().stream()
            .skip(1)
            .min(byLoad)
            .ifPresent(
                nodeId -> {
                  successorIds.put(partition.getGroupId(), nodeId);
                  addedCounts.merge(nodeId, 1, Integer::sum);
                });
      }
    }
    return successorIds;
  }
}
