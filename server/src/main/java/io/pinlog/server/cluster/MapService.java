package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.client.MetadataClient;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.placement.MapUpdates;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads and changes the authoritative cluster map, which is one key of the metadata group. Each
 * result is adopted as the node's map. Thread-safe; every method blocks.
 */
final class MapService {
  /** Absent until the first change: the initial map is distributed by initialization. */
  private static final String MAP_KEY = GroupRuntime.RESERVED_KEY_PREFIX + "map";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration JOIN_PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final Membership membership;
  private final GroupTable groups;
  private final ControlClient control;
  private final MetadataClient metadata = new MetadataClient(this::executeOnLocalReplica);

  MapService(Membership membership, GroupTable groups, ControlClient control) {
    this.membership = membership;
    this.groups = groups;
    this.control = control;
  }

  /** Returns a map that includes every change committed before this call. */
  ClusterMap readLatestMap() {
    return forwardUpdate(ClusterMapUpdate.getDefaultInstance());
  }

  /** Tries the presumed leader of the metadata group, then each of its replicas once. */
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
    for (NodeInfo node :
        Stream.concat(leaderId, hostIds.stream())
            .distinct()
            .flatMap(id -> membership.findNode(id).stream())
            .toList()) {
      try {
        return node.getNodeId() == membership.getNodeId()
            ? executeUpdate(update)
            : requestMap(node, ControlRequest.newBuilder().setExecuteUpdate(update));
      } catch (PinlogException e) {
        if (!e.isRetryable()) {
          throw e;
        }
        if (e.getCode() != ErrorCode.NOT_LEADER) {
          lastError = e.getFailure().getMessage();
        }
      }
    }
    throw new PinlogException(
        ErrorCode.UNAVAILABLE, "The metadata group did not complete the request: " + lastError);
  }

  /** Fails with {@code NOT_LEADER} unless this node leads the metadata group. */
  ClusterMap executeUpdate(ClusterMapUpdate update) {
    if (update.hasJoinNode()) {
      // A node with a wrong advertised address must not replace the node that listens there.
      Futures.await(
          control.sendRequest(
              update.getJoinNode(),
              ControlRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()),
              JOIN_PROBE_TIMEOUT));
    }
    return commitUpdate(update);
  }

  private synchronized ClusterMap commitUpdate(ClusterMapUpdate update) {
    Optional<MetadataEntry> stored = Futures.await(metadata.getEntry(MAP_KEY));
    ClusterMap map =
        stored
            .map(entry -> StoredMessages.parseMessage(ClusterMap.parser(), entry.getValue()))
            .orElse(membership.getMap());
    validateUpdate(map, update);
    ClusterMap updated = MapUpdates.applyUpdate(map, update);
    if (updated.getVersion() != map.getVersion()) {
      writeMap(updated, stored.map(MetadataEntry::getRevision).orElse(0L));
    }
    membership.adoptMap(updated);
    return updated;
  }

  /** Sends a request whose response is a map. */
  ClusterMap requestMap(NodeInfo node, ControlRequest.Builder request) {
    ClusterMap map =
        Futures.await(control.sendRequest(node, request, REQUEST_TIMEOUT)).getClusterMap();
    membership.adoptMap(map);
    return map;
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

  private void writeMap(ClusterMap map, long expectedRevision) {
    try {
      Futures.await(metadata.putEntry(MAP_KEY, map.toByteString(), expectedRevision));
    } catch (PinlogException e) {
      throw e.getCode() == ErrorCode.CONFLICT
          ? new PinlogException(ErrorCode.UNAVAILABLE, "Another leader changed the cluster map", e)
          : e;
    }
  }

  private CompletableFuture<Response> executeOnLocalReplica(Request request) {
    GroupRuntime group = groups.findGroup(Protocol.METADATA_GROUP_ID);
    if (group == null) {
      throw new PinlogException(
          ErrorCode.NOT_LEADER,
          "Node %s has no replica of the metadata group"
              .formatted(membership.getLocalNode().getAddress()));
    }
    List<Request> requests = List.of(request);
    return (request.hasMetadataCommand()
            ? group.replicateCommands(requests)
            : group.executeQueries(requests))
        .thenApply(
            responses -> {
              if (responses.getFirst().hasFailure()) {
                throw new PinlogException(responses.getFirst().getFailure());
              }
              return responses.getFirst();
            });
  }
}
