package io.pinlog.importer;

import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.ImportProgressOrBuilder;
import java.util.UUID;

/**
 * Binds a change log's marker to one cutover. A marker can reach the log at any time after its
 * writers have resumed, also one of another import, so only its ID shows that it is current.
 */
final class CutoverIds {
  private CutoverIds() {}

  /** Returns the ID of the markers that are valid now, or an empty one if none is. */
  static String getValidId(ImportProgressOrBuilder progress) {
    if (progress.getPhase() == ImportPhase.IMPORT_PHASE_CUTTING_OVER) {
      return progress.getCutoverId();
    }
    // After any action but the first request for a cutover, the writers may have resumed.
    return progress.getActionsCount() == 0 ? progress.getFirstCutoverId() : "";
  }

  /** Must precede a request for a cutover, in the same write. */
  static void assignId(ImportProgress.Builder progress) {
    String validId = getValidId(progress);
    if (validId.isEmpty()) {
      replaceId(progress);
      // The running session may hold a marker that it accepted under the previous ID.
      ImporterEpochs.renewEpoch(progress);
    } else {
      progress.setCutoverId(validId);
    }
  }

  /** Voids all markers if some are void by their offsets, which an edit of the log has shifted. */
  static void discardMarkerOffset(ImportProgress.Builder progress) {
    if (progress.getMinMarkerOffset() > 0) {
      replaceId(progress.clearMinMarkerOffset());
    }
  }

  private static void replaceId(ImportProgress.Builder progress) {
    progress.setCutoverId(UUID.randomUUID().toString()).clearFirstCutoverId();
  }
}
