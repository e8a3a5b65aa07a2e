package io.pinlog.core.replica.host;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.StateMachine;
import io.pinlog.core.replica.host.RequestQueue.Proposal;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.EntryType;
import io.pinlog.raft.Health;
import io.pinlog.raft.RaftLog;
import io.pinlog.raft.RaftNode;
import io.pinlog.raft.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Feeds committed entries to the state machine, one batch at a time, and compacts the log. */
final class Applier<R> {

  /** A command entry has no checkpoint. */
  private record Step<R>(
      Entry entry, @Nullable Checkpoint checkpoint, @Nullable Proposal<R> proposal) {}

  private static final int SMALL_BATCH_DIVISOR = 16;

  /** A restart applies at most two such intervals of entries, or twice the minimum size, again. */
  private static final long FLUSH_INTERVAL_MS = 10_000;

  private static final long MIN_FLUSH_BYTES = 128 << 10;

  private final Group group;
  private final RaftNode node;
  private final StateMachine<R> stateMachine;
  private final RequestQueue<R> requests;
  private boolean reading;
  private boolean applying;
  private boolean compacting;
  private long batchStartMs;

  // The start of the current flush interval, and the size of the entries dispatched since.
  private long intervalStartMs;
  private long intervalStartIndex;
  private long intervalBytes;

  /** The time at which the next batch was deferred, or 0. */
  private long deferralMs;

  Applier(Group group, StateMachine<R> stateMachine, RequestQueue<R> requests) {
    this.group = group;
    this.stateMachine = stateMachine;
    this.requests = requests;
    node = group.node;
    intervalStartIndex = group.dispatchedIndex;
  }

  void applyCommittedEntries() {
    group.applyMs = applying ? group.host.timeMs - batchStartMs : group.splitter.getPreparationMs();
    RaftLog log = group.log;
    long firstIndex = group.dispatchedIndex + 1;
    if (reading
        || applying
        || group.splitter.isPreparing()
        || firstIndex > log.getCommitIndex()
        || !isStateUsable()) {
      return;
    }
    if (firstIndex >= log.getFirstCachedIndex()) {
      if (deferBatch()) {
        return;
      }

      dispatchBatch(
          log.getCachedEntries(
              firstIndex, log.getCommitIndex(), group.host.options.raft().maxBatchBytes()));
      return;
    }
    reading = true;
    group.readEntries(
        firstIndex,
        Math.min(log.getCommitIndex(), log.getFirstCachedIndex() - 1),
        entries -> {
          reading = false;
          if (isStateUsable()
              && log.isCurrentRange(group.dispatchedIndex + 1, entries)
              && entries.getLast().index() <= log.getCommitIndex()) {
            dispatchBatch(entries);
          }
        });
  }

  /** Compacts toward {@code targetIndex}, as far as the state machine is durable. */
  void compactLog(long targetIndex) {
    long index = Math.min(targetIndex, node.getAppliedIndex());
    if (compacting || !isStateUsable() || index <= group.log.getCheckpoint().index()) {
      return;
    }
    compacting = true;
    group.runOnExecutor(
        () -> {
          try {
            if (stateMachine.getDurableIndex() < index) {
              stateMachine.requestFlush();
            }
            long durableIndex = Math.min(index, stateMachine.getDurableIndex());
            group.runOnLoop(() -> discardEntries(durableIndex));
          } finally {
            group.runOnLoop(() -> compacting = false);
          }
        });
  }

  /**
   * Bounds the log that a restart replays. A busy state machine flushes by itself in each interval,
   * so this adds no writes at a high rate.
   */
  void flushOldEntries() {
    if (intervalBytes < MIN_FLUSH_BYTES
        || computeIntervalNumber(group.host.timeMs) == computeIntervalNumber(intervalStartMs)
        || !isStateUsable()) {
      return;
    }
    long startIndex = intervalStartIndex;
    intervalStartMs = group.host.timeMs;
    intervalStartIndex = group.dispatchedIndex;
    intervalBytes = 0;
    group.runOnExecutor(
        () -> {
          if (stateMachine.getDurableIndex() <= startIndex) {
            stateMachine.requestFlush();
          }
        });
  }

