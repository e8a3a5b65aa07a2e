package io.pinlog.core.imports;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.LoadSliceRequest;
import io.pinlog.api.v1.SlicePhase;
import io.pinlog.api.v1.SliceState;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Table;
import java.util.Optional;

/**
 * Joins the copy and the feed for one chunk of one bucket, so that every change is either inside a
 * baseline or appended once after it.
 *
 * <ul>
 *   <li>PENDING discards changes, and remembers their highest transaction ID as the floor.
 *   <li>OPEN stages them, while the importer reads a snapshot with an xmin above the floor.
 *   <li>LOADED appends those that the snapshot does not contain.
 * </ul>
 */
final class Slice {
  /** Bounds the work of the entry that publishes the slice. */
  private static final long MAX_STAGED_CHANGE_BYTES = 64 << 20;

  private static final int MAX_PART_COUNT = 256;

  /** Bounds the writes of one command, which every replica holds in memory. */
  private static final int MAX_PUBLISHED_PART_COUNT = 4;

  private final Bucket bucket;
  private final HistoryTransaction transaction;
  private final int chunk;
  private final ByteString key;
  private final SliceState state;

  Slice(Bucket bucket, int chunk) {
    if (chunk < 0 || chunk >= bucket.getNamespace().getChunkCount()) {
      throw bucket.createError(
          ErrorCode.INVALID_ARGUMENT,
          "expected a chunk below %d, found %d"
              .formatted(bucket.getNamespace().getChunkCount(), chunk));
    }
    this.bucket = bucket;
    this.transaction = bucket.getContext().getTransaction();
    this.chunk = chunk;
    this.key = bucket.startKey().addInt(chunk).build();
    this.state =
        requireNonNullElse(
            transaction.getMessage(Table.IMPORT_SLICES, key, SliceState.parser()),
            SliceState.getDefaultInstance());
  }

  SliceState startStaging() {
    if (isLoaded()) {
      return state.toBuilder().setPhase(SlicePhase.SLICE_LOADED).build();
    }
    SliceState.Builder openState = state.toBuilder().setPhase(SlicePhase.SLICE_OPEN);
    saveState(openState);
    return openState.build();
  }

  void applyChange(FeedRecord change) {
    if (state.getPhase() == SlicePhase.SLICE_LOADED) {
      appendUnlessContained(state.getSnapshot(), change);
    } else if (state.getPhase() == SlicePhase.SLICE_OPEN) {
      stageChange(change);
    } else if (change.getTransactionId() > state.getFloor()) {
      saveState(state.toBuilder().setFloor(change.getTransactionId()));
    }
  }

  /**
   * Returns the state if the slice is partly published. Once it has published a part, a slice keeps
   * its own snapshot and ignores the rows of later reads of the chunk.
   */
  Optional<SliceState> loadPart(LoadSliceRequest part) {
    if (isLoaded()) {
      return Optional.empty();
    }
    if (state.getPublishedPartCount() > 0) {
      return publishStagedParts(
          state.toBuilder(), part.getIncremental() ? MAX_PUBLISHED_PART_COUNT : MAX_PART_COUNT);
    }
    if (state.getPhase() != SlicePhase.SLICE_OPEN
        || part.getSnapshot().getXmin() <= state.getFloor()) {
      throw bucket.createError(
          ErrorCode.CONFLICT,
          "chunk %d: expected an open slice and a snapshot xmin above %d, found %s and %d"
              .formatted(chunk, state.getFloor(), state.getPhase(), part.getSnapshot().getXmin()));
    }
    if (part.getPartIndex() < 0 || part.getPartIndex() >= MAX_PART_COUNT) {
      throw bucket.createError(
          ErrorCode.LIMIT_EXCEEDED,
          "chunk %d: expected a part_index below %d, found %d"
              .formatted(chunk, MAX_PART_COUNT, part.getPartIndex()));
    }
    if (!part.getLastPart()) {
      saveState(stagePart(part));
    } else if (part.getPartIndex() < MAX_PUBLISHED_PART_COUNT || !part.getIncremental()) {
      publishBaselines(part);
    } else {
      return startPublication(part);
    }
    return Optional.empty();
  }

  private SliceState.Builder stagePart(LoadSliceRequest part) {
    transaction.putValue(
        Table.IMPORT_STAGED_PARTS, createStagedKey(part.getPartIndex()), part.toByteString());
    SliceState.Builder newState =
        state.toBuilder()
            .setStagedPartCount(Math.max(state.getStagedPartCount(), part.getPartIndex() + 1));
    while (newState.getStagedReadIdsCount() < newState.getStagedPartCount()) {
      newState.addStagedReadIds(0);
    }
    newState.setStagedReadIds(part.getPartIndex(), part.getReadId());
    return newState;
  }

