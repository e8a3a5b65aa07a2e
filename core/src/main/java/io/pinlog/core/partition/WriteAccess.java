package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ImportFence;
import io.pinlog.api.v1.Ownership;
import io.pinlog.core.history.StreamKey;
import java.util.List;

/**
 * Who may append to one stream.
 *
 * @param minimumEpoch the epoch of {@code ownership} if that exceeds the slot range's; otherwise 0
 * @param fences the import buckets that contain the stream
 */
record WriteAccess(Ownership ownership, long minimumEpoch, List<ImportFence> fences) {
  boolean isImporting() {
    return !fences.isEmpty() && fences.stream().anyMatch(ImportFence::getImporting);
  }

  /**
   * Returns the ownership against which a worker may confirm its cached state. That is none while
   * an import owns the stream, because a rollback below feature level 5 keeps the epoch.
   */
  Ownership getConfirmableOwnership() {
    return isImporting() ? Ownership.getDefaultInstance() : ownership;
  }

  void checkCutOver(StreamKey stream) {
    if (isImporting()) {
      throw createRefusal(
          ErrorCode.NOT_CUT_OVER,
          "Stream %s: expected a bucket that is cut over, found one that an import owns",
          stream);
    }
  }

  /** Epoch 0 means that there is no owner, so nobody holds it. */
  boolean isCurrentEpoch(long epoch) {
    return epoch != 0 && epoch == ownership.getEpoch();
  }

  Failure createStaleEpochFailure(StreamKey stream, long epoch) {
    String expected =
        ownership.getEpoch() == 0
            ? "the epoch of a handoff (there has been none)"
            : "epoch " + ownership.getEpoch() + " (owner " + ownership.getOwner() + ")";
    return Failures.createFailure(
        ErrorCode.STALE_EPOCH,
        "Stream " + stream + ": expected " + expected + ", found epoch " + epoch);
  }
}