  /** Each replica has its own phase, or a node's flushes would all start at the same moment. */
  private long computeIntervalNumber(long timeMs) {
    long phaseMs =
        new SplittableRandom(31 * group.host.nodeId + group.groupId).nextLong(FLUSH_INTERVAL_MS);
    return Math.floorDiv(timeMs + phaseMs, FLUSH_INTERVAL_MS);
  }

  private void discardEntries(long durableIndex) {
    if (isStateUsable() && durableIndex > group.log.getCheckpoint().index()) {
      node.compactLog(durableIndex);
      group.publishEvent(ReplicaEvent.Kind.LOG_COMPACTED, "up to index " + durableIndex);
    }
  }

  /** No request waits for a follower, so its small batches share the wakeup of a later tick. */
  private boolean deferBatch() {
    long nowMs = group.host.timeMs;
    long periodMs = group.host.paced ? group.host.options.raft().heartbeatMs() / 2 : 1;
    boolean deferred =
        node.getRole() == Role.FOLLOWER
            && node.getHealth() == Health.HEALTHY
            && group.log.getCachedBytes()
                < group.host.options.raft().maxBatchBytes() / SMALL_BATCH_DIVISOR
            && (deferralMs == 0 || deferralMs / periodMs == nowMs / periodMs);
    deferralMs = deferred ? nowMs : 0;
    return deferred;
  }

  private boolean isStateUsable() {
    return !group.importing && !node.isStateRequired();
  }

  private void dispatchBatch(List<Entry> committedEntries) {
    List<Entry> entries = group.splitter.limitBatch(committedEntries);
    if (entries.isEmpty()) {
      return;
    }
    List<Step<R>> steps = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      Checkpoint checkpoint =
          entry.type() == EntryType.COMMAND ? null : group.log.createCheckpoint(entry.index());
      intervalBytes += entry.data().length;
      steps.add(new Step<>(entry, checkpoint, requests.takeProposal(entry)));
    }
    applying = true;
    batchStartMs = group.host.timeMs;
    group.dispatchedIndex = entries.getLast().index();
    group.runOnExecutor(
        () -> {
          try {
            applyBatch(steps);
            group.runOnLoop(
                () -> {
                  applying = false;
                  node.onEntriesApplied(entries);
                  if (entries.getFirst().type() == EntryType.SPLIT) {
                    group.publishEvent(
                        ReplicaEvent.Kind.SPLIT_APPLIED, "index " + node.getAppliedIndex());
                  }
                });
          } catch (CorruptDataException e) {
            group.runOnLoop(
                () -> {
                  applying = false;
                  group.onStateCorrupt(e);
                });
            for (Step<R> step : steps) {
              if (step.proposal() != null) {
                requests.abandonProposal(step.proposal());
              }
            }
          }
        });
  }

  /** Runs on the group's executor. */
  private void applyBatch(List<Step<R>> steps) {
    List<Runnable> completions = new ArrayList<>();
    for (Step<R> step : steps) {
      Entry entry = step.entry();
      if (step.checkpoint() != null) {
        applyDescriptor(entry, step.checkpoint().toBytes());
        continue;
      }
      R result = stateMachine.applyCommand(entry.index(), entry.data());
      Proposal<R> proposal = step.proposal();
      if (proposal != null) {
        completions.add(() -> proposal.future.complete(result));
      }
    }
    stateMachine.finishBatch();
    completions.forEach(Runnable::run);
  }

  private void applyDescriptor(Entry entry, byte[] descriptor) {
    if (entry.type() == EntryType.SPLIT) {
      stateMachine.applySplit(entry.index(), descriptor, Splitter.decodeChildId(entry));
    } else {
      stateMachine.applyDescriptor(entry.index(), descriptor);
    }
  }
}
