package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * A declaration is permanent, so one that would leave a group without any quorum is refused. The
 * map lists the voters that a group is moving to, and only its replicas know the current ones.
 *
 * @param excludedNodes the nodes that were declared lost or removed earlier
 */
record LostNodeCheck(ClusterMap map, long lostNodeId, LongPredicate excludedNodes) {
  void checkMajoritiesRemain(List<NodeStatus> statuses) {
    List<ReplicaReport> reports =
        statuses.stream()
            .filter(status -> !excludedNodes.test(status.getNode().getNodeId()))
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
      checkVoters(group, group.getReplicaNodeIdsList(), group.getReplicaNodeIdsCount());
      if (groupReports.isEmpty()) {
        // Any of the hosts may be the voters.
        checkVoters(group, hostIds, group.getReplicaNodeIdsCount());
      }
      for (ReplicaReport report : groupReports) {
        // A joint configuration needs a majority of its old voters and one of its new voters.
        for (long omittedId :
            List.of(report.getAddedVoterNodeId(), report.getRemovedVoterNodeId())) {
          List<Long> voterIds =
              report.getVoterNodeIdsList().stream().filter(id -> id != omittedId).toList();
          if (voterIds.contains(lostNodeId)) {
            checkVoters(group, voterIds, voterIds.size());
          }
        }
      }
    }
  }

  /** Checks every choice of {@code voterCount} voters from {@code candidateIds}. */
  private void checkVoters(GroupInfo group, List<Long> candidateIds, int voterCount) {
    long remainingCount =
        voterCount
            - candidateIds.stream()
                .filter(id -> id == lostNodeId || excludedNodes.test(id))
                .count();
    if (remainingCount <= voterCount / 2) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Cannot declare node %s lost: expected a majority of the %d replicas of group %d to remain, found %d"
              .formatted(
                  ClusterMaps.describeNode(map, lostNodeId),
                  voterCount,
                  group.getGroupId(),
                  remainingCount));
    }
  }
}
