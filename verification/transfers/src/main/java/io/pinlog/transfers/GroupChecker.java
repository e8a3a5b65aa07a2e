package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.AcquireLeaseCommand;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ConsumerGroupQuery;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupProbe;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.client.ConsumerGroupClient;
import io.pinlog.client.StoreClient;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Consumes the tickets through a group that holds deletions. It sends the partitions' requests
 * itself, because {@code GroupConsumer} waits in real time. Not thread-safe.
 */
final class GroupChecker {
  private static final int ACK_TIMEOUT_MS = 1_000;
  private static final int ROUND_COUNT = 12;
  private static final long MAX_ROUND_DELAY_MS = 600;

  private final RunContext context;
  private final RequestExecutor executor;
  private final ConsumerGroupClient groups;
  private final ConsumerGroup group;
  private final PartitionCursors partitions;

  // By ticket: the records that batches have had, and those that are known to be acknowledged.
  private final Map<String, Long> deliveredCounts = new HashMap<>();
  private final Map<String, Long> acknowledgedCounts = new HashMap<>();

  private long groupId;

  /** A ticket with a higher number was opened after the group's creation. */
  private long lastEarlierNumber;

  GroupChecker(RunContext context, RequestExecutor executor) {
    this.context = context;
    this.executor = executor;
    groups = new ConsumerGroupClient(executor);
    partitions = new PartitionCursors(executor);
    String application = context.releases.getTicketApplication();
    group =
        ConsumerGroup.newBuilder()
            .setName(application)
            .addStreamTypes(application)
            .setFromLatest(true)
            .setAckTimeoutMs(ACK_TIMEOUT_MS)
            .build();
  }

  /** Creates the group, consumes it for a few seconds, and deletes it. */
  void runRandomScript(RandomGenerator random) {
    try {
      createGroup();
    } catch (PinlogException e) {
      // Feature level 3 has no groups.
      context.checkFailure("a group's creation", e.getFailure(), e.getCode() == ErrorCode.CONFLICT);
      return;
    }
    for (int round = 0; round < ROUND_COUNT; round++) {
      context.environment.sleepFor(random.nextLong(MAX_ROUND_DELAY_MS));
      try {
        partitions.advanceCursors(
            cursor -> {
              consumeBatch(cursor.getSlots(), random);
              return cursor;
            });
      } catch (PinlogException e) {
        // A delayed command can replace a lease.
        context.checkFailure(
            "a request of the consumer group",
            e.getFailure(),
            e.getCode() == ErrorCode.CONFLICT || e.getCode() == ErrorCode.STALE_EPOCH);
      }
    }
    deleteGroup();
  }

  /** Also removes what a delayed creation or a restore has left. */
  void deleteGroup() {
    context.retryRequest(
        () -> {
          groups.deleteGroup(group.getName());
          return true;
        });
  }

  private void createGroup() {
    groupId = context.retryRequest(() -> groups.putGroup(group)).getId();
    lastEarlierNumber = context.sequence.get();
    deliveredCounts.clear();
    acknowledgedCounts.clear();
  }

  private void consumeBatch(SlotRange slots, RandomGenerator random) {
    ConsumerGroupQuery.Builder query =
        ConsumerGroupQuery.newBuilder()
            .setName(group.getName())
            .setId(groupId)
            .addAllStreamTypes(group.getStreamTypesList())
            .setTimeMs(context.environment.getTimeMillis())
            .setProbeWaitMs(0);
    GroupProbe probe =
        execute(
                slots,
                Request.newBuilder().setStoreQuery(StoreQuery.newBuilder().setConsumerGroup(query)))
            .getProbe();
    if (!probe.getIsReady()) {
      return;
    }
    ReadChangesResponse page =
        await(
            new StoreClient(executor)
                .readChanges(
                    ReadChangesRequest.newBuilder()
                        .setCursor(probe.getCheckpoint())
                        .addAllStreamTypes(group.getStreamTypesList())
                        .setMaxRecordCount(random.nextInt(4) == 0 ? 2 : 0)
                        .build()));
    long leaseId = random.nextLong() | 1;
    sendCommand(
        slots,
        ConsumerGroupCommand.newBuilder()
            .setAcquire(
                AcquireLeaseCommand.newBuilder()
                    .setExpectedEpoch(probe.getEpoch())
                    .setExpectedRevision(probe.getRevision())
                    .setLeaseId(leaseId)
                    .setEnd(page.getCursor())));
    page.getChangesList().forEach(this::checkChange);
    if (random.nextInt(10) > 0) {
      sendCommand(slots, ConsumerGroupCommand.newBuilder().setAcknowledge(leaseId));
      for (StreamChange change : page.getChangesList()) {
        acknowledgedCounts.merge(
            change.getStreamId(),
            change.getRecord().getPosition() + (isNotice(change) ? 0 : 1),
            Math::max);
      }
    }
  }

  private void checkChange(StreamChange change) {
    String ticketId = change.getStreamId();
    if (Long.parseLong(StreamIds.getKey(ticketId)) <= lastEarlierNumber) {
      return;
    }
    long position = change.getRecord().getPosition();
    long deliveredCount = deliveredCounts.getOrDefault(ticketId, 0L);
    long acknowledgedCount = acknowledgedCounts.getOrDefault(ticketId, 0L);
    // A notice's position is the record count, so a deletion that did not wait is a gap too.
    context.environment.checkCondition(
        TransferInvariant.GROUP_GETS_EVERY_RECORD,
        acknowledgedCount <= position && position <= deliveredCount,
        () ->
            "expected a position from %d to %d, found %s"
                .formatted(acknowledgedCount, deliveredCount, change));
    if (!isNotice(change)) {
      deliveredCounts.merge(ticketId, position + 1, Math::max);
    }
  }

  private static boolean isNotice(StreamChange change) {
    return change.getRecord().getKind() == RecordKind.DELETED;
  }

  private void sendCommand(SlotRange slots, ConsumerGroupCommand.Builder command) {
    command.setGroup(group).setId(groupId).setTimeMs(context.environment.getTimeMillis());
    execute(
        slots,
        Request.newBuilder().setStoreCommand(StoreCommand.newBuilder().setConsumerGroup(command)));
  }

  private ConsumerGroupResult execute(SlotRange slots, Request.Builder request) {
    return await(
            executor.execute(request.setSlot(slots.getStart()).setPartitionSlots(slots).build()))
        .getStore()
        .getConsumerGroup();
  }
}
