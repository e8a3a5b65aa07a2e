package io.pinlog.client;

import io.pinlog.api.Edits;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterMapUpdate;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.ClusterResponse;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.DrainNode;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.InitializeCluster;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.PermitStop;
import io.pinlog.api.v1.PlacementSettings;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.RemoveNode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.ScrubRequest;
import io.pinlog.api.v1.SplitUpdate;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Cluster administration. Thread-safe and non-blocking; every operation is idempotent. */
public final class ClusterClient {
  private final RequestExecutor executor;

  public ClusterClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Initializes the cluster with the default replication factor and partition count. */
  public CompletableFuture<ClusterMap> initializeCluster() {
    return initializeCluster(0, 0);
  }

  /**
   * Creates a cluster of the answering node and its seed nodes, or returns the existing one. Fails
   * with {@code UNAVAILABLE} while a seed node is unreachable. 0 selects a parameter's default.
   */
  public CompletableFuture<ClusterMap> initializeCluster(
      int replicationFactor, int partitionCount) {
    return initializeCluster(
        InitializeCluster.newBuilder()
            .setReplicationFactor(replicationFactor)
            .setPartitionCount(partitionCount)
            .build());
  }

  public CompletableFuture<ClusterMap> initializeCluster(InitializeCluster parameters) {
    return execute(ClusterRequest.newBuilder().setInitializeCluster(parameters))
        .thenApply(ClusterResponse::getClusterMap);
  }

  /** Returns the answering node's cached map. */
  public CompletableFuture<ClusterMap> getClusterMap() {
    return execute(ClusterRequest.newBuilder().setGetClusterMap(Empty.getDefaultInstance()))
        .thenApply(ClusterResponse::getClusterMap);
  }

  /** Returns every group except the metadata group, in slot order. */
  public CompletableFuture<List<GroupInfo>> listPartitions() {
    return getClusterMap()
        .thenApply(
            map ->
                map.getGroupsList().stream()
                    .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
                    .sorted(Comparator.comparingInt(group -> group.getSlots().getStart()))
                    .toList());
  }

  /** Returns the status of every node and group. Needs no quorum. */
  public CompletableFuture<ClusterStatus> getStatus() {
    return execute(ClusterRequest.newBuilder().setGetClusterStatus(Empty.getDefaultInstance()))
        .thenApply(ClusterResponse::getClusterStatus);
  }

