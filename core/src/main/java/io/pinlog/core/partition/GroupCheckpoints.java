package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.pinlog.api.ConsumerGroups;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AcquireLeaseCommand;
import io.pinlog.api.v1.BatchLease;
import io.pinlog.api.v1.ConsumerGroup;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.ConsumerGroupResult;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoredConsumerGroup;
import io.pinlog.api.v1.StoredConsumerGroupOrBuilder;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stores a partition's consumer groups. A checkpoint moves only to the end of a batch that was read
 * from it, for all of the partition's slots. One batch is leased at a time, which keeps each stream
 * in order. Time decides only when a lease can be replaced, so a wrong clock loses no record.
 */
final class GroupCheckpoints {
  private static final int MAX_ACKNOWLEDGED_ID_COUNT = 16;

  private GroupCheckpoints() {}

  static ConsumerGroupResult applyCommand(CommandContext context, StoreCommand edit) {
    ConsumerGroupCommand command = edit.getConsumerGroup();
    ConsumerGroupResult.Builder result = ConsumerGroupResult.newBuilder();
    switch (command.getOperationCase()) {
      case CREATE -> result.setId(createGroup(context, edit));
      case DELETE -> deleteGroup(context, edit);
      case ACQUIRE -> result.setAttemptCount(acquireLease(context, command));
      case ACKNOWLEDGE -> acknowledgeLease(context, command);
      case EXTEND -> {
        StoredConsumerGroup.Builder stored = getLeasedGroup(context, command, command.getExtend());
        long expiryTimeMs = computeExpiryTimeMs(stored, command);
        if (context.featureLevel >= FeatureLevels.FIFTH_LEVEL) {
          // A delayed extension may follow a reduction of the ack timeout.
          expiryTimeMs = Math.max(expiryTimeMs, stored.getLease().getExpiryTimeMs());
        }
        stored.getLeaseBuilder().setExpiryTimeMs(expiryTimeMs);
        putGroup(context.transaction, stored);
      }
      case RELEASE -> {
        // A repetition must not end the next holder's lease, and has nothing left to do.
        StoredConsumerGroup.Builder stored = getGroup(context, command);
        if (holdsLease(stored, command.getRelease())) {
          putRevision(context, abandonLease(context, stored));
        }
      }
      case OPERATION_NOT_SET ->
          throw createRefusal(
              ErrorCode.INVALID_ARGUMENT, "Expected a consumer group's command, found none");
    }
    return result.build();
  }

  static List<StoredConsumerGroup> listGroups(HistoryReader reader) {
    List<StoredConsumerGroup> groups = new ArrayList<>();
    reader.scanPrefix(
        Table.CONSUMER_GROUPS,
        ByteString.EMPTY,
        (_, value) -> groups.add(StoredMessages.parseMessage(StoredConsumerGroup.parser(), value)));
    return groups;
  }

  /** A request is authorized for {@code streamTypes}, so they must be the group's. */
  static StoredConsumerGroup getGroup(
      HistoryReader reader, String name, long id, List<String> streamTypes) {
    StoredConsumerGroup stored = findGroup(reader, name);
    if (stored == null
        || stored.getId() != id
        || !stored.getGroup().getStreamTypesList().equals(streamTypes)) {
      throw createRefusal(
          ErrorCode.NOT_FOUND,
          "Consumer group %s: expected ID %d in slots [%d, %d), found %s. It was deleted, or its creation was interrupted",
          name,
          id,
          reader.getSlots().getStart(),
          reader.getSlots().getEnd(),
          stored == null ? "no group" : "another group");
    }
    return stored;
  }

  /** Returns why the stream must be kept for a group, or null. */
  static @Nullable Failure findDeletionRefusal(
      HistoryReader reader, StreamKey stream, long recordCount) {
    List<StoredConsumerGroup> holders = listHolders(reader, stream.getStreamType());
    if (holders.isEmpty() || recordCount == 0) {
      return null;
    }
    long lastLogIndex = reader.getRecord(stream, recordCount - 1).getLogIndex();
    return holders.stream()
        .filter(holder -> holder.getCheckpoint().getLowIndex() < lastLogIndex)
        .map(
            holder ->
                Failure.newBuilder()
                    .setCode(ErrorCode.UNAVAILABLE)
                    .setReason(ConsumerGroups.GROUP_BEHIND)
                    .setMessage(
                        "Stream %s cannot be deleted yet: consumer group %s has not acknowledged its records. Run its consumers, or delete the group"
                            .formatted(stream, holder.getGroup().getName()))
                    .build())
        .findFirst()
        .orElse(null);
  }

