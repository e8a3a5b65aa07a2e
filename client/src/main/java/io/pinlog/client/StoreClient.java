package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.DeclareStreamTypeRequest;
import io.pinlog.api.v1.DeleteSnapshotsRequest;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectQueuePage;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.FindRequestsResponse;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.HandoffResponse;
import io.pinlog.api.v1.HistoryPage;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.InstallDeploymentRequest;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListDueTasksResponse;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.ListTasksRequest;
import io.pinlog.api.v1.ListUnusedSnapshotsRequest;
import io.pinlog.api.v1.ListUnusedSnapshotsResponse;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.PutSnapshotsRequest;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.ReadEffectQueueRequest;
import io.pinlog.api.v1.ReadHistoriesRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.ReadValuesResponse;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RetentionRequest;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.RowsResponse;
import io.pinlog.api.v1.SetParkingRequest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.SnapshotKey;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.api.v1.UpdateEffectCommand;
import io.pinlog.api.v1.WriteRowsCommand;
import io.pinlog.api.v1.WriteValuesRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Appends to and reads streams, and changes their ownership. Thread-safe. Methods that return a
 * future do not block; a returned {@link Stream} blocks its consumer while it fetches a page.
 * store.proto specifies each operation.
 */
public final class StoreClient {
  private final RequestExecutor executor;
  private final OwnershipClient ownership;

  public StoreClient(RequestExecutor executor) {
    this.executor = executor;
    this.ownership = new OwnershipClient(executor, this);
  }

  public CompletableFuture<AppendResponse> appendRecords(AppendRequest request) {
    return appendRecords(Slots.computeSlot(request.getStreamId()), request);
  }

  /** Saves a hash computation for a caller that has the stream's slot. */
  public CompletableFuture<AppendResponse> appendRecords(int slot, AppendRequest request) {
    return executeCommand(
        targetSlot(slot), StoreCommand.newBuilder().setAppend(request), StoreResponse::getAppend);
  }

  /** Makes {@code owner} the only writer of one stream, and returns its epoch. */
  public CompletableFuture<Long> acquireStream(String streamId, String owner) {
    return ownership.acquireStream(streamId, owner);
  }

  /** Makes {@code owner} the only writer of every stream of a type, one partition at a time. */
  public CompletableFuture<StreamTypeEpochs> acquireStreamType(String streamType, String owner) {
    return ownership.acquireStreamType(streamType, owner);
  }

  /** Reserves a stream type for use without the workflow SDK. Handoffs call this when needed. */
  public CompletableFuture<Empty> declareStreamType(String streamType) {
    return ownership.declareStreamType(streamType);
  }

