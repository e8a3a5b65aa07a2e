package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One interval of load. It lasts until its last write is answered. Costs are per acknowledged
 * write, and those of the servers are summed over all replicas.
 */
record Trial(
    LatencySummary latency, double serverCpuMicros, double generatorCpuMicros, double diskBytes) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Calls {@code startLoad}, and stops after {@code duration} or {@code maxWriteCount} writes. */
  static Trial runTrial(
      Target target, Consumer<LoadGenerator> startLoad, Duration duration, long maxWriteCount) {
    target.trialPreparation().run();
    List<ProcessHandle> generator = List.of(ProcessHandle.current());
    ProcessUsage serversBefore = ProcessUsage.measureTrees(target.servers());
    ProcessUsage generatorBefore = ProcessUsage.measureProcesses(generator);
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    LoadGenerator.Measurement measurement = target.load().startMeasurement();
    startLoad.accept(target.load());
    while (deadlineNanos - System.nanoTime() > 0 && measurement.getCount() < maxWriteCount) {
      Polling.sleepFor(POLL_INTERVAL);
    }
    target.load().stopLoad();
    LatencySummary latency = measurement.finish();
    ProcessUsage generatorAfter = ProcessUsage.measureProcesses(generator);
    ProcessUsage serversAfter = ProcessUsage.measureTrees(target.servers());
    double writeCount = (double) Math.max(1, latency.count());
    return new Trial(
        latency,
        (serversAfter.cpuMicros() - serversBefore.cpuMicros()) / writeCount,
        (generatorAfter.cpuMicros() - generatorBefore.cpuMicros()) / writeCount,
        (serversAfter.writtenBytes() - serversBefore.writtenBytes()) / writeCount);
  }

  long getRatePerSecond() {
    return latency.getRatePerSecond();
  }

  /** Adds the latencies and costs, with names that start with {@code prefix}. */
  void putResults(Map<String, Object> results, String prefix) {
    putLatency(results, prefix, latency);
    results.put(prefix + "GeneratorCpuMicros", generatorCpuMicros);
    // The processes of a remote cluster are not measured.
    if (serverCpuMicros > 0) {
      results.put(prefix + "ServerCpuMicros", serverCpuMicros);
      results.put(prefix + "DiskBytes", Math.round(diskBytes));
    }
  }

  static void putLatency(Map<String, Object> results, String prefix, LatencySummary latency) {
    results.put(prefix + "P50Ms", latency.p50Ms());
    results.put(prefix + "P99Ms", latency.p99Ms());
    results.put(prefix + "MaxMs", latency.maxMs());
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s over %.1f s; per write: servers %.1f us, generator %.1f us, disk %.0f B",
        latency,
        latency.seconds(),
        serverCpuMicros,
        generatorCpuMicros,
        diskBytes);
  }
}
