package io.pinlog.engine.task;

import static io.pinlog.engine.json.JsonValueCodec.createPayload;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalRequestOrBuilder;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.ChildOutcome;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.ParentClosePolicy;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * The decisions and payloads between a parent and a child. Each has a link task, which the close of
 * its workflow makes due, and which then decides an ordinary delivery. Every message names the
 * parent's link, because two starts may name one child. docs/internals/formats/digest.md freezes
 * the payloads.
 */
public final class Links {
  /** A larger query result is omitted from an outcome. */
  private static final int MAX_STATE_BYTES = 1 << 20;

  private static final int MAX_ANCESTOR_COUNT = 1_000;

  /** From this {@code child_depth}, a termination stops the starts of a recursion. */
  private static final int MIN_RECURSION_DEPTH = 2;

  private static final String DEPTH_FIELD = "depth";
  private static final String LINK_FIELD = "link";
  private static final String REASON_FIELD = "reason";

  private Links() {}

  /** The hash lets a reset tell the links of two different starts apart. */
  public static Decision createChildLink(Decision start, ParentClosePolicy policy) {
    Payload event = start.getPayload();
    String hash =
        Hashes.formatHex(
            Hashes.computeSha256(
                    ByteString.copyFromUtf8(event.getType() + "\n")
                        .concat(event.getData())
                        .toByteArray())
                .substring(0, 8));
    return createDecision(
        DecisionKind.AWAIT_CHILD,
        start.getName(),
        createPayload(
            "ChildLink",
            Map.of("policy", JsonValue.of(policy.name()), "startHash", JsonValue.of(hash))),
        Tasks.NEVER_DUE_TIME_MS);
  }

  /** Returns the first decision of the child that {@code delivery} starts. */
  public static Decision createParentLink(SignalRequest delivery) {
    DeliveryId start = delivery.getDeliveryId();
    String linkId = getStartedLinkId(start);
    Map<String, JsonValue> fields = new HashMap<>(Map.of(LINK_FIELD, JsonValue.of(linkId)));
    if (delivery.getChildDepth() > 0) {
      fields.put(DEPTH_FIELD, JsonValue.of(delivery.getChildDepth()));
    }
    return createDecision(
        DecisionKind.AWAIT_PARENT,
        start.getSenderId(),
        createPayload("ParentLink", fields),
        Tasks.NEVER_DUE_TIME_MS);
  }

  /**
   * Returns the {@code child_depth} of each start in {@code step} by its decision index, given the
   * {@code firstRecord} of the same workflow.
   */
  public static IntUnaryOperator computeChildDepths(StreamRecord firstRecord, StreamRecord step) {
    if (!startsChild(firstRecord)) {
      return startIndex -> 0;
    }
    int depth =
        JsonValueCodec.parseJson(firstRecord.getDecisions(0).getPayload().getData())
            .findField(DEPTH_FIELD)
            .map(field -> (int) field.asLong())
            .orElse(0);
    BitSet terminatedStarts = new BitSet();
    for (int index = 0; index < step.getDecisionsCount(); index++) {
      Decision link = step.getDecisions(index);
      if (link.getKind() == DecisionKind.AWAIT_CHILD
          && getPolicy(link) == ParentClosePolicy.TERMINATE) {
        terminatedStarts.set(index + 1);
      }
    }
    return startIndex -> terminatedStarts.get(startIndex) ? depth + 1 : 0;
  }

  /** Returns whether {@code delivery} starts a child so deep that a termination prevents it. */
  public static boolean isRecursiveStart(SignalRequestOrBuilder delivery) {
    return delivery.getChildDepth() >= MIN_RECURSION_DEPTH;
  }

  /** Returns the ID of the sender's link to the child that {@code start} starts. */
  public static String getStartedLinkId(DeliveryId start) {
    return TaskKind.CHILD.createTaskId(start.getPosition(), start.getDecisionIndex() - 1, "");
  }

  /** Returns whether the close of the parent that has decided {@code link} terminates a child. */
  public static boolean terminatesChild(Decision link, String childId) {
    return link.getName().equals(childId) && getPolicy(link) == ParentClosePolicy.TERMINATE;
  }

