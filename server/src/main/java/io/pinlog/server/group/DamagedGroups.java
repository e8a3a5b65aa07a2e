package io.pinlog.server.group;

import io.pinlog.server.membership.Membership;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The marks of the replicas that find their log corrupt while the node runs. Thread-safe; blocks.
 */
final class DamagedGroups {
  private final Membership membership;

  /** Added since the last {@link #retainGroups}, so their status may not show the damage yet. */
  private final Set<Integer> addedIds = new HashSet<>();

  DamagedGroups(Membership membership) {
    this.membership = membership;
  }

  /**
   * Returns once the mark is durable. The event loop waits for that, because the replica discards
   * its entries next, and a start after that would find a valid log.
   */
  synchronized void addGroup(int groupId) {
    Set<Integer> damagedIds = new HashSet<>(membership.getDamagedGroupIds());
    damagedIds.add(groupId);
    membership.setDamagedGroups(damagedIds);
    addedIds.add(groupId);
  }

  synchronized void retainGroups(IntPredicate isRecovering) {
    Set<Integer> damagedIds = new HashSet<>(membership.getDamagedGroupIds());
    damagedIds.removeIf(groupId -> !addedIds.contains(groupId) && !isRecovering.test(groupId));
    addedIds.clear();
    membership.setDamagedGroups(damagedIds);
  }
}
