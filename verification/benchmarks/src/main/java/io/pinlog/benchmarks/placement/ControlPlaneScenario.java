package io.pinlog.benchmarks.placement;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench control-plane}. */
@Command(
    name = "control-plane",
    description = "Formation, idle cost and the loss of a zone, with many small local nodes.")
public final class ControlPlaneScenario extends Scenario {
  private static final int ZONE_COUNT = 3;
  private static final int STREAMS_PER_NODE = 30;
  private static final int STEPS_PER_SECOND = 200;

  @Option(names = "--idle-seconds", description = "The idle time before, and of, the measurement.")
  private int idleSeconds = 20;

  @Option(names = "--in-process-worker", description = "Saves one JVM per node.")
  private boolean inProcessWorker;

  private long startNanos;

  public ControlPlaneScenario() {
    super("128m");
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setZoneCount(ZONE_COUNT).setSeedCount(ZONE_COUNT).setSmallJvms(true);
    if (inProcessWorker) {
      options.addNodeArguments("--in-process-worker");
    }
    startNanos = System.nanoTime();
  }

  @Override
  protected long runScenario(ScenarioRun run) {
    LocalCluster cluster = run.requireLocalCluster();
    run.putResult("nodeCount", cluster.getNodes().size());
    run.putResult("formationSeconds", (System.nanoTime() - startNanos) / 1e9);
    LOG.info("Formed: {}", run.results());
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(STREAMS_PER_NODE * cluster.getNodes().size())) {
      load.preloadStreams(_ -> 1);
      measureIdleCost(run, cluster.getNodes());
      measureMapChange(run);
      LOG.info("Idle: {}", run.results());
      load.startOpenLoop(STEPS_PER_SECOND);
      measureZoneLoss(run, cluster, load);
      return load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }

  private void measureIdleCost(ScenarioRun run, List<LocalNode> nodes) {
    List<List<ProcessHandle>> processes = nodes.stream().map(LocalNode::listProcesses).toList();
    sleepFor(Duration.ofSeconds(idleSeconds));
    List<ProcessUsage> before = processes.stream().map(ProcessUsage::measureProcesses).toList();
    sleepFor(Duration.ofSeconds(idleSeconds));
    List<ProcessUsage> after = processes.stream().map(ProcessUsage::measureProcesses).toList();
    DoubleSummaryStatistics cpuPercents =
        IntStream.range(0, nodes.size())
            .mapToDouble(
                i -> (after.get(i).cpuMicros() - before.get(i).cpuMicros()) / 1e4 / idleSeconds)
            .summaryStatistics();
    run.putResult("meanIdleCpuPercent", cpuPercents.getAverage());
    run.putResult("maxIdleCpuPercent", cpuPercents.getMax());
    run.putResult(
        "meanRssBytes", after.stream().mapToLong(ProcessUsage::rssBytes).sum() / nodes.size());
  }

  /** The time of a change includes the status requests that observe it. */
  private static void measureMapChange(ScenarioRun run) {
    ClusterClient client = new ClusterClient(run.client());
    long statusNanos = System.nanoTime();
    await(client.getStatus());
    long changeNanos = System.nanoTime();
    run.putResult("statusMs", (changeNanos - statusNanos) / 1e6);
    await(client.changeSettings(PlacementSettings.newBuilder().setRepairDelaySeconds(10).build()));
    run.requireLocalCluster().waitUntilHealthy();
    run.putResult("mapChangeMs", (System.nanoTime() - changeNanos) / 1e6);
  }

  /** The zone has the metadata leader, and stays down for longer than the repair delay. */
  private static void measureZoneLoss(ScenarioRun run, LocalCluster cluster, LoadGenerator load) {
    ClusterClient client = new ClusterClient(run.client());
    long mapVersion = await(client.getClusterMap()).getVersion();
    List<LocalNode> zone =
        IntStream.range(0, cluster.getNodes().size())
            .filter(index -> index % ZONE_COUNT == 0)
            .mapToObj(cluster::getNode)
            .toList();
    sleepFor(Duration.ofSeconds(5));
    LoadGenerator.Measurement measurement = load.startMeasurement();
    zone.parallelStream().forEach(LocalNode::kill);
    sleepFor(Duration.ofSeconds(20));
    load.stopLoad();
    run.putResult("zoneLossMaxMs", measurement.finish().maxMs());
    long restartNanos = System.nanoTime();
    zone.forEach(LocalNode::start);
    cluster.waitUntilHealthy();
    run.putResult("zoneRecoverySeconds", (System.nanoTime() - restartNanos) / 1e9);
    run.putResult(
        "zoneLossMapChangeCount", await(client.getClusterMap()).getVersion() - mapVersion);
  }
}
