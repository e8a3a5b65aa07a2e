package io.pinlog.worker;

import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.TaskKind;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryRequest;
import io.pinlog.api.v1.DeliveryResponse;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FailDeliveryRequest;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.outcome.OutcomeCommitter;
import io.pinlog.worker.outcome.RequestIdentity;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import io.pinlog.worker.task.DeliveryReceiver;
import io.pinlog.worker.task.TaskScanner;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers operators' requests about the signals between workflows. */
final class DeliveryExtension implements WorkerExtension {
  private static final Logger LOG = LoggerFactory.getLogger(DeliveryExtension.class);

  private final AssignedPartitions partitions;
  private final StreamService streams;
  private final StoreClient store;
  private final OutcomeCommitter outcomes;

  DeliveryExtension(
      AssignedPartitions partitions,
      StreamService streams,
      StoreClient store,
      OutcomeCommitter outcomes) {
    this.outcomes = outcomes;
    this.partitions = partitions;
    this.streams = streams;
    this.store = store;
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.DELIVERY;
  }

  @Override
  public Response handleRequest(Request request) {
    DeliveryRequest operation = request.getDelivery();
    DeliveryResponse.Builder response = DeliveryResponse.newBuilder();
    switch (operation.getOperationCase()) {
      case LIST -> response.setList(listDeliveries(operation.getList()));
      case FAIL -> response.setDelivery(decideFailure(operation.getFail()));
      case OPERATION_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "Expected a known delivery operation, found none");
    }
    return Response.newBuilder().setDelivery(response).build();
  }

  @Override
  public void close() {}

  private ListDeliveriesResponse listDeliveries(ListDeliveriesRequest request) {
    ListDeliveriesResponse.Builder page = Futures.await(store.listDeliveries(request)).toBuilder();
    if (!request.getRefused()) {
      OwnedPartition partition =
          partitions.getPartitionOfSlot(Deliveries.computeStartSlot(request));
      for (Delivery.Builder delivery : page.getDeliveriesBuilderList()) {
        findScanner(partition)
            .flatMap(scanner -> scanner.findLastFailure(delivery.getId()))
            .ifPresent(delivery::setFailure);
      }
    }
    return page.build();
  }

  private Delivery decideFailure(FailDeliveryRequest request) {
    Deliveries.validateFailRequest(request);
    OwnedPartition partition =
        partitions.getPartitionOfSlot(Slots.computeSlot(request.getId().getSenderId()));
    RequestIdentity identity = RequestIdentity.findIdentity(request);
    if (request.getDryRun()) {
      return Deliveries.fromTask(readTask(request.getId()));
    } else if (identity == null || partition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL) {
      return failDelivery(request, null);
    }
    return outcomes.executeAndWait(
        partition.getEnvironment(),
        identity,
        () -> {
          readTask(request.getId());
          reserveRequestId(partition, identity);
          return failDelivery(request, null);
        });
  }

  /** {@code requestId} is that of a {@code cancel-task}. */
  Delivery failDelivery(FailDeliveryRequest request, @Nullable String requestId) {
    Deliveries.validateFailRequest(request);
    DeliveryId id = request.getId();
    OwnedPartition partition = partitions.getPartitionOfSlot(Slots.computeSlot(id.getSenderId()));
    Task task = readTask(id);
    boolean reservesId = partition.getFeatureLevel() >= FeatureLevels.FOURTH_LEVEL;
    if (requestId != null && reservesId) {
      reserveRequestId(
          partition,
          RequestIdentity.fromTaskCancellation(task.getStreamId(), requestId, task.getTaskId()));
    }
    Failure failure = Deliveries.createOperatorRefusal(request.getReason());
    Delivery outcome =
        Futures.await(
            store.refuseDelivery(
                Deliveries.fromTask(task).toBuilder()
                    .setTimeMs(partition.getEnvironment().getRecordTimeMs(task.getStreamId()))
                    .setFailure(failure)
                    .build()));
    if (outcome.getStatus() == DeliveryStatus.DELIVERY_APPLIED || isRecordedAsApplied(task)) {
      throw createException(
          ErrorCode.CONFLICT,
          id,
          "expected a pending signal, found that " + outcome.getReceiverId() + " has applied it");
    }
    Futures.await(DeliveryReceiver.listRefusal(store, partition, outcome));
    LOG.warn(
        "Stream {}: delivery {} to {} has ended: {}",
        id.getSenderId(),
        Deliveries.formatId(id),
        outcome.getReceiverId(),
        outcome.getFailure().getMessage());
    recordRefusal(
        partition,
        task,
        requestId != null && !reservesId ? requestId : Tasks.createRequestId(task),
        outcome.getFailure());
    return outcome;
  }

  /**
   * The receiver's log decides the request, and the sender may store no record for it. So the ID is
   * bound first. The caller finds out whether a record with that ID is this request's.
   */
  private void reserveRequestId(OwnedPartition partition, RequestIdentity identity) {
    if (!Futures.await(outcomes.reserveRequestId(partition, identity))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s: expected a new request ID, found %s"
              .formatted(identity.streamId(), identity.requestId()));
    }
  }

  /**
   * A deleted receiver reports every delivery as refused. It is deleted only after its senders have
   * recorded the applied ones, so this lookup must follow the receiver's answer.
   */
  private boolean isRecordedAsApplied(Task task) {
    FindRecordResponse outcome =
        Futures.await(
            store.findRecord(
                FindRecordRequest.newBuilder()
                    .setStreamId(task.getStreamId())
                    .setRequestId(Tasks.createRequestId(task))
                    .build()));
    if (outcome.hasRecord()) {
      return Deliveries.isDelivered(outcome.getRecord());
    }
    // A reset ends a delivery without an outcome record. It also lists a delivery that an operator
    // has cancelled, whose record has the operator's request ID.
    return Futures.await(store.loadHead(task.getStreamId())).getHead().getPinPosition()
            > task.getPosition()
        && store
            .scanRecords(task.getStreamId(), task.getPosition())
            .takeWhile(record -> !record.getTaskId().equals(task.getTaskId()))
            .anyMatch(
                record ->
                    record.getReset().getIrreversibleTaskIdsList().contains(task.getTaskId()));
  }

  private Task readTask(DeliveryId id) {
    StreamRecord record = Futures.await(store.readRecord(id.getSenderId(), id.getPosition()));
    int index = id.getDecisionIndex();
    if (index >= record.getDecisionsCount()
        || TaskKind.findKind(record.getDecisions(index).getKind()) != TaskKind.SIGNAL) {
      throw createException(ErrorCode.NOT_FOUND, id, "expected a SEND_SIGNAL decision, found none");
    } else if (record.getDecisions(index).getKind() == DecisionKind.NOTIFY_PARENT) {
      throw Deliveries.createOutcomeRequiredException(id.getSenderId());
    }
    return Tasks.createTask(id.getSenderId(), id.getPosition(), index, record);
  }

  private void recordRefusal(
      OwnedPartition partition, Task task, String requestId, Failure failure) {
    try {
      Futures.await(
          streams.finishTask(
              partition,
              task,
              requestId,
              timeMs ->
                  TaskRecords.createSignalSent(task, failure, timeMs).toBuilder()
                      .setRequestId(requestId)
                      .build()));
    } catch (PinlogException e) {
      // The refusal is committed, so no error may say that nothing was stored. The sender gets it
      // from its first attempt after it resumes, or after there is disk space.
      if (e.getCode() == ErrorCode.OVERLOADED) {
        throw new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e);
      } else if (e.getCode() != ErrorCode.STREAM_PARKED && e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
    }
    findScanner(partition).ifPresent(TaskScanner::requestFullScan);
  }

  private Optional<TaskScanner> findScanner(OwnedPartition partition) {
    return partitions.findEntry(partition.getGroupId()).map(AssignedPartitions.Entry::scanner);
  }

  private static PinlogException createException(ErrorCode code, DeliveryId id, String message) {
    return new PinlogException(
        code,
        "Delivery %s of %s: %s".formatted(Deliveries.formatId(id), id.getSenderId(), message));
  }
}
