package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.SubscriptionCursors;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogIndexGap;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SerializedChange;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Serves subscription pages. The partition keeps no state for a subscriber. */
final class Subscriptions {
  private static final int MAX_NOTICE_COUNT = 1000;

  private Subscriptions() {}

  static ReadChangesResponse readChanges(
      HistoryView view, Catalog catalog, SlotRange partitionSlots, ReadChangesRequest request) {
    SubscriptionCursor cursor =
        request.getCursor().hasSlots()
            ? request.getCursor()
            : request.getCursor().toBuilder().setSlots(partitionSlots).build();
    Slots.checkPartitionSlots(partitionSlots, cursor.getSlots());
    checkOutsideGaps(catalog, cursor);
    long lastLogIndex = catalog.toLogIndex(view.getAppliedIndex());
    if (request.getSkipsToLatest()) {
      return ReadChangesResponse.newBuilder()
          .setCursor(
              SubscriptionCursor.newBuilder()
                  .setSlots(cursor.getSlots())
                  .setLowIndex(lastLogIndex)
                  .setHighIndex(lastLogIndex))
          .setCaughtUp(true)
          .build();
    } else if (cursor.getLowIndex() > lastLogIndex) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a subscription watermark of at most the applied index %d, found %d",
          lastLogIndex,
          cursor.getLowIndex());
    }
    Set<String> streamTypes = Set.copyOf(request.getStreamTypesList());
    PageLimit limit = new PageLimit(request.getMaxRecordCount());
    List<StreamChange> changes = new ArrayList<>();
    List<SerializedChange> serializedChanges = new ArrayList<>();
    long maxLogIndex =
        request.hasMaxLogIndex() ? Math.min(lastLogIndex, request.getMaxLogIndex()) : lastLogIndex;
    Predicate<String> streamFilter =
        streamId -> streamTypes.isEmpty() || streamTypes.contains(StreamIds.getType(streamId));
    SubscriptionCursor.Builder start = cursor.toBuilder();
    if (request.getReadsArchives() && SubscriptionCursors.isNew(cursor)) {
      start.setStartIndex(lastLogIndex);
    }
    boolean hasAllNotices =
        DeletionNotices.scanNotices(
            view,
            start,
            streamTypes,
            // The scan skips every deleted stream, also one that was deleted after maxLogIndex.
            request.getReadsArchives() ? lastLogIndex : maxLogIndex,
            MAX_NOTICE_COUNT,
            notice ->
                changes.size() < MAX_NOTICE_COUNT && limit.tryAdd(notice) && changes.add(notice));
    if (request.getSerialized()) {
      changes.forEach(
          notice ->
              serializedChanges.add(
                  SerializedChange.newBuilder()
                      .setStreamId(notice.getStreamId())
                      .setRecord(notice.getRecord().toByteString())
                      .build()));
      changes.clear();
    }
    SubscriptionCursor next = start.build();
    long[] checksum = {0};
    if (hasAllNotices && request.getChecksumOnly()) {
      next =
          view.scanChangeBytes(
              next,
              maxLogIndex,
              streamFilter,
              (streamId, _) -> {
                checksum[0] += ProjectionBuilds.hashChange(streamId);
                return true;
              });
    } else if (hasAllNotices) {
      next =
          request.getSerialized()
              ? view.scanChangeBytes(
                  next,
                  maxLogIndex,
                  streamFilter,
                  (streamId, record) -> {
                    SerializedChange change =
                        SerializedChange.newBuilder()
                            .setStreamId(streamId)
                            .setRecord(record)
                            .build();
                    return limit.tryAdd(change) && serializedChanges.add(change);
                  })
              : view.scanChanges(
                  next,
                  maxLogIndex,
                  streamFilter,
                  change -> limit.tryAdd(change) && changes.add(change));
    }
    return ReadChangesResponse.newBuilder()
        .addAllChanges(changes)
        .addAllSerializedChanges(serializedChanges)
        .setCursor(next.toBuilder().setDeletionIndex(start.getDeletionIndex()))
        .setChecksum(checksum[0])
        .setCaughtUp(next.getLowIndex() == lastLogIndex)
        .build();
  }

  /** A subscriber whose cursor is in a gap may have received records that the restore lost. */
  static void checkOutsideGaps(Catalog catalog, SubscriptionCursor cursor) {
    long index =
        Math.max(
            cursor.getDeletionIndex(),
            cursor.getLastKey().isEmpty() ? cursor.getLowIndex() : cursor.getHighIndex());
    for (LogIndexGap gap : catalog.getStored().getLogIndexGapsList()) {
      if (index > gap.getStart() && index <= gap.getEnd()) {
        throw createRefusal(
            ErrorCode.INVALID_ARGUMENT,
            "The subscription is ahead of the backup from which this cluster was restored: expected a watermark of at most %d, found %d",
            gap.getStart(),
            index);
      }
    }
  }
}
