package io.pinlog.benchmarks.deploy;

import static io.pinlog.client.Futures.await;
import static io.pinlog.harness.cluster.Examples.getReleaseJar;

import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.benchmarks.Scenario;
import io.pinlog.benchmarks.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.harness.load.ClusterAudit;
import io.pinlog.harness.load.LatencySummary;
import io.pinlog.harness.load.LoadGenerator;
import io.pinlog.harness.load.StoreHistoryReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench deploy}. */
@Command(
    name = "deploy",
    description = "Step latency through a takeover with a new state layout, and its rollback.")
public final class DeployScenario extends Scenario {
  private static final Duration STEADY_DURATION = Duration.ofSeconds(10);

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

  @Option(names = "--plot", paramLabel = "FILE.svg", description = "Write latency over time.")
  private @Nullable Path plotFile;

  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException, IOException {
    DeployClient deploys = new DeployClient(run.client());
    await(deploys.deployRelease(getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(streamCount)) {
      LOG.info("Creating {} workflows", streamCount);
      load.preloadStreams(DeployScenario::getInitialRecordCount);
      load.startOpenLoop(rate);
      runSteadyLoad("Warm-up", load);

      LatencySummary summary = runPhases(run, deploys, load);
      run.putResult("streamCount", streamCount);
      run.putResult("stepsPerSecond", summary.getRatePerSecond());
      run.putResult("p99Ms", summary.p99Ms());
      run.putResult("maxMs", summary.maxMs());
      LOG.info("Auditing");
      ClusterAudit.replayAllStreams(run.client(), run.violations());
      return load.auditHistories(new StoreHistoryReader(run.client()));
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
            .build();
    try (LatencyPlot plot = new LatencyPlot(load)) {
      plot.markPhase("Baseline");
      runSteadyLoad("Baseline", load);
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

  /** With 512-byte events, one history in 500,000 has 60 MB, and one in 10,000 has 4 MB. */
  private static int getInitialRecordCount(int streamIndex) {
    int streamNumber = streamIndex + 1;
    if (streamNumber % 500_000 == 0) {
      return 120_000;
    } else if (streamNumber % 10_000 == 0) {
      return 8_000;
    }
    return streamNumber % 100 == 0 ? 50 : 1;
  }

  private static void runSteadyLoad(String phase, LoadGenerator load) throws InterruptedException {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    Thread.sleep(STEADY_DURATION);
    LOG.info("{}: {}", phase, measurement.finish());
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
