package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.placement.PlacementModel.Group;
import io.pinlog.core.placement.PlacementModel.Node;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The reassignments that belong to a membership change and do not wait for {@link
 * PlacementPlanner}: replicas for groups that have too few, and leaders off draining nodes.
 */
final class ReplicaAssignment {
  private ReplicaAssignment() {}

  /**
   * Updates the groups of {@code map}, whose nodes and version are final.
   *
   * @param successorIds by absent node, the node that takes over its replicas
   */
  static void reassignReplicas(ClusterMap.Builder map, Map<Long, Long> successorIds) {
    ClusterMap.Builder inherited = map.build().toBuilder().clearGroups();
    for (GroupInfo group : map.getGroupsList()) {
      inherited.addGroups(
          group.toBuilder()
              .clearReplicaNodeIds()
              .addAllReplicaNodeIds(
                  group.getReplicaNodeIdsList().stream()
                      .map(id -> successorIds.getOrDefault(id, id))
                      .distinct()
                      .toList()));
    }
    PlacementModel model =
        new PlacementModel(inherited.build(), _ -> true, _ -> false, ClusterResources.UNIFORM);
    model.groups.forEach(group -> addMissingReplicas(model, group));
    model.replaceVacatingLeaders();
    for (int i = 0; i < map.getGroupsCount(); i++) {
      List<Long> replicaIds = model.groups.get(i).listReplicaIds();
      if (!replicaIds.isEmpty()) {
        map.setGroups(i, updateGroup(map.getGroups(i), replicaIds, map.getVersion()));
      }
    }
  }

  static GroupInfo.Builder updateGroup(GroupInfo group, List<Long> replicaIds, long mapVersion) {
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
    return updated;
  }

  /**
   * A draining node is the last choice, because the group could otherwise lose all its replicas. A
   * group without any replica has none to copy from.
   */
  private static void addMissingReplicas(PlacementModel model, Group group) {
    while (!group.replicas.isEmpty() && group.replicas.size() < model.replicationFactor) {
      Optional<Node> target =
          new TargetSelector(model, group, null)
              .selectTarget(_ -> true)
              .or(
                  () ->
                      model.nodes.values().stream()
                          .filter(node -> !group.replicas.contains(node))
                          .min(Comparator.comparingLong(node -> node.replicaWeight)));
      if (target.isEmpty()) {
        return;
      }
      model.changeReplicas(group, replicas -> replicas.add(target.get()));
    }
  }
}
