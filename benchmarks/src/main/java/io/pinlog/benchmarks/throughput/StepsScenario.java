package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;

import io.pinlog.benchmarks.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.harness.cluster.Examples;
import io.pinlog.harness.load.LoadGenerator;
import io.pinlog.harness.load.StoreHistoryReader;
import picocli.CommandLine.Command;

/** {@code scripts/bench steps}. */
@Command(
    name = "steps",
    description = "Workflow steps on 512-byte signals, with the workers on the nodes' cores.")
public final class StepsScenario extends ThroughputScenario {
  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException {
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    try (LoadGenerator load = run.createCounterLoad(streamCount)) {
      LOG.info("Creating {} workflows", streamCount);
      load.preloadStreams(streamIndex -> 1);
      long maxRate = measureMaxRate(load);
      run.putResult("streamCount", streamCount);
      run.putResult("stepsPerSecond", maxRate);
      run.putResult("sloStepsPerSecond", measureSloRate(load, maxRate));
      LOG.info("Auditing");
      return load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }
}
