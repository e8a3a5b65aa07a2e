package io.pinlog.core.placement;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** One change by which a leader brings its group's members closer to the assigned replicas. */
public record MoveStep(Action action, long nodeId) {
  /** An old disk of a sole voter would be a quorum by itself. */
  private static final int MIN_VOTER_COUNT = 2;

  /** The steps of a move, in order. */
  public enum Action {
    ADD_LEARNER,
    PROMOTE_LEARNER,
    TRANSFER_LEADERSHIP,
    REMOVE_MEMBER,
    COMPLETE_MOVE
  }

  /**
   * Returns the step that the replica on {@code localNodeId} can take now. A voter with a current
   * copy is removed only when every assigned replica is a voter.
   *
   * <p>A retiring voter that has failed is removed before the promotion. Otherwise every majority
   * would need the promoted replica, and after its restart the only quorum would be all voters.
   *
   * @param isInMap false for a node that was replaced or declared lost
   */
  public static Optional<MoveStep> planStep(
      GroupInfo group, ReplicaStatus status, long localNodeId, LongPredicate isInMap) {
    if (!status.leaderReady() || !status.configurationCommitted()) {
      return Optional.empty();
    }
    Configuration members = status.configuration();
    List<Long> assignedIds = group.getReplicaNodeIdsList();
    Predicate<Long> caughtUp = status.caughtUpMembers()::contains;
    if (!members.voters().containsAll(assignedIds)) {
      boolean promotionDue = members.learners().stream().anyMatch(caughtUp);
      Predicate<Long> removable =
          id ->
              members.voters().size() > MIN_VOTER_COUNT
                  && id != localNodeId
                  && !assignedIds.contains(id)
                  && !caughtUp.test(id)
                  && (promotionDue || !isInMap.test(id));
      return findStep(Action.REMOVE_MEMBER, members.learners(), id -> !assignedIds.contains(id))
          .or(() -> findStep(Action.REMOVE_MEMBER, members.voters(), removable))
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
