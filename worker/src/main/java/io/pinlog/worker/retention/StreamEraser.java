package io.pinlog.worker.retention;

import com.google.common.collect.Multiset;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.FindRequestsRequest;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.archive.Archive;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.outcome.RequestIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes one stream on request, from its partition and from every archive. Blocks. */
final class StreamEraser {
  private static final Logger LOG = LoggerFactory.getLogger(StreamEraser.class);

  /** The owner of a plain stream between the fence of its writer and its deletion. */
  private static final String FENCE_OWNER = "pinlog-deletion";

  private static final Duration PROJECTION_POLL_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_PROJECTION_POLL_COUNT = 40;

  private final WorkerContext context;
  private final LedGroup group;
  private final RetentionStore store;
  private final DeleteStreamRequest request;
  private final String streamId;
  private final Supplier<List<String>> originIds;

  StreamEraser(
      WorkerContext context,
      LedGroup group,
      DeleteStreamRequest request,
      Supplier<List<String>> originIds) {
    this.request = request;
    streamId = request.getStreamId();
    StreamIds.validateStreamId(streamId);
    this.context = context;
    this.group = group;
    this.originIds = originIds;

    store = RetentionStore.forSlot(context.getExecutor(), Slots.computeSlot(streamId));
  }

  /**
   * The command has no effect if the stream has changed since its inspection, so both are repeated.
   */
  DeleteStreamResponse eraseStream(
      boolean expectsWorkflow,
      UnindexedDeliveries unindexedDeliveries,
      Multiset<String> uploadingStreamIds) {
    StreamInspection stream = store.inspectStream(streamId);

    checkKind(stream, expectsWorkflow);
    while (!stream.hasTombstone() || stream.getTombstone().getExpired()) {
      Optional<Failure> refusal = store.findRefusal(stream, unindexedDeliveries);
      if (refusal.isPresent()) {
        throw new PinlogException(refusal.get());
      }
      if (stream.getWorkflow() && !stream.hasTombstone()) {
        checkRecordCount(stream);
        checkOwnership();
      }
      RetentionState state = store.readState();
      checkReadOnlyArchives(state);
      if (request.getDryRun()) {
        break;
      }
      deleteFromPartition(stream, state);
      stream = store.inspectStream(streamId);
    }
    if (request.getDryRun()) {
      return DeleteStreamResponse.newBuilder()
          .setRecordCount(stream.getHead().getNextPosition())
          .build();
    }
    store.eraseQuarantine(stream);
    // An upload that starts from now on cannot read the records.
    if (uploadingStreamIds.contains(streamId)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Stream %s is deleted, but its upload to an archive has not ended; repeat the request"
              .formatted(streamId));
    }
    deleteUnreferencedCopies(store.readState());
    return DeleteStreamResponse.newBuilder()
        .setRecordCount(stream.getTombstone().getRecordCount())
        .build();
  }

  /**
   * An expired stream gains no refusal, so the result stays valid. The command names no archive,
   * and therefore changes nothing.
   */
  private void checkNotRefused(StreamInspection archived) {
    RequestIdentity identity = RequestIdentity.findIdentity(request);
    if (identity != null) {
      store.deleteStreams(
          DeleteStreamsCommand.newBuilder().setOutcomeId(identity.requestId()),
          List.of(archived),
          Map.of());
    }
  }

  private void checkRecordCount(StreamInspection stream) {
    long recordCount = stream.getHead().getNextPosition();
    if (request.hasExpectedRecordCount() && request.getExpectedRecordCount() != recordCount) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Stream %s has changed during its deletion: expected %d records, found %d"
              .formatted(streamId, request.getExpectedRecordCount(), recordCount));
    }
  }

  /**
   * A later leader may have refused this request's retry, before the workflow became deletable.
   * Only an owner changes a workflow, so that is ruled out if this worker, in the same term, still
   * owns it after the inspection. The command's record count covers every later change.
   */
  private void checkOwnership() {
    String owner;
    try {
      owner =
          Futures.await(new StoreClient(context.getExecutor()).loadHead(streamId))
              .getOwnership()
              .getOwner();
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.STREAM_DELETED) {
        // Another request, or a policy, has deleted it since the inspection.
        return;
      }
      throw e;
    }
    if (!owner.equals(context.getOwner())
        || context.getAssignment().getGroupsList().stream()
            .noneMatch(
                led ->
                    led.getGroupId() == group.getGroupId() && led.getTerm() == group.getTerm())) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Stream %s: expected %s to own it in term %d, found a handoff to %s"
              .formatted(streamId, context.getOwner(), group.getTerm(), owner));
    }
  }

  /** The command names all of the group's slots, so that a split after the check refuses it. */
  private void deleteFromPartition(StreamInspection inspected, RetentionState state) {
    RequestIdentity identity = RequestIdentity.findIdentity(request);
    ProjectionCheck projections = new ProjectionCheck(context.getExecutor(), group);
    int archiveNumber = inspected.getTombstone().getArchiveNumber();
    DeleteStreamsCommand.Builder command =
        DeleteStreamsCommand.newBuilder()
            .setOutcomeId(identity == null ? "" : identity.requestId())
            .setArchiveNumber(archiveNumber);
    StreamInspection stream = inspected;
    try {
      if (archiveNumber > 0) {
        checkNotRefused(stream);
        deleteArchivedHistory(projections, state, state.getArchives(archiveNumber - 1));
      } else if (!projections.listReaders(StreamIds.getType(streamId), false).isEmpty()) {
        boolean hasRecords = stream.getHead().getNextPosition() > 0;
        if (hasRecords && stream.getWorkflow()) {
          projections.checkDeletable(stream);
        } else if (hasRecords) {
          // A deletion that a stopped projection refuses must leave the writer alone.
          awaitProjections(projections, stream);
          stream = fenceWriter(command.getOutcomeId());
          awaitProjections(projections, stream);
        }
        command.setRequiresRecordCount(isAtFifthLevel());
      }
      if (isAtFifthLevel()) {
        command.setCheckedConfigurationIndex(state.getConfigurationIndex());
      }
      new RetentionStore(context.getExecutor(), group.getSlots())
          .deleteStreams(
              command.setTimeMs(context.getEnvironment().getRecordTimeMs(streamId)),
              List.of(stream),
              Map.of());
    } catch (PinlogException e) {
      throw e.getCode() == ErrorCode.WRONG_PARTITION
          ? new PinlogException(
              ErrorCode.UNAVAILABLE,
              "Partition " + group.getGroupId() + " split during the deletion of " + streamId,
              e)
          : e;
    }
  }

  private boolean isAtFifthLevel() {
    return group.getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL;
  }

  /** If an interrupted request has removed the copy, a build waits for this deletion instead. */
  private void deleteArchivedHistory(
      ProjectionCheck projections, RetentionState state, ArchiveLocation location) {
    if (RetentionExtension.openArchive(location).hasHistory(streamId)) {
      projections.checkArchiveRead(streamId);
    }
    deleteCopy(state, location);
  }

  /**
   * A retry of the request would inspect a later record, which no projection has applied either.
   */
  private void awaitProjections(ProjectionCheck projections, StreamInspection stream) {
    for (int pollCount = 1; ; pollCount++) {
      try {
        projections.checkDeletable(stream);
        return;
      } catch (PinlogException e) {
        if (!e.getFailure().getReason().equals(ProjectionCheck.REASON)
            || pollCount == MAX_PROJECTION_POLL_COUNT) {
          throw e;
        }
      }
      Waits.awaitCompletion(
          context.getEnvironment(), new CompletableFuture<>(), PROJECTION_POLL_INTERVAL);
    }
  }

  /**
   * Takes a plain stream from its writer, and returns its state after that writer's last append.
   */
  private StreamInspection fenceWriter(String outcomeId) {
    StoreClient client = new StoreClient(context.getExecutor());
    try {
      if (!outcomeId.isEmpty()) {
        // The retry of a refused deletion must leave the writer alone.
        var lookup =
            FindRequestsRequest.newBuilder().setStreamId(streamId).addRequestIds(outcomeId);
        RequestOutcome outcome =
            Futures.await(client.findRequests(lookup.build())).getOutcomesMap().get(outcomeId);
        if (outcome != null) {
          throw new PinlogException(Outcomes.createRetryFailure(streamId, outcomeId, outcome));
        }
      }
      Futures.await(client.acquireStream(streamId, FENCE_OWNER));
    } catch (PinlogException e) {
      // Neither a deleted stream nor one of an abandoned import has a writer.
      if (e.getCode() != ErrorCode.STREAM_DELETED && e.getCode() != ErrorCode.NOT_CUT_OVER) {
        throw e;
      }
    }
    return store.inspectStream(streamId);
  }

  /** Refuses, before anything is deleted, a stream of which a read-only archive has a copy. */
  private void checkReadOnlyArchives(RetentionState state) {
    for (ArchiveLocation location : listArchives(state)) {
      if (!isWritable(state, location) && hasKnownCopy(location)) {
        throw createRefusal(state, location);
      }
    }
  }

  private static boolean isWritable(RetentionState state, ArchiveLocation location) {
    return state.getArchivesList().contains(location)
        && !ReadOnlyArchives.isReadOnly(state, location);
  }

  private PinlogException createRefusal(RetentionState state, ArchiveLocation location) {
    return state.getArchivesList().contains(location)
        ? ReadOnlyArchives.createRefusal(location)
        : ReadOnlyArchives.createUnregisteredRefusal(
            location, RetentionExtension.openArchive(location).getHistoryPrefix(streamId));
  }

  private boolean hasKnownCopy(ArchiveLocation location) {
    try {
      return RetentionExtension.openArchive(location).hasHistory(streamId);
    } catch (PinlogException e) {
      return false; // deleteUnreferencedCopies reports an unreachable archive.
    }
  }

  private List<ArchiveLocation> listArchives(RetentionState state) {
    String streamType = StreamIds.getType(streamId);
    return Stream.concat(
            state.getArchivesList().stream()
                .filter(location -> location.getStreamType().equals(streamType)),
            ReadOnlyArchives.listUnregisteredLocations(state, streamType, originIds).stream())
        .toList();
  }

  private void deleteCopy(RetentionState state, ArchiveLocation location) {
    Archive archive = RetentionExtension.openArchive(location);
    if (isWritable(state, location)) {
      archive.deleteHistory(streamId);
    } else if (archive.hasHistory(streamId)) {
      throw createRefusal(state, location);
    }
  }

  private void checkKind(StreamInspection stream, boolean expectsWorkflow) {
    if (stream.getWorkflow() != expectsWorkflow
        && stream.getRefusal().getCode() != ErrorCode.NOT_FOUND) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream "
              + streamId
              + (expectsWorkflow
                  ? ": expected a workflow, found a plain stream; use `pinlog stream delete`"
                  : ": expected a plain stream, found a workflow; use `pinlog workflow delete`"));
    }
  }

  /**
   * An expiry that was interrupted after its upload leaves a copy that no tombstone names, which
   * only release 0.3.0 and earlier left readable. So does an expiry in the original cluster after a
   * backup. A former archive may no longer exist, so only the current one must be reachable.
   */
  private void deleteUnreferencedCopies(RetentionState state) {
    for (ArchiveLocation location : listArchives(state)) {
      try {
        deleteCopy(state, location);
      } catch (PinlogException e) {
        if (e.getFailure().getReason().equals(ReadOnlyArchives.REASON)
            || state.getTypesList().stream()
                .anyMatch(type -> type.getPolicy().getArchiveUrl().equals(location.getUrl()))) {
          throw new PinlogException(
              e.getFailure().toBuilder()
                  .setMessage(
                      "Stream %s is deleted, but its archive may have a copy; repeat the request. %s"
                          .formatted(streamId, e.getFailure().getMessage()))
                  .build());
        }
        LOG.warn(
            "Cannot search a former archive for copies of a deleted stream: {}", e.getMessage());
      }
    }
  }
}
