package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogIndexGap;
import io.pinlog.api.v1.RangeOwnership;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StoredConsumerGroup;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.command.EncodedRecord;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Fills an empty partition from a backup: empty, then restoring, then active. Every command is
 * idempotent, so an interrupted restore is resumed by repeating it.
 */
final class Restore {
  /**
   * The original cluster may have run on after the backup. Skipping more log indexes than it can
   * have used keeps its epochs and watermarks distinct from the new ones.
   */
  private static final long SKIPPED_INDEX_COUNT = 1L << 40;

  private static final String OWNER = "restore";

  private Restore() {}

  /** The refusal is retryable, so that a signal from an already active partition is not dropped. */
  static void checkNotRestoring(Catalog catalog) {
    if (catalog.getStored().getRestoring()) {
      PassivePartitions.checkActive(catalog);
      throw createRefusal(
          ErrorCode.UNAVAILABLE,
          "The partition is being restored from backup %s; if `pinlog backup restore` was interrupted, run it again",
          catalog.getStored().getBackupId());
    }
  }

  static Response applyCommand(CommandContext context, RestoreCommand command) {
    StoredCatalog stored = context.getCatalog().getStored();
    StreamIds.validateName("backup ID", command.getBackupId());
    if (context.featureLevel < FeatureLevels.FIFTH_LEVEL) {
      // An older build parses it as a command without an operation.
      command = command.hasPrepare() ? command.toBuilder().clearOperation().build() : command;
    } else if ((command.hasBegin() || command.hasFollow()) && stored.getRevision() == 0) {
      checkNoGroups(context);
    }
    return applyOperation(context, command, stored);
  }

