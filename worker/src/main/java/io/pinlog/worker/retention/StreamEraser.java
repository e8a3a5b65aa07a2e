package io.pinlog.worker.retention;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ArchiveLocation;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.worker.extension.WorkerContext;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes one stream on request, from its partition and from every archive. Blocks. */
final class StreamEraser {
  private static final Logger LOG = LoggerFactory.getLogger(StreamEraser.class);

  private final WorkerContext context;
  private final RetentionStore store;
  private final String streamId;

  StreamEraser(WorkerContext context, String streamId) {
    StreamIds.validateStreamId(streamId);
    this.context = context;
    this.streamId = streamId;
    store = RetentionStore.forSlot(context.getExecutor(), Slots.computeSlot(streamId));
  }

  /**
   * The command has no effect if the stream has changed since its inspection, so both are repeated.
   */
  DeleteStreamResponse eraseStream(boolean expectsWorkflow) {
    StreamInspection stream = store.inspectStream(streamId);
    checkKind(stream, expectsWorkflow);
    while (!stream.hasTombstone() || stream.getTombstone().getExpired()) {
      Optional<Failure> refusal = store.findRefusal(stream);
      if (refusal.isPresent()) {
        throw new PinlogException(refusal.get());
      }
      int archiveNumber = stream.getTombstone().getArchiveNumber();
      if (archiveNumber > 0) {
        RetentionExtension.openArchive(store.readState().getArchives(archiveNumber - 1))
            .deleteHistory(streamId);
      }
      store.deleteStreams(
          DeleteStreamsCommand.newBuilder()
              .setTimeMs(context.getEnvironment().getTimeMs())
              .setArchiveNumber(archiveNumber),
          List.of(stream),
          Map.of());
      stream = store.inspectStream(streamId);
    }
    deleteUnreferencedCopies(store.readState());
    return DeleteStreamResponse.newBuilder()
        .setRecordCount(stream.getTombstone().getRecordCount())
        .build();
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
   * An expiry that was interrupted after its upload leaves a copy that no tombstone names. A former
   * archive may no longer exist, so only the current one can fail the request.
   */
  private void deleteUnreferencedCopies(RetentionState state) {
    for (ArchiveLocation location : state.getArchivesList()) {
      if (!location.getStreamType().equals(StreamIds.getType(streamId))) {
        continue;
      }
      try {
        RetentionExtension.openArchive(location).deleteHistory(streamId);
      } catch (PinlogException e) {
        if (state.getTypesList().stream()
            .anyMatch(type -> type.getPolicy().getArchiveUrl().equals(location.getUrl()))) {
          throw new PinlogException(
              e.getCode(),
              "Stream %s is deleted, but its archive may have a copy; repeat the request. %s"
                  .formatted(streamId, e.getMessage()),
              e);
        }
        LOG.warn(
            "Cannot search a former archive for copies of a deleted stream: {}", e.getMessage());
      }
    }
  }
}
