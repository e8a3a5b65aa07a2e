package io.pinlog.server.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.server.transport.PeerTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node's map current, and the node's own entry in it. Runs on one background thread.
 *
 * <p>A node fetches the map from a peer whose heartbeat shows a later version. It also polls one
 * random other node a second, so that a version spreads in a logarithmic number of rounds at a
 * constant cost per node.
 */
final class MapSynchronizer {
  private static final Logger LOGGER = LoggerFactory.getLogger(MapSynchronizer.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Membership membership;
  private final GroupTable groups;
  private final PeerTransport transport;
  private final MapService maps;
  private long nextPollNanos = System.nanoTime();
  private long nextJoinNanos = System.nanoTime();
  private long refreshedTerm;
  private boolean registered;

  MapSynchronizer(
      Membership membership, GroupTable groups, PeerTransport transport, MapService maps) {
    this.membership = membership;
    this.groups = groups;
    this.transport = transport;
    this.maps = maps;
  }

  void synchronizeMap() {
    Map<Long, PeerHeartbeat> heartbeats = transport.getHeartbeats();
    heartbeats
        .values()
        .forEach(heartbeat -> heartbeat.getLostNodeIdsList().forEach(membership::recordLostNode));
    if (System.nanoTime() - nextPollNanos >= 0) {
      nextPollNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
      selectRandomNode(listUnconnectedNodes(heartbeats.keySet())).ifPresent(this::fetchMap);
    }
    selectRandomNode(
            heartbeats.entrySet().stream()
                .filter(peer -> peer.getValue().getMapVersion() > membership.getMap().getVersion())
                .flatMap(peer -> membership.findNode(peer.getKey()).stream())
                .toList())
        .ifPresent(this::fetchMap);
    registerLocalNode();
    refreshAsMetadataLeader();
  }

  /** Includes the seeds, which are all that a new node or one with a very old map can reach. */
  private List<NodeInfo> listUnconnectedNodes(Set<Long> connectedIds) {
    List<NodeInfo> nodes = membership.getMap().getNodesList();
    return Stream.concat(
            nodes.stream()
                .filter(
                    node ->
                        node.getNodeId() != membership.getNodeId()
                            && !connectedIds.contains(node.getNodeId())),
            membership.getSeedNodes().stream().filter(_ -> connectedIds.isEmpty()))
        .toList();
  }

  private void fetchMap(NodeInfo node) {
    try {
      maps.requestMap(
          node,
          ControlRequest.newBuilder().setGetMapAfterVersion(membership.getMap().getVersion()));
    } catch (PinlogException e) {
      LOGGER.debug("Cannot fetch the cluster map: {}", e.getMessage());
    }
  }

  /**
   * Joins while the map lacks this node. A changed address or zone is registered once per start, so
   * two copies of one data directory cannot overwrite each other's entry forever.
   */
  private void registerLocalNode() {
    NodeInfo localNode = membership.getLocalNode();
    Optional<NodeInfo> entry = membership.findNode(localNode.getNodeId());
    registered |=
        entry.isPresent() && entry.get().toBuilder().clearDraining().build().equals(localNode);
    if ((entry.isEmpty() || !registered)
        && membership.isInitialized()
        && !membership.isExcluded(localNode.getNodeId())
        && System.nanoTime() - nextJoinNanos >= 0) {
      nextJoinNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
      maps.forwardUpdate(ClusterMapUpdate.newBuilder().setJoinNode(localNode).build());
    }
  }

  /** The previous leader may have stopped between committing a map and announcing it. */
  private void refreshAsMetadataLeader() {
    GroupRuntime group = groups.findGroup(Protocol.METADATA_GROUP_ID);
    if (group == null) {
      return;
    }
    ReplicaStatus status = group.getStatus();
    if (status.leaderReady() && status.term() != refreshedTerm) {
      maps.readLatestMap();
      refreshedTerm = status.term();
    }
  }

  private static Optional<NodeInfo> selectRandomNode(List<NodeInfo> nodes) {
    return nodes.isEmpty()
        ? Optional.empty()
        : Optional.of(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
  }
}
