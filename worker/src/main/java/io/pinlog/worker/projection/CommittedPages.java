package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.link.CommitFeeds;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a build that has caught up the records that this worker has just committed. The store
 * computes the cursor, and a checksum of what a scan would return, so a page is used only if it
 * lacks nothing: no imported record, no deletion and no append whose commit was not reported. The
 * records have no epoch and no log index. Confined to the runner's loop, except {@link #close}.
 */
final class CommittedPages implements AutoCloseable {
  private final StoreClient store;
  private final String streamType;
  private final CommitFeeds.Feed feed;

  /** A scan has reached the end of the log since the last page that lacked something. */
  private boolean isAtEnd;

  CommittedPages(StoreClient store, String streamType, CommitFeeds.Feed feed) {
    this.store = store;
    this.streamType = streamType;
    this.feed = feed;
  }

  /** Like {@link BuildFeed#readPage}, but returns null if the records must be scanned. */
  BuildFeed.@Nullable Page findPage(
      ProjectionBuild.Builder build, int maxRecordCount, long timeMs) {
    SubscriptionCursor cursor = build.getCursor();
    List<CommitFeeds.Commit> commits = feed.listCommits(cursor.getLowIndex(), maxRecordCount);
    if (!isAtEnd
        || commits.isEmpty()
        || !cursor.getLastKey().isEmpty()
        || !build.getStreamType().equals(streamType)) {
      return null;
    }
    List<StreamChange> changes = new ArrayList<>();
    long checksum = 0;
    long watermarkTimeMs = build.getWatermarkTimeMs();
    for (CommitFeeds.Commit commit : commits) {
      String streamId = commit.append().getStreamId();
      for (StreamRecord record : commit.append().getRecordsList()) {
        changes.add(StreamChange.newBuilder().setStreamId(streamId).setRecord(record).build());
        checksum += ProjectionBuilds.hashChange(streamId);
        // A record gets its time before it commits, and later ones commit no earlier.
        watermarkTimeMs = Math.max(watermarkTimeMs, Math.min(record.getTimeMs(), timeMs));
      }
    }
    long lastIndex = commits.getLast().logIndex();
    ReadChangesResponse stored = readChecksum(cursor, lastIndex);
    isAtEnd =
        stored.getChecksum() == checksum
            && stored.getChangesCount() == 0
            && stored.getCursor().getLowIndex() == lastIndex;
    if (!isAtEnd) {
      return null;
    }
    build.setCursor(stored.getCursor()).setWatermarkTimeMs(watermarkTimeMs);
    return new BuildFeed.Page(changes, /* isLast= */ !feed.dropCommits(lastIndex));
  }

  /** Must follow each page that was scanned. */
  void noteScan(BuildFeed.Page page) {
    isAtEnd = page.isLast();
  }

  private ReadChangesResponse readChecksum(SubscriptionCursor cursor, long maxLogIndex) {
    try {
      return await(
          store.readChanges(
              ReadChangesRequest.newBuilder()
                  .setCursor(cursor)
                  .setMaxLogIndex(maxLogIndex)
                  .addStreamTypes(streamType)
                  .setChecksumOnly(true)
                  .build()));
    } catch (PinlogException e) {
      // The scan handles or reports the cause.
      return ReadChangesResponse.getDefaultInstance();
    }
  }

  @Override
  public void close() {
    feed.close();
  }
}
