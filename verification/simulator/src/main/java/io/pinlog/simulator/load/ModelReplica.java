package io.pinlog.simulator.load;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/** What one process holds of one partition: its cached states, its standby and its backlog. */
final class ModelReplica {
  private static final long ROUND_INTERVAL_MS = 200;

  /** A committed step. */
  record Change(String streamId, long timeMs) {}

  final ModelPartition partition;
  final Queue<Change> unappliedChanges = new ArrayDeque<>();
  private final Queue<Change> standbyChanges = new ArrayDeque<>();
  private final Set<String> cachedStreamIds = new HashSet<>();
  private final double loadCost;
  private boolean following;
  private long roundStartMs;
  private long completedRoundMs = -1;
  private int sampledStepCount;
  private long stepsPerSecond;

  /** {@code loadCost} is the CPU time that loading one state takes. */
  ModelReplica(ModelPartition partition, double loadCost) {
    this.partition = partition;
    this.loadCost = loadCost;
  }

  /** Caches a state, and returns the CPU time that this takes. */
  double loadState(String streamId) {
    return cachedStreamIds.add(streamId) ? loadCost : 0;
  }

  void dropStates() {
    cachedStreamIds.clear();
  }

  void recordStep() {
    sampledStepCount++;
  }

  /** Rates fall slowly, as in the server. */
  void sampleRate(long elapsedMs) {
    stepsPerSecond = Math.max(stepsPerSecond * 3 / 4, sampledStepCount * 1_000L / elapsedMs);
    sampledStepCount = 0;
  }

  long getStepsPerSecond() {
    return stepsPerSecond;
  }

  /** Returns whether a standby has started. */
  boolean setFollowing(boolean follows, long nowMs) {
    if (follows == following) {
      return false;
    }
    following = follows;
    standbyChanges.clear();
    roundStartMs = nowMs;
    completedRoundMs = -1;
    return follows;
  }

  long getStandbyLagMs(long nowMs) {
    return completedRoundMs < 0 ? Long.MAX_VALUE : nowMs - completedRoundMs;
  }

  long getApplyLagMs(long nowMs) {
    return unappliedChanges.isEmpty() ? 0 : nowMs - unappliedChanges.element().timeMs();
  }

  /** Another leader's step outdates the cached state, unless a standby replays it. */
  void applyChanges(CpuModel cpu, double reservedBudget) {
    while (!unappliedChanges.isEmpty() && cpu.getBudget() > reservedBudget) {
      cpu.useTime(CpuModel.FOLLOWER_COST);
      Change change = unappliedChanges.remove();
      if (following) {
        standbyChanges.add(change);
      } else {
        cachedStreamIds.remove(change.streamId());
      }
    }
  }

  void runStandby(CpuModel cpu, double reservedBudget, long nowMs) {
    if (!following || nowMs < roundStartMs) {
      return;
    }
    while (!standbyChanges.isEmpty() && cpu.getBudget() > reservedBudget) {
      cpu.useTime(CpuModel.STANDBY_COST + loadState(standbyChanges.remove().streamId()));
    }
    if (standbyChanges.isEmpty()) {
      completedRoundMs = roundStartMs;
      roundStartMs = nowMs + ROUND_INTERVAL_MS;
    }
  }
}
