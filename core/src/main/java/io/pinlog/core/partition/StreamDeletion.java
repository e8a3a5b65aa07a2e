package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.ConsumerGroups;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.DeleteStreamsCommand;
import io.pinlog.api.v1.DeletionTarget;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.Ownership;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.StreamStates;
import io.pinlog.core.history.Table;
import io.pinlog.core.imports.ImportedStreams;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replaces a stream, and every entry that belongs to it, with a tombstone. */
final class StreamDeletion {
  private static final List<Table> STREAM_TABLES = Table.listTables(Table.Deletion.STREAM_PREFIX);

  private StreamDeletion() {}

  static @Nullable Tombstone findTombstone(HistoryReader reader, StreamKey stream) {
    ByteString value = reader.getTombstone(stream);
    return value == null ? null : StoredMessages.parseMessage(Tombstone.parser(), value);
  }

  /** Throws {@code STREAM_DELETED}. Only a stream without records needs this check. */
  static void checkNotDeleted(HistoryReader reader, StreamKey stream) {
    Tombstone tombstone = findTombstone(reader, stream);
    if (tombstone != null) {
      throw RetentionPolicies.createDeletedError(stream.getStreamId(), tombstone);
    }
  }

  /** Returns why a stream that has no tombstone cannot be deleted, or null if it can. */
  static @Nullable Failure findRefusal(
      HistoryReader reader, Catalog catalog, StreamKey stream, StreamState state) {
    boolean isEmpty = state.getNextPosition() == 0;
    // A receiver's refusals name their senders, even if it has never started.
    if (isEmpty
        && !DeliveryOutcomes.hasRefusals(reader, stream)
        && !RequestOutcomes.hasOutcomes(reader, stream)) {
      return createRefusal(ErrorCode.NOT_FOUND, "Stream %s does not exist", stream).getFailure();
    } else if (isAbandoned(reader, catalog, stream)) {
      // It is read-only, so it can neither close nor have tasks.
      return GroupCheckpoints.findDeletionRefusal(reader, stream, state.getNextPosition());
    } else if (!isEmpty
        && state.getStatus() == StreamStatus.STREAM_OPEN
        && catalog.findApplicationOfType(stream.getStreamType()) != null) {
      return createConflict(
          stream, "WORKFLOW_OPEN", "a closed workflow, found an open one; cancel it first");
    } else if (state.getTaskCount() > 0) {
      return createConflict(
          stream, "TASKS_PENDING", "no pending tasks, found " + state.getTaskCount());
    } else if (isImported(catalog, stream)
        && !ImportedStreams.isCompleted(reader, stream, isCutOver(catalog, stream))) {
      return createConflict(
          stream, "IMPORT_UNFINISHED", "a completed import, found an unfinished one");
    }
    return GroupCheckpoints.findDeletionRefusal(reader, stream, state.getNextPosition());
  }

