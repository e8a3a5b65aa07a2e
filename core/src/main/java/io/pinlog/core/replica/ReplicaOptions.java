package io.pinlog.core.replica;

import io.pinlog.raft.RaftOptions;

/**
 * Timeouts and limits of a {@code ReplicaHost}.
 *
 * @param maxCacheBytes the size of all entry caches above which entries still in use are evicted
 * @param maxPendingBytes the size of all incomplete proposals and reads at which more are refused;
 *     one group may use a quarter of it
 * @param maxStateTransfers the number of states that the node exports at the same time
 * @param stateTransferTimeoutMs a transfer without progress for this long is aborted
 * @param slowDiskMs an fsync that takes this long moves leadership off the node
 * @param compactionIntervalMs how often the log's compaction targets are polled
 */
public record ReplicaOptions(
    RaftOptions raft,
    long maxCacheBytes,
    long maxPendingBytes,
    int maxStateTransfers,
    int stateTransferTimeoutMs,
    int slowDiskMs,
    int compactionIntervalMs) {
  public static final ReplicaOptions DEFAULT =
      new ReplicaOptions(RaftOptions.DEFAULT, 64L << 20, 64L << 20, 4, 20_000, 1_500, 1_000);

  /** A replica that catches up fills the cache, because entries arrive faster than they apply. */
  public ReplicaOptions limitToHeap(long heapBytes) {
    return new ReplicaOptions(
        raft,
        Math.min(maxCacheBytes, heapBytes / 8),
        maxPendingBytes,
        maxStateTransfers,
        stateTransferTimeoutMs,
        slowDiskMs,
        compactionIntervalMs);
  }

  public ReplicaOptions withRaft(RaftOptions newRaft) {
    return new ReplicaOptions(
        newRaft,
        maxCacheBytes,
        maxPendingBytes,
        maxStateTransfers,
        stateTransferTimeoutMs,
        slowDiskMs,
        compactionIntervalMs);
  }
}
