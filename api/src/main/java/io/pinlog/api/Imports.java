package io.pinlog.api;

import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SourcePosition;
import io.pinlog.api.v1.TransactionSnapshot;
import java.util.Map;

/** The rules of a legacy import on which the importer and the partitions must agree. */
public final class Imports {
  public static final String BASELINE_TYPE = "LegacyBaseline";
  public static final String CHANGE_TYPE = "LegacyChange";
  public static final String RETRACTION_TYPE = "LegacyRetraction";
  public static final int PAYLOAD_SCHEMA_VERSION = 1;

  /** Exceeds the limit of an event, because a change holds two images of its row. */
  public static final int MAX_PAYLOAD_BYTES = Protocol.MAX_APPEND_BYTES;

  /** Marks a feed record that carries an existing row, which must precede its stream's changes. */
  public static final String SNAPSHOT_ROW_REQUEST_ID_PREFIX =
      Tasks.RESERVED_REQUEST_ID_PREFIX + "row:";

  private Imports() {}

  /** Adds each value of {@code totals} to the entry of its ID in {@code sumsById}. */
  public static void addTotals(Map<Long, Long> sumsById, RowTotals totals) {
    for (int index = 0; index < Math.min(totals.getIdsCount(), totals.getValuesCount()); index++) {
      sumsById.merge(totals.getIds(index), totals.getValues(index), Long::sum);
    }
  }

  public static int computeBucket(int bucketCount, int slot) {
    return slot / (Slots.COUNT / bucketCount);
  }

  /** {@code key} is the stream ID without the namespace's prefix. */
  public static int computeBucket(ImportNamespace namespace, String key) {
    return computeBucket(
        namespace.getBucketCount(), Slots.computeSlot(namespace.getStreamPrefix() + key));
  }

  public static SlotRange computeSlots(int bucketCount, int bucket) {
    int slotCount = Slots.COUNT / bucketCount;
    return Slots.createRange(bucket * slotCount, (bucket + 1) * slotCount);
  }

  /** Returns the lowest bucket count at which no bucket crosses a boundary of the partition. */
  public static int computeMinBucketCount(SlotRange partitionSlots) {
    return Slots.COUNT / Integer.lowestOneBit(partitionSlots.getStart() | partitionSlots.getEnd());
  }

  public static boolean isSnapshotRow(String requestId) {
    return requestId.startsWith(SNAPSHOT_ROW_REQUEST_ID_PREFIX);
  }

  public static String formatPosition(SourcePosition position) {
    return position.getOffset() + ":" + position.getOrdinal();
  }

  public static boolean containsTransaction(TransactionSnapshot snapshot, long transactionId) {
    return transactionId < snapshot.getXmin()
        || (transactionId < snapshot.getXmax()
            && !snapshot.getInProgressList().contains(transactionId));
  }

  public static int comparePositions(SourcePosition left, SourcePosition right) {
    int order = Long.compare(left.getOffset(), right.getOffset());
    return order != 0 ? order : Long.compare(left.getOrdinal(), right.getOrdinal());
  }

  /** Returns whether workflows own the streams of a bucket in {@code phase}. */
  public static boolean isLive(BucketPhase phase) {
    return phase == BucketPhase.BUCKET_LIVE || phase == BucketPhase.BUCKET_COMPLETED;
  }

  /** Returns whether the bucket's last cutover attempt may still need an abort or a reopen. */
  public static boolean hasUnresolvedAttempt(BucketState bucket) {
    return bucket.getSettledAttempt() < bucket.getAttempt();
  }

  public static boolean hasEnded(ImportProgress progress) {
    return progress.getPhase() == ImportPhase.IMPORT_PHASE_COMPLETED
        || progress.getPhase() == ImportPhase.IMPORT_PHASE_ABANDONED;
  }

  /** A failure can quote a row, and the streams of an abandoned import can be deleted. */
  public static ImportProgress.Builder clearFailuresIfAbandoned(ImportProgress.Builder progress) {
    if (progress.getPhase() == ImportPhase.IMPORT_PHASE_ABANDONED) {
      progress.clearFailure();
      if (progress.hasVerification()) {
        progress.getVerificationBuilder().clearMappingFailure();
      }
    }
    return progress;
  }
}