  /**
   * Throws {@code REJECTED} if {@code delivery} starts a child of a recursion that must end. The
   * child's first step would decide the next starts before its termination could arrive.
   */
  public static void checkDepth(SignalRequest delivery) {
    if (isRecursiveStart(delivery)
        && delivery.getTerminatedLinksList().contains(getStartedLinkId(delivery.getDeliveryId()))) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.REJECTED)
              .setReason(Deliveries.PARENT_CLOSED_REASON)
              .setMessage(
                  "Stream %s: expected a running parent for a nested child with the policy TERMINATE, found that it has closed"
                      .formatted(delivery.getStreamId()))
              .build());
    }
    if (delivery.getChildDepth() >= MAX_ANCESTOR_COUNT) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.REJECTED)
              .setReason("TOO_MANY_ANCESTORS")
              .setMessage(
                  "Stream %s: expected at most %d nested children with the policy TERMINATE, found more. Start a successor with ABANDON"
                      .formatted(delivery.getStreamId(), MAX_ANCESTOR_COUNT))
              .build());
    }
  }

  /** Returns whether {@code failure} refuses a start because its sender has closed. */
  static boolean isParentClosedRefusal(Failure failure) {
    return failure.getCode() == ErrorCode.REJECTED
        && failure.getReason().equals(Deliveries.PARENT_CLOSED_REASON);
  }

  private static ParentClosePolicy getPolicy(Decision link) {
    return ParentClosePolicy.valueOf(readText(link.getPayload(), "policy"));
  }

  /** Returns the link that {@code termination} closes, given the {@code record} that decided it. */
  public static String getTerminatedLinkId(PendingTask termination, StreamRecord record) {
    return getLinkId(
        record.getDecisions(Tasks.parseDecisionIndex(termination.getTaskId())).getPayload());
  }

  /** Returns whether the logic of the serving release has thrown, with enough time and memory. */
  static boolean isLogicException(Failure failure) {
    return switch (failure.getCode()) {
      case LOGIC_FAILED -> failure.getFromServingRelease();
      // Only a step that exceeds a fixed limit sets the field to false, so that it stays pending.
      case LIMIT_EXCEEDED -> failure.hasFromServingRelease() && !failure.getFromServingRelease();
      default -> false;
    };
  }

  /**
   * Returns the final refusal of {@code delivery} if its {@code failure} is an exception of the
   * logic, and it delays the termination of the child with {@code firstRecord}. Otherwise returns
   * {@code failure}: a fault or a rollout can cause any other, so the termination must wait.
   */
  public static Failure resolveFailure(
      SignalRequest delivery, Failure failure, StreamRecord firstRecord) {
    if (!isLogicException(failure)
        || delivery.getTerminatedLinksList().stream()
            .noneMatch(linkId -> isStartedByLink(delivery, linkId, firstRecord))) {
      return failure;
    }
    return failure.toBuilder()
        .setCode(ErrorCode.REJECTED)
        .setReason("FAILED_BEFORE_TERMINATION")
        .setMessage("The child's termination does not wait for a fix of: " + failure.getMessage())
        .build();
  }

  private static boolean isStartedByLink(
      SignalRequest delivery, String linkId, StreamRecord firstRecord) {
    return startsChild(firstRecord)
        && firstRecord.getDecisions(0).getName().equals(delivery.getDeliveryId().getSenderId())
        && getLinkId(firstRecord.getDecisions(0).getPayload()).equals(linkId);
  }

  public static boolean startsChild(StreamRecord record) {
    return record.getDecisionsCount() > 0
        && record.getDecisions(0).getKind() == DecisionKind.AWAIT_PARENT;
  }

  /** Returns the decision with which the child's {@code link} applies its close policy, if any. */
  public static Optional<Decision> closeChild(Task link, String reason, long timeMs) {
    Map<String, JsonValue> fields =
        Map.of(LINK_FIELD, JsonValue.of(link.getTaskId()), REASON_FIELD, JsonValue.of(reason));
    String childId = link.getDecision().getName();
    return switch (getPolicy(link.getDecision())) {
      case TERMINATE ->
          Optional.of(
              createDecision(
                  DecisionKind.TERMINATE_CHILD,
                  childId,
                  createPayload("Cancelled", fields),
                  timeMs));
      case REQUEST_CANCEL ->
          Optional.of(
              createDecision(
                  DecisionKind.REQUEST_CANCEL,
                  childId,
                  createPayload("CancelRequested", fields),
                  timeMs));
      case ABANDON -> Optional.empty();
    };
  }

  /** Returns the reason with which a parent's close applies the policy of {@code link}. */
  public static String describeParentClose(Task link) {
    return "The parent " + link.getStreamId() + " has closed";
  }

  /** {@code state} is the closed child's query result, or empty if it has none. */
  static Decision notifyParent(Task link, StreamStatus status, ByteString state, long timeMs) {
    Map<String, JsonValue> fields = new HashMap<>();
    if (!state.isEmpty() && state.size() <= MAX_STATE_BYTES) {
      // As a string, it is parsed only for a handler, and adds no level of nesting.
      fields.put("state", JsonValue.of(state.toStringUtf8()));
    }
    Payload outcome =
        createOutcome(
            getLinkId(link.getDecision().getPayload()),
            status == StreamStatus.STREAM_COMPLETED
                ? ChildOutcome.Status.COMPLETED
                : ChildOutcome.Status.CANCELLED,
            fields);
    return createDecision(
        DecisionKind.NOTIFY_PARENT, link.getDecision().getName(), outcome, timeMs);
  }

  /** Returns the outcome of a child whose {@code start} was finally refused. */
  static Payload createStartFailure(Task start, Failure refusal) {
    String reason =
        switch (refusal.getReason()) {
          case "" -> refusal.getMessage();
          case "WORKFLOW_CLOSED", "WORKFLOW_DELETED" -> "ALREADY_EXISTS";
          default -> refusal.getReason();
        };
    return createOutcome(
        Tasks.getChildLinkId(start.getTaskId()),
        ChildOutcome.Status.START_FAILED,
        Map.of(REASON_FIELD, JsonValue.of(reason)));
  }

  private static Payload createOutcome(
      String linkId, ChildOutcome.Status status, Map<String, JsonValue> details) {
    Map<String, JsonValue> fields = new HashMap<>(details);
    fields.put(LINK_FIELD, JsonValue.of(linkId));
    fields.put("status", JsonValue.of(status.name()));
    return createPayload("ChildOutcome", fields);
  }

  public static ChildOutcome parseOutcome(String childId, Payload outcome) {
    JsonValue json = JsonValueCodec.parseJson(outcome.getData());
    return new ChildOutcome(
        childId,
        ChildOutcome.Status.valueOf(json.getField("status").asString()),
        json.findField("state")
            .map(state -> JsonValueCodec.parseJson(ByteString.copyFromUtf8(state.asString()))),
        json.findField(REASON_FIELD).map(JsonValue::asString).orElse(""));
  }

  public static Payload createCancellationRequest(String reason) {
    return createPayload("CancelRequested", Map.of(REASON_FIELD, JsonValue.of(reason)));
  }

  /** Returns the ID of the parent's link that {@code payload} names, or an empty string. */
  public static String getLinkId(Payload payload) {
    return readText(payload, LINK_FIELD);
  }

  public static String getReason(Payload payload) {
    return readText(payload, REASON_FIELD);
  }

  /** Returns whether {@code delivery} applies a close policy, and so needs {@link #checkParent}. */
  public static boolean closesChild(SignalRequest delivery) {
    return closesChild(delivery.getDecisionKind(), delivery.getPayload());
  }

  public static boolean closesChild(DecisionKind kind, Payload payload) {
    return kind == DecisionKind.TERMINATE_CHILD
        || (kind == DecisionKind.REQUEST_CANCEL && !getLinkId(payload).isEmpty());
  }

  /**
   * Throws {@code REJECTED} unless the link that {@code delivery} closes has started the workflow
   * with {@code firstRecord}. A parent can close before it learns that the ID was in use.
   */
  public static void checkParent(SignalRequest delivery, StreamRecord firstRecord) {
    String parentId = delivery.getDeliveryId().getSenderId();
    if (!isStartedByLink(delivery, getLinkId(delivery.getPayload()), firstRecord)) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.REJECTED)
              .setReason("NOT_A_CHILD")
              .setMessage(
                  "Stream %s: expected a child that %s has started, found that its start was refused"
                      .formatted(delivery.getStreamId(), parentId))
              .build());
    }
  }

  private static String readText(Payload payload, String fieldName) {
    return JsonValueCodec.parseJson(payload.getData())
        .findField(fieldName)
        .map(JsonValue::asString)
        .orElse("");
  }

  private static Decision createDecision(
      DecisionKind kind, String streamId, Payload payload, long dueTimeMs) {
    return Decision.newBuilder()
        .setKind(kind)
        .setName(streamId)
        .setPayload(payload)
        .setDueTimeMs(dueTimeMs)
        .build();
  }
}
