package io.pinlog.benchmarks.upgrade;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.FeatureLevels;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.testsupport.faults.FaultInjector;
import io.pinlog.testsupport.faults.FaultKind;
import io.pinlog.testsupport.faults.NextBuild;
import io.pinlog.testsupport.faults.ProxyNetwork;
import io.pinlog.testsupport.faults.RollingUpgrade;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code scripts/bench upgrade}. */
@Command(
    name = "upgrade",
    description =
        "Step latency through a rolling upgrade of Pinlog, its rollback, and an upgrade with faults.",
    subcommands = {
      ShardCommand.class,
      MergeCommand.class,
      TraceCommand.class,
      LegacySourceCommand.class,
      NextBuildCommand.class
    })
public final class UpgradeScenario extends Scenario {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(10);
  private static final List<FaultKind> FAULT_KINDS =
      List.of(FaultKind.PAUSE_NODE, FaultKind.PARTITION_PEERS, FaultKind.PAUSE_WORKER);

  private final ProxyNetwork network = new ProxyNetwork();
  private final Map<String, LatencySummary> phases = new LinkedHashMap<>();

  @Mixin private UpgradeLoad.Options loadOptions = new UpgradeLoad.Options();

  @Option(names = "--faults", description = "Pauses and partitions of 10 s in the last upgrade.")
  private int faultCount = 3;

  @Option(names = "--steady-seconds", description = "The length of each phase without restarts.")
  private int steadySeconds = 10;

  @Option(
      names = "--seconds",
      description = "With --address: how long to wait for others' restarts.")
  private int externalSeconds = 120;

  @Option(
      names = "--from",
      paramLabel = "DIRECTORY",
      description = "An unpacked earlier release, to upgrade from it to this build.")
  private @Nullable Path previousBuild;

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setBuildDirectory(previousBuild);
    if (faultCount > 0) {
      options.setAdvertisedAddressMapper(network::addProxy);
    }
  }

  @Override
  protected void configureClient(PinlogClient.Builder builder) {
    builder.setRequestTimeout(UpgradeLoad.REQUEST_TIMEOUT);
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    try (network) {
      PinlogClient client = run.client();
      await(new DeployClient(client).deployRelease(getReleaseJar("counter-v1")));
      long initialStaleCount = ClusterAudit.countStaleAppends(client);
      run.putResult("nodeCount", await(client.getClusterMap()).getNodesCount());
      LOG.info("Creating {} workflows", loadOptions.streamCount);
      UpgradeLoad load =
          new UpgradeLoad(
              client,
              client,
              run.keyPrefix(),
              loadOptions.streamCount,
              loadOptions,
              run.seed(),
              run.violations());
      LoadGenerator.Measurement measurement = runPhases(run, load.getGenerator());
      run.putResult("staleProbeCount", load.stopLoad());
      LatencySummary summary = measurement.finish();
      run.putResult(
          "staleAppendsRefused", ClusterAudit.countStaleAppends(client) - initialStaleCount);
      run.putResult("stepsPerSecond", summary.getRatePerSecond());
      run.putResult("p99Ms", summary.p99Ms());
      run.putResult("maxMs", summary.maxMs());
      run.putResult("phases", phases);
      LOG.info("Auditing");
      ClusterAudit.replayAllStreams(client, run.violations());
      return load.auditHistories();
    }
  }

  /** Returns the running measurement of all phases after the warm-up. */
  private LoadGenerator.Measurement runPhases(ScenarioRun run, LoadGenerator generator)
      throws IOException {
    LocalCluster cluster = run.localCluster();
    Path nextBuild =
        cluster == null || previousBuild != null ? null : NextBuild.compileBuild(run.directory());
    Runnable steadyLoad = () -> sleepFor(Duration.ofSeconds(steadySeconds));
    generator.startOpenLoop(loadOptions.rate);
    steadyLoad.run();
    LoadGenerator.Measurement measurement = generator.startMeasurement();
    runPhase("baseline", generator, steadyLoad);
    if (cluster == null) {
      LOG.info("Ready for restarts and faults during the next {} s", externalSeconds);
      runPhase("external", generator, () -> sleepFor(Duration.ofSeconds(externalSeconds)));
      return measurement;
    }
    runPhase("upgrade", generator, () -> restartCluster(cluster, nextBuild));
    runPhase("rollback", generator, () -> restartCluster(cluster, previousBuild));
    runPhase(
        "upgradeWithFaults", generator, () -> upgradeWithFaults(cluster, nextBuild, run.seed()));
    runPhase(
        "finalized",
        generator,
        () -> {
          run.putResult(
              "featureLevel",
              FeatureLevels.getActiveLevel(
                  await(new ClusterClient(run.client()).finalizeUpgrade())));
          steadyLoad.run();
        });
    return measurement;
  }

  /** Includes the return of the leaderships to the last node. */
  private static void restartCluster(LocalCluster cluster, @Nullable Path buildDirectory) {
    RollingUpgrade.restartNodes(cluster.getNodes(), buildDirectory);
    cluster.waitUntilHealthy();
  }

  /** Spreads the faults over the restarts, so that they hit a cluster of mixed builds. */
  private void upgradeWithFaults(LocalCluster cluster, @Nullable Path nextBuild, long seed) {
    List<LocalNode> nodes = cluster.getNodes();
    try (FaultInjector injector = new FaultInjector(cluster, network, seed)) {
      int faultIndex = 0;
      for (int nodeIndex = 0; nodeIndex < nodes.size(); nodeIndex++) {
        RollingUpgrade.restartNodes(List.of(nodes.get(nodeIndex)), nextBuild);
        for (; faultIndex < faultCount * (nodeIndex + 1) / nodes.size(); faultIndex++) {
          injector.injectFault(FAULT_KINDS.get(faultIndex % FAULT_KINDS.size()), FAULT_DURATION);
        }
      }
    }
    cluster.waitUntilHealthy();
  }

  private void runPhase(String name, LoadGenerator generator, Runnable phase) {
    LoadGenerator.Measurement measurement = generator.startMeasurement();
    phase.run();
    phases.put(name, measurement.finish());
    LOG.info("Phase {}: {}", name, phases.get(name));
  }
}
