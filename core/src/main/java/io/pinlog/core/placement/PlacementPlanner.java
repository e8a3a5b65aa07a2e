package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.GroupAssignment;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.core.placement.PlacementModel.Group;
import io.pinlog.core.placement.PlacementModel.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Plans the next replica moves, leader changes and splits. It is a function of the map and one
 * observation, so a new metadata leader continues without other state.
 *
 * <p>A balancing step must narrow the difference between two nodes' weights. Each one lowers the
 * sum of the squared weights, so balancing ends and never reverses a step.
 */
public final class PlacementPlanner {
  static final int MAX_NODE_OPERATIONS = 2;

  /** Bounds the requests to the metadata leader, of which each operation makes a few. */
  static final int MAX_CLUSTER_OPERATIONS = 128;

  /** If more nodes are unreachable, an outage is more probable than lost disks. */
  private static final int MAX_UNREACHABLE_PERCENT = 20;

  /** Bounds the share of the streams whose writes wait for a split, beyond the first partition. */
  private static final int MAX_SPLITTING_SLOT_COUNT = Slots.COUNT / 16;

  private final ClusterMap map;
  private final ClusterObservation observation;
  private final PlacementModel model;

  /** The groups that are moving or splitting, including those that this plan starts. */
  private final Set<Group> busyGroups = new HashSet<>();

  private int operationCount;
  private int splittingSlotCount;
  private boolean moveInProgress;

  private PlacementPlanner(ClusterMap map, ClusterObservation observation) {
    this.map = map;
    this.observation = observation;
    this.model =
        new PlacementModel(
            map,
            observation.availableNodeIds()::contains,
            observation.failedNodeIds()::contains,
            observation.resources());
  }

  /** Returns the updates to apply to {@code map}, in order. */
  public static List<ClusterMapUpdate> planUpdates(ClusterMap map, ClusterObservation observation) {
    return new PlacementPlanner(map, observation).createPlan();
  }

  static boolean isOutage(ClusterMap map, long unreachableCount) {
    return unreachableCount > Math.max(1, map.getNodesCount() * MAX_UNREACHABLE_PERCENT / 100);
  }

  private List<ClusterMapUpdate> createPlan() {
    model.groups.forEach(this::countCurrentOperation);
    long unreachableCount =
        model.nodes.values().stream().filter(node -> !isReachable(node)).count();
    boolean outage = isOutage(map, unreachableCount);
    // The replicas of failed nodes go first.
    map.getNodesList().stream()
        .filter(
            node ->
                !outage
                    && !node.getDraining()
                    && observation.failedNodeIds().contains(node.getNodeId()))
        .forEach(this::vacateNode);
    map.getNodesList().stream().filter(NodeInfo::getDraining).forEach(this::vacateNode);

    List<ClusterMapUpdate> updates = new ArrayList<>();
    if (ClusterMaps.resolveSettings(map).getRebalancing()
        && observation.membershipStable()
        && !outage) {
      model.groups.forEach(this::spreadOverZones);
      model.nodes.values().forEach(this::relieveDisk);
      // Vacating fills the nodes of low weight, so balancing meanwhile would move replicas twice.
      if (!moveInProgress
          || model.nodes.values().stream()
              .noneMatch(node -> node.vacating && !node.groups.isEmpty())) {
        balanceReplicas(/* newPeersAllowed= */ false);
        balanceReplicas(/* newPeersAllowed= */ true);
      }
      Set<Group> oversizedGroups = selectOversizedGroups();
      // A new leader gets the halves one at a time instead, which its cold worker can absorb.
      LeaderAssignment.balanceLeaders(
          model,
          group -> group.isPartition() && isSettled(group) && !oversizedGroups.contains(group));
      // Both halves of a partition stay on its nodes, so moving first keeps the copysets few.
      if (!moveInProgress) {
        updates.addAll(planSplits(oversizedGroups));
      }
    }
    updates.addAll(0, listAssignments());
    return updates;
  }

