package io.pinlog.importer.connector.postgres;

/** Waits, without holding a lock, until the synchronous standbys have every earlier commit. */
final class StandbyFlush {
  private static final String CAN_READ_ACTIVITY_SQL =
      "SELECT has_table_privilege('pg_stat_activity', 'SELECT')::int";

  private final Database.Session session;
  private final String flushSql;

  /**
   * {@code session} must commit synchronously. Flushes with the same {@code label} replace each
   * other.
   */
  StandbyFlush(Database.Session session, String messagePrefix, String label) {
    this.session = session;
    this.flushSql =
        "SELECT pg_logical_emit_message(true, %s, %s::text) WHERE current_setting('synchronous_standby_names') <> ''"
            .formatted(Database.quoteLiteral(messagePrefix), Database.quoteLiteral(label));
    // A backend that waits for a standby outlives its client, so an earlier flush's is terminated.
    // This also connects the session, which at the first marker would prolong its fence.
    if (session.queryLong(CAN_READ_ACTIVITY_SQL) == 1) {
      session.queryTexts(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database() AND usename = session_user AND query = ?",
          flushSql);
    }
  }

  /** A commit whose wait is cancelled succeeds with a warning. */
  void awaitStandbys() {
    boolean cancelled;
    do {
      cancelled = session.executeAndDetectCancellation(flushSql);
    } while (cancelled);
  }
}
