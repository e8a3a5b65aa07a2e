package io.pinlog.core.placement;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.PermitStop.GroupVoters;
import io.pinlog.api.v1.ReplicaReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Permits nodes to stop only if each of their groups keeps a majority of healthy voters that have
 * no permit. The map holds the permits, so concurrent requests exclude each other. Only
 * availability depends on them.
 */
public final class StopPermits {
  /** Stands for the process of a node that does not answer. */
  private static final long UNKNOWN_PROCESS_ID = 1;

  private StopPermits() {}

  /** Returns the nodes whose statuses {@link #addObservations} needs. */
  public static List<NodeInfo> listAffectedNodes(ClusterMap map, PermitStop request) {
    Set<Long> nodeIds =
        listAffectedGroups(map, request).stream()
            .flatMap(group -> ClusterMaps.listHostIds(group).stream())
            .collect(toSet());
    return map.getNodesList().stream()
        .filter(
            node ->
                nodeIds.contains(node.getNodeId())
                    || request.getNodeIdsList().contains(node.getNodeId()))
        .toList();
  }

  /**
   * Replaces the observations in {@code request}. {@code map} must be older than {@code statuses}:
   * a node with a permit in it may have stopped since it answered, and have lost the permit again.
   */
  public static PermitStop addObservations(
      ClusterMap map, List<NodeStatus> statuses, PermitStop request) {
    // An older metadata leader would take the update for a read.
    if (FeatureLevels.getActiveLevel(map) < FeatureLevels.FOURTH_LEVEL) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Stop permits need feature level 4; run `pinlog cluster finalize-upgrade`");
    }
    PermitStop.Builder observed = request.toBuilder().clearProcessIds().clearGroups();
    for (long nodeId : request.getNodeIdsList()) {
      observed.addProcessIds(
          statuses.stream()
              .filter(status -> status.getNode().getNodeId() == nodeId && status.getReachable())
              .mapToLong(NodeStatus::getProcessId)
              .findAny()
              .orElse(UNKNOWN_PROCESS_ID));
    }
    for (GroupInfo group : listAffectedGroups(map, request)) {
      Map<Long, ReplicaReport> reports = new HashMap<>();
      for (NodeStatus status : statuses) {
        status.getReplicasList().stream()
            .filter(report -> report.getGroupId() == group.getGroupId())
            .forEach(report -> reports.put(status.getNode().getNodeId(), report));
      }
      List<Long> voterIds =
          reports.values().stream()
              .filter(ReplicaReport::getServing)
              .max(Comparator.comparingLong(ReplicaReport::getTerm))
              .map(ReplicaReport::getVoterNodeIdsList)
              .orElse(group.getReplicaNodeIdsList());
      observed.addGroups(
          GroupVoters.newBuilder()
              .setGroupId(group.getGroupId())
              .addAllVoterNodeIds(voterIds)
              .addAllHealthyNodeIds(
                  voterIds.stream()
                      .filter(
                          id ->
                              isHealthy(
                                  reports.getOrDefault(id, ReplicaReport.getDefaultInstance())))
                      .filter(id -> !hasPermit(map, id))
                      .toList()));
    }
    return observed.build();
  }

  static void applyUpdate(ClusterMap map, PermitStop update, ClusterMap.Builder next) {
    if (!update.getCancel()) {
      update.getGroupsList().forEach(group -> checkMajorityRemains(map, update, group));
    }
    for (int index = 0; index < update.getNodeIdsCount(); index++) {
      NodeInfo node = ClusterMaps.requireNode(map, update.getNodeIds(index));
      next.setNodes(
          map.getNodesList().indexOf(node),
          node.toBuilder()
              .setStopPermitProcessId(update.getCancel() ? 0 : update.getProcessIds(index)));
    }
  }

  private static void checkMajorityRemains(ClusterMap map, PermitStop update, GroupVoters group) {
    List<Long> otherIds =
        group.getVoterNodeIdsList().stream()
            .filter(id -> !update.getNodeIdsList().contains(id))
            .toList();
    List<Long> absentIds =
        otherIds.stream()
            .filter(id -> hasPermit(map, id) || !group.getHealthyNodeIdsList().contains(id))
            .toList();
    int remainingCount = otherIds.size() - absentIds.size();
    // The stop of a learner takes nothing from the group.
    if (otherIds.size() < group.getVoterNodeIdsCount()
        && remainingCount <= group.getVoterNodeIdsCount() / 2) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected a majority of the %d voters of group %d to remain, found %d%s"
              .formatted(
                  group.getVoterNodeIdsCount(),
                  group.getGroupId(),
                  remainingCount,
                  absentIds.stream().map(id -> describeAbsence(map, id)).collect(joining())));
    }
  }

  private static String describeAbsence(ClusterMap map, long nodeId) {
    return ". Node %s %s"
        .formatted(
            ClusterMaps.describeNode(map, nodeId),
            hasPermit(map, nodeId)
                ? "has a permit; restart it, or run `pinlog cluster permit-stop %s --cancel`"
                    .formatted(ClusterMaps.formatNodeId(nodeId))
                : "is down, recovering or without a leader");
  }

  private static List<GroupInfo> listAffectedGroups(ClusterMap map, PermitStop request) {
    return request.getNodeIdsList().stream()
        .flatMap(id -> ClusterMaps.listHostedGroups(map, id).stream())
        .distinct()
        .toList();
  }

  private static boolean isHealthy(ReplicaReport report) {
    return report.getLeaderNodeId() != 0 && !report.getRecovering();
  }

  static boolean hasPermit(ClusterMap map, long nodeId) {
    return ClusterMaps.findNode(map, nodeId)
        .filter(node -> node.getStopPermitProcessId() != 0)
        .isPresent();
  }
}
