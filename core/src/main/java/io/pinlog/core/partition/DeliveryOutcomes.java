package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides each signal from another workflow once, in the receiver's log. A delivery is applied if
 * the receiver has its record, refused if it has a stored refusal, and otherwise pending. Each of
 * the two outcomes excludes the other, so a delayed attempt changes nothing. Only a revocable
 * refusal, which no sender records as an outcome, can return to pending.
 */
final class DeliveryOutcomes {
  private static final Failure SENDER_DELETED_FAILURE =
      Failures.createFailure(
          ErrorCode.REJECTED, "The signal was refused, and its sender has been deleted");

  private DeliveryOutcomes() {}

  /** Throws {@code REJECTED} if the delivery is refused, or a later one has been applied. */
  static void checkApplicable(HistoryReader reader, StreamKey receiver, DeliveryId id) {
    DeliveryId last =
        reader.getMessage(
            Table.LAST_DELIVERIES, startKey(receiver, id).build(), DeliveryId.parser());
    Delivery refusal = findRefusal(reader, receiver, id);
    if (refusal != null && Deliveries.canWithdrawRefusal(refusal)) {
      throw new PinlogException(
          refusal.getFailure().toBuilder()
              .setCode(ErrorCode.REJECTED)
              .setReason(Deliveries.REVOCABLE_REASON)
              .build());
    }
    if ((last != null && Deliveries.ORDER.compare(id, last) <= 0) || refusal != null) {
      throw createRefusal(
          ErrorCode.REJECTED,
          "Stream %s: expected a pending delivery, found that delivery %s of %s has been refused",
          receiver,
          Deliveries.formatId(id),
          id.getSenderId());
    }
  }

  /** Called for each stored record with a delivery ID, so a restore rebuilds the table. */
  static void markApplied(HistoryTransaction transaction, StreamKey receiver, DeliveryId id) {
    transaction.putValue(
        Table.LAST_DELIVERIES,
        startKey(receiver, id).build(),
        id.toBuilder().clearSenderId().build().toByteString());
  }

  /**
   * Stores the refusal of a pending delivery, and returns the outcome that holds. Another reset, or
   * an operator, invalidates every withdrawal of a revocable refusal that is in flight.
   */
  static Delivery refuseDelivery(CommandContext context, StreamKey receiver, Delivery delivery) {
    Delivery outcome = getOutcome(context.transaction, receiver, delivery);

    Delivery.Builder refusal;
    if (outcome.getStatus() == DeliveryStatus.DELIVERY_PENDING) {
      refusal = delivery.toBuilder().setStatus(DeliveryStatus.DELIVERY_REFUSED);
      Statistics.countRefusedDelivery(context);
    } else if (Deliveries.canWithdrawRefusal(outcome)
        && Deliveries.isOperatorRefusal(delivery.getFailure())) {
      refusal = outcome.toBuilder().setRevocable(delivery.getRevocable()).clearLogIndex();
    } else {
      return outcome;
    }
    if (refusal.getRevocable()) {
      refusal.setLogIndex(context.logIndex);
    }
    context.transaction.putValue(
        Table.REFUSED_DELIVERIES,
        createRefusalKey(receiver, delivery.getId()),
        refusal.build().toByteString());
    return refusal.build();
  }

  /**
   * A deleted receiver stores nothing, so its refusal is kept, and erased, with the sender. A late
   * attempt at an applied signal gets that refusal too, but its task is no longer pending.
   */
  static void listRefusalInSender(CommandContext context, StreamKey sender, Delivery refusal) {
    DeliveryId id = refusal.getId();
    // No receiver's key has an empty sender.
    ByteString key = createRefusalKey(sender, id.toBuilder().clearSenderId().build());
    if (new PendingTasks(context.transaction, sender, 0)
            .containsTask(Tasks.SIGNAL_ID_PREFIX + Deliveries.formatId(id))
        && context.transaction.getValue(Table.REFUSED_DELIVERIES, key) == null) {
      context.transaction.putValue(Table.REFUSED_DELIVERIES, key, refusal.toByteString());
      Statistics.countRefusedDelivery(context);
    }
  }

  /** A delayed attempt must stay refused, so the hash that is its request ID remains for good. */
  static void anonymizeRefusal(HistoryTransaction transaction, StreamKey receiver, DeliveryId id) {
    if (findRefusal(transaction, receiver, id) != null) {
      transaction.deleteValue(Table.REFUSED_DELIVERIES, createRefusalKey(receiver, id));
      RequestOutcomes.refusePermanently(
          transaction, receiver, createRequestId(id), SENDER_DELETED_FAILURE);
    }
  }

  /** Deletes {@code refusal} if it is revocable, and no command has stored it again. */
  static void withdrawRefusal(
      HistoryTransaction transaction, StreamKey receiver, Delivery refusal) {
    Delivery stored = findRefusal(transaction, receiver, refusal.getId());
    if (stored != null
        && Deliveries.canWithdrawRefusal(stored)
        && stored.getLogIndex() == refusal.getLogIndex()) {
      transaction.deleteValue(
          Table.REFUSED_DELIVERIES, createRefusalKey(receiver, refusal.getId()));
    }
  }

