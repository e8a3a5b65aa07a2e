package io.pinlog.worker.outcome;

import io.pinlog.api.Deliveries;
import io.pinlog.api.Outcomes;
import io.pinlog.api.Protocol;
import io.pinlog.api.Schedules;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WorkflowRequest;
import org.jspecify.annotations.Nullable;

/**
 * What all attempts at one request share.
 *
 * @param operation is stored, so its text must not change between releases
 * @param finalIfNotCutOver whether the caller has asked for a stored {@code NOT_CUT_OVER}
 */
public record RequestIdentity(
    String streamId, String requestId, String operation, boolean finalIfNotCutOver) {
  private static final String SIGNAL_PREFIX = "signal ";
  private static final String CANCELLATION_REQUEST = "cancellation request";

  public RequestIdentity(String streamId, String requestId, String operation) {
    this(streamId, requestId, operation, /* finalIfNotCutOver= */ false);
  }

  /** Returns null if {@code request} has no ID, is a dry run, or is a delivery. */
  public static @Nullable RequestIdentity findIdentity(WorkflowRequest request) {
    ResetWorkflowRequest reset = WorkflowRequests.getReset(request);
    return switch (request.getOperationCase()) {
      case SIGNAL -> request.getSignal().hasDeliveryId() ? null : fromSignal(request.getSignal());
      case CANCEL ->
          new RequestIdentity(
              request.getCancel().getStreamId(),
              request.getCancel().getRequestId(),
              "cancellation");
      case REQUEST_CANCEL ->
          new RequestIdentity(
              request.getRequestCancel().getStreamId(),
              request.getRequestCancel().getRequestId(),
              CANCELLATION_REQUEST);
      case RESET, RESET_WITH_ACTIONS ->
          reset.getDryRun()
              ? null
              : new RequestIdentity(reset.getStreamId(), reset.getRequestId(), "reset");
      case CANCEL_TASK -> {
        CancelTaskRequest cancel = request.getCancelTask();
        yield fromTaskCancellation(cancel.getStreamId(), cancel.getRequestId(), cancel.getTaskId());
      }
      case GET, UNPARK, RETRY_TASK, OPERATION_NOT_SET -> null;
    };
  }

  public static RequestIdentity fromSignal(SignalRequest signal) {
    return new RequestIdentity(
        signal.getStreamId(),
        signal.getRequestId(),
        SIGNAL_PREFIX + signal.getPayload().getType(),
        signal.getFinalIfNotCutOver());
  }

  public static RequestIdentity fromTaskCancellation(
      String streamId, String requestId, String taskId) {
    return new RequestIdentity(streamId, requestId, "cancellation of " + taskId);
  }

  public static RequestIdentity fromMigration(String streamId, String requestId) {
    return new RequestIdentity(streamId, requestId, "migration");
  }

  /** Returns null if {@code request} has no ID, or is a dry run. */
  public static @Nullable RequestIdentity findIdentity(DeleteStreamRequest request) {
    if (request.getRequestId().isEmpty() || request.getDryRun()) {
      return null;
    }
    WorkflowRequests.validateRequestId(
        request.getStreamId(),
        request.getRequestId(),
        Protocol.MAX_REQUEST_ID_LENGTH - Outcomes.DELETION_ID_PREFIX.length());
    return new RequestIdentity(
        request.getStreamId(), Outcomes.DELETION_ID_PREFIX + request.getRequestId(), "deletion");
  }

  /** Returns null if {@code request} has no ID, or is a dry run. */
  public static @Nullable RequestIdentity findIdentity(FailDeliveryRequest request) {
    if (request.getRequestId().isEmpty() || request.getDryRun()) {
      return null;
    }
    String senderId = request.getId().getSenderId();
    WorkflowRequests.validateRequestId(
        senderId, request.getRequestId(), Protocol.MAX_REQUEST_ID_LENGTH);
    return new RequestIdentity(
        senderId,
        request.getRequestId(),
        "failure of delivery " + Deliveries.formatId(request.getId()));
  }

  /** Returns whether {@code failure} is, or must become, the stored outcome of the request ID. */
  boolean isStoredRefusal(Failure failure) {
    if (requestId.startsWith(Schedules.RETRY_ID_PREFIX) && Schedules.isRepairableRefusal(failure)) {
      return false;
    }
    return Outcomes.isStoredRefusal(failure.getCode())
        || (failure.getCode() == ErrorCode.NOT_CUT_OVER
            && (finalIfNotCutOver || failure.getFinal()));
  }

  boolean isRepair() {
    return !operation.startsWith(SIGNAL_PREFIX) && !operation.equals(CANCELLATION_REQUEST);
  }
}
