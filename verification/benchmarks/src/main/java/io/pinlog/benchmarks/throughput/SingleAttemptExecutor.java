package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;
import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.GroupStatus;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.PinlogClient;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Exposes the {@code OVERLOADED} refusals that the client otherwise hides by retrying. */
final class SingleAttemptExecutor implements RequestExecutor {
  private final PinlogClient client;
  private volatile @Nullable NavigableMap<Integer, String> leadersByFirstSlot;

  SingleAttemptExecutor(PinlogClient client) {
    this.client = client;
  }

  /** Sends later requests directly to the partitions' current leaders. */
  void disableRetries() {
    ClusterStatus status = await(new ClusterClient(client).getStatus());
    NavigableMap<Integer, String> leaders = new TreeMap<>();
    for (GroupStatus group : status.getGroupsList()) {
      for (NodeStatus node : status.getNodesList()) {
        if (group.getGroup().getGroupId() != Protocol.METADATA_GROUP_ID
            && node.getNode().getNodeId() == group.getGroup().getLeaderNodeId()) {
          leaders.put(group.getGroup().getSlots().getStart(), node.getNode().getAddress());
        }
      }
    }
    // A request that reaches a wrong node falls back to the client's routing.
    leaders.putIfAbsent(0, status.getNodes(0).getNode().getAddress());
    leadersByFirstSlot = leaders;
  }

  void enableRetries() {
    leadersByFirstSlot = null;
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    NavigableMap<Integer, String> leaders = leadersByFirstSlot;
    if (leaders == null) {
      return client.execute(request);
    }
    return client
        .executeOnNode(requireNonNull(leaders.floorEntry(request.getSlot())).getValue(), request)
        .exceptionallyCompose(
            error ->
                switch (PinlogException.from(error).getCode()) {
                  case NOT_LEADER, UNAVAILABLE -> client.execute(request);
                  default -> CompletableFuture.failedFuture(error);
                });
  }
}
