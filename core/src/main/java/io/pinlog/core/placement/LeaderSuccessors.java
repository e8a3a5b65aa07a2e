package io.pinlog.core.placement;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.core.placement.NodeObservation.HostedGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the replica that takes each partition if its leader fails or yields. Not thread-safe. */
final class LeaderSuccessors {
  /** The plan changes rarely, because followers that disagree about it split their votes. */
  private static final long PLAN_INTERVAL_MS = 5_000;

  private static final int CPU_TOLERANCE_PERCENT = 12;
  private static final int MIN_PENALTY_CPU_PERCENT = 70;

  private Map<Integer, Long> successorIds = Map.of();
  private List<?> plannedInputs = List.of();
  private long nextPlanMs;

  LeaderSuccessors(long nowMs) {
    nextPlanMs = nowMs;
  }

  /** Returns 0 if no other voter is warm. */
  long getSuccessorId(int groupId) {
    return successorIds.getOrDefault(groupId, 0L);
  }

  void updatePlan(NodeObservation node, long nowMs) {
    List<HostedGroup> partitions =
        node.listLedGroups().stream().filter(HostedGroup::isPartition).toList();
    List<?> inputs =
        List.of(
            partitions.stream()
                .map(partition -> Map.entry(partition.getId(), node.listTargetIds(partition)))
                .toList(),
            node.peers().values().stream().mapToLong(LeadershipReport::getSaturationLoad).sum());
    boolean changed = !inputs.equals(plannedInputs);
    if (changed || nowMs >= nextPlanMs) {
      // The load of a new partition is known only after a sample.
      nextPlanMs = nowMs + (changed ? LeadershipPolicy.OBSERVATION_MS : PLAN_INTERVAL_MS);
      plannedInputs = inputs;
      successorIds = planSuccessors(node, partitions);
    }
  }

  /** Gives each partition, the busiest first, to the target that would have the least load. */
  private Map<Integer, Long> planSuccessors(NodeObservation node, List<HostedGroup> partitions) {
    Map<Long, Long> loads = new HashMap<>();
    node.peers()
        .forEach((id, peer) -> loads.put(id, LeaderLoads.sumLoads(peer.getLedPartitionsList())));
    Map<Integer, Long> plan = new HashMap<>();
    for (HostedGroup partition :
        partitions.stream()
            .sorted(Comparator.comparingLong(HostedGroup::bytesPerSecond).reversed())
            .toList()) {
      long load = LeaderLoads.computeLoad(partition.bytesPerSecond());
      List<Long> targetIds = node.listTargetIds(partition);
      int minCpuPercent =
          targetIds.stream().mapToInt(id -> node.getReport(id).getCpuPercent()).min().orElse(0);
      long successorId =
          targetIds.stream()
              .min(
                  Comparator.comparing(
                          (Long id) ->
                              LeaderLoads.saturatesNode(
                                  loads.getOrDefault(id, 0L) + load, node.getReport(id)))
                      .thenComparingLong(
                          id ->
                              loads.getOrDefault(id, 0L)
                                  + computeCpuPenalty(node, id, minCpuPercent)))
              .orElse(0L);
      plan.put(partition.getId(), successorId);
      loads.merge(successorId, load, Long::sum);
    }
    return plan;
  }

  /**
   * A slow or cold node may lead little and still have no CPU time. Beyond the tolerance, each
   * further tolerance above the other target's use counts like all of this leader's load.
   */
  private static long computeCpuPenalty(NodeObservation node, long targetId, int minCpuPercent) {
    int excessPercent =
        node.getReport(targetId).getCpuPercent()
            - Math.max(minCpuPercent + CPU_TOLERANCE_PERCENT, MIN_PENALTY_CPU_PERCENT);
    return node.sumLedLoads() * Math.max(0, excessPercent) / CPU_TOLERANCE_PERCENT;
  }
}
