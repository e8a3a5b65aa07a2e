package io.pinlog.core.placement;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One change by which a leader brings its group's members closer to the assigned replicas.
 *
 * @param replacedNodeId the voter that a promoted learner replaces, or 0
 */
public record MoveStep(Action action, long nodeId, long replacedNodeId) {
  /** The steps of a move, in order. */
  public enum Action {
    ADD_LEARNER,
    PROMOTE_LEARNER,
    TRANSFER_LEADERSHIP,
    REMOVE_MEMBER,
    COMPLETE_MOVE
  }

  /**
   * Returns the step that the replica on {@code localNodeId} can take now. A voter leaves in the
   * change that promotes its replacement, so a move never lowers the number of copies or of
   * tolerated failures. For the same reason, a learner with a stop permit is not promoted.
   */
  public static Optional<MoveStep> planStep(
      GroupInfo group, ReplicaStatus status, long localNodeId, Predicate<Long> hasStopPermit) {
    if (!status.leaderReady() || !status.configurationCommitted()) {
      return Optional.empty();
    }
    Configuration members = status.configuration();
    List<Long> assignedIds = group.getReplicaNodeIdsList();
    Predicate<Long> caughtUp = status.caughtUpMembers()::contains;
    if (!members.voters().containsAll(assignedIds)) {
      return findStep(Action.REMOVE_MEMBER, members.learners(), id -> !assignedIds.contains(id))
          .or(() -> findStep(Action.ADD_LEARNER, assignedIds, id -> !members.isMember(id)))
          .or(
              () ->
                  members.learners().stream()
                      .filter(caughtUp.and(hasStopPermit.negate()))
                      .findFirst()
                      .flatMap(
                          learnerId -> planPromotion(learnerId, assignedIds, status, localNodeId)));
    }
    if (!assignedIds.contains(localNodeId)) {
      return findStep(Action.TRANSFER_LEADERSHIP, assignedIds, caughtUp);
    }
    return findStep(Action.REMOVE_MEMBER, members.getMembers(), id -> !assignedIds.contains(id))
        .or(() -> findStep(Action.COMPLETE_MOVE, group.getRetiringNodeIdsList(), _ -> true));
  }

  /** Executes the step on the leader. {@code COMPLETE_MOVE} changes only the map. */
  public CompletableFuture<?> executeOn(Replica<?> replica, Runnable moveCompletion) {
    return switch (action) {
      case ADD_LEARNER -> replica.addLearner(nodeId);
      case PROMOTE_LEARNER -> replica.promoteLearner(nodeId, replacedNodeId);
      case TRANSFER_LEADERSHIP -> replica.transferLeadership(nodeId);
      case REMOVE_MEMBER -> replica.removeMember(nodeId);
      case COMPLETE_MOVE -> {
        moveCompletion.run();
        yield CompletableFuture.completedFuture(true);
      }
    };
  }

  /**
   * Replaces a failed voter first, and the leader last. A group grows only while no voter lags,
   * because the larger group tolerates enough old disks to form a quorum with a lagging voter.
   */
  private static Optional<MoveStep> planPromotion(
      long learnerId, List<Long> assignedIds, ReplicaStatus status, long localNodeId) {
    List<Long> voterIds = status.configuration().voters();
    List<Long> caughtUpIds = status.caughtUpMembers();
    List<Long> followerIds = voterIds.stream().filter(id -> id != localNodeId).toList();
    Optional<Long> replacedId =
        followerIds.stream()
            .filter(id -> !assignedIds.contains(id))
            .min(Comparator.comparing(caughtUpIds::contains));
    if (replacedId.isEmpty() && !assignedIds.contains(localNodeId) && !followerIds.isEmpty()) {
      return findStep(
          Action.TRANSFER_LEADERSHIP,
          assignedIds,
          id -> followerIds.contains(id) && caughtUpIds.contains(id));
    }
    return replacedId.isPresent() || caughtUpIds.containsAll(voterIds)
        ? Optional.of(new MoveStep(Action.PROMOTE_LEARNER, learnerId, replacedId.orElse(0L)))
        : Optional.empty();
  }

  private static Optional<MoveStep> findStep(
      Action action, List<Long> nodeIds, Predicate<Long> filter) {
    return nodeIds.stream()
        .filter(filter)
        .findFirst()
        .map(nodeId -> new MoveStep(action, nodeId, 0));
  }
}
