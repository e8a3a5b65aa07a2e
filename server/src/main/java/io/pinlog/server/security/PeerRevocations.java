package io.pinlog.server.security;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ClusterRequest;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Asks other nodes about a token, for a request that must work without the metadata group. */
record PeerRevocations(Function<String, RequestExecutor> nodeConnector) {
  /** Tells the refusal of the token from that of the asking node's certificate. */
  private static final String REVOKED_REASON = "TOKEN_REVOKED";

  static PinlogException createRefusal(String tokenName) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.UNAUTHENTICATED)
            .setReason(REVOKED_REASON)
            .setMessage("Token " + tokenName + " is revoked")
            .build());
  }

  /**
   * Fails with {@code UNAUTHENTICATED} if a host of the metadata group, or of a group of {@code
   * lostNodeId}, knows the token's revocation. A node that does not answer counts for nothing.
   */
  CompletableFuture<?> checkToken(ClusterMap map, long lostNodeId, String tokenName) {
    Request request =
        Request.newBuilder()
            .setCluster(ClusterRequest.newBuilder().setGetNodeStatus(Empty.getDefaultInstance()))
            .setTokenName(tokenName)
            .build();
    return CompletableFuture.allOf(
        map.getGroupsList().stream()
            .filter(
                group ->
                    group.getGroupId() == Protocol.METADATA_GROUP_ID
                        || ClusterMaps.listHostIds(group).contains(lostNodeId))
            .flatMap(group -> ClusterMaps.listHostIds(group).stream())
            .distinct()
            .filter(nodeId -> nodeId != lostNodeId)
            .flatMap(nodeId -> ClusterMaps.findNode(map, nodeId).stream())
            .map(node -> askNode(node.getAddress(), request))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> askNode(String address, Request request) {
    return nodeConnector
        .apply(address)
        .execute(request)
        .handle(
            (_, error) -> {
              if (error != null
                  && PinlogException.from(error).getFailure().getReason().equals(REVOKED_REASON)) {
                throw PinlogException.from(error);
              }
              return true;
            });
  }
}
