package io.pinlog.cli.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that prepares nodes for a stop or a removal. */
abstract class NodeChangeCommand extends ClientCommand {
  @Parameters(
      paramLabel = "NODE",
      arity = "1..*",
      split = ",",
      description = "Each node's ID or HOST:PORT, as in `cluster status`.")
  private List<String> nodeNames = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Stop waiting after this long without progress. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 3_600;

  protected abstract void changeNodes(ClusterClient cluster, ClusterMap map, Set<Long> nodeIds);

  @Override
  protected final void runCommand(PinlogClient client) {
    ClusterClient cluster = new ClusterClient(client);
    ClusterMap map = Futures.await(cluster.getClusterMap());
    Set<Long> nodeIds = new LinkedHashSet<>();
    nodeNames.forEach(name -> nodeIds.add(resolveNodeId(map, name.strip())));
    changeNodes(cluster, map, nodeIds);
  }

  /**
   * Waits until the nodes have given up every replica and leadership that another node can take.
   */
  protected final ClusterStatus waitForMoves(
      ClusterClient cluster, ClusterMap map, Set<Long> nodeIds) {
    return createPoller(cluster)
        .waitUntilDone(
            status ->
                status.getMapVersion() < map.getVersion()
                    ? Optional.of("map version " + map.getVersion() + " to spread")
                    : describePendingMoves(status, nodeIds));
  }

  protected final StatusPoller createPoller(ClusterClient cluster) {
    return new StatusPoller(cluster, this::printProgress, Duration.ofSeconds(timeoutSeconds));
  }

  protected static List<String> formatNodeIds(Set<Long> nodeIds) {
    return nodeIds.stream().map(ClusterMaps::formatNodeId).toList();
  }

  /** Returns one line for each node. */
  protected static String describeNodes(ClusterMap map, Set<Long> nodeIds, String state) {
    return nodeIds.stream()
        .map(id -> "Node %s %s.".formatted(ClusterMaps.describeNode(map, id), state))
        .collect(Collectors.joining("\n"));
  }

  private static Optional<String> describePendingMoves(ClusterStatus status, Set<Long> nodeIds) {
    List<Long> activeIds =
        status.getNodesList().stream()
            .map(NodeStatus::getNode)
            .filter(node -> !node.getDraining())
            .map(NodeInfo::getNodeId)
            .toList();
    for (long nodeId : activeIds) {
      if (nodeIds.contains(nodeId)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "The drain of node %s was cancelled".formatted(ClusterMaps.formatNodeId(nodeId)));
      }
    }
    long replicaCount = 0;
    long leaderCount = 0;
    for (GroupStatus groupStatus : status.getGroupsList()) {
      GroupInfo group = groupStatus.getGroup();
      List<Long> movableIds =
          group.getReplicaNodeIdsList().containsAll(activeIds)
              ? group.getRetiringNodeIdsList()
              : ClusterMaps.listHostIds(group);
      replicaCount += movableIds.stream().filter(nodeIds::contains).count();
      if (nodeIds.contains(group.getLeaderNodeId())
          && group.getReplicaNodeIds(0) != group.getLeaderNodeId()) {
        leaderCount++;
      }
    }
    return replicaCount + leaderCount == 0
        ? describePendingFetch(status)
        : Optional.of(
            "%d replicas and %d leaderships to move".formatted(replicaCount, leaderCount));
  }

  /**
   * A draining node may hold the last copy of a JAR. Neither a disk without space nor a JAR that no
   * running node has blocks a drain.
   */
  static Optional<String> describePendingFetch(ClusterStatus status) {
    Set<String> unreachableAddresses =
        status.getNodesList().stream()
            .filter(node -> !node.getReachable())
            .map(node -> node.getNode().getAddress())
            .collect(Collectors.toSet());
    return status.getNodesList().stream()
        .filter(node -> node.getFetchingReleases() && !node.getDisk().getWriteBlocked())
        .filter(
            node ->
                node.getAwaitedReleaseSourcesCount() == 0
                    || !unreachableAddresses.containsAll(node.getAwaitedReleaseSourcesList()))
        .map(NodeStatus::getNode)
        .filter(node -> !node.getDraining())
        .findFirst()
        .map(node -> "node " + node.getAddress() + " to fetch releases");
  }

  /** A name may also be that of a removed node, and an ID that of a replaced one. */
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
                Stream.concat(
                        map.getNodesList().stream(), map.getRemovedNodesList().reversed().stream())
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
