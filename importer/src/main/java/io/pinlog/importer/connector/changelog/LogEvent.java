package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.LoggedTable;
import io.pinlog.importer.source.RowChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The meaning of one line of a change log. */
sealed interface LogEvent {
  /**
   * Returns a value that is equal for the events whose log positions may coincide. It is empty if
   * the event shares its position with no change, and null if the line has no position.
   */
  default @Nullable String positionGroup() {
    return null;
  }

  /**
   * Returns the GTID that identifies the event's transaction in request IDs. It is empty if there
   * is none, and null if the line may lie within any transaction.
   */
  default @Nullable String gtid() {
    return null;
  }

  /** The location of a row in the binlog of one server. */
  record BinlogPosition(String file, long offset, long rowIndex) {}

  /**
   * A row change.
   *
   * @param parts one per affected stream
   * @param transactionKey equal for the changes of one source transaction; empty if unknown
   * @param processingTimeMicros when the connector produced the event; 0 if unknown
   * @param requestId equal for a change and its redelivery
   * @param position null unless {@code requestId} has the GTID instead of it
   */
  record Change(
      RowChange change,
      List<StreamChange> parts,
      LoggedTable origin,
      long transactionId,
      String transactionKey,
      long timeMs,
      long processingTimeMicros,
      String requestId,
      String positionGroup,
      String gtid,
      @Nullable BinlogPosition position)
      implements LogEvent {
    /** Returns a value that is equal for a change and its redelivery by the same server. */
    String formatPositionId() {
      return position == null ? requestId : requestId + position;
    }
  }

  /** {@code checks} holds the fingerprints and totals by which a missing line is detected. */
  record StreamChange(RowChange change, FeedRecord checks) {}

  /**
   * The fence marker: the source accepts no more writes.
   *
   * @param cutoverId empty if the marker names no cutover
   * @param tables the source's row counts and checksums, or a missing node
   * @param ambiguousKey text if the source has equal stream keys in different spellings
   */
  record Marker(long timeMs, String cutoverId, JsonNode tables, JsonNode ambiguousKey)
      implements LogEvent {}

  /** A row change in a table that is not imported. */
  record Unmapped(
      LoggedTable origin, String positionGroup, String gtid, @Nullable BinlogPosition position)
      implements LogEvent {}

  /** An empty line, a tombstone, a heartbeat, a schema change or transaction metadata. */
  record Ignored(@Nullable String positionGroup, @Nullable String gtid) implements LogEvent {}
}
