package io.pinlog.benchmarks.history;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.client.ClusterClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The return of a node after an outage, during which one of its leaders is killed and restarted.
 */
final class CatchUpTrial {
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ScenarioRun run;
  private final LocalNode node;
  private final LocalNode leader;
  private long receivedBytes;
  private long peakDiskBytes;
  private long interruptionBytes;

  /** Kills the last node. */
  CatchUpTrial(ScenarioRun run) {
    this.run = run;
    node = run.requireLocalCluster().getNodes().getLast();
    leader = run.requireLocalCluster().getNode(0);
    node.kill();
  }

  /**
   * Starts the node, and returns the bytes that it receives until the cluster is healthy.
   *
   * @param minInterruptionBytes the leader is killed once the node has received this much
   */
  long measureReturn(long minInterruptionBytes, Profiler profiler) {
    long initialDiskBytes = DataFiles.sumFileSizes(node.getDataDirectory());
    long startNanos = System.nanoTime();
    node.start();
    ReceivedBytes sockets = new ReceivedBytes(node.findStoreProcess().orElseThrow());
    Map<String, ProcessHandle> profiled =
        Map.of("returning", node.findStoreProcess().orElseThrow());
    Polling.waitUntil(node::isLive, TIMEOUT, POLL_INTERVAL);
    profiler.startProfiles(profiled);
    BooleanSupplier caughtUp =
        () -> {
          boolean healthy = isHealthy();
          receivedBytes = sockets.sampleBytes();
          peakDiskBytes = Math.max(peakDiskBytes, DataFiles.sumFileSizes(node.getDataDirectory()));
          if (!healthy && interruptionBytes == 0 && receivedBytes >= minInterruptionBytes) {
            interruptionBytes = receivedBytes;
            leader.kill();
            leader.start();
          }
          return healthy;
        };
    if (!Polling.waitUntil(caughtUp, TIMEOUT, POLL_INTERVAL)) {
      throw new IllegalStateException(
          "Node %s did not catch up within %s".formatted(node.getAddress(), TIMEOUT));
    }
    run.putResult("catchUpSeconds", (System.nanoTime() - startNanos) / 1e9);
    profiler.stopProfiles(profiled);
    run.putResult("catchUpBytes", receivedBytes);
    run.putResult("catchUpBytesAtLeaderChange", interruptionBytes);
    run.putResult("catchUpDiskGrowthBytes", peakDiskBytes - initialDiskBytes);
    run.requireLocalCluster().waitUntilHealthy();
    return receivedBytes;
  }

  private boolean isHealthy() {
    return await(
        new ClusterClient(run.client().withTimeout(Duration.ofMillis(500)))
            .getStatus()
            .thenApply(ClusterStatus::getHealthy)
            .exceptionally(_ -> false));
  }
}
