package io.pinlog.core.replica.host;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.core.replica.ReplicaEvent.Kind;
import io.pinlog.core.replica.ReplicaException;
import io.pinlog.core.replica.ReplicaException.Reason;
import io.pinlog.core.replica.StateMachine;
import io.pinlog.core.replica.WriteAheadLog;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.HardState;
import io.pinlog.raft.Leader;
import io.pinlog.raft.Message;
import io.pinlog.raft.RaftEnvironment;
import io.pinlog.raft.RaftLog;
import io.pinlog.raft.RaftNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Connects one {@link RaftNode} to the shared log, the outbox and the group's serial executor. */
final class Group implements RaftEnvironment {
  /** A batch may take this many times longer than a slow fsync before leadership moves. */
  private static final long STALL_FACTOR = 4;

  final int groupId;
  final HostContext host;
  final RaftNode node;
  final RaftLog log;
  final StateMachine<?> stateMachine;
  final Splitter splitter;

  /** The peers that asked for a state since the last flush, with the nonce of each request. */
  final Map<Long, Long> stateRequests = new LinkedHashMap<>();

  /** The last index handed to the state machine. Above the applied index while a batch runs. */
  long dispatchedIndex;

  /** While true, nothing is applied or compacted. */
  boolean importing;

  /** How long the state machine has been applying its current batch. */
  long applyMs;

  /** The last known result of {@link #getPeerIndex} on a leader. */
  long peerIndex;

  volatile long preferredSuccessorId;

  /** The members whose state may have diverged. */
  volatile Set<Long> disputedIds = Set.of();

  /** Ends the group's state transfers. */
  Runnable transferAborter = () -> {};

  private final WriteAheadLog writeAheadLog;
  private final Executor executor;

  /** Each task of the serial executor is chained to the previous one. */
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(true);

  private volatile boolean closed;

  Group(
      int groupId,
      HostContext host,
      RecoveredGroup state,
      StateMachine<?> stateMachine,
      Executor executor) {
    this.groupId = groupId;
    this.host = host;
    this.executor = executor;
    this.stateMachine = stateMachine;
    dispatchedIndex = stateMachine.getAppliedIndex();
    writeAheadLog = host.environment.log();
    node =
        new RaftNode(
            host.nodeId,
            host.options.raft(),
            this,
            state.hardState(),
            state.log(),
            dispatchedIndex);
    log = node.getLog();
    splitter = new Splitter(this);
    peerIndex = log.getCheckpoint().index();
  }

  /** Returns the lowest index at which the log of another member may end, or the maximum. */
  long getPeerIndex() {
    Leader leader = node.getLeader();
    if (leader != null) {
      peerIndex = leader.findLowestFollowerIndex(peerIndex);
    }
    return peerIndex;
  }

  /** Returns whether this replica leads, and has a caught-up voter to prefer to {@code nodeId}. */
  boolean isExcludedByDispute(long nodeId) {
    Set<Long> nodeIds = disputedIds;
    Leader leader = node.getLeader();
    return leader != null
        && !nodeIds.isEmpty()
        && nodeIds.contains(nodeId)
        && log.getConfiguration().voters().stream()
            .anyMatch(id -> !nodeIds.contains(id) && leader.isCaughtUp(id));
  }

  boolean isClosed() {
    return closed;
  }

  void markClosed() {
    closed = true;
  }

  /** Runs {@code task} on the event loop and then flushes, unless closed. Thread-safe. */
  void runOnLoop(Runnable task) {
    host.runOnLoop(
        () -> {
          if (!closed) {
            task.run();
            host.requestFlush(this);
          }
        });
  }

  /** Runs {@code task} on the serial executor. Corruption makes the replica import a state. */
  void runOnExecutor(Runnable task) {
    lastTask =
        lastTask.thenRunAsync(
            () ->
                host.runGuarded(
                    () -> {
                      try {
                        task.run();
                      } catch (CorruptDataException e) {
                        runOnLoop(() -> onStateCorrupt(e));
                      }
                    }),
            executor);
  }

  /** Returns a future that completes once all tasks submitted so far have ended. */
  CompletableFuture<?> awaitExecutor() {
    return lastTask;
  }

  /** Makes this group's later tasks wait for those that {@code other} has submitted so far. */
  void awaitTasksOf(Group other) {
    lastTask = CompletableFuture.allOf(lastTask, other.lastTask);
  }

  void onStateCorrupt(CorruptDataException cause) {
    checkRepairable(cause);
    if (!node.isStateRequired()) {
      publishEvent(Kind.STATE_CORRUPT, cause.toString());
      node.onStateCorrupt();
      transferAborter.run();
    }
  }

  /** Reads a prefix of a durable range. {@code consumer} gets an empty list after corruption. */
  void readEntries(long firstIndex, long lastIndex, Consumer<List<Entry>> consumer) {
    // Applied entries are read separately, because losing them does not cost the rest of the log.
    long appliedIndex = node.getAppliedIndex();
    long endIndex = firstIndex <= appliedIndex ? Math.min(lastIndex, appliedIndex) : lastIndex;
    long nonce = node.getNonce();
    writeAheadLog
        .readEntries(groupId, firstIndex, endIndex, host.options.raft().maxBatchBytes())
        .whenComplete(
            (entries, error) ->
                runOnLoop(
                    () -> {
                      if (error == null) {
                        consumer.accept(entries);
                      } else if (HostContext.unwrapError(error)
                          instanceof CorruptDataException cause) {
                        if (nonce == node.getNonce()) {
                          onLogCorrupt(endIndex, cause);
                        }
                        consumer.accept(List.of());
                      } else {
                        host.reportFatalError(error);
                      }
                    }));
  }

