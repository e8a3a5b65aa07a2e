package io.pinlog.simulator.load;

import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LedPartitionLoad;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run: a constant load below 90% of the capacity, and a few disturbances, each with a recovery.
 */
public final class LoadSimulation {
  private static final long TICK_MS = 5;
  private static final int DISTURBANCE_COUNT = 2;
  private static final double MAX_UTILIZATION = 0.9;
  private static final long DRAINED_BACKLOG_MS = 500;
  private static final long MAX_PLANNED_LATENCY_MS = 2_000;

  /** At 90%, each second of backlog takes nine to drain. */
  private static final long DRAIN_TIMEOUT_MS = 300_000;

  private static final long OBSERVATION_MS = 30_000;
  private static final long SATURATION_MS = 90_000;

  private final Scheduler scheduler;
  private final ModelCluster cluster;
  private final ModelClients clients;

  private LoadSimulation(Scheduler scheduler) {
    this.scheduler = scheduler;
    cluster = new ModelCluster(scheduler);
    clients = new ModelClients(cluster);
    double utilization = Math.min(MAX_UTILIZATION, scheduler.random.nextDouble(0.15, 1));
    clients.rate = utilization * cluster.computeCapacity();
    scheduler.writeTrace(
        () ->
            "%d nodes get %.0f steps/s, which is %.0f%% of their capacity"
                .formatted(cluster.nodes.size(), clients.rate, 100 * utilization));
  }

  /**
   * Runs the simulation that {@code seed} determines.
   *
   * @throws Violation if an invariant does not hold
   */
  public static Coverage runSeed(long seed, @Nullable Consumer<String> traceOutput) {
    LoadSimulation simulation = new LoadSimulation(new Scheduler(seed, traceOutput));
    simulation.runTick();
    simulation.checkRecovery();
    for (int index = 0; index < DISTURBANCE_COUNT; index++) {
      simulation.runDisturbance();
    }
    return simulation.cluster.coverage;
  }

  private void runTick() {
    scheduler.scheduleTask(TICK_MS, this::runTick);
    clients.runTick(TICK_MS);
    for (ModelNode node : cluster.nodes) {
      if (node.isRunning()) {
        node.runTick(TICK_MS);
      }
    }
    if (scheduler.getTimeMillis() % 1_000 == 0) {
      scheduler.writeTrace(this::describeCluster);
    }
  }

  private void runDisturbance() {
    LoadPath disturbance =
        scheduler.drawElement(
            List.of(
                LoadPath.NODE_RESTARTED,
                LoadPath.NODE_KILLED,
                LoadPath.NODE_PAUSED,
                LoadPath.CLUSTER_SATURATED));
    ModelNode node = scheduler.drawElement(cluster.nodes);
    cluster.coverage.incrementCount(disturbance);
    scheduler.writeTrace(() -> disturbance + " with node " + node.nodeId);
    switch (disturbance) {
      case NODE_RESTARTED -> restartNode(node);
      case CLUSTER_SATURATED -> saturateCluster();
      default -> failNode(node, disturbance == LoadPath.NODE_KILLED);
    }
  }

  private void restartNode(ModelNode node) {
    // A third of each core remains for cold code and cold states, whichever peer gets the
    // partitions.
    boolean hasHeadroom =
        cluster.nodes.stream()
            .allMatch(
                peer ->
                    1.5 * clients.rate
                        < cluster.computeCapacity(
                            peer,
                            partition ->
                                partition.leaderId == peer.nodeId
                                    || partition.leaderId == node.nodeId));
    var _ = clients.takeMaxLatencyMs();
    node.status = ModelNode.Status.STOPPING;
    scheduler.runUntil(() -> node.status == ModelNode.Status.DOWN, OBSERVATION_MS);
    startNode(node);
    checkRecovery();
    if (hasHeadroom) {
      cluster.coverage.incrementCount(LoadPath.RESTART_LATENCY_CHECKED);
      long latencyMs = clients.takeMaxLatencyMs();
      LoadInvariant.PLANNED_MOVE_LATENCY.checkCondition(
          latencyMs < MAX_PLANNED_LATENCY_MS, () -> "a step took " + latencyMs + " ms");
    }
  }

  private void failNode(ModelNode node, boolean killed) {
    node.status = ModelNode.Status.PAUSED;
    cluster.failOver(node);
    if (killed) {
      node.stopProcess();
      startNode(node);
    } else {
      scheduler.runFor(scheduler.random.nextLong(1_000, 10_000));
      node.status = ModelNode.Status.RUNNING;
      node.updateAssignment();
    }
    checkRecovery();
  }

  /** The warm-up may reach its time limit while up to half of the code is cold. */
  private void startNode(ModelNode node) {
    scheduler.runFor(scheduler.random.nextLong(2_000, 10_000));
    node.startProcess();
    scheduler.runFor(scheduler.random.nextLong(2_000, 10_000));
    node.cpu.setColdShare(scheduler.random.nextDouble(0.5));
    node.warmingUp = false;
  }

  /** A closed loop, in which every outstanding signal ends up at the slowest node. */
  private void saturateCluster() {
    double rate = clients.rate;
    clients.rate = 3 * cluster.computeCapacity();
    clients.maxInFlightCount =
        (int) (cluster.computeCapacity() * scheduler.random.nextDouble(0.5, 3));
    checkMoveCount(SATURATION_MS, cluster.partitions.size());
    clients.rate = rate;
    clients.maxInFlightCount = Integer.MAX_VALUE;
    checkRecovery();
  }

  private void checkRecovery() {
    checkBacklogDrains();
    checkMoveCount(OBSERVATION_MS, cluster.partitions.size());
    checkBacklogDrains();
  }

  private void checkBacklogDrains() {
    LoadInvariant.BACKLOG_DRAINS.checkCondition(
        scheduler.runUntil(() -> clients.getBacklogMs() < DRAINED_BACKLOG_MS, DRAIN_TIMEOUT_MS),
        this::describeCluster);
  }

  private void checkMoveCount(long durationMs, int maxCount) {
    int initialCount = cluster.moveCount;
    scheduler.runFor(durationMs);
    int count = cluster.moveCount - initialCount;
    LoadInvariant.NO_THRASHING.checkCondition(
        count <= maxCount,
        () ->
            "%d partitions moved %d times in %d ms"
                .formatted(cluster.partitions.size(), count, durationMs));
  }

  private String describeCluster() {
    StringBuilder text = new StringBuilder("backlog " + clients.getBacklogMs() + " ms");
    for (ModelNode node : cluster.nodes) {
      LeadershipReport report = node.report;
      text.append(
          " | %s %d ms %d%% %s"
              .formatted(
                  report.getState().name().replace("LEADERSHIP_", ""),
                  report.getDelayMs(),
                  report.getCpuPercent(),
                  report.getLedPartitionsList().stream()
                      .map(LedPartitionLoad::getGroupId)
                      .toList()));
    }
    return text.toString();
  }
}
