package io.pinlog.core.placement;

import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.LedPartitionLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Chooses the replica that campaigns first if this leader fails, for each of its partitions. */
final class LeaderSuccessors {
  /** Added to each partition's load, so that idle partitions spread by their count. */
  private static final long IDLE_BYTES_PER_SECOND = 16 << 10;

  private LeaderSuccessors() {}

  /** Gives each partition, the busiest first, to the warm voter that would have the least load. */
  static List<LedPartitionLoad> planSuccessors(NodeObservation node) {
    Map<Long, Long> loads = new HashMap<>();
    node.peers()
        .forEach(
            (peerId, report) ->
                report.getLedPartitionsList().forEach(load -> addLoad(loads, peerId, load)));
    List<NodeObservation.HostedGroup> partitions =
        node.listLedGroups().stream()
            .filter(NodeObservation.HostedGroup::isPartition)
            .sorted(
                Comparator.comparingLong(NodeObservation.HostedGroup::bytesPerSecond).reversed())
            .toList();
    List<LedPartitionLoad> plan = new ArrayList<>();
    for (NodeObservation.HostedGroup partition : partitions) {
      long successorId =
          partition.status().configuration().voters().stream()
              .filter(node::isWarm)
              .min(
                  Comparator.comparing(
                          (Long id) ->
                              node.getReport(id).getState() == LeadershipState.LEADERSHIP_SATURATED)
                      .thenComparing(id -> loads.getOrDefault(id, 0L)))
              .orElse(0L);
      plan.add(
          LedPartitionLoad.newBuilder()
              .setGroupId(partition.getId())
              .setBytesPerSecond(partition.bytesPerSecond())
              .setSuccessorNodeId(successorId)
              .build());
      addLoad(loads, successorId, plan.getLast());
    }
    plan.sort(Comparator.comparingInt(LedPartitionLoad::getGroupId));
    return plan;
  }

  private static void addLoad(Map<Long, Long> loads, long nodeId, LedPartitionLoad partition) {
    loads.merge(nodeId, partition.getBytesPerSecond() + IDLE_BYTES_PER_SECOND, Long::sum);
  }
}
