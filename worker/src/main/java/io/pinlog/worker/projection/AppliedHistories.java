package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.primitives.Longs;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppliedHistory;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import java.util.Comparator;
import java.util.List;

/** Ties a checkpoint that is stored outside the cluster to the records that it covers. */
final class AppliedHistories {
  private AppliedHistories() {}

  /** Returns the history of {@code build} after the {@code changes} that lead to {@code cursor}. */
  static AppliedHistory addChanges(
      ProjectionBuild build, List<StreamChange> changes, SubscriptionCursor cursor) {
    AppliedHistory.Builder history = getHistory(build).toBuilder();
    changes.stream()
        .max(Comparator.comparingLong(change -> change.getRecord().getLogIndex()))
        .filter(change -> change.getRecord().getLogIndex() > history.getLogIndex())
        .ifPresent(
            change ->
                history
                    .setLogIndex(change.getRecord().getLogIndex())
                    .setStreamId(change.getStreamId())
                    .setPosition(change.getRecord().getPosition())
                    .setChecksum(computeChecksum(change.getRecord())));
    return history.setLowIndex(cursor.getLowIndex()).setLastKey(cursor.getLastKey()).build();
  }

  /**
   * Returns whether the cluster has the last record that {@code build} applied, and no later one in
   * {@code slots} up to its watermark. Blocks.
   *
   * @param confirmedIndex the cluster is known to have the build's history up to this log index
   */
  static boolean matchesCluster(
      StoreClient store, SlotRange slots, ProjectionBuild build, long confirmedIndex) {
    AppliedHistory history = getHistory(build);
    if (history.getLogIndex() > confirmedIndex
        && !history.getStreamId().isEmpty()
        && !hasRecord(store, history)) {
      return false;
    }
    ReadChangesRequest.Builder request =
        ReadChangesRequest.newBuilder()
            .setCursor(
                SubscriptionCursor.newBuilder()
                    .setSlots(slots)
                    .setLowIndex(Math.max(confirmedIndex, history.getLogIndex()))
                    .setDeletionIndex(build.getCursor().getDeletionIndex()))
            .setMaxLogIndex(build.getCursor().getLowIndex())
            .addStreamTypes(build.getStreamType())
            .setMaxRecordCount(1);
    while (request.getCursor().getLowIndex() < request.getMaxLogIndex()) {
      ReadChangesResponse page = await(store.readChanges(request.build()));
      if (page.getChangesCount() > 0) {
        return false;
      }
      request.setCursor(page.getCursor());
    }
    return true;
  }

  /**
   * Returns whether the cursor of {@code build} is inside a window, past the key of a record that
   * is newer than all that it applied. That record was not in the window when the build read it.
   * Scans the window twice; blocks.
   *
   * @param confirmedIndex as in {@link #matchesCluster}
   */
  static boolean hasPassedUnappliedRecord(
      StoreClient store, SlotRange slots, ProjectionBuild build, long confirmedIndex) {
    SubscriptionCursor cursor = build.getCursor();
    long lowIndex =
        Longs.max(confirmedIndex, getHistory(build).getLogIndex(), cursor.getLowIndex());
    long highIndex = cursor.getHighIndex();
    if (cursor.getLastKey().isEmpty() || lowIndex >= highIndex) {
      return false;
    }
    SubscriptionCursor.Builder start = cursor.toBuilder().setSlots(slots).setLowIndex(lowIndex);
    // In this order, a deletion between the two counts cannot look like a passed record.
    long remainingCount = countRecords(store, build.getStreamType(), start.build(), highIndex);
    start.clearLastKey().clearHighIndex();
    return countRecords(store, build.getStreamType(), start.build(), highIndex) > remainingCount;
  }

  private static long countRecords(
      StoreClient store, String streamType, SubscriptionCursor start, long maxLogIndex) {
    ReadChangesRequest.Builder request =
        ReadChangesRequest.newBuilder()
            .setCursor(start)
            .setMaxLogIndex(maxLogIndex)
            .addStreamTypes(streamType);
    long recordCount = 0;
    while (request.getCursor().getLowIndex() < maxLogIndex) {
      ReadChangesResponse page = await(store.readChanges(request.build()));
      recordCount +=
          page.getChangesList().stream().filter(change -> !BuildFeed.isDeletion(change)).count();
      request.setCursor(page.getCursor());
    }
    return recordCount;
  }

  /** A tombstone stands in for every record of its stream. */
  private static boolean hasRecord(StoreClient store, AppliedHistory history) {
    String streamId = history.getStreamId();
    try {
      return await(store.loadHead(streamId)).getHead().getNextPosition() > history.getPosition()
          && store
              .scanRecords(streamId, history.getPosition())
              .limit(1)
              .anyMatch(record -> computeChecksum(record) == history.getChecksum());
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return true;
    }
  }

  private static AppliedHistory getHistory(ProjectionBuild build) {
    AppliedHistory history = build.getHistory();
    SubscriptionCursor cursor = build.getCursor();
    return history.getLowIndex() == cursor.getLowIndex()
            && history.getLastKey().equals(cursor.getLastKey())
        ? history
        : AppliedHistory.newBuilder().setLogIndex(BuildFeed.getHighestIndex(cursor)).build();
  }

  private static int computeChecksum(StreamRecord record) {
    // Only fields that every release decodes, so that all compute the same encoding.
    return Hashes.computeCrc32c(
        StreamRecord.newBuilder()
            .setLogIndex(record.getLogIndex())
            .setRequestId(record.getRequestId())
            .setTimeMs(record.getTimeMs())
            .setPayload(record.getPayload())
            .build()
            .toByteString());
  }
}
