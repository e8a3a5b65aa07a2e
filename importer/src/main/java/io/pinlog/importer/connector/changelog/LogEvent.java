package io.pinlog.importer.connector.changelog;

import io.pinlog.importer.source.RowChange;

/** The meaning of one line of a change log. */
sealed interface LogEvent {
  /**
   * A row change.
   *
   * @param transactionKey equal for the changes of one source transaction; empty if unknown
   * @param requestId equal for a change and its redelivery
   */
  record Change(
      RowChange change, long transactionId, String transactionKey, long timeMs, String requestId)
      implements LogEvent {}

  /** The fence marker: the source accepts no more writes. */
  record Marker(long timeMs) implements LogEvent {}

  /**
   * An empty line, a tombstone, a heartbeat, transaction metadata, or an unmapped table's event.
   */
  record Ignored() implements LogEvent {}
}
