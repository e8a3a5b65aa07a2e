package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.client.internal.Partitions;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The operations of {@link StoreClient} that take several requests to change ownership. */
final class OwnershipClient {
  /** How often a compare-and-set is tried when concurrent ones keep winning. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final RequestExecutor executor;
  private final StoreClient store;
  private final MetadataClient metadata;
  private final ClusterClient cluster;

  /** Lets the concurrent first handoffs of a stream type share one declaration. */
  private final Map<String, CompletableFuture<Empty>> pendingDeclarations =
      new ConcurrentHashMap<>();

  OwnershipClient(RequestExecutor executor, StoreClient store) {
    this.executor = executor;
    this.store = store;
    metadata = new MetadataClient(executor);
    cluster = new ClusterClient(executor);
  }

  CompletableFuture<Empty> declareStreamType(String streamType) {
    try {
      StreamIds.validateName("stream type", streamType);
    } catch (PinlogException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<Empty> declaration =
        pendingDeclarations.computeIfAbsent(streamType, this::startDeclaration);
    return declaration.whenComplete(
        (result, error) -> pendingDeclarations.remove(streamType, declaration));
  }

  private CompletableFuture<Empty> startDeclaration(String streamType) {
    // A conflict with a concurrent reservation is resolved by reading the key again.
    return retryConflicts(2, () -> reserveStreamType(streamType))
        .thenCompose(
            revision ->
                callPartitions(
                    group -> createStore(group).declareOnPartition(group.getGroupId(), streamType)))
        .thenApply(results -> Empty.getDefaultInstance());
  }

  CompletableFuture<Long> acquireStream(String streamId, String owner) {
    return retryConflicts(
            MAX_ATTEMPT_COUNT,
            () ->
                store
                    .loadHead(streamId)
                    .thenCompose(
                        stream ->
                            store.handOff(
                                createHandoff(owner, stream.getOwnership().getEpoch())
                                    .setStreamId(streamId)
                                    .build())))
        .thenApply(HandoffResponse::getEpoch);
  }

  CompletableFuture<StreamTypeEpochs> acquireStreamType(String streamType, String owner) {
    // Declares an unknown type once, instead of once per handoff.
    return cluster
        .listPartitions()
        .thenCompose(
            partitions -> store.getPartitionState(checkInitialized(partitions).get(0).getGroupId()))
        .thenCompose(
            state ->
                findRanges(state, streamType).isEmpty()
                    ? declareStreamType(streamType)
                    : CompletableFuture.completedFuture(Empty.getDefaultInstance()))
        .thenCompose(
            declared ->
                callPartitions(
                    group ->
                        retryConflicts(
                            MAX_ATTEMPT_COUNT, () -> acquirePartition(group, streamType, owner))))
        .thenApply(StreamTypeEpochs::new);
  }

  private CompletableFuture<Long> acquirePartition(
      GroupInfo group, String streamType, String owner) {
    int groupId = group.getGroupId();
    StoreClient partition = createStore(group);
    return partition
        .getPartitionState(groupId)
        .thenCompose(
            state -> {
              long epoch =
                  findRanges(state, streamType).stream()
                      .mapToLong(range -> range.getOwnership().getEpoch())
                      .max()
                      .orElse(0);
              return partition.handOff(
                  groupId, createHandoff(owner, epoch).setStreamType(streamType).build());
            })
        .thenApply(HandoffResponse::getEpoch);
  }

  private CompletableFuture<Long> reserveStreamType(String streamType) {
    String key = Protocol.STREAM_TYPE_KEY_PREFIX + streamType;
    return metadata
        .getEntry(key)
        .thenCompose(
            entry -> {
              if (entry.isEmpty()) {
                return metadata.putEntry(key, ByteString.EMPTY, 0);
              }
              if (!entry.get().getValue().isEmpty()) {
                throw new PinlogException(
                    ErrorCode.CONFLICT,
                    "Stream type %s: expected no application, found %s"
                        .formatted(streamType, entry.get().getValue().toStringUtf8()));
              }
              return CompletableFuture.completedFuture(entry.get().getRevision());
            });
  }

  /** Calls every partition concurrently, and returns the results by first slot. */
  private <T> CompletableFuture<NavigableMap<Integer, T>> callPartitions(
      Function<GroupInfo, CompletableFuture<T>> call) {
    return cluster
        .listPartitions()
        .thenCompose(
            partitions ->
                Partitions.callEach(
                    checkInitialized(partitions),
                    group ->
                        call.apply(group)
                            .thenApply(result -> Map.of(group.getSlots().getStart(), result))))
        .thenApply(
            entries -> {
              NavigableMap<Integer, T> results = new TreeMap<>();
              entries.forEach(results::putAll);
              return results;
            });
  }

  private StoreClient createStore(GroupInfo partition) {
    return new StoreClient(Partitions.requireSlots(executor, partition.getSlots()));
  }

  private static List<GroupInfo> checkInitialized(List<GroupInfo> partitions) {
    if (partitions.isEmpty()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The cluster is not initialized; run `pinlog cluster init`");
    }
    return partitions;
  }

  private static List<RangeOwnership> findRanges(PartitionState state, String streamType) {
    return state.getStreamTypesList().stream()
        .filter(type -> type.getStreamType().equals(streamType))
        .flatMap(type -> type.getRangesList().stream())
        .toList();
  }

  private static HandoffRequest.Builder createHandoff(String owner, long expectedEpoch) {
    return HandoffRequest.newBuilder()
        .setRequestId(UUID.randomUUID().toString())
        .setNewOwner(owner)
        .setExpectedEpoch(expectedEpoch);
  }

  private static <T> CompletableFuture<T> retryConflicts(
      int attemptCount, Supplier<CompletableFuture<T>> attempt) {
    return attempt
        .get()
        .exceptionallyCompose(
            error ->
                attemptCount > 1 && PinlogException.from(error).getCode() == ErrorCode.CONFLICT
                    ? retryConflicts(attemptCount - 1, attempt)
                    : CompletableFuture.failedFuture(error));
  }
}
