package io.pinlog.cli.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster drain}. */
@Command(
    name = "drain",
    description = "Move a node's leaderships away, and every replica that another node can hold.")
public final class DrainCommand extends NodeChangeCommand {
  @Option(names = "--cancel", description = "Let the node lead and receive replicas again.")
  private boolean cancel;

  record DrainJson(String nodeId, boolean draining, int replicaCount) {}

  @Override
  protected void changeNode(ClusterClient cluster, ClusterMap map, long nodeId) {
    ClusterMap updated = Futures.await(cluster.setDraining(nodeId, !cancel));
    if (!cancel) {
      waitForMoves(cluster, updated, nodeId);
    }
    int replicaCount =
        (int)
            updated.getGroupsList().stream()
                .filter(group -> group.getReplicaNodeIdsList().contains(nodeId))
                .count();
    String text =
        "Node "
            + ClusterMaps.describeNode(map, nodeId)
            + (cancel ? " is not draining." : " is drained.");
    if (!cancel && replicaCount > 0) {
      text += " It keeps " + replicaCount + " replicas that no other node can hold.";
    }
    printResult(new DrainJson(ClusterMaps.formatNodeId(nodeId), !cancel, replicaCount), text);
  }
}
