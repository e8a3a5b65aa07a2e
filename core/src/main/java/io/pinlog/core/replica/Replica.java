package io.pinlog.core.replica;

import io.pinlog.raft.Configuration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The local replica of one group.
 *
 * <p>Every method may be called from any thread and does not block. Futures fail with {@link
 * ReplicaException}. They complete on the event loop or on the group's executor, so their callbacks
 * must not block.
 *
 * @param <R> the result of a command
 */
public interface Replica<R> {
  /**
   * Replicates {@code command} (at most 32 MiB) and yields the local state machine's result.
   * Commands proposed by one thread are appended in call order.
   */
  CompletableFuture<R> proposeCommand(byte[] command);

  /**
   * On the leader, completes once the local state machine has applied everything that was committed
   * before this call, and yields that index. A read of the state machine is then linearizable.
   */
  CompletableFuture<Long> awaitReadBarrier();

  ReplicaStatus getStatus();

  /**
   * Calls {@code listener} on the event loop with the current status, and then whenever a field
   * other than the three indexes changes.
   */
  void addStatusListener(Consumer<ReplicaStatus> listener);

  /** Campaigns without waiting for the election timeout, unless a leader is known. */
  void startElection();

  /** Restarts the election timeout, so that another voter can campaign first. */
  void postponeElection();

  /** Sets the voter that campaigns first when the leader fails. All voters should agree on it. */
  void setPreferredSuccessor(long nodeId);

  /**
   * Sets the members, possibly including this one, whose state may have diverged. While another
   * voter is caught up, they do not count as caught up, lead or export a state.
   */
  void setDisputedMembers(Set<Long> nodeIds);

  /** Completes once the voter {@code nodeId} leads. The log gets {@code reason}. */
  CompletableFuture<ReplicaStatus> transferLeadership(long nodeId, String reason);

  default CompletableFuture<ReplicaStatus> transferLeadership(long nodeId) {
    return transferLeadership(nodeId, "placement prefers it");
  }

  /**
   * Adds a learner, whose node must open an empty replica. Like the other membership changes, it is
   * idempotent, runs on the leader, and yields the committed configuration.
   */
  CompletableFuture<Configuration> addLearner(long nodeId);

  /**
   * Makes a learner a voter and, in the same change, removes {@code replacedVoterId} unless it is
   * 0. Fails with {@code NOT_READY} until the learner is healthy and caught up.
   */
  CompletableFuture<Configuration> promoteLearner(long nodeId, long replacedVoterId);

  /** Removes a voter or a learner. To remove the leader, transfer leadership first. */
  CompletableFuture<Configuration> removeMember(long nodeId);

  /**
   * On the leader, takes the next step toward an entry that splits off the group {@code childId}.
   * Repeat the call until the state machine shows the split.
   */
  void requestSplit(int childId);

  /**
   * Reports corrupt state. The replica stops answering and imports a peer's state, but keeps
   * voting.
   */
  void reportCorruption(CorruptDataException cause);
}