  /** An operation that waits for an unreachable node must not block the others. */
  private void countCurrentOperation(Group group) {
    boolean moving = group.info.getRetiringNodeIdsCount() > 0;
    if (moving || PartitionSplits.isSplitting(group.info)) {
      busyGroups.add(group);
      if (group.replicas.stream().allMatch(this::isReachable)) {
        moveInProgress |= moving;
        splittingSlotCount += moving ? 0 : Slots.countSlots(group.info.getSlots());
        addOperation(group);
      }
    }
  }

  /** A failed node's replica never moves to a zone that its group uses more than the node's. */
  private void vacateNode(NodeInfo info) {
    Node source = Objects.requireNonNull(model.nodes.get(info.getNodeId()));
    for (Group group : List.copyOf(source.groups)) {
      if (canVacateReplica(group, source)) {
        TargetSelector selector = new TargetSelector(model, group, source);
        selector
            .selectTarget(
                target ->
                    info.getDraining()
                        || selector.countReplicas(target.zone)
                            <= selector.countReplicas(source.zone))
            .ifPresent(target -> startMove(group, source, target));
      }
    }
  }

  /** A move that waits for the unreachable {@code source} gets another target. */
  private boolean canVacateReplica(Group group, Node source) {
    boolean unchanged =
        Set.copyOf(group.listReplicaIds()).equals(Set.copyOf(group.info.getReplicaNodeIdsList()));
    long reachableCount = listHosts(group).stream().filter(this::isReachable).count();
    return (!busyGroups.contains(group) || (unchanged && !isReachable(source)))
        && reachableCount > group.replicas.size() / 2
        && hasCapacity(group);
  }

  private void spreadOverZones(Group group) {
    for (Node source : List.copyOf(group.replicas.reversed())) {
      TargetSelector selector = new TargetSelector(model, group, source);
      int sourceCount = selector.countReplicas(source.zone);
      if (sourceCount > 0 && model.zones.size() > 1 && isSettled(group) && hasCapacity(group)) {
        selector
            .selectTarget(target -> selector.countReplicas(target.zone) < sourceCount)
            .ifPresent(target -> startMove(group, source, target));
      }
    }
  }

  /** Balancing never reverses this move, because it fills no disk as far. */
  private void relieveDisk(Node source) {
    if (source.vacating || !source.exceedsDiskPercent(0, ClusterResources.MAX_DISK_PERCENT)) {
      return;
    }
    for (Group group :
        source.groups.stream()
            .filter(Group::isPartition)
            .sorted(Comparator.comparingLong(candidate -> -candidate.storedBytes))
            .toList()) {
      if (source.exceedsDiskPercent(0, ClusterResources.MAX_DISK_PERCENT)
          && isSettled(group)
          && hasCapacity(group)) {
        TargetSelector selector = new TargetSelector(model, group, source);
        selector
            .selectTarget(
                target ->
                    target.hasRoomFor(group)
                        && selector.countReplicas(target.zone)
                            <= selector.countReplicas(source.zone))
            .ifPresent(target -> startMove(group, source, target));
      }
    }
  }

  private void balanceReplicas(boolean newPeersAllowed) {
    List<Node> nodes =
        model.nodes.values().stream()
            .filter(node -> node.target)
            .sorted(Comparator.comparingLong(node -> -node.replicaWeight))
            .toList();
    long minWeight = nodes.isEmpty() ? 0 : nodes.getLast().replicaWeight;
    for (Node source : nodes) {
      // Moving a follower needs no leadership transfer.
      List<Group> groups =
          source.groups.stream()
              .filter(
                  group -> group.isPartition() && source.replicaWeight - minWeight > group.weight)
              .sorted(Comparator.comparing(group -> group.replicas.getFirst().equals(source)))
              .toList();
      for (Group group : groups) {
        if ((newPeersAllowed || source.exceedsZoneMean(0))
            && isSettled(group)
            && hasCapacity(group)) {
          TargetSelector selector = new TargetSelector(model, group, source);
          selector
              .selectTarget(
                  target ->
                      source.replicaWeight - target.replicaWeight > group.weight
                          && (source.baseWeight - target.baseWeight > group.baseWeight
                              || source.isLoadConcentrated())
                          && selector.countReplicas(target.zone)
                              <= selector.countReplicas(source.zone)
                          && target.hasRoomFor(group)
                          && selector.countExcessPeers(target) == 0)
              .filter(target -> newPeersAllowed || selector.countNewPeers(target) == 0)
              .ifPresent(target -> startMove(group, source, target));
        }
      }
    }
  }

