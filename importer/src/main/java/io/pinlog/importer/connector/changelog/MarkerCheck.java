package io.pinlog.importer.connector.changelog;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a fence marker cuts the import over. */
final class MarkerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerCheck.class);
  private static final long POLL_INTERVAL_MS = 2;

  private final List<ImportMapping.Table> tables;
  private final LogFormat format;
  private final FeedTarget target;

  MarkerCheck(List<ImportMapping.Table> tables, LogFormat format, FeedTarget target) {
    this.tables = tables;
    this.format = format;
    this.target = target;
  }

  /** Returns whether an earlier importer has decided, so that the marker must be emitted again. */
  boolean isAccepted(long feedOffset) {
    return target.listBuckets().stream()
        .anyMatch(
            bucket ->
                Imports.isLive(bucket.getPhase())
                    || (bucket.getLastSequence() > 0
                        && bucket.getLastPosition().getOffset() == feedOffset));
  }

  /**
   * Waits for the cutover to reach the marker. Returns false if a later marker supersedes it.
   *
   * @param followingLines starts after the marker
   */
  boolean awaitCutover(long feedOffset, LogReader followingLines, FeedListener listener)
      throws InterruptedException {
    boolean changeFollows = false;
    while (true) {
      long readTimeMs = System.currentTimeMillis();
      LogReader.Entry entry = followingLines.readEntry();
      if (entry != null) {
        if (entry.event() instanceof LogEvent.Marker && format != LogFormat.VERSION_1) {
          return false;
        }
        changeFollows |= entry.event() instanceof LogEvent.Change;
        continue;
      }
      if (!changeFollows) {
        listener.onHeartbeat(readTimeMs);
      }
      if (target.isReadyForMarker(feedOffset)) {
        return true;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  /** Throws unless the marker's totals are those of the applied changes, and records the result. */
  void verifyMarker(LogEvent.Marker marker) {
    boolean verified = !marker.tables().isMissingNode() && compareTotals(marker);
    target.updateProgress(progress -> progress.setMarkerVerified(verified));
  }

  private boolean compareTotals(LogEvent.Marker marker) {
    if (format == LogFormat.VERSION_1) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "cannot compare the fence marker's tables: "
              + LogFormat.UPGRADE_ADVICE
              + ", or remove them from the marker to cut over unverified");
    }
    TableTotals.Comparison comparison =
        TableTotals.compareTotals(tables, marker.tables(), target.readTotals());
    if (!comparison.mismatches().isEmpty()) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "the imported rows do not match the fence marker, so nothing was cut over: "
              + String.join("; ", comparison.mismatches())
              + ". If the marker precedes the source's last change, append a new one and start again. Otherwise a line is missing, or Debezium has omitted a TRUNCATE or a cascaded change, or has replaced NULL with a column's default");
    }
    if (!comparison.uncheckedTables().isEmpty()) {
      LOG.warn(
          "The cutover is not verified: the tables {} have unchecked before-images, or no checksums in the fence marker",
          comparison.uncheckedTables());
    }
    return comparison.uncheckedTables().isEmpty();
  }
}
