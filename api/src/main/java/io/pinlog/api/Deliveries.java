package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Identifies and classifies the signals from one workflow to another. */
public final class Deliveries {
  /** The reason with which an append fails while its delivery has a revocable refusal. */
  public static final String REVOCABLE_REASON = "REVOCABLY_REFUSED";

  public static final String RECEIVER_DELETED_REASON = "WORKFLOW_DELETED";

  /** The reason with which a nested start, and the signals behind it, are refused. */
  public static final String PARENT_CLOSED_REASON = "PARENT_CLOSED";

  /** The order of one sender's signals. */
  public static final Comparator<DeliveryId> ORDER =
      Comparator.comparingLong(DeliveryId::getPosition)
          .thenComparingInt(DeliveryId::getDecisionIndex);

  /** The table of values in which a receiver's owner stores refusals at feature level 1. */
  public static final String FIRST_LEVEL_REFUSAL_TABLE = "refused-deliveries";

  /** The payload type of a sender's record of an applied signal. */
  public static final String DELIVERED_TYPE = "SignalDelivered";

  private static final String OPERATOR_REASON = "FAILED_BY_OPERATOR";
  private static final Pattern ID_PATTERN = Pattern.compile("([0-9]{1,18}):([0-9]{1,9})");

  /** The event has another shape than its receiver declares, or the receiver's is internal. */
  public static final String INCOMPATIBLE_REASON = "INCOMPATIBLE_EVENT";

  private Deliveries() {}

  /** Returns the pending delivery of a {@code SEND_SIGNAL} task. */
  public static Delivery fromTask(Task task) {
    DeliveryId id =
        DeliveryId.newBuilder()
            .setSenderId(task.getStreamId())
            .setPosition(task.getPosition())
            .setDecisionIndex(Tasks.parseDecisionIndex(task.getTaskId()))
            .build();
    Decision decision = task.getDecision();
    Delivery delivery =
        createDelivery(id, decision.getName(), decision.getPayload(), task.getDueTimeMs());
    return task.hasAttempts()
        ? delivery.toBuilder().setFailure(task.getAttempts().getLastFailure()).build()
        : delivery;
  }

  public static Delivery createDelivery(
      DeliveryId id, String receiverId, Payload signal, long timeMs) {
    return Delivery.newBuilder()
        .setId(id)
        .setReceiverId(receiverId)
        .setType(signal.getType())
        .setSchemaVersion(signal.getSchemaVersion())
        .setTimeMs(timeMs)
        .build();
  }

  /**
   * Returns the deliveries that {@code record} ends without outcomes of their own, as a reset does.
   */
  public static List<DeliveryId> listCancelledIds(String senderId, StreamRecord record) {
    return record.getDecisionsList().stream()
        .filter(decision -> decision.getKind() == DecisionKind.CANCEL_TASK)
        .map(Decision::getName)
        .filter(taskId -> taskId.startsWith(Tasks.SIGNAL_ID_PREFIX))
        .map(taskId -> parseId(senderId, taskId.substring(Tasks.SIGNAL_ID_PREFIX.length())))
        .toList();
  }

  /** Returns whether the sender's {@code outcome} record says that the receiver applied it. */
  public static boolean isDelivered(StreamRecord outcome) {
    return outcome.getKind() == RecordKind.SIGNAL_SENT
        && outcome.getPayload().getType().equals(DELIVERED_TYPE);
  }

  /** Returns the request ID under which the receiver stores the signal. */
  public static String createRequestId(DeliveryId id) {
    return Tasks.createIdempotencyKey(id.getSenderId(), createOutcomeRequestId(id));
  }

  /** Returns the request ID under which the sender stores the outcome, except in cancel-task. */
  public static String createOutcomeRequestId(DeliveryId id) {
    return Tasks.createRequestId(
        Tasks.createTask(
            id.getSenderId(),
            id.getPosition(),
            id.getDecisionIndex(),
            Decision.newBuilder().setKind(DecisionKind.SEND_SIGNAL).build()));
  }

  /**
   * Returns whether {@code failure} ends a delivery. A fault or a deploy can cause any other
   * failure, so that leaves the delivery pending.
   */
  public static boolean isFinalRefusal(Failure failure) {
    return switch (failure.getCode()) {
      case REJECTED -> true;
      case NOT_FOUND, INVALID_ARGUMENT, LIMIT_EXCEEDED ->
          failure.getFromServingRelease() && !failure.getReason().equals(INCOMPATIBLE_REASON);
      default -> false;
    };
  }

