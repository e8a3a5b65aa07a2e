package io.pinlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BuildInfo;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.RaiseFeatureLevel;
import io.pinlog.core.placement.MapUpdates;
import io.pinlog.core.placement.UpgradePlanner;
import io.pinlog.simulator.kernel.Coverage;
import io.pinlog.simulator.kernel.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Restarts nodes on an older or a newer build, and finalizes the upgrade with the production
 * planner. Each node learns the cluster map late, and independently of the others.
 */
final class Upgrades {
  private static final BuildInfo OLD_BUILD = FeatureLevels.CURRENT_BUILD;
  private static final BuildInfo NEW_BUILD =
      OLD_BUILD.toBuilder().setMaxFeatureLevel(OLD_BUILD.getMaxFeatureLevel() + 1).build();
  private static final long MAX_HANDOFF_MS = 200;
  private static final long MAX_DELAY_MS = 2_000;
  private static final int FINALIZATION_ATTEMPT_COUNT = 8;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Map<Long, BuildInfo> builds = new HashMap<>();
  private final Map<Long, ClusterMap> nodeMaps = new HashMap<>();
  private ClusterMap committedMap =
      ClusterMap.newBuilder().setVersion(1).setFeatureLevel(OLD_BUILD.getMaxFeatureLevel()).build();

  Upgrades(Cluster cluster, Scheduler scheduler) {
    this.cluster = cluster;
    this.scheduler = scheduler;
  }

  /** A node joins with the committed map, on the oldest build that the map admits. */
  void addNode(Node node) {
    nodeMaps.put(node.nodeId, committedMap);
    selectBuild(node, OLD_BUILD);
  }

  BuildInfo getBuild(Node node) {
    return requireNonNull(builds.get(node.nodeId));
  }

  /** Returns the level that the node puts in the entries that it proposes. */
  int getActiveLevel(Node node) {
    return FeatureLevels.getActiveLevel(getMap(node));
  }

  /**
   * Restarts the nodes within {@code durationMs}, and then tries to finalize.
   *
   * @param faultScheduler runs a step of the fault after a delay in milliseconds
   */
  void startUpgrade(long durationMs, BiConsumer<Long, Runnable> faultScheduler) {
    for (Node node : cluster.getIntactNodes()) {
      faultScheduler.accept(
          scheduler.random.nextLong(durationMs + 1),
          () -> stopGracefully(node, NEW_BUILD, faultScheduler));
    }
    if (scheduler.drawBoolean(0.5)) {
      // This rollback races with the finalization.
      Node node = scheduler.drawElement(cluster.getIntactNodes());
      faultScheduler.accept(
          durationMs + scheduler.drawDuration(MAX_DELAY_MS),
          () -> stopGracefully(node, OLD_BUILD, faultScheduler));
    }
    faultScheduler.accept(
        durationMs, () -> finalizeUpgrade(FINALIZATION_ATTEMPT_COUNT, faultScheduler));
  }

  private void stopGracefully(
      Node node, BuildInfo build, BiConsumer<Long, Runnable> faultScheduler) {
    if (node.process != null) {
      node.process.host.setLeadershipAvoided(true);
    }
    faultScheduler.accept(scheduler.drawDuration(MAX_HANDOFF_MS), () -> restartNode(node, build));
  }

  /** A node that another fault has stopped starts when that fault ends. */
  private void restartNode(Node node, BuildInfo build) {
    selectBuild(node, build);
    if (node.process != null) {
      node.stopProcess(/* powerFailure= */ false);
      node.startProcess();
    }
  }

  private void selectBuild(Node node, BuildInfo build) {
    boolean refused = FeatureLevels.findRefusal(build, getMap(node)).isPresent();
    if (refused) {
      cluster.coverage.incrementCount(Coverage.Path.OLD_BUILD_REFUSED);
    }
    builds.put(node.nodeId, refused ? NEW_BUILD : build);
  }

  private void finalizeUpgrade(int attemptCount, BiConsumer<Long, Runnable> faultScheduler) {
    Optional<RaiseFeatureLevel> step = planNextStep();
    // The statuses are outdated when the step commits.
    faultScheduler.accept(
        scheduler.drawDuration(MAX_DELAY_MS),
        () -> {
          step.ifPresent(levels -> commitStep(levels, faultScheduler));
          if (attemptCount > 1) {
            finalizeUpgrade(attemptCount - 1, faultScheduler);
          }
        });
  }

  private Optional<RaiseFeatureLevel> planNextStep() {
    try {
      return UpgradePlanner.planNextStep(
          committedMap, cluster.getIntactNodes().stream().map(this::createStatus).toList());
    } catch (PinlogException e) {
      cluster.coverage.incrementCount(Coverage.Path.FINALIZATION_REFUSED);
      return Optional.empty();
    }
  }

  private NodeStatus createStatus(Node node) {
    return node.process == null
        ? NodeStatus.getDefaultInstance()
        : NodeStatus.newBuilder()
            .setReachable(true)
            .setBuild(getBuild(node))
            .setRequiredFeatureLevel(FeatureLevels.getRequiredLevel(getMap(node)))
            .build();
  }

  private void commitStep(RaiseFeatureLevel levels, BiConsumer<Long, Runnable> faultScheduler) {
    ClusterMap map =
        MapUpdates.applyUpdate(
            committedMap, ClusterMapUpdate.newBuilder().setRaiseFeatureLevel(levels).build());
    committedMap = map;
    scheduler.writeTrace(
        () ->
            "feature level "
                + map.getFeatureLevel()
                + ", required "
                + map.getRequiredFeatureLevel());
    for (Node node : cluster.getIntactNodes()) {
      faultScheduler.accept(scheduler.drawDuration(MAX_DELAY_MS), () -> adoptMap(node, map));
    }
  }

  private void adoptMap(Node node, ClusterMap map) {
    if (map.getVersion() > getMap(node).getVersion()) {
      nodeMaps.put(node.nodeId, map);
      if (FeatureLevels.findRefusal(getBuild(node), map).isPresent()) {
        restartNode(node, getBuild(node));
      }
    }
  }

  private ClusterMap getMap(Node node) {
    return requireNonNull(nodeMaps.get(node.nodeId));
  }
}
