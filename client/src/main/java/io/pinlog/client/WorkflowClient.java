package io.pinlog.client;

import com.google.common.primitives.Ints;
import io.pinlog.api.Edits;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Replies;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.StateParts;
import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetentionRequest;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.UnparkWorkflowRequest;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.api.v1.WorkflowResponse;
import io.pinlog.client.internal.LongPoll;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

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

  /** Like {@link #sendSignal(String, String, Payload)}, and waits for a deferred reply. */
  public CompletableFuture<SignalResponse> sendSignal(
      String streamId, String requestId, Payload payload, Duration wait) {
    return sendSignal(
        SignalRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(requestId)
            .setPayload(payload)
            .setWaitMs(Ints.saturatedCast(TimeUnit.MILLISECONDS.convert(wait)))
            .build());
  }

  /**
   * The response has the signal's reply, or {@code REPLY_PENDING} if there is none after {@code
   * wait_ms}. Once the signal is applied, a retryable failure of the wait also gives that status.
   */
  public CompletableFuture<SignalResponse> sendSignal(SignalRequest signal) {
    CompletableFuture<WorkflowResponse> step =
        execute(signal.getStreamId(), WorkflowRequest.newBuilder().setSignal(signal));
    return step.thenCompose(response -> addReply(signal, response.getSignal()));
  }

  private CompletableFuture<SignalResponse> addReply(SignalRequest signal, SignalResponse step) {
    if (step.getReplyStatus() != ReplyStatus.REPLY_PENDING || signal.hasDeliveryId()) {
      return CompletableFuture.completedFuture(
          signal.getWaitMs() > 0 && !step.hasReplyStatus()
              ? step.toBuilder().setReplyStatus(ReplyStatus.REPLY_NONE).build()
              : step);
    }
    return awaitReply(
            signal.getStreamId(), step.getPosition(), Duration.ofMillis(signal.getWaitMs()))
        .thenApply(reply -> Replies.addReply(step, reply))
        .exceptionallyCompose(
            error ->
                PinlogException.from(error).isRetryable()
                    ? CompletableFuture.completedFuture(step)
                    : CompletableFuture.failedFuture(error));
  }

  /** Returns the reply to the signal at {@code position}, or its status after {@code wait}. */
  public CompletableFuture<AwaitResponse> awaitReply(
      String streamId, long position, Duration wait) {
    return new LongPoll(executor, wait)
        .awaitDecision(AwaitRequest.newBuilder().setStreamId(streamId).setSignalPosition(position));
  }

  /**
   * Returns the head and the last query result of a closed workflow, also of an archived one. If it
   * is still open after {@code wait}, the response has no state.
   */
  public CompletableFuture<GetWorkflowResponse> awaitResult(String streamId, Duration wait) {
    return awaitResult(streamId, new LongPoll(executor, wait))
        .exceptionallyCompose(
            error ->
                PinlogException.from(error)
                        .getFailure()
                        .getReason()
                        .equals(RetentionPolicies.ARCHIVED)
                    ? queryArchive(streamId)
                    : CompletableFuture.failedFuture(error));
  }

  private CompletableFuture<GetWorkflowResponse> awaitResult(String streamId, LongPoll poll) {
    return poll.awaitDecision(AwaitRequest.newBuilder().setStreamId(streamId))
        .thenCompose(
            decision ->
                isOpen(decision.getHead())
                    ? CompletableFuture.completedFuture(
                        GetWorkflowResponse.newBuilder().setHead(decision.getHead()).build())
                    : queryResult(streamId, poll));
  }

  /** Waits again if a reset has reopened the workflow since its close. */
  private CompletableFuture<GetWorkflowResponse> queryResult(String streamId, LongPoll poll) {
    return getWorkflow(streamId)
        .thenCompose(
            workflow ->
                isOpen(workflow.getHead())
                    ? awaitResult(streamId, poll)
                    : CompletableFuture.completedFuture(requireResult(workflow)));
  }

  /**
   * An operator cancels a workflow whose logic fails, so only a completed one must have a state.
   */
  private static GetWorkflowResponse requireResult(GetWorkflowResponse workflow) {
    if (workflow.hasStateFailure()
        && workflow.getHead().getStatus() == StreamStatus.STREAM_COMPLETED) {
      throw PinlogException.fromRemoteFailure(workflow.getStateFailure());
    }
    return workflow;
  }

  private static boolean isOpen(StreamHead head) {
    return head.getStatus() == StreamStatus.STREAM_OPEN;
  }

  private CompletableFuture<GetWorkflowResponse> queryArchive(String streamId) {
    var request = ReadStreamRequest.newBuilder().setStreamId(streamId);
    return executor
        .execute(
            Request.newBuilder()
                .setSlot(Slots.computeSlot(streamId))
                .setRetention(RetentionRequest.newBuilder().setQueryArchive(request))
                .build())
        .thenApply(response -> response.getRetention().getWorkflow());
  }

  /**
   * Asks the workflow's {@code CancellationHandler} to cancel. It fails with {@code REJECTED} if
   * the logic has none, or declines.
   */
  public CompletableFuture<SignalResponse> requestCancellation(
      String streamId, String requestId, String reason) {
    var request =
        CancelWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(requestId)
            .setReason(reason);
    return requestCancellation(request.build());
  }

  public CompletableFuture<SignalResponse> requestCancellation(CancelWorkflowRequest request) {
    return execute(request.getStreamId(), WorkflowRequest.newBuilder().setRequestCancel(request))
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
    return cancelWorkflow(request.build());
  }

  public CompletableFuture<SignalResponse> cancelWorkflow(CancelWorkflowRequest request) {
    return execute(request.getStreamId(), WorkflowRequest.newBuilder().setCancel(request))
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
    return Edits.executeEdit(revision -> execute(streamId, request.setEditRevision(revision)))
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
