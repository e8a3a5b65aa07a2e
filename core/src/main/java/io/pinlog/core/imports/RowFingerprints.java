package io.pinlog.core.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The multiset of a bucket's current rows, which below feature level 3 is a set. The positions in a
 * change log are not consecutive, so a missing change shows only in the before-image of the next
 * change to its row.
 */
final class RowFingerprints {
  private static final int DELETE_PAGE_SIZE = 1_000;

  private final Bucket bucket;
  private final HistoryTransaction transaction;

  RowFingerprints(Bucket bucket) {
    this.bucket = bucket;
    this.transaction = bucket.getContext().getTransaction();
  }

  void applyChange(FeedRecord change) {
    if (change.hasBeforeFingerprint()) {
      ByteString key = createKey(change.getBeforeFingerprint());
      long rowCount = readRowCount(key);
      if (bucket.getContext().getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL) {
        for (int index = 0;
            rowCount == 0 && index < change.getAlternativeBeforeFingerprintsCount();
            index++) {
          key = createKey(change.getAlternativeBeforeFingerprints(index));
          rowCount = readRowCount(key);
        }
      }
      if (rowCount == 0) {
        throw createGapError(
            change,
            "expected a before-image that the earlier events produce, so a change is missing. If the source logs partial rows, "
                + "make it log full rows (REPLICA IDENTITY FULL) and resynchronize; only where the stream key is part of the primary key is it enough to declare that key in source.primaryKeys and set source.checkBeforeImages to false");
      }
      writeRowCount(key, rowCount - 1);
    }
    if (change.hasAfterFingerprint()) {
      ByteString key = createKey(change.getAfterFingerprint());
      if (Imports.isSnapshotRow(change.getRequestId())
          && transaction.getValue(Table.IMPORT_ROW_FINGERPRINTS, key) != null) {
        throw createGapError(
            change,
            "expected each row in one snapshot only; the changes between two snapshots are missing");
      }
      // Under a deferrable key, two rows can be equal within a transaction.
      writeRowCount(key, readRowCount(key) + 1);
    }
  }

  /** Adds each value of {@code deltas} to the row count of the fingerprint that is its ID. */
  void addDeltas(RowTotals deltas) {
    Map<Long, Long> deltasByFingerprint = new TreeMap<>();
    Imports.addTotals(deltasByFingerprint, deltas);
    deltasByFingerprint.forEach(
        (fingerprint, delta) -> {
          ByteString key = createKey(fingerprint);
          writeRowCount(key, Math.max(0, readRowCount(key) + delta));
        });
  }

  /** Deletes the keys of every generation. Returns the cursor of the next page, if there is one. */
  Optional<ByteString> deletePage(ByteString cursor) {
    bucket.requirePhase(BucketPhase.BUCKET_COMPLETED);
    ByteString prefix = bucket.startKey().build();
    List<ByteString> keys = new ArrayList<>();
    transaction.scanRange(
        Table.IMPORT_ROW_FINGERPRINTS,
        prefix.concat(cursor),
        Keys.getPrefixEnd(prefix),
        (key, _) -> keys.add(key) && keys.size() < DELETE_PAGE_SIZE);
    keys.forEach(key -> transaction.deleteValue(Table.IMPORT_ROW_FINGERPRINTS, key));
    return keys.size() < DELETE_PAGE_SIZE
        ? Optional.empty()
        : Optional.of(keys.getLast().substring(prefix.size()));
  }

  private long readRowCount(ByteString key) {
    ByteString value = transaction.getValue(Table.IMPORT_ROW_FINGERPRINTS, key);
    return value == null ? 0 : new BigInteger(value.toByteArray()).longValue();
  }

  /** The count is big-endian and as short as possible, so 1 is the byte that the set stores. */
  private void writeRowCount(ByteString key, long rowCount) {
    if (rowCount == 0) {
      transaction.deleteValue(Table.IMPORT_ROW_FINGERPRINTS, key);
    } else {
      transaction.putValue(
          Table.IMPORT_ROW_FINGERPRINTS,
          key,
          ByteString.copyFrom(BigInteger.valueOf(rowCount).toByteArray()));
    }
  }

  private ByteString createKey(long fingerprint) {
    return bucket.startKey().addInt(bucket.getState().getGeneration()).addLong(fingerprint).build();
  }

  private PinlogException createGapError(FeedRecord change, String detail) {
    return bucket.createError(
        ErrorCode.IMPORT_GAP,
        "stream %s, source position %s: %s. Found %.300s"
            .formatted(
                bucket.resolveStream(change),
                Imports.formatPosition(change.getPosition()),
                detail,
                change.getData().toStringUtf8()));
  }
}
