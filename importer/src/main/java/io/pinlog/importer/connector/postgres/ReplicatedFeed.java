package io.pinlog.importer.connector.postgres;

import io.pinlog.api.v1.FeedRecord;
import io.pinlog.importer.source.FeedListener;

/**
 * Forwards the feed, but delays each fence marker until the synchronous standbys have its commit.
 * The WAL sender does not wait for them, so a failover could otherwise reopen a live bucket's
 * fence.
 */
final class ReplicatedFeed implements FeedListener {
  private final StandbyFlush flush;
  private final FeedListener listener;
  private long committedLsn;
  private long replicatedLsn;

  ReplicatedFeed(Database database, String messagePrefix, long startLsn, FeedListener listener) {
    this.flush =
        new StandbyFlush(database.createSession("synchronous_commit = on"), messagePrefix, "flush");
    this.committedLsn = startLsn;
    this.listener = listener;
  }

  /** Returns the end of the last forwarded transaction, at which a new connection continues. */
  long getCommittedLsn() {
    return committedLsn;
  }

  @Override
  public void onRecord(int bucket, FeedRecord record) throws InterruptedException {
    if (record.hasFence() && record.getPosition().getOffset() > replicatedLsn) {
      flush.awaitStandbys();
      replicatedLsn = record.getPosition().getOffset();
    }
    listener.onRecord(bucket, record);
  }

  @Override
  public void onCommit(long endOffset) {
    listener.onCommit(endOffset);
    committedLsn = endOffset;
  }

  @Override
  public void onHeartbeat(long timeMs) {
    listener.onHeartbeat(timeMs);
  }

  @Override
  public boolean isFinished() {
    return listener.isFinished();
  }
}
