package io.pinlog.benchmarks.faults;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.throughput.MixApplication;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.SubscriptionScanner;
import io.pinlog.testsupport.faults.FaultInjector;
import io.pinlog.testsupport.faults.FaultKind;
import io.pinlog.testsupport.faults.ProxyNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench failover}. Latency counts from the intended send time. */
@Command(
    name = "failover",
    description =
        "Elections and the worst step latency when a node fails, at a share of the peak load.")
public final class FailoverScenario extends NodeFaultScenario {
  private static final int PEAK_IN_FLIGHT_COUNT = 8_192;

  /** The load continues during a stall of this length, as that of independent users would. */
  private static final int MAX_BACKLOG_SECONDS = 4;

  /** Leaves the time for the other nodes to take over, and to compile what that needs. */
  private static final Duration TAKEOVER_DURATION = Duration.ofSeconds(5);

  @Option(names = "--streams")
  private int streamCount = 100_000;

  @Option(names = "--mix", description = "The load of `steps --mix`, instead of counters.")
  private boolean mix;

  @Option(
      names = "--releases",
      description =
          "With --mix: the releases, of 400 KB each, that have open workflows. Above 1, a worker's heap is 1g by default.")
  private int releaseCount = 1;

  @Option(
      names = "--survivor-seconds",
      description = "At the end, measures the peak rate without one local node for this long.")
  private int survivorSeconds = 10;

  @Option(
      names = "--peak-seconds",
      description = "The duration of the warm-up, and then of the measurement of the peak rate.")
  private int peakSeconds = 30;

  @Option(names = "--load-percent", description = "The share of the peak rate.")
  private int loadPercent = 70;

  @Option(
      names = "--fault-free-seconds",
      description = "Load before the first fault, for which electionCount is reported.")
  private int faultFreeSeconds = 10;

  @Option(names = "--kinds", split = ",", description = "The faults, in order.")
  private List<FaultKind> kinds = List.of(FaultKind.PAUSE_NODE, FaultKind.KILL_NODE);

  @Option(
      names = "--seconds",
      description =
          "Load after the leaders have returned from each fault. With --address: how long to wait for others' faults.")
  private int settlingSeconds = 5;

  private record Failover(String fault, long maxMs) {}

  public FailoverScenario() {
    super(/* defaultCoreCount= */ 2);
  }

  @Override
  protected long executeRuns(Map<String, Object> results) throws Exception {
    if (releaseCount < 1 || (releaseCount > 1 && !mix)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected --releases of 1, or above 1 with --mix, found " + releaseCount);
    }
    if (releaseCount > 1 && workerHeapSize == null) {
      workerHeapSize = "1g";
    }
    return super.executeRuns(results);
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    if (mix) {
      MixApplication application = new MixApplication(run, run.client(), streamCount, releaseCount);
      return measureAndAudit(run, application.getLoad(), application::auditRecords);
    }
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    LoadGenerator load = run.createCounterLoad(streamCount);
    load.preloadStreams(_ -> 1);
    return measureAndAudit(
        run,
        load,
        () ->
            load.auditChanges(
                new SubscriptionScanner(run.client(), "counter/" + run.keyPrefix() + "-")));
  }

  private long measureAndAudit(ScenarioRun run, LoadGenerator load, LongSupplier audit) {
    try (load) {
      try (ScheduledExecutorService _ = startProgressLog(load)) {
        startShareOfPeak(run, load);
        FaultsScenario.measureFaultFreeLoad(run, load, faultFreeSeconds);
        List<Failover> failovers = measureFailovers(run, load);
        run.putResult("failovers", failovers);
        FaultsScenario.reportMaxFailover(
            run, failovers.stream().mapToLong(Failover::maxMs).max().orElseThrow());
        measureSurvivors(run, load);
      }
      long acknowledgedCount = audit.getAsLong();
      ClusterAudit.replayAllStreams(run.client(), run.violations());
      return acknowledgedCount;
    }
  }

  /** Above this rate, the backlog of a failure grows for as long as the node is down. */
  private void measureSurvivors(ScenarioRun run, LoadGenerator load) {
    LocalCluster cluster = run.localCluster();
    if (cluster == null || survivorSeconds == 0) {
      return;
    }
    LocalNode node = cluster.getNodes().getLast();
    node.kill();
    load.startClosedLoop(PEAK_IN_FLIGHT_COUNT);
    sleepFor(TAKEOVER_DURATION);
    LoadGenerator.Measurement measurement = load.startMeasurement();
    sleepFor(Duration.ofSeconds(survivorSeconds));
    run.putResult("survivorStepsPerSecond", measurement.finish().getRatePerSecond());
    load.stopLoad();
    node.start();
    cluster.waitUntilHealthy();
  }

  private void startShareOfPeak(ScenarioRun run, LoadGenerator load) {
    load.startClosedLoop(PEAK_IN_FLIGHT_COUNT);
    sleepFor(Duration.ofSeconds(peakSeconds));
    LoadGenerator.Measurement measurement = load.startMeasurement();
    sleepFor(Duration.ofSeconds(peakSeconds));
    LatencySummary peak = measurement.finish();
    LOG.info("Peak: {}", peak);
    run.putResult("peakStepsPerSecond", peak.getRatePerSecond());
    int rate = (int) (peak.getRatePerSecond() * loadPercent / 100);
    load.setMaxInFlightCount(Math.max(PEAK_IN_FLIGHT_COUNT, rate * MAX_BACKLOG_SECONDS));
    load.startOpenLoop(rate);
  }

  private List<Failover> measureFailovers(ScenarioRun run, LoadGenerator load) {
    LocalCluster cluster = run.localCluster();
    if (cluster == null) {
      LOG.info("Ready for faults during the next {} s", settlingSeconds);
      return List.of(measureFailover("EXTERNAL", load, () -> {}, true));
    }
    List<Failover> failovers = new ArrayList<>();
    try (ProxyNetwork network = new ProxyNetwork();
        FaultInjector injector = new FaultInjector(cluster, network, run.seed())) {
      for (FaultKind kind : kinds) {
        Runnable fault =
            () -> {
              injector.injectFault(kind);
              cluster.waitUntilHealthy();
            };
        failovers.add(
            measureFailover(kind.name(), load, fault, failovers.size() == kinds.size() - 1));
      }
    }
    return failovers;
  }

  private Failover measureFailover(
      String name, LoadGenerator load, Runnable fault, boolean isLast) {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    fault.run();
    sleepFor(Duration.ofSeconds(settlingSeconds));
    if (isLast) {
      // A write counts only once it is answered.
      load.stopLoad();
    }
    return new Failover(name, Math.round(measurement.finish().maxMs()));
  }
}
