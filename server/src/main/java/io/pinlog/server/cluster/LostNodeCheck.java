package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.core.placement.VoterState;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * Refuses a declaration that would leave a group without any quorum. A declared node that has
 * returned counts. The map lists the voters that a group is moving to, and only its replicas know
 * the current ones.
 *
 * <p>A declared node is banned once its groups have replaced it, and may have the only copy of a
 * write. So the remaining majority must also be {@linkplain VoterState#isIntact intact}.
 *
 * @param acceptsDataLoss whether a majority that can vote is enough
 * @param excludedNodes the nodes that were declared lost or removed earlier
 * @param statuses of the nodes that answer at the members' addresses
 */
record LostNodeCheck(
    ClusterMap map,
    long lostNodeId,
    boolean acceptsDataLoss,
    LongPredicate excludedNodes,
    List<NodeStatus> statuses) {
  void checkMajoritiesRemain() {
    VoterState.Observations observations = new VoterState.Observations(statuses);
    checkGroups(observations, /* requiresIntact= */ false);
    if (!acceptsDataLoss) {
      checkGroups(observations, /* requiresIntact= */ true);
    }
  }

  private void checkGroups(VoterState.Observations observations, boolean requiresIntact) {
    List<ReplicaReport> reports =
        statuses.stream()
            .flatMap(status -> status.getReplicasList().stream())
            .filter(report -> report.getVoterNodeIdsCount() > 0)
            .toList();
    for (GroupInfo group : ClusterMaps.listHostedGroups(map, lostNodeId)) {
      List<Long> hostIds = ClusterMaps.listHostIds(group);
      // A voter that the map no longer lists belongs to an obsolete configuration.
      List<ReplicaReport> groupReports =
          reports.stream()
              .filter(report -> report.getGroupId() == group.getGroupId())
              .filter(report -> hostIds.containsAll(report.getVoterNodeIdsList()))
              .toList();
      LongFunction<VoterState> states = id -> observations.getState(group.getGroupId(), id);
      // The target of a move has no state until the current voters have copied it.
      checkVoters(
          group,
          group.getReplicaNodeIdsList(),
          group.getReplicaNodeIdsCount(),
          _ -> VoterState.HEALTHY,
          requiresIntact);
      if (groupReports.isEmpty()) {
        // Any of the hosts may be the voters.
        checkVoters(group, hostIds, group.getReplicaNodeIdsCount(), states, requiresIntact);
      }
      for (ReplicaReport report : groupReports) {
        // A joint configuration needs a majority of its old voters and one of its new voters.
        for (long omittedId :
            List.of(report.getAddedVoterNodeId(), report.getRemovedVoterNodeId())) {
          List<Long> voterIds =
              report.getVoterNodeIdsList().stream().filter(id -> id != omittedId).toList();
          if (voterIds.contains(lostNodeId)) {
            checkVoters(group, voterIds, voterIds.size(), states, requiresIntact);
          }
        }
      }
    }
  }

  /** Checks every choice of {@code voterCount} voters from {@code candidateIds}. */
  private void checkVoters(
      GroupInfo group,
      List<Long> candidateIds,
      int voterCount,
      LongFunction<VoterState> states,
      boolean requiresIntact) {
    List<Long> otherAbsentIds =
        candidateIds.stream()
            .filter(id -> id != lostNodeId)
            .filter(
                id ->
                    !canVote(id, states.apply(id))
                        || (requiresIntact && !states.apply(id).isIntact()))
            .toList();
    int remainingCount =
        voterCount - otherAbsentIds.size() - (candidateIds.contains(lostNodeId) ? 1 : 0);
    if (remainingCount <= voterCount / 2) {
      // A node that is only slow to answer may do so when the client repeats the request.
      boolean isTransient = requiresIntact && otherAbsentIds.stream().noneMatch(this::isRunning);
      throw new PinlogException(
          isTransient ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
          "Cannot declare node %s lost: expected a majority of the %d replicas of group %d to remain, found %d%s%s"
              .formatted(
                  ClusterMaps.describeNode(map, lostNodeId),
                  voterCount,
                  group.getGroupId(),
                  remainingCount,
                  otherAbsentIds.stream()
                      .map(id -> describeAbsence(id, states.apply(id)))
                      .collect(Collectors.joining()),
                  requiresIntact
                      ? ". The declaration could lose acknowledged writes, so start every node that has its data. If that is impossible, add --accept-data-loss"
                      : ""));
    }
  }

  /** A replica without a configuration cannot vote until a leader has sent it the state. */
  private boolean canVote(long nodeId, VoterState state) {
    return isRunning(nodeId)
        ? state != VoterState.NO_DATA
        : !isDeclared(nodeId) && !isReplaced(nodeId);
  }

  private String describeAbsence(long nodeId, VoterState state) {
    String cause = state.getDescription();
    if (!isRunning(nodeId) && isDeclared(nodeId)) {
      cause = "was declared lost, or is being declared; if it has its data, start it";
    } else if (isReplaced(nodeId)) {
      cause = "has been replaced";
    }
    return ". Node %s %s".formatted(ClusterMaps.describeNode(map, nodeId), cause);
  }

  private boolean isRunning(long nodeId) {
    return statuses.stream().anyMatch(status -> status.getNode().getNodeId() == nodeId);
  }

  /** Another node may know a declaration that has not reached this one, or is still pending. */
  private boolean isDeclared(long nodeId) {
    return excludedNodes.test(nodeId)
        || statuses.stream().anyMatch(status -> status.getLostNodeIdsList().contains(nodeId));
  }

  /** Returns whether the node does not answer, and another ID has taken its address. */
  private boolean isReplaced(long nodeId) {
    List<NodeInfo> runningNodes = statuses.stream().map(NodeStatus::getNode).toList();
    return !isRunning(nodeId)
        && ClusterMaps.findNode(map, nodeId)
            .map(NodeInfo::getAddress)
            .map(
                address ->
                    runningNodes.stream().map(NodeInfo::getAddress).anyMatch(address::equals))
            .orElse(true);
  }
}
