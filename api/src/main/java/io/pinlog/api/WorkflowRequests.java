package io.pinlog.api;

import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The checks of a workflow request that need no state. */
public final class WorkflowRequests {
  /** The reason with which a reset is rejected if no record matches its target. */
  public static final String NOTHING_TO_UNDO = "NOTHING_TO_UNDO";

  /** Replaces a stored {@link #NOTHING_TO_UNDO} once a record matches. */
  public static final String REFUSED_EARLIER = "REFUSED_EARLIER";

  public static final int MAX_REASON_LENGTH = 4096;

  private static final Pattern RESET_PATTERN =
      Pattern.compile(
          "(?<exact>exact )?(?:since (?<since>-?\\d+) )?"
              + "(?:to (?<position>\\d+)|undo-signal (?<signal>.+)|undo-migration|undo-close)",
          Pattern.DOTALL);

  private WorkflowRequests() {}

  /**
   * Returns the request's stream ID, or throws {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}.
   */
  public static String validateRequest(WorkflowRequest request) {
    String streamId =
        switch (request.getOperationCase()) {
          case SIGNAL -> request.getSignal().getStreamId();
          case GET -> request.getGet().getStreamId();
          case CANCEL -> request.getCancel().getStreamId();
          case REQUEST_CANCEL -> request.getRequestCancel().getStreamId();
          case UNPARK -> request.getUnpark().getStreamId();
          case RESET, RESET_WITH_ACTIONS -> getReset(request).getStreamId();
          case RETRY_TASK -> request.getRetryTask().getStreamId();
          case CANCEL_TASK -> request.getCancelTask().getStreamId();
          case OPERATION_NOT_SET ->
              throw new FieldChecker("Workflow", "request")
                  .createException("a known operation", "none");
        };
    StreamIds.validateStreamId(streamId);
    FieldChecker checker = new FieldChecker("Stream", streamId);
    if (request.hasSignal()) {
      Payload payload = request.getSignal().getPayload();
      checkRequestId(checker, request.getSignal().getRequestId());
      checker.checkText("signal type", payload.getType(), Protocol.MAX_KEY_LENGTH);
      checker.checkNotNegative("schema_version", payload.getSchemaVersion());
      checker.checkLimit("bytes in one event", payload.getData().size(), Protocol.MAX_EVENT_BYTES);
      if (request.getSignal().hasDeliveryId()) {
        validateDelivery(request.getSignal());
      } else if (request.getSignal().getDecisionKindValue() != 0) {
        throw checker.createException("decision_kind only with delivery_id", "it without");
      }
    } else if (request.hasCancel() || request.hasRequestCancel()) {
      var cancel = request.hasCancel() ? request.getCancel() : request.getRequestCancel();
      checkRequestId(checker, cancel.getRequestId());
      checkReason(checker, cancel.getReason());
    } else if (request.hasReset() || request.hasResetWithActions()) {
      validateReset(checker, getReset(request));
    } else if (request.hasRetryTask()) {
      checker.checkText("task_id", request.getRetryTask().getTaskId(), Protocol.MAX_KEY_LENGTH);
    } else if (request.hasCancelTask()) {
      checkRequestId(checker, request.getCancelTask().getRequestId());
      checker.checkText("task_id", request.getCancelTask().getTaskId(), Protocol.MAX_KEY_LENGTH);
      checkReason(checker, request.getCancelTask().getReason());
    }
    return streamId;
  }

  /** Throws {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}. */
  public static void validateRequestId(String streamId, String requestId, int maxLength) {
    FieldChecker checker = new FieldChecker("Stream", streamId);
    checker.checkText("request_id", requestId, maxLength);
    checkRequestId(checker, requestId);
  }

  /** Returns the reset of either operation that carries one. */
  public static ResetWorkflowRequest getReset(WorkflowRequest request) {
    return request.hasResetWithActions() ? request.getResetWithActions() : request.getReset();
  }

  /** Returns the target and options of a valid {@code reset}. Records store this text. */
  public static String describeReset(ResetWorkflowRequest reset) {
    String target =
        switch (reset.getTargetCase()) {
          case TO_POSITION -> "to " + reset.getToPosition();
          case UNDO_SIGNAL -> "undo-signal " + reset.getUndoSignal();
          case UNDO_MIGRATION -> "undo-migration";
          case UNDO_CLOSE, TARGET_NOT_SET -> "undo-close";
        };
    return (reset.getExact() ? "exact " : "")
        + (reset.hasSinceTimeMs() ? "since " + reset.getSinceTimeMs() + " " : "")
        + target;
  }

  /** The inverse of {@link #describeReset}. Returns null for any other text. */
  public static ResetWorkflowRequest.@Nullable Builder parseReset(String operation) {
    Matcher matcher = RESET_PATTERN.matcher(operation);
    if (!matcher.matches()) {
      return null;
    }
    ResetWorkflowRequest.Builder reset =
        ResetWorkflowRequest.newBuilder().setExact(matcher.group("exact") != null);
    if (matcher.group("since") != null) {
      reset.setSinceTimeMs(Long.parseLong(matcher.group("since")));
    }
    if (matcher.group("position") != null) {
      return reset.setToPosition(Long.parseLong(matcher.group("position")));
    } else if (matcher.group("signal") != null) {
      return reset.setUndoSignal(matcher.group("signal"));
    }
    return operation.endsWith("undo-close")
        ? reset.setUndoClose(true)
        : reset.setUndoMigration(true);
  }

  private static void validateReset(FieldChecker checker, ResetWorkflowRequest reset) {
    checkRequestId(checker, reset.getRequestId());
    checkReason(checker, reset.getReason());
    ResetActions.validateSelectors(checker, reset);
    checker.checkNotNegative("to_position", reset.getToPosition());
    if (!reset.hasToPosition()
        && reset.getUndoSignal().isEmpty()
        && !reset.getUndoMigration()
        && !reset.getUndoClose()) {
      throw checker.createException(
          "one of to_position, undo_signal, undo_migration and undo_close", "none");
    }
    if (reset.hasToPosition() && reset.hasSinceTimeMs()) {
      throw checker.createException(
          "since_time_ms only with an undo target", "it with to_position");
    }
  }

  private static void checkReason(FieldChecker checker, String reason) {
    checker.checkLimit("characters in reason", reason.length(), MAX_REASON_LENGTH);
  }

  private static void validateDelivery(SignalRequest signal) {
    FieldChecker checker = Deliveries.validateId(signal.getDeliveryId());
    String expected = Deliveries.createRequestId(signal.getDeliveryId());
    if (!signal.getRequestId().equals(expected)) {
      throw checker.createException("request_id " + expected, signal.getRequestId());
    }
  }

  private static void checkRequestId(FieldChecker checker, String requestId) {
    checker.checkText("request_id", requestId, Protocol.MAX_REQUEST_ID_LENGTH);
    if (requestId.startsWith(Tasks.RESERVED_REQUEST_ID_PREFIX)) {
      throw checker.createException(
          "a request_id that does not start with \"" + Tasks.RESERVED_REQUEST_ID_PREFIX + "\"",
          requestId);
    }
  }
}
