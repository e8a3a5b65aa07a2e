package io.pinlog.importer.connector.postgres;

import io.pinlog.api.v1.FeedRecord;
import io.pinlog.importer.source.FeedListener;

/**
 * Forwards the feed, but delays each fence marker until the synchronous standbys have its commit.
 * The WAL sender does not wait for them, so a failover could otherwise reopen a live bucket's
 * fence.
 */
final class ReplicatedFeed implements FeedListener {
  private final Database.Session session;
  private final String flushSql;
  private final FeedListener listener;
  private long committedLsn;
  private long replicatedLsn;

  ReplicatedFeed(Database database, String messagePrefix, long startLsn, FeedListener listener) {
    this.session = database.createSession("synchronous_commit = on");
    this.flushSql =
        "SELECT pg_logical_emit_message(true, %s, 'flush'::text) WHERE current_setting('synchronous_standby_names') <> ''"
            .formatted(Database.quoteLiteral(messagePrefix));
    this.committedLsn = startLsn;
    this.listener = listener;
    // A backend that waits for a standby outlives its client, so an earlier feed's is terminated.
    // This also connects the session, which at the first marker would prolong its fence.
    session.queryTexts(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database() AND usename = session_user AND query = ?",
        flushSql);
  }

  /** Returns the end of the last forwarded transaction, at which a new connection continues. */
  long getCommittedLsn() {
    return committedLsn;
  }

  @Override
  public void onRecord(int bucket, FeedRecord record) throws InterruptedException {
    if (record.hasFence() && record.getPosition().getOffset() > replicatedLsn) {
      // This commit follows the marker's in the WAL, and returns when the standbys have flushed it.
      session.executeScript(flushSql);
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
