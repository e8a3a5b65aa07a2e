package io.pinlog.worker.retention;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionRequest;
import io.pinlog.api.v1.RetentionResponse;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.RetentionStatusList;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.api.v1.TypeRetention;
import io.pinlog.client.Futures;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.worker.archive.Archive;
import io.pinlog.worker.archive.ArchivedHistory;
import io.pinlog.worker.archive.ArchivedReleases;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.extension.WorkerExtension;
import io.pinlog.worker.outcome.OutcomeCommitter;
import io.pinlog.worker.outcome.OutcomeEraser;
import io.pinlog.worker.outcome.RequestIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers retention requests, and runs a {@link RetentionJob} for each partition that the node
 * leads.
 */
public final class RetentionExtension implements WorkerExtension {
  /** Each loads a release of its own. */
  private static final int MAX_ARCHIVE_QUERY_COUNT = 2;

  private final Semaphore archiveQueryPermits = new Semaphore(MAX_ARCHIVE_QUERY_COUNT);

  private final WorkerContext context;
  private final DeletionHolds holds;

  private final OutcomeEraser outcomeEraser;
  private final UnindexedDeliveries unindexedDeliveries;

  /** The streams that this worker's policies are copying to an archive. */
  private final Multiset<String> uploadingStreamIds = ConcurrentHashMultiset.create();

  private final Multiset<String> erasingStreamIds = ConcurrentHashMultiset.create();

  /** The keys have no configuration index. */
  private final Map<LedGroup, RetentionJob> jobs = new LinkedHashMap<>();

  private volatile @Nullable List<String> cachedOriginIds;
  private boolean closed;

  public RetentionExtension(WorkerContext context) {
    this.context = context;
    outcomeEraser = new OutcomeEraser(context.getExecutor(), context.getEnvironment());
    unindexedDeliveries = new UnindexedDeliveries(context);
    holds = new DeletionHolds(context.getEnvironment());
  }

  static Archive openArchive(ArchiveLocation location) {
    return Archive.openLocation(location);
  }

  private static Archive openArchive(String url) {
    return openArchive(ArchiveLocation.newBuilder().setUrl(url).build());
  }

  private static Archive openArchive(RetentionStore store, Tombstone tombstone) {
    return openArchive(store.readState().getArchives(tombstone.getArchiveNumber() - 1));
  }

  @Override
  public Request.OperationCase getOperationCase() {
    return Request.OperationCase.RETENTION;
  }