  /**
   * They stay until the partition's first delivery at level 2, and a reason may quote the
   * receiver's state.
   */
  static void deleteFirstLevelRefusals(HistoryTransaction transaction, StreamKey receiver) {
    transaction.scanPrefix(
        Table.VALUES,
        createFirstLevelPrefix(receiver),
        (key, value) -> {
          if (isRefusalBy(receiver, value)) {
            transaction.deleteValue(Table.VALUES, key);
          }
          return true;
        });
  }

  /** Deletes the refusals by deleted receivers, which an expiry at level 2 has kept. */
  static void deleteOrphanedFirstLevelRefusals(HistoryTransaction transaction) {
    transaction.scanPrefix(
        Table.VALUES,
        new KeyBuilder().addString(Deliveries.FIRST_LEVEL_REFUSAL_TABLE).build(),
        (key, value) -> {
          StreamKey receiver = parseReceiver(value);
          // After a split, replicas differ in what they still hold outside their slots.
          if (receiver != null
              && key.startsWith(createFirstLevelPrefix(receiver))
              && Slots.containsSlot(transaction.getSlots(), receiver.getSlot())
              && transaction.getTombstone(receiver) != null) {
            transaction.deleteValue(Table.VALUES, key);
          }
          return true;
        });
  }

  static boolean hasRefusals(HistoryReader reader, StreamKey receiver) {
    return !reader.scanPrefix(Table.REFUSED_DELIVERIES, receiver.toBytes(), (_, _) -> false)
        || !reader.scanPrefix(
            Table.VALUES,
            createFirstLevelPrefix(receiver),
            (_, value) -> !isRefusalBy(receiver, value));
  }

  /** Returns the last delivery from each of at most {@code maxCount} senders. */
  static List<DeliveryId> listLastApplied(
      HistoryReader reader, StreamKey receiver, String afterSenderId, int maxCount) {
    List<DeliveryId> ids = new ArrayList<>();
    reader.scanRange(
        Table.LAST_DELIVERIES,
        Keys.getSuccessor(receiver.startKey().addString(afterSenderId).build()),
        Keys.getPrefixEnd(receiver.toBytes()),
        (key, value) -> {
          ids.add(
              StoredMessages.parseMessage(DeliveryId.parser(), value).toBuilder()
                  .setSenderIdBytes(key.substring(receiver.toBytes().size(), key.size() - 1))
                  .build());
          return ids.size() < maxCount;
        });
    return ids;
  }

  /**
   * A tombstone refuses every delivery. No sender asks about an applied one again, because a
   * receiver is deleted only after its senders have recorded those.
   */
  static Delivery getOutcome(HistoryReader reader, StreamKey receiver, Delivery delivery) {
    if (StreamDeletion.findTombstone(reader, receiver) != null) {
      return delivery.toBuilder()
          .setStatus(DeliveryStatus.DELIVERY_REFUSED)
          .setFailure(
              Failure.newBuilder()
                  .setCode(ErrorCode.REJECTED)
                  .setReason(Deliveries.RECEIVER_DELETED_REASON)
                  .setMessage("Stream " + receiver + " has been deleted"))
          .build();
    }
    Delivery refusal = findRefusal(reader, receiver, delivery.getId());
    if (refusal != null) {
      return refusal;
    }
    ByteString requestId = createRequestId(delivery.getId());
    if (reader.findPosition(receiver, requestId) >= 0) {
      return delivery.toBuilder().setStatus(DeliveryStatus.DELIVERY_APPLIED).clearFailure().build();
    }
    RequestOutcome anonymized = RequestOutcomes.findOutcome(reader, receiver, requestId);
    return anonymized != null && anonymized.getRefusal().equals(SENDER_DELETED_FAILURE)
        ? delivery.toBuilder()
            .setStatus(DeliveryStatus.DELIVERY_REFUSED)
            .setFailure(SENDER_DELETED_FAILURE)
            .build()
        : delivery.toBuilder().setStatus(DeliveryStatus.DELIVERY_PENDING).build();
  }

  private static ByteString createRequestId(DeliveryId id) {
    return ByteString.copyFromUtf8(Deliveries.createRequestId(id));
  }

  private static boolean isRefusalBy(StreamKey receiver, ByteString value) {
    StreamKey stored = parseReceiver(value);
    return stored != null && stored.getStreamId().equals(receiver.getStreamId());
  }

  /** A command can write any bytes to a named table, so malformed ones are not corruption. */
  private static @Nullable StreamKey parseReceiver(ByteString firstLevelRefusal) {
    try {
      return new StreamKey(Delivery.parseFrom(firstLevelRefusal).getReceiverId());
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
  }

  private static ByteString createFirstLevelPrefix(StreamKey receiver) {
    return new KeyBuilder()
        .addString(Deliveries.FIRST_LEVEL_REFUSAL_TABLE)
        .addSlot(receiver.getSlot())
        .build();
  }

  private static @Nullable Delivery findRefusal(
      HistoryReader reader, StreamKey receiver, DeliveryId id) {
    return reader.getMessage(
        Table.REFUSED_DELIVERIES, createRefusalKey(receiver, id), Delivery.parser());
  }

  private static ByteString createRefusalKey(StreamKey receiver, DeliveryId id) {
    return startKey(receiver, id).addLong(id.getPosition()).addInt(id.getDecisionIndex()).build();
  }

  private static KeyBuilder startKey(StreamKey receiver, DeliveryId id) {
    return receiver.startKey().addString(id.getSenderId());
  }
}
