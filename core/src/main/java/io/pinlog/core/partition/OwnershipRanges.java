package io.pinlog.core.partition;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.SlotRange;
import java.util.ArrayList;
import java.util.List;

/** Operations on ownership ranges that cover a partition in slot order. */
final class OwnershipRanges {
  private OwnershipRanges() {}

  static RangeOwnership createRange(SlotRange slots, Ownership ownership) {
    return RangeOwnership.newBuilder().setSlots(slots).setOwnership(ownership).build();
  }

  /** {@code slot} must lie in the partition. */
  static Ownership getOwnership(List<RangeOwnership> ranges, int slot) {
    int low = 0;
    int high = ranges.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (slot < ranges.get(middle).getSlots().getEnd()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return ranges.get(low).getOwnership();
  }

  static List<RangeOwnership> restrictRanges(List<RangeOwnership> ranges, SlotRange slots) {
    return ranges.stream()
        .filter(range -> Slots.overlapsRange(range.getSlots(), slots))
        .map(
            range ->
                createRange(Slots.intersectRanges(range.getSlots(), slots), range.getOwnership()))
        .toList();
  }

  /** Returns {@code ranges} with {@code slots} assigned to {@code ownership}. */
  static List<RangeOwnership> assignSlots(
      List<RangeOwnership> ranges, SlotRange slots, Ownership ownership) {
    List<RangeOwnership> result = new ArrayList<>();
    for (RangeOwnership range : ranges) {
      int start = range.getSlots().getStart();
      int end = range.getSlots().getEnd();
      if (start < slots.getStart()) {
        result.add(
            createRange(
                Slots.createRange(start, Math.min(end, slots.getStart())), range.getOwnership()));
      }
      if (Slots.containsSlot(range.getSlots(), slots.getStart())) {
        result.add(createRange(slots, ownership));
      }
      if (end > slots.getEnd()) {
        result.add(
            createRange(
                Slots.createRange(Math.max(start, slots.getEnd()), end), range.getOwnership()));
      }
    }
    return result;
  }
}
