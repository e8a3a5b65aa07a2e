package io.pinlog.server.security;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.TokenRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.internal.Partitions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Spreads a revocation that the metadata group has stored. Thread-safe; blocks. */
record RevocationSender(RequestExecutor client, Function<String, RequestExecutor> nodeConnector) {
  /** Outlasts an election. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final Request REFRESH_REQUEST =
      Request.newBuilder()
          .setToken(TokenRequest.newBuilder().setRefresh(Empty.getDefaultInstance()))
          .build();

  RevocationSender(PinlogClient client) {
    this(
        client.withTimeout(TIMEOUT),
        address -> request -> client.executeOnNode(address, request, TIMEOUT));
  }

  /**
   * Commits the revocations to every group, or throws and names those that lack one. Returns the
   * addresses of the nodes that have not confirmed their own copy.
   */
  List<String> sendRevocations(List<String> revocationKeys) {
    ClusterMap map = Futures.await(new ClusterClient(client).getClusterMap());
    List<CompletableFuture<Optional<String>>> refreshes =
        map.getNodesList().stream().map(this::refreshNode).toList();
    List<Integer> missingGroupIds =
        FeatureLevels.getActiveLevel(map) < FeatureLevels.FOURTH_LEVEL
            ? List.of()
            : map.getGroupsList().stream()
                .map(group -> commitRevocations(group, revocationKeys))
                .toList()
                .stream()
                .flatMap(commit -> Futures.await(commit).stream())
                .toList();
    List<String> unconfirmedAddresses =
        refreshes.stream().flatMap(refresh -> Futures.await(refresh).stream()).toList();
    if (!missingGroupIds.isEmpty()) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.UNAVAILABLE)
              .setReason(Protocol.REVOCATION_INCOMPLETE_REASON)
              .setMessage(
                  "The revocation is stored, but groups %s have not committed it; repeat the command when they have a leader"
                      .formatted(missingGroupIds))
              .build());
    }
    return unconfirmedAddresses;
  }

  /** Yields the ID of {@code group} unless it, or all that it has split into, has committed. */
  private CompletableFuture<Optional<Integer>> commitRevocations(
      GroupInfo group, List<String> keys) {
    return CompletableFuture.allOf(
            keys.stream()
                .map(key -> Partitions.callEach(List.of(group), half -> sendCommand(half, key)))
                .toArray(CompletableFuture<?>[]::new))
        .handle(
            (_, error) -> {
              if (error != null && PinlogException.from(error).getCode() == ErrorCode.CONFLICT) {
                // The partition is fenced, which no repetition changes.
                throw PinlogException.from(error);
              }
              return error == null ? Optional.empty() : Optional.of(group.getGroupId());
            });
  }

  private CompletableFuture<Response> sendCommand(GroupInfo group, String key) {
    Request.Builder command =
        Request.newBuilder().setGroupId(group.getGroupId()).setRevokeToken(key);
    if (group.getGroupId() != Protocol.METADATA_GROUP_ID) {
      command.setPartitionSlots(group.getSlots());
    }
    return client.execute(command.build());
  }

  private CompletableFuture<Optional<String>> refreshNode(NodeInfo node) {
    return nodeConnector
        .apply(node.getAddress())
        .execute(REFRESH_REQUEST)
        .handle((_, error) -> error == null ? Optional.empty() : Optional.of(node.getAddress()));
  }
}
