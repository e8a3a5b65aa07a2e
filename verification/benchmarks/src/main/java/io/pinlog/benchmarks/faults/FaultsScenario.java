package io.pinlog.benchmarks.faults;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.v1.GroupStatus;
import io.pinlog.benchmarks.imports.ImportFaults;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.Addresses;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testsupport.faults.FaultInjector;
import io.pinlog.testsupport.faults.FaultKind;
import io.pinlog.testsupport.faults.FaultRecord;
import io.pinlog.testsupport.faults.ProxyNetwork;
import io.pinlog.testsupport.faults.StallMonitor;
import io.pinlog.testsupport.faults.WriteDelay;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** {@code scripts/bench faults}. */
@Command(
    name = "faults",
    description = "Failover time under random faults, with deploys and rollbacks.",
    defaultValueProvider = FaultsScenario.Defaults.class)
public final class FaultsScenario extends Scenario {
  /** Longer than any fault and its recovery, so a request that still fails is a violation. */
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(150);

  private final ProxyNetwork network = new ProxyNetwork();

  @Option(names = "--streams")
  private int streamCount = 10_000;

  @Option(names = "--rate", description = "Steps per second.")
  private int rate = 1_000;

  @Option(names = "--faults", description = "The fault count. None is injected with --address.")
  private int faultCount = 20;

  /** A longer default would give the recorded seeds other schedules. */
  @Option(names = "--kinds", split = ",", description = "The fault kinds.")
  private List<FaultKind> kinds =
      List.copyOf(EnumSet.range(FaultKind.KILL_NODE, FaultKind.LATENT_CORRUPTION));

  @Option(names = "--warm-up-seconds", description = "Load before --fault-free-seconds.")
  private int warmUpSeconds = 5;

  @Option(
      names = "--fault-free-seconds",
      description = "Load before the first fault, for which electionCount is reported.")
  private int faultFreeSeconds = 5;

  @Option(names = "--seconds", description = "With --address: how long to wait for others' faults.")
  private int externalFaultSeconds = 120;

  @Option(
      names = "--small-jvms",
      description =
          "Runs the nodes without C2, unlike `pinlog node`. For nodes that share few cores.")
  private boolean smallJvms;

  @Option(names = "--no-deploys", description = "Omits the takeovers and rollbacks.")
  private boolean omitsDeploys;

  @Option(
      names = "--no-import",
      description =
          "Omits the import and its faults, which run if PostgreSQL is installed and the nodes are local.")
  private boolean omitsImport;

