package io.pinlog.server.release;

import com.google.protobuf.ByteString;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BlobResponse;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.server.cluster.ClusterNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/**
 * Copies a JAR to a majority of every group. The request travels down the fan-out tree, where each
 * node fetches the JAR from its parent, and then from one replica of each group to the others. The
 * count of copies that a node serves is thus bounded at any cluster size.
 */
final class ReleaseReplicator {
  /** Transfers outlast this timeout, so a repeated request continues where the last one ended. */
  private static final Duration TIMEOUT = Duration.ofSeconds(25);

  private final ClusterNode node;

  private final PinlogClient client;
  private final BiFunction<ByteString, String, CompletableFuture<Boolean>> localStore;

  /** {@code localStore} makes a release from a source address durable on this node. */
  ReleaseReplicator(
      ClusterNode node,
      PinlogClient client,
      BiFunction<ByteString, String, CompletableFuture<Boolean>> localStore) {
    this.localStore = localStore;
    this.node = node;

    this.client = client;
  }

  /** Fails with {@code UNAVAILABLE} unless a majority of every group has synced the JAR. */
  CompletableFuture<?> replicateInAllGroups(ByteString release, String sourceAddress) {
    List<GroupInfo> groups = node.getClusterMap().getGroupsList();
    if (groups.isEmpty()) {
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The cluster is not initialized");
    }
    FanOutRequest.Builder fanOut = FanOutRequest.newBuilder();
    fanOut
        .getTemplateBuilder()
        .getBlobBuilder()
        .setRelease(release)
        .getReplicateInGroupBuilder()
        .setSourceAddress(sourceAddress);
    for (GroupInfo group : groups) {
      fanOut
          .addVariantsBuilder()
          .setGroupId(group.getGroupId())
          .getBlobBuilder()
          .getReplicateInGroupBuilder()
          .addAllReplicaNodeIds(group.getReplicaNodeIdsList());
    }
    return Futures.collectResults(client.withTimeout(TIMEOUT).executeAll(fanOut.build()))
        .thenAccept(responses -> checkMajorities(release, groups, responses));
  }

  /**
   * Answers as soon as a majority of {@code replicaIds} has synced the JAR, or all have replied.
   */
  CompletableFuture<BlobResponse.Builder> replicateInGroup(
      ByteString release, String sourceAddress, List<Long> replicaIds) {
    CompletableFuture<BlobResponse.Builder> result = new CompletableFuture<>();
    AtomicInteger holderCount = new AtomicInteger();
    ClusterMap map = node.getClusterMap();
    List<CompletableFuture<Boolean>> copies = new ArrayList<>();
    for (long replicaId : replicaIds) {
      copies.add(
          copyToNode(release, sourceAddress, map, replicaId)
              .thenApply(
                  stored ->
                      stored
                          && holderCount.incrementAndGet() > replicaIds.size() / 2
                          && result.complete(BlobResponse.newBuilder().setStored(true))));
    }
    Futures.collectResults(copies)
        .whenComplete(
            (_, error) ->
                result.complete(
                    BlobResponse.newBuilder()
                        .setProblem(
                            error == null
                                ? "a replica was replaced"
                                : PinlogException.from(error).getFailure().getMessage())));
    return result;
  }

  private CompletableFuture<Boolean> copyToNode(
      ByteString release, String sourceAddress, ClusterMap map, long nodeId) {
    if (nodeId == node.getNodeId()) {
      return localStore.apply(release, sourceAddress);
    }
    Request.Builder fetch = Request.newBuilder();
    fetch.getBlobBuilder().setRelease(release).getFetchBuilder().setSourceAddress(sourceAddress);
    // A node that lost its disk has a new ID at the same address.
    return ClusterMaps.findNode(map, nodeId)
        .map(
            peer ->
                client
                    .executeOnNode(peer.getAddress(), fetch.build(), TIMEOUT.dividedBy(2))
                    .thenApply(response -> response.getBlob().getNodeId() == nodeId))
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  private static void checkMajorities(
      ByteString release, List<GroupInfo> groups, List<Response> responses) {
    for (int index = 0; index < groups.size(); index++) {
      BlobResponse response = responses.get(index).getBlob();
      if (!response.getStored()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Release %s did not reach a majority of group %d: %s"
                .formatted(
                    Hashes.formatHex(release),
                    groups.get(index).getGroupId(),
                    response.getProblem()));
      }
    }
  }
}