  /** Executes a handoff that names a stream or a slot range. */
  public CompletableFuture<HandoffResponse> handOff(HandoffRequest request) {
    if (!request.hasStreamId() && !request.hasSlots()) {
      return CompletableFuture.failedFuture(
          new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected stream_id or slots in a handoff without a group ID, found neither"));
    }
    return executeHandoff(
        request.hasStreamId()
            ? targetStream(request.getStreamId())
            : targetSlot(request.getSlots().getStart()),
        request);
  }

  public CompletableFuture<HandoffResponse> handOff(int groupId, HandoffRequest request) {
    return executeHandoff(targetGroup(groupId), request);
  }

  public CompletableFuture<Empty> installDeployment(int groupId, Deployment deployment) {
    return executeCommand(
        targetGroup(groupId),
        StoreCommand.newBuilder()
            .setInstallDeployment(InstallDeploymentRequest.newBuilder().setDeployment(deployment)));
  }

  public CompletableFuture<Empty> setParking(SetParkingRequest request) {
    return executeCommand(
        targetStream(request.getStreamId()), StoreCommand.newBuilder().setSetParking(request));
  }

  public CompletableFuture<Empty> recordAttempts(RecordAttemptsRequest request) {
    return executeCommand(
        targetStream(request.getStreamId()), StoreCommand.newBuilder().setRecordAttempts(request));
  }

  public CompletableFuture<Delivery> refuseDelivery(Delivery delivery) {
    return executeCommand(
        targetStream(delivery.getReceiverId()),
        StoreCommand.newBuilder().setRefuseDelivery(delivery),
        StoreResponse::getDelivery);
  }

  public CompletableFuture<Empty> withdrawRefusal(Delivery refusal) {
    return executeCommand(
        targetStream(refusal.getReceiverId()),
        StoreCommand.newBuilder().setWithdrawRefusal(refusal));
  }

  public CompletableFuture<Empty> listRefusal(Delivery refusal) {
    return executeCommand(
        targetStream(refusal.getId().getSenderId()),
        StoreCommand.newBuilder().setListRefusal(refusal));
  }

  public CompletableFuture<Empty> anonymizeRefusal(Delivery refusal) {
    return executeCommand(
        targetStream(refusal.getReceiverId()),
        StoreCommand.newBuilder().setAnonymizeRefusal(refusal));
  }

  public CompletableFuture<Delivery> getDelivery(Delivery delivery) {
    return executeQuery(
        targetStream(delivery.getReceiverId()),
        StoreQuery.newBuilder().setGetDelivery(delivery),
        StoreResponse::getDelivery);
  }

  /** Returns the workflow's head and the reply that {@code request} names, without waiting. */
  public CompletableFuture<AwaitResponse> findReply(AwaitRequest request) {
    return executeQuery(
        targetStream(request.getStreamId()),
        StoreQuery.newBuilder().setFindReply(request),
        StoreResponse::getFindReply);
  }

  public CompletableFuture<ListDeliveriesResponse> listDeliveries(ListDeliveriesRequest request) {
    return executeQuery(
        targetSlot(Deliveries.computeStartSlot(request)),
        StoreQuery.newBuilder().setListDeliveries(request),
        StoreResponse::getListDeliveries);
  }

  /** Lists a stream's pending tasks in the order of their IDs, from {@code firstTaskId} on. */
  public CompletableFuture<TaskPage> listTasks(
      String streamId, String firstTaskId, int maxTaskCount) {
    return executeQuery(
        targetStream(streamId),
        StoreQuery.newBuilder()
            .setListTasks(
                ListTasksRequest.newBuilder()
                    .setStreamId(streamId)
                    .setFirstTaskId(firstTaskId)
                    .setMaxTaskCount(maxTaskCount)),
        StoreResponse::getListTasks);
  }

  /** Fails with {@code NOT_FOUND} unless the task is pending. */
  public CompletableFuture<Task> getTask(String streamId, String taskId) {
    return listTasks(streamId, taskId, 1)
        .thenApply(
            page ->
                page.getTasksList().stream()
                    .filter(task -> task.getTaskId().equals(taskId))
                    .findAny()
                    .orElseThrow(
                        () ->
                            new PinlogException(
                                ErrorCode.NOT_FOUND,
                                "Stream %s: expected the pending task %s, found none"
                                    .formatted(streamId, taskId))));
  }

  /** Yields the stored task, or an empty one if it has finished. */
  public CompletableFuture<Task> updateEffect(UpdateEffectCommand command) {
    return executeCommand(
        targetStream(command.getTask().getStreamId()),
        StoreCommand.newBuilder().setUpdateEffect(command),
        StoreResponse::getUpdateEffect);
  }

  public CompletableFuture<EffectQueuePage> readEffectQueue(
      int groupId, ReadEffectQueueRequest request) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder().setReadEffectQueue(request),
        StoreResponse::getEffectQueue);
  }

  /** Stores snapshots whose streams all lie in one partition. */
  public CompletableFuture<Empty> putSnapshots(List<Snapshot> snapshots) {
    if (snapshots.isEmpty()) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    return executeCommand(
        targetStream(snapshots.get(0).getStreamId()),
        StoreCommand.newBuilder()
            .setPutSnapshots(PutSnapshotsRequest.newBuilder().addAllSnapshots(snapshots)));
  }

  public CompletableFuture<ListUnusedSnapshotsResponse> listUnusedSnapshots(
      int groupId, ListUnusedSnapshotsRequest request) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder().setListUnusedSnapshots(request),
        StoreResponse::getListUnusedSnapshots);
  }

  public CompletableFuture<Empty> deleteSnapshots(int groupId, List<SnapshotKey> keys) {
    return executeCommand(
        targetGroup(groupId),
        StoreCommand.newBuilder()
            .setDeleteSnapshots(DeleteSnapshotsRequest.newBuilder().addAllKeys(keys)));
  }

  public CompletableFuture<Empty> writeValues(int groupId, WriteValuesRequest request) {
    return executeCommand(targetGroup(groupId), StoreCommand.newBuilder().setWriteValues(request));
  }

  public CompletableFuture<ReadStreamResponse> readStream(String streamId, long fromPosition) {
    return readStream(
        ReadStreamRequest.newBuilder().setStreamId(streamId).setFromPosition(fromPosition).build());
  }

  public CompletableFuture<ReadStreamResponse> readStream(ReadStreamRequest request) {
    if (request.getArchived()) {
      return executor
          .execute(
              targetStream(request.getStreamId())
                  .setRetention(RetentionRequest.newBuilder().setReadArchive(request))
                  .build())
          .thenApply(response -> response.getRetention().getRecords());
    }
    return executeQuery(
        targetStream(request.getStreamId()),
        StoreQuery.newBuilder().setReadStream(request),
        StoreResponse::getReadStream);
  }

  /** Fails with {@code NOT_FOUND} if the stream has no record at {@code position}. */
  public CompletableFuture<StreamRecord> readRecord(String streamId, long position) {
    var request =
        ReadStreamRequest.newBuilder()
            .setStreamId(streamId)
            .setFromPosition(position)
            .setMaxRecordCount(1);
    return readStream(request.build())
        .thenApply(
            page -> {
              if (page.getRecordsCount() == 0) {
                throw new PinlogException(
                    ErrorCode.NOT_FOUND,
                    "Stream %s: expected a position below %d, found %d"
                        .formatted(streamId, page.getHead().getNextPosition(), position));
              }
              return page.getRecords(0);
            });
  }

  public CompletableFuture<LoadStreamResponse> loadStream(LoadStreamRequest request) {
    return executeQuery(
        targetStream(request.getStreamId()),
        StoreQuery.newBuilder().setLoadStream(request),
        StoreResponse::getLoadStream);
  }

  /** Returns a stream's ownership, and its head if it exists. */
  public CompletableFuture<LoadStreamResponse> loadHead(String streamId) {
    return loadStream(
        LoadStreamRequest.newBuilder().setStreamId(streamId).setHeadOnly(true).build());
  }

  public CompletableFuture<FindRecordResponse> findRecord(FindRecordRequest request) {
    return executeQuery(
        targetStream(request.getStreamId()),
        StoreQuery.newBuilder().setFindRecord(request),
        StoreResponse::getFindRecord);
  }

  public CompletableFuture<FindRequestsResponse> findRequests(FindRequestsRequest request) {
    return executeQuery(
        targetStream(request.getStreamId()),
        StoreQuery.newBuilder().setFindRequests(request),
        StoreResponse::getFindRequests);
  }

  /** Returns the pages of a prefix of {@code starts}, which must not be empty. */
  public CompletableFuture<List<HistoryPage>> readHistories(List<HistoryStart> starts) {
    return executeQuery(
        targetStream(starts.get(0).getStreamId()),
        StoreQuery.newBuilder()
            .setReadHistories(ReadHistoriesRequest.newBuilder().addAllStarts(starts)),
        response -> response.getReadHistories().getPagesList());
  }

  public CompletableFuture<ListStreamsResponse> listStreams(
      int groupId, ListStreamsRequest request) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder().setListStreams(request),
        StoreResponse::getListStreams);
  }

  public CompletableFuture<ListDueTasksResponse> listDueTasks(
      int groupId, ListDueTasksRequest request) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder().setListDueTasks(request),
        StoreResponse::getListDueTasks);
  }

  public CompletableFuture<Empty> writeRows(int groupId, WriteRowsCommand command) {
    return executeCommand(targetGroup(groupId), StoreCommand.newBuilder().setWriteRows(command));
  }

  public CompletableFuture<RowsResponse> queryRows(int groupId, RowsQuery query) {
    return executeQuery(
        targetGroup(groupId), StoreQuery.newBuilder().setRows(query), StoreResponse::getRows);
  }

  public CompletableFuture<ReadValuesResponse> readValues(int groupId, ReadValuesRequest request) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder().setReadValues(request),
        StoreResponse::getReadValues);
  }

  /** Reads one page of a cursor whose slots lie in one partition. See {@link Subscription}. */
  public CompletableFuture<ReadChangesResponse> readChanges(ReadChangesRequest request) {
    return executeQuery(
        targetSlot(request.getCursor().getSlots().getStart()),
        StoreQuery.newBuilder().setReadChanges(request),
        StoreResponse::getReadChanges);
  }

  public CompletableFuture<PartitionState> getPartitionState(int groupId) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance()),
        StoreResponse::getPartitionState);
  }

  /** Like {@link #getPartitionState}, but may omit the version counts, which are slow to read. */
  public CompletableFuture<PartitionState> getPartitionConfiguration(int groupId) {
    return executeQuery(
        targetGroup(groupId),
        StoreQuery.newBuilder()
            .setGetPartitionState(Empty.getDefaultInstance())
            .setOmitsVersionCounts(true),
        StoreResponse::getPartitionState);
  }

  /** Returns the records from {@code fromPosition} to the end of the stream. */
  public Stream<StreamRecord> scanRecords(String streamId, long fromPosition) {
    return PageIterator.streamInOrder(new RecordIterator(this::readStream, streamId, fromPosition));
  }

  /** Like {@link #scanRecords}, for a stream that a retention policy has archived. */
  public Stream<StreamRecord> scanArchivedRecords(String streamId, long fromPosition) {
    return PageIterator.streamInOrder(
        new RecordIterator(
            request -> readStream(request.toBuilder().setArchived(true).build()),
            streamId,
            fromPosition));
  }

  /** Returns the matching heads of every partition, in slot order. Each page is read atomically. */
  public Stream<StreamHead> scanStreams(ListStreamsRequest filter) {
    SlotRange slots = filter.hasSlots() ? filter.getSlots() : Slots.ALL;
    StreamLister lister = new StreamLister(executor, slots, ByteString.EMPTY);
    if (!lister.hasNextPage()) {
      return Stream.empty();
    }
    return PageIterator.streamItems(
        lister.readNextPage(filter),
        page -> lister.hasNextPage() ? lister.readNextPage(filter) : null,
        ListStreamsResponse::getHeadsList);
  }

  CompletableFuture<Empty> declareOnPartition(int groupId, String streamType) {
    return executeCommand(
        targetGroup(groupId),
        StoreCommand.newBuilder()
            .setDeclareStreamType(DeclareStreamTypeRequest.newBuilder().setStreamType(streamType)));
  }

  private CompletableFuture<HandoffResponse> executeHandoff(
      Request.Builder target, HandoffRequest request) {
    Supplier<CompletableFuture<HandoffResponse>> attempt =
        () ->
            executeCommand(
                target, StoreCommand.newBuilder().setHandoff(request), StoreResponse::getHandoff);
    return attempt
        .get()
        .exceptionallyCompose(
            error -> {
              if (request.hasApplication()
                  || PinlogException.from(error).getCode() != ErrorCode.NOT_FOUND) {
                return CompletableFuture.failedFuture(error);
              }
              String streamType =
                  request.hasStreamId()
                      ? StreamIds.getType(request.getStreamId())
                      : request.getStreamType();
              return declareStreamType(streamType).thenCompose(declared -> attempt.get());
            });
  }

  private CompletableFuture<Empty> executeCommand(
      Request.Builder target, StoreCommand.Builder command) {
    return executeCommand(target, command, response -> Empty.getDefaultInstance());
  }

  private <T> CompletableFuture<T> executeCommand(
      Request.Builder target, StoreCommand.Builder command, Function<StoreResponse, T> getResult) {
    return executeRequest(target.setStoreCommand(command), getResult);
  }

  private <T> CompletableFuture<T> executeQuery(
      Request.Builder target, StoreQuery.Builder query, Function<StoreResponse, T> getResult) {
    boolean upcast = query.getReadStream().getUpcast() || query.getReadChanges().getUpcast();
    return executeRequest(
        upcast ? target.setUpcastQuery(query) : target.setStoreQuery(query), getResult);
  }

  private <T> CompletableFuture<T> executeRequest(
      Request.Builder request, Function<StoreResponse, T> getResult) {
    return executor
        .execute(request.build())
        .thenApply(response -> getResult.apply(response.getStore()));
  }

  private static Request.Builder targetStream(String streamId) {
    return targetSlot(Slots.computeSlot(streamId));
  }

  private static Request.Builder targetSlot(int slot) {
    return Request.newBuilder().setSlot(slot);
  }

  private static Request.Builder targetGroup(int groupId) {
    return Request.newBuilder().setGroupId(groupId);
  }
}
