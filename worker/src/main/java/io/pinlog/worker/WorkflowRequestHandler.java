package io.pinlog.worker;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StateParts;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.api.v1.WorkflowResponse;
import io.pinlog.worker.imports.ImportedStreamQuery;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.task.DeliveryReceiver;
import io.pinlog.worker.task.TaskRepair;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the workflow requests that the store has validated to the queues of their streams. */
final class WorkflowRequestHandler {
  private final StatePartCache stateParts = new StatePartCache();

  private final AssignedPartitions partitions;
  private final StreamService streams;
  private final DeliveryReceiver deliveries;
  private final ImportedStreamQuery importedStreams;
  private final TaskRepair tasks;

  WorkflowRequestHandler(
      AssignedPartitions partitions,
      StreamService streams,
      DeliveryReceiver deliveries,
      ImportedStreamQuery importedStreams,
      TaskRepair tasks) {
    this.tasks = tasks;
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
              .sendSignal(partition, workflow.getSignal(), callId)
              .whenComplete(
                  (response, error) -> {
                    if (error != null) {
                      responder.sendResult(callId, null, error);
                    } else if (!StreamService.isAnsweredByStore(response)) {
                      responder.sendResult(callId, wrapSignal(response), null);
                    }
                  });
    } else {
      var _ =
          executeRequest(partition, workflow)
              .whenComplete((response, error) -> responder.sendResult(callId, response, error));
    }
  }

  private CompletableFuture<Response> executeRequest(
      OwnedPartition partition, WorkflowRequest workflow) {
    return switch (workflow.getOperationCase()) {
      case SIGNAL ->
          deliveries
              .receiveSignal(partition, workflow.getSignal())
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
          tasks
              .retryTask(partition, workflow.getRetryTask())
              .thenApply(WorkflowRequestHandler::wrapRepair);
      case CANCEL_TASK ->
          tasks
              .cancelTask(partition, workflow.getCancelTask())
              .thenApply(WorkflowRequestHandler::wrapRepair);
      case UNPARK ->
          streams
              .unparkWorkflow(partition, workflow.getUnpark().getStreamId())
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
