package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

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
   * Waits until the cutover approves the marker, and a later read finds that nothing follows it.
   * Returns false if the marker is void, or if a later marker supersedes it.
   *
   * @param followingLines starts after the marker
   * @param state the one at the marker
   * @param isRedelivery tests whether an occurrence of a change is already stored
   * @param verification runs once, before the approval is requested
   * @param partialLineListener learns whether the log ends in an incomplete line
   */
  boolean awaitCutover(
      long feedOffset,
      LogEvent.Marker marker,
      LogReader followingLines,
      LogState state,
      BiPredicate<LogEvent.Change, Integer> isRedelivery,
      Runnable verification,
      Consumer<Boolean> partialLineListener,
      FeedListener listener)
      throws InterruptedException {
    boolean isHeld = false;
    while (true) {
      boolean isApproved = isHeld && listener.requestMarkerApproval(feedOffset);
      long readTimeMs = System.currentTimeMillis();
      LogReader.Entry entry = followingLines.readEntry();
      int occurrence = entry == null ? 0 : state.applyEntry(entry);
      if (entry == null) {
        listener.onHeartbeat(readTimeMs);
        // An incomplete line may become a change.
        boolean isComplete = !followingLines.hasPartialLine();
        partialLineListener.accept(!isComplete);
        if (isComplete && isApproved) {
          return true;
        }
        if (isComplete && !isHeld && target.isReadyForMarker(feedOffset)) {
          if (!target.isValidMarker(feedOffset, marker.cutoverId())) {
            return false;
          }
          verification.run();
          isHeld = true;
        }
        Thread.sleep(POLL_INTERVAL_MS);
      } else if (entry.event() instanceof LogEvent.Marker laterMarker
          && laterMarker.cutoverId().equals(marker.cutoverId())) {
        voidMarker(feedOffset, isHeld);
        return false;
      } else if (entry.event() instanceof LogEvent.Change change) {
        while (!target.hasAppliedBelow(feedOffset)) {
          Thread.sleep(POLL_INTERVAL_MS);
        }
        if (!isRedelivery.test(change, occurrence)) {
          // Once the change is stored, the next session would take it for a redelivery.
          voidMarker(feedOffset, isHeld);
          return false;
        }
      }
    }
  }

  /** A held marker also ends the session, so that its approval cannot apply to a later one. */
  private void voidMarker(long feedOffset, boolean isHeld) {
    target.updateProgress(
        progress ->
            progress.setMinMarkerOffset(Math.max(progress.getMinMarkerOffset(), feedOffset + 1)));
    if (isHeld) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The fence marker is void: a change or another marker follows it");
    }
  }

  /** Throws unless the marker's totals are those of the applied changes, and records the result. */
  void verifyMarker(LogEvent.Marker marker) {
    boolean verified =
        new MarkerComparison(mapping, target.exemptions(), format, marker, target.readTotals())
            .verifyTotals();
    target.updateProgress(progress -> progress.setMarkerVerified(verified));
  }
}
