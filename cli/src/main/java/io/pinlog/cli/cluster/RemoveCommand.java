package io.pinlog.cli.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster remove}. */
@Command(
    name = "remove",
    description = "Drain a node, then remove it from the cluster permanently.")
public final class RemoveCommand extends NodeChangeCommand {
  @Option(
      names = "--lost",
      description =
          "The node's data is lost: stop waiting for it, and copy from the other replicas.")
  private boolean lost;

  @Option(names = "--yes", description = "Confirm --lost.")
  private boolean confirmed;

  record RemovalJson(String nodeId, boolean removed) {}

  @Override
  protected void changeNode(ClusterClient cluster, ClusterMap map, long nodeId) {
    String description = ClusterMaps.describeNode(map, nodeId);
    if (lost) {
      checkConfirmed(description);
      waitForMoves(cluster, Futures.await(cluster.removeLostNode(nodeId)), nodeId);
    } else if (!map.getRemovedNodeIdsList().contains(nodeId)) {
      checkRemainingNodeCount(map, nodeId);
      waitForMoves(cluster, Futures.await(cluster.setDraining(nodeId, true)), nodeId);
      Futures.await(cluster.removeNode(nodeId));
    }
    printResult(
        new RemovalJson(ClusterMaps.formatNodeId(nodeId), true),
        "Node " + description + " is removed.");
  }

  private void checkConfirmed(String description) {
    if (!confirmed) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          ("Declaring node %s lost is permanent. If another replica of one of its partitions has an old or"
                  + " damaged disk, acknowledged appends may be lost. Add --yes to confirm")
              .formatted(description));
    }
  }

  private static void checkRemainingNodeCount(ClusterMap map, long nodeId) {
    long remainingCount =
        map.getNodesList().stream()
            .filter(node -> node.getNodeId() != nodeId && !node.getDraining())
            .count();
    if (remainingCount < map.getReplicationFactor()
        && !ClusterMaps.listHostedGroups(map, nodeId).isEmpty()) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Cannot remove node %s: expected %d other nodes that are not draining, found %d. Add a node first"
              .formatted(
                  ClusterMaps.describeNode(map, nodeId),
                  map.getReplicationFactor(),
                  remainingCount));
    }
  }
}