  @Override
  public Response handleRequest(Request envelope) {
    RetentionRequest request = envelope.getRetention();
    if (request.hasPreparePurge()) {
      return Response.newBuilder()
          .setRetention(RetentionResponse.newBuilder().setPurge(preparePurge(envelope)))
          .build();
    }
    RetentionJob job = getJob(envelope);
    RetentionStore store = new RetentionStore(context.getExecutor(), envelope.getPartitionSlots());
    RetentionResponse.Builder response = RetentionResponse.newBuilder();
    switch (request.getOperationCase()) {
      case DELETE_WORKFLOW ->
          response.setDeletion(
              deleteStream(job, request.getDeleteWorkflow(), /* expectsWorkflow= */ true));
      case DELETE_STREAM ->
          response.setDeletion(
              deleteStream(job, request.getDeleteStream(), /* expectsWorkflow= */ false));
      case READ_ARCHIVE ->
          response.setRecords(
              this.<ReadStreamResponse>readHistory(
                  request.getReadArchive(), history -> history.readPage(request.getReadArchive())));
      case REPLAY_ARCHIVE ->
          response
              .getRecordsBuilder()
              .setHead(
                  this.<StreamHead>readHistory(
                      request.getReplayArchive(), history -> history.replayHistory(context)));
      case QUERY_ARCHIVE -> response.setWorkflow(queryArchive(request.getQueryArchive()));
      case GET_STATUS ->
          response.setStatuses(listStatuses(job, store, request.getGetStatus().getStreamType()));
      case SET_POLICY ->
          store.executeCommand(RetentionCommand.newBuilder().setSetPolicy(request.getSetPolicy()));
      case PREVIEW ->
          response.setPreview(
              PolicyPreview.countPage(context.getEnvironment(), store, request.getPreview()));
      case CREATE_ARCHIVE -> createArchive(job.getGroup(), request.getCreateArchive());
      case CHECK_ARCHIVE -> openArchive(request.getCheckArchive()).checkMarker();
      case HOLD_DELETIONS -> holds.putHold(request.getHoldDeletions());
      case PREPARE_PURGE, OPERATION_NOT_SET ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT, "Expected a known retention request, found none");
    }
    return Response.newBuilder().setRetention(response).build();
  }

  @Override
  public synchronized void onAssignmentChanged(Assignment assignment) {
    Map<LedGroup, RetentionJob> previous = new LinkedHashMap<>(jobs);
    jobs.clear();
    for (LedGroup group : assignment.getGroupsList()) {
      if (!closed && group.getGroupId() != Protocol.METADATA_GROUP_ID) {
        LedGroup key = group.toBuilder().clearConfigurationIndex().build();
        RetentionJob job =
            Objects.requireNonNullElseGet(
                previous.remove(key),
                () ->
                    new RetentionJob(context, key, holds, uploadingStreamIds, unindexedDeliveries));
        job.observeConfiguration(group.getConfigurationIndex());
        jobs.put(key, job);
      }
    }
    previous.values().forEach(RetentionJob::close);
  }

  @Override
  public synchronized void close() {
    closed = true;

    onAssignmentChanged(Assignment.getDefaultInstance());
  }

  private synchronized RetentionJob getJob(Request request) {
    for (Map.Entry<LedGroup, RetentionJob> entry : jobs.entrySet()) {
      LedGroup group = entry.getKey();
      if (request.hasSlot()
          ? Slots.containsSlot(group.getSlots(), request.getSlot())
          : group.getGroupId() == request.getGroupId()) {

        return entry.getValue();
      }
    }
    throw new PinlogException(
        ErrorCode.NOT_LEADER, "The worker does not own the request's partition");
  }

  private PurgeReport preparePurge(Request request) {
    PurgePreparation preparation = new PurgePreparation(context.getExecutor(), context.getOwner());
    if (request.getGroupId() == Protocol.METADATA_GROUP_ID) {
      return preparation.prepareMetadata();
    }
    return preparation
        .preparePartition(request.getGroupId(), request.getPartitionSlots())
        .toBuilder()
        .mergeFrom(outcomeEraser.pollErasure(request))
        .build();
  }

  private DeleteStreamResponse deleteStream(
      RetentionJob job, DeleteStreamRequest request, boolean expectsWorkflow) {
    return holds
        .runUnlessHeld(() -> eraseStream(job, request, expectsWorkflow))
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.OVERLOADED, "Deletions are paused until a backup has finished"));
  }

  private DeleteStreamResponse eraseStream(
      RetentionJob job, DeleteStreamRequest request, boolean expectsWorkflow) {
    erasingStreamIds.add(request.getStreamId());
    try {
      var eraser = new StreamEraser(context, job.getGroup(), request, this::listOriginIds);
      Supplier<DeleteStreamResponse> attempt =
          () -> eraser.eraseStream(expectsWorkflow, unindexedDeliveries, uploadingStreamIds);
      RequestIdentity identity = RequestIdentity.findIdentity(request);
      return identity == null || job.getGroup().getFeatureLevel() < FeatureLevels.FOURTH_LEVEL
          ? attempt.get()
          : new OutcomeCommitter(context.getExecutor())
              .executeAndWait(context.getEnvironment(), identity, attempt);
    } finally {
      erasingStreamIds.remove(request.getStreamId());
      job.wakeUp();
    }
  }

  /** A restore writes these cluster IDs before it activates a partition, and they never change. */
  private List<String> listOriginIds() {
    List<String> originIds = cachedOriginIds;
    if (originIds == null) {
      String prefix = Protocol.RESTORE_ORIGIN_KEY_PREFIX;
      originIds =
          Futures.await(new MetadataClient(context.getExecutor()).listEntries(prefix)).stream()
              .map(entry -> entry.getKey().substring(prefix.length()))
              .toList();
      cachedOriginIds = originIds;
    }
    return originIds;
  }

  /** A location in use that lacks its marker is not the archive, but an empty mount point. */
  private void createArchive(LedGroup group, String url) {
    RetentionState state = new RetentionStore(context.getExecutor(), group.getSlots()).readState();
    Archive archive = openArchive(url);
    if (Stream.concat(
            state.getArchivesList().stream().map(ArchiveLocation::getUrl),
            state.getTypesList().stream().map(type -> type.getPolicy().getArchiveUrl()))
        .noneMatch(usedUrl -> !usedUrl.isEmpty() && archive.hasSameLocation(usedUrl))) {
      archive.createMarker();
    }
  }

  private GetWorkflowResponse queryArchive(ReadStreamRequest request) {
    if (!archiveQueryPermits.tryAcquire()) {
      throw new PinlogException(
          ErrorCode.OVERLOADED,
          "The worker is reading its limit of %d archived results"
              .formatted(MAX_ARCHIVE_QUERY_COUNT));
    }
    try {
      return readHistory(request, history -> history.queryWorkflow(context));
    } finally {
      archiveQueryPermits.release();
    }
  }

  private <T> T readHistory(ReadStreamRequest request, Function<ArchivedHistory, T> reader) {
    String streamId = request.getStreamId();
    if (request.getUpcast() || request.getFromPosition() < 0 || request.getMaxRecordCount() < 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a read of an archive without upcast, and without a negative position or limit");
    }
    RetentionStore store =
        RetentionStore.forSlot(context.getExecutor(), Slots.computeSlot(streamId));
    Tombstone tombstone = readArchivedTombstone(store, streamId);
    Archive archive = openArchive(store, tombstone);
    try {
      return reader.apply(new ArchivedHistory(archive, streamId, tombstone));
    } catch (PinlogException e) {
      // A deletion removes the objects before it replaces the tombstone, which is not damage.
      if (erasingStreamIds.contains(streamId)) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE, "Stream " + streamId + " is being deleted", e);
      }
      readArchivedTombstone(store, streamId);
      throw e;
    }
  }

  /** Returns the releases that were archived with a stream. Blocks. */
  public static ArchivedReleases readArchivedReleases(RequestExecutor executor, String streamId) {
    RetentionStore store = RetentionStore.forSlot(executor, Slots.computeSlot(streamId));
    Tombstone tombstone = readArchivedTombstone(store, streamId);
    return new ArchivedHistory(openArchive(store, tombstone), streamId, tombstone).getReleases();
  }

  /** Throws {@code STREAM_DELETED} if the stream is deleted, and no archive has it. */
  private static Tombstone readArchivedTombstone(RetentionStore store, String streamId) {
    StreamInspection stream = store.inspectStream(streamId);
    if (!stream.hasTombstone()) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Stream " + streamId + " is not archived");
    } else if (stream.getTombstone().getArchiveNumber() == 0) {
      throw RetentionPolicies.createDeletedError(streamId, stream.getTombstone());
    }
    return stream.getTombstone();
  }

  private static RetentionStatusList listStatuses(
      RetentionJob job, RetentionStore store, String streamType) {
    return RetentionStatusList.newBuilder()
        .addAllPolicies(
            store.readState().getTypesList().stream()
                .map(TypeRetention::getPolicy)
                .filter(policy -> streamType.isEmpty() || policy.getStreamType().equals(streamType))
                .map(job::getStatus)
                .toList())
        .build();
  }
}
