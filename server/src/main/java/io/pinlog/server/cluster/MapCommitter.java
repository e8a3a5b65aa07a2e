package io.pinlog.server.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.UnaryOperator;

/**
 * Commits changes to the authoritative cluster map, which is one key of the metadata group. The
 * changes that wait together share one read and one write. Thread-safe.
 */
final class MapCommitter {
  /** Absent until the first change: the initial map is distributed by initialization. */
  private static final String MAP_KEY = GroupRuntime.RESERVED_KEY_PREFIX + "map";

  private static final int MAX_PENDING_CHANGES = 4_096;

  /** Each write costs every node a message, so a larger cluster collects larger batches. */
  private static final Duration WRITE_PAUSE_PER_NODE = Duration.ofNanos(500_000);

  private record Change(UnaryOperator<ClusterMap> function, CompletableFuture<ClusterMap> result) {}

  private final Membership membership;
  private final GroupTable groups;
  private final MetadataClient metadata = new MetadataClient(this::executeOnLocalReplica);
  private final BlockingQueue<Change> changes = new LinkedBlockingQueue<>(MAX_PENDING_CHANGES);

  MapCommitter(Membership membership, GroupTable groups) {
    this.membership = membership;
    this.groups = groups;
  }

  /**
   * Applies {@code function} to the latest map. Completes once the result is committed and adopted,
   * and fails with {@code NOT_LEADER} unless this node leads the metadata group.
   */
  CompletableFuture<ClusterMap> submitChange(UnaryOperator<ClusterMap> function) {
    Change change = new Change(function, new CompletableFuture<>());
    if (!changes.offer(change)) {
      throw new PinlogException(
          ErrorCode.OVERLOADED, MAX_PENDING_CHANGES + " changes of the cluster map are pending");
    }
    return change.result();
  }

  /** Blocks until a change is pending, and commits one batch. Runs on one background thread. */
  void commitChanges() {
    try {
      List<Change> batch = new ArrayList<>(List.of(changes.take()));
      changes.drainTo(batch);
      long version = membership.getMap().getVersion();
      try {
        commitBatch(batch);
      } catch (PinlogException e) {
        batch.forEach(change -> change.result().completeExceptionally(e));
      }
      if (membership.getMap().getVersion() != version) {
        Thread.sleep(WRITE_PAUSE_PER_NODE.multipliedBy(membership.getMap().getNodesCount()));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void commitBatch(List<Change> batch) {
    Optional<MetadataEntry> stored = Futures.await(metadata.getEntry(MAP_KEY));
    ClusterMap map =
        stored
            .map(entry -> StoredMessages.parseMessage(ClusterMap.parser(), entry.getValue()))
            .orElse(membership.getMap());
    long storedVersion = map.getVersion();
    // A refusal may depend on an earlier change of the batch, so it also waits for the write.
    Map<Change, PinlogException> refusals = new HashMap<>();
    for (Change change : batch) {
      try {
        map = change.function().apply(map);
      } catch (PinlogException e) {
        refusals.put(change, e);
      }
    }
    if (map.getVersion() != storedVersion) {
      writeMap(map, stored.map(MetadataEntry::getRevision).orElse(0L));
    }
    membership.adoptMap(map);
    refusals.forEach((change, refusal) -> change.result().completeExceptionally(refusal));
    for (Change change : batch) {
      change.result().complete(map);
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