  /** A partition below feature level 3 stores a revocable refusal without a log index. */
  public static boolean canWithdrawRefusal(Delivery outcome) {
    return outcome.getStatus() == DeliveryStatus.DELIVERY_REFUSED && outcome.getLogIndex() > 0;
  }

  public static boolean isOperatorRefusal(Failure failure) {
    return failure.getReason().equals(OPERATOR_REASON);
  }

  public static Failure createOperatorRefusal(String reason) {
    return Failure.newBuilder()
        .setCode(ErrorCode.REJECTED)
        .setReason(OPERATOR_REASON)
        .setMessage("An operator failed the delivery" + (reason.isEmpty() ? "" : ": " + reason))
        .build();
  }

  /** Refuses to end a task without which a parent would wait forever. */
  public static PinlogException createOutcomeRequiredException(String childId) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "Stream %s: its parent must get its outcome. To stop the parent's wait, cancel the parent's task child:POSITION:INDEX"
            .formatted(childId));
  }

  /** Returns {@code POSITION:INDEX}, which identifies a delivery within its sender. */
  public static String formatId(DeliveryId id) {
    return id.getPosition() + ":" + id.getDecisionIndex();
  }

  /** Parses the result of {@link #formatId}, or throws {@code INVALID_ARGUMENT}. */
  public static DeliveryId parseId(String senderId, String text) {
    Matcher matcher = ID_PATTERN.matcher(text.strip());
    if (!matcher.matches()) {
      throw new FieldChecker("Stream", senderId)
          .createException("a delivery ID of the form POSITION:INDEX", text);
    }
    return DeliveryId.newBuilder()
        .setSenderId(senderId)
        .setPosition(Long.parseLong(matcher.group(1)))
        .setDecisionIndex(Integer.parseInt(matcher.group(2)))
        .build();
  }

  /** Returns the ID of the stream under which the listing starts, if any. */
  public static Optional<String> findListedStreamId(ListDeliveriesRequest request) {
    return Optional.of(request.getRefused() ? request.getReceiver() : request.getSender())
        .filter(Deliveries::isStreamId);
  }

  /** Returns the slot at which the page of {@code request} starts. */
  public static int computeStartSlot(ListDeliveriesRequest request) {
    ByteString cursor = request.getCursor();
    int slot = cursor.size() < Short.BYTES ? 0 : cursor.asReadOnlyByteBuffer().getChar();
    if (cursor.size() == 1 || slot >= Slots.COUNT) {
      throw new FieldChecker("Delivery", "listing")
          .createException("the cursor of an earlier page", Hashes.formatHex(cursor));
    }
    // The refusals of a deleted receiver are in any partition.
    return request.getRefused() && !cursor.isEmpty()
        ? slot
        : findListedStreamId(request).map(Slots::computeSlot).orElse(slot);
  }

  /** Returns the stream type that a listing's filter names, or an empty string for no filter. */
  public static String getFilterType(String filter) {
    return isStreamId(filter) ? StreamIds.getType(filter) : filter;
  }

  static void validateListing(ListDeliveriesRequest request) {
    for (String filter : List.of(request.getSender(), request.getReceiver())) {
      if (isStreamId(filter)) {
        StreamIds.validateStreamId(filter);
      } else if (!filter.isEmpty()) {
        StreamIds.validateName("stream type", filter);
      }
    }
  }

  /** Throws {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}. */
  public static void validateFailRequest(FailDeliveryRequest request) {
    validateId(request.getId())
        .checkLimit(
            "characters in reason",
            request.getReason().length(),
            WorkflowRequests.MAX_REASON_LENGTH);
  }

  static FieldChecker validateId(DeliveryId id) {
    StreamIds.validateStreamId(id.getSenderId());
    FieldChecker checker = new FieldChecker("Delivery from", id.getSenderId());
    checker.checkNotNegative("position", id.getPosition());
    checker.checkNotNegative("decision_index", id.getDecisionIndex());
    return checker;
  }

  private static boolean isStreamId(String filter) {
    return filter.indexOf('/') >= 0;
  }
}
