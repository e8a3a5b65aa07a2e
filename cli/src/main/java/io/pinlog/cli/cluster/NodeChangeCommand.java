package io.pinlog.cli.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that takes replicas and leaderships off one node. */
abstract class NodeChangeCommand extends ClientCommand {
  @Parameters(
      paramLabel = "NODE",
      description = "The node's ID or HOST:PORT, as in `cluster status`.")
  private String node = "";

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Stop waiting after this long without progress. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 3_600;

  protected abstract void changeNode(ClusterClient cluster, ClusterMap map, long nodeId);

  @Override
  protected final void runCommand(PinlogClient client) {
    ClusterClient cluster = new ClusterClient(client);
    ClusterMap map = Futures.await(cluster.getClusterMap());
    changeNode(cluster, map, resolveNodeId(map, node.strip()));
  }

  /**
   * Waits until the node has given up every replica and leadership that {@code map} takes from it.
   */
  protected final void waitForMoves(ClusterClient cluster, ClusterMap map, long nodeId) {
    new StatusPoller(cluster, this::printProgress, Duration.ofSeconds(timeoutSeconds))
        .waitUntilDone(
            status ->
                status.getMapVersion() < map.getVersion()
                    ? Optional.of("map version " + map.getVersion() + " to spread")
                    : describePendingMoves(status, nodeId));
  }

  private static Optional<String> describePendingMoves(ClusterStatus status, long nodeId) {
    List<GroupInfo> groups = status.getGroupsList().stream().map(GroupStatus::getGroup).toList();
    long replicaCount =
        groups.stream().filter(group -> group.getRetiringNodeIdsList().contains(nodeId)).count();
    long leaderCount =
        groups.stream()
            .filter(
                group -> group.getLeaderNodeId() == nodeId && group.getReplicaNodeIds(0) != nodeId)
            .count();
    return replicaCount + leaderCount == 0
        ? Optional.empty()
        : Optional.of(
            "%d replicas and %d leaderships to move".formatted(replicaCount, leaderCount));
  }

  /** An ID may also name a node that was already replaced or removed. */
  private static long resolveNodeId(ClusterMap map, String name) {
    Stream<Long> formerIds =
        Stream.concat(
            map.getGroupsList().stream().flatMap(group -> group.getRetiringNodeIdsList().stream()),
            map.getRemovedNodeIdsList().stream());
    return Stream.concat(map.getNodesList().stream().map(NodeInfo::getNodeId), formerIds)
        .filter(id -> ClusterMaps.formatNodeId(id).equalsIgnoreCase(name))
        .findFirst()
        .or(
            () ->
                map.getNodesList().stream()
                    .filter(info -> info.getAddress().equalsIgnoreCase(name))
                    .map(NodeInfo::getNodeId)
                    .findFirst())
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.NOT_FOUND,
                    "Expected the ID or address of a node in `pinlog cluster status`, found \"%s\""
                        .formatted(name)));
  }
}