  static InspectionPage deleteStreams(CommandContext context, DeleteStreamsCommand command) {
    long configurationIndex = context.getCatalog().getStored().getConfigurationIndex();
    if (command.hasConfigurationIndex() && command.getConfigurationIndex() != configurationIndex) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "A policy or a deployment has changed: expected configuration index %d, found %d",
          command.getConfigurationIndex(),
          configurationIndex);
    }
    if (command.getTargetsCount() == 0) {
      HandoffKeys.continueConversion(context.transaction);
    }
    InspectionPage.Builder results = InspectionPage.newBuilder();
    List<StreamKey> removedStreams = new ArrayList<>();
    for (DeletionTarget target : command.getTargetsList()) {
      StreamKey stream = new StreamKey(target.getStreamId());
      Refusals.checkStream(context.slots, stream);
      if (!command.getOutcomeId().isEmpty()) {
        RequestOutcomes.checkUndecided(context, stream, command.getOutcomeIdBytes());
      }
      Tombstone tombstone = findTombstone(context.transaction, stream);
      if (tombstone == null
          ? canDelete(context, command, stream, target.getRecordCount())
          : canErase(command, tombstone)) {
        tombstone =
            Tombstone.newBuilder()
                .setRecordCount(
                    tombstone == null
                        ? context.transaction.getStream(stream).getHead().getNextPosition()
                        : tombstone.getRecordCount())
                .setExpired(command.hasConfigurationIndex())
                .setArchiveNumber(command.hasConfigurationIndex() ? command.getArchiveNumber() : 0)
                .setArchiveHash(target.getArchiveHash())
                .build();
        removeStream(
            context, stream, addLastLogIndex(context, stream, tombstone), command.getTimeMs());
        removedStreams.add(stream);
      }
      StreamInspection.Builder result = results.addStreamsBuilder();
      result.getHeadBuilder().setStreamId(target.getStreamId());
      if (tombstone != null) {
        result.setTombstone(tombstone);
      }
    }
    if (context.featureLevel >= FeatureLevels.FIFTH_LEVEL && !removedStreams.isEmpty()) {
      ClosedStreams.rewindCursors(context.transaction, removedStreams);
      SearchIndexes.rewindCursors(context.transaction, removedStreams);
    }
    return results.build();
  }

  /** Checks nothing, because a restore also removes the prefix that an earlier backup copied. */
  static void removeStream(
      CommandContext context, StreamKey stream, Tombstone tombstone, long timeMs) {
    HistoryTransaction transaction = context.transaction;
    StreamState state = StreamStates.parseState(transaction.getStreamState(stream));
    if (state.getNextPosition() > 0) {
      Statistics.countDeletion(context, stream, state);
      new PendingTasks(transaction, stream, state.getTaskCount()).deleteAllTasks();
      ClosedStreams.removeFromIndex(transaction, stream, state.toBuilder());
    }
    if (isImported(context.getCatalog(), stream)) {
      ImportedStreams.eraseQuarantinedChanges(transaction, stream);
    }
    DeliveryOutcomes.deleteFirstLevelRefusals(transaction, stream);
    HandoffKeys.deleteHandoffs(transaction, stream);
    RequestOutcomes.deleteOutcomes(context, stream, tombstone);
    SearchRows.deleteRows(transaction, stream);
    STREAM_TABLES.forEach(table -> transaction.deletePrefix(table, stream.toBytes()));
    transaction.deleteStream(
        stream, tombstone.toBuilder().clearLastLogIndex().build().toByteString());
    DeletionNotices.addNotice(context, stream, tombstone, timeMs);
  }

  private static Tombstone addLastLogIndex(
      CommandContext context, StreamKey stream, Tombstone tombstone) {
    if (context.featureLevel < FeatureLevels.FOURTH_LEVEL) {
      return tombstone;
    }
    long recordCount = context.transaction.getStream(stream).getHead().getNextPosition();
    return tombstone.toBuilder()
        .setLastLogIndex(
            recordCount == 0
                ? 0
                : context.transaction.getRecord(stream, recordCount - 1).getLogIndex())
        .build();
  }

  private static boolean canDelete(
      CommandContext context, DeleteStreamsCommand command, StreamKey stream, long recordCount) {
    StreamState state = StreamStates.parseState(context.transaction.getStreamState(stream));
    if (!matchesCheckedState(context, command, state, recordCount)
        || isRefused(context, stream, state)) {
      return false;
    }
    RetentionPolicy policy =
        RetentionCommands.getPolicy(context.getCatalog(), stream.getStreamType());
    return !command.hasConfigurationIndex()
        || (RetentionPolicies.isActive(policy)
            && !state.hasParking()
            && state.getCloseTimeMs() > 0
            && state.getCloseTimeMs() <= command.getTimeMs() - policy.getClosedAfterMs());
  }

  /**
   * Returns whether the sender's check of the projections still holds. A plain stream without one
   * may have grown, because its writer may never pause.
   */
  private static boolean matchesCheckedState(
      CommandContext context, DeleteStreamsCommand command, StreamState state, long recordCount) {
    boolean isFifthLevel = context.featureLevel >= FeatureLevels.FIFTH_LEVEL;
    if (isFifthLevel
        && command.hasCheckedConfigurationIndex()
        && command.getCheckedConfigurationIndex()
            != context.getCatalog().getStored().getConfigurationIndex()) {
      return false;
    }
    return state.getNextPosition() == recordCount
        || (state.getStatus() == StreamStatus.STREAM_OPEN
            && !(isFifthLevel && command.getRequiresRecordCount()));
  }

  /** Below feature level 5, only the inspection finds a group that holds an abandoned stream. */
  private static boolean isRefused(CommandContext context, StreamKey stream, StreamState state) {
    Failure refusal = findRefusal(context.transaction, context.getCatalog(), stream, state);
    return refusal != null
        && (context.featureLevel >= FeatureLevels.FIFTH_LEVEL
            || !refusal.getReason().equals(ConsumerGroups.GROUP_BEHIND)
            || !isAbandoned(context.transaction, context.getCatalog(), stream));
  }

  /** The tombstone forgets its archive, so the sender must name it as one that it has cleared. */
  private static boolean canErase(DeleteStreamsCommand command, Tombstone tombstone) {
    return !command.hasConfigurationIndex()
        && tombstone.getExpired()
        && tombstone.getArchiveNumber() == command.getArchiveNumber();
  }

  private static boolean isAbandoned(HistoryReader reader, Catalog catalog, StreamKey stream) {
    return isImported(catalog, stream)
        && ImportedStreams.isAbandoned(reader, stream, isCutOver(catalog, stream));
  }

  private static boolean isCutOver(Catalog catalog, StreamKey stream) {
    return !catalog.getWriteAccess(stream, Ownership.getDefaultInstance()).isImporting();
  }

  private static boolean isImported(Catalog catalog, StreamKey stream) {
    return !catalog.getWriteAccess(stream, Ownership.getDefaultInstance()).fences().isEmpty();
  }

  private static Failure createConflict(StreamKey stream, String reason, String expectation) {
    return Failure.newBuilder()
        .setCode(ErrorCode.CONFLICT)
        .setReason(reason)
        .setMessage("Stream " + stream + " cannot be deleted: expected " + expectation)
        .build();
  }
}
