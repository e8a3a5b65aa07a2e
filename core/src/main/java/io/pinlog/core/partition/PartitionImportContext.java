package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportFence;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.command.EncodedRecord;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.imports.ImportContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives an import command its access to the catalog and to streams. */
record PartitionImportContext(CommandContext context) implements ImportContext {
  /** Records the first append to each of {@code fences} since its activation. */
  static void markAppended(CommandContext context, List<ImportFence> fences) {
    for (ImportFence fence : fences) {
      if (!fence.getAppended()) {
        context.updateCatalog(
            catalog ->
                getFence(catalog, fence.getStreamIdPrefix(), fence.getSlots()).setAppended(true));
      }
    }
  }

  @Override
  public HistoryTransaction getTransaction() {
    return context.transaction;
  }

  @Override
  public long getLogIndex() {
    return context.logIndex;
  }

  @Override
  public int getFeatureLevel() {
    return context.featureLevel;
  }

  @Override
  public SlotRange getPartitionSlots() {
    return context.slots;
  }

  @Override
  public @Nullable Deployment findDeployment(String streamType) {
    ApplicationOwnership application = context.getCatalog().findApplicationOfType(streamType);
    return application == null ? null : application.getDeploymentsList().getLast();
  }

  @Override
  public void fenceBucket(String streamIdPrefix, SlotRange slots) {
    Slots.checkPartitionSlots(context.slots, slots);
    context.updateCatalog(
        catalog -> {
          ImportFence.Builder fence =
              getFence(catalog.setConfigurationIndex(context.logIndex), streamIdPrefix, slots);
          // A rollback changes the bucket's owner, like its activation.
          if (fence.getActivationEpoch() > 0 && context.featureLevel >= FeatureLevels.FIFTH_LEVEL) {
            context.raisedStreamTypes.add(StreamIds.getType(streamIdPrefix));
            fence.setActivationEpoch(context.logIndex);
          }
          fence.setImporting(true);
        });
  }

  @Override
  public void activateBucket(String streamIdPrefix, SlotRange slots) {
    Slots.checkPartitionSlots(context.slots, slots);
    context.raisedStreamTypes.add(StreamIds.getType(streamIdPrefix));
    context.updateCatalog(
        catalog ->
            getFence(catalog.setConfigurationIndex(context.logIndex), streamIdPrefix, slots)
                .setImporting(false)
                .setActivationEpoch(context.logIndex)
                .setAppended(false));
  }

  @Override
  public boolean hasAppendsSinceActivation(String streamIdPrefix, SlotRange slots) {
    return context.getCatalog().getStored().getImportFencesList().stream()
        .anyMatch(fence -> isBucket(fence, streamIdPrefix, slots) && fence.getAppended());
  }

  @Override
  public void appendImportedRecord(StreamKey stream, long epoch, StreamRecord record) {
    StreamIds.validateStreamId(stream.getStreamId());
    Refusals.checkStream(context.slots, stream);
    RequestValidator.validateRecord(stream.getStreamId(), record);
    if (record.getKind() != RecordKind.IMPORTED) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected a record of kind IMPORTED, found %s",
          stream,
          record.getKind());
    }
    StreamWriter writer = new StreamWriter(context, stream);
    if (!writer.getWriteAccess().isImporting()) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream %s: expected a bucket that an import owns, found none",
          stream);
    }
    if (!record.getRequestId().isEmpty()
        && writer.getHead().getNextPosition() > 0
        && context.transaction.findRecord(stream, record.getRequestId()) != null) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Stream %s: expected a new request ID, found %s",
          stream,
          record.getRequestId());
    }
    writer.appendRecord(EncodedRecord.fromMessage(record), epoch);
    writer.saveStream();
  }

  @Override
  public void raiseConfigurationIndex() {
    context.updateCatalog(catalog -> catalog.setConfigurationIndex(context.logIndex));
  }

  @Override
  public void parkStream(StreamKey stream, Parking parking, long epoch, StreamRecord firstRecord) {
    StreamWriter writer = new StreamWriter(context, stream);
    if (writer.getHead().getNextPosition() == 0) {
      writer.appendRecord(EncodedRecord.fromMessage(firstRecord), epoch);
    }
    if (writer.getHead().getNextPosition() > 0) {
      writer.setParking(parking);
      writer.saveStream();
    }
  }

  @Override
  public void unparkStream(StreamKey stream) {
    StreamWriter writer = new StreamWriter(context, stream);
    writer.setParking(null);
    writer.saveStream();
  }

  /** Adds the fence if the catalog does not have it. */
  private static ImportFence.Builder getFence(
      StoredCatalog.Builder catalog, String streamIdPrefix, SlotRange slots) {
    for (int index = 0; index < catalog.getImportFencesCount(); index++) {
      if (isBucket(catalog.getImportFences(index), streamIdPrefix, slots)) {
        return catalog.getImportFencesBuilder(index);
      }
    }
    return catalog.addImportFencesBuilder().setStreamIdPrefix(streamIdPrefix).setSlots(slots);
  }

  private static boolean isBucket(ImportFence fence, String streamIdPrefix, SlotRange slots) {
    return fence.getSlots().equals(slots) && fence.getStreamIdPrefix().equals(streamIdPrefix);
  }
}
