package io.pinlog.worker;

import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StateParts;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.api.v1.WorkflowResponse;
import io.pinlog.worker.imports.ImportedStreamQuery;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.outcome.OutcomeCommitter;
import io.pinlog.worker.outcome.RequestIdentity;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.task.DeliveryReceiver;
import io.pinlog.worker.task.TaskRepair;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes the workflow requests that the store has validated to the queues of their streams. */
final class WorkflowRequestHandler {
  private final StatePartCache stateParts = new StatePartCache();

  private final AssignedPartitions partitions;
  private final StreamService streams;
  private final DeliveryReceiver deliveries;
  private final ImportedStreamQuery importedStreams;
  private final TaskRepair tasks;
  private final RepairFence repairFence;
  private final OutcomeCommitter outcomes;
  private final LogicWatchdog watchdog;

  WorkflowRequestHandler(
      AssignedPartitions partitions,
      StreamService streams,
      DeliveryReceiver deliveries,
      ImportedStreamQuery importedStreams,
      RepairFence repairFence,
      TaskRepair tasks,
      OutcomeCommitter outcomes,
      LogicWatchdog watchdog) {
    this.watchdog = watchdog;
    this.outcomes = outcomes;
    this.tasks = tasks;
    this.repairFence = repairFence;
    this.partitions = partitions;
    this.streams = streams;
    this.deliveries = deliveries;
    this.importedStreams = importedStreams;
  }

  /** Gets a call's response, or the error that prevented one. */
  interface Responder {
    void sendResult(long callId, @Nullable Response response, @Nullable Throwable error);
  }

  /** Throws {@link PinlogException} if the request's partition is not assigned. */
  void handleRequest(long callId, int slot, WorkflowRequest workflow, Responder responder) {
    OwnedPartition partition = partitions.getPartitionOfSlot(slot);
    if (workflow.hasSignal() && !workflow.getSignal().hasDeliveryId()) {
      var _ =
          streams
              .sendSignal(partition, workflow.getSignal(), slot, callId)
              .whenComplete(
                  (response, error) -> {
                    if (error != null) {
                      sendResult(callId, resolveSignal(partition, workflow, error), responder);
                    } else if (!StreamService.isAnsweredByStore(response)) {
                      responder.sendResult(callId, wrapSignal(response), null);
                    }
                  });
    } else if (workflow.getGet().getChecksAbandonedCall()) {
      var status = watchdog.getAbandonedCallStatus(workflow.getGet().getStreamId());
      responder.sendResult(
          callId,
          wrapWorkflow(GetWorkflowResponse.newBuilder().setAbandonedCallStatus(status).build()),
          null);
    } else if (workflow.hasGet()
        && !workflow.getGet().hasStateOffset()
        && !workflow.getGet().getIncludeTasks()) {
      String streamId = workflow.getGet().getStreamId();
      var _ =
          importedStreams
              .recoverQuery(streamId, streams.getWorkflow(partition, streamId, slot, callId))
              .whenComplete(
                  (response, error) -> {
                    if (error != null || !StreamService.isAnsweredByStore(response)) {
                      responder.sendResult(
                          callId, error == null ? wrapWorkflow(response) : null, error);
                    }
                  });
    } else {
      sendResult(callId, decideRequest(partition, workflow), responder);
    }
  }

  private static void sendResult(
      long callId, CompletableFuture<Response> result, Responder responder) {
    var _ = result.whenComplete((response, error) -> responder.sendResult(callId, response, error));
  }

