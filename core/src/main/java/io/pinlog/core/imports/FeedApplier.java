package io.pinlog.core.imports;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import org.jspecify.annotations.Nullable;

/** Applies each of a bucket's feed records once, in sequence. */
final class FeedApplier {
  /** No deployment generation is higher, so no deploy unparks the stream. */
  private static final long QUARANTINE_GENERATION = Long.MAX_VALUE;

  private final Bucket bucket;
  private final BucketState.Builder state;
  private final HistoryTransaction transaction;
  private final BucketTotals totals = new BucketTotals();

  FeedApplier(Bucket bucket) {
    this.bucket = bucket;
    this.state = bucket.getState();
    this.transaction = bucket.getContext().getTransaction();
  }

  static @Nullable FeedRecord findQuarantinedChange(
      HistoryReader reader, ImportNamespace namespace, int bucket, long index) {
    return reader.getMessage(
        Table.IMPORT_QUARANTINE,
        ImportTables.startBucketKey(namespace, bucket).addLong(index).build(),
        FeedRecord.parser());
  }

  void applyBatch(AppendFeedRequest batch) {
    long sequence = batch.getFirstSequence();
    if (sequence < 1 || sequence > state.getLastSequence() + 1) {
      throw bucket.createError(
          ErrorCode.IMPORT_GAP,
          "expected sequence number %d, found %d".formatted(state.getLastSequence() + 1, sequence));
    }
    for (FeedRecord record : batch.getRecordsList()) {
      requireConsistentNumbering(sequence, record);
      if (sequence > state.getLastSequence()) {
        applyRecord(record);
        state
            .setLastSequence(sequence)
            .setLastPosition(record.getPosition())
            .setLastChecksum(record.getChecksum());
      }
      sequence++;
    }
    totals.storeTotals(bucket);
  }

  /** For a bucket that is copied again, and so receives the result of its quarantined changes. */
  void clearQuarantine() {
    for (long index = 0; index < state.getQuarantinedChangeCount(); index++) {
      FeedRecord change =
          findQuarantinedChange(transaction, bucket.getNamespace(), state.getBucket(), index);
      // The change of a deleted stream is erased, with its key.
      if (change != null && !change.getData().isEmpty()) {
        StreamKey stream = bucket.resolveStream(change);
        if (transaction.getStream(stream).getHead().getParking().getGeneration()
            == QUARANTINE_GENERATION) {
          bucket.getContext().unparkStream(stream);
        }
      }
    }
    transaction.deletePrefix(Table.IMPORT_QUARANTINE, bucket.startKey().build());
    state.clearQuarantinedChangeCount();
  }

  /** Sequence numbers and source positions must order the records alike. */
  private void requireConsistentNumbering(long sequence, FeedRecord record) {
    int sequenceOrder = Long.signum(sequence - state.getLastSequence());
    if (sequenceOrder
            != Integer.signum(
                Imports.comparePositions(record.getPosition(), state.getLastPosition()))
        && state.getLastSequence() > 0) {
      throw createNumberingError(sequence, record);
    }
    if (sequenceOrder == 0 && record.getChecksum() != state.getLastChecksum()) {
      throw createNumberingError(sequence, record);
    }
  }

  private PinlogException createNumberingError(long sequence, FeedRecord record) {
    return bucket.createError(
        ErrorCode.IMPORT_GAP,
        "record %d (position %s, checksum %08x) contradicts the stored record %d (position %s, checksum %08x)"
            .formatted(
                sequence,
                Imports.formatPosition(record.getPosition()),
                record.getChecksum(),
                state.getLastSequence(),
                Imports.formatPosition(state.getLastPosition()),
                state.getLastChecksum()));
  }

  private void applyRecord(FeedRecord record) {
    if (record.hasFence()) {
      bucket.applyFenceMarker(record.getFence().getAttempt(), record.getTimeMs());
    } else if (!isRedelivery(record)) {
      applyChange(record);
    }
  }

  private void applyChange(FeedRecord change) {
    if (Imports.isLive(state.getPhase())) {
      quarantineChange(change);
    } else if (state.getLoadedSliceCount() < bucket.getNamespace().getChunkCount()
        || Long.compareUnsigned(change.getTransactionId(), state.getMaxXmax()) < 0) {
      new Slice(bucket, change.getChunk()).applyChange(change);
    } else {
      if (Imports.isSnapshotRow(change.getRequestId()) && state.getAppendedChangeCount() > 0) {
        requireNoEarlierChange(change);
      }
      new RowFingerprints(bucket).applyChange(change);
      bucket.appendChange(change);
      totals.addDeltas(change.getTotalDeltas());
    }
  }

  private boolean isRedelivery(FeedRecord change) {
    return !change.getRequestId().isEmpty()
        && transaction.findRecord(bucket.resolveStream(change), change.getRequestId()) != null;
  }

  /** A connector takes a new snapshot when it has lost its position in the source's log. */
  private void requireNoEarlierChange(FeedRecord row) {
    StreamKey stream = bucket.resolveStream(row);
    long nextPosition = transaction.getStream(stream).getHead().getNextPosition();
    if (nextPosition == 0) {
      return;
    }
    StreamRecord last = transaction.getRecord(stream, nextPosition - 1);
    if (last.getLogIndex() > state.getRetractionLogIndex()
        && !last.getPayload().getType().equals(Imports.RETRACTION_TYPE)
        && !Imports.isSnapshotRow(last.getRequestId())) {
      throw bucket.createError(
          ErrorCode.IMPORT_GAP,
          "stream %s: expected a change at source position %s, found a snapshot row, so changes before it may be missing"
              .formatted(stream, Imports.formatPosition(row.getPosition())));
    }
  }

  private void quarantineChange(FeedRecord change) {
    transaction.putValue(
        Table.IMPORT_QUARANTINE,
        bucket.startKey().addLong(state.getQuarantinedChangeCount()).build(),
        change.toByteString());
    state.setQuarantinedChangeCount(state.getQuarantinedChangeCount() + 1);
    String reason =
        "Import %s: the legacy change at source position %s bypassed the fence and is quarantined"
            .formatted(state.getImportName(), Imports.formatPosition(change.getPosition()));
    bucket.parkStream(
        bucket.resolveStream(change),
        Parking.newBuilder()
            .setReason(reason)
            .setGeneration(QUARANTINE_GENERATION)
            .setTimeMs(change.getTimeMs())
            .build());
  }
}
