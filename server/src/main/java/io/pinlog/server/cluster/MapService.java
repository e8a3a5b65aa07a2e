package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.RelayRequest;
import io.pinlog.client.Futures;
import io.pinlog.core.placement.MapUpdates;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads and changes the cluster map through the metadata leader. Each result is adopted as the
 * node's map. Thread-safe; a method blocks unless it returns a future.
 */
final class MapService {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration JOIN_PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final Membership membership;
  private final GroupTable groups;
  private final ControlClient control;
  private final MapCommitter committer;

  MapService(
      Membership membership, GroupTable groups, ControlClient control, MapCommitter committer) {
    this.committer = committer;
    this.membership = membership;
    this.groups = groups;
    this.control = control;
  }

  /** Returns a map that includes every change committed before this call. */
  ClusterMap readLatestMap() {
    return forwardUpdate(ClusterMapUpdate.getDefaultInstance());
  }

  /**
   * Tries the presumed leader of the metadata group, then each of its replicas once. A follower
   * then relays the update to those that failed, because only this node's link may be cut.
   */
  ClusterMap forwardUpdate(ClusterMapUpdate update) {
    List<Long> hostIds =
        ClusterMaps.listHostIds(
            ClusterMaps.findGroup(membership.requireMap(), Protocol.METADATA_GROUP_ID)
                .orElseThrow());
    Stream<Long> leaderId =
        Optional.ofNullable(groups.findGroup(Protocol.METADATA_GROUP_ID))
            .map(group -> group.getStatus().leaderId())
            .stream();
    String lastError = "it has no leader";
    List<NodeInfo> failedNodes = new ArrayList<>();
    NodeInfo follower = null;
    for (NodeInfo node :
        Stream.concat(leaderId, hostIds.stream())
            .distinct()
            .flatMap(id -> membership.findNode(id).stream())
            .toList()) {
      try {
        return node.getNodeId() == membership.getNodeId()
            ? Futures.await(executeUpdate(update))
            : requestMap(node, ControlRequest.newBuilder().setExecuteUpdate(update));
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        if (e.getCode() != ErrorCode.NOT_LEADER) {
          lastError = e.getFailure().getMessage();
        }
        if (node.getNodeId() != membership.getNodeId()) {
          if (e.getCode() == ErrorCode.NOT_LEADER) {
            follower = node;
          } else {
            failedNodes.add(node);
          }
        }
      }
    }
    if (follower != null && !failedNodes.isEmpty() && relayUpdate(follower, failedNodes, update)) {
      return membership.getMap();
    }
    throw new PinlogException(
        ErrorCode.UNAVAILABLE, "The metadata group did not complete the request: " + lastError);
  }

  /** Fails with {@code NOT_LEADER} unless this node leads the metadata group. */
  CompletableFuture<ClusterMap> executeUpdate(ClusterMapUpdate update) {
    // A node with a wrong advertised address must not replace the node that listens there.
    CompletableFuture<?> probe =
        update.hasJoinNode()
            ? control.sendRequest(
                update.getJoinNode(),
                ControlRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()),
                JOIN_PROBE_TIMEOUT)
            : CompletableFuture.completedFuture(true);
    return probe.thenCompose(
        _ ->
            committer.submitChange(
                map -> {
                  validateUpdate(map, update);
                  return MapUpdates.applyUpdate(map, update);
                }));
  }

  void fetchMap(NodeInfo node) {
    requestMap(node, ControlRequest.newBuilder().setGetMap(Empty.getDefaultInstance()));
  }

  /** Adopts the map of {@code seed}. If it has none, returns how many nodes wait at it. */
  int announceNode(NodeInfo seed) {
    return sendRequest(seed, ControlRequest.newBuilder().setAnnounceNode(membership.getLocalNode()))
        .getWaitingNodeCount();
  }

  /** Returns whether one of {@code targets} has executed {@code update}, and adopts its map. */
  private boolean relayUpdate(NodeInfo relayNode, List<NodeInfo> targets, ClusterMapUpdate update) {
    RelayRequest.Builder relay =
        RelayRequest.newBuilder()
            .addAllNodes(targets)
            .setRequest(
                ControlRequest.newBuilder()
                    .setExecuteUpdate(update)
                    .setCachedMapVersion(membership.getMap().getVersion()))
            .setTimeoutMs((int) REQUEST_TIMEOUT.toMillis());
    ControlResponse relayed =
        Futures.await(
            control
                .sendRequest(
                    relayNode, ControlRequest.newBuilder().setRelay(relay), REQUEST_TIMEOUT)
                .exceptionally(ControlClient::createFailureResponse));
    for (ControlResponse response : relayed.getRelay().getResponsesList()) {
      if (!response.hasFailure()) {
        membership.adoptDelta(response.getMapDelta());
        return true;
      }
      PinlogException failure = new PinlogException(response.getFailure());
      if (!failure.isRetryable()) {
        throw failure;
      }
    }
    return false;
  }

  /** Returns a map that is at least as new as the one in the response. */
  private ClusterMap requestMap(NodeInfo node, ControlRequest.Builder request) {
    sendRequest(node, request);
    return membership.getMap();
  }

  private ControlResponse sendRequest(NodeInfo node, ControlRequest.Builder request) {
    request.setCachedMapVersion(membership.getMap().getVersion());
    ControlResponse response = Futures.await(control.sendRequest(node, request, REQUEST_TIMEOUT));
    membership.adoptDelta(response.getMapDelta());
    return response;
  }

  private void validateUpdate(ClusterMap map, ClusterMapUpdate update) {
    if (update.hasJoinNode()) {

      long nodeId = update.getJoinNode().getNodeId();
      if (nodeId == 0 || membership.isExcluded(nodeId)) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Node ID %s is invalid or was removed; join with an empty data directory"
                .formatted(ClusterMaps.formatNodeId(nodeId)));
      }
    }
    long removedId = update.getRemoveNode().getNodeId();
    if (update.getRemoveNode().getLost() && !membership.isExcluded(removedId)) {
      // Retryable, because a declaration that missed this node arrives with a heartbeat.
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Node %s has not been declared lost".formatted(ClusterMaps.describeNode(map, removedId)));
    }
  }
}
