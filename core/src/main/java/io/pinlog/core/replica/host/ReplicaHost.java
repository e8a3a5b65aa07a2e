package io.pinlog.core.replica.host;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.FrameCodec;
import io.pinlog.core.replica.FrameCodec.GroupMessage;
import io.pinlog.core.replica.HostEnvironment;
import io.pinlog.core.replica.RecoveredGroup;
import io.pinlog.core.replica.Replica;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.ReplicaEvent.Kind;
import io.pinlog.core.replica.ReplicaOptions;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.core.replica.SplitHandler;
import io.pinlog.core.replica.StateMachine;
import io.pinlog.core.replica.WriteAheadLog;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.HardState;
import io.pinlog.raft.LogMetadata;
import io.pinlog.raft.RestartToken;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives all Raft groups of a node over one write-ahead log and one transport.
 *
 * <p>Every method must be called on the event loop, and none blocks. Input only marks groups; a
 * flush that the host queues on the loop then sends one frame per peer and starts one fsync.
 */
public final class ReplicaHost {
  /** Leadership is avoided for this many times the slow-disk threshold after a slow fsync. */
  private static final long SLOW_DISK_PENALTY_FACTOR = 4;

  /** A shorter time between two ticks is ordinary scheduling. */
  private static final long MIN_STALL_MS = 50;

  private final HostContext context;
  private final ReplicaOptions options;
  private final WriteAheadLog log;
  private final Map<Integer, RecoveredGroup> unopenedGroups;
  private final Set<Integer> recoveredGroupIds;
  private final Map<Integer, HostedReplica<?>> replicas = new LinkedHashMap<>();
  private final Map<Integer, Deletion> deletions = new LinkedHashMap<>();
  private final List<Runnable> syncCallbacks = new ArrayList<>();
  private final Map<Integer, RestartToken> storedTokens = new HashMap<>();
  private long lastClockMs;
  private long stalledMs;
  private long compactionMs;
  private boolean syncing;
  private long syncStartMs;
  private boolean stopped;

  private record Deletion(Group group, CompletableFuture<@Nullable Void> future) {}

  public ReplicaHost(long nodeId, ReplicaOptions options, HostEnvironment environment) {
    if (nodeId == 0) {
      throw new IllegalArgumentException("nodeId must not be 0");
    }
    this.options = options;
    log = environment.log();
    unopenedGroups = new HashMap<>(log.getRecoveredGroups());
    recoveredGroupIds = Collections.unmodifiableSet(new TreeSet<>(unopenedGroups.keySet()));
    lastClockMs = environment.clockMs().getAsLong();
    context = new HostContext(nodeId, options, environment, this::flushEffects);
  }

  /** Returns the groups found in the log at start. Open each one, or it prevents log truncation. */
  public Set<Integer> getRecoveredGroupIds() {
    return recoveredGroupIds;
  }

  /**
   * Opens an initial member of a new group, unless the node has state for it. All initial members
   * must pass the same {@code origin}. If its index is not 0, the replica waits for a state. Never
   * call this for a group that the node has deleted: the replica would vote in an obsolete
   * configuration.
   *
   * @param executor runs the state machine; the host submits one task per group at a time
   * @throws CorruptDataException if the only voter has lost state that its log no longer covers
   */
  public <R> Replica<R> bootstrapReplica(
      int groupId, Checkpoint origin, StateMachine<R> stateMachine, Executor executor) {
    if (stopped || replicas.containsKey(groupId) || deletions.containsKey(groupId)) {
      throw new IllegalStateException(
          "Group " + groupId + " is open or being deleted, or the host is stopped");
    }
    Group group =
        new Group(
            groupId, context, reconcileLog(groupId, origin, stateMachine), stateMachine, executor);
    maybeStoreInitialDescriptor(group);
    RestartToken token = storedTokens.remove(groupId);
    if (token != null) {
      group.node.claimRestartToken(token);
    }
    HostedReplica<R> replica = new HostedReplica<>(group, stateMachine);
    // Removed last: a retry after a failed open must not mistake the group for a new one.
    unopenedGroups.remove(groupId);
    replicas.put(groupId, replica);
    context.unsyncedGroups.add(group);
    context.requestFlush(group);
    return replica;
  }

  /** Opens the node's replica of a group, or an empty one that waits for a leader's state. */
  public <R> Replica<R> openReplica(int groupId, StateMachine<R> stateMachine, Executor executor) {
    return bootstrapReplica(groupId, Checkpoint.EMPTY, stateMachine, executor);
  }

