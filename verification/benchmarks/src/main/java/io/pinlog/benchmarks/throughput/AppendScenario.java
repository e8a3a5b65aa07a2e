package io.pinlog.benchmarks.throughput;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import picocli.CommandLine.Command;

/** {@code scripts/bench append}. */
@Command(name = "append", description = "Fenced appends of 512 random bytes, beside PostgreSQL.")
public final class AppendScenario extends ThroughputScenario {
  public AppendScenario() {
    super("appends");
  }

  @Override
  Target createTarget(ScenarioRun run) {
    return Target.createForAppends(run, run.client(), streamCount);
  }
}
