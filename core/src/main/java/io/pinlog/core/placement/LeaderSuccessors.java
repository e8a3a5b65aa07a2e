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
  private static final long PLAN_INTERVAL_MILLIS = 5_000;

  private Map<Integer, Long> successorIds = Map.of();
  private List<?> plannedInputs = List.of();

  private long nextPlanMillis;

  LeaderSuccessors(long nowMillis) {
    nextPlanMillis = nowMillis;
  }

  /** Returns 0 if no other voter is warm. */
  long getSuccessorId(int groupId) {
    return successorIds.getOrDefault(groupId, 0L);
  }

  void updatePlan(NodeObservation node, long nowMillis) {
    List<HostedGroup> partitions =
        node.listLedGroups().stream().filter(HostedGroup::isPartition).toList();
    List<?> inputs =
        List.of(
            partitions.stream()
                .map(partition -> Map.entry(partition.getId(), node.listTargetIds(partition)))
                .toList(),
            node.peers().values().stream().mapToLong(LeadershipReport::getSaturationLoad).sum());
    boolean changed = !inputs.equals(plannedInputs);
    if (changed || nowMillis >= nextPlanMillis) {
      // The load of a new partition is known only after a sample.
      nextPlanMillis =
          nowMillis + (changed ? LeadershipPolicy.OBSERVATION_MILLIS : PLAN_INTERVAL_MILLIS);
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
      long successorId =
          node.listTargetIds(partition).stream()
              .min(
                  Comparator.comparing(
                          (Long id) ->
                              LeaderLoads.saturatesNode(
                                  loads.getOrDefault(id, 0L) + load, node.getReport(id)))
                      .thenComparing(id -> loads.getOrDefault(id, 0L)))
              .orElse(0L);
      plan.put(partition.getId(), successorId);
      loads.merge(successorId, load, Long::sum);
    }
    return plan;
  }
}
