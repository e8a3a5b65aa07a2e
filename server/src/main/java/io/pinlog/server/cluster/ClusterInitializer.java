package io.pinlog.server.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.core.placement.InitialPlacement;
import io.pinlog.core.placement.UpgradePlanner;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Creates a cluster of this node and its seed nodes.
 *
 * <p>The node with the lowest ID keeps the first map that it is offered, and only that map goes to
 * the others. Concurrent and repeated attempts therefore agree. After a crash at any later point,
 * the remaining nodes fetch the map from their seeds.
 */
final class ClusterInitializer {
  private static final Duration INSTALL_TIMEOUT = Duration.ofSeconds(5);

  private final Membership membership;
  private final ControlClient control;
  private final MapService maps;
  private final StatusReporter statuses;

  ClusterInitializer(
      Membership membership, ControlClient control, MapService maps, StatusReporter statuses) {
    this.membership = membership;
    this.control = control;
    this.maps = maps;
    this.statuses = statuses;
  }

  /** Blocks until this node has the map. The groups elect their leaders afterwards. */
  ClusterMap initializeCluster(InitializeCluster parameters) {
    if (!membership.isInitialized()) {
      obtainMap(parameters);
      ControlRequest.Builder install =
          ControlRequest.newBuilder().setInstallMap(membership.requireMap());
      control.sendToAll(membership.getMap().getNodesList(), install, INSTALL_TIMEOUT);
    }
    ClusterMap map = membership.requireMap();
    checkParameter(
        map, "replication factor", parameters.getReplicationFactor(), map.getReplicationFactor());
    checkParameter(
        map, "partition count", parameters.getPartitionCount(), map.getGroupsCount() - 1);
    return map;
  }

  private void obtainMap(InitializeCluster parameters) {
    List<NodeStatus> seeds = statuses.fetchNodeStatuses(membership.getSeedNodes());
    for (NodeStatus seed : seeds) {
      if (!seed.getClusterId().isEmpty()) {
        maps.requestMap(seed.getNode(), ControlRequest.newBuilder().setGetMapAfterVersion(0));
        return;
      }
    }
    NavigableMap<Long, NodeInfo> nodes = new TreeMap<>();
    nodes.put(membership.getNodeId(), membership.getLocalNode());
    for (NodeStatus seed : seeds) {
      if (!seed.getReachable()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Initialization needs every node in --join. " + seed.getProblem());
      }
      nodes.put(seed.getNode().getNodeId(), seed.getNode());
    }
    int featureLevel =
        UpgradePlanner.selectInitialLevel(
            Stream.concat(Stream.of(statuses.createNodeStatus()), seeds.stream()).toList());
    ClusterMap proposal =
        InitialPlacement.createMap(nodes.values(), parameters).toBuilder()
            .setFeatureLevel(featureLevel)
            .setRequiredFeatureLevel(featureLevel)
            .build();
    maps.requestMap(
        nodes.sequencedValues().getFirst(), ControlRequest.newBuilder().setInstallMap(proposal));
  }

  private static void checkParameter(ClusterMap map, String name, int requested, int actual) {
    if (requested != 0 && requested != actual) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Cluster %s is already initialized: expected %s %d, found %d"
              .formatted(map.getClusterId(), name, requested, actual));
    }
  }
}
