package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * The refused deliveries of feature level 1, whose state machine has no table for them. They are
 * values of the receiver's partition instead, which only its owner can write. The store does not
 * check appends against them, so the owner must. Thread-safe, and no method blocks.
 */
final class FirstLevelRefusals {
  private static final String TABLE = Deliveries.FIRST_LEVEL_REFUSAL_TABLE;

  private final StoreClient store;
  private final Cache<OwnedPartition, Boolean> convertedPartitions =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  FirstLevelRefusals(StoreClient store) {
    this.store = store;
  }

  /** Fails with the stored refusal of {@code signal}, if it has one. */
  CompletableFuture<?> checkNotRefused(OwnedPartition partition, SignalRequest signal) {
    if (partition.getFeatureLevel() >= FeatureLevels.SECOND_LEVEL) {
      // The conversion may not have waited for this attempt.
      return CompletableFuture.failedFuture(createRetryException(partition));
    }
    return readRefusals(
            partition,
            ReadValuesRequest.newBuilder()
                .addKeys(createKey(signal.getStreamId(), signal.getDeliveryId())))
        .thenAccept(
            refusals -> {
              if (!refusals.isEmpty()) {
                throw PinlogException.fromRemoteFailure(refusals.getFirst().getFailure());
              }
            });
  }

  /** Once this has succeeded, earlier owners are fenced, and later ones read the refusal. */
  CompletableFuture<?> storeRefusal(OwnedPartition partition, Delivery refusal) {
    return writeEntry(partition, refusal, entry -> entry.setValue(refusal.toByteString()));
  }

  /** Moves the refusals to the table of level 2. Must precede each delivery at that level. */
  CompletableFuture<Boolean> convertRefusals(OwnedPartition partition) {
    if (convertedPartitions.getIfPresent(partition) != null) {
      return CompletableFuture.completedFuture(true);
    }
    return readRefusals(partition, ReadValuesRequest.newBuilder())
        .thenCompose(
            refusals -> {
              if (refusals.isEmpty()) {
                convertedPartitions.put(partition, true);
              }
              return CompletableFuture.allOf(
                      refusals.stream()
                          .map(
                              refusal ->
                                  store
                                      .refuseDelivery(refusal)
                                      .thenCompose(
                                          _ ->
                                              writeEntry(
                                                  partition,
                                                  refusal,
                                                  KeyValue.Builder::clearValue)))
                          .toArray(CompletableFuture<?>[]::new))
                  .thenCompose(_ -> convertRefusals(partition));
            });
  }

  /** Reads one page. Before the handoff, the previous owner could still add a refusal. */
  private CompletableFuture<List<Delivery>> readRefusals(
      OwnedPartition partition, ReadValuesRequest.Builder request) {
    if (partition.isHandoffPending()) {
      return CompletableFuture.failedFuture(createRetryException(partition));
    }
    return store
        .readValues(partition.getGroupId(), request.setTable(TABLE).build())
        .thenApply(
            page -> page.getEntriesList().stream().map(FirstLevelRefusals::parseRefusal).toList());
  }

  private CompletableFuture<Empty> writeEntry(
      OwnedPartition partition, Delivery refusal, UnaryOperator<KeyValue.Builder> update) {
    OwnedApplication application =
        partition.findApplication(StreamIds.getType(refusal.getReceiverId()));
    if (application == null) {
      return CompletableFuture.failedFuture(createRetryException(partition));
    }
    return store.writeValues(
        partition.getGroupId(),
        WriteValuesRequest.newBuilder()
            .setApplication(application.deployment().getApplication())
            .setOwner(partition.getOwner())
            .setTable(TABLE)
            .addEntries(update.apply(createKey(refusal.getReceiverId(), refusal.getId())))
            .build());
  }

  private static Delivery parseRefusal(KeyValue entry) {
    try {
      return Delivery.parseFrom(entry.getValue());
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(ErrorCode.INTERNAL, "Table " + TABLE + " has a malformed value", e);
    }
  }

  private static KeyValue.Builder createKey(String receiverId, DeliveryId id) {
    return KeyValue.newBuilder()
        .setSlot(Slots.computeSlot(receiverId))
        .setKey(ByteString.copyFromUtf8(Deliveries.createRequestId(id)));
  }

  private static PinlogException createRetryException(OwnedPartition partition) {
    return new PinlogException(
        ErrorCode.UNAVAILABLE,
        "Partition " + partition.getGroupId() + " is changing its owner or feature level");
  }
}