  /** Returns the log index up to which no group needs the type's {@code DELETED} records. */
  static long getAcknowledgedNoticeIndex(HistoryReader reader, String streamType) {
    return listHolders(reader, streamType).stream()
        .mapToLong(holder -> DeletionNotices.getDeliveredIndex(holder.getCheckpoint()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private static List<StoredConsumerGroup> listHolders(HistoryReader reader, String streamType) {
    return listGroups(reader).stream()
        .filter(stored -> stored.getGroup().getHoldsDeletions())
        .filter(stored -> ConsumerGroups.includesType(stored.getGroup(), streamType))
        .toList();
  }

  private static long createGroup(CommandContext context, StoreCommand edit) {
    ConsumerGroupCommand command = edit.getConsumerGroup();
    ConsumerGroup group = ConsumerGroups.normalizeGroup(command.getGroup());
    StoredConsumerGroup existing = findGroup(context.transaction, group.getName());
    if (existing != null) {
      ConsumerGroup stored = existing.getGroup();
      if (!stored.getStreamTypesList().equals(group.getStreamTypesList())) {
        throw createConflict(group, "other stream types");
      } else if (command.getId() != 0 && command.getId() < existing.getId()) {
        throw createConflict(group, "a later creation");
      } else if (command.getId() <= existing.getId()) {
        if (stored.getFromLatest() != group.getFromLatest()) {
          throw createConflict(group, "another start");
        } else if (!stored.equals(group)) {
          EditRevisions.advanceRevision(context, edit, Table.CONSUMER_GROUPS, group.getNameBytes());
        }
        putGroup(context.transaction, existing.toBuilder().setGroup(group));
        return existing.getId();
      }
    } else if (listGroups(context.transaction).size() >= ConsumerGroups.MAX_GROUP_COUNT) {
      throw createRefusal(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected at most %d consumer groups, found more",
          ConsumerGroups.MAX_GROUP_COUNT);
    }
    EditRevisions.advanceRevision(context, edit, Table.CONSUMER_GROUPS, group.getNameBytes());
    StoredConsumerGroup.Builder created =
        StoredConsumerGroup.newBuilder()
            .setGroup(group)
            .setId(command.getId() == 0 ? context.logIndex : command.getId());
    if (group.getFromLatest()) {
      // Later commands of this entry share its index, and precede the response too.
      created.getCheckpointBuilder().setLowIndex(context.logIndex).setHighIndex(context.logIndex);
    } else {
      created
          .getCheckpointBuilder()
          .setDeletionIndex(
              DeletionNotices.getTrimmedIndex(
                  context.transaction, Set.copyOf(group.getStreamTypesList())));
    }
    putRevision(context, created);
    return created.getId();
  }

  private static void deleteGroup(CommandContext context, StoreCommand edit) {
    HistoryTransaction transaction = context.transaction;
    ConsumerGroupCommand command = edit.getConsumerGroup();
    ConsumerGroup group = command.getGroup();
    StoredConsumerGroup stored = findGroup(transaction, group.getName());
    if (stored != null
        && stored.getId() <= command.getId()
        && stored.getGroup().getStreamTypesList().equals(group.getStreamTypesList())) {
      EditRevisions.advanceRevision(context, edit, Table.CONSUMER_GROUPS, group.getNameBytes());
      transaction.deleteValue(Table.CONSUMER_GROUPS, group.getNameBytes());
    }
  }

  private static int acquireLease(CommandContext context, ConsumerGroupCommand command) {
    AcquireLeaseCommand acquire = command.getAcquire();
    SubscriptionCursor end = acquire.getEnd();
    Slots.checkPartitionSlots(context.slots, end.getSlots());
    StoredConsumerGroup.Builder stored = getGroup(context, command);
    if (holdsLease(stored, acquire.getLeaseId())) {
      return stored.getAttemptCount();
    } else if (stored.getEpoch() != acquire.getExpectedEpoch()
        || stored.getRevision() != acquire.getExpectedRevision()) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Consumer group %s: expected revision %d, found %d",
          stored.getGroup().getName(),
          acquire.getExpectedRevision(),
          stored.getRevision());
    } else if (!end.getSlots().equals(context.slots)
        || end.getLowIndex() < stored.getCheckpoint().getLowIndex()
        || Math.max(end.getLowIndex(), end.getHighIndex()) >= context.logIndex) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Consumer group %s: expected a cursor of the whole partition between log indexes %d and %d, found another",
          stored.getGroup().getName(),
          stored.getCheckpoint().getLowIndex(),
          context.logIndex);
    }
    // A consumer of the original cluster may have read records that the restore lost.
    Subscriptions.checkOutsideGaps(context.getCatalog(), end);
    SubscriptionCursor checkpoint = end.toBuilder().clearSlots().build();
    abandonLease(context, stored);
    if (acquire.getLeaseId() == 0) {
      moveCheckpoint(stored, checkpoint, stored.getAttemptCount());
    } else {
      stored
          .setAttemptCount(stored.getAttemptCount() + 1)
          .setLease(
              BatchLease.newBuilder()
                  .setId(acquire.getLeaseId())
                  .setEnd(checkpoint)
                  .setExpiryTimeMs(computeExpiryTimeMs(stored, command)));
    }
    putRevision(context, stored);
    return stored.getAttemptCount();
  }

  private static void acknowledgeLease(CommandContext context, ConsumerGroupCommand command) {
    long leaseId = command.getAcknowledge();
    List<Long> earlierIds = getGroup(context, command).getAcknowledgedLeaseIdsList();
    if (!earlierIds.contains(leaseId)) {
      StoredConsumerGroup.Builder stored = getLeasedGroup(context, command, leaseId);
      putRevision(
          context,
          moveCheckpoint(stored, stored.getLease().getEnd(), stored.getAttemptCount() - 1)
              .clearLease()
              .clearAcknowledgedLeaseIds()
              .addAcknowledgedLeaseIds(leaseId)
              .addAllAcknowledgedLeaseIds(
                  Iterables.limit(earlierIds, MAX_ACKNOWLEDGED_ID_COUNT - 1)));
    }
  }

  private static StoredConsumerGroup.Builder abandonLease(
      CommandContext context, StoredConsumerGroup.Builder stored) {
    if (stored.hasLease() && context.featureLevel >= FeatureLevels.FIFTH_LEVEL) {
      SubscriptionCursor end = stored.getLease().getEnd();
      long lastIndex = end.getLastKey().isEmpty() ? end.getLowIndex() : end.getHighIndex();
      stored
          .setRedeliveryIndex(Math.max(stored.getRedeliveryIndex(), lastIndex))
          .setRedeliveryDeletionIndex(
              Math.max(stored.getRedeliveryDeletionIndex(), end.getDeletionIndex()));
    }
    return stored.clearLease();
  }

  /** A later batch can be smaller than an abandoned one, whose other records keep their count. */
  private static StoredConsumerGroup.Builder moveCheckpoint(
      StoredConsumerGroup.Builder stored, SubscriptionCursor checkpoint, int abandonedCount) {
    stored.setCheckpoint(checkpoint);
    return checkpoint.getLowIndex() < stored.getRedeliveryIndex()
            || DeletionNotices.getDeliveredIndex(checkpoint) < stored.getRedeliveryDeletionIndex()
        ? stored.setAttemptCount(abandonedCount)
        : stored.clearAttemptCount().clearRedeliveryIndex().clearRedeliveryDeletionIndex();
  }

  /** An expired lease counts until another replaces it. */
  private static StoredConsumerGroup.Builder getLeasedGroup(
      CommandContext context, ConsumerGroupCommand command, long leaseId) {
    StoredConsumerGroup.Builder stored = getGroup(context, command);
    if (!holdsLease(stored, leaseId)) {
      throw createRefusal(
          ErrorCode.STALE_EPOCH,
          "Consumer group %s: expected the batch's lease in slots [%d, %d), found that it has ended. Poll again; unacknowledged records are delivered again",
          stored.getGroup().getName(),
          context.slots.getStart(),
          context.slots.getEnd());
    }
    return stored;
  }

  private static boolean holdsLease(StoredConsumerGroupOrBuilder stored, long leaseId) {
    return stored.hasLease() && stored.getLease().getId() == leaseId;
  }

  private static long computeExpiryTimeMs(
      StoredConsumerGroupOrBuilder stored, ConsumerGroupCommand command) {
    return command.getTimeMs() + stored.getGroup().getAckTimeoutMs();
  }

  private static StoredConsumerGroup.Builder getGroup(
      CommandContext context, ConsumerGroupCommand command) {
    ConsumerGroup group = command.getGroup();
    return getGroup(
        context.transaction, group.getName(), command.getId(), group.getStreamTypesList())
        .toBuilder();
  }

  private static @Nullable StoredConsumerGroup findGroup(HistoryReader reader, String name) {
    return reader.getMessage(
        Table.CONSUMER_GROUPS, ByteString.copyFromUtf8(name), StoredConsumerGroup.parser());
  }

  private static void putRevision(CommandContext context, StoredConsumerGroup.Builder stored) {
    putGroup(
        context.transaction,
        stored.setEpoch(context.logIndex).setRevision(stored.getRevision() + 1));
  }

  private static void putGroup(HistoryTransaction transaction, StoredConsumerGroup.Builder stored) {
    transaction.putValue(
        Table.CONSUMER_GROUPS, stored.getGroup().getNameBytes(), stored.build().toByteString());
  }

  private static PinlogException createConflict(ConsumerGroup group, String difference) {
    return createRefusal(
        ErrorCode.CONFLICT,
        "Consumer group %s exists with %s; use another name, or delete it first",
        group.getName(),
        difference);
  }
}
