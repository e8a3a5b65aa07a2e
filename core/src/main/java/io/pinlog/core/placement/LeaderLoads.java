package io.pinlog.core.placement;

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
  static long estimateCpuPercent(long load, long ledLoad, int cpuPercent) {
    return cpuPercent * load / Math.max(1, 2 * ledLoad);
  }

  /** Returns whether {@code load} is about as high as one that has recently overloaded the node. */
  static boolean saturatesNode(long load, LeadershipReportOrBuilder node) {
    return node.getState() == LeadershipState.LEADERSHIP_SATURATED
        && 100 * load >= SATURATION_MARGIN_PERCENT * node.getSaturationLoad();
  }

  /**
   * Returns whether a node that serves {@code readyLoad} without a delay is faster than one that
   * {@code overloadingLoad} overloads. Otherwise a saturated cluster would pass its partitions
   * around.
   */
  static boolean provesFaster(long readyLoad, long overloadingLoad) {
    return readyLoad >= overloadingLoad;
  }
}
