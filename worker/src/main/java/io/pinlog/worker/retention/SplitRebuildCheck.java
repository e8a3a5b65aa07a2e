package io.pinlog.worker.retention;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.ProjectionClient;

/**
 * Keeps a stream until the rebuild that follows a split has read it, because the new rows would
 * otherwise lack what the stream contributed to the old ones. A result is valid while the partition
 * has the slots of {@code group}. Blocks.
 */
record SplitRebuildCheck(RequestExecutor executor, LedGroup group) {
  /** Throws {@code UNAVAILABLE} if a rebuild still needs the records of {@code stream}. */
  void checkDeletable(RetentionState state, StreamInspection stream) {
    String streamId = stream.getHead().getStreamId();
    for (ProjectionManifest projection : state.getRowRetainingProjectionsList()) {
      if (projection.getStreamType().equals(StreamIds.getType(streamId))
          && needsRecords(projection.getName(), stream)) {
        throw new PinlogException(
            Failure.newBuilder()
                .setCode(ErrorCode.UNAVAILABLE)
                .setReason("PROJECTION_REBUILDING")
                .setMessage(
                    "Stream %s cannot be deleted yet: projection %s is rebuilding after a split, and has not applied its records"
                        .formatted(streamId, projection.getName()))
                .build());
      }
    }
  }

  private boolean needsRecords(String projection, StreamInspection stream) {
    ProjectionResponse status =
        new RetentionStore(executor, group.getSlots())
            .readProjectionStatus(group.getGroupId(), projection);
    if (status.getLagMs() == 0
        || (stream.getLastLogIndex() > 0 && status.getWatermark() >= stream.getLastLogIndex())
        || (!status.getHasStaleRows() && isInitialPartition())) {
      return false;
    }
    // An ancestor stores the rows that a child inherits.
    int slot = Slots.computeSlot(stream.getHead().getStreamId());
    return await(new ProjectionClient(executor).getStatus(projection)).getPartitionsList().stream()
        .anyMatch(page -> page.hasInherited() && Slots.containsSlot(page.getSlots(), slot));
  }

  private boolean isInitialPartition() {
    return await(new ClusterClient(executor).listPartitions()).stream()
        .anyMatch(
            partition -> partition.getGroupId() == group.getGroupId() && !partition.hasOrigin());
  }
}
