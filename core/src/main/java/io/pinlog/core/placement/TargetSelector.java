package io.pinlog.core.placement;

import io.pinlog.core.placement.PlacementModel.Group;
import io.pinlog.core.placement.PlacementModel.Node;
import io.pinlog.core.placement.PlacementModel.Zone;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the node for one new replica of a group. In order, it prefers a zone that the group uses
 * least, room on its disk, staying within the peer limit, a node below its zone's mean weight, and
 * few new peers.
 */
final class TargetSelector {
  /** 12 peers with three replicas. */
  private static final int MAX_COPYSETS_PER_NODE = 6;

  /** Besides the other replicas' peers, this many nodes of each zone are compared. */
  private static final int ZONE_CANDIDATE_COUNT = 8;

  private final PlacementModel model;
  private final Group group;
  private final @Nullable Node source;
  private final List<Node> otherReplicas;

  /** {@code source} holds the replica to replace, and is null if the group grows. */
  TargetSelector(PlacementModel model, Group group, @Nullable Node source) {
    this.model = model;
    this.group = group;
    this.source = source;
    this.otherReplicas = group.replicas.stream().filter(node -> !node.equals(source)).toList();
  }

  /** Returns the count of the group's replicas in {@code zone}, without the source. */
  int countReplicas(Zone zone) {
    return (int) otherReplicas.stream().filter(node -> node.zone.equals(zone)).count();
  }

  /**
   * Returns the best node that passes {@code filter}. If the nodes of the least used zones are only
   * temporarily unavailable, there is none.
   */
  Optional<Node> selectTarget(Predicate<Node> filter) {
    List<Zone> zones = listLeastUsedZones();
    return Stream.concat(
            zones.stream()
                .flatMap(
                    zone ->
                        Stream.concat(
                                zone.targets.stream().limit(ZONE_CANDIDATE_COUNT),
                                zone.targets.stream()
                                    .filter(node -> node.hasRoomFor(group))
                                    .limit(ZONE_CANDIDATE_COUNT))
                            .distinct()),
            otherReplicas.stream().flatMap(node -> node.peers.keySet().stream()))
        .filter(node -> node.target && zones.contains(node.zone) && !group.replicas.contains(node))
        .filter(filter)
        .min(
            Comparator.comparing((Node node) -> !node.hasRoomFor(group))
                .thenComparingInt(this::countExcessPeers)
                .thenComparingLong(
                    node -> node.exceedsZoneMean(group.weight) ? node.replicaWeight : -1)
                .thenComparingInt(this::countNewPeers)
                .thenComparingLong(node -> node.replicaWeight)
                .thenComparingInt(node -> node.operationCount));
  }

  int countNewPeers(Node target) {
    return (int) otherReplicas.stream().filter(node -> isNewPeer(node, target)).count();
  }

  /** Returns how many peers above the limit a replica on {@code target} adds, over all nodes. */
  int countExcessPeers(Node target) {
    int maxPeerCount = MAX_COPYSETS_PER_NODE * (model.replicationFactor - 1);
    int newPeerCount = countNewPeers(target);
    int excessCount =
        Math.clamp((long) target.peers.size() + newPeerCount - maxPeerCount, 0, newPeerCount);
    for (Node node : otherReplicas) {
      boolean losesSource = source != null && node.peers.getOrDefault(source, 0) == 1;
      if (isNewPeer(node, target) && !losesSource && node.peers.size() >= maxPeerCount) {
        excessCount++;
      }
    }
    return excessCount;
  }

  private static boolean isNewPeer(Node replica, Node target) {
    return !replica.vacating && !target.peers.containsKey(replica);
  }

  private List<Zone> listLeastUsedZones() {
    List<Zone> zones = model.zones.values().stream().filter(this::hasUnusedNode).toList();
    int minCount = zones.stream().mapToInt(this::countReplicas).min().orElse(0);
    return zones.stream().filter(zone -> countReplicas(zone) == minCount).toList();
  }

  private boolean hasUnusedNode(Zone zone) {
    return zone.retainedNodeCount
        > group.replicas.stream().filter(node -> node.zone.equals(zone) && !node.vacating).count();
  }
}
