package io.pinlog.testsupport.faults;

import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Restarts nodes gracefully on another build, as docs/reference/upgrades.md prescribes. Methods
 * block.
 */
public final class RollingUpgrade {
  private RollingUpgrade() {}

  /**
   * Restarts one node at a time, and waits until it is ready.
   *
   * @param buildDirectory from {@link NextBuild}; null selects this process's build
   */
  public static void restartNodes(List<LocalNode> nodes, @Nullable Path buildDirectory) {
    for (LocalNode node : nodes) {
      Placement.checkRunning(node);
      node.stop();
      node.setBuildDirectory(buildDirectory);
      startAndAwaitReadiness(node);
    }
  }

  static void startAndAwaitReadiness(LocalNode node) {
    node.start();
    boolean ended =
        Polling.waitUntil(() -> node.isReady() || !node.isRunning(), FaultContext.RECOVERY_TIMEOUT);
    Placement.checkRunning(node);
    if (!ended) {
      throw new IllegalStateException(
          "Node %s is not ready %d s after its restart"
              .formatted(node.getAddress(), FaultContext.RECOVERY_TIMEOUT.toSeconds()));
    }
  }

  /** Upgrades the target's replicas, and rolls them back. No partition may lose its quorum. */
  static Injection upgradeAndRollBack(FaultContext context) throws IOException {
    List<LocalNode> nodes =
        context.target().replicas().stream().map(context.cluster()::getNode).toList();
    restartNodes(nodes, NextBuild.compileBuild(context.cluster().getDirectory()));
    restartNodes(nodes, null);
    return new Injection(
        List.of(),
        "of the replicas of " + context.formatNode(context.getLeaderIndex()) + "'s partition");
  }
}
