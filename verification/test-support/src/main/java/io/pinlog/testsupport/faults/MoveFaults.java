package io.pinlog.testsupport.faults;

import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.local.cluster.Polling;
import java.time.Duration;
import java.util.List;

/** Faults that move replicas. With as many nodes as replicas, only leaderships move. */
final class MoveFaults {
  private MoveFaults() {}

  static Injection moveReplicas(FaultContext context) {
    return drainLeader(context, List.of());
  }

  static Injection killDuringMove(FaultContext context) {
    return drainLeader(context, List.of(context.random().nextInt(context.listNodes().size())));
  }

  /** The drain is cancelled whether or not its moves have ended. */
  private static Injection drainLeader(FaultContext context, List<Integer> killedNodes) {
    long nodeId =
        Futures.await(
                Placement.connectTo(context.client(), context.getLeaderNode()).getNodeStatus())
            .getNode()
            .getNodeId();
    ClusterClient cluster =
        new ClusterClient(context.client().withTimeout(FaultContext.RECOVERY_TIMEOUT));
    Futures.await(cluster.setDraining(nodeId, true));
    context.sleepBetweenSteps();
    killedNodes.forEach(index -> context.cluster().getNode(index).kill());
    context.sleepBetweenSteps();
    Polling.sleepFor(Duration.ofSeconds(1));
    Futures.await(cluster.setDraining(nodeId, false));
    return new Injection(killedNodes, "drained " + context.formatNode(context.getLeaderIndex()));
  }
}
