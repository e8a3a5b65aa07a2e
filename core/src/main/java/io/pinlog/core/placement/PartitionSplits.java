package io.pinlog.core.placement;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SplitOrigin;
import io.pinlog.api.v1.SplitPhase;
import io.pinlog.api.v1.SplitTarget;
import io.pinlog.api.v1.SplitUpdate;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The map's part in a split. Each step is idempotent.
 *
 * <pre>
 * NONE -> REQUESTED                     request
 * REQUESTED -> NONE                     cancel
 * REQUESTED or NONE -> PARENT, CHILD    publish, which can follow a cancel by another leader
 * PARENT, CHILD -> NONE                 complete
 * </pre>
 */
public final class PartitionSplits {
  private PartitionSplits() {}

  public static boolean canSplit(ClusterMap map, GroupInfo group) {
    return !isSplitting(group) && findRefusal(map, group).isEmpty();
  }

  /** Returns whether the group is the parent or the child of a split that is not complete. */
  public static boolean isSplitting(GroupInfo group) {
    return group.getSplitPhase() != SplitPhase.SPLIT_NONE;
  }

  public static ClusterMapUpdate createRequest(GroupInfo group) {
    return ClusterMapUpdate.newBuilder()
        .setSplit(SplitUpdate.newBuilder().setRequest(Splits.createTarget(group)))
        .build();
  }

  /** Returns whether {@code map} shows that a majority of the child's voters have had its state. */
  public static boolean isComplete(ClusterMap map, SplitOrigin split) {
    return findChild(map, split)
        .filter(child -> child.getSplitPhase() != SplitPhase.SPLIT_CHILD)
        .isPresent();
  }

  public static SplitOrigin createOrigin(SlotRange childSlots, Checkpoint entry) {
    return SplitOrigin.newBuilder()
        .setChildSlots(childSlots)
        .setIndex(entry.index())
        .setTerm(entry.term())
        .addAllVoterNodeIds(entry.configuration().voters())
        .build();
  }

  /**
   * Returns whether a voter of a child's origin may bootstrap it. A node deletes a replica only
   * once its durable {@code map} has the group without the node. Until then, having no replica is
   * the same as having the oldest one, which the restart rule covers.
   */
  public static boolean canBootstrap(ClusterMap map, int childId, long nodeId) {
    return ClusterMaps.findGroup(map, childId)
        .map(child -> child.getInitialNodeIdsList().contains(nodeId))
        .orElse(true);
  }

  /** Returns the start of the log of a child's replica on a node that has no state for it. */
  public static Checkpoint getBootstrapCheckpoint(GroupInfo child, long nodeId) {
    SplitOrigin origin = child.getOrigin();
    return child.getInitialNodeIdsList().contains(nodeId)
        ? new Checkpoint(
            origin.getIndex(),
            origin.getTerm(),
            Configuration.ofVoters(origin.getVoterNodeIdsList()))
        : Checkpoint.EMPTY;
  }

  /** Must be part of every update of the map, because {@link #canBootstrap} relies on it. */
  public static void removeFormerInitialNodes(ClusterMap.Builder next) {
    for (int index = 0; index < next.getGroupsCount(); index++) {
      GroupInfo group = next.getGroups(index);
      if (group.getInitialNodeIdsCount() == 0) {
        continue;
      }
      List<Long> nodeIds = new ArrayList<>(group.getInitialNodeIdsList());
      if (nodeIds.retainAll(ClusterMaps.listHostIds(group))) {
        next.setGroups(
            index, group.toBuilder().clearInitialNodeIds().addAllInitialNodeIds(nodeIds));
      }
    }
  }

  static Optional<GroupInfo> findChild(ClusterMap map, SplitOrigin split) {
    return ClusterMaps.findGroup(map, Splits.computeChildId(split.getChildSlots()));
  }