  /** With five nodes, some partitions keep a quorum while the metadata group has none. */
  static final class Defaults implements IDefaultValueProvider {
    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option && option.longestName().equals("--nodes")
          ? "5"
          : null;
    }
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) throws IOException {
    options.setSmallJvms(smallJvms);
    if (faultCount > 0) {
      FaultInjector.prepareCluster(options, network, kinds);
    }
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    try (network;
        PinlogClient client =
            PinlogClient.newBuilder(run.addresses()).setRequestTimeout(REQUEST_TIMEOUT).build()) {
      run.putResult("smallJvms", smallJvms);
      await(new DeployClient(client).deployRelease(Examples.getReleaseJar("counter-v1")));
      long initialStaleCount = ClusterAudit.countStaleAppends(client);
      TimedWorkload workload =
          new TimedWorkload(new CounterWorkload(client, run.keyPrefix(), streamCount, run.seed()));
      try (LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations())) {
        LOG.info("Seed {}: creating {} workflows", run.seed(), streamCount);
        load.preloadStreams(_ -> 1);
        long importedCount;
        try (StallMonitor stalls = new StallMonitor(run.directory())) {
          workload.startTiming();
          load.startOpenLoop(rate);
          measureWarmUp(run, load);
          measureFaultFreeLoad(run, load, faultFreeSeconds);
          List<WriteDelay> faultFreeDelays = workload.getDelays();
          logLongestDelay(faultFreeDelays, List.of(), stalls);
          try (ImportFaults legacyImport =
              omitsImport || !LocalPostgres.isInstalled() || !areLoopbackAddresses(run.addresses())
                  ? null
                  : new ImportFaults(run.withClient(client))) {
            List<FaultRecord> faults = runFaults(run, client);
            load.stopLoad();
            List<WriteDelay> delays = workload.getDelays();
            reportFailovers(
                run, delays.subList(faultFreeDelays.size(), delays.size()), faults, stalls);
            importedCount = legacyImport == null ? 0 : legacyImport.awaitImportedCount();
          } finally {
            WriteDelay.writeCsv(workload.getDelays(), run.directory().resolve("delays.csv"));
          }
        }
        LOG.info("Auditing");
        run.putResult(
            "staleAppendsRefused", ClusterAudit.countStaleAppends(client) - initialStaleCount);
        ClusterAudit.replayAllStreams(client, run.violations());
        return importedCount + load.auditHistories(new StoreHistoryReader(client));
      }
    }
  }

  /** A cutover waits until every node reaches the source, which listens on loopback only. */
  static boolean areLoopbackAddresses(String addresses) throws IOException {
    for (String address : Addresses.splitAddresses(addresses)) {
      if (!InetAddress.getAllByName(Addresses.parseAddress(address).getHost())[0]
          .isLoopbackAddress()) {
        return false;
      }
    }
    return true;
  }

  static void reportMaxFailover(ScenarioRun run, long maxFailoverMs) {
    run.putResult("maxFailoverMs", maxFailoverMs);
    run.checkStepLimit("Failover", (double) maxFailoverMs);
  }

  private void measureWarmUp(ScenarioRun run, LoadGenerator load) {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    sleepFor(Duration.ofSeconds(warmUpSeconds));
    double maxMs = measurement.finish().maxMs();
    run.putResult("warmUpMaxMs", maxMs);
    run.checkStepLimit("Warm-up", maxMs);
  }

  static void measureFaultFreeLoad(ScenarioRun run, LoadGenerator load, int faultFreeSeconds) {
    long initialTermSum = sumTerms(run.client());
    LoadGenerator.Measurement measurement = load.startMeasurement();
    sleepFor(Duration.ofSeconds(faultFreeSeconds));
    LatencySummary summary = measurement.finish();
    LOG.info("Without faults: {}", summary);
    run.putResult("faultFreeStepsPerSecond", summary.getRatePerSecond());
    run.putResult("faultFreeMaxMs", summary.maxMs());
    run.checkStepLimit("Without faults", summary.maxMs());
    run.putResult("electionCount", sumTerms(run.client()) - initialTermSum);
  }

  private List<FaultRecord> runFaults(ScenarioRun run, PinlogClient client) throws IOException {
    try (OwnershipChanges changes = new OwnershipChanges(client, run)) {
      changes.startStaleWriter();
      if (!omitsDeploys) {
        changes.startRollouts();
      }
      LocalCluster cluster = run.localCluster();
      if (cluster == null) {
        LOG.info("Ready for faults during the next {} s", externalFaultSeconds);
        sleepFor(Duration.ofSeconds(externalFaultSeconds));
        return List.of();
      }
      try (FaultInjector injector = new FaultInjector(cluster, network, run.seed())) {
        try {
          injector.injectFaults(kinds, faultCount);
        } finally {
          FaultRecord.writeCsv(injector.getFaults(), run.directory().resolve("faults.csv"));
        }
        return injector.getFaults();
      } catch (IllegalStateException e) {
        // The cluster did not recover, so pending requests would only wait for their timeout.
        client.close();
        throw e;
      }
    }
  }

  private static void reportFailovers(
      ScenarioRun run, List<WriteDelay> delays, List<FaultRecord> faults, StallMonitor stalls) {
    Map<String, Long> maxMsByKind = new TreeMap<>();
    WriteDelay.findLongestByKind(delays, faults)
        .forEach((kind, delay) -> maxMsByKind.put(kind, delay.getDurationMs()));
    delays.stream()
        .flatMap(delay -> delay.excludeQuorumLoss(faults).stream())
        .collect(
            Collectors.groupingBy(
                delay -> delay.findPrecedingFault(faults).map(faults::indexOf).orElse(-1),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .forEach(faultDelays -> logLongestDelay(faultDelays, faults, stalls));
    run.putResult("faultCount", faults.size());
    reportMaxFailover(
        run, maxMsByKind.values().stream().reduce(TimedWorkload.MIN_DELAY_MS, Math::max));
    run.putResult("maxFailoverMsByKind", maxMsByKind);
    run.putResult(
        "maxOutageMs",
        delays.stream()
            .map(WriteDelay::getDurationMs)
            .reduce(TimedWorkload.MIN_DELAY_MS, Math::max));
    run.putResult("maxSchedulingStallMs", stalls.getMaxSchedulingStallMs());
    run.putResult("maxFsyncStallMs", stalls.getMaxFsyncStallMs());
  }

  private static void logLongestDelay(
      List<WriteDelay> delays, List<FaultRecord> faults, StallMonitor stalls) {
    delays.stream()
        .max(Comparator.comparingLong(WriteDelay::getDurationMs))
        .ifPresent(
            delay ->
                LOG.info(
                    "{}; {}",
                    delay.describeDelay(faults),
                    stalls.describeStalls(delay.startNanos(), delay.endNanos())));
  }

  /** Every election, including a leadership transfer, raises its group's term. */
  private static long sumTerms(PinlogClient client) {
    return await(new ClusterClient(client).getStatus()).getGroupsList().stream()
        .mapToLong(GroupStatus::getTerm)
        .sum();
  }
}
