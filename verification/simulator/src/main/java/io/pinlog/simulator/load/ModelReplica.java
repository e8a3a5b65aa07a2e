package io.pinlog.simulator.load;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;

/** What one process holds of one partition: its cached states, its standby and its backlog. */
final class ModelReplica {
  private static final long ROUND_INTERVAL_MILLIS = 200;

  /** A committed step. */
  record Change(String streamId, long timeMillis) {}

  final ModelPartition partition;
  final Queue<Change> unappliedChanges = new ArrayDeque<>();
  private final Queue<Change> standbyChanges = new ArrayDeque<>();
  private final Set<String> cachedStreamIds = new HashSet<>();
  private final double loadCost;
  private boolean following;
  private long roundStartMillis;
  private long completedRoundMillis = -1;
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
  void sampleRate(long elapsedMillis) {
    stepsPerSecond = Math.max(stepsPerSecond * 3 / 4, sampledStepCount * 1_000L / elapsedMillis);
    sampledStepCount = 0;
  }

  long getStepsPerSecond() {
    return stepsPerSecond;
  }

  /** Returns whether a standby has started. */
  boolean setFollowing(boolean follows, long nowMillis) {
    if (follows == following) {
      return false;
    }
    following = follows;
    standbyChanges.clear();
    roundStartMillis = nowMillis;
    completedRoundMillis = -1;
    return follows;
  }

  long getStandbyLagMillis(long nowMillis) {
    return completedRoundMillis < 0 ? Long.MAX_VALUE : nowMillis - completedRoundMillis;
  }

  long getApplyLagMillis(long nowMillis) {
    return unappliedChanges.isEmpty() ? 0 : nowMillis - unappliedChanges.element().timeMillis();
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

  void runStandby(CpuModel cpu, double reservedBudget, long nowMillis) {
    if (!following || nowMillis < roundStartMillis) {
      return;
    }
    while (!standbyChanges.isEmpty() && cpu.getBudget() > reservedBudget) {
      cpu.useTime(CpuModel.STANDBY_COST + loadState(standbyChanges.remove().streamId()));
    }
    if (standbyChanges.isEmpty()) {
      completedRoundMillis = roundStartMillis;
      roundStartMillis = nowMillis + ROUND_INTERVAL_MILLIS;
    }
  }
}
