package io.pinlog.server.leadership;

import java.util.List;

/** What the leadership policy needs from the node's worker. Thread-safe, and no method blocks. */
public interface WorkerMonitor {
  /** For a node without a worker, which has nothing to prepare. */
  WorkerMonitor ABSENT =
      new WorkerMonitor() {
        @Override
        public long getQueueDelayMs() {
          return 0;
        }

        @Override
        public void setStandbyGroupIds(List<Integer> groupIds) {}

        @Override
        public long getStandbyLagMs(int groupId) {
          return 0;
        }
      };

  /** Returns how long workflow requests currently wait on this node. */
  long getQueueDelayMs();

  /** Returns 0 unless the worker has a process of its own. */
  default long getProcessId() {
    return 0;
  }

  /** Returns whether a new worker is still loading the releases of its node's open workflows. */
  default boolean isPreparing() {
    return false;
  }

  /** Sets the partitions that the worker follows in the local replicas. */
  void setStandbyGroupIds(List<Integer> groupIds);

  /**
   * Returns the time since the partition's standby began its last complete round, or {@link
   * Long#MAX_VALUE} before the first.
   */
  long getStandbyLagMs(int groupId);
}
