package io.pinlog.worker;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.WorkflowRequests;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.api.v1.WorkflowResponse;
import io.pinlog.worker.imports.ImportedStreamQuery;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.task.DeliveryReceiver;
import java.util.concurrent.CompletableFuture;

/** Validates workflow requests, and passes them to the queues of their streams. */
final class WorkflowRequestHandler {

  private final AssignedPartitions partitions;
  private final StreamService streams;
  private final DeliveryReceiver deliveries;
  private final ImportedStreamQuery importedStreams;

  WorkflowRequestHandler(
      AssignedPartitions partitions,
      StreamService streams,
      DeliveryReceiver deliveries,
      ImportedStreamQuery importedStreams) {
    this.partitions = partitions;
    this.streams = streams;
    this.deliveries = deliveries;
    this.importedStreams = importedStreams;
  }

  /** Throws {@link PinlogException} if the request is invalid or its partition is not assigned. */
  CompletableFuture<Response.Builder> handleRequest(Request request) {
    WorkflowRequest workflow = request.getWorkflow();
    String streamId = WorkflowRequests.validateRequest(workflow);
    int slot = Slots.computeSlot(streamId);
    if (request.hasSlot() && request.getSlot() != slot) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected target slot %d, found %d"
              .formatted(streamId, slot, request.getSlot()));
    }
    OwnedPartition partition = partitions.getPartitionOfSlot(slot);
    return switch (workflow.getOperationCase()) {
      case SIGNAL ->
          (workflow.getSignal().hasDeliveryId()
                  ? deliveries.receiveSignal(partition, workflow.getSignal())
                  : streams.sendSignal(partition, workflow.getSignal()))
              .thenApply(WorkflowRequestHandler::wrapSignal);
      case CANCEL ->
          streams
              .cancelWorkflow(partition, workflow.getCancel())
              .thenApply(WorkflowRequestHandler::wrapSignal);
      case GET ->
          importedStreams
              .recoverQuery(streamId, streams.getWorkflow(partition, streamId))
              .thenApply(WorkflowRequestHandler::wrapWorkflow);
      case UNPARK ->
          streams
              .unparkWorkflow(partition, streamId)
              .thenApply(WorkflowRequestHandler::wrapWorkflow);
      case OPERATION_NOT_SET -> throw new IllegalStateException("A valid request has an operation");
    };
  }

  private static Response.Builder wrapSignal(SignalResponse signal) {
    return Response.newBuilder().setWorkflow(WorkflowResponse.newBuilder().setSignal(signal));
  }

  private static Response.Builder wrapWorkflow(GetWorkflowResponse workflow) {
    return Response.newBuilder().setWorkflow(WorkflowResponse.newBuilder().setWorkflow(workflow));
  }
}