  /** Applies {@code update} to {@code next}, which has the groups of {@code map}. */
  public static void applyUpdate(ClusterMap map, SplitUpdate update, ClusterMap.Builder next) {
    switch (update.getStepCase()) {
      case REQUEST -> requestSplit(map, update.getRequest(), next);
      case CANCEL ->
          changePhase(
              next,
              group ->
                  group.getSplitPhase() == SplitPhase.SPLIT_REQUESTED
                      && Splits.createTarget(group).equals(update.getCancel()),
              SplitPhase.SPLIT_NONE,
              FeatureLevels.getActiveLevel(map) >= FeatureLevels.FOURTH_LEVEL
                  ? update.getRefusal()
                  : "");
      case PUBLISH -> publishSplit(map, update.getPublish(), next);
      case COMPLETE_CHILD_ID ->
          completeSplit(map, requireGroup(map, update.getCompleteChildId()), next);
      case STEP_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "Expected a known step of a split, found none");
    }
  }

  private static void requestSplit(ClusterMap map, SplitTarget target, ClusterMap.Builder next) {
    GroupInfo group = requireGroup(map, target.getGroupId());
    if (!group.getSlots().equals(target.getSlots())
        || group.getSplitPhase() == SplitPhase.SPLIT_REQUESTED) {
      return;
    }
    Optional<String> refusal =
        isSplitting(group)
            ? Optional.of("its last split is not complete")
            : findRefusal(map, group);
    if (refusal.isPresent()) {
      throw new PinlogException(
          ErrorCode.CONFLICT, "Cannot split group " + group.getGroupId() + ": " + refusal.get());
    }
    changePhase(next, group::equals, SplitPhase.SPLIT_REQUESTED, "");
  }

  /** The parent may have been reassigned since the entry. The child then makes the same move. */
  private static void publishSplit(ClusterMap map, SplitOrigin split, ClusterMap.Builder next) {
    if (findChild(map, split).isPresent()) {
      return;
    }
    GroupInfo parent = requireParent(map, split);
    List<GroupInfo> halves = Splits.listHalves(parent);
    if (!halves.getLast().getSlots().equals(split.getChildSlots())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Group %d: expected a split at slot %d, found %d"
              .formatted(
                  parent.getGroupId(),
                  halves.getLast().getSlots().getStart(),
                  split.getChildSlots().getStart()));
    }
    List<Long> hostIds = ClusterMaps.listHostIds(parent);
    next.setGroups(
            map.getGroupsList().indexOf(parent),
            halves.getFirst().toBuilder().setSplitPhase(SplitPhase.SPLIT_PARENT))
        .addGroups(
            halves.getLast().toBuilder()
                .setSplitPhase(SplitPhase.SPLIT_CHILD)
                .setOrigin(split)
                .clearInitialNodeIds()
                .addAllInitialNodeIds(split.getVoterNodeIdsList())
                .setPlacementVersion(next.getVersion())
                .addAllRetiringNodeIds(
                    split.getVoterNodeIdsList().stream()
                        .filter(id -> !hostIds.contains(id))
                        .toList()));
  }

  private static void completeSplit(ClusterMap map, GroupInfo child, ClusterMap.Builder next) {
    if (child.getSplitPhase() == SplitPhase.SPLIT_CHILD) {
      GroupInfo parent = requireParent(map, child.getOrigin());
      changePhase(
          next, group -> group.equals(child) || group.equals(parent), SplitPhase.SPLIT_NONE, "");
    }
  }

  private static Optional<String> findRefusal(ClusterMap map, GroupInfo group) {
    if (!Splits.isDivisible(group.getSlots())) {
      return Optional.of(
          "expected a partition with at least %d slots, found %d"
              .formatted(2 * Splits.MIN_SLOT_COUNT, Slots.countSlots(group.getSlots())));
    }
    return map.getNodesCount() == 1
        ? Optional.of("a cluster of one node does not split its partitions")
        : Optional.empty();
  }

  private static void changePhase(
      ClusterMap.Builder next, Predicate<GroupInfo> filter, SplitPhase phase, String refusal) {
    for (int index = 0; index < next.getGroupsCount(); index++) {
      if (filter.test(next.getGroups(index))) {
        next.setGroups(
            index, next.getGroups(index).toBuilder().setSplitPhase(phase).setSplitRefusal(refusal));
      }
    }
  }

  /** Until the split is complete, the parent has the slot before the child's first. */
  private static GroupInfo requireParent(ClusterMap map, SplitOrigin split) {
    return map.getGroupsList().stream()
        .filter(group -> Slots.containsSlot(group.getSlots(), split.getChildSlots().getStart() - 1))
        .findAny()
        .orElseThrow();
  }

  private static GroupInfo requireGroup(ClusterMap map, int groupId) {
    return ClusterMaps.findGroup(map, groupId)
        .orElseThrow(
            () -> new PinlogException(ErrorCode.NOT_FOUND, "The cluster has no group " + groupId));
  }
}