  /** Durably deletes an open replica. Call it only after the node's removal has committed. */
  public CompletableFuture<@Nullable Void> deleteReplica(int groupId) {
    HostedReplica<?> replica = replicas.remove(groupId);
    if (replica == null) {
      Deletion deletion = deletions.get(groupId);
      return deletion != null
          ? deletion.future()
          : CompletableFuture.<@Nullable Void>failedFuture(
              new IllegalStateException("Group " + groupId + " is not open"));
    }
    Group group = replica.group;
    CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
    deletions.put(groupId, new Deletion(group, future));
    replica.closeReplica();
    // The log goes last: a state without its log would reopen as a voter that forgot entries.
    group.runOnExecutor(
        () -> {
          group.stateMachine.deleteState();
          context.runOnLoop(() -> deleteLog(groupId, future));
        });
    return future;
  }

  /** Returns the size of the log entries in memory. */
  public long sumCachedBytes() {
    long cachedBytes = 0;
    for (HostedReplica<?> replica : replicas.values()) {
      cachedBytes += replica.group.isClosed() ? 0 : replica.group.log.getCachedBytes();
    }
    return cachedBytes;
  }

  /** Returns the sum of the long gaps between two ticks, including the time since the last. */
  public long getStalledMs() {
    return sumStalls(context.environment.clockMs().getAsLong());
  }

  private long sumStalls(long clockMs) {
    return stalledMs + (clockMs - lastClockMs >= MIN_STALL_MS ? clockMs - lastClockMs : 0);
  }

  /** Acts on timeouts. Call it every 10 to 20 ms. */
  public void tick() {
    context.runGuarded(
        () -> {
          advanceTime();
          for (HostedReplica<?> replica : List.copyOf(replicas.values())) {
            if (!replica.group.isClosed()) {
              replica.group.node.onTick();
              replica.flushEffects();
            }
          }
          if (sumCachedBytes() > options.maxCacheBytes()) {
            replicas
                .values()
                .forEach(
                    replica ->
                        replica.group.node.evictEntries(options.maxCacheBytes() / replicas.size()));
          }
          maybeCompactLogs();
          context.syncDue |= !context.unsyncedGroups.isEmpty();
          flushEffects();
        });
  }

  /**
   * Handles a frame from {@code Transport.sendFrame}, without retaining {@code frame}.
   *
   * @throws IllegalArgumentException if the frame is malformed or has an unknown version
   */
  public void receiveFrame(long peerId, ByteBuffer frame) {
    List<GroupMessage> messages = FrameCodec.decodeFrame(frame);
    context.runGuarded(
        () -> {
          for (GroupMessage message : messages) {
            HostedReplica<?> replica = replicas.get(message.groupId());
            if (replica != null && !replica.group.isClosed()) {
              replica.onMessage(peerId, message.message());
              context.requestFlush(replica.group);
            }
          }
        });
  }

  /**
   * Reports that a peer's process has probably ended. Its followers campaign without waiting for
   * the election timeout. A wrong report costs at most an election.
   */
  public void reportPeerDown(long nodeId) {
    replicas.values().forEach(replica -> replica.group.node.onPeerDown(nodeId));
  }

  /** Excludes exactly these nodes from "all voters" in every group. */
  public void setLostNodes(Set<Long> nodeIds) {
    context.lostNodeIds.clear();
    context.lostNodeIds.addAll(nodeIds);
  }

  /**
   * Names groups that have committed an entry. A replica of one whose log is empty has lost it, and
   * votes but does not campaign.
   */
  public void setStartedGroups(Set<Integer> groupIds) {
    context.startedGroupIds = groupIds;
  }

  /**
   * Names the groups whose state the node has had. The caller durably removes a group before it
   * deletes the replica, so a named group without state has lost it to damage.
   */
  public void setHeldGroups(Set<Integer> groupIds) {
    context.heldGroupIds = groupIds;
  }

  /** Enables the messages that peers below feature level 4 cannot decode. */
  public void setHealthExtended(boolean extended) {
    context.healthExtended = extended;
  }

  /** Supplies the result of an earlier {@link #sealReplicas}, before the replicas are opened. */
  public void setRestartTokens(Map<Integer, RestartToken> tokens) {
    storedTokens.putAll(tokens);
  }

  /** Asks for the restart tokens that are missing, and returns whether there were any. */
  public boolean requestRestartTokens() {
    boolean requested = false;
    for (HostedReplica<?> replica : replicas.values()) {
      requested |= !replica.group.isClosed() && replica.group.node.requestRestartToken();
    }
    context.scheduleFlush();
    return requested;
  }

