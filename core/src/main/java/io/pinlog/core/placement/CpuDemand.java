package io.pinlog.core.placement;

import io.pinlog.api.v1.LeadershipReport;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the CPU use that a node's partitions require (journal/slow-machines.md). Not
 * thread-safe.
 *
 * <p>The measured use includes work that yields to steps, such as a takeover's replay, and is then
 * near 100% on fast and slow machines alike. So the estimate is the lowest recent use, scaled up to
 * the current load.
 */
final class CpuDemand {
  private static final long WINDOW_MS = 3_000;

  /** Longer than a takeover or a rolling restart keeps the cores busy. */
  private static final long RETENTION_MS = 10 * 60_000;

  /** Leading a partition costs about this many times as much as following it. */
  private static final int LEADER_COST_FACTOR = 4;

  /** The highest CPU use and the lowest load of a window. */
  private record Sample(int cpuPercent, long load, long startMs) {
    int estimatePercent(long currentLoad) {
      return (int) Math.min(100, cpuPercent * Math.max(load, currentLoad) / load);
    }
  }

  private @Nullable Sample window;
  private @Nullable Sample baseline;
  private int requiredPercent;
  private boolean loadProven;

  int getRequiredPercent() {
    return requiredPercent;
  }

  /** Returns whether the node has recently served its current load with CPU time to spare. */
  boolean isLoadProven() {
    return loadProven;
  }

  /** An overload disproves the estimate: the machine has become slower, or steps more expensive. */
  void recordOverload() {
    window = null;
    baseline = null;
  }

  void updateEstimate(NodeObservation node, boolean warmingUp, long nowMs) {
    long load = (LEADER_COST_FACTOR - 1) * node.sumLedLoads() + node.sumHostedLoads() + 1;
    if (warmingUp || !node.canServe()) {
      window = null;
    } else {
      addSample(node.cpuPercent(), load, nowMs);
    }
    loadProven =
        baseline != null && baseline.estimatePercent(load) < LeadershipPolicy.MAX_CPU_PERCENT;
    requiredPercent =
        Math.min(node.cpuPercent(), baseline == null ? 100 : baseline.estimatePercent(load));
  }

  /** A node of release 0.3.0 reports only its measured use. */
  static int getRequiredPercent(LeadershipReport peer) {
    return peer.hasRequiredCpuPercent() ? peer.getRequiredCpuPercent() : peer.getCpuPercent();
  }

  private void addSample(int cpuPercent, long load, long nowMs) {
    Sample sample =
        window == null
            ? new Sample(cpuPercent, load, nowMs)
            : new Sample(
                Math.max(cpuPercent, window.cpuPercent()),
                Math.min(load, window.load()),
                window.startMs());
    boolean complete = nowMs - sample.startMs() >= WINDOW_MS;
    window = complete ? null : sample;
    if (complete
        && (baseline == null
            || nowMs - baseline.startMs() >= RETENTION_MS
            || sample.cpuPercent() <= baseline.estimatePercent(sample.load()))) {
      baseline = sample;
    }
  }
}
