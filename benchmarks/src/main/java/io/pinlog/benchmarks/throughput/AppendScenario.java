package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;

import io.pinlog.benchmarks.ScenarioRun;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamTypeEpochs;
import io.pinlog.harness.load.LoadGenerator;
import io.pinlog.harness.load.StoreHistoryReader;
import picocli.CommandLine.Command;

/** {@code scripts/bench append}. */
@Command(name = "append", description = "Fenced appends of 512 random bytes.")
public final class AppendScenario extends ThroughputScenario {
  private static final String STREAM_TYPE = "bench";

  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException {
    StoreClient store = new StoreClient(run.client());
    StreamTypeEpochs epochs = await(store.acquireStreamType(STREAM_TYPE, run.keyPrefix()));
    AppendWorkload workload =
        new AppendWorkload(
            store, epochs, STREAM_TYPE + "/" + run.keyPrefix() + "-", streamCount, run.seed());
    try (LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations())) {
      LOG.info("Creating {} streams", streamCount);
      load.preloadStreams(streamIndex -> 1);
      long maxRate = measureMaxRate(load);
      run.putResult("streamCount", streamCount);
      run.putResult("appendsPerSecond", maxRate);
      run.putResult("sloAppendsPerSecond", measureSloRate(load, maxRate));
      LOG.info("Auditing");
      return load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }
}
