package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A row in the source with an LSN and a transaction ID, which is raised durably before the cluster
 * stores a checkpoint or a chunk.
 *
 * <p>A server that is restored from a disk snapshot keeps its system identifier, timeline and slot,
 * and soon reuses the lost LSNs and transaction IDs. Its mark stays low, because only an importer
 * that has passed {@link #requireHistory} raises it. Thread-safe.
 */
final class HighWaterMark {
  /** The checksum of a checkpoint that the mark covers. Release 0.1.0 has no mark, and stores 0. */
  static final int COVERED_CHECKSUM = 1;

  private static final long UNCHECKED = -1;

  private record Position(long lsn, long transactionId) {}

  private final String schema;
  private final AtomicLong observedLsn = new AtomicLong(UNCHECKED);

  HighWaterMark(String schema) {
    this.schema = schema;
  }

  /** Throws unless the server has everything that {@code progress} and {@code buckets} reflect. */
  void requireHistory(
      Database.Session session, ImportProgress progress, List<BucketState> buckets) {
    Position mark =
        queryPosition(session, "SELECT lsn, transaction_id FROM " + schema + ".high_water_mark");
    Position head =
        queryPosition(
            session,
            "SELECT pg_current_wal_lsn() - '0/0', pg_snapshot_xmax(pg_current_snapshot())::text::bigint");
    Position limit = progress.getCheckpointChecksum() == COVERED_CHECKSUM ? mark : head;
    requireLsn(progress.getCheckpoint(), limit.lsn());
    for (BucketState bucket : buckets) {
      // The spool compares a record above the checkpoint with the feed, which delivers it again.
      requireLsn(bucket.getLastPosition().getOffset(), head.lsn());
      if (bucket.getMaxXmax() > limit.transactionId()) {
        throw createGapError("transaction ID " + bucket.getMaxXmax(), limit.transactionId());
      }
    }
    observedLsn.set(mark.lsn());
  }

  /**
   * Makes durable all that {@code session} has read since it connected, and raises the mark if the
   * history was checked.
   *
   * <p>A commit flushes the WAL, but only if its transaction wrote to it (RecordTransactionCommit
   * in xact.c).
   */
  void persistHistory(Database.Session session) {
    long expectedLsn = observedLsn.get();
    if (expectedLsn == UNCHECKED) {
      session.queryTexts("SELECT pg_logical_emit_message(true, ?, 'flush'::text)", schema);
      return;
    }
    String sql =
        """
        WITH raised AS (
          UPDATE %1$s.high_water_mark
          SET lsn = greatest(lsn, pg_current_wal_lsn() - '0/0'),
            transaction_id = greatest(transaction_id, pg_current_xact_id()::text::bigint)
          WHERE lsn >= ? RETURNING lsn)
        SELECT coalesce((TABLE raised), lsn) FROM %1$s.high_water_mark
        """
            .formatted(schema);
    long lsn = session.queryLong(sql, expectedLsn);
    requireLsn(expectedLsn, lsn);
    observedLsn.accumulateAndGet(lsn, Math::max);
  }

  private static Position queryPosition(Database.Session session, String sql) {
    return session.queryRows(sql, row -> new Position(row.getLong(1), row.getLong(2))).getFirst();
  }

  private static void requireLsn(long expectedLsn, long actualLsn) {
    if (actualLsn < expectedLsn) {
      throw createGapError(
          "LSN " + LogSequenceNumber.valueOf(expectedLsn).asString(),
          LogSequenceNumber.valueOf(actualLsn).asString());
    }
  }

  private static PinlogException createGapError(String expected, Object actual) {
    return new PinlogException(
        ErrorCode.IMPORT_GAP,
        "PostgreSQL was restored to an earlier state: expected its history to reach %s, found %s. To start over, run pinlog import resync"
            .formatted(expected, actual));
  }
}
