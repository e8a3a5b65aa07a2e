package io.pinlog.benchmarks.faults;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.system.CpuAffinity;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.load.LoadGenerator;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Option;

/** Measures step latency during the fault of one node, on nodes that have their own cores. */
abstract class NodeFaultScenario extends Scenario {
  @Option(
      names = "--node-cores",
      description = "The cores of each local node, which no other process uses.")
  private int nodeCoreCount;

  NodeFaultScenario(int defaultCoreCount) {
    nodeCoreCount = defaultCoreCount;
  }

  NodeFaultScenario(int defaultCoreCount, String defaultHeapSize) {
    super(defaultHeapSize);
    nodeCoreCount = defaultCoreCount;
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setCommandPrefixFactory(
        CpuAffinity.reserveServerCores(getNodeCount(), nodeCoreCount)::get);
  }

  @Override
  protected void configureClient(PinlogClient.Builder builder) {
    builder.setRequestTimeout(FaultsScenario.REQUEST_TIMEOUT);
  }

  static ScheduledExecutorService startProgressLog(LoadGenerator load) {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    AtomicReference<LoadGenerator.Measurement> current =
        new AtomicReference<>(load.startMeasurement());
    var _ =
        timer.scheduleAtFixedRate(
            () -> LOG.info("{}", current.getAndSet(load.startMeasurement()).finish()),
            1,
            1,
            TimeUnit.SECONDS);
    return timer;
  }
}
