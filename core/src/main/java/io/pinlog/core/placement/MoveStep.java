package io.pinlog.core.placement;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** One change by which a leader brings its group's members closer to the assigned replicas. */
public record MoveStep(Action action, long nodeId) {
  /** The steps of a move, in order. */
  public enum Action {
    ADD_LEARNER,
    PROMOTE_LEARNER,
    TRANSFER_LEADERSHIP,
    REMOVE_MEMBER,
    COMPLETE_MOVE
  }

  /**
   * Returns the step that the replica on {@code localNodeId} can take now. No voter is removed
   * until every assigned replica is a voter, so a move never lowers the number of copies.
   */
  public static Optional<MoveStep> planStep(
      GroupInfo group, ReplicaStatus status, long localNodeId) {
    if (!status.leaderReady() || !status.configurationCommitted()) {
      return Optional.empty();
    }
    Configuration members = status.configuration();
    List<Long> assignedIds = group.getReplicaNodeIdsList();
    Predicate<Long> caughtUp = status.caughtUpMembers()::contains;
    if (!members.voters().containsAll(assignedIds)) {
      return findStep(Action.REMOVE_MEMBER, members.learners(), id -> !assignedIds.contains(id))
          .or(() -> findStep(Action.ADD_LEARNER, assignedIds, id -> !members.isMember(id)))
          .or(() -> findStep(Action.PROMOTE_LEARNER, members.learners(), caughtUp));
    }
    if (!assignedIds.contains(localNodeId)) {
      return findStep(Action.TRANSFER_LEADERSHIP, assignedIds, caughtUp);
    }
    return findStep(Action.REMOVE_MEMBER, members.getMembers(), id -> !assignedIds.contains(id))
        .or(() -> findStep(Action.COMPLETE_MOVE, group.getRetiringNodeIdsList(), _ -> true));
  }

  private static Optional<MoveStep> findStep(
      Action action, List<Long> nodeIds, Predicate<Long> filter) {
    return nodeIds.stream().filter(filter).findFirst().map(nodeId -> new MoveStep(action, nodeId));
  }
}
