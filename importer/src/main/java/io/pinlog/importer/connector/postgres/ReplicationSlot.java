package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.importer.source.FeedListener;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * The import's logical replication slot. It is never recreated, because that would hide a gap.
 *
 * <p>A consumer that matches synchronous_standby_names counts as a synchronous standby once it
 * reports a flush LSN (SyncRepGetCandidateStandbys in syncrep.c). Such an importer therefore
 * reports none, and instead interrupts the feed periodically to advance the slot with SQL.
 */
final class ReplicationSlot {
  private static final long MIN_ADVANCE_BYTES = 256 << 20;

  /** The minimum interval between advances, as a multiple of the duration of the last one. */
  private static final int ADVANCE_INTERVAL_FACTOR = 20;

  private record SlotState(long confirmedLsn, String walStatus) {}

  private final Database database;
  private final Database.Session session;
  private final String name;
  private volatile long acknowledgedLsn;
  private volatile boolean reportsFlushLsn;

  ReplicationSlot(Database database, Database.Session session, String name) {
    this.database = database;
    this.session = session;
    this.name = name;
  }

  String formatCreateSql() {
    return "SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput');";
  }

  boolean isPresent() {
    return findState().isPresent();
  }

  /** Waits for the running write transactions, and returns the LSN at which the feed starts. */
  long createIfAbsent() {
    if (findState().isEmpty()) {
      session.executeScript(formatCreateSql());
    }
    return findState()
        .map(SlotState::confirmedLsn)
        .filter(lsn -> lsn > 0)
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "Another process is still creating replication slot " + name));
  }

  /** Promotion and point-in-time recovery start a new timeline. */
  String readServerIdentity() {
    try (Database.Session replication = database.createReplicationSession(List.of())) {
      return readServerIdentity(replication);
    }
  }

  private static String readServerIdentity(Database.Session replication) {
    return replication
        .queryRows(
            "IDENTIFY_SYSTEM",
            row ->
                "system %s, timeline %s, database %s"
                    .formatted(row.getString(1), row.getString(2), row.getString(4)))
        .getFirst();
  }

  /** A promotion changes a server's timeline, but not its system identifier. */
  static boolean isSameSystem(String firstIdentity, String secondIdentity) {
    return firstIdentity.regionMatches(0, secondIdentity, 0, secondIdentity.indexOf(',') + 1);
  }

  void requireSameServer(ImportDefinition definition, String identity) {
    if (!identity.equals(definition.getSource().getIdentity())) {
      throw createGapError(
          "expected the server with %s, found %s"
              .formatted(definition.getSource().getIdentity(), identity));
    }
  }

  void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException {
    long startLsn = checkpoint;
    while (!listener.isFinished()) {
      try (Database.Session replication =
          database.createReplicationSession(
              ValueFormats.listSessionSettings(definition.getSource()))) {
        startLsn = streamTransactions(replication, definition, startLsn, listener);
      }
    }
  }

  /** Reads the setting after {@code lsn} was written, so that no waiting commit is released. */
  void acknowledgeLsn(long lsn) {
    if (reportsFlushLsn && isStandbyCandidate()) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "synchronous_standby_names now matches the importer, so the feed must reconnect");
    }
    acknowledgedLsn = lsn;
  }

  /**
   * Returns the LSN at which to continue, when {@code feed} is finished, or when the slot must be
   * released to advance it.
   */
  private long streamTransactions(
      Database.Session replication, ImportDefinition definition, long startLsn, FeedListener feed)
      throws InterruptedException {
    requireSameServer(definition, readServerIdentity(replication));
    requireRetained(startLsn);
    session.executeScript(formatTerminateSql());
    reportsFlushLsn = !isStandbyCandidate();
    long startNanos = System.nanoTime();
    if (!reportsFlushLsn) {
      advanceSlot();
    }
    long nextAdvanceNanos = startNanos + ADVANCE_INTERVAL_FACTOR * (System.nanoTime() - startNanos);
    PGReplicationStream stream =
        replication.callConnection(connection -> startStream(connection, startLsn));
    // Only this check is conclusive: until now, another consumer could advance the slot.
    long confirmedLsn = requireRetained(startLsn);
    PgoutputDecoder decoder =
        new PgoutputDecoder(
            definition,
            name,
            session.queryLong("SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"),
            feed);
    while (!feed.isFinished()) {
      if (reportsFlushLsn) {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(acknowledgedLsn));
      } else if (!decoder.isInTransaction()
          && acknowledgedLsn - confirmedLsn >= MIN_ADVANCE_BYTES
          && System.nanoTime() - nextAdvanceNanos > 0) {
        break;
      }
      ByteBuffer message = replication.awaitResponse(stream::read);
      if (message == null) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE, "PostgreSQL ended the feed of replication slot " + name);
      }
      decoder.decodeMessage(message);
    }
    return Math.max(startLsn, decoder.getCommittedLsn());
  }

  /** A match inside a longer standby name only selects the slower way to advance the slot. */
  private boolean isStandbyCandidate() {
    String sql =
        """
        SELECT count(*) FROM lower(current_setting('synchronous_standby_names')) standby_names
        WHERE strpos(standby_names, '*') > 0
          OR strpos(standby_names, lower(current_setting('application_name'))) > 0
        """;
    return session.queryLong(sql) > 0;
  }

  /** Has its own session, because the server reads all the WAL that the slot passes. */
  private void advanceSlot() {
    try (Database.Session advance = database.createSession()) {
      advance.queryTexts(
          "SELECT pg_replication_slot_advance(slot_name, lsn) FROM pg_replication_slots, CAST(? AS pg_lsn) lsn WHERE slot_name = ? AND confirmed_flush_lsn < lsn",
          LogSequenceNumber.valueOf(acknowledgedLsn).asString(),
          name);
    }
  }

  long getRetainedBytes() {
    return session.queryLong(
        "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0) FROM pg_replication_slots WHERE slot_name = ?",
        name);
  }

  /** Returns statements that drop the slot, if it exists. */
  String formatDropSql() {
    return formatTerminateSql()
        + "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%s' AND database = current_database();"
            .formatted(name);
  }

  private PGReplicationStream startStream(Connection connection, long checkpoint)
      throws SQLException {
    return connection
        .unwrap(PGConnection.class)
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(name)
        .withStartPosition(LogSequenceNumber.valueOf(checkpoint))
        .withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", name)
        .withSlotOption("messages", true)
        .withStatusInterval(1, TimeUnit.SECONDS)
        // The driver would otherwise acknowledge transactions that are not yet stored.
        .withAutomaticFlush(false)
        .start();
  }

  /** A paused importer still holds the slot. A role that the login sets cannot end its sessions. */
  private String formatTerminateSql() {
    String terminate =
        "PERFORM pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = '%s' AND database = current_database() AND active;"
            .formatted(name);
    return "DO $$ BEGIN %1$s EXCEPTION WHEN insufficient_privilege THEN SET LOCAL ROLE NONE; %1$s SET LOCAL role TO DEFAULT; END $$;"
        .formatted(terminate);
  }

  /**
   * Returns confirmed_flush_lsn, at which PostgreSQL silently starts if a lower LSN is requested.
   */
  private long requireRetained(long checkpoint) {
    SlotState state = findState().orElseThrow(() -> createGapError("the slot does not exist"));
    if (state.walStatus().equals("lost")) {
      throw createGapError(
          "its wal_status is lost, because it exceeded max_slot_wal_keep_size or idle_replication_slot_timeout");
    }
    if (state.confirmedLsn() > checkpoint) {
      throw createGapError(
          "expected a confirmed_flush_lsn of at most %s, found %s"
              .formatted(
                  LogSequenceNumber.valueOf(checkpoint).asString(),
                  LogSequenceNumber.valueOf(state.confirmedLsn()).asString()));
    }
    return state.confirmedLsn();
  }

  private Optional<SlotState> findState() {
    return session
        .queryRows(
            "SELECT confirmed_flush_lsn - '0/0', coalesce(wal_status, '') FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
            row -> new SlotState(row.getLong(1), row.getString(2)),
            name)
        .stream()
        .findFirst();
  }

  private PinlogException createGapError(String detail) {
    return new PinlogException(
        ErrorCode.IMPORT_GAP,
        "Replication slot "
            + name
            + " cannot supply every change: "
            + detail
            + ". To start over, run pinlog import resync");
  }
}