  /** Returns the groups to split. Partitions never merge, so only the available nodes count. */
  private Set<Group> selectOversizedGroups() {
    int partitionCount = map.getSettings().getPartitionCount();
    if (partitionCount == 0) {
      partitionCount =
          InitialPlacement.computeDefaultPartitionCount(
              (int) model.nodes.values().stream().filter(node -> node.target).count());
    }
    Set<Group> oversizedGroups = new LinkedHashSet<>();
    for (Group group : model.groups) {
      if ((Slots.countSlots(group.info.getSlots()) > Slots.COUNT / partitionCount
              || observation.oversizedSlots().contains(group.info.getSlots()))
          && PartitionSplits.canSplit(map, group.info)
          && !observation.deferredSplits().contains(Splits.createTarget(group.info))) {
        oversizedGroups.add(group);
      }
    }

    return oversizedGroups;
  }

  private List<ClusterMapUpdate> planSplits(Set<Group> oversizedGroups) {
    List<ClusterMapUpdate> requests = new ArrayList<>();
    for (Group group : oversizedGroups) {
      if (splittingSlotCount < MAX_SPLITTING_SLOT_COUNT
          && isSettled(group)
          && hasCapacity(group)
          && group.replicas.stream().allMatch(node -> node.operationCount == 0)) {
        splittingSlotCount += Slots.countSlots(group.info.getSlots());
        addOperation(group);
        requests.add(PartitionSplits.createRequest(group.info));
      }
    }
    return requests;
  }

  /** If {@code target} is at its limit, the move waits, because another node would be worse. */
  private void startMove(Group group, Node source, Node target) {
    if (target.operationCount < MAX_NODE_OPERATIONS) {
      boolean leaderMoves = group.replicas.getFirst().equals(source);
      model.changeReplicas(group, replicas -> replicas.set(replicas.indexOf(source), target));
      if (leaderMoves) {
        model.selectLeader(group, node -> node.target && !node.equals(target));
      }
      if (group.replicas.getFirst().vacating) {
        model.selectLeader(group, node -> node.target);
      }
      moveInProgress = true;
      busyGroups.add(group);
      addOperation(group);
    }
  }

  private void addOperation(Group group) {
    operationCount++;
    listHosts(group).stream().filter(this::isReachable).forEach(model::addOperation);
  }

  private List<Node> listHosts(Group group) {
    return Stream.concat(
            group.replicas.stream(),
            ClusterMaps.listHostIds(group.info).stream()
                .flatMap(id -> Stream.ofNullable(model.nodes.get(id))))
        .distinct()
        .toList();
  }

  private boolean hasCapacity(Group group) {
    return operationCount < MAX_CLUSTER_OPERATIONS
        && group.replicas.stream().allMatch(node -> node.operationCount < MAX_NODE_OPERATIONS);
  }

  private boolean isSettled(Group group) {
    return !busyGroups.contains(group)
        && observation.healthyGroupIds().contains(group.info.getGroupId())
        && !group.replicas.isEmpty()
        && group.replicas.stream().allMatch(this::isReachable);
  }

  private boolean isReachable(Node node) {
    return observation.reachableNodeIds().contains(node.id);
  }

  private List<ClusterMapUpdate> listAssignments() {
    List<ClusterMapUpdate> updates = new ArrayList<>();
    for (Group group : model.groups) {
      GroupInfo info = group.info;
      List<Long> replicaIds = group.listReplicaIds();
      int extraWeight =
          observation.extraWeights().getOrDefault(info.getGroupId(), info.getExtraWeight());
      if (!replicaIds.isEmpty()
          && (!replicaIds.equals(info.getReplicaNodeIdsList())
              || extraWeight != info.getExtraWeight())) {
        GroupAssignment.Builder assignment =
            GroupAssignment.newBuilder()
                .setGroupId(info.getGroupId())
                .addAllReplicaNodeIds(replicaIds)
                .setExtraWeight(extraWeight);
        updates.add(ClusterMapUpdate.newBuilder().setAssignGroup(assignment).build());
      }
    }
    return updates;
  }
}
