package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.client.StoreClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import picocli.CommandLine.Command;

/**
 * {@code scripts/bench capacity}. The machine's page cache could hold all the data, so the scenario
 * evicts the nodes' files from it with posix_fadvise: every second during the second throughput
 * trial, and before each later measurement. A node's memory is then its resident set.
 */
@Command(
    name = "capacity",
    description =
        "More data than a node's memory: throughput, restart, cold reads and subscription catch-up.")
public final class CapacityScenario extends PinnedScenario {
  private static final double DISK_SHARE = 0.16;
  private static final int REFERENCE_DIVISOR = 10;
  private static final int COLD_READ_COUNT = 9;
  private static final int WARM_UP_READ_COUNT = 45;

  /** The long streams grow in this many steps between the other writes, to 4 MB of payloads. */
  private static final int SLICE_COUNT = 64;

  private static final int RECORDS_PER_SLICE =
      Math.ceilDiv(4_000_000, AppendWorkload.PAYLOAD_BYTES * SLICE_COUNT);
  private static final Duration EVICTION_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(5);

  public CapacityScenario() {
    streamCount = 10_000_000;
  }

  @Override
  protected long runScenario(ScenarioRun run) {
    LocalCluster cluster = run.localCluster();
    if (cluster == null) {
      throw new IllegalArgumentException(
          "Expected no --address: the scenario restarts a local node");
    }
    try (Target target = Target.createForAppends(run, run.client(), streamCount);
        Target longStreams = Target.createForSteps(run, run.client(), "", 2 * COLD_READ_COUNT)) {
      int referenceCount = streamCount / REFERENCE_DIVISOR;
      target.load().setActiveStreamCount(referenceCount);
      target.load().preloadStreams(0, referenceCount, _ -> 1);
      runWarmUp(target);
      Trial reference =
          runClosedLoop(referenceCount + " streams", target, getTrialDuration(), DISK_SHARE);
      run.putResult("referenceAppendsPerSecond", reference.getRatePerSecond());

      int sliceSize = Math.ceilDiv(streamCount - referenceCount, SLICE_COUNT);
      for (int slice = 0; slice < SLICE_COUNT; slice++) {
        int startIndex = referenceCount + slice * sliceSize;
        target
            .load()
            .preloadStreams(startIndex, Math.min(streamCount, startIndex + sliceSize), _ -> 1);
        longStreams.load().preloadStreams(_ -> RECORDS_PER_SLICE);
      }
      target.load().setActiveStreamCount(streamCount);
      Trial peak = profileTrial(target, () -> runWithoutPageCache(target, cluster));
      run.putResult("appendsPerSecond", peak.getRatePerSecond());
      run.putResult(
          "appendRateRatio", (double) peak.getRatePerSecond() / reference.getRatePerSecond());
      peak.putResults(run.results(), "peak");
      LocalNode node = cluster.getNode(0);
      run.putResult("nodeDataBytes", DataFiles.sumFileSizes(node.getDataDirectory()));
      run.putResult("nodeRssBytes", ProcessUsage.measureProcesses(node.listProcesses()).rssBytes());

      measureRestart(run, node);
      cluster.waitUntilHealthy();
      Backlog.drainBacklog(run.listStoreProcesses());
      double[] readMs =
          profileTrial("history-", run.listStoreProcesses(), () -> measureColdReads(run, cluster));
      run.putResult("coldReadP50Ms", readMs[COLD_READ_COUNT / 2]);
      run.putResult("coldReadMaxMs", readMs[COLD_READ_COUNT - 1]);
      run.putResult(
          "subscriptionEventsPerSecond",
          profileTrial(
              "catch-up-", run.listStoreProcesses(), () -> measureCatchUpRate(cluster, target)));
      LOG.info("{}", run.results());
      return target.auditRecords()
          + longStreams.load().auditHistories(new StoreHistoryReader(run.client()));
    }
  }

  private Trial runWithoutPageCache(Target target, LocalCluster cluster) {
    DataFiles.evictPages(cluster.getDirectory());
    CompletableFuture<Trial> trial =
        CompletableFuture.supplyAsync(
            () -> runClosedLoop(streamCount + " streams", target, getTrialDuration(), DISK_SHARE),
            Thread.ofPlatform()::start);
    while (!Polling.waitUntil(trial::isDone, EVICTION_INTERVAL)) {
      DataFiles.evictPages(cluster.getDirectory());
    }
    return trial.join();
  }

  /** Kills the node just after the load, so that it has a log to replay. */
  private static void measureRestart(ScenarioRun run, LocalNode node) {
    node.kill();
    DataFiles.evictPages(node.getDataDirectory());
    long startNanos = System.nanoTime();
    node.start();
    if (!Polling.waitUntil(node::isReady, RESTART_TIMEOUT)) {
      throw new IllegalStateException(
          "Node %s is not ready after %s".formatted(node.getAddress(), RESTART_TIMEOUT));
    }
    run.putResult("restartSeconds", (System.nanoTime() - startNanos) / 1e9);
  }

  /** Returns the durations in milliseconds, in ascending order. */
  private static double[] measureColdReads(ScenarioRun run, LocalCluster cluster) {
    // Reading other streams compiles the read path, so that only the data is cold.
    double[] cachedReadMs = new double[WARM_UP_READ_COUNT];
    Arrays.setAll(
        cachedReadMs, index -> measureReadMs(run, COLD_READ_COUNT + index % COLD_READ_COUNT));
    Arrays.sort(cachedReadMs);
    run.putResult("cachedReadP50Ms", cachedReadMs[WARM_UP_READ_COUNT / 2]);
    double[] readMs = new double[COLD_READ_COUNT];
    for (int index = 0; index < COLD_READ_COUNT; index++) {
      DataFiles.evictPages(cluster.getDirectory());
      readMs[index] = measureReadMs(run, index);
    }
    Arrays.sort(readMs);
    return readMs;
  }

  private static double measureReadMs(ScenarioRun run, int streamIndex) {
    String streamId = "counter/" + run.keyPrefix() + "-" + streamIndex;
    long expectedCount = (long) SLICE_COUNT * RECORDS_PER_SLICE;
    long startNanos = System.nanoTime();
    long recordCount = new StoreClient(run.client()).scanRecords(streamId, 0).count();
    if (recordCount != expectedCount) {
      run.violations()
          .addViolation(
              Violations.Kind.LOST,
              "Stream %s: expected %d records, found %d"
                  .formatted(streamId, expectedCount, recordCount));
    }
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** Only counts the records. The audit repeats the scan and checks them. */
  private static long measureCatchUpRate(LocalCluster cluster, Target target) {
    DataFiles.evictPages(cluster.getDirectory());
    LongAdder eventCount = new LongAdder();
    long startNanos = System.nanoTime();
    target.scanner().scanChanges(page -> eventCount.add(page.size()));
    return Math.round(eventCount.sum() * 1e9 / (System.nanoTime() - startNanos));
  }
}
