package io.pinlog.testsupport.faults;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.testsupport.faults.FaultContext.MIN_FAULT_MS;

import io.pinlog.local.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Routine work that meets another problem. */
final class MaintenanceFaults {
  private MaintenanceFaults() {}

  /**
   * Restarts the target's replicas in turn. An old address refuses connections, or ignores them.
   */
  static Injection changeIpAddresses(FaultContext context) throws IOException {
    boolean ignoring = context.random().nextBoolean();
    for (int nodeIndex : context.target().replicas()) {
      LocalNode node = context.cluster().getNode(nodeIndex);
      Placement.checkRunning(node);
      node.stop();
      context.network().changeIpAddress(nodeIndex, ignoring);
      RollingUpgrade.startAndAwaitReadiness(node);
    }
    return new Injection(
        List.of(),
        "of %s; the old ones %s connections"
            .formatted(
                context.target().replicas().stream().map(context::formatNode).toList(),
                ignoring ? "ignore" : "refuse"));
  }

  /** The restarted node must become ready, and so all its groups serve, while the other is down. */
  static Injection restartWhileNodeIsDown(FaultContext context) {
    int follower = context.target().listFollowers().getFirst();
    context.cluster().getNode(follower).kill();
    sleepFor(Duration.ofMillis(MIN_FAULT_MS));
    context.getLeaderNode().stop();
    RollingUpgrade.startAndAwaitReadiness(context.getLeaderNode());
    return new Injection(
        List.of(follower, context.getLeaderIndex()),
        "killed " + context.formatNode(follower) + " first");
  }

  /** The leader's export to the new replica reads the damaged block. */
  static Injection rebuildFromCorruptStore(FaultContext context) throws IOException {
    int follower = context.target().listFollowers().getFirst();
    LocalNode wipedNode = context.cluster().getNode(follower);
    String damage =
        DiskFaults.corruptLargestRun(
            context.getLeaderNode(), context.target().id(), context.random());
    wipedNode.kill();
    DiskFaults.wipeDirectory(wipedNode);
    return new Injection(
        List.of(follower), context.formatNode(context.getLeaderIndex()) + ": " + damage);
  }
}
