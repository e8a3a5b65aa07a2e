package io.pinlog.server.cluster;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.MapDeltas;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.ControlRequest;
import io.pinlog.api.v1.ControlResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MapVersion;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.RaiseFeatureLevel;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.WaitingNodeList;
import io.pinlog.core.placement.StopPermits;
import io.pinlog.core.placement.UpgradePlanner;
import io.pinlog.server.membership.Membership;
import io.pinlog.server.purge.ClusterPurge;
import io.pinlog.server.purge.NodePurger;
import io.pinlog.server.scrub.ScrubService;
import io.pinlog.server.transport.ControlClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Answers the cluster requests of clients and the control requests of other nodes, without
 * blocking.
 */
final class ControlPlane {
  private static final Duration DECLARATION_TIMEOUT = Duration.ofSeconds(3);

  private final Membership membership;
  private final ControlClient control;
  private final MapService maps;
  private final StatusReporter statuses;
  private final ClusterInitializer initializer;
  private final WaitingNodes waitingNodes = new WaitingNodes();
  private final ScrubService scrubs;
  private final NodePurger purger;
  private final LongSupplier clusterClockMs;
  private final Executor executor;

  ControlPlane(
      Membership membership,
      ControlClient control,
      MapService maps,
      StatusReporter statuses,
      ScrubService scrubs,
      NodePurger purger,
      LongSupplier clusterClockMs,
      Executor executor) {
    this.clusterClockMs = clusterClockMs;
    this.membership = membership;
    this.control = control;
    this.maps = maps;
    this.statuses = statuses;
    this.initializer = new ClusterInitializer(membership, control, maps, statuses, waitingNodes);
    this.scrubs = scrubs;
    this.purger = purger;
    this.executor = executor;
  }

  CompletableFuture<Response> handleClusterRequest(ClusterRequest request) {
    boolean blocking =
        !request.hasGetClusterMap() && !request.hasScrub() && !request.hasGetNodeStatus();
    return runOperation(
            blocking,
            () -> Response.newBuilder().setCluster(executeClusterRequest(request)).build())
        .exceptionally(error -> PinlogException.from(error).toResponse());
  }

  CompletableFuture<ControlResponse> handleControlRequest(ControlRequest request) {
    CompletableFuture<ControlResponse.Builder> response =
        switch (request.getOperationCase()) {
          case EXECUTE_UPDATE ->
              maps.executeUpdate(request.getExecuteUpdate())
                  .thenApply(map -> createMapResponse(map, request));
          case GET_NODE_STATUS, GET_MAP, ANNOUNCE_NODE ->
              runOperation(/* blocking= */ false, () -> executeControlRequest(request));
          default -> runOperation(/* blocking= */ true, () -> executeControlRequest(request));
        };
    return response
        .thenApply(ControlResponse.Builder::build)
        .exceptionally(ControlClient::createFailureResponse);
  }

