package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Converts the refused deliveries that feature level 1 stored as values of the receiver's
 * partition. The store does not check appends against those. Thread-safe, and no method blocks.
 */
final class FirstLevelRefusals {
  private static final String TABLE = Deliveries.FIRST_LEVEL_REFUSAL_TABLE;

  private final StoreClient store;
  private final Cache<OwnedPartition, Boolean> convertedPartitions =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  FirstLevelRefusals(StoreClient store) {
    this.store = store;
  }

  /** Moves the refusals to their table. Must precede each delivery. */
  CompletableFuture<Boolean> convertRefusals(OwnedPartition partition) {
    if (convertedPartitions.getIfPresent(partition) != null) {
      return CompletableFuture.completedFuture(true);
    }
    return readRefusals(partition)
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
                                      .thenCompose(_ -> deleteEntry(partition, refusal)))
                          .toArray(CompletableFuture<?>[]::new))
                  .thenCompose(_ -> convertRefusals(partition));
            });
  }

  /** Reads one page. Before the handoff, the previous owner could still add a refusal. */
  private CompletableFuture<List<Delivery>> readRefusals(OwnedPartition partition) {
    if (partition.isHandoffPending()) {
      return CompletableFuture.failedFuture(createRetryException(partition));
    }
    return store
        .readValues(partition.getGroupId(), ReadValuesRequest.newBuilder().setTable(TABLE).build())
        .thenApply(
            page -> page.getEntriesList().stream().map(FirstLevelRefusals::parseRefusal).toList());
  }

  private CompletableFuture<Empty> deleteEntry(OwnedPartition partition, Delivery refusal) {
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
            .addEntries(createKey(refusal.getReceiverId(), refusal.getId()))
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
        ErrorCode.UNAVAILABLE, "Partition " + partition.getGroupId() + " is changing  its owner");
  }
}
