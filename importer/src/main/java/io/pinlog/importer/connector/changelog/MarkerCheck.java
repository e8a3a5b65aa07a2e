package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides whether a fence marker cuts the import over. */
final class MarkerCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerCheck.class);
  private static final long POLL_INTERVAL_MS = 2;

  private final ImportMapping mapping;
  private final LogFormat format;
  private final FeedTarget target;

  MarkerCheck(ImportMapping mapping, LogFormat format, FeedTarget target) {
    this.mapping = mapping;
    this.format = format;
    this.target = target;
  }

  /** Returns whether the legacy writers may have resumed since the marker at {@code feedOffset}. */
  boolean isVoid(long feedOffset, LogEvent.Marker marker) {
    ImportProgress progress = target.readProgress();
    return progress.getMarkerWithdrawn()
        || feedOffset < progress.getMinMarkerOffset()
        || !marker.cutoverId().equals(progress.getCutoverId());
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
    boolean hasReachedLogEnd = false;
    while (true) {
      long readTimeMs = System.currentTimeMillis();
      LogReader.Entry entry = followingLines.readEntry();
      if (entry == null) {
        listener.onHeartbeat(readTimeMs);
        boolean isReady = target.isReadyForMarker(feedOffset);
        // The first check lets the request for a marker quote its ID. The last one decides.
        if ((isReady || !hasReachedLogEnd) && voidAmbiguousMarker(marker)) {
          return false;
        }
        hasReachedLogEnd = true;
        if (isReady) {
          return !isVoid(feedOffset, marker);
        }
        Thread.sleep(POLL_INTERVAL_MS);
      } else if (entry.event() instanceof LogEvent.Marker laterMarker
          && isSuperseded(marker, laterMarker)
          && format != LogFormat.VERSION_1) {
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

  /**
   * A marker with another ID may be a late one of an earlier cutover. None precedes the cutover
   * that has no ID, so any marker supersedes that one's.
   */
  private static boolean isSuperseded(LogEvent.Marker marker, LogEvent.Marker laterMarker) {
    return marker.cutoverId().isEmpty() || marker.cutoverId().equals(laterMarker.cutoverId());
  }

  /** Gives the cutover an ID, and returns true, if another import may have voided the marker. */
  private boolean voidAmbiguousMarker(LogEvent.Marker marker) {
    if (!marker.cutoverId().isEmpty()) {
      return false;
    }
    Optional<String> otherImport =
        target.findVoidingImport(marker.tables().propertyStream().map(Map.Entry::getKey).toList());
    if (otherImport.isEmpty()) {
      return false;
    }
    LOG.warn(
        "A fence marker without a cutoverId may belong to an ended cutover of import {}. Append a new marker when this import's cutover asks for it",
        otherImport.get());
    target.updateProgress(
        progress -> {
          if (progress.getCutoverId().isEmpty()) {
            progress.setCutoverId(UUID.randomUUID().toString());
          }
        });
    return true;
  }

  private void voidMarker(long feedOffset) {
    target.updateProgress(
        progress ->
            progress.setMinMarkerOffset(Math.max(progress.getMinMarkerOffset(), feedOffset + 1)));
  }

  /** Throws unless the marker's totals are those of the applied changes, and records the result. */
  void verifyMarker(LogEvent.Marker marker) {
    if (marker.ambiguousKey().isTextual()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "expected one spelling of the stream key %.200s, found several that the source treats as equal, so nothing was cut over: they name different streams. Update the rows to one spelling, append a new marker and start again"
              .formatted(marker.ambiguousKey()));
    }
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
        TableTotals.compareTotals(mapping, marker.tables(), target.readTotals());
    if (!comparison.mismatches().isEmpty()) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "the imported rows do not match the fence marker, so nothing was cut over: "
              + String.join("; ", comparison.mismatches())
              + ". If the marker precedes the source's last change, append a new one and start again. Otherwise a line is missing, or Debezium has omitted a TRUNCATE or a cascaded change, or has replaced NULL with a column's default (set the converter's replace.null.with.default to false), or the log has partial row images (see source.checkBeforeImages). A MySQL DOUBLE(M,D) can also differ if D exceeds 22, or until pinlog import resync if the import started below feature level 3");
    }
    if (!comparison.unverifiable().isEmpty() && !target.allowsUnverifiedCutover()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "the fence marker cannot prove that no change is missing, so nothing was cut over: "
              + String.join("; ", comparison.unverifiable())
              + ". Everything else matches. Make sure that the connector has logged the source's last change, set cutover.allowUnverified to true and start again; the marker stays valid");
    }
    List<String> reasons =
        Stream.concat(comparison.unverifiable().stream(), comparison.unchecked().stream()).toList();
    if (!reasons.isEmpty()) {
      LOG.warn("The cutover is not verified: {}", String.join("; ", reasons));
    }
    return reasons.isEmpty();
  }
}
