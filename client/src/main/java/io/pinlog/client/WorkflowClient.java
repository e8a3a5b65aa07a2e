package io.pinlog.client;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.StateParts;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.UnparkWorkflowRequest;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.api.v1.WorkflowResponse;
import java.util.concurrent.CompletableFuture;

/** Signals, queries and repairs workflows. It is thread-safe and does not block. */
public final class WorkflowClient {
  private final RequestExecutor executor;

  public WorkflowClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /**
   * Applies a signal at most once per {@code requestId}; a retry gets the original response. A
   * start signal creates the workflow.
   */
  public CompletableFuture<SignalResponse> sendSignal(
      String streamId, String requestId, Payload payload) {
    return sendSignal(
        SignalRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(requestId)
            .setPayload(payload)
            .build());
  }

  public CompletableFuture<SignalResponse> sendSignal(SignalRequest signal) {
    return execute(signal.getStreamId(), WorkflowRequest.newBuilder().setSignal(signal))
        .thenApply(WorkflowResponse::getSignal);
  }

  /** Returns the head and state of a workflow. The read is linearizable. */
  public CompletableFuture<GetWorkflowResponse> getWorkflow(String streamId) {
    return getWorkflow(GetWorkflowRequest.newBuilder().setStreamId(streamId).build());
  }

  /** With {@code include_tasks}, also returns the pending tasks and their failed attempts. */
  public CompletableFuture<GetWorkflowResponse> getWorkflow(GetWorkflowRequest request) {
    return executeQuery(request)
        .exceptionallyCompose(
            error ->
                PinlogException.from(error).getCode() == ErrorCode.LIMIT_EXCEEDED
                        && !request.hasStateOffset()
                    ? StateParts.readParts(request, this::executeQuery)
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<GetWorkflowResponse> executeQuery(GetWorkflowRequest request) {
    return execute(request.getStreamId(), WorkflowRequest.newBuilder().setGet(request))
        .thenApply(WorkflowResponse::getWorkflow);
  }

  /** Closes a workflow, parked or not, without running its logic. */
  public CompletableFuture<SignalResponse> cancelWorkflow(
      String streamId, String requestId, String reason) {
    var request =
        CancelWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(requestId)
            .setReason(reason);
    return execute(streamId, WorkflowRequest.newBuilder().setCancel(request))
        .thenApply(WorkflowResponse::getSignal);
  }

  /** Resumes a parked workflow, or fails with {@code STREAM_PARKED} if it still cannot replay. */
  public CompletableFuture<GetWorkflowResponse> unparkWorkflow(String streamId) {
    var request = UnparkWorkflowRequest.newBuilder().setStreamId(streamId);
    return executeRepair(streamId, WorkflowRequest.newBuilder().setUnpark(request));
  }

  /** Appends a record that restores an earlier state of an open, parked or closed workflow. */
  public CompletableFuture<ResetWorkflowResponse> resetWorkflow(ResetWorkflowRequest request) {
    return execute(
            request.getStreamId(),
            request.getRunCount() + request.getSkipCount() == 0
                ? WorkflowRequest.newBuilder().setReset(request)
                : WorkflowRequest.newBuilder().setResetWithActions(request))
        .thenApply(WorkflowResponse::getReset);
  }

  /** Starts the next attempt at a pending effect or signal now. It does not await the attempt. */
  public CompletableFuture<GetWorkflowResponse> retryTask(RetryTaskRequest request) {
    return executeRepair(request.getStreamId(), WorkflowRequest.newBuilder().setRetryTask(request));
  }

  /** Ends a pending timer, effect or signal. */
  public CompletableFuture<GetWorkflowResponse> cancelTask(CancelTaskRequest request) {
    return executeRepair(
        request.getStreamId(), WorkflowRequest.newBuilder().setCancelTask(request));
  }

  /** Queries a state that the response omits. The repair has succeeded even if that fails. */
  private CompletableFuture<GetWorkflowResponse> executeRepair(
      String streamId, WorkflowRequest.Builder request) {
    return execute(streamId, request)
        .thenApply(WorkflowResponse::getWorkflow)
        .thenCompose(
            workflow ->
                workflow.getStateSize() == 0
                    ? CompletableFuture.completedFuture(workflow)
                    : StateParts.readParts(
                            GetWorkflowRequest.newBuilder()
                                .setStreamId(streamId)
                                .setIncludeTasks(workflow.hasTasks())
                                .build(),
                            this::executeQuery)
                        .exceptionally(error -> workflow));
  }

  private CompletableFuture<WorkflowResponse> execute(
      String streamId, WorkflowRequest.Builder request) {
    return executor
        .execute(
            Request.newBuilder().setSlot(Slots.computeSlot(streamId)).setWorkflow(request).build())
        .thenApply(Response::getWorkflow);
  }
}
