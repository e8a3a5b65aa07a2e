package io.pinlog.core.placement;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.PermitStop.GroupVoters;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StopPermit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Stop permits, which the map holds. Only availability depends on them.
 *
 * <p>Invariant: unless a node fails, every configuration of every group has a majority of healthy
 * voters that hold no permit. Four rules keep it:
 *
 * <ul>
 *   <li>A grant counts every host with a permit as absent, because a learner may become a voter.
 *   <li>A grant is refused if its groups or their hosts have changed since they were observed.
 *   <li>{@link MoveStep} promotes no holder, which covers the hosts that are assigned later.
 *   <li>Only a process that started after the grant returns a permit, and it names that permit.
 * </ul>
 */
public final class StopPermits {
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
   * Replaces the observations in {@code request}. {@code map} must be older than {@code statuses},
   * and {@code nowMs} newer.
   */
  public static PermitStop addObservations(
      ClusterMap map, List<NodeStatus> statuses, PermitStop request, long nowMs) {
    // An older metadata leader would take the update for a read.
    if (FeatureLevels.getActiveLevel(map) < FeatureLevels.FOURTH_LEVEL) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Stop permits need feature level 4; run `pinlog cluster finalize-upgrade`");
    }
    PermitStop.Builder observed =
        request.toBuilder().clearPermits().clearGroups().setMapVersion(map.getVersion());
    if (request.getCancel()) {
      return observed.build();
    }
    for (long nodeId : request.getNodeIdsList()) {
      observed
          .addPermitsBuilder()
          .setTimeMs(nowMs)
          .setProcessId(
              statuses.stream()
                  .filter(status -> status.getNode().getNodeId() == nodeId)
                  .mapToLong(NodeStatus::getProcessId)
                  .findAny()
                  .orElse(0));
    }
    VoterState.Observations observations = new VoterState.Observations(statuses);
    for (GroupInfo group : listAffectedGroups(map, request)) {
      observed.addGroups(observeVoters(group, observations));
    }
    return observed.build();
  }

  /**
   * Returns the update with which a process returns the permit of an earlier process of {@code
   * node}. If the holder did not answer, only the clocks tell whether it was this process.
   */
  public static Optional<ClusterMapUpdate> planReturn(
      NodeInfo node, long processId, long processStartMs) {
    StopPermit permit = node.getStopPermit();
    boolean used =
        permit.getProcessId() == 0
            ? processStartMs > permit.getTimeMs()
            : permit.getProcessId() != processId;
    return node.hasStopPermit() && used
        ? Optional.of(
            ClusterMapUpdate.newBuilder()
                .setPermitStop(
                    PermitStop.newBuilder()
                        .setCancel(true)
                        .addNodeIds(node.getNodeId())
                        .addPermits(permit))
                .build())
        : Optional.empty();
  }

  public static boolean hasPermit(ClusterMap map, long nodeId) {
    return ClusterMaps.findNode(map, nodeId).filter(NodeInfo::hasStopPermit).isPresent();
  }

  static void applyUpdate(ClusterMap map, PermitStop update, ClusterMap.Builder next) {
    if (!update.getCancel()) {
      checkObservationsAreCurrent(map, update);
      update.getGroupsList().forEach(group -> checkMajorityRemains(map, update, group));
    }
    for (int index = 0; index < update.getNodeIdsCount(); index++) {
      NodeInfo node = ClusterMaps.requireNode(map, update.getNodeIds(index));
      NodeInfo.Builder entry = node.toBuilder();
      if (!update.getCancel()) {
        entry.setStopPermit(update.getPermits(index));
      } else if (update.getPermitsCount() == 0
          || update.getPermits(index).equals(node.getStopPermit())) {
        entry.clearStopPermit();
      }
      next.setNodes(map.getNodesList().indexOf(node), entry);
    }
  }

  /**
   * The replicas answer at different times, so a voter of any healthy one's configuration counts.
   */
  private static GroupVoters observeVoters(GroupInfo group, VoterState.Observations observations) {
    Map<Long, ReplicaReport> healthyReports =
        Maps.filterKeys(
            observations.getReports(group.getGroupId()),
            id -> observations.getState(group.getGroupId(), id).isCurrent());
    Set<Long> unhealthyIds =
        new TreeSet<>(healthyReports.isEmpty() ? group.getReplicaNodeIdsList() : List.of());
    int voterCount = group.getReplicaNodeIdsCount();
    for (ReplicaReport report : healthyReports.values()) {
      unhealthyIds.addAll(report.getVoterNodeIdsList());
      int addedCount = report.getAddedVoterNodeId() == 0 ? 0 : 1;
      voterCount = Math.min(voterCount, report.getVoterNodeIdsCount() - addedCount);
    }
    List<Long> fullIds =
        unhealthyIds.stream()
            .filter(id -> observations.getState(group.getGroupId(), id) == VoterState.DISK_FULL)
            .toList();
    unhealthyIds.removeAll(healthyReports.keySet());
    // A group with too many full disks already refuses new data, and may need restarts to get
    // space.
    if (voterCount - fullIds.size() > voterCount / 2) {
      unhealthyIds.addAll(fullIds);
    }
    return GroupVoters.newBuilder()
        .setGroupId(group.getGroupId())
        .addAllUnhealthyNodeIds(unhealthyIds)
        .setVoterCount(voterCount)
        .build();
  }

  /** A host that was healthy may since have used a permit, and a group may have a new host. */
  private static void checkObservationsAreCurrent(ClusterMap map, PermitStop update) {
    long changedVersion =
        Stream.concat(
                listAffectedGroups(map, update).stream().map(GroupInfo::getChangedVersion),
                listAffectedNodes(map, update).stream().map(NodeInfo::getChangedVersion))
            .reduce(0L, Math::max);
    if (changedVersion > update.getMapVersion()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Expected the groups of the permit as of map version %d, found a change in version %d"
              .formatted(update.getMapVersion(), changedVersion));
    }
  }

  private static void checkMajorityRemains(ClusterMap map, PermitStop update, GroupVoters group) {
    List<Long> hostIds =
        ClusterMaps.listHostIds(ClusterMaps.findGroup(map, group.getGroupId()).orElseThrow());
    List<Long> absentIds =
        Stream.concat(
                hostIds.stream()
                    .filter(id -> hasPermit(map, id) || update.getNodeIdsList().contains(id)),
                group.getUnhealthyNodeIdsList().stream())
            .distinct()
            .toList();
    int remainingCount = Math.max(0, group.getVoterCount() - absentIds.size());
    if (remainingCount <= group.getVoterCount() / 2) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Expected a majority of the %d voters of group %d to remain, found %d%s"
              .formatted(
                  group.getVoterCount(),
                  group.getGroupId(),
                  remainingCount,
                  absentIds.stream()
                      .filter(id -> !update.getNodeIdsList().contains(id))
                      .map(id -> describeAbsence(map, id))
                      .collect(joining())));
    }
  }

  private static String describeAbsence(ClusterMap map, long nodeId) {
    return ". Node %s %s"
        .formatted(
            ClusterMaps.describeNode(map, nodeId),
            hasPermit(map, nodeId)
                ? "has a permit; restart it, or run `pinlog cluster permit-stop %s --cancel`"
                    .formatted(ClusterMaps.formatNodeId(nodeId))
                : "is down, recovering, behind its leader or unable to write");
  }

  private static List<GroupInfo> listAffectedGroups(ClusterMap map, PermitStop request) {
    Set<Long> nodeIds = Set.copyOf(request.getNodeIdsList());
    return map.getGroupsList().stream()
        .filter(group -> ClusterMaps.listHostIds(group).stream().anyMatch(nodeIds::contains))
        .toList();
  }
}
