package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.internal.Partitions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads pages of stream heads from consecutive partitions, one page at a time. A partition's cursor
 * is a stream key, which starts with the slot, so it is valid in every partition.
 */
final class StreamLister {
  private final RequestExecutor executor;
  private final SlotRange slots;
  private final Deque<GroupInfo> partitions;
  private ByteString cursor;

  /** Blocks. */
  StreamLister(RequestExecutor executor, SlotRange slots, ByteString cursor) {
    this.executor = executor;
    this.slots = slots;
    this.cursor = cursor;
    partitions = new ArrayDeque<>(Futures.await(new ClusterClient(executor).listPartitions()));
    partitions.removeIf(this::isOutsideSlots);
  }

  boolean hasNextPage() {
    return !partitions.isEmpty();
  }

  /** Returns the first slot of the next page's partition. */
  int getNextSlot() {
    return partitions.element().getSlots().getStart();
  }

  ByteString getCursor() {
    return cursor;
  }

  CompletableFuture<ListStreamsResponse> readNextPage(ListStreamsRequest filter) {
    GroupInfo partition = partitions.element();
    return new StoreClient(Partitions.requireSlots(executor, partition.getSlots()))
        .listStreams(partition.getGroupId(), filter.toBuilder().setCursor(cursor).build())
        .thenApply(
            page -> {
              if (page.getCursor().isEmpty()) {
                partitions.remove();
              } else {
                cursor = page.getCursor();
              }
              return page;
            })
        .exceptionallyCompose(
            error -> {
              if (!Partitions.hasSplit(error, partition.getSlots())) {
                return CompletableFuture.failedFuture(error);
              }
              List<GroupInfo> halves = Splits.listHalves(partitions.remove());
              partitions.addFirst(halves.get(1));
              partitions.addFirst(halves.get(0));
              partitions.removeIf(this::isOutsideSlots);
              return readNextPage(filter);
            });
  }

  private boolean isOutsideSlots(GroupInfo partition) {
    return !Slots.overlapsRange(partition.getSlots(), slots);
  }
}
