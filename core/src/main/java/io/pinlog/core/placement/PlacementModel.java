package io.pinlog.core.placement;

import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * A mutable copy of a map's assignment, with the totals that placement decisions compare.
 *
 * <p>A group's weight is its slot count, multiplied if its load is high. The metadata group counts
 * as one of the smallest partitions.
 */
final class PlacementModel {
  /** Compared by identity, like {@link Node} and {@link Group}. */
  static final class Zone {
    /** The nodes that may receive replicas, from the lowest weight. */
    final NavigableSet<Node> targets =
        new TreeSet<>(
            Comparator.<Node>comparingLong(node -> node.replicaWeight)
                .thenComparingInt(node -> node.operationCount)
                .thenComparingInt(node -> node.index));

    /** The count of nodes that are not being vacated. */
    int retainedNodeCount;

    long replicaWeight;
  }

  static final class Node {
    final long id;
    final int index;
    final Zone zone;

    /** Whether the node is draining or has failed. It then counts as no other node's peer. */
    final boolean vacating;

    final List<Group> groups = new ArrayList<>();

    /** For each peer, the count of groups that have replicas on both nodes. */
    final Map<Node, Integer> peers = new LinkedHashMap<>();

    boolean target;
    long replicaWeight;
    long leaderWeight;

    /** Its CPU capacity, relative to the median node's. */
    int capacityPercent;

    long usableBytes;

    /** The size of its replicas once every move has ended. */
    long storedBytes;

    /** The part of {@link #replicaWeight} that does not depend on load. */
    long baseWeight;

    /** The count of moves and splits in which the node takes part. */
    int operationCount;

    private Node(long id, int index, Zone zone, boolean vacating) {
      this.id = id;
      this.index = index;
      this.zone = zone;
      this.vacating = vacating;
    }

    /**
     * Returns whether load alone justifies copying a replica away. A follower only stores a busy
     * partition's batches, so that takes twice the zone's mean weight (journal/fleet.md).
     */
    boolean isLoadConcentrated() {
      return replicaWeight * zone.retainedNodeCount > 2 * zone.replicaWeight
          || groups.stream()
              .anyMatch(
                  group ->
                      group.weight > 2 * group.baseWeight && equals(group.replicas.getFirst()));
    }

    boolean exceedsDiskPercent(long addedBytes, int percent) {
      return storedBytes + addedBytes > usableBytes / 100 * percent;
    }

    boolean hasRoomFor(Group group) {
      return !exceedsDiskPercent(group.storedBytes, ClusterResources.MAX_TARGET_DISK_PERCENT);
    }

    /**
     * Returns whether moving a leadership of {@code weight} to {@code other} lowers the sum of each
     * node's squared leader weight divided by its capacity.
     */
    boolean shouldPassLeadership(long weight, Node other) {
      return (2 * leaderWeight - weight) * other.capacityPercent
          > (2 * other.leaderWeight + weight) * capacityPercent;
    }

    boolean exceedsZoneMean(long addedWeight) {
      return (replicaWeight + addedWeight) * zone.retainedNodeCount > zone.replicaWeight;
    }
  }

  static final class Group {
    final GroupInfo info;
    final long baseWeight;
    final long weight;
    final long storedBytes;

    /** The first is the preferred leader. Excludes nodes that the map lacks. */
    final List<Node> replicas = new ArrayList<>();

    private Group(GroupInfo info, long baseWeight, long storedBytes) {
      this.info = info;
      this.storedBytes = storedBytes;
      this.baseWeight = baseWeight;
      this.weight = baseWeight * (1L + info.getExtraWeight());
    }

    List<Long> listReplicaIds() {
      return replicas.stream().map(node -> node.id).toList();
    }

    boolean isPartition() {
      return info.getGroupId() != Protocol.METADATA_GROUP_ID;
    }
  }

