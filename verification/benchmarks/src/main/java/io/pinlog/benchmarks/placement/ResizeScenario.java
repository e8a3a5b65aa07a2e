package io.pinlog.benchmarks.placement;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench resize}. */
@Command(name = "resize", description = "Step latency while a local cluster grows and shrinks.")
public final class ResizeScenario extends Scenario {
  private static final int ZONE_COUNT = 3;
  private static final Duration REMOVAL_TIMEOUT = Duration.ofMinutes(30);

  @Option(names = "--max-nodes", description = "The size to which the cluster grows.")
  private int maxNodeCount = 24;

  @Option(
      names = "--final-nodes",
      description = "The size to which it then shrinks. The oldest nodes leave.")
  private int finalNodeCount = 6;

  @Option(names = "--streams")
  private int streamCount = 20_000;

  @Option(names = "--records", description = "The initial records of each stream.")
  private int recordCount = 5;

  @Option(names = "--rate", description = "Steps per second.")
  private int rate = 1_000;

  @Option(
      names = "--start-interval-ms",
      description = "Separates the starts of the new nodes, which share this machine.")
  private int startIntervalMs = 1_000;

  public ResizeScenario() {
    super("512m");
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setZoneCount(ZONE_COUNT).setSmallJvms(true);
  }

  @Override
  protected long runScenario(ScenarioRun run) {
    LocalCluster cluster = run.requireLocalCluster();
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(streamCount)) {
      load.preloadStreams(_ -> recordCount);
      load.startOpenLoop(rate);
      measurePhase(run, load, "steady", () -> sleepFor(Duration.ofSeconds(5)));
      LoadGenerator.Measurement measurement = load.startMeasurement();
      measurePhase(run, load, "grow", () -> addNodes(cluster));
      measurePhase(run, load, "shrink", () -> removeNodes(cluster));
      load.stopLoad();
      LatencySummary summary = measurement.finish();
      run.putResult("p99Ms", summary.p99Ms());
      run.putResult("maxMs", summary.maxMs());
      run.putResult(
          "partitionCount", await(new ClusterClient(run.client()).listPartitions()).size());
      ClusterAudit.replayAllStreams(run.client(), run.violations());
      return load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }

  private static void measurePhase(
      ScenarioRun run, LoadGenerator load, String name, Runnable phase) {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    phase.run();
    LatencySummary summary = measurement.finish();
    LOG.info("Phase {} took {} s: {}", name, Math.round(summary.seconds()), summary);
    run.putResult(name + "Seconds", summary.seconds());
    run.putResult(name + "P99Ms", summary.p99Ms());
    run.putResult(name + "MaxMs", summary.maxMs());
  }

  private void addNodes(LocalCluster cluster) {
    for (int index = cluster.getNodes().size(); index < maxNodeCount; index++) {
      cluster.addNode(cluster.getNode(index % ZONE_COUNT));
      sleepFor(Duration.ofMillis(startIntervalMs));
    }
    cluster.waitForNodeCount(cluster.getNodes().size());
  }

  private void removeNodes(LocalCluster cluster) {
    List<LocalNode> nodes = cluster.getNodes().reversed().stream().skip(finalNodeCount).toList();
    if (!nodes.isEmpty()) {
      String addresses = nodes.stream().map(LocalNode::getAddress).collect(Collectors.joining(","));
      try (CliProcess removal =
          new CliProcess(
              cluster.getDirectory(),
              Map.of("PINLOG_ADDRESS", cluster.getAddresses()),
              "cluster",
              "remove",
              addresses)) {
        removal.awaitResult(REMOVAL_TIMEOUT).requireSuccess();
      }
      nodes.parallelStream().forEach(LocalNode::stop);
      cluster.waitForNodeCount(finalNodeCount);
    }
  }
}