  /** Closes each replica that has a restart token, and returns the tokens by group ID. */
  public Map<Integer, RestartToken> sealReplicas() {
    Map<Integer, RestartToken> tokens = new TreeMap<>();
    for (HostedReplica<?> replica : List.copyOf(replicas.values())) {
      RestartToken token = replica.group.node.createRestartToken();
      if (token != null) {
        replica.closeReplica();
        tokens.put(replica.group.groupId, token);
      }
    }
    return tokens;
  }

  /** While set, the node campaigns late and transfers its leaderships to caught-up voters. */
  public void setLeadershipAvoided(boolean avoided) {
    context.leadershipAvoided = avoided;
  }

  /** While set, the node keeps its leaderships, but campaigns late and is no leader's successor. */
  public void setSuccessionAvoided(boolean avoided) {
    context.successionAvoided = avoided;
  }

  /**
   * While set, followers share the sync of the next tick or proposal, and leaders defer the
   * messages that no commit needs. That adds up to a tick to each commit.
   */
  public void setPaced(boolean paced) {
    context.paced = paced;
  }

  /** Limits the state transfers to the learners of groups that have all their voters. */
  public void setMoveRate(long bytesPerSecond) {
    context.moveRateLimiter.setRate(bytesPerSecond);
  }

  /** Returns, for each led group, the lowest index from which a member may need the log. */
  public Map<Integer, Long> getPeerIndexes() {
    return replicas.values().stream()
        .map(replica -> replica.group)
        .filter(group -> group.node.getLeader() != null)
        .collect(Collectors.toMap(group -> group.groupId, Group::getPeerIndex));
  }

  /**
   * Takes the {@link #getPeerIndexes} of node {@code leaderId}, or null if its build has none. The
   * followers then keep the same entries, in case one of them becomes the leader.
   */
  public void adoptPeerIndexes(long leaderId, @Nullable Map<Integer, Long> indexes) {
    replicas.forEach(
        (groupId, replica) -> {
          Group group = replica.group;
          if (group.node.getLeaderId() == leaderId) {
            group.peerIndex =
                indexes == null ? Long.MAX_VALUE : indexes.getOrDefault(groupId, group.peerIndex);
          }
        });
  }

  /** Makes imports incremental and resumable. Every peer must understand {@code StateResume}. */
  public void enableResumableTransfers() {
    context.transfersResumable = true;
  }

  /** Must precede the opening of a replica that can split. */
  public void setSplitHandler(SplitHandler handler) {
    context.splitHandler = handler;
  }

  /** Calls {@code listener} on the event loop for every later event. */
  public void addEventListener(Consumer<ReplicaEvent> listener) {
    context.eventListeners.add(listener);
  }

  public List<ReplicaStatus> getStatuses() {
    return replicas.values().stream().map(HostedReplica::getStatus).toList();
  }

  /** Closes all replicas. The future completes once no state machine is in use. */
  public CompletableFuture<@Nullable Void> stopReplicas() {
    stopped = true;
    List<HostedReplica<?>> closing = List.copyOf(replicas.values());
    replicas.clear();
    closing.forEach(HostedReplica::closeReplica);
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    Stream<Group> groups =
        Stream.concat(
            closing.stream().map(replica -> replica.group),
            deletions.values().stream().map(Deletion::group));
    CompletableFuture.allOf(groups.map(Group::awaitExecutor).toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> result.complete(null));
    return result;
  }

  /** Makes the log contain the state machine's applied index, unless that precedes the log. */
  private RecoveredGroup reconcileLog(
      int groupId, Checkpoint origin, StateMachine<?> stateMachine) {
    RecoveredGroup recovered = unopenedGroups.get(groupId);
    HardState hardState = recovered == null ? HardState.INITIAL : recovered.hardState();
    long appliedIndex = stateMachine.getAppliedIndex();
    Checkpoint applied = origin;
    if (stateMachine.getDescriptor().length > 0) {
      // The term and the configuration change only at entries that store a descriptor.
      Checkpoint descriptor = Checkpoint.fromBytes(stateMachine.getDescriptor());
      applied = new Checkpoint(appliedIndex, descriptor.term(), descriptor.configuration());
    }
    if (recovered != null) {
      LogMetadata metadata = recovered.log();
      if (metadata.containsEntry(appliedIndex, applied.term())) {
        return recovered;
      }
      String detail =
          "applied index %d, log from %d to %d"
              .formatted(appliedIndex, metadata.getCheckpoint().index(), metadata.getLastIndex());
      if (appliedIndex < metadata.getCheckpoint().index()) {
        if (metadata.getConfiguration().voters().equals(List.of(context.nodeId))) {
          throw new CorruptDataException(
              "Group %d has lost state (%s) and has no other voter; restore it from a backup"
                  .formatted(groupId, detail));
        }
        context.publishEvent(groupId, Kind.STATE_BEHIND_LOG, detail);
        return recovered;
      }
      context.publishEvent(groupId, Kind.LOG_BEHIND_STATE, detail);
    }
    log.resetLog(groupId, applied);
    return new RecoveredGroup(hardState, new LogMetadata(applied));
  }