  final Map<String, Zone> zones = new LinkedHashMap<>();
  final Map<Long, Node> nodes = new LinkedHashMap<>();
  final List<Group> groups = new ArrayList<>();
  final int replicationFactor;

  /** Only the nodes that are {@code available} and not vacating receive replicas. */
  PlacementModel(
      ClusterMap map, LongPredicate available, LongPredicate failed, ClusterResources resources) {
    replicationFactor = map.getReplicationFactor();
    for (NodeInfo info : map.getNodesList()) {
      long id = info.getNodeId();
      Zone zone = zones.computeIfAbsent(info.getZone(), _ -> new Zone());
      Node node = new Node(id, nodes.size(), zone, info.getDraining() || failed.test(id));
      node.capacityPercent = resources.capacityPercents().getOrDefault(id, 100);
      node.usableBytes = resources.usableBytes().getOrDefault(id, Long.MAX_VALUE);
      zone.retainedNodeCount += node.vacating ? 0 : 1;
      nodes.put(id, node);
    }
    int minSlotCount =
        map.getGroupsList().stream()
            .mapToInt(group -> Slots.countSlots(group.getSlots()))
            .filter(count -> count > 0)
            .min()
            .orElse(1);
    for (GroupInfo info : map.getGroupsList()) {
      Group group =
          new Group(
              info,
              Math.max(minSlotCount, Slots.countSlots(info.getSlots())),
              resources.storedBytes().getOrDefault(info.getGroupId(), 0L));
      for (long id : info.getReplicaNodeIdsList()) {
        Node node = nodes.get(id);
        if (node != null) {
          group.replicas.add(node);
        }
      }
      groups.add(group);
      countGroup(group, 1);
    }
    nodes
        .values()
        .forEach(
            node ->
                updateNode(node, () -> node.target = !node.vacating && available.test(node.id)));
  }

  /** Applies {@code change} to the group's replicas, and updates the totals. */
  void changeReplicas(Group group, Consumer<List<Node>> change) {
    countGroup(group, -1);
    change.accept(group.replicas);
    countGroup(group, 1);
  }

  void addOperation(Node node) {
    updateNode(node, () -> node.operationCount++);
  }

  /**
   * Prefers the replica with the lowest leader weight per capacity among those that pass {@code
   * filter}.
   */
  void selectLeader(Group group, Predicate<Node> filter) {
    group.replicas.stream()
        .filter(filter)
        .min(Comparator.comparingLong(node -> 100 * node.leaderWeight / node.capacityPercent))
        .ifPresent(
            leader ->
                changeReplicas(
                    group, replicas -> Collections.swap(replicas, 0, replicas.indexOf(leader))));
  }

  void replaceVacatingLeaders() {
    for (Group group : groups) {
      if (!group.replicas.isEmpty() && group.replicas.getFirst().vacating) {
        selectLeader(group, node -> !node.vacating);
      }
    }
  }

  private void countGroup(Group group, int sign) {
    long weight = sign * group.weight;
    for (Node node : group.replicas) {
      updateNode(node, () -> node.replicaWeight += weight);
      node.zone.replicaWeight += weight;
      node.storedBytes += sign * group.storedBytes;
      node.baseWeight += sign * group.baseWeight;
      if (sign > 0) {
        node.groups.add(group);
      } else {
        node.groups.remove(group);
      }
      for (Node peer : group.replicas) {
        if (!peer.equals(node)
            && !peer.vacating
            && node.peers.merge(peer, sign, Integer::sum) == 0) {
          node.peers.remove(peer);
        }
      }
    }
    if (!group.replicas.isEmpty()) {
      group.replicas.getFirst().leaderWeight += weight;
    }
  }

  /** Keeps {@link Zone#targets} sorted while {@code update} changes a sort key. */
  private static void updateNode(Node node, Runnable update) {
    node.zone.targets.remove(node);
    update.run();
    if (node.target) {
      node.zone.targets.add(node);
    }
  }
}
