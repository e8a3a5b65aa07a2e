package io.pinlog.core.placement;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipReportOrBuilder;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.LedPartitionLoad;
import java.util.List;

/** The load of leading partitions, in bytes of commands per second plus a constant for each. */
final class LeaderLoads {
  /** Lets idle partitions spread by their count. */
  private static final long IDLE_BYTES_PER_SECOND = 16 << 10;

  /** Leaves room for the noise of the rates. */
  private static final long SATURATION_MARGIN_PERCENT = 85;

  /** Balanced nodes lead two or three partitions each. */
  private static final long MAX_ORDINARY_LOAD_PERCENT = 160;

  private static final long MAX_OUTPACED_LOAD_PERCENT = 60;

  private LeaderLoads() {}

  static long computeLoad(long bytesPerSecond) {
    return bytesPerSecond + IDLE_BYTES_PER_SECOND;
  }

  static long sumLoads(List<LedPartitionLoad> partitions) {
    return partitions.stream().mapToLong(load -> computeLoad(load.getBytesPerSecond())).sum();
  }

  /**
   * Estimates what {@code load} costs on a node that leads {@code ledLoad}. About half of a node's
   * CPU time goes to its followers and to costs per batch.
   */
  private static long estimateCpuPercent(long load, long ledLoad, int cpuPercent) {
    return cpuPercent * load / Math.max(1, 2 * ledLoad);
  }

  /** Returns whether {@code load} is about as high as one that has recently overloaded the node. */
  static boolean saturatesNode(long load, LeadershipReportOrBuilder node) {
    return node.getState() == LeadershipState.LEADERSHIP_SATURATED
        && 100 * load >= SATURATION_MARGIN_PERCENT * node.getSaturationLoad();
  }

  /** Returns whether {@code load} is at most about what the median of {@code peers} leads. */
  static boolean isOrdinary(long load, List<LeadershipReport> peers) {
    return 100 * load <= MAX_ORDINARY_LOAD_PERCENT * computeMedianLoad(peers);
  }

  /** Returns whether most of the node's peers serve far more than it does, without a delay. */
  static boolean isOutpaced(NodeObservation node) {
    return node.hasMostlyUndelayedPeers()
        && 100 * node.sumLedLoads()
            <= MAX_OUTPACED_LOAD_PERCENT * computeMedianLoad(node.listWarmPeers());
  }

  /** Returns 0 if {@code peers} is empty. */
  private static long computeMedianLoad(List<LeadershipReport> peers) {
    long[] loads =
        peers.stream().mapToLong(peer -> sumLoads(peer.getLedPartitionsList())).sorted().toArray();
    return loads.length == 0 ? 0 : loads[loads.length / 2];
  }

  /** Estimates the CPU use that {@code target} requires once {@code node} has given it a load. */
  static long estimateTargetPercent(NodeObservation node, long load, LeadershipReport target) {
    int requiredPercent = CpuDemand.getRequiredPercent(target);
    return requiredPercent
        + Math.min(
            estimateCpuPercent(load, node.sumLedLoads(), node.cpuPercent()),
            estimateCpuPercent(load, sumLoads(target.getLedPartitionsList()), requiredPercent));
  }

  /**
   * Returns whether a node that serves {@code readyLoad} without a delay is faster than one that
   * {@code overloadingLoad} overloads. Otherwise a saturated cluster would pass its partitions
   * around.
   */
  static boolean provesFaster(long readyLoad, long overloadingLoad) {
    return readyLoad >= overloadingLoad;
  }

  /** Moving a partition to a node that it does not fit would only move its backlog. */
  static boolean fitsTarget(NodeObservation node, long load, LeadershipReport target) {
    return target.getState() != LeadershipState.LEADERSHIP_SATURATED
        && CpuDemand.getRequiredPercent(target) < LeadershipPolicy.MAX_CPU_PERCENT
        && estimateTargetPercent(node, load, target) < 100;
  }
}
