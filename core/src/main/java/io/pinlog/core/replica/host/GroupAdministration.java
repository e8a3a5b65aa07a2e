package io.pinlog.core.replica.host;

import io.pinlog.core.replica.ReplicaException.Reason;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Leader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the membership changes and leadership transfers of one group, one of each at a time. */
final class GroupAdministration {
  private record PendingChange(
      long term, Configuration target, CompletableFuture<Configuration> future) {}

  private record PendingTransfer(
      long targetId, long deadlineMs, CompletableFuture<ReplicaStatus> future) {}

  private final Group group;
  private @Nullable PendingChange pendingChange;
  private @Nullable PendingTransfer pendingTransfer;

  GroupAdministration(Group group) {
    this.group = group;
  }

  CompletableFuture<Configuration> addLearner(long nodeId) {
    Leader leader = requireLeader();
    Configuration current = group.log.getConfiguration();
    if (nodeId == 0) {
      throw group.createException(Reason.INVALID_REQUEST, "0 is not a node ID");
    }
    return changeConfiguration(
        leader, current.isMember(nodeId) ? current : current.withLearner(nodeId));
  }

  CompletableFuture<Configuration> promoteLearner(long nodeId, long replacedVoterId) {
    Leader leader = requireLeader();
    Configuration current = group.log.getConfiguration();
    if (!current.isMember(nodeId)) {
      throw group.createException(
          Reason.INVALID_REQUEST, "node " + nodeId + " is not a member of " + current);
    }
    requireOtherNode(replacedVoterId);
    if (current.isVoter(nodeId)) {
      return changeConfiguration(
          leader, current.isJoint() ? current : current.withoutMember(replacedVoterId));
    }
    if (replacedVoterId != 0 && !current.isVoter(replacedVoterId)) {
      throw group.createException(
          Reason.INVALID_REQUEST, "node " + replacedVoterId + " is not a voter of " + current);
    }
    return changeConfiguration(leader, current.withPromotion(nodeId, replacedVoterId));
  }

  CompletableFuture<Configuration> removeMember(long nodeId) {
    Leader leader = requireLeader();
    requireOtherNode(nodeId);
    return changeConfiguration(leader, group.log.getConfiguration().withoutMember(nodeId));
  }

  CompletableFuture<ReplicaStatus> transferLeadership(long nodeId, String reason) {
    if (pendingTransfer != null && pendingTransfer.targetId() == nodeId) {
      return pendingTransfer.future();
    }
    Leader leader = requireLeader();
    if (!group.log.getConfiguration().isVoter(nodeId)) {
      throw group.createException(
          Reason.INVALID_REQUEST,
          "node " + nodeId + " is not a voter of " + group.log.getConfiguration());
    }
    if (pendingTransfer != null) {
      throw group.createException(
          Reason.NOT_READY, "a transfer to node " + pendingTransfer.targetId() + " is in progress");
    }
    if (nodeId != group.host.nodeId) {
      if (!leader.isCaughtUp(nodeId)) {
        throw group.createException(
            Reason.NOT_READY, "node " + nodeId + " is not healthy and caught up");
      }
      leader.startTransfer(nodeId, reason);
    }
    pendingTransfer =
        new PendingTransfer(
            nodeId,
            group.host.timeMs + 2L * group.host.options.raft().minElectionMs(),
            new CompletableFuture<>());
    return pendingTransfer.future();
  }

  /** Completes or fails the pending operations that {@code status} decides. */
  void completeOperations(ReplicaStatus status) {
    PendingChange change = pendingChange;
    if (change != null) {
      if (group.isClosed() || !status.isLeader() || status.term() != change.term()) {
        pendingChange = null;
        change
            .future()
            .completeExceptionally(
                group.createException(
                    Reason.OUTCOME_UNKNOWN,
                    "leadership ended before " + change.target() + " was committed"));
      } else if (status.configurationCommitted() && status.leaderReady()) {
        pendingChange = null;
        change.future().complete(change.target().withPromotionCompleted());
      }
    }
    PendingTransfer transfer = pendingTransfer;
    if (transfer != null) {
      if (status.leaderId() == transfer.targetId()) {
        pendingTransfer = null;
        transfer.future().complete(status);
      } else if (group.isClosed() || group.host.timeMs >= transfer.deadlineMs()) {
        pendingTransfer = null;
        transfer
            .future()
            .completeExceptionally(
                group.createException(
                    Reason.OUTCOME_UNKNOWN,
                    "node "
                        + transfer.targetId()
                        + " did not become the leader before the timeout"));
      }
    }
  }

  private CompletableFuture<Configuration> changeConfiguration(
      Leader leader, Configuration target) {
    if (pendingChange != null) {
      if (pendingChange.target().equals(target)) {
        return pendingChange.future();
      }
      throw group.createException(
          Reason.NOT_READY, "the change to " + pendingChange.target() + " is in progress");
    }
    // An unchanged configuration is appended too: only a commit proves that it is still current.
    String refusal = leader.checkConfigurationChange(target);
    if (refusal != null) {
      throw group.createException(Reason.NOT_READY, refusal);
    }
    // A leader that is not ready may have a split entry that it has yet to apply.
    if (!leader.isReady() || group.splitter.isSplitting()) {
      throw group.createException(Reason.NOT_READY, "the leader is catching up or splitting");
    }
    leader.appendConfiguration(target);
    pendingChange = new PendingChange(group.node.getTerm(), target, new CompletableFuture<>());
    return pendingChange.future();
  }

  private void requireOtherNode(long removedId) {
    if (removedId == group.host.nodeId) {
      throw group.createException(
          Reason.NOT_READY, "node " + removedId + " is the leader; transfer leadership first");
    }
  }

  private Leader requireLeader() {
    Leader leader = group.node.getLeader();
    if (leader == null || group.isClosed()) {
      throw group.createNotLeaderException();
    }
    return leader;
  }
}
