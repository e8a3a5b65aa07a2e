package io.pinlog.cli.cluster;

import com.google.common.collect.Iterables;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster remove}. */
@Command(
    name = "remove",
    description = "Drain nodes, then remove them from the cluster permanently.")
public final class RemoveCommand extends NodeChangeCommand {
  private static final int MAX_CONCURRENT_REMOVALS = 32;

  @Option(
      names = "--lost",
      description =
          "The node's data is lost: stop waiting for it, and copy from the other replicas.")
  private boolean lost;

  @Option(names = "--yes", description = "Confirm --lost.")
  private boolean confirmed;

  @Option(
      names = "--accept-data-loss",
      description =
          "With --lost: proceed although the other voters are stopped or damaged, and may lack acknowledged writes.")
  private boolean acceptsDataLoss;

  record RemovalJson(List<String> nodeIds, boolean removed) {}

  @Override
  protected void changeNodes(ClusterClient cluster, ClusterMap map, Set<Long> nodeIds) {
    if (lost) {
      checkConfirmed(ClusterMaps.describeNode(map, nodeIds.iterator().next()));
      waitForMoves(cluster, removeLostNodes(cluster, map, nodeIds), nodeIds);
    } else {
      Set<Long> memberIds = new LinkedHashSet<>(nodeIds);
      map.getRemovedNodeIdsList().forEach(memberIds::remove);
      checkRemainingNodeCount(map, memberIds);
      waitForMoves(cluster, Futures.await(cluster.setDraining(memberIds, true)), memberIds);
      for (List<Long> batch : Iterables.partition(memberIds, MAX_CONCURRENT_REMOVALS)) {
        batch.stream().map(cluster::removeNode).toList().forEach(Futures::await);
      }
    }
    printResult(
        new RemovalJson(formatNodeIds(nodeIds), true), describeNodes(map, nodeIds, "is removed"));
  }

  /** Declares all nodes first, because the quorum for a removal may need every declaration. */
  private ClusterMap removeLostNodes(ClusterClient cluster, ClusterMap map, Set<Long> nodeIds) {
    Set<Long> declaredIds = new LinkedHashSet<>();
    try {
      // One at a time, because each declaration is checked against the earlier ones.
      for (long nodeId : nodeIds) {
        Futures.await(cluster.declareLostNode(nodeId, acceptsDataLoss));
        declaredIds.add(nodeId);
      }
      ClusterMap updated = map;
      for (long nodeId : nodeIds) {
        updated = Futures.await(cluster.removeLostNode(nodeId));
      }
      return updated;
    } catch (PinlogException e) {
      if (declaredIds.isEmpty()) {
        throw e;
      }
      String state =
          "is declared lost, and is removed once the metadata group has a quorum. If that was a mistake, start it";
      throw new PinlogException(
          e.getCode(),
          e.getFailure().getMessage() + "\n" + describeNodes(map, declaredIds, state),
          e);
    }
  }

  private void checkConfirmed(String description) {
    if (!confirmed) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          ("Declaring node %s lost removes it for good. If another replica of one of its partitions has an old or"
                  + " damaged disk, acknowledged appends may be lost. Add --yes to confirm")
              .formatted(description));
    }
  }

  private static void checkRemainingNodeCount(ClusterMap map, Set<Long> nodeIds) {
    long remainingCount =
        map.getNodesList().stream()
            .filter(node -> !nodeIds.contains(node.getNodeId()) && !node.getDraining())
            .count();
    for (long nodeId : nodeIds) {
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
}
