package io.pinlog.worker;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.client.ClusterClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Staggers the restarts that end stuck calls. One defect reaches all workers at once, and a
 * partition can fail over only to a running one. Each node therefore has its own phase in a cycle
 * of the wall clock, which needs no quorum.
 */
final class RestartSchedule {
  static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(5);

  /** The time for a new worker to start and to load its releases. */
  static final Duration PHASE_DURATION = Duration.ofSeconds(15);

  /** Bounds the delay. In a larger cluster, neighbors in the order of zones share a phase. */
  private static final int MAX_PHASE_COUNT = 6;

  private static final Logger LOG = LoggerFactory.getLogger(RestartSchedule.class);

  private RestartSchedule() {}

  /**
   * The result completes with {@code urgentRequest}, or in the node's next phase after {@code
   * request}.
   */
  static CompletableFuture<?> delayRequest(
      CompletableFuture<?> request,
      CompletableFuture<?> urgentRequest,
      ClusterClient cluster,
      WorkerEnvironment environment) {
    return CompletableFuture.anyOf(
        urgentRequest,
        request.thenRunAsync(
            () -> {
              if (!urgentRequest.isDone()) {
                awaitPhase(urgentRequest, cluster, environment);
              }
            },
            task -> environment.startPlatformThread("restart-schedule", task)));
  }

  static Duration computeDelay(List<NodeInfo> nodes, long nodeId, long timeMs) {
    int index =
        nodes.stream()
            .sorted(Comparator.comparing(NodeInfo::getZone).thenComparingLong(NodeInfo::getNodeId))
            .map(NodeInfo::getNodeId)
            .toList()
            .indexOf(nodeId);
    if (index < 0 || nodes.size() == 1) {
      return Duration.ZERO;
    }
    int phaseCount = Math.min(nodes.size(), MAX_PHASE_COUNT);
    int phase = index * phaseCount / nodes.size();
    long phaseMs = PHASE_DURATION.toMillis();
    return Duration.ofMillis(Math.floorMod(phase * phaseMs - timeMs, phaseCount * phaseMs));
  }

  private static void awaitPhase(
      CompletableFuture<?> urgentRequest, ClusterClient cluster, WorkerEnvironment environment) {
    try {
      Duration delay =
          computeDelay(
              await(cluster.getClusterMap()).getNodesList(),
              await(cluster.getNodeStatus()).getNode().getNodeId(),
              environment.getTimeMs());
      LOG.warn("This node's turn to restart its worker is in {} ms", delay.toMillis());
      environment.awaitCompletion(urgentRequest, delay);
    } catch (PinlogException e) {
      LOG.warn("Cannot determine this node's turn to restart its worker: {}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
