package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench steps}. */
@Command(
    name = "steps",
    description =
        "Workflow steps on 512-byte signals, with the workers on the nodes' cores, beside bare appends to PostgreSQL.")
public final class StepsScenario extends ThroughputScenario {
  @Option(
      names = "--mix",
      description =
          "Varied sizes, bursts, queries, timers, effects and a projection, on a tenth of --streams and on short-lived workflows. Omits PostgreSQL.")
  private boolean mix;

  @Option(
      names = "--interface",
      description = "How the signals to counters are sent: ${COMPLETION-CANDIDATES}.")
  private SignalInterface signalInterface = SignalInterface.JAVA;

  public StepsScenario() {
    super("steps");
  }

  @Override
  boolean isComparableToPostgres() {
    return !mix;
  }

  @Override
  Target createTarget(ScenarioRun run) {
    return mix
        ? Target.createForMix(run, Math.ceilDiv(streamCount, 10))
        : Target.createForSteps(run, signalInterface.createExecutor(run), "", streamCount);
  }
}
