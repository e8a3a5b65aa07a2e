package io.pinlog.core.replica.host;

import static java.util.Objects.requireNonNull;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaEvent.Kind;
import io.pinlog.core.replica.SplitHandler;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.Health;
import io.pinlog.raft.Leader;
import io.pinlog.raft.RaftNode;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends a replica's split entries, and gives the child its state before such an entry is applied.
 *
 * <p>Invariant: until a majority of the child's voters have its state, a voter drops the child's
 * slots only after its own replica of the child durably has them. A state transfer or a removal
 * would also drop them, so the leader starts neither while {@link #isSplitting}.
 */
final class Splitter {
  /** A new child's followers are usually about to copy their state, and need no transfer. */
  private static final long CHILD_EXPORT_DELAY_MS = 2_000;

  private final Group group;
  private final RaftNode node;
  private final long initialNonce;

  /** The state is flushed up to this index before the entry is appended; 0 until a request. */
  private long flushIndex;

  /** The last split entry that this replica has appended. */
  private long appendedIndex;

  private long appendedTerm;

  /** The last split entry that needs no more preparation. */
  private long preparedIndex;

  /** Whether this replica is the parent or the child of a preparation. */
  private boolean preparing;

  private long preparationStartMs;
  private long exportAllowedMs;

  Splitter(Group group) {
    this.group = group;
    node = group.node;
    initialNonce = node.getNonce();
  }

  static int decodeChildId(Entry entry) {
    return ByteBuffer.wrap(entry.data()).getInt();
  }

  /** While true, the replica neither applies entries nor accepts a state transfer. */
  boolean isPreparing() {
    return preparing;
  }

  /** Returns how long the current preparation has kept the replica from applying, or 0. */
  long getPreparationMs() {
    return preparing ? group.host.timeMs - preparationStartMs : 0;
  }

  /** Returns whether a split is between its entry and its completion. */
  boolean isSplitting() {
    return (node.getTerm() == appendedTerm && node.getAppliedIndex() < appendedIndex)
        || isChildIncomplete();
  }

  boolean isExportAllowed() {
    return group.host.timeMs >= exportAllowedMs && !isChildIncomplete();
  }

  /** Flushes first, so that the copy has little left to flush while writes wait. */
  void requestSplit(int childId) {
    if (findReadyLeader() == null) {
      flushIndex = 0;
      return;
    }
    if (flushIndex == 0) {
      flushIndex = node.getAppliedIndex();
    }
    long minDurableIndex = flushIndex;
    group.runOnExecutor(
        () -> {
          if (group.stateMachine.getDurableIndex() < minDurableIndex) {
            group.stateMachine.requestFlush();
          } else {
            group.runOnLoop(() -> appendSplit(childId));
          }
        });
  }

  /** Returns the prefix of {@code entries} to apply now. A split entry is a batch by itself. */
  List<Entry> limitBatch(List<Entry> entries) {
    for (int offset = 0; offset < entries.size(); offset++) {
      Entry entry = entries.get(offset);
      if (entry.type() == EntryType.SPLIT) {
        if (offset == 0 && entry.index() != preparedIndex) {
          startPreparation(decodeChildId(entry), group.log.createCheckpoint(entry.index()));
          return List.of();
        }
        return entries.subList(0, Math.max(1, offset));
      }
    }
    return entries;
  }

  private boolean isChildIncomplete() {
    SplitHandler handler = group.host.splitHandler;
    return node.getAppliedIndex() < preparedIndex
        || (handler != null && handler.isSplitIncomplete(group.groupId));
  }

  private @Nullable Leader findReadyLeader() {
    Leader leader = node.getLeader();
    Configuration members = group.log.getConfiguration();
    return leader != null
            && leader.isReady()
            && leader.checkConfigurationChange(members) == null
            && members.learners().isEmpty()
            && members.voters().size() > 1
            && !isSplitting()
        ? leader
        : null;
  }

  private void appendSplit(int childId) {
    Leader leader = findReadyLeader();
    if (leader != null && flushIndex != 0) {
      flushIndex = 0;
      appendedTerm = node.getTerm();
      appendedIndex =
          leader.appendSplit(ByteBuffer.allocate(Integer.BYTES).putInt(childId).array());
    }
  }

  private void startPreparation(int childId, Checkpoint origin) {
    preparing = true;
    preparationStartMs = group.host.timeMs;
    Leader leader = node.getLeader();
    if (leader != null) {
      // The heartbeat carries the commit index, so the followers open the child now.
      leader.requestConfirmation();
    }
    group.runOnExecutor(
        () ->
            runStep(
                () -> {
                  boolean effective = group.stateMachine.canSplit(childId);
                  group.runOnLoop(() -> openChild(childId, origin, effective));
                }));
  }

  private void openChild(int childId, Checkpoint origin, boolean effective) {
    if (!effective || !origin.configuration().isVoter(group.host.nodeId)) {
      finishPreparation(origin);
      return;
    }
    requireNonNull(group.host.splitHandler)
        .openChild(childId, origin)
        .whenComplete(
            (child, error) -> {
              if (error != null) {
                group.host.reportFatalError(error);
              } else if (child.orElse(null) instanceof HostedReplica<?> hosted) {
                group.runOnLoop(() -> reserveChild(hosted, origin));
              } else {
                group.runOnLoop(() -> finishPreparation(origin));
              }
            });
  }

  /**
   * A healthy parent has applied its {@code Recovered} entry, so this process is older than the
   * child group, and the node cannot have forgotten a vote or an acknowledgement in it.
   */
  private void reserveChild(HostedReplica<?> replica, Checkpoint origin) {
    Group child = replica.group;
    if (!needsCopy(child, origin)) {
      finishPreparation(origin);
      return;
    }
    if (node.getHealth() == Health.HEALTHY
        && child.node.getNonce() == child.splitter.initialNonce) {
      child.node.skipRecovery();
    }
    child.splitter.preparing = true;
    child.splitter.preparationStartMs = group.host.timeMs;
    replica.abortTransfers();
    // Queued behind the end of the aborted import.
    child.runOnExecutor(() -> group.host.runOnLoop(() -> copyState(child, origin)));
  }

  private void copyState(Group child, Checkpoint origin) {
    if (group.isClosed() || node.isStateRequired() || !needsCopy(child, origin)) {
      // The preparation starts again if the entry is still to be applied.
      child.splitter.preparing = false;
      group.runOnLoop(() -> preparing = false);
      return;
    }
    Runnable copy =
        () -> {
          try {
            child.stateMachine.copyState(group.stateMachine, origin.index(), origin.toBytes());
            child.runOnLoop(() -> startChild(child, origin));
            group.runOnLoop(() -> finishPreparation(origin));
          } finally {
            child.runOnLoop(() -> child.splitter.preparing = false);
          }
        };
    group.awaitTasksOf(child);
    group.runOnExecutor(() -> runStep(copy));
    child.awaitTasksOf(group);
  }

  private void startChild(Group child, Checkpoint origin) {
    child.dispatchedIndex = origin.index();
    child.node.onStateImported(origin);
    child.splitter.exportAllowedMs = group.host.timeMs + CHILD_EXPORT_DELAY_MS;
    child.publishEvent(
        Kind.CHILD_CREATED,
        "at index %d of group %d, in %d ms"
            .formatted(origin.index(), group.groupId, group.host.timeMs - preparationStartMs));
    if (node.getLeader() != null) {
      child.node.startElection();
    }
  }

  private void finishPreparation(Checkpoint origin) {
    preparedIndex = origin.index();
    preparing = false;
  }

  /** Runs on the executor. Corruption ends the preparation. */
  private void runStep(Runnable step) {
    try {
      step.run();
    } catch (CorruptDataException e) {
      group.runOnLoop(
          () -> {
            preparing = false;
            group.onStateCorrupt(e);
          });
    }
  }

  /**
   * A child that has had a later state, or that was opened empty, must not return to its origin.
   */
  private static boolean needsCopy(Group child, Checkpoint origin) {
    return !child.isClosed()
        && child.log.getCheckpoint().equals(origin)
        && child.dispatchedIndex == 0;
  }
}
