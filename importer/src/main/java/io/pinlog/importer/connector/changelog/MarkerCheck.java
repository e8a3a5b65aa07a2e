package io.pinlog.importer.connector.changelog;

import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import java.util.function.Predicate;

/** Decides whether a fence marker cuts the import over. */
final class MarkerCheck {

  private static final long POLL_INTERVAL_MS = 2;

  private final ImportMapping mapping;
  private final LogFormat format;
  private final FeedTarget target;

  MarkerCheck(ImportMapping mapping, LogFormat format, FeedTarget target) {
    this.mapping = mapping;
    this.format = format;
    this.target = target;
  }

  /**
   * Waits for the cutover to reach the marker. Returns false if the marker is void, or if a later
   * marker supersedes it.
   *
   * @param followingLines starts after the marker
   * @param isRedelivery tests whether a change is already stored
   */
  boolean awaitCutover(
      long feedOffset,
      LogEvent.Marker marker,
      LogReader followingLines,
      Predicate<LogEvent.Change> isRedelivery,
      FeedListener listener)
      throws InterruptedException {

    while (true) {
      long readTimeMs = System.currentTimeMillis();
      LogReader.Entry entry = followingLines.readEntry();
      if (entry == null) {
        listener.onHeartbeat(readTimeMs);
        if (target.isReadyForMarker(feedOffset)) {
          return target.isValidMarker(feedOffset, marker.cutoverId());
        }
        Thread.sleep(POLL_INTERVAL_MS);
      } else if (entry.event() instanceof LogEvent.Marker laterMarker
          && laterMarker.cutoverId().equals(marker.cutoverId())) {
        voidMarker(feedOffset);
        return false;
      } else if (entry.event() instanceof LogEvent.Change change) {
        while (!target.hasAppliedBelow(feedOffset)) {
          Thread.sleep(POLL_INTERVAL_MS);
        }
        if (!isRedelivery.test(change)) {
          // Once the change is stored, the next session would take it for a redelivery.
          voidMarker(feedOffset);
          return false;
        }
      }
    }
  }

  private void voidMarker(long feedOffset) {
    target.updateProgress(
        progress ->
            progress.setMinMarkerOffset(Math.max(progress.getMinMarkerOffset(), feedOffset + 1)));
  }

  /** Throws unless the marker's totals are those of the applied changes, and records the result. */
  void verifyMarker(LogEvent.Marker marker) {
    boolean verified =
        new MarkerComparison(mapping, target.exemptions(), format, marker, target.readTotals())
            .verifyTotals();
    target.updateProgress(progress -> progress.setMarkerVerified(verified));
  }
}
