package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.ScenarioRun;
import picocli.CommandLine.Command;

/** {@code scripts/bench steps}. */
@Command(
    name = "steps",
    description =
        "Workflow steps on 512-byte signals, with the workers on the nodes' cores, beside bare appends to PostgreSQL.")
public final class StepsScenario extends ThroughputScenario {
  public StepsScenario() {
    super("steps");
  }

  @Override
  Target createTarget(ScenarioRun run) {
    return Target.createForSteps(run, run.client(), "", streamCount);
  }
}
