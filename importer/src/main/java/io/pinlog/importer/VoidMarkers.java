package io.pinlog.importer;

import io.pinlog.api.v1.ChangeLogEnd;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.ImportProgressOrBuilder;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.LogOffsets;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** Records which markers of a change log are void, because the legacy writers may have resumed. */
final class VoidMarkers {
  private VoidMarkers() {}

  static boolean hasVoidMarkers(ImportProgressOrBuilder progress) {
    return progress.getMarkerWithdrawn() || progress.getMinMarkerOffset() > 0;
  }

  /** Returns whether the legacy writers may have resumed after a marker without an ID. */
  static boolean hasEndedCutover(ImportProgressOrBuilder progress) {
    return !progress.getCutoverId().isEmpty()
        || progress.getPhase() == ImportPhase.IMPORT_PHASE_ABANDONED
        || (progress.getPhase() == ImportPhase.IMPORT_PHASE_IMPORTING
            && progress.getActionsList().stream()
                .anyMatch(action -> !action.getAction().equals("resync")));
  }

  /** Asks the importer to void the log's markers. Only an importer is sure to have the log. */
  static void withdrawMarkers(ImportProgress.Builder progress, ChangeSource source) {
    if (source.getFence() instanceof Fence.Manual fence) {
      progress.setMarkerWithdrawn(true).clearWithdrawalLogEnd();
      fence.findLogEnd().ifPresent(progress::setWithdrawalLogEnd);
    }
  }

  /**
   * Must precede a request for a cutover, in the same write. The marker of an ended cutover can
   * reach the log at any time, so each later cutover accepts only a marker with its own ID. The
   * first needs none, which lets a log have its marker before the import starts, unless {@code
   * hasForeignMarker} reports that the log may have another import's void marker.
   */
  static void assignCutoverId(
      ImportProgress.Builder progress, ChangeSource source, BooleanSupplier hasForeignMarker) {
    if (source.getFence() instanceof Fence.Manual
        && progress.getPhase() != ImportPhase.IMPORT_PHASE_CUTTING_OVER
        && (hasEndedCutover(progress) || hasForeignMarker.getAsBoolean())) {
      progress.setCutoverId(UUID.randomUUID().toString());
      // The running session may hold a marker that it accepted under the previous ID.
      ImporterEpochs.renewEpoch(progress);
    }
  }

  /** Voids the markers that preceded the withdrawal if that is known, and otherwise all. */
  static void raiseMinMarkerOffset(ImportProgress.Builder progress, ChangeSource source) {
    if (source.getFence() instanceof Fence.Manual fence && progress.getMarkerWithdrawn()) {
      ChangeLogEnd end = progress.getWithdrawalLogEnd();
      long fileOffset =
          progress.hasWithdrawalLogEnd() && fence.containsLogEnd(end)
              ? end.getFileOffset()
              : source.emitHeartbeat();
      progress
          .setMinMarkerOffset(LogOffsets.getPassStart(progress.getCheckpoint()) + fileOffset)
          .clearMarkerWithdrawn()
          .clearWithdrawalLogEnd();
    }
  }
}
