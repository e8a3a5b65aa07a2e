package io.pinlog.benchmarks.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;

import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.client.DeployClient;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.SubscriptionScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code scripts/bench deploy}. */
@Command(
    name = "deploy",
    description = "Step latency through a takeover with a new state layout, and its rollback.")
public final class DeployScenario extends Scenario {
  private static final int STREAMS_PER_HUGE_HISTORY = 500_000;
  private static final int STREAMS_PER_LONG_HISTORY = 10_000;

  @Option(names = "--seconds", description = "The length of the warm-up and of each steady phase.")
  private int phaseSeconds = 8;

  @Option(names = "--streams")
  private int streamCount = 2_000_000;

  @Option(names = "--rate", description = "Steps per second.")
  private int rate = 120_000;

  @Option(
      names = "--skip-preparation",
      description = "Hand off without replaying any history first.")
  private boolean skipPreparation;

  @Option(
      names = "--skip-shadow",
      description = "Run without a shadow, so the rollback is a takeover.")
  private boolean skipShadow;

  @Option(names = "--preparation-seconds", description = "Slow the preparation to at least this.")
  private int minPreparationSeconds;

  @Option(names = "--plot", paramLabel = "FILE.svg", description = "Write latency over time.")
  private @Nullable Path plotFile;

  @Option(
      names = "--variants",
      description = "Then repeat the run without preparation, and without a shadow.")
  private boolean runVariants;

  @Mixin private Profiler profiler = new Profiler();

  /** With this heap, the workers' caches hold less than half of the default streams. */
  public DeployScenario() {
    workerHeapSize = "768m";
  }

  @Override
  protected long executeRuns(Map<String, Object> results) throws Exception {
    long acknowledgedCount = runOnCluster(results);
    if (runVariants) {
      plotFile = null;
      for (boolean withoutPreparation : List.of(true, false)) {
        skipPreparation = withoutPreparation;
        skipShadow = !withoutPreparation;
        Map<String, Object> variantResults = new LinkedHashMap<>();
        acknowledgedCount += runOnCluster(variantResults);
        results.put(withoutPreparation ? "withoutPreparation" : "withoutShadow", variantResults);
      }
    }
    return acknowledgedCount;
  }

  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException, IOException {
    DeployClient deploys = new DeployClient(run.client());
    await(deploys.deployRelease(getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(streamCount)) {
      LOG.info("Creating {} workflows", streamCount);
      load.preloadStreams(this::getInitialRecordCount);
      // It spans the phases and the gaps between them, so it includes every step of the open loop.
      LoadGenerator.Measurement allSteps = load.startMeasurement();
      load.startOpenLoop(rate);
      run.putResult("warmUpMaxMs", runSteadyLoad("Warm-up", load).maxMs());

      List<ProcessHandle> stores = run.listStoreProcesses();
      profiler.startProfiles(Profiler.nameProcesses(stores));
      LatencySummary summary = runPhases(run, deploys, load);
      run.checkStepLimit("From the warm-up until after the rollback", allSteps.finish().maxMs());
      profiler.stopProfiles(Profiler.nameProcesses(stores));
      run.putResult("streamCount", streamCount);
      run.putResult("stepsPerSecond", summary.getRatePerSecond());
      run.putResult("p99Ms", summary.p99Ms());
      run.putResult("maxMs", summary.maxMs());
      run.putResult("diskBytes", DataFiles.sumFileSizes(run.directory()));
      LOG.info("Auditing {}", run.results());
      CompletableFuture<?> replay =
          CompletableFuture.runAsync(
              () -> ClusterAudit.replayAllStreams(run.client(), run.violations()),
              Thread::startVirtualThread);
      long acknowledgedCount =
          load.auditChanges(new SubscriptionScanner(run.client(), "counter/" + run.keyPrefix()));
      await(replay);
      return acknowledgedCount;
    }
  }

  /** Returns the latency from the start of the takeover. The baseline is only plotted. */
  private LatencySummary runPhases(ScenarioRun run, DeployClient deploys, LoadGenerator load)
      throws InterruptedException, IOException {
    DeployOptions options =
        DeployOptions.newBuilder()
            .setTakeover(true)
            .setSkipPreparation(skipPreparation)
            .setSkipShadow(skipShadow)
            .setMinPreparationMs(1_000L * minPreparationSeconds)
            .build();
    try (LatencyPlot plot = new LatencyPlot(load)) {
      plot.markPhase("Baseline");
      LatencySummary baseline = runSteadyLoad("Baseline", load);
      run.putResult("baselineP99Ms", baseline.p99Ms());
      run.putResult("baselineMaxMs", baseline.maxMs());
      LoadGenerator.Measurement measurement = load.startMeasurement();
      plot.markPhase("Takeover");
      run.putResult(
          "deploySeconds",
          timeRollout(
              "Takeover",
              load,
              () -> deploys.deployRelease(getReleaseJar("counter-v2"), options, false, _ -> {})));
      plot.markPhase("New release");
      runSteadyLoad("New release", load);
      plot.markPhase("Rollback");
      run.putResult(
          "rollbackSeconds",
          timeRollout("Rollback", load, () -> deploys.rollBackApplication("counter")));
      plot.markPhase("Previous release");
      runSteadyLoad("Previous release", load);
      load.stopLoad();
      LatencySummary summary = measurement.finish();
      if (plotFile != null) {
        Files.writeString(
            plotFile,
            plot.formatSvg(
                "Step latency with %,d streams at %,d steps/s".formatted(streamCount, rate)));
      }
      return summary;
    }
  }

  /**
   * With 512-byte events, a huge history has 60 MB and a long one 4 MB. The huge ones have low
   * indexes, so that each gets a signal every few seconds and no run avoids them by chance.
   */
  private int getInitialRecordCount(int streamIndex) {
    int streamNumber = streamIndex + 1;
    if (streamNumber % STREAMS_PER_LONG_HISTORY == STREAMS_PER_LONG_HISTORY / 2
        && streamNumber / STREAMS_PER_LONG_HISTORY < streamCount / STREAMS_PER_HUGE_HISTORY) {
      return 120_000;
    } else if (streamNumber % STREAMS_PER_LONG_HISTORY == 0) {
      return 8_000;
    }
    return streamNumber % 100 == 0 ? 50 : 1;
  }

  private LatencySummary runSteadyLoad(String phase, LoadGenerator load)
      throws InterruptedException {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    Thread.sleep(Duration.ofSeconds(phaseSeconds));
    LatencySummary summary = measurement.finish();
    LOG.info("{}: {}", phase, summary);
    return summary;
  }

  private static double timeRollout(
      String phase, LoadGenerator load, Supplier<CompletableFuture<Rollout>> rollout) {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    await(rollout.get());
    LatencySummary summary = measurement.finish();
    LOG.info("{}: {}", phase, summary);
    return summary.seconds();
  }
}
