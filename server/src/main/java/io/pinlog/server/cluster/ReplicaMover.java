package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.CompleteMove;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.core.placement.MoveStep;
import io.pinlog.core.placement.StopPermits;
import io.pinlog.core.replica.Replica;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.group.ReplicaManager;
import io.pinlog.server.membership.Membership;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the members of each led group in line with the map, and deletes the replicas that have
 * moved away. It keeps no state, so any later leader resumes a move. Runs on one background thread.
 */
final class ReplicaMover {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);

  private final Membership membership;
  private final GroupTable groups;
  private final ReplicaManager replicas;
  private final MapService maps;
  private final StatusReporter statuses;

  ReplicaMover(
      Membership membership,
      GroupTable groups,
      ReplicaManager replicas,
      MapService maps,
      StatusReporter statuses) {
    this.membership = membership;
    this.groups = groups;
    this.replicas = replicas;
    this.maps = maps;
    this.statuses = statuses;
  }

  void moveReplicas() {
    boolean stepPending =
        groups.getGroups().stream().anyMatch(group -> planStep(group).isPresent());
    if (!stepPending && listUnassignedGroupIds().isEmpty()) {
      return;
    }
    // Acting on an outdated map could undo a move that another leader has made.
    maps.readLatestMap();
    for (GroupRuntime runtime : groups.getGroups()) {
      findHostedGroup(runtime.getGroupId())
          .ifPresent(
              group ->
                  planStep(group, runtime)
                      .ifPresent(step -> executeStep(group, runtime.getReplica(), step)));
    }
    for (int groupId : listUnassignedGroupIds()) {
      // The group may be assigned to this node again while its replicas are asked.
      if (isRemovalCommitted(ClusterMaps.findGroup(membership.getMap(), groupId).orElseThrow())
          && findHostedGroup(groupId).isEmpty()) {
        replicas.deleteReplica(groupId);
      }
    }
  }

  private Optional<MoveStep> planStep(GroupRuntime runtime) {
    return findHostedGroup(runtime.getGroupId()).flatMap(group -> planStep(group, runtime));
  }

  /** The leadership policy performs transfers, after a standby on their target. */
  private Optional<MoveStep> planStep(GroupInfo group, GroupRuntime runtime) {
    return MoveStep.planStep(
            group,
            runtime.getStatus(),
            membership.getNodeId(),
            id -> StopPermits.hasPermit(membership.getMap(), id))
        .filter(step -> step.action() != MoveStep.Action.TRANSFER_LEADERSHIP);
  }

  /** A step that the replica refuses is planned again by the next run. */
  private void executeStep(GroupInfo group, Replica<?> replica, MoveStep step) {
    step.executeOn(replica, () -> completeMove(group))
        .thenRun(
            () ->
                LOG.info(
                    "Group {}: {} for node {}",
                    group.getGroupId(),
                    step.action(),
                    ClusterMaps.describeNode(membership.getMap(), step.nodeId())));
  }

  private void completeMove(GroupInfo group) {
    CompleteMove.Builder move =
        CompleteMove.newBuilder()
            .setGroupId(group.getGroupId())
            .setPlacementVersion(group.getPlacementVersion());
    maps.forwardUpdate(ClusterMapUpdate.newBuilder().setCompleteMove(move).build());
  }

  /** A node outside the map keeps its data: it is about to rejoin, or the operator deletes it. */
  private List<Integer> listUnassignedGroupIds() {
    return membership.findNode(membership.getNodeId()).isEmpty()
        ? List.of()
        : groups.getGroups().stream()
            .map(GroupRuntime::getGroupId)
            .filter(id -> findHostedGroup(id).isEmpty())
            // A child is in the map only once its split is published.
            .filter(id -> ClusterMaps.findGroup(membership.getMap(), id).isPresent())
            .toList();
  }

  private boolean isRemovalCommitted(GroupInfo group) {
    List<NodeInfo> nodes =
        group.getReplicaNodeIdsList().stream()
            .flatMap(id -> membership.findNode(id).stream())
            .toList();
    return statuses.fetchNodeStatuses(nodes).stream()
        .flatMap(status -> status.getReplicasList().stream())
        .anyMatch(
            report ->
                report.getGroupId() == group.getGroupId()
                    && report.getServing()
                    && report.getConfigurationCommitted()
                    && !report.getVoterNodeIdsList().contains(membership.getNodeId())
                    && !report.getLearnerNodeIdsList().contains(membership.getNodeId()));
  }

  private Optional<GroupInfo> findHostedGroup(int groupId) {
    return membership.getHostedGroups().stream()
        .filter(group -> group.getGroupId() == groupId)
        .findFirst();
  }
}
