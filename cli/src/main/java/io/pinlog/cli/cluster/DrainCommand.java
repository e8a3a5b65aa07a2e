package io.pinlog.cli.cluster;

import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.client.ClusterClient;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster drain}. */
@Command(
    name = "drain",
    description = "Move the nodes' leaderships away, and every replica that another node can hold.")
public final class DrainCommand extends NodeChangeCommand {
  @Option(names = "--cancel", description = "Let the node lead and receive replicas again.")
  private boolean cancel;

  record DrainJson(List<String> nodeIds, boolean draining, long replicaCount) {}

  @Override
  protected void changeNodes(ClusterClient cluster, ClusterMap map, Set<Long> nodeIds) {
    ClusterMap updated =
        createPoller(cluster).retryRequest(() -> cluster.setDraining(nodeIds, !cancel));
    Stream<GroupInfo> groups =
        cancel
            ? updated.getGroupsList().stream()
            : waitForMoves(cluster, updated, nodeIds).getGroupsList().stream()
                .map(GroupStatus::getGroup);
    long replicaCount =
        groups
            .flatMap(group -> group.getReplicaNodeIdsList().stream())
            .filter(nodeIds::contains)
            .count();
    String text = describeNodes(map, nodeIds, cancel ? "is not draining" : "is drained");
    if (!cancel && replicaCount > 0) {
      text += "\n" + replicaCount + " replicas remain, which no other node can hold.";
    }
    printResult(new DrainJson(formatNodeIds(nodeIds), !cancel, replicaCount), text);
  }
}
