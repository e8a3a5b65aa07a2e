package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.primitives.Longs;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Reads one partition's records for a build, and notes in the build what it can no longer get.
 * Thread-safe; blocks.
 */
final class BuildFeed {
  /** {@code isLast} means that no record follows at present. */
  record Page(List<StreamChange> changes, boolean isLast) {
    /**
     * Returns the record count that gives a smaller page, or 0 if none does. A page of an archive
     * may exceed {@code requestedCount} by a deletion.
     */
    int computeHalfCount(int requestedCount) {
      return Math.min(requestedCount, changes.size()) / 2;
    }
  }

  private final StoreClient store;
  private final WorkerEnvironment environment;

  /** {@code store} must require the slots of the partition. */
  BuildFeed(StoreClient store, WorkerEnvironment environment) {
    this.store = store;
    this.environment = environment;
  }

  /**
   * Reads the records after the cursor of {@code build}, and moves that cursor past them.
   *
   * @param wasAwaited whether the deletions of feature level 3 have waited for this build. Their
   *     notices do not say which records they have removed
   */
  Page readPage(ProjectionBuild.Builder build, int maxRecordCount, BooleanSupplier wasAwaited) {
    boolean isFirstPage = hasReadNothing(build);
    long readTimeMs = environment.getTimeMs();
    ReadChangesResponse page = readSkippingMissedDeletions(build, Long.MAX_VALUE, maxRecordCount);
    List<StreamChange> changes = page.getChangesList();
    if (isFirstPage) {
      // The build has applied no record yet, so a stream that is already deleted is unknown to it.
      build.setOmitsDeletedStreams(page.getCursor().getDeletionIndex() > 0);
      changes = changes.stream().filter(change -> !isDeletion(change)).toList();
    } else if (changes.stream()
        .anyMatch(change -> isDeletion(change) && !isCovered(build, change, wasAwaited))) {
      build.setOmitsDeletedStreams(true);
    }
    build.setCursor(page.getCursor());
    build.setWatermarkTimeMs(
        page.getCaughtUp() ? readTimeMs : computeWatermarkTimeMs(build, page, readTimeMs));
    return new Page(changes, page.getCaughtUp());
  }

  /** Returns whether {@code build} has applied every record that {@code notice} has removed. */
  private static boolean isCovered(
      ProjectionBuild.Builder build, StreamChange notice, BooleanSupplier wasAwaited) {
    Tombstone tombstone = notice.getRecord().getTombstone();
    return tombstone.hasLastLogIndex()
        ? tombstone.getLastLogIndex() <= build.getCursor().getLowIndex()
        : build.getDeployedId() == 0 && wasAwaited.getAsBoolean();
  }

  /** A record gets its time before it commits, and those above the watermark commit no earlier. */
  private static long computeWatermarkTimeMs(
      ProjectionBuild.Builder build, ReadChangesResponse page, long readTimeMs) {
    long watermark = page.getCursor().getLowIndex();
    return page.getChangesList().stream()
        .map(StreamChange::getRecord)
        .filter(record -> record.getLogIndex() <= watermark && record.getTimeMs() <= readTimeMs)
        .mapToLong(StreamRecord::getTimeMs)
        .reduce(build.getWatermarkTimeMs(), Math::max);
  }

  /** Returns 0 if no record waits for {@code build}, and otherwise a bound on the oldest's wait. */
  long readLagMs(ProjectionBuild build) {
    ProjectionBuild.Builder probe = build.toBuilder();
    ReadChangesResponse page = readSkippingMissedDeletions(probe, Long.MAX_VALUE, 1);
    // The first page of a build decides whether the archives have records for it.
    boolean mayNeedArchive = hasReadNothing(build) && page.getCursor().getDeletionIndex() > 0;
    return page.getChangesCount() == 0
            && page.getCaughtUp()
            && !mayNeedArchive
            && !ArchiveFeed.isReading(build)
            && probe.build().equals(build)
        ? 0
        : Math.max(1, environment.getTimeMs() - build.getWatermarkTimeMs());
  }

  /** Returns whether no deletion waits for {@code build}. Notices precede the waiting records. */
  boolean hasAppliedDeletions(ProjectionBuild build) {
    ProjectionBuild.Builder probe = build.toBuilder();
    return hasReadNothing(build)
        || (!ArchiveFeed.isReading(build)
            && readSkippingMissedDeletions(probe, Long.MAX_VALUE, 1).getChangesList().stream()
                .noneMatch(BuildFeed::isDeletion)
            && probe.build().equals(build));
  }

  /** Moves {@code build} past any notices that it has missed, but not past the returned page. */
  ReadChangesResponse readSkippingMissedDeletions(
      ProjectionBuild.Builder build, long maxLogIndex, int maxRecordCount) {
    try {
      return readChanges(build.getStreamType(), build.getCursor(), maxLogIndex, maxRecordCount);
    } catch (PinlogException e) {
      if (!e.getFailure().getReason().equals(RetentionPolicies.DELETIONS_MISSED)) {
        throw e;
      }
    }
    // A new subscription starts after the last notice that has been removed.
    SubscriptionCursor start =
        SubscriptionCursor.newBuilder().setSlots(build.getCursor().getSlots()).build();
    build
        .setHasMissedDeletions(true)
        .getCursorBuilder()
        .setDeletionIndex(
            readChanges(build.getStreamType(), start, 0, 1).getCursor().getDeletionIndex())
        .clearDeletedStreamId();
    return readSkippingMissedDeletions(build, maxLogIndex, maxRecordCount);
  }

  private ReadChangesResponse readChanges(
      String streamType, SubscriptionCursor cursor, long maxLogIndex, int maxRecordCount) {
    return await(
        store.readChanges(
            ReadChangesRequest.newBuilder()
                .setCursor(cursor)
                .setMaxLogIndex(maxLogIndex)
                .addStreamTypes(streamType)
                .setMaxRecordCount(maxRecordCount)
                .build()));
  }

  static boolean isDeletion(StreamChange change) {
    return change.getRecord().getKind() == RecordKind.DELETED;
  }

  static boolean hasReadNothing(ProjectionBuildOrBuilder build) {
    return !build.hasArchiveCursor()
        && build.getCursor().getLowIndex() == 0
        && build.getCursor().getLastKey().isEmpty();
  }

  /** Returns the highest log index of which {@code cursor} may have delivered a record. */
  static long getHighestIndex(SubscriptionCursor cursor) {
    return Longs.max(cursor.getLowIndex(), cursor.getHighIndex(), cursor.getDeletionIndex());
  }
}
