package io.pinlog.simulator.cluster;

import io.pinlog.core.replica.ReplicaOptions;
import io.pinlog.raft.RaftOptions;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.storage.wal.LogOptions;
import java.util.List;

/**
 * The parameters of one run. Sizes are tiny, so that a short run reaches every limit.
 *
 * @param groupCount the metadata group plus the partitions
 * @param maxThinkMs the longest time between two operations of a client
 */
record Settings(
    int replicaCount,
    int nodeCount,
    int groupCount,
    int maxDiskMs,
    int maxApplyMs,
    int maxThinkMs,
    boolean hasPacedNodes,
    ReplicaOptions replicaOptions,
    LogOptions logOptions) {

  /** Returns the settings of a scripted test, which uses the default timeouts and limits. */
  static Settings createFixed(int replicaCount, int nodeCount) {
    return new Settings(
        replicaCount,
        nodeCount,
        1,
        1,
        0,
        20,
        false,
        ReplicaOptions.DEFAULT,
        new LogOptions(256 << 10, 256 << 10, 1 << 20, true));
  }

  Settings withGroupCount(int count) {
    return new Settings(
        replicaCount,
        nodeCount,
        count,
        maxDiskMs,
        maxApplyMs,
        maxThinkMs,
        hasPacedNodes,
        replicaOptions,
        logOptions);
  }

  static Settings drawRandom(Scheduler scheduler) {
    int replicaCount = scheduler.drawElement(List.of(1, 3, 3, 3, 3, 3, 3, 5, 5, 5));
    RaftOptions defaults = RaftOptions.DEFAULT;
    RaftOptions raft =
        new RaftOptions(
            defaults.heartbeatMs(),
            defaults.minElectionMs(),
            defaults.maxElectionMs(),
            scheduler.drawElement(List.of(1, 1 << 10, 1 << 20)),
            scheduler.drawElement(List.of(2 << 10, 1 << 20)));
    ReplicaOptions replicaOptions =
        new ReplicaOptions(
            raft,
            scheduler.drawElement(List.of(1L << 10, 1L << 20)),
            scheduler.drawElement(List.of(4L << 10, 1L << 20)),
            scheduler.random.nextInt(1, 3),
            3_000,
            1_000,
            scheduler.random.nextInt(100, 1_000));
    LogOptions logOptions =
        new LogOptions(
            1 << 10,
            scheduler.drawElement(List.of(1 << 10, 4 << 10)),
            scheduler.drawElement(List.of(2L << 10, 12L << 10, 1L << 20)),
            true);
    return new Settings(
        replicaCount,
        replicaCount + scheduler.random.nextInt(3),
        scheduler.drawElement(List.of(2, 2, 2, 3)),
        scheduler.drawElement(List.of(1, 5, 40)),
        scheduler.drawElement(List.of(0, 2, 10)),
        scheduler.drawElement(List.of(100, 400, 400, 1_000)),
        // A draw of its own would change the run of every seed.
        replicaOptions.compactionIntervalMs() % 3 == 0,
        replicaOptions,
        logOptions);
  }
}
