package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench hot-stream}. */
@Command(
    name = "hot-stream",
    description = "The latency of other workflows, without and with one that takes many signals.")
public final class HotStreamScenario extends PinnedScenario {
  private static final double DISK_SHARE = 0.3;

  @Option(names = "--hot-rate", description = "Signals per second to the hot workflow.")
  private int hotRatePerSecond = 10_000;

  @Option(names = "--rate", description = "Signals per second to the other workflows.")
  private int otherRatePerSecond = 20_000;

  public HotStreamScenario() {
    streamCount = 100_000;
  }

  @Override
  protected long runScenario(ScenarioRun run) {
    try (Target others = Target.createForSteps(run, run.client(), "", streamCount);
        Target hot = Target.createForSteps(run, run.client(), "hot", 1)) {
      others.createStreams();
      hot.load().startOpenLoop(hotRatePerSecond);
      runWarmUp(others);
      hot.load().stopLoad();
      Backlog.drainBacklog(others.servers());
      Supplier<Trial> otherTrial =
          () -> runOpenLoop(others, otherRatePerSecond, getTrialDuration(), DISK_SHARE);
      Trial.putLatency(run.results(), "othersAlone", otherTrial.get().latency());

      LoadGenerator.Measurement measurement = hot.load().startMeasurement();
      hot.load().startOpenLoop(hotRatePerSecond);
      Trial.putLatency(run.results(), "others", profileTrial(others, otherTrial).latency());
      hot.load().stopLoad();
      LatencySummary hotLatency = measurement.finish();
      run.putResult("hotSignalsPerSecond", hotLatency.getRatePerSecond());
      Trial.putLatency(run.results(), "hot", hotLatency);
      return others.auditRecords() + hot.auditRecords();
    }
  }
}
