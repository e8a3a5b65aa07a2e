package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.Scenario;
import io.pinlog.harness.cluster.LocalClusterOptions;
import io.pinlog.harness.load.LatencySummary;
import io.pinlog.harness.load.LoadGenerator;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import picocli.CommandLine.Option;

/** Finds a load's maximum rate, and its highest rate with p99 at most 25 ms (the SLO rate). */
abstract class ThroughputScenario extends Scenario {
  private static final double SLO_P99_MS = 25;
  private static final int BISECTION_COUNT = 5;
  private static final int MAX_IN_FLIGHT_COUNT = 8_192;

  @Option(names = "--streams")
  int streamCount = 1_000_000;

  @Option(names = "--seconds", description = "The length of the warm-up and of each trial.")
  private int trialSeconds = 10;

  @Option(
      names = "--server-cores",
      description =
          "All local nodes share this many cores, and the load generator gets the others.")
  private int serverCoreCount = 6;

  @Override
  protected final void configureCluster(LocalClusterOptions options) throws IOException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (serverCoreCount >= coreCount) {
      LOG.warn("The nodes and the load generator share all {} cores", coreCount);
      return;
    }
    options.addCommandPrefix("taskset", "--cpu-list", "0-" + (serverCoreCount - 1));
    String generatorCores = serverCoreCount + "-" + (coreCount - 1);
    Process taskset =
        new ProcessBuilder(
                "taskset",
                "--all-tasks",
                "--pid",
                "--cpu-list",
                generatorCores,
                Long.toString(ProcessHandle.current().pid()))
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    if (taskset.onExit().join().exitValue() != 0) {
      throw new IOException("Cannot pin the load generator to cores " + generatorCores);
    }
  }

  final long measureMaxRate(LoadGenerator load) throws InterruptedException {
    load.startClosedLoop(Math.min(MAX_IN_FLIGHT_COUNT, streamCount));
    LOG.info("Warm-up: {}", runTrial(load));
    load.startClosedLoop(Math.min(MAX_IN_FLIGHT_COUNT, streamCount));
    LatencySummary summary = runTrial(load);
    LOG.info("Closed loop: {}", summary);
    return summary.getRatePerSecond();
  }

  /** Bisects between 0 and {@code maxRate}. Returns 0 if no trial meets the SLO. */
  final long measureSloRate(LoadGenerator load, long maxRate) throws InterruptedException {
    long passingRate = 0;
    long failingRate = maxRate;
    for (int trial = 0; trial < BISECTION_COUNT && failingRate > 1; trial++) {
      long rate = (passingRate + failingRate) / 2;
      load.startOpenLoop((double) rate);
      LatencySummary summary = runTrial(load);
      LOG.info("Offered {}/s: {}", rate, summary);
      if (summary.count() > 0 && summary.p99Ms() <= SLO_P99_MS) {
        passingRate = rate;
      } else {
        failingRate = rate;
      }
    }
    return passingRate;
  }

  /** The trial includes the backlog that remains when sending stops. */
  private LatencySummary runTrial(LoadGenerator load) throws InterruptedException {
    LoadGenerator.Measurement measurement = load.startMeasurement();
    Thread.sleep(Duration.ofSeconds(trialSeconds));
    load.stopLoad();
    return measurement.finish();
  }
}
