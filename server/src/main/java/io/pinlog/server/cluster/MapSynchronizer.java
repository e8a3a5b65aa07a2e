package io.pinlog.server.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.PeerHeartbeat;
import io.pinlog.core.placement.StopPermits;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.transport.PeerTransport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the map when the control tree does not deliver it, and keeps the node's own entry in it
 * current. A node that is attached to the tree sends nothing. Runs on one background thread.
 */
final class MapSynchronizer {
  static final Duration INTERVAL = Duration.ofMillis(250);

  private static final Logger LOG = LoggerFactory.getLogger(MapSynchronizer.class);
  private static final long POLL_INTERVAL_MS = 1_000;

  /** Limits the nodes that wait for initialization to 100 polls a second in total. */
  private static final long POLL_MS_PER_WAITING_NODE = 10;

  /** The time that a new process gets to measure its peers' clocks. */
  private static final long CLOCK_MEASUREMENT_MS = 5_000;

  private final Membership membership;
  private final PeerTransport transport;
  private final MapService maps;
  private final GossipService gossip;
  private long nextPollNanos = System.nanoTime();
  private long nextJoinNanos = System.nanoTime();
  private Map<Long, PeerHeartbeat> previousHeartbeats = Map.of();
  private boolean registered;

  MapSynchronizer(
      Membership membership, PeerTransport transport, MapService maps, GossipService gossip) {
    this.membership = membership;
    this.transport = transport;
    this.maps = maps;
    this.gossip = gossip;
  }

  void synchronizeMap() {
    Map<Long, PeerHeartbeat> heartbeats = transport.getHeartbeats();
    heartbeats
        .values()
        .forEach(heartbeat -> heartbeat.getLostNodeIdsList().forEach(membership::recordLostNode));
    // The tree has had one interval to deliver the versions in the previous heartbeats.
    List<NodeInfo> newerPeers =
        previousHeartbeats.entrySet().stream()
            .filter(peer -> peer.getValue().getMapVersion() > membership.getMap().getVersion())
            .flatMap(peer -> membership.findNode(peer.getKey()).stream())
            .toList();
    previousHeartbeats = heartbeats;
    pollRandomNode(newerPeers);
    if ((heartbeats.isEmpty() || gossip.isDetached()) && System.nanoTime() - nextPollNanos >= 0) {
      nextPollNanos = drawDeadlineNanos(POLL_INTERVAL_MS);
      pollRandomNode(listUnconnectedNodes(heartbeats.keySet()));
    }
    registerLocalNode();
  }

  /**
   * Includes the seeds, which are all that a new node or one with a very old map can reach. A
   * connected peer is no substitute: its map may be as old, or this node's map may not list it.
   */
  private List<NodeInfo> listUnconnectedNodes(Set<Long> connectedIds) {
    List<NodeInfo> nodes = membership.getMap().getNodesList();
    return Stream.concat(
            nodes.stream()
                .filter(
                    node ->
                        node.getNodeId() != membership.getNodeId()
                            && !connectedIds.contains(node.getNodeId())),
            membership.getSeedNodes().stream())
        .toList();
  }

  private void pollRandomNode(List<NodeInfo> nodes) {
    if (nodes.isEmpty()) {
      return;
    }
    NodeInfo node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
    try {
      if (membership.isInitialized()) {
        maps.fetchMap(node);
      } else {
        long intervalMs = maps.announceNode(node) * POLL_MS_PER_WAITING_NODE;
        nextPollNanos = drawDeadlineNanos(Math.max(POLL_INTERVAL_MS, intervalMs));
      }
    } catch (PinlogException e) {
      LOG.debug("Cannot fetch the cluster map: {}", e.getMessage());
    }
  }

  /**
   * Joins while the map lacks this node. A changed address or zone is registered once per start, so
   * two copies of one data directory cannot overwrite each other's entry forever. Afterwards,
   * returns the stop permit of an earlier process.
   */
  private void registerLocalNode() {
    NodeInfo localNode = membership.getLocalNode();
    Optional<NodeInfo> entry = membership.findNode(localNode.getNodeId());
    registered |=
        entry.isPresent()
            && entry.get().toBuilder()
                .clearDraining()
                .clearStopPermit()
                .clearChangedVersion()
                .build()
                .equals(localNode);
    Optional<ClusterMapUpdate> update =
        entry.isEmpty() || !registered
            ? Optional.of(ClusterMapUpdate.newBuilder().setJoinNode(localNode).build())
            : planPermitReturn(entry.get());
    if (update.isPresent()
        && membership.isInitialized()
        && !membership.isExcluded(localNode.getNodeId())
        && System.nanoTime() - nextJoinNanos >= 0) {
      try {
        maps.forwardUpdate(update.get());
      } finally {
        nextJoinNanos = drawDeadlineNanos(POLL_INTERVAL_MS);
      }
    }
  }

  /** A permit without a process ID is compared in the cluster's time, not by one node's clock. */
  private Optional<ClusterMapUpdate> planPermitReturn(NodeInfo entry) {
    long startMs = membership.getProcessStartMs();
    long uptimeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) - startMs;
    if (!entry.hasStopPermit()
        || (entry.getStopPermit().getProcessId() == 0 && uptimeMs < CLOCK_MEASUREMENT_MS)) {
      return Optional.empty();
    }
    Set<Long> memberIds =
        Set.copyOf(membership.getMap().getNodesList().stream().map(NodeInfo::getNodeId).toList());
    return StopPermits.planReturn(
        entry,
        membership.getProcessId(),
        startMs + transport.readClusterTime(memberIds).getMonotonicOffsetMs());
  }

  /** The jitter keeps nodes that started together from sending together. */
  private static long drawDeadlineNanos(long meanDelayMs) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(meanDelayMs);
    return System.nanoTime() + delayNanos / 2 + ThreadLocalRandom.current().nextLong(delayNanos);
  }
}
