package io.pinlog.server.transport;

import static io.pinlog.api.ClusterMaps.formatNodeId;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.PeerHandshake;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What this node states in a handshake, and what it requires of the other side.
 *
 * @param incarnation random for each start of the process
 * @param clusterId yields an empty string while the node is not in a cluster
 * @param bannedNodes the nodes that may no longer replicate
 * @param requiredFeatureLevel yields the level that a node must support to replicate
 */
public record LocalIdentity(
    long nodeId,
    long incarnation,
    Supplier<String> clusterId,
    LongPredicate bannedNodes,
    IntSupplier requiredFeatureLevel) {
  static final int PROTOCOL_VERSION = 1;

  PeerHandshake.Builder createHandshake(long receiverId, boolean control) {
    return PeerHandshake.newBuilder()
        .setProtocolVersion(PROTOCOL_VERSION)
        .setClusterId(clusterId.get())
        .setSenderNodeId(nodeId)
        .setReceiverNodeId(receiverId)
        .setIncarnation(incarnation)
        .setMaxFeatureLevel(FeatureLevels.CURRENT_BUILD.getMaxFeatureLevel())
        .setControl(control);
  }

  /** Returns why {@code remote} is refused, or null if it is accepted. */
  @Nullable String findRefusal(PeerHandshake remote) {
    if (remote.getProtocolVersion() != PROTOCOL_VERSION) {
      return "expected peer protocol version %d, found %d"
          .formatted(PROTOCOL_VERSION, remote.getProtocolVersion());
    }
    if (remote.getReceiverNodeId() != nodeId
        && !(remote.getControl() && remote.getReceiverNodeId() == 0)) {
      return "expected node %s at the address, found node %s"
          .formatted(formatNodeId(remote.getReceiverNodeId()), formatNodeId(nodeId));
    }
    String localClusterId = clusterId.get();
    boolean bothInitialized = !localClusterId.isEmpty() && !remote.getClusterId().isEmpty();
    if (bothInitialized ? !localClusterId.equals(remote.getClusterId()) : !remote.getControl()) {
      return "expected both nodes in one cluster, found cluster IDs \"%.64s\" and \"%s\""
          .formatted(remote.getClusterId(), localClusterId);
    }
    if (!remote.getControl() && bannedNodes.test(remote.getSenderNodeId())) {
      return "node %s was removed from the cluster"
          .formatted(formatNodeId(remote.getSenderNodeId()));
    }
    // A control connection is how such a node gets the map that makes it stop.
    if (!remote.getControl() && remote.getMaxFeatureLevel() < requiredFeatureLevel.getAsInt()) {
      return "expected node %s to support feature level %d, found at most %d"
          .formatted(
              formatNodeId(remote.getSenderNodeId()),
              requiredFeatureLevel.getAsInt(),
              remote.getMaxFeatureLevel());
    }
    return null;
  }
}
