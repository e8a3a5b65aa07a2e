package io.pinlog.worker.projection;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.client.StoreClient;
import java.util.List;

/**
 * Tells whether the cursors in a database belong to one partition's history. A cluster that is
 * restored from disk snapshots keeps its ID, and uses its log indexes again. Blocks.
 */
final class HistoryCheck {
  private final StoreClient clusterStore;
  private final BuildFeed feed;
  private final SlotRange slots;

  /** Keeps the retries after an error from scanning a window again. */
  private boolean hasMatched;

  /** After a split the last applied record may be in the other half, so the store has all slots. */
  HistoryCheck(StoreClient clusterStore, BuildFeed feed, SlotRange slots) {
    this.clusterStore = clusterStore;
    this.feed = feed;
    this.slots = slots;
  }

  /**
   * Returns false if the tables may include records that this cluster lacks, or have passed records
   * that it has.
   *
   * @param confirmedIndex the cluster is known to have the builds' history up to this log index
   */
  boolean matchesBuilds(List<ProjectionBuild> builds, long appliedIndex, long confirmedIndex) {
    hasMatched =
        builds.stream().allMatch(build -> matchesBuild(build, appliedIndex, confirmedIndex));
    return hasMatched;
  }

  private boolean matchesBuild(ProjectionBuild stored, long appliedIndex, long confirmedIndex) {
    long highestIndex = BuildFeed.getHighestIndex(stored.getCursor());
    // The partition has these slots now, so a narrower cursor is from a split after the backup.
    if (highestIndex > appliedIndex || !Slots.containsRange(stored.getCursor().getSlots(), slots)) {
      return false;
    }
    ProjectionBuild.Builder build = stored.toBuilder();
    build.getCursorBuilder().setSlots(slots);
    try {
      feed.readSkippingMissedDeletions(build, highestIndex, 1);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT) {
        throw e;
      }
      // The cursor is ahead of the backup from which the cluster was restored.
      return false;
    }
    return AppliedHistories.matchesCluster(clusterStore, slots, build.build(), confirmedIndex)
        && (hasMatched
            || !AppliedHistories.hasPassedUnappliedRecord(
                clusterStore, slots, build.build(), confirmedIndex));
  }
}
