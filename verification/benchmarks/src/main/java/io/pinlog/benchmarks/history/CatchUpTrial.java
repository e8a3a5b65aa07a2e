package io.pinlog.benchmarks.history;

import static io.pinlog.client.Futures.await;
import static java.util.stream.Collectors.toMap;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.client.ClusterClient;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.List;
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
  private boolean isApplied;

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
    Map<Integer, Long> missedIndexes =
        await(new ClusterClient(run.client()).getStatus()).getGroupsList().stream()
            .collect(toMap(group -> group.getGroup().getGroupId(), GroupStatus::getCommitIndex));
    long startNanos = System.nanoTime();
    node.start();
    ReceivedBytes sockets = new ReceivedBytes(node.findStoreProcess().orElseThrow());
    Map<String, ProcessHandle> profiled =
        Map.of("returning", node.findStoreProcess().orElseThrow());
    Polling.waitUntil(node::isLive, TIMEOUT, POLL_INTERVAL);
    run.putResult("catchUpLiveSeconds", (System.nanoTime() - startNanos) / 1e9);
    profiler.startProfiles(profiled);
    BooleanSupplier caughtUp =
        () -> {
          ClusterStatus status = fetchStatus();
          boolean healthy = status.getHealthy();
          if (!isApplied && hasApplied(status, missedIndexes)) {
            isApplied = true;
            run.putResult("catchUpAppliedSeconds", (System.nanoTime() - startNanos) / 1e9);
          }
          receivedBytes = sockets.sampleBytes();
          peakDiskBytes = Math.max(peakDiskBytes, DataFiles.sumFileSizes(node.getDataDirectory()));
          if (!healthy && interruptionBytes == 0 && receivedBytes >= minInterruptionBytes) {
            interruptionBytes = receivedBytes;
            leader.kill();
            leader.start();
          }
          return healthy && isApplied;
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

  private boolean hasApplied(ClusterStatus status, Map<Integer, Long> indexesByGroup) {
    List<ReplicaReport> replicas =
        status.getNodesList().stream()
            .filter(report -> report.getNode().getAddress().equals(node.getAddress()))
            .flatMap(report -> report.getReplicasList().stream())
            .toList();
    return !replicas.isEmpty()
        && replicas.stream()
            .allMatch(
                replica ->
                    replica.getAppliedIndex()
                        >= indexesByGroup.getOrDefault(replica.getGroupId(), 0L));
  }

  /** Returns an empty status if no node answers. */
  private ClusterStatus fetchStatus() {
    return await(
        new ClusterClient(run.client().withTimeout(Duration.ofMillis(500)))
            .getStatus()
            .exceptionally(_ -> ClusterStatus.getDefaultInstance()));
  }
}
