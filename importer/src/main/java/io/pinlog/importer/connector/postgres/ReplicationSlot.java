package io.pinlog.importer.connector.postgres;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.importer.source.FeedListener;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** The import's logical replication slot. It is never recreated, because that would hide a gap. */
final class ReplicationSlot {
  private record SlotState(long confirmedLsn, String walStatus) {}

  private final Database database;
  private final Database.Session session;
  private final String name;
  private volatile long acknowledgedLsn;

  ReplicationSlot(Database database, Database.Session session, String name) {
    this.database = database;
    this.session = session;
    this.name = name;
  }

  String formatCreateSql() {
    return "SELECT pg_create_logical_replication_slot('" + name + "', 'pgoutput');";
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

  /** A promoted or restored server has a new timeline. */
  String readServerIdentity() {
    try (Database.Session replication = database.createReplicationSession()) {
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

  void requireSameServer(ImportDefinition definition, String identity) {
    if (!identity.equals(definition.getSource().getIdentity())) {
      throw createGapError(
          "expected the server with %s, found %s"
              .formatted(definition.getSource().getIdentity(), identity));
    }
  }

  void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException {
    try (Database.Session replication = database.createReplicationSession()) {
      requireSameServer(definition, readServerIdentity(replication));
      requireRetained(checkpoint);
      terminateSender();
      PGReplicationStream stream = startStream(replication, checkpoint);
      // Only this check is conclusive: until now, another consumer could advance the slot.
      requireRetained(checkpoint);
      PgoutputDecoder decoder =
          new PgoutputDecoder(
              definition,
              name,
              session.queryLong("SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"),
              listener);
      while (!listener.isFinished()) {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(acknowledgedLsn));
        ByteBuffer message = stream.read();
        if (message == null) {
          throw new PinlogException(
              ErrorCode.UNAVAILABLE, "PostgreSQL ended the feed of replication slot " + name);
        }
        decoder.decodeMessage(message);
      }
    } catch (SQLException e) {
      throw database.translateError(e);
    }
  }

  void acknowledgeLsn(long lsn) {
    acknowledgedLsn = lsn;
  }

  long getRetainedBytes() {
    return session.queryLong(
        "SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0) FROM pg_replication_slots WHERE slot_name = ?",
        name);
  }

  void dropIfPresent() {
    terminateSender();
    session.queryTexts(
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()",
        name);
  }

  private PGReplicationStream startStream(Database.Session replication, long checkpoint)
      throws SQLException {
    return replication
        .getConnection()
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

  /** A paused importer still holds the slot. */
  private void terminateSender() {
    session.queryTexts(
        "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots WHERE slot_name = ? AND database = current_database() AND active",
        name);
  }

  /** PostgreSQL silently starts at confirmed_flush_lsn if that is above the requested LSN. */
  private void requireRetained(long checkpoint) {
    SlotState state = findState().orElseThrow(() -> createGapError("the slot does not exist"));
    if (state.walStatus().equals("lost")) {
      throw createGapError("its wal_status is lost, because it exceeded max_slot_wal_keep_size");
    }
    if (state.confirmedLsn() > checkpoint) {
      throw createGapError(
          "expected a confirmed_flush_lsn of at most %s, found %s"
              .formatted(
                  LogSequenceNumber.valueOf(checkpoint).asString(),
                  LogSequenceNumber.valueOf(state.confirmedLsn()).asString()));
    }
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
