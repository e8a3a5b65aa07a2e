package io.pinlog.core.placement;

import io.pinlog.api.v1.NodeResources;
import java.util.HashMap;
import java.util.Map;

/**
 * The differences between nodes that placement considers. A cluster of similar nodes with room on
 * their disks has none, so neither noise nor growth causes a new plan.
 *
 * @param capacityPercents by node ID, each CPU capacity that is far from the median's
 * @param usableBytes by node ID, the disk space for replicas
 * @param storedBytes by group ID, the size of its largest replica
 */
public record ClusterResources(
    Map<Long, Integer> capacityPercents,
    Map<Long, Long> usableBytes,
    Map<Integer, Long> storedBytes) {
  public static final ClusterResources UNIFORM = new ClusterResources(Map.of(), Map.of(), Map.of());

  /** A balancing move fills no disk beyond this. */
  static final int MAX_TARGET_DISK_PERCENT = 70;

  /** A replica leaves a disk that is fuller than this. */
  static final int MAX_DISK_PERCENT = 80;

  /** Equal machines differ by less, also if one shares its physical cores. */
  private static final double MIN_CAPACITY_RATIO = 1.7;

  private static final int MAX_DOUBLING_COUNT = 2;

  /** {@code reports} are by node ID. A value that a node has not measured is 0. */
  static ClusterResources fromReports(Map<Long, NodeResources> reports) {
    long[] capacities =
        reports.values().stream()
            .mapToLong(NodeResources::getCpuCapacity)
            .filter(capacity -> capacity > 0)
            .sorted()
            .toArray();
    Map<Long, Integer> capacityPercents = new HashMap<>();
    Map<Long, Long> usableBytes = new HashMap<>();
    Map<Integer, Long> storedBytes = new HashMap<>();
    reports.forEach(
        (nodeId, report) -> {
          if (report.getCpuCapacity() > 0) {
            capacityPercents.put(
                nodeId,
                roundToPercent(
                    (double) report.getCpuCapacity() / capacities[capacities.length / 2]));
          }
          if (report.getUsableBytes() > 0) {
            usableBytes.put(nodeId, report.getUsableBytes());
          }
          report
              .getStoredBytesByGroupMap()
              .forEach((groupId, bytes) -> storedBytes.merge(groupId, bytes, Math::max));
        });
    capacityPercents.values().removeIf(percent -> percent == 100);
    long largestBytes = storedBytes.values().stream().mapToLong(bytes -> bytes).max().orElse(0);
    return reports.values().stream().allMatch(report -> hasRoom(report, largestBytes))
        ? new ClusterResources(capacityPercents, Map.of(), Map.of())
        : new ClusterResources(capacityPercents, usableBytes, storedBytes);
  }

  private static boolean hasRoom(NodeResources node, long replicaBytes) {
    long bytes = node.getStoredBytesByGroupMap().values().stream().mapToLong(size -> size).sum();
    return node.getUsableBytes() == 0
        || bytes + PlacementPlanner.MAX_NODE_OPERATIONS * replicaBytes
            <= node.getUsableBytes() / 100 * MAX_TARGET_DISK_PERCENT;
  }

  /** Returns 25, 50, 100, 200 or 400. */
  private static int roundToPercent(double ratio) {
    int doublingCount = 0;
    while (doublingCount < MAX_DOUBLING_COUNT
        && Math.max(ratio, 1 / ratio) >= MIN_CAPACITY_RATIO * (1 << doublingCount)) {
      doublingCount++;
    }
    return ratio > 1 ? 100 << doublingCount : 100 >> doublingCount;
  }
}
