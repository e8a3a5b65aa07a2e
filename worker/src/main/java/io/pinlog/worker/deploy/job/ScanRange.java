package io.pinlog.worker.deploy.job;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamHead;
import java.util.List;
import java.util.Optional;

/**
 * The slots whose streams a scan processes in order. Those that it has not reached can be split off
 * meanwhile, so each stream belongs to exactly one of the resulting ranges. Thread-safe.
 */
final class ScanRange {
  private final int startSlot;
  private int endSlot;

  /** Negative before the first stream, because a resumed scan's cursor may be in any slot. */
  private int listedSlot = -1;

  ScanRange(SlotRange slots) {
    startSlot = slots.getStart();
    endSlot = slots.getEnd();
  }

  synchronized SlotRange getSlots() {
    return SlotRange.newBuilder().setStart(startSlot).setEnd(endSlot).build();
  }

  /** Returns the streams of {@code page} that are in this range, which then keeps their slots. */
  synchronized ListStreamsResponse claimStreams(ListStreamsResponse page) {
    List<StreamHead> heads = page.getHeadsList();
    if (!heads.isEmpty()) {
      listedSlot = Math.max(listedSlot, computeSlot(heads.getLast()));
    }
    return heads.isEmpty() || computeSlot(heads.getLast()) < endSlot
        ? page
        : ListStreamsResponse.newBuilder()
            .addAllHeads(heads.stream().filter(head -> computeSlot(head) < endSlot).toList())
            .build();
  }

  /**
   * Removes and returns the last of {@code partCount} parts of the unlisted slots, or more of them
   * to reach {@code minSlotCount}, which is positive. The result is empty if there are too few.
   */
  synchronized Optional<SlotRange> splitRange(int partCount, int minSlotCount) {
    int unlistedCount = listedSlot < 0 ? 0 : endSlot - listedSlot - 1;
    if (unlistedCount < minSlotCount) {
      return Optional.empty();
    }
    SlotRange.Builder removed = SlotRange.newBuilder().setEnd(endSlot);
    endSlot -= Math.max(minSlotCount, Math.ceilDiv(unlistedCount, partCount));
    return Optional.of(removed.setStart(endSlot).build());
  }

  /** Returns the final slots, which another node may then scan too. */
  synchronized SlotRange freezeSlots() {
    listedSlot = Math.max(listedSlot, endSlot);
    return getSlots();
  }

  private static int computeSlot(StreamHead head) {
    return Slots.computeSlot(head.getStreamId());
  }
}