  /** Returns the status of the answering node only. */
  public CompletableFuture<NodeStatus> getNodeStatus() {
    return execute(ClusterRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()))
        .thenApply(ClusterResponse::getNodeStatus);
  }

  /**
   * Raises the feature level to that of the nodes' build, after which older builds cannot run.
   * Fails with {@code CONFLICT} while a node is older than another or does not answer.
   */
  public CompletableFuture<ClusterMap> finalizeUpgrade() {
    return execute(ClusterRequest.newBuilder().setFinalizeUpgrade(Empty.getDefaultInstance()))
        .thenApply(ClusterResponse::getClusterMap);
  }

  /** Starts or cancels a drain. Leaderships and replicas move after the future completes. */
  public CompletableFuture<ClusterMap> setDraining(long nodeId, boolean draining) {
    return setDraining(List.of(nodeId), draining);
  }

  /** Changes all nodes at once, so that none receives the replicas of another. */
  public CompletableFuture<ClusterMap> setDraining(Collection<Long> nodeIds, boolean draining) {
    return updateMap(
        ClusterMapUpdate.newBuilder()
            .setDrainNode(DrainNode.newBuilder().addAllNodeIds(nodeIds).setCancel(!draining)));
  }

  /**
   * Obtains or returns the nodes' stop permits. Fails with {@code CONFLICT} if a group would keep
   * no majority of healthy voters without a permit. A restart returns a node's permit.
   */
  public CompletableFuture<ClusterMap> setStopPermitted(
      Collection<Long> nodeIds, boolean permitted) {
    return updateMap(
        ClusterMapUpdate.newBuilder()
            .setPermitStop(PermitStop.newBuilder().addAllNodeIds(nodeIds).setCancel(!permitted)));
  }

  /** Replaces the settings that are present in {@code settings}. */
  public CompletableFuture<ClusterMap> changeSettings(PlacementSettings settings) {
    return updateMap(ClusterMapUpdate.newBuilder().setChangeSettings(settings));
  }

  /** Requests a split of {@code partition}, unless it no longer has the given slots. */
  public CompletableFuture<ClusterMap> splitPartition(GroupInfo partition) {
    return updateMap(
        ClusterMapUpdate.newBuilder()
            .setSplit(SplitUpdate.newBuilder().setRequest(Splits.createTarget(partition))));
  }

  /** Removes a drained node. Fails with {@code CONFLICT} while it holds a replica. */
  public CompletableFuture<ClusterMap> removeNode(long nodeId) {
    return updateMap(
        ClusterMapUpdate.newBuilder().setRemoveNode(RemoveNode.newBuilder().setNodeId(nodeId)));
  }

  /**
   * Tells the other nodes to stop waiting for a node whose data is lost. Needs no quorum. The
   * metadata leader then removes the node.
   */
  public CompletableFuture<ClusterMap> declareLostNode(long nodeId) {
    return declareLostNode(nodeId, /* acceptsDataLoss= */ false);
  }

  /** With {@code acceptsDataLoss}, the remaining voters may be stopped or have damaged logs. */
  public CompletableFuture<ClusterMap> declareLostNode(long nodeId, boolean acceptsDataLoss) {
    return execute(
            ClusterRequest.newBuilder().setDeclareLost(nodeId).setAcceptsDataLoss(acceptsDataLoss))
        .thenApply(ClusterResponse::getClusterMap);
  }

  /** Declares a node lost, then removes it, which needs the metadata group. */
  public CompletableFuture<ClusterMap> removeLostNode(long nodeId) {
    return declareLostNode(nodeId)
        .thenCompose(
            declared ->
                updateMap(
                    ClusterMapUpdate.newBuilder()
                        .setRemoveNode(RemoveNode.newBuilder().setNodeId(nodeId).setLost(true))));
  }

  /** Starts or polls a scrub of the answering node's log, node files and releases. */
  public CompletableFuture<ScrubReport> pollNodeScrub(long scrubId) {
    return execute(
            ClusterRequest.newBuilder().setScrub(ScrubRequest.newBuilder().setScrubId(scrubId)))
        .thenApply(ClusterResponse::getScrub);
  }

  /** Starts or polls a scrub that verifies, compares and repairs the replicas of a group. */
  public CompletableFuture<ScrubReport> pollGroupScrub(int groupId, long scrubId) {
    ClusterRequest.Builder scrub =
        ClusterRequest.newBuilder()
            .setScrub(ScrubRequest.newBuilder().setScrubId(scrubId).setGroupId(groupId));
    return executor
        .execute(Request.newBuilder().setGroupId(groupId).setCluster(scrub).build())
        .thenApply(response -> response.getCluster().getScrub());
  }

  /** Completes once all that was deleted before this call is in no file of any node. */
  public CompletableFuture<PurgeReport> purgeCluster() {
    return purgeCluster(UUID.randomUUID().toString(), report -> {});
  }

  /**
   * Starts a purge, or awaits the one with {@code requestId}. Fails with {@code UNAVAILABLE}, and
   * names the cause, if for 10 s a node is down, a group has no leader or a projection fails.
   *
   * @param listener receives the report of each poll, and must not block
   */
  public CompletableFuture<PurgeReport> purgeCluster(
      String requestId, Consumer<PurgeReport> listener) {
    return new PurgePoller(executor, requestId, listener).runPurge();
  }

  private CompletableFuture<ClusterMap> updateMap(ClusterMapUpdate.Builder update) {
    return Edits.executeEdit(
            revision ->
                execute(ClusterRequest.newBuilder().setUpdateMap(update.setEditRevision(revision))))
        .thenApply(ClusterResponse::getClusterMap);
  }

  private CompletableFuture<ClusterResponse> execute(ClusterRequest.Builder request) {
    return executor
        .execute(Request.newBuilder().setCluster(request).build())
        .thenApply(Response::getCluster);
  }
}