  /** Without this, log corruption before the first flush would leave a voter that cannot vote. */
  private static void maybeStoreInitialDescriptor(Group group) {
    Checkpoint checkpoint = group.log.getCheckpoint();
    if (checkpoint.index() == 0
        && !checkpoint.equals(Checkpoint.EMPTY)
        && group.stateMachine.getDescriptor().length == 0) {
      group.runOnExecutor(
          () -> group.stateMachine.importState(0, checkpoint.toBytes()).commitImport());
    }
  }

  private void deleteLog(int groupId, CompletableFuture<@Nullable Void> future) {
    if (!stopped) {
      log.deleteGroup(groupId);
      syncCallbacks.add(
          () -> {
            deletions.remove(groupId);
            future.complete(null);
          });
      context.scheduleFlush();
    }
  }

  /** A pause or a clock jump counts as one heartbeat: the peers' messages may still be unread. */
  private void advanceTime() {
    long clockMs = context.environment.clockMs().getAsLong();
    context.timeMs += Math.clamp(clockMs - lastClockMs, 0, options.raft().heartbeatMs());
    stalledMs = sumStalls(clockMs);
    lastClockMs = clockMs;
    // Avoidance starts earlier and ends later, so equally slow nodes do not trade leadership.
    long syncMs = syncing ? context.timeMs - syncStartMs : 0;
    long penaltyMs = SLOW_DISK_PENALTY_FACTOR * options.slowDiskMs();
    if (2 * syncMs > options.slowDiskMs()) {
      context.slowDiskAvoidanceUntilMs = context.timeMs + penaltyMs;
    }
    if (syncMs > options.slowDiskMs()) {
      context.slowDiskTransferUntilMs = context.timeMs + penaltyMs / 2;
    }
  }

  private void maybeCompactLogs() {
    if (!stopped && context.timeMs - compactionMs >= options.compactionIntervalMs()) {
      compactionMs = context.timeMs;
      replicas.values().forEach(HostedReplica::flushOldEntries);
      Map<Integer, Long> peerIndexes = new HashMap<>();
      replicas.forEach(
          (groupId, replica) -> peerIndexes.put(groupId, replica.group.getPeerIndex()));
      new TreeMap<>(log.getCompactionTargets(peerIndexes))
          .forEach(
              (groupId, index) -> {
                HostedReplica<?> replica = replicas.get(groupId);
                if (replica != null) {
                  replica.compactLog(index);
                }
              });
    }
  }

  private void flushEffects() {
    for (Group group : drainCollection(context.unflushedGroups)) {
      HostedReplica<?> replica = replicas.get(group.groupId);
      if (replica != null) {
        replica.flushEffects();
      }
    }
    maybeStartSync();
    context.outbox.sendFrames();
  }

  private void maybeStartSync() {
    boolean isDue = !context.unsyncedGroups.isEmpty() && (context.syncDue || !context.paced);
    if (syncing || stopped || (!isDue && syncCallbacks.isEmpty())) {
      return;
    }
    context.syncDue = false;
    syncing = true;
    syncStartMs = context.timeMs;
    List<Group> groups = drainCollection(context.unsyncedGroups);
    List<Runnable> callbacks = drainCollection(syncCallbacks);
    groups.forEach(group -> group.node.beginSync());
    log.syncWrites()
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                context.runOnLoop(() -> completeSync(groups, callbacks));
              } else {
                context.reportFatalError(error);
              }
            });
  }

  private void completeSync(List<Group> groups, List<Runnable> callbacks) {
    syncing = false;
    for (Group group : groups) {
      if (!group.isClosed()) {
        group.node.completeSync();
        context.unflushedGroups.add(group);
      }
    }
    callbacks.forEach(Runnable::run);
    flushEffects();
  }

  private static <T> List<T> drainCollection(Collection<T> collection) {
    List<T> elements = new ArrayList<>(collection);
    collection.clear();
    return elements;
  }
}
