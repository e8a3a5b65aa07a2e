package io.pinlog.engine.task;

import static io.pinlog.engine.json.JsonValueCodec.createPayload;

import com.google.protobuf.ByteString;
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
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.ChildOutcome;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.ParentClosePolicy;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The decisions and payloads between a parent and a child. Each has a link task, which the close of
 * its workflow makes due, and which then decides an ordinary delivery. Every message names the
 * parent's link, because two starts may name one child. docs/internals/formats/digest.md freezes
 * the payloads.
 */
public final class Links {
  /** A larger query result is omitted from an outcome. */
  private static final int MAX_STATE_BYTES = 1 << 20;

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

  /** Returns the first decision of the child that the delivery {@code start} creates. */
  public static Decision createParentLink(DeliveryId start) {
    String linkId =
        TaskKind.CHILD.createTaskId(start.getPosition(), start.getDecisionIndex() - 1, "");
    return createDecision(
        DecisionKind.AWAIT_PARENT,
        start.getSenderId(),
        createPayload("ParentLink", Map.of(LINK_FIELD, JsonValue.of(linkId))),
        Tasks.NEVER_DUE_TIME_MS);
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
    return switch (ParentClosePolicy.valueOf(readText(link.getDecision().getPayload(), "policy"))) {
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
    if (!startsChild(firstRecord)
        || !firstRecord.getDecisions(0).getName().equals(parentId)
        || !getLinkId(firstRecord.getDecisions(0).getPayload())
            .equals(getLinkId(delivery.getPayload()))) {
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
