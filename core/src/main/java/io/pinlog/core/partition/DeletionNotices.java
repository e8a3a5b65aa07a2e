package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.SubscriptionCursors;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.SubscriptionCursorOrBuilder;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.api.v1.TrimNoticesCommand;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * The {@code DELETED} records, which stay for their type's notice period. A subscription gets them
 * ahead of its watermark: a deleted stream has no records left that they could overtake.
 */
final class DeletionNotices {
  private static final int MAX_TRIMMED_COUNT = 512;
  private static final int MAX_SEARCHED_COUNT = 4096;

  private DeletionNotices() {}

  static void addNotice(
      CommandContext context, StreamKey stream, Tombstone tombstone, long timeMs) {
    StreamRecord notice =
        StreamRecord.newBuilder()
            .setKind(RecordKind.DELETED)
            .setPosition(tombstone.getRecordCount())
            .setLogIndex(context.logIndex)
            .setTimeMs(timeMs)
            .setTombstone(tombstone)
            .build();
    context.transaction.putValue(
        Table.DELETION_NOTICES,
        RetentionTables.createKey(stream.getStreamType(), context.logIndex, stream.getStreamId()),
        notice.toByteString());
    RetentionTables.updateType(
        context.transaction,
        stream.getStreamType(),
        type -> {
          if (context.featureLevel >= FeatureLevels.FOURTH_LEVEL) {
            type.setHasUntrackedDeletions(RetentionPolicies.hasUntrackedDeletions(type));
            if (tombstone.getRecordCount() > 0 && tombstone.getArchiveNumber() == 0) {
              type.setHasUnarchivedDeletions(true);
            }
          }
          return type.setLastDeletionIndex(Math.max(type.getLastDeletionIndex(), context.logIndex));
        });
  }

  static long getLastDeletionIndex(HistoryReader reader) {
    return getMaximum(RetentionTables.readTypes(reader), StoredRetention::getLastDeletionIndex);
  }

  /** An empty {@code streamTypes} selects every type. */
  static long getTrimmedIndex(HistoryReader reader, Set<String> streamTypes) {
    return getMaximum(readTypes(reader, streamTypes), StoredRetention::getTrimmedIndex);
  }

  private static Map<String, StoredRetention> readTypes(
      HistoryReader reader, Set<String> streamTypes) {
    Map<String, StoredRetention> types = RetentionTables.readTypes(reader);
    types.keySet().removeIf(type -> !streamTypes.isEmpty() && !streamTypes.contains(type));
    return types;
  }

  /** Returns at most {@code maxCount} notices of the type that no group holds, in log order. */
  static List<StreamChange> listOldestNotices(
      HistoryReader reader, String streamType, int maxCount) {
    long firstIndex = RetentionTables.getType(reader, streamType).getFirstNoticeIndex();
    long lastIndex = GroupCheckpoints.getAcknowledgedNoticeIndex(reader, streamType);
    if (lastIndex < firstIndex) {
      return List.of();
    }
    return listNotices(
        reader,
        streamType,
        RetentionTables.createKey(streamType, firstIndex, ""),
        lastIndex,
        maxCount);
  }

  /** Searches backwards in windows of doubling size, because a table is scanned only forwards. */
  static InspectionPage listLastArchived(HistoryReader reader, String streamType) {
    InspectionPage.Builder page = InspectionPage.newBuilder();
    long highIndex = RetentionTables.getType(reader, streamType).getLastDeletionIndex();
    int remainingCount = MAX_SEARCHED_COUNT;
    for (long size = 1;
        highIndex > 0 && remainingCount > 0 && page.getStreamsCount() == 0;
        size *= 2) {
      long lowIndex = Math.max(0, highIndex - size);
      List<StreamChange> notices =
          listNotices(
              reader,
              streamType,
              RetentionTables.createKey(streamType, lowIndex + 1, ""),
              highIndex,
              remainingCount);
      for (StreamChange notice : notices) {
        Tombstone tombstone = notice.getRecord().getTombstone();
        // A tombstone from below feature level 4 has a hash instead of a key.
        if (tombstone.getArchiveNumber() > 0 && tombstone.hasLastLogIndex()) {
          page.addStreamsBuilder()
              .setTombstone(tombstone)
              .getHeadBuilder()
              .setStreamId(notice.getStreamId());
        }
      }
      remainingCount -= notices.size();
      highIndex = lowIndex;
    }
    return page.build();
  }

