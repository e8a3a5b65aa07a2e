package io.pinlog.worker.ownership;

import java.util.List;

/** Observes handoffs to this worker. It must not block. */
@FunctionalInterface
public interface OwnershipListener {
  /**
   * Called after the first reconciliation, after each handoff and after each configuration change.
   *
   * @param acquired the applications that have a new epoch
   */
  void onOwnershipChanged(OwnedPartition partition, List<OwnedApplication> acquired);
}
