package io.pinlog.importer.connector.changelog;

import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.importer.source.BinlogValues;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.RowSet;
import org.jspecify.annotations.Nullable;

/** Computes the fingerprints and totals of a change, by which a missing line is detected. */
final class GapChecks {
  private final LogFormat format;
  private final boolean checksBeforeImages;

  GapChecks(LogFormat format, boolean checksBeforeImages) {
    this.format = format;
    this.checksBeforeImages = checksBeforeImages;
  }

  /** {@code change} affects one stream, and {@code before} and {@code after} are its images. */
  FeedRecord computeChecks(
      RowChange change,
      @Nullable LoggedRow before,
      @Nullable LoggedRow after,
      boolean fromBinlog,
      boolean hasPosition) {
    FeedRecord.Builder record = FeedRecord.newBuilder();
    if (before != null && needsCheck(before, change.operation())) {
      record.setBeforeFingerprint(computeFingerprint(change.table(), before, fromBinlog));
    }
    if (after != null) {
      record.setAfterFingerprint(computeFingerprint(change.table(), after, fromBinlog));
    }
    if (format != LogFormat.VERSION_1) {
      boolean replacesRow = before != null || change.operation() == RowChange.Operation.UPDATE;
      RowTotals.Builder deltas =
          TableTotals.computeDeltas(
              change,
              before,
              after,
              replacesRow && !record.hasBeforeFingerprint(),
              FloatEncoding.listEncodings(format, fromBinlog));
      if (format != LogFormat.VERSION_2) {
        TableTotals.addValueCounts(deltas, change.table(), before, after);
        if (!hasPosition && change.operation() != RowChange.Operation.READ) {
          TableTotals.addPositionlessChange(deltas, change.table());
        }
      }
      record.setTotalDeltas(deltas);
    }
    return record.build();
  }

  /**
   * An image that holds only the stream key says nothing about the earlier changes. A delete whose
   * stream key may not have been logged is always checked, so that it reaches no other stream.
   */
  private boolean needsCheck(LoggedRow before, RowChange.Operation operation) {
    return !before.hasOnlyKey()
        && (checksBeforeImages
            || (operation == RowChange.Operation.DELETE && hasUncertainKey(before)));
  }

  private boolean hasUncertainKey(LoggedRow row) {
    return row.mayHaveFilledKey() || (format != LogFormat.VERSION_1 && !row.isKeyedByPrimaryKey());
  }

  private long computeFingerprint(String table, LoggedRow row, boolean fromBinlog) {
    if (!fromBinlog || format == LogFormat.VERSION_1) {
      return RowSet.computeFingerprint(table, row.values());
    }
    return RowSet.computeFingerprint(
        table,
        BinlogValues.normalizeRow(
            format == LogFormat.VERSION_2
                ? row.values()
                : BinlogValues.roundScaledDoubles(row.values())));
  }
}