  private Optional<SliceState> startPublication(LoadSliceRequest lastPart) {
    SliceState.Builder newState = stagePart(lastPart).setSnapshot(lastPart.getSnapshot());
    for (int index = 0; index < lastPart.getPartIndex(); index++) {
      if (newState.getStagedReadIds(index) != lastPart.getReadId()) {
        throw createMissingPartError(index, lastPart);
      }
    }
    return publishStagedParts(newState, MAX_PUBLISHED_PART_COUNT);
  }

  private Optional<SliceState> publishStagedParts(SliceState.Builder newState, int maxPartCount) {
    for (int partCount = 0; partCount < maxPartCount; partCount++) {
      int index = newState.getPublishedPartCount();
      LoadSliceRequest part =
          requireNonNull(
              transaction.getMessage(
                  Table.IMPORT_STAGED_PARTS, createStagedKey(index), LoadSliceRequest.parser()));
      appendBaselines(part);
      if (part.getLastPart()) {
        finishPublication(newState.getSnapshot(), newState.getStagedPartCount());
        return Optional.empty();
      }
      newState.setPublishedPartCount(index + 1);
    }
    saveState(newState);
    return Optional.of(newState.build());
  }

  private PinlogException createMissingPartError(int index, LoadSliceRequest lastPart) {
    return bucket.createError(
        ErrorCode.CONFLICT,
        "chunk %d: part %d of read %d is not staged".formatted(chunk, index, lastPart.getReadId()));
  }

  /** The slices of an import that has ended are deleted, so the bucket's count decides first. */
  private boolean isLoaded() {
    return bucket.getState().getLoadedSliceCount() == bucket.getNamespace().getChunkCount()
        || state.getPhase() == SlicePhase.SLICE_LOADED;
  }

  private void stageChange(FeedRecord change) {
    if (state.getStagedChangeBytes() > MAX_STAGED_CHANGE_BYTES) {
      throw bucket.createError(
          ErrorCode.OVERLOADED,
          "chunk %d has %d bytes of staged changes and must be loaded first"
              .formatted(chunk, state.getStagedChangeBytes()));
    }
    transaction.putValue(
        Table.IMPORT_STAGED_CHANGES,
        createStagedKey(state.getStagedChangeCount()),
        change.toByteString());
    saveState(
        state.toBuilder()
            .setStagedChangeCount(state.getStagedChangeCount() + 1)
            .setStagedChangeBytes(state.getStagedChangeBytes() + change.getSerializedSize()));
  }

  private void publishBaselines(LoadSliceRequest lastPart) {
    for (int index = 0; index < lastPart.getPartIndex(); index++) {
      LoadSliceRequest part =
          transaction.getMessage(
              Table.IMPORT_STAGED_PARTS, createStagedKey(index), LoadSliceRequest.parser());
      if (part == null || part.getReadId() != lastPart.getReadId()) {
        throw createMissingPartError(index, lastPart);
      }
      appendBaselines(part);
    }
    appendBaselines(lastPart);
    finishPublication(lastPart.getSnapshot(), state.getStagedPartCount());
  }

  private void finishPublication(TransactionSnapshot snapshot, int stagedPartCount) {
    for (int index = 0; index < stagedPartCount; index++) {
      transaction.deleteValue(Table.IMPORT_STAGED_PARTS, createStagedKey(index));
    }
    for (int index = 0; index < state.getStagedChangeCount(); index++) {
      ByteString stagedKey = createStagedKey(index);
      appendUnlessContained(
          snapshot,
          requireNonNull(
              transaction.getMessage(Table.IMPORT_STAGED_CHANGES, stagedKey, FeedRecord.parser())));
      transaction.deleteValue(Table.IMPORT_STAGED_CHANGES, stagedKey);
    }
    saveState(SliceState.newBuilder().setPhase(SlicePhase.SLICE_LOADED).setSnapshot(snapshot));
    BucketState.Builder bucketState = bucket.getState();
    bucketState
        .setLoadedSliceCount(bucketState.getLoadedSliceCount() + 1)
        .setMaxXmax(Math.max(bucketState.getMaxXmax(), snapshot.getXmax()));
  }

  private void appendBaselines(LoadSliceRequest part) {
    for (Baseline baseline : part.getBaselinesList()) {
      bucket.appendRecord(
          bucket.resolveStream(baseline.getKey()),
          Imports.BASELINE_TYPE,
          baseline.getData(),
          part.getTimeMs(),
          /* requestId= */ "");
      bucket
          .getState()
          .setCopiedRowCount(bucket.getState().getCopiedRowCount() + baseline.getRowCount());
    }
  }

  private void appendUnlessContained(TransactionSnapshot snapshot, FeedRecord change) {
    if (!Imports.containsTransaction(snapshot, change.getTransactionId())) {
      bucket.appendChange(change);
    }
  }

  private void saveState(SliceState.Builder newState) {
    transaction.putValue(Table.IMPORT_SLICES, key, newState.build().toByteString());
  }

  private ByteString createStagedKey(int index) {
    return new KeyBuilder().addBytes(key).addInt(index).build();
  }
}