  private CompletableFuture<Response> resolveSignal(
      OwnedPartition partition, WorkflowRequest workflow, Throwable error) {
    SignalRequest signal = workflow.getSignal();
    try {
      return outcomes
          .resolveFailure(
              partition,
              RequestIdentity.fromSignal(signal),
              error,
              () -> streams.sendSignal(partition, signal))
          .thenApply(WorkflowRequestHandler::wrapSignal);
    } catch (RuntimeException | OutOfMemoryError e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private CompletableFuture<Response> decideRequest(
      OwnedPartition partition, WorkflowRequest workflow) {
    RequestIdentity identity = RequestIdentity.findIdentity(workflow);
    Supplier<CompletableFuture<Response>> attempt = () -> executeRequest(partition, workflow);
    if (identity == null) {
      return attempt.get();
    }
    // A reset refuses deliveries ahead of its record.
    return workflow.hasReset() || workflow.hasResetWithActions()
        ? outcomes
            .executeUnlessRefused(partition, identity, attempt)
            .exceptionallyCompose(
                error -> recheckResetTarget(partition, WorkflowRequests.getReset(workflow), error))
        : outcomes.executeAttempt(partition, identity, attempt);
  }

  /**
   * Callers skip a workflow that has nothing to undo. So a stored refusal loses that reason once it
   * is no longer true.
   */
  private CompletableFuture<Response> recheckResetTarget(
      OwnedPartition partition, ResetWorkflowRequest reset, Throwable error) {
    Failure stored = PinlogException.from(error).getFailure();
    if (!stored.getFinal() || !stored.getReason().equals(WorkflowRequests.NOTHING_TO_UNDO)) {
      return CompletableFuture.failedFuture(error);
    }
    return streams
        .resetWorkflow(partition, reset.toBuilder().setDryRun(true).build())
        .handle(
            (_, dryRunError) -> {
              Failure current =
                  dryRunError == null ? null : PinlogException.from(dryRunError).getFailure();
              if (current != null && current.getReason().equals(stored.getReason())) {
                throw PinlogException.fromRemoteFailure(stored);
              } else if (current != null && !Outcomes.isStoredRefusal(current.getCode())) {
                throw PinlogException.fromRemoteFailure(current);
              }
              throw PinlogException.fromRemoteFailure(
                  stored.toBuilder()
                      .setReason(WorkflowRequests.REFUSED_EARLIER)
                      .setMessage(
                          "Stream %s: request ID %s was refused when the workflow had nothing to undo. To reset it now, pass a new --request-id"
                              .formatted(reset.getStreamId(), reset.getRequestId()))
                      .build());
            });
  }

  private CompletableFuture<Response> executeRequest(
      OwnedPartition partition, WorkflowRequest workflow) {
    return switch (workflow.getOperationCase()) {
      case SIGNAL -> {
        SignalRequest signal = workflow.getSignal();
        CompletableFuture<SignalResponse> step = deliveries.receiveSignal(partition, signal);
        yield (signal.getDecisionKind() == DecisionKind.REQUEST_CANCEL
                ? tasks.interruptBackoffs(partition, signal.getStreamId(), step)
                : step)
            .thenApply(WorkflowRequestHandler::wrapSignal);
      }
      case REQUEST_CANCEL ->
          tasks
              .interruptBackoffs(
                  partition,
                  workflow.getRequestCancel().getStreamId(),
                  streams.requestCancellation(partition, workflow.getRequestCancel()))
              .thenApply(WorkflowRequestHandler::wrapSignal);
      case CANCEL ->
          streams
              .cancelWorkflow(partition, workflow.getCancel())
              .thenApply(WorkflowRequestHandler::wrapSignal);
      case GET -> {
        GetWorkflowRequest query = workflow.getGet();
        yield (query.hasStateOffset()
                ? stateParts.readPart(query, () -> queryWorkflow(partition, query))
                : queryWorkflow(partition, query))
            .thenApply(WorkflowRequestHandler::wrapWorkflow);
      }
      case RESET, RESET_WITH_ACTIONS ->
          streams
              .resetWorkflow(partition, WorkflowRequests.getReset(workflow))
              .thenApply(
                  reset ->
                      Response.newBuilder()
                          .setWorkflow(WorkflowResponse.newBuilder().setReset(reset))
                          .build());
      case RETRY_TASK ->
          repairFence
              .checkRetry(workflow)
              .thenCompose(_ -> tasks.retryTask(partition, workflow.getRetryTask()))
              .thenApply(WorkflowRequestHandler::wrapRepair);
      case CANCEL_TASK ->
          tasks
              .cancelTask(partition, workflow.getCancelTask())
              .thenApply(WorkflowRequestHandler::wrapRepair);
      case UNPARK ->
          repairFence
              .checkUnpark(workflow)
              .thenCompose(
                  _ -> streams.unparkWorkflow(partition, workflow.getUnpark().getStreamId()))
              .thenApply(WorkflowRequestHandler::wrapRepair);
      case OPERATION_NOT_SET -> throw new IllegalStateException("A valid request has an operation");
    };
  }

  private CompletableFuture<GetWorkflowResponse> queryWorkflow(
      OwnedPartition partition, GetWorkflowRequest request) {
    String streamId = request.getStreamId();
    CompletableFuture<GetWorkflowResponse> query =
        importedStreams.recoverQuery(streamId, streams.getWorkflow(partition, streamId));
    return request.getIncludeTasks()
        ? tasks.addTasks(query, streamId, request.getFirstTaskId())
        : query;
  }

  private static Response wrapSignal(SignalResponse signal) {
    return Response.newBuilder()
        .setWorkflow(WorkflowResponse.newBuilder().setSignal(signal))
        .build();
  }

  /** The repair is stored, so the size of its response must not make it fail. */
  private static Response wrapRepair(GetWorkflowResponse workflow) {
    return wrapWorkflow(StateParts.omitLargeState(workflow));
  }

  private static Response wrapWorkflow(GetWorkflowResponse workflow) {
    return Response.newBuilder()
        .setWorkflow(WorkflowResponse.newBuilder().setWorkflow(workflow))
        .build();
  }
}
