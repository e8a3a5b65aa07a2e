package io.pinlog.api;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SplitTarget;
import java.util.List;

/**
 * The slots and group IDs that result from a split. They follow from the parent's slots alone, so a
 * client finds the child without a new cluster map.
 */
public final class Splits {
  /** No split creates a smaller partition. */
  public static final int MIN_SLOT_COUNT = 4;

  private Splits() {}

  public static boolean isDivisible(SlotRange slots) {
    return Slots.countSlots(slots) >= 2 * MIN_SLOT_COUNT;
  }

  /** Returns the slots that the parent keeps. */
  public static SlotRange getLowerHalf(SlotRange slots) {
    return Slots.createRange(slots.getStart(), getUpperHalf(slots).getStart());
  }

  /** Returns the child's slots. */
  public static SlotRange getUpperHalf(SlotRange slots) {
    return Slots.createRange((slots.getStart() + slots.getEnd()) / 2, slots.getEnd());
  }

  /**
   * Returns the ID of the child that starts with {@code childSlots}. Splitting each of N equal
   * partitions gives the IDs N + 1 to 2N, in slot order.
   */
  public static int computeChildId(SlotRange childSlots) {
    int parentSlotCount = 2 * Slots.countSlots(childSlots);
    return (Slots.COUNT + childSlots.getStart()) / parentSlotCount + 1;
  }

  /** The inverse of {@link #computeChildId}, for an ID from 2 to the number of slots. */
  public static SlotRange computeChildSlots(int childId) {
    int parentCount = Integer.highestOneBit(childId - 1);
    int parentSlotCount = Slots.COUNT / parentCount;
    int end = (childId - parentCount) * parentSlotCount;
    return Slots.createRange(end - parentSlotCount / 2, end);
  }

  /** Returns the parent and the child that a split of {@code partition} gives. */
  public static List<GroupInfo> listHalves(GroupInfo partition) {
    SlotRange childSlots = getUpperHalf(partition.getSlots());
    return List.of(
        partition.toBuilder().setSlots(getLowerHalf(partition.getSlots())).build(),
        partition.toBuilder().setGroupId(computeChildId(childSlots)).setSlots(childSlots).build());
  }

  public static SplitTarget createTarget(GroupInfo group) {
    return SplitTarget.newBuilder()
        .setGroupId(group.getGroupId())
        .setSlots(group.getSlots())
        .build();
  }

  /** Returns the number of partitions with which the cluster was created. */
  public static int countInitialPartitions(ClusterMap map) {
    return (int)
        map.getGroupsList().stream()
            .filter(group -> group.hasSlots() && !group.hasOrigin())
            .count();
  }

  /** Returns the slots that a partition of {@code map} had before its own splits. */
  public static SlotRange computeInitialSlots(ClusterMap map, GroupInfo partition) {
    int start = partition.getSlots().getStart();
    return partition.hasOrigin()
        ? partition.getOrigin().getChildSlots()
        : Slots.createRange(start, start + Slots.COUNT / countInitialPartitions(map));
  }
}
