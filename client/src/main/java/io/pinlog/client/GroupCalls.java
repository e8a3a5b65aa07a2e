package io.pinlog.client;

import com.google.common.collect.Lists;
import io.pinlog.api.Edits;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AcquireLeaseCommand;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ConsumerGroupQuery;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.GroupProbe;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.internal.Partitions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The requests of one consumer group to its partitions. Thread-safe, and no method blocks. */
record GroupCalls(RequestExecutor executor, ConsumerGroup group, long id) {
  /** The changes that follow the checkpoint of {@code probe}. */
  record Page(GroupProbe probe, ReadChangesResponse response) {}

  private static CompletableFuture<ConsumerGroupResult> executeCommand(
      RequestExecutor executor, SlotRange slots, ConsumerGroupCommand command) {
    return executeRequest(
        executor,
        slots,
        Request.newBuilder().setStoreCommand(StoreCommand.newBuilder().setConsumerGroup(command)));
  }

  /** {@code command} creates, changes or deletes the group. */
  static CompletableFuture<ConsumerGroupResult> executeEdit(
      RequestExecutor executor, SlotRange slots, ConsumerGroupCommand command) {
    return Edits.executeEdit(
        revision ->
            executeRequest(
                executor,
                slots,
                Request.newBuilder()
                    .setStoreCommand(
                        StoreCommand.newBuilder()
                            .setConsumerGroup(command)
                            .setEditRevision(revision))));
  }

  static CompletableFuture<ConsumerGroupResult> executeQuery(
      RequestExecutor executor, SlotRange slots, ConsumerGroupQuery query) {
    return executeRequest(
        executor,
        slots,
        Request.newBuilder().setStoreQuery(StoreQuery.newBuilder().setConsumerGroup(query)));
  }

  CompletableFuture<GroupProbe> probePartition(SlotRange slots, int waitMs) {
    return executeQuery(
            executor,
            slots,
            ConsumerGroupQuery.newBuilder()
                .setName(group.getName())
                .setId(id)
                .addAllStreamTypes(group.getStreamTypesList())
                .setProbeWaitMs(waitMs)
                .build())
        .thenApply(ConsumerGroupResult::getProbe);
  }

  /** Yields nothing unless the partition is ready. */
  CompletableFuture<Optional<Page>> readPage(SlotRange slots, int maxRecordCount, boolean upcast) {
    return probePartition(slots, 0)
        .thenCompose(
            probe ->
                probe.getIsReady()
                    ? new StoreClient(executor)
                        .readChanges(
                            ReadChangesRequest.newBuilder()
                                .setCursor(probe.getCheckpoint())
                                .addAllStreamTypes(group.getStreamTypesList())
                                .setMaxRecordCount(maxRecordCount)
                                .setUpcast(upcast)
                                .build())
                        .thenApply(response -> Optional.of(new Page(probe, response)))
                    : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Yields the attempt's number. An empty page needs no lease, and moves the checkpoint. */
  CompletableFuture<Integer> acquireLease(Page page, long leaseId) {
    SubscriptionCursor end = page.response().getCursor();
    AcquireLeaseCommand.Builder acquire =
        AcquireLeaseCommand.newBuilder()
            .setExpectedEpoch(page.probe().getEpoch())
            .setExpectedRevision(page.probe().getRevision())
            .setLeaseId(page.response().getChangesCount() == 0 ? 0 : leaseId)
            .setEnd(end);
    return executeCommand(executor, end.getSlots(), createCommand().setAcquire(acquire).build())
        .thenApply(ConsumerGroupResult::getAttemptCount);
  }

  /** Both halves of a split have their parent's lease. */
  CompletableFuture<?> updateLeases(List<SlotRange> ranges, ConsumerGroupCommand.Builder update) {
    ConsumerGroupCommand command = update.build();
    return Partitions.callEach(
        Lists.transform(ranges, slots -> GroupInfo.newBuilder().setSlots(slots).build()),
        partition -> executeCommand(executor, partition.getSlots(), command));
  }

  ConsumerGroupCommand.Builder createCommand() {
    return ConsumerGroupCommand.newBuilder().setGroup(group).setId(id);
  }

  private static CompletableFuture<ConsumerGroupResult> executeRequest(
      RequestExecutor executor, SlotRange slots, Request.Builder request) {
    return executor
        .execute(request.setSlot(slots.getStart()).setPartitionSlots(slots).build())
        .thenApply(response -> response.getStore().getConsumerGroup());
  }
}
