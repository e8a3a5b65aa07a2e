package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.InspectStreamRequest;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.ListClosedStreamsRequest;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionQuery;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.StoreClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the commands and queries of deletion.proto to the partition that has {@code slots}. Blocks.
 */
record RetentionStore(RequestExecutor executor, SlotRange slots) {
  static RetentionStore forSlot(RequestExecutor executor, int slot) {
    return new RetentionStore(executor, Slots.createRange(slot, slot + 1));
  }

  RetentionState readState() {
    return executeQuery(RetentionQuery.newBuilder().setGetState(Empty.getDefaultInstance()))
        .getRetentionState();
  }

  StreamInspection inspectStream(String streamId) {
    return inspectStream(streamId, "");
  }

  private StreamInspection inspectStream(String streamId, String afterSenderId) {
    var request =
        InspectStreamRequest.newBuilder().setStreamId(streamId).setAfterSenderId(afterSenderId);
    return executeQuery(RetentionQuery.newBuilder().setInspectStream(request))
        .getInspections()
        .getStreams(0);
  }

  InspectionPage listClosedStreams(ListClosedStreamsRequest.Builder request) {
    return executeQuery(RetentionQuery.newBuilder().setListClosedStreams(request)).getInspections();
  }

  List<StreamInspection> listLastArchived(String streamType) {
    return executeQuery(RetentionQuery.newBuilder().setListLastArchived(streamType))
        .getInspections()
        .getStreamsList();
  }

  ProjectionResponse readProjectionStatus(int groupId, String name) {
    return await(
            executor.execute(
                Request.newBuilder()
                    .setGroupId(groupId)
                    .setPartitionSlots(slots)
                    .setProjection(
                        ProjectionRequest.newBuilder()
                            .setName(name)
                            .setRequiresReplication(true)
                            .setMaxCheckpointAgeMs(
                                ProjectionBuilds.POLLED_CHECKPOINT_AGE.toMillis()))
                    .build()))
        .getProjection();
  }

  /**
   * Returns why a stream cannot be deleted. Its tombstone would refuse the retry of a signal that
   * it has applied, so every sender must first have recorded its last delivery.
   */
  Optional<Failure> findRefusal(StreamInspection stream, UnindexedDeliveries unindexedDeliveries) {
    if (stream.hasRefusal()) {
      return Optional.of(stream.getRefusal());
    }
    String streamId = stream.getHead().getStreamId();
    StreamInspection page = stream;
    Optional<DeliveryId> pending = findFirstPending(page.getLastDeliveriesList());
    while (pending.isEmpty() && page.getHasMoreDeliveries()) {
      page = inspectStream(streamId, page.getLastDeliveriesList().getLast().getSenderId());
      pending = findFirstPending(page.getLastDeliveriesList());
    }
    if (pending.isEmpty() && stream.getWorkflow() && !stream.hasTombstone()) {
      pending = findFirstPending(unindexedDeliveries.listApplied(stream.getHead()));
    }
    return pending.map(
        id ->
            Failure.newBuilder()
                .setCode(ErrorCode.CONFLICT)
                .setReason("DELIVERY_UNCONFIRMED")
                .setMessage(
                    "Stream %s cannot be deleted: it has applied delivery %s of %s, which that sender has not recorded yet"
                        .formatted(streamId, Deliveries.formatId(id), id.getSenderId()))
                .build());
  }

  private Optional<DeliveryId> findFirstPending(List<DeliveryId> ids) {
    return TaskKind.ALL.stream()
        .filter(kind -> kind.getOnDeletion() == TaskKind.OnDeletion.DELAYS_RECEIVER_TOO)
        .flatMap(kind -> ids.stream().map(id -> findIfPending(kind, id)))
        .toList()
        .stream()
        .flatMap(lookup -> await(lookup).stream())
        .findFirst();
  }

  /**
   * Adds {@code streams} to {@code command}, and returns each with its tombstone, if it has one.
   */
  List<StreamInspection> deleteStreams(
      DeleteStreamsCommand.Builder command,
      List<StreamInspection> streams,
      Map<String, ByteString> archiveHashes) {
    for (StreamInspection stream : streams) {
      String streamId = stream.getHead().getStreamId();
      command
          .addTargetsBuilder()
          .setStreamId(streamId)
          .setRecordCount(stream.getHead().getNextPosition())
          .setArchiveHash(archiveHashes.getOrDefault(streamId, ByteString.EMPTY));
    }
    return executeCommand(RetentionCommand.newBuilder().setDeleteStreams(command))
        .getInspections()
        .getStreamsList();
  }

  /**
   * Erases the quarantined changes of a deleted stream, if a split has left them in another
   * partition. A {@link PurgePreparation} repeats this for a caller that fails.
   */
  void eraseQuarantine(StreamInspection stream) {
    if (stream.hasBucketSlot()) {
      forSlot(executor, stream.getBucketSlot())
          .executeCommand(
              RetentionCommand.newBuilder().setEraseQuarantine(stream.getHead().getStreamId()));
    }
  }

  /**
   * Returns once no handoff of feature level 1 or 2 contains the ID of a deleted stream. The first
   * command of an idle partition raises its stored level, which starts the conversion.
   */
  void convertHandoffs() {
    while (readPartitionState().getHasUnconvertedHandoffs()) {
      advanceConversion();
    }
  }

  /** Sends the empty command that stores the cluster's level and converts a batch of handoffs. */
  void advanceConversion() {
    deleteStreams(DeleteStreamsCommand.newBuilder(), List.of(), Map.of());
  }

  PartitionState readPartitionState() {
    var query = StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance());
    return executeRequest(Request.newBuilder().setStoreQuery(query)).getPartitionState();
  }

  StoreResponse executeCommand(RetentionCommand.Builder command) {
    return executeRequest(
        Request.newBuilder().setStoreCommand(StoreCommand.newBuilder().setRetention(command)));
  }

  private CompletableFuture<Optional<DeliveryId>> findIfPending(TaskKind kind, DeliveryId id) {
    String taskId = kind.getIdPrefix() + Deliveries.formatId(id);
    return new StoreClient(executor)
        .listTasks(id.getSenderId(), taskId, 1)
        .thenApply(
            page ->
                page.getTasksList().stream()
                    .filter(task -> task.getTaskId().equals(taskId))
                    .findAny()
                    .map(_ -> id));
  }

  private StoreResponse executeQuery(RetentionQuery.Builder query) {
    return executeRequest(
        Request.newBuilder().setStoreQuery(StoreQuery.newBuilder().setRetention(query)));
  }

  private StoreResponse executeRequest(Request.Builder request) {
    return await(
            executor.execute(request.setSlot(slots.getStart()).setPartitionSlots(slots).build()))
        .getStore();
  }
}
