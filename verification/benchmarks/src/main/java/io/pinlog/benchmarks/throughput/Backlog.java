package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The work that servers do after their load has stopped: applying, flushing, merging or replay. */
public record Backlog(double seconds, long cpuMicros) {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final double IDLE_CORE_COUNT = 0.5;

  /** Waits until the servers together use less than half a core, for at most 20 s. */
  public static Backlog drainBacklog(List<ProcessHandle> servers) {
    List<ProcessHandle> processes = ProcessUsage.listTrees(servers);
    long startNanos = System.nanoTime();
    long startCpuMicros = ProcessUsage.measureProcesses(processes).cpuMicros();
    Backlog backlog = new Backlog(0, 0);
    while (backlog.seconds < TIMEOUT.toSeconds()) {
      Polling.sleepFor(SAMPLE_INTERVAL);
      Backlog next =
          new Backlog(
              (System.nanoTime() - startNanos) / 1e9,
              ProcessUsage.measureProcesses(processes).cpuMicros() - startCpuMicros);
      if ((next.cpuMicros - backlog.cpuMicros) / 1e6
          < IDLE_CORE_COUNT * (next.seconds - backlog.seconds)) {
        break;
      }
      backlog = next;
    }
    return backlog;
  }

  /** Reports the CPU time per write of {@code trial}, which left this backlog. */
  void putResults(Map<String, Object> results, Trial trial) {
    results.put("backlogSeconds", seconds);
    results.put("backlogCpuMicros", (double) cpuMicros / Math.max(1, trial.latency().count()));
  }
}