  private ClusterResponse.Builder executeClusterRequest(ClusterRequest request) {
    ClusterResponse.Builder response = ClusterResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_CLUSTER_MAP -> {
        ClusterMap map = membership.requireMap();
        MapVersion cached = request.getCachedMap();
        yield cached.getClusterId().equals(map.getClusterId())
            ? response.setMapDelta(MapDeltas.createDelta(map, cached.getVersion()))
            : response.setClusterMap(statuses.createMapWithLeaders());
      }
      case INITIALIZE_CLUSTER ->
          response.setClusterMap(initializer.initializeCluster(request.getInitializeCluster()));
      case GET_CLUSTER_STATUS -> response.setClusterStatus(statuses.fetchClusterStatus());
      case GET_NODE_STATUS -> response.setNodeStatus(statuses.createNodeStatus());
      case UPDATE_MAP -> {
        if (request.getUpdateMap().hasJoinNode()
            || request.getUpdateMap().hasAssignGroup()
            || request.getUpdateMap().hasCompleteMove()
            || (request.getUpdateMap().hasSplit()
                && !request.getUpdateMap().getSplit().hasRequest())
            || request.getUpdateMap().hasRaiseFeatureLevel()) {
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Only a node may request " + request.getUpdateMap().getChangeCase());
        }
        yield response.setClusterMap(maps.forwardUpdate(addObservations(request.getUpdateMap())));
      }
      case SCRUB -> response.setScrub(scrubs.pollScrub(request.getScrub()));
      case PURGE ->
          response.setPurge(
              new ClusterPurge(
                      control, membership.requireMap(), maps::readLatestMap, request.getPurge())
                  .pollNodes());
      case FINALIZE_UPGRADE -> response.setClusterMap(finalizeUpgrade());
      case DECLARE_LOST ->
          response.setClusterMap(
              declareLost(request.getDeclareLost(), request.getAcceptsDataLoss()));
      case OPERATION_NOT_SET -> throw createUnknownOperationError();
    };
  }

  private ControlResponse.Builder executeControlRequest(ControlRequest request) {
    ControlResponse.Builder response = ControlResponse.newBuilder();
    return switch (request.getOperationCase()) {
      case GET_NODE_STATUS -> response.setNodeStatus(statuses.createNodeStatus());
      case GET_MAP -> createMapResponse(membership.getMap(), request);
      case ANNOUNCE_NODE ->
          membership.isInitialized()
              ? createMapResponse(membership.getMap(), request)
              : response.setWaitingNodeCount(waitingNodes.addNode(request.getAnnounceNode()));
      case LIST_WAITING_NODES ->
          response.setWaitingNodes(
              WaitingNodeList.newBuilder().addAllNodes(waitingNodes.listNodes()));
      case INSTALL_MAP -> {
        membership.adoptMap(request.getInstallMap());
        yield response;
      }
      case RELAY -> response.setRelay(control.relayRequest(request.getRelay()));
      case SCRUB_REPLICA ->
          response.setScrubReplica(scrubs.handleReplicaRequest(request.getScrubReplica()));
      case GET_PURGE_BARRIERS -> response.setPurgeBarriers(purger.readBarriers());
      case PURGE_NODE -> response.setPurgeNode(purger.pollPurge(request.getPurgeNode()));
      case RECORD_LOST_NODE -> {
        membership.recordLostNode(request.getRecordLostNode());
        yield response;
      }
      case EXECUTE_UPDATE, OPERATION_NOT_SET -> throw createUnknownOperationError();
    };
  }

  private ClusterMapUpdate addObservations(ClusterMapUpdate update) {
    if (!update.hasPermitStop()) {
      return update;
    }
    ClusterMap map = maps.readLatestMap();
    PermitStop request = update.getPermitStop();
    List<NodeStatus> observed =
        statuses.fetchNodeStatuses(StopPermits.listAffectedNodes(map, request));
    return update.toBuilder()
        .setPermitStop(
            StopPermits.addObservations(map, observed, request, clusterClockMs.getAsLong()))
        .build();
  }

  private ClusterMap finalizeUpgrade() {
    ClusterMap map = maps.readLatestMap();
    while (true) {
      Optional<RaiseFeatureLevel> step =
          UpgradePlanner.planNextStep(map, statuses.fetchNodeStatuses(map.getNodesList()));
      if (step.isEmpty()) {
        return map;
      }
      map =
          maps.forwardUpdate(
              ClusterMapUpdate.newBuilder().setRaiseFeatureLevel(step.get()).build());
    }
  }

  private static ControlResponse.Builder createMapResponse(ClusterMap map, ControlRequest request) {
    return ControlResponse.newBuilder()
        .setMapDelta(MapDeltas.createDelta(map, request.getCachedMapVersion()));
  }

  /**
   * A node that is down now learns the declaration from its peers' heartbeats. A declaration is in
   * this node's status before the other statuses are read, so of two concurrent ones at least one
   * is checked against the other.
   */
  private ClusterMap declareLost(long nodeId, boolean acceptsDataLoss) {
    ClusterMap map = membership.requireMap();
    List<NodeStatus> reachableNodes = new ArrayList<>();
    membership.declareLostNode(
        nodeId,
        () -> {
          reachableNodes.addAll(fetchStatusesByAddress(map));
          if (!membership.isExcluded(nodeId)) {
            checkDeclaration(map, nodeId, acceptsDataLoss, reachableNodes);
          }
        });
    control.sendToAll(
        reachableNodes.stream()
            .filter(status -> !status.getClusterId().isEmpty())
            .map(NodeStatus::getNode)
            .toList(),
        ControlRequest.newBuilder().setRecordLostNode(nodeId),
        DECLARATION_TIMEOUT);
    return map;
  }

  /** Without a quorum, the map does not show that a member's disk has been replaced. */
  private List<NodeStatus> fetchStatusesByAddress(ClusterMap map) {
    List<NodeInfo> addresses =
        Stream.concat(
                map.getNodesList().stream(),
                map.getRemovedNodesList().stream()
                    .filter(node -> !membership.isBanned(node.getNodeId())))
            .filter(node -> node.getNodeId() != membership.getNodeId())
            .map(node -> node.toBuilder().clearNodeId().build())
            .toList();
    return Stream.concat(
            statuses.fetchNodeStatuses(addresses).stream(), Stream.of(statuses.createNodeStatus()))
        .filter(NodeStatus::getReachable)
        .toList();
  }

  private void checkDeclaration(
      ClusterMap map, long nodeId, boolean acceptsDataLoss, List<NodeStatus> reachableNodes) {
    if (ClusterMaps.listHostedGroups(map, nodeId).isEmpty()) {
      ClusterMaps.requireNode(map, nodeId);
    }
    if (reachableNodes.stream().anyMatch(status -> status.getNode().getNodeId() == nodeId)) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          ("Node %s is running; remove it without --lost. If a group waits for it because it"
                  + " has no data, stop the node and repeat this command")
              .formatted(ClusterMaps.describeNode(map, nodeId)));
    }
    new LostNodeCheck(map, nodeId, acceptsDataLoss, membership::isExcluded, reachableNodes)
        .checkMajoritiesRemain();
  }

  private <T> CompletableFuture<T> runOperation(boolean blocking, Supplier<T> operation) {
    try {
      return CompletableFuture.supplyAsync(operation, blocking ? executor : Runnable::run);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(
          new PinlogException(
              ErrorCode.OVERLOADED,
              "Node %s is stopping or has too many cluster operations in progress"
                  .formatted(membership.getLocalNode().getAddress()),
              e));
    }
  }

  private static PinlogException createUnknownOperationError() {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT, "The cluster request has no operation that this node supports");
  }
}
