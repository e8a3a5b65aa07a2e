package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.FeedRecord;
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
      if (fromBinlog) {
        JsonNode values = before.omitColumns(format.listExcludedColumns(change.table()));
        for (JsonNode queried : BinlogValues.listQueriedRows(values)) {
          record.addAlternativeBeforeFingerprints(
              RowSet.computeNormalFingerprint(change.table(), queried));
        }
      }
    }
    if (after != null) {
      record.setAfterFingerprint(computeFingerprint(change.table(), after, fromBinlog));
    }
    TableTotals totals = new TableTotals(change.table(), format, fromBinlog);
    totals.addChange(change.operation(), before, after);
    boolean replacesRow = before != null || change.operation() == RowChange.Operation.UPDATE;
    if (replacesRow && !record.hasBeforeFingerprint()) {
      totals.addDelta(TableTotals.UNCHECKED_CHANGE_COUNT, 1);
    }
    if (!hasPosition && change.operation() != RowChange.Operation.READ) {
      totals.addDelta(TableTotals.POSITIONLESS_CHANGE_COUNT, 1);
    }
    return record.setTotalDeltas(totals.getDeltas()).build();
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
    return row.mayHaveFilledKey() || !row.isKeyedByPrimaryKey();
  }

  private long computeFingerprint(String table, LoggedRow row, boolean fromBinlog) {
    JsonNode values = row.omitColumns(format.listExcludedColumns(table));
    return fromBinlog
        ? RowSet.computeNormalFingerprint(table, values)
        : RowSet.computeFingerprint(table, values);
  }
}
