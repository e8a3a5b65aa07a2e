package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench latency}. */
@Command(
    name = "latency",
    description = "Append latency at low load, beside one loopback round trip plus one fsync.")
public final class LatencyScenario extends PinnedScenario {
  private static final double DISK_SHARE = 0.3;

  @Option(names = "--rate", description = "Appends per second.")
  private int ratePerSecond = 300;

  public LatencyScenario() {
    streamCount = 100_000;
    trialSeconds = 8;
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    try (Target target = Target.createForAppends(run, run.client(), streamCount)) {
      target.createStreams();
      runWarmUp(target);
      // A closed loop has few large batches, which leaves the code that runs once per batch cold.
      runOpenLoop(target, 20L * ratePerSecond, getTrialDuration(), DISK_SHARE);
      Backlog.drainBacklog(target.servers());
      Trial serial =
          Trial.runTrial(
              target, load -> load.startClosedLoop(1), getTrialDuration(), Long.MAX_VALUE);
      compareWithHardware(run, "serial", serial, Duration.ZERO);
      Trial paced =
          profileTrial(
              target, () -> runOpenLoop(target, ratePerSecond, getTrialDuration(), DISK_SHARE));
      compareWithHardware(run, "lowLoad", paced, Duration.ofSeconds(1).dividedBy(ratePerSecond));
      return target.auditRecords();
    }
  }

  private static void compareWithHardware(
      ScenarioRun run, String prefix, Trial trial, Duration interval) throws IOException {
    HardwareLatency hardware = HardwareLatency.measureLatency(run.directory(), interval);
    trial.putResults(run.results(), prefix);
    run.putResult(prefix + "RoundTripMs", hardware.roundTripMs());
    run.putResult(prefix + "FsyncMs", hardware.fsyncMs());
    run.putResult(prefix + "LatencyRatio", trial.latency().p50Ms() / hardware.getTotalMs());
  }
}
