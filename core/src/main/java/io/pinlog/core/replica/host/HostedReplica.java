package io.pinlog.core.replica.host;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.core.replica.StateMachine;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Health;
import io.pinlog.raft.Leader;
import io.pinlog.raft.Message;
import io.pinlog.raft.RaftLog;
import io.pinlog.raft.RaftNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Combines the parts of one replica, and publishes its status. */
final class HostedReplica<R> implements Replica<R> {
  final Group group;

  private final RaftNode node;
  private final RequestQueue<R> requests;
  private final Applier<R> applier;
  private final StateTransfers transfers;
  private final GroupAdministration administration;
  private final List<Consumer<ReplicaStatus>> listeners = new ArrayList<>();
  private volatile ReplicaStatus status;
  private long statusMs;

  HostedReplica(Group group, StateMachine<R> stateMachine) {
    this.group = group;
    node = group.node;
    requests = new RequestQueue<>(group);
    applier = new Applier<>(group, stateMachine, requests);
    transfers = new StateTransfers(group);
    group.transferAborter = transfers::abortTransfers;
    administration = new GroupAdministration(group);
    status = createStatus();
  }

  @Override
  public CompletableFuture<R> proposeCommand(byte[] command) {
    return requests.submitProposal(command);
  }

  @Override
  public CompletableFuture<Long> awaitReadBarrier() {
    return requests.submitRead();
  }

  @Override
  public ReplicaStatus getStatus() {
    return status;
  }

  @Override
  public void addStatusListener(Consumer<ReplicaStatus> listener) {
    group.runOnLoop(
        () -> {
          listeners.add(listener);
          listener.accept(status);
        });
  }

  @Override
  public void startElection() {
    group.runOnLoop(node::startElection);
  }

  @Override
  public void setPreferredSuccessor(long nodeId) {
    group.preferredSuccessorId = nodeId;
  }

  @Override
  public void setDisputedMembers(Set<Long> nodeIds) {
    group.disputedIds = Set.copyOf(nodeIds);
  }

  @Override
  public void postponeElection() {
    group.runOnLoop(node::postponeElection);
  }

  @Override
  public CompletableFuture<ReplicaStatus> transferLeadership(long nodeId, String reason) {
    return submitOperation(() -> administration.transferLeadership(nodeId, reason));
  }

  @Override
  public CompletableFuture<Configuration> addLearner(long nodeId) {
    return submitOperation(() -> administration.addLearner(nodeId));
  }

  @Override
  public CompletableFuture<Configuration> promoteLearner(long nodeId, long replacedVoterId) {
    return submitOperation(() -> administration.promoteLearner(nodeId, replacedVoterId));
  }

  @Override
  public CompletableFuture<Configuration> removeMember(long nodeId) {
    return submitOperation(() -> administration.removeMember(nodeId));
  }

  @Override
  public void requestSplit(int childId) {
    group.runOnLoop(() -> group.splitter.requestSplit(childId));
  }

  @Override
  public void reportCorruption(CorruptDataException cause) {
    group.runOnLoop(() -> group.onStateCorrupt(cause));
  }

  void onMessage(long senderId, Message message) {
    node.onMessage(senderId, message);
    if (message.term() == node.getTerm()) {
      transfers.onMessage(senderId, message.body());
    }
  }

  /** Acts on all input since the previous call. */
  void flushEffects() {
    requests.processRequests();
    node.flushMessages();
    applier.applyCommittedEntries();
    transfers.advanceTransfers();
    node.evictEntries(Long.MAX_VALUE);
    if (isStatusOutdated()) {
      publishStatus();
    }
    administration.completeOperations(status);
  }

  void compactLog(long targetIndex) {
    applier.compactLog(Math.min(targetIndex, transfers.getCompactionLimit()));
  }

  void flushOldEntries() {
    applier.flushOldEntries();
  }

  void abortTransfers() {
    transfers.abortTransfers();
  }

  /** Fails all requests and ignores all further input. */
  void closeReplica() {
    group.markClosed();
    node.restartRecovery();
    transfers.abortTransfers();
    publishStatus();
    requests.failRequests();
    administration.completeOperations(status);
  }

  private <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    group.host.runOnLoop(
        () -> {
          try {
            operation
                .get()
                .whenComplete(
                    (value, error) -> {
                      if (error == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(error);
                      }
                    });
            group.host.requestFlush(group);
          } catch (ReplicaException e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  /** Indexes are refreshed once per tick and member lists once per heartbeat; the rest at once. */
  private boolean isStatusOutdated() {
    ReplicaStatus last = status;
    long ageMs = group.host.timeMs - statusMs;
    return ageMs >= group.host.options.raft().heartbeatMs()
        || hasRaftStateChanged(last)
        || (ageMs > 0
            && (last.lastIndex() != group.log.getLastIndex()
                || last.commitIndex() != group.log.getCommitIndex()
                || last.appliedIndex() != node.getAppliedIndex()));
  }

  private boolean hasRaftStateChanged(ReplicaStatus last) {
    return last.role() != node.getRole()
        || last.term() != node.getTerm()
        || last.leaderId() != node.getLeaderId()
        || last.recovering() != isRecovering()
        || last.leaderReady() != isLeaderReady()
        || last.configurationCommitted() != group.log.isMembershipChangeComplete()
        || !last.configuration().equals(group.log.getConfiguration());
  }

  private void publishStatus() {
    ReplicaStatus last = status;
    ReplicaStatus current = createStatus();
    status = current;
    statusMs = group.host.timeMs;
    if (hasRaftStateChanged(last)
        || !last.awaitedVoters().equals(current.awaitedVoters())
        || !last.caughtUpMembers().equals(current.caughtUpMembers())) {
      listeners.forEach(listener -> listener.accept(current));
    }
  }

  private ReplicaStatus createStatus() {
    RaftLog log = group.log;
    Leader leader = node.getLeader();
    return new ReplicaStatus(
        group.groupId,
        node.getRole(),
        node.getLeaderId(),
        node.getTerm(),
        isRecovering(),
        isLeaderReady(),
        log.getConfiguration(),
        log.isMembershipChangeComplete(),
        log.getLastIndex(),
        log.getCommitIndex(),
        node.getAppliedIndex(),
        node.getAwaitedVoters(),
        leader == null
            ? List.of()
            : log.getConfiguration().getMembers().stream()
                .filter(id -> leader.isCaughtUp(id) && !group.isExcludedByDispute(id))
                .toList(),
        leader == null
            ? List.of()
            : log.getConfiguration().getMembers().stream().filter(leader::isLagging).toList());
  }

  private boolean isRecovering() {
    return node.getHealth() != Health.HEALTHY || node.isStateRequired();
  }

  private boolean isLeaderReady() {
    Leader leader = node.getLeader();
    return leader != null && leader.isReady();
  }
}
