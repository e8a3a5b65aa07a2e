package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.StoreClient;
import java.util.List;

/**
 * Keeps a stream until every build of each projection has read it, because the rows would otherwise
 * lack its records for good. A result is valid while the partition has the slots of {@code group}.
 * Blocks.
 */
record SplitRebuildCheck(RequestExecutor executor, LedGroup group) {
  /** Throws {@code UNAVAILABLE} if a build still needs the records of {@code stream}. */
  void checkDeletable(RetentionState state, StreamInspection stream) {
    StreamHead head = stream.getHead();
    for (ProjectionManifest projection : listProjections(StreamIds.getType(head.getStreamId()))) {
      if (!projection.getForgetsDeletedStreams() && needsRecords(projection, head)) {
        throw new PinlogException(
            Failure.newBuilder()
                .setCode(ErrorCode.UNAVAILABLE)
                .setReason("PROJECTION_REBUILDING")
                .setMessage(
                    "Stream %s cannot be deleted yet: projection %s has not applied its records"
                        .formatted(head.getStreamId(), projection.getName()))
                .build());
      }
    }
  }

  /** Returns the projections of the type, and those whose live rows may still be of that type. */
  List<ProjectionManifest> listProjections(String streamType) {
    return await(new StoreClient(executor).getPartitionState(group.getGroupId()))
        .getApplicationsList()
        .stream()
        .map(application -> application.getDeploymentsList().getLast())
        .flatMap(
            deployment ->
                deployment.getProjectionsList().stream()
                    .filter(projection -> mayReadType(deployment, projection, streamType)))
        .toList();
  }

  /** Returns the log index up to which every build of {@code projection} has applied the type. */
  long readAppliedIndex(ProjectionManifest projection, String streamType) {
    ProjectionResponse status =
        new RetentionStore(executor, group.getSlots())
            .readProjectionStatus(group.getGroupId(), projection.getName());
    if (!projection.getStreamType().equals(streamType)) {
      boolean mayReadType =
          status.getStreamType().isEmpty()
              ? status.getRebuilding() || status.getVersion() != projection.getVersion()
              : status.getStreamType().equals(streamType);
      return mayReadType ? status.getWatermark() : Long.MAX_VALUE;
    }
    if (status.getIsRebuildRefused()) {
      // That build can become live only with forgetsDeletedStreams.
      return status.getPendingStreamType().isEmpty() ? status.getWatermark() : Long.MAX_VALUE;
    }
    int version = status.getRebuilding() ? status.getReadyVersion() : status.getVersion();
    long watermark =
        status.getRebuilding()
            ? Math.min(status.getReadyWatermark(), status.getWatermark())
            : status.getWatermark();
    return version == projection.getVersion() ? watermark : 0;
  }

  private static boolean mayReadType(
      Deployment deployment, ProjectionManifest projection, String streamType) {
    return projection.getStreamType().equals(streamType)
        || Suppliers.getProjectionChange(deployment, projection.getName())
            .getEarlierStreamTypesList()
            .contains(streamType);
  }

  private boolean needsRecords(ProjectionManifest projection, StreamHead head) {
    long appliedIndex = readAppliedIndex(projection, StreamIds.getType(head.getStreamId()));
    try {
      return new StoreClient(executor)
          .scanRecords(head.getStreamId(), Math.max(0, head.getNextPosition() - 1))
          .limit(1)
          .anyMatch(last -> last.getLogIndex() > appliedIndex);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return false;
    }
  }
}
