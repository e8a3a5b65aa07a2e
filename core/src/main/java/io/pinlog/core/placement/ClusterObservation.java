package io.pinlog.core.placement;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SplitTarget;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What {@link PlacementPlanner} knows besides the map.
 *
 * @param availableNodeIds the reachable nodes that may receive replicas and leaderships
 * @param failedNodeIds the nodes that have been unreachable for the repair delay
 * @param healthyGroupIds the groups whose assigned replicas are all voters that have caught up, and
 *     that have not just changed and are not about to change their leader
 * @param extraWeights by group ID, the extra weights that must change
 * @param deferredSplits the recently requested splits, which a partition may have refused
 * @param oversizedSlots the slots of each partition that stores too many bytes
 * @param membershipStable whether no node has recently joined or started draining
 */
public record ClusterObservation(
    Set<Long> reachableNodeIds,
    Set<Long> availableNodeIds,
    Set<Long> failedNodeIds,
    Set<Integer> healthyGroupIds,
    Map<Integer, Integer> extraWeights,
    Set<SplitTarget> deferredSplits,
    Set<SlotRange> oversizedSlots,
    boolean membershipStable,
    ClusterResources resources) {

  /** Returns the observation of a cluster in which every node and group is healthy. */
  public static ClusterObservation createHealthy(ClusterMap map, ClusterResources resources) {
    Set<Long> nodeIds =
        map.getNodesList().stream().map(NodeInfo::getNodeId).collect(Collectors.toSet());
    Set<Integer> groupIds =
        map.getGroupsList().stream().map(GroupInfo::getGroupId).collect(Collectors.toSet());
    return new ClusterObservation(
        nodeIds, nodeIds, Set.of(), groupIds, Map.of(), Set.of(), Set.of(), true, resources);
  }
}
