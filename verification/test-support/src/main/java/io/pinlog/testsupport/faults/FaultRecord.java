package io.pinlog.testsupport.faults;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import java.util.List;

/**
 * One injected fault. Times are from {@link System#nanoTime}.
 *
 * @param recoveredNanos when the cluster reported every group healthy again
 * @param slotsWithoutQuorum the partitions that the fault left without a quorum, computed from the
 *     placement and not from the cluster's behavior
 */
public record FaultRecord(
    FaultKind kind,
    String description,
    long startNanos,
    long recoveredNanos,
    List<SlotRange> slotsWithoutQuorum) {

  public boolean leavesQuorum(int slot) {
    return slotsWithoutQuorum.stream().noneMatch(range -> Slots.containsSlot(range, slot));
  }
}