  /** A group needs no catalog entry, and the adoption would replace it. */
  private static void checkNoGroups(CommandContext context) {
    List<StoredConsumerGroup> groups = GroupCheckpoints.listGroups(context.transaction);
    if (!groups.isEmpty()) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Expected an empty partition, found the consumer group %s",
          groups.getFirst().getGroup().getName());
    }
  }

  private static Response applyOperation(
      CommandContext context, RestoreCommand command, StoredCatalog stored) {
    if (command.hasFollow() || command.hasPromote()) {
      PassivePartitions.applyStandbyCommand(context, command);
    } else if (command.hasBegin() && stored.getRevision() == 0) {
      // Every stream needs a catalog entry, so a partition without a catalog is empty.
      context.updateCatalog(
          catalog -> catalog.setBackupId(command.getBackupId()).setRestoring(true));
    } else if (!stored.getBackupId().equals(command.getBackupId())) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Expected a partition that was empty when the restore of backup %s began, found another state",
          command.getBackupId());
    } else if (stored.getRestoring()) {
      switch (command.getOperationCase()) {
        case BEGIN -> {}
        case LOAD -> loadBatch(context, command.getLoad());
        case PREPARE ->
            context.updateCatalog(
                catalog -> catalog.setPreparedActivation(command.getPrepare().toByteString()));
        case ACTIVATE -> activatePartition(context, command.getActivate());
        default ->
            throw createRefusal(
                ErrorCode.INVALID_ARGUMENT,
                "Expected a partition's restore command, found %s",
                command.getOperationCase());
      }
    }
    return Response.newBuilder().setBackup(BackupResponse.getDefaultInstance()).build();
  }

  private static void loadBatch(CommandContext context, RestoreBatch batch) {
    // The backup's partition may be larger than this one.
    IntPredicate included =
        slot -> slot == Table.NO_SLOT || Slots.containsSlot(context.slots, slot);
    batch.getChangesList().stream()
        .filter(change -> included.test(Slots.computeSlot(change.getStreamId())))
        .forEach(change -> loadRecord(context, change));
    for (StreamHead head : batch.getParkedHeadsList()) {
      if (!included.test(Slots.computeSlot(head.getStreamId()))) {
        continue;
      }
      StreamWriter writer = openWriter(context, head.getStreamId());
      if (head.getNextPosition() > 0
          && writer.getHead().getNextPosition() == head.getNextPosition()) {
        writer.setParking(head.getParking());
        writer.saveStream();
      }
    }
    batch.getImportEntriesList().stream()
        .filter(entry -> included.test(Table.getSlot(entry.getTableId(), entry.getKey())))
        .forEach(entry -> TableBackup.restoreEntry(context, entry));
    WorkerStateBackup.loadBatch(context, batch);
  }

  private static void loadRecord(CommandContext context, StreamChange change) {
    StreamRecord record = change.getRecord();
    CommandContext original =
        new CommandContext(
            context.transaction,
            record.getLogIndex(),
            context.slots,
            context.featureLevel,
            context.raisedStreamTypes,
            context.getCatalog());
    StreamIds.validateStreamId(change.getStreamId());
    StreamKey stream = new StreamKey(change.getStreamId());
    if (record.getKind() == RecordKind.DELETED) {
      StreamDeletion.removeStream(original, stream, record.getTombstone(), record.getTimeMs());
      return;
    } else if (StreamDeletion.findTombstone(context.transaction, stream) != null) {
      return; // An interrupted restore has already loaded the stream's deletion.
    }
    StreamWriter writer = new StreamWriter(original, stream);
    long position = writer.getHead().getNextPosition();
    if (record.getPosition() < position) {
      return;
    }
    context.transaction.resumeLogEntry(record.getLogIndex());
    boolean storedWithPin = writer.startsSegment(record);
    writer.appendRecord(EncodedRecord.fromMessage(record), record.getEpoch());
    if (record.getPosition() != position || storedWithPin != record.hasPin()) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream %s: expected a record that can be stored unchanged at position %d, found another with position %d",
          change.getStreamId(),
          position,
          record.getPosition());
    }
    writer.saveStream();
  }

  private static StreamWriter openWriter(CommandContext context, String streamId) {
    StreamIds.validateStreamId(streamId);
    StreamKey stream = new StreamKey(streamId);
    return new StreamWriter(context, stream);
  }

  /** Installs the backup's catalog, with one new epoch that fences every earlier owner. */
  private static void activatePartition(CommandContext context, BackupResponse backup) {
    StoredCatalog current = context.getCatalog().getStored();
    long offset =
        backup.getLogIndexOffset() > backup.getLogIndex()
            ? backup.getLogIndexOffset()
            : Math.addExact(backup.getLogIndex(), SKIPPED_INDEX_COUNT);
    long epoch = offset + context.logIndex;
    DeliveryOutcomes.deleteOrphanedFirstLevelRefusals(context.transaction);
    context.updateCatalog(
        catalog -> {
          catalog
              .clear()
              .mergeFrom(Catalog.restrictCatalog(backup.getCatalog(), context.slots))
              .setRevision(current.getRevision())
              .setBackupId(current.getBackupId())
              .setConfigurationIndex(epoch)
              .clearFenceUrl()
              .clearFencedBy()
              // The original cluster may still depend on its archives.
              .clearReadOnlyArchives()
              .addAllReadOnlyArchives(RetentionCommands.listArchiveKeys(backup.getCatalog()))
              .addLogIndexGaps(
                  LogIndexGap.newBuilder().setStart(backup.getLogIndex()).setEnd(offset));
          catalog
              .getApplicationsBuilderList()
              .forEach(application -> fenceOwners(application.getRangesBuilderList(), epoch));
          catalog
              .getStreamTypesBuilderList()
              .forEach(type -> fenceOwners(type.getRangesBuilderList(), epoch));
        });
  }

  private static void fenceOwners(List<RangeOwnership.Builder> ranges, long epoch) {
    ranges.forEach(range -> range.getOwnershipBuilder().setEpoch(epoch).setOwner(OWNER));
  }
}
