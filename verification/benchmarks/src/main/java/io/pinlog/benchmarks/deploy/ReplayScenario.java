package io.pinlog.benchmarks.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.benchmarks.throughput.Backlog;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.SubscriptionScanner;
import io.pinlog.local.load.Violations;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code scripts/bench replay}. Each round evicts the nodes' files from the page cache, verifies
 * every history, and counts all the CPU time of the stores and the workers.
 */
@Command(
    name = "replay",
    description = "Verified replay of 512-byte events from disk, per CPU second.")
public final class ReplayScenario extends Scenario {
  /** The estimate is for 2M streams of 3.9 MB on 400 nodes that each replay on one whole core. */
  private static final int REFERENCE_EVENT_COUNT = 7_617;

  private static final long REFERENCE_EVENTS_PER_NODE = 2_000_000L * REFERENCE_EVENT_COUNT / 400;

  private record Round(long eventsPerCoreSecond, long eventsPerSecond, double storeCpuShare) {}

  @Option(names = "--streams")
  private int streamCount = 400;

  @Option(names = "--events", description = "The events of each stream.")
  private int eventCount = REFERENCE_EVENT_COUNT;

  @Option(names = "--rounds", description = "The measured rounds, after one to warm up.")
  private int roundCount = 5;

  @Mixin private Profiler profiler = new Profiler();

  @Override
  protected long runScenario(ScenarioRun run) {
    List<ProcessHandle> stores = run.listStoreProcesses();
    if (stores.isEmpty()) {
      throw new IllegalArgumentException(
          "Expected no --address: the scenario measures local processes");
    }
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(streamCount)) {
      LOG.info("Creating {} workflows of {} events", streamCount, eventCount);
      load.preloadStreams(_ -> eventCount);
      Backlog.drainBacklog(stores);
      measureRound(run);
      profiler.startProfiles(Profiler.nameProcesses(stores));
      List<Round> rounds =
          Stream.generate(() -> measureRound(run))
              .limit(roundCount)
              .sorted(Comparator.comparingLong(Round::eventsPerCoreSecond))
              .toList();
      profiler.stopProfiles(Profiler.nameProcesses(stores));
      Round median = rounds.get((roundCount - 1) / 2);
      run.putResult("eventsPerCoreSecond", median.eventsPerCoreSecond());
      run.putResult("worstEventsPerCoreSecond", rounds.getFirst().eventsPerCoreSecond());
      run.putResult("eventsPerSecond", median.eventsPerSecond());
      run.putResult("storeCpuShare", median.storeCpuShare());
      run.putResult(
          "estimatedTakeoverSeconds", REFERENCE_EVENTS_PER_NODE / median.eventsPerCoreSecond());
      LOG.info("Auditing");
      return load.auditChanges(new SubscriptionScanner(run.client(), "counter/" + run.keyPrefix()));
    }
  }

  private Round measureRound(ScenarioRun run) {
    List<ProcessHandle> stores = run.listStoreProcesses();
    DataFiles.evictPages(run.directory());
    long startMicros = ProcessUsage.measureTrees(stores).cpuMicros();
    long storeStartMicros = ProcessUsage.measureProcesses(stores).cpuMicros();
    long startNanos = System.nanoTime();
    long replayedCount =
        ClusterAudit.replayAllStreams(run.client(), run.violations()).getRecordCount();
    long elapsedNanos = System.nanoTime() - startNanos;
    long storeMicros = ProcessUsage.measureProcesses(stores).cpuMicros() - storeStartMicros;
    long cpuMicros = Math.max(1, ProcessUsage.measureTrees(stores).cpuMicros() - startMicros);
    long expectedCount = (long) streamCount * eventCount;
    if (replayedCount != expectedCount) {
      run.violations()
          .addViolation(
              Violations.Kind.LOST,
              "Expected a replay of %d events, found %d".formatted(expectedCount, replayedCount));
    }
    Round round =
        new Round(
            replayedCount * 1_000_000 / cpuMicros,
            Math.round(replayedCount * 1e9 / elapsedNanos),
            (double) storeMicros / cpuMicros);
    LOG.info("{}", round);
    return round;
  }
}