  static void trimNotices(HistoryTransaction transaction, TrimNoticesCommand command) {
    String streamType = command.getStreamType();
    List<StreamChange> trimmed =
        listOldestNotices(transaction, streamType, MAX_TRIMMED_COUNT).stream()
            .takeWhile(
                notice ->
                    notice.getRecord().getTimeMs() <= command.getMaxTimeMs()
                        && notice.getRecord().getLogIndex() <= command.getMaxLogIndex())
            .toList();
    for (StreamChange notice : trimmed) {
      transaction.deleteValue(
          Table.DELETION_NOTICES,
          RetentionTables.createKey(
              streamType, notice.getRecord().getLogIndex(), notice.getStreamId()));
    }
    if (!trimmed.isEmpty()) {
      long lastIndex = trimmed.getLast().getRecord().getLogIndex();
      RetentionTables.updateType(
          transaction,
          streamType,
          type ->
              type.setFirstNoticeIndex(lastIndex)
                  .setTrimmedIndex(Math.max(type.getTrimmedIndex(), lastIndex)));
    }
  }

  /**
   * Offers the notices after {@code cursor}, up to {@code maxLogIndex}, and moves the cursor past
   * the accepted ones. Returns whether none is left.
   *
   * @param maxCount the most that {@code visitor} accepts
   */
  static boolean scanNotices(
      HistoryReader reader,
      SubscriptionCursor.Builder cursor,
      Set<String> streamTypes,
      long maxLogIndex,
      int maxCount,
      Predicate<StreamChange> visitor) {
    Map<String, StoredRetention> types = readTypes(reader, streamTypes);
    checkNotTrimmed(cursor, getMaximum(types, StoredRetention::getTrimmedIndex));
    long lastIndex =
        Math.min(maxLogIndex, getMaximum(types, StoredRetention::getLastDeletionIndex));
    if (getDeliveredIndex(cursor) >= lastIndex) {
      return true;
    }
    Map<ByteString, StreamChange> notices =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (String type : types.keySet()) {
      ByteString startKey =
          cursor.getDeletedStreamId().isEmpty()
              ? RetentionTables.createKey(type, getDeliveredIndex(cursor) + 1, "")
              : Keys.getSuccessor(
                  RetentionTables.createKey(
                      type, cursor.getDeletionIndex(), cursor.getDeletedStreamId()));
      for (StreamChange notice : listNotices(reader, type, startKey, lastIndex, maxCount + 1)) {
        notices.put(
            RetentionTables.createKey("", notice.getRecord().getLogIndex(), notice.getStreamId()),
            notice);
      }
    }
    for (StreamChange notice : notices.values()) {
      if (!visitor.test(notice)) {
        return false;
      }
      cursor
          .setDeletionIndex(notice.getRecord().getLogIndex())
          .setDeletedStreamId(notice.getStreamId());
    }
    cursor.setDeletionIndex(lastIndex).clearDeletedStreamId();
    return true;
  }

  /** A new subscription has no record of any deleted stream, so it misses nothing. */
  private static void checkNotTrimmed(SubscriptionCursor.Builder cursor, long trimmedIndex) {
    if (SubscriptionCursors.isNew(cursor)) {
      cursor.setDeletionIndex(trimmedIndex);
    } else if (getDeliveredIndex(cursor) < trimmedIndex) {
      throw new PinlogException(
          createRefusal(
                  ErrorCode.INVALID_ARGUMENT,
                  "The subscription has missed deletions whose notice period has ended: expected a log index of at least %d, found %d; start it again without a checkpoint",
                  trimmedIndex,
                  getDeliveredIndex(cursor))
              .getFailure()
              .toBuilder()
              .setReason(RetentionPolicies.DELETIONS_MISSED)
              .build());
    }
  }

  /** Returns the log index up to which the cursor has passed every notice. */
  static long getDeliveredIndex(SubscriptionCursorOrBuilder cursor) {
    return Math.max(
        cursor.getLowIndex(),
        cursor.getDeletionIndex() - (cursor.getDeletedStreamId().isEmpty() ? 0 : 1));
  }

  private static long getMaximum(
      Map<String, StoredRetention> types, ToLongFunction<StoredRetention> field) {
    return types.values().stream().mapToLong(field).max().orElse(0);
  }

  private static List<StreamChange> listNotices(
      HistoryReader reader,
      String streamType,
      ByteString startKey,
      long maxLogIndex,
      int maxCount) {
    List<StreamChange> notices = new ArrayList<>();
    reader.scanRange(
        Table.DELETION_NOTICES,
        startKey,
        Keys.getPrefixEnd(RetentionTables.createKey(streamType, maxLogIndex, "")),
        (key, value) -> {
          notices.add(
              StreamChange.newBuilder()
                  .setStreamId(RetentionTables.decodeStreamId(streamType, key))
                  .setRecord(StoredMessages.parseMessage(StreamRecord.parser(), value))
                  .build());
          return notices.size() < maxCount;
        });
    return notices;
  }
}
