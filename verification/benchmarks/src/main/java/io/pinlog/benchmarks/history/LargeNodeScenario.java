package io.pinlog.benchmarks.history;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.CpuAffinity;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.TemporaryDirectory;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench large-node}. docs/sizing.md has its results. */
@Command(
    name = "large-node",
    description = "Step latency and memory of one node that holds very many small records.")
public final class LargeNodeScenario extends Scenario {
  private static final int PARTITION_COUNT = 8;
  private static final int WORKFLOW_COUNT = 20_000;
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  @Option(names = "--records", description = "Each takes up to 50 bytes of disk.")
  private long recordCount = 500_000_000;

  @Option(names = "--streams", description = "The streams of those records.")
  private int streamCount = 62_500;

  @Option(names = "--rate", description = "Steps per second.")
  private int rate = 3_000;

  @Option(names = "--seconds")
  private int trialSeconds = 60;

  @Option(names = "--warm-up-seconds")
  private int warmUpSeconds = 60;

  @Option(names = "--node-cores", description = "The node's cores during the steps.")
  private int nodeCoreCount = 1;

  @Option(names = "--cluster-dir", description = "Keep the node here, for later runs to reuse.")
  private @Nullable Path clusterDirectory;

  @Option(names = "--store-java-option", description = "A JVM option of the store. Repeatable.")
  private List<String> storeJavaOptions = new ArrayList<>();

  private final LongAccumulator maxRssBytes = new LongAccumulator(Math::max, 0);

  public LargeNodeScenario() {
    super("1g");
  }

  @Override
  protected long executeRuns(Map<String, Object> results) throws InterruptedException, IOException {
    try (TemporaryDirectory temporary =
        new TemporaryDirectory(getParentDirectory(), "pinlog-bench-")) {
      Path directory = clusterDirectory == null ? temporary.getPath() : clusterDirectory;
      try (LocalCluster cluster = startNode(directory, List.of());
          ScheduledExecutorService _ = startMemorySamples(cluster);
          PinlogClient client = cluster.connectClient()) {
        await(new DeployClient(client).deployRelease(getReleaseJar("counter-v1")));
        new PlainHistory(client, streamCount, recordCount).writeRecords();
        cluster.getNode(0).stop();
      }
      results.put("fillRssBytes", maxRssBytes.getThenReset());
      DataFiles.evictPages(directory);
      long startNanos = System.nanoTime();
      long acknowledgedCount;
      try (LocalCluster cluster =
              startNode(directory, CpuAffinity.reserveServerCores(nodeCoreCount));
          ScheduledExecutorService _ = startMemorySamples(cluster);
          PinlogClient client = cluster.connectClient()) {
        String keyPrefix = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
        ScenarioRun run =
            new ScenarioRun(
                client,
                cluster.getAddresses(),
                cluster,
                directory,
                getSeed(),
                keyPrefix,
                getViolations(),
                results);
        run.putResult("restartSeconds", (System.nanoTime() - startNanos) / 1e9);
        acknowledgedCount = runScenario(run);
      }
      if (getViolations().getTotalCount() == 0) {
        temporary.markSucceeded();
      }
      return acknowledgedCount;
    }
  }

  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException {
    List<ProcessHandle> stores = run.listStoreProcesses();
    try (LoadGenerator load = run.createCounterLoad(WORKFLOW_COUNT)) {
      // The first step of a workflow looks up no request ID.
      load.preloadStreams(_ -> 1);
      try (PageEviction _ = new PageEviction(run.directory())) {
        load.startOpenLoop(rate);
        Thread.sleep(Duration.ofSeconds(warmUpSeconds));
        long startCpuMicros = ProcessUsage.measureTrees(stores).cpuMicros();
        long startReadBytes = ProcessUsage.sumReadBytes(stores);
        LoadGenerator.Measurement measurement = load.startMeasurement();
        Thread.sleep(Duration.ofSeconds(trialSeconds));
        LatencySummary summary = measurement.finish();
        run.putResult("stepsPerSecond", summary.getRatePerSecond());
        run.putResult("p50Ms", summary.p50Ms());
        run.putResult("p99Ms", summary.p99Ms());
        run.putResult("maxMs", summary.maxMs());
        run.putResult(
            "cpuMicrosPerStep",
            (ProcessUsage.measureTrees(stores).cpuMicros() - startCpuMicros) / summary.count());
        run.putResult(
            "readBytesPerStep",
            (ProcessUsage.sumReadBytes(stores) - startReadBytes) / summary.count());
        load.stopLoad();
      }
      run.putResult("rssBytes", maxRssBytes.get());
      run.putResult("liveHeapBytes", ProcessUsage.measureLiveHeapBytes(stores.getFirst()));
      run.putResult("diskBytes", DataFiles.sumFileSizes(run.directory()));
      LOG.info("Auditing {}", run.results());
      run.putResult(
          "recordCount",
          new PlainHistory(run.client(), streamCount, recordCount)
              .auditRecords(new SplittableRandom(run.seed()), run.violations()));
      return load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }

  private LocalCluster startNode(Path directory, List<String> commandPrefix) {
    return LocalCluster.start(
        new LocalClusterOptions(directory)
            .setNodeCount(1)
            .setPartitionCount(PARTITION_COUNT)
            .addCommandPrefix(commandPrefix.toArray(String[]::new))
            .addJavaOptions(storeJavaOptions.toArray(String[]::new))
            .addNodeArguments("--worker-heap", "1g"));
  }

  private ScheduledExecutorService startMemorySamples(LocalCluster cluster) {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    var _ =
        timer.scheduleAtFixedRate(
            () ->
                maxRssBytes.accumulate(
                    ProcessUsage.measureProcesses(cluster.getNode(0).listProcesses()).rssBytes()),
            0,
            SAMPLE_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    return timer;
  }
}