  void publishEvent(Kind kind, String detail) {
    host.publishEvent(groupId, kind, detail);
  }

  ReplicaException createException(Reason reason, String detail) {
    return new ReplicaException(
        reason, closed ? 0 : node.getLeaderId(), "Group " + groupId + ": " + detail);
  }

  ReplicaException createNotLeaderException() {
    return createException(Reason.NOT_LEADER, "this node is not the leader");
  }

  private void onLogCorrupt(long lastUnreadableIndex, CorruptDataException cause) {
    long coveredIndex = Math.max(dispatchedIndex, log.getCheckpoint().index());
    // A listener records the damage durably, which must precede the change of the log.
    publishEvent(Kind.LOG_CORRUPT, cause.toString());
    runOnExecutor(stateMachine::requestFlush);
    if (lastUnreadableIndex <= coveredIndex) {
      node.compactLog(lastUnreadableIndex);
      node.restartRecovery();
    } else {
      checkRepairable(cause);
      node.discardLog(coveredIndex);
    }
  }

  /** The only replica of a group has no peer to repair from, so corruption stops the node. */
  private void checkRepairable(CorruptDataException cause) {
    if (log.getConfiguration().voters().equals(List.of(host.nodeId))) {
      throw cause;
    }
  }

  @Override
  public long getTimeMillis() {
    return host.timeMs;
  }

  @Override
  public int getElectionRotation() {
    return groupId;
  }

  @Override
  public RandomGenerator getRandom() {
    return host.environment.random();
  }

  @Override
  public boolean isDeclaredLost(long nodeId) {
    return !host.lostNodeIds.isEmpty() && host.lostNodeIds.contains(nodeId);
  }

  @Override
  public boolean hasGroupStarted() {
    return host.startedGroupIds.contains(groupId);
  }

  @Override
  public boolean hasHeldState() {
    return host.heldGroupIds.contains(groupId);
  }

  @Override
  public boolean isHealthExtended() {
    return host.healthExtended;
  }

  @Override
  public void reportTokenConfirmed(long witnessId) {
    publishEvent(Kind.TOKEN_CONFIRMED, "by node %016x".formatted(witnessId));
  }

  /** Uses half of the leader's thresholds, so a stall of all replicas causes no transfer. */
  @Override
  public boolean isLeadershipAvoided() {
    return findTransferReason() != null
        || host.successionAvoided
        || host.timeMs < host.slowDiskAvoidanceUntilMs
        || 2 * applyMs > STALL_FACTOR * host.options.slowDiskMs();
  }

  @Override
  public @Nullable String findTransferReason() {
    if (host.leadershipAvoided) {
      return "this node is not eligible to lead";
    }
    if (!disputedIds.isEmpty() && disputedIds.contains(host.nodeId)) {
      return "this replica's state may have diverged";
    }
    if (importing) {
      return "this replica is importing a state";
    }
    if (host.timeMs < host.slowDiskTransferUntilMs) {
      return "an fsync of the log has stalled";
    }
    return applyMs > STALL_FACTOR * host.options.slowDiskMs()
        ? "applying entries has stalled"
        : null;
  }

  @Override
  public long getPreferredSuccessorId() {
    return preferredSuccessorId;
  }

  @Override
  public void reportLeadershipEvent(String description) {
    publishEvent(Kind.LEADERSHIP, description);
  }

  @Override
  public boolean isPaced() {
    return host.paced;
  }

  @Override
  public boolean isWritable(long peerId) {
    return host.environment.transport().isWritable(peerId);
  }

  @Override
  public void sendMessage(long peerId, Message message) {
    host.outbox.addMessage(peerId, groupId, message);
  }

  @Override
  public void saveHardState(HardState hardState) {
    writeAheadLog.saveHardState(groupId, hardState);
    host.unsyncedGroups.add(this);
    host.syncDue = true;
  }

  @Override
  public void appendEntries(List<Entry> entries) {
    writeAheadLog.appendEntries(groupId, entries);
    host.unsyncedGroups.add(this);
    host.syncDue |= node.getLeader() != null;
  }

  @Override
  public void compactLog(Checkpoint checkpoint) {
    writeAheadLog.compactLog(groupId, checkpoint);
    host.unsyncedGroups.add(this);
  }

  @Override
  public void resetLog(Checkpoint checkpoint) {
    writeAheadLog.resetLog(groupId, checkpoint);
    host.unsyncedGroups.add(this);
  }

  @Override
  public void loadEntries(long peerId, long firstIndex, long lastIndex) {
    readEntries(firstIndex, lastIndex, entries -> node.onEntriesLoaded(peerId, entries));
  }

  @Override
  public void requestStateTransfer(long peerId) {
    stateRequests.put(peerId, node.getPeerNonce(peerId));
  }
}
