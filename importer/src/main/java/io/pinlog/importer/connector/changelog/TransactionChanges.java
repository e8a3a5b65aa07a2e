package io.pinlog.importer.connector.changelog;

import static java.util.Objects.requireNonNull;

import io.pinlog.importer.source.RowSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the equal changes among the consecutive events of one GTID, so that each has the same
 * number in the binlog of every server. Positions tell changes apart until the connector fails over
 * to another server, where only their order does.
 */
final class TransactionChanges {
  /** Reads the transaction's changes again. */
  interface Reader {
    void visitChangesBelow(long endOffset, Consumer<LogEvent.Change> visitor);
  }

  private final Reader reader;

  /** Until a request ID recurs, this is the only state, which keeps a bulk update small. */
  private final Set<Long> requestIds = new HashSet<>();

  private boolean hasRecurringRequestId;
  private final RepeatedChanges repeatedChanges = RepeatedChanges.createForTransaction();
  private final Map<Long, Integer> occurrencesByPosition = new HashMap<>();

  /** The bytes from the preceding change to the last change with a request ID. */
  private final Map<Long, Long> distancesByRequestId = new HashMap<>();

  private LogEvent.@Nullable Change previousChange;

  TransactionChanges(Reader reader) {
    this.reader = reader;
  }

  /**
   * Returns the number of earlier changes in the transaction that are equal to {@code change}.
   *
   * @param offset that of the change's line
   * @param positionOccurrence the number of those that also have its position
   */
  int countEarlierOccurrences(long offset, LogEvent.Change change, int positionOccurrence) {
    if (!hasRecurringRequestId) {
      if (requestIds.add(RowSet.computeFingerprint(change.requestId()))) {
        return 0;
      }
      hasRecurringRequestId = true;
      requestIds.clear();
      reader.visitChangesBelow(offset, earlier -> applyChange(earlier, 0));
    }
    return applyChange(change, positionOccurrence);
  }

  void requireCompleteRedelivery() {
    repeatedChanges.requireCompleteRedelivery();
  }

  private int applyChange(LogEvent.Change change, int positionOccurrence) {
    boolean mayFollowFailover = previousChange != null && detectFailover(previousChange, change);
    previousChange = change;
    return occurrencesByPosition.computeIfAbsent(
        RowSet.computeFingerprint(change.formatPositionId() + positionOccurrence),
        _ -> repeatedChanges.countInTransaction(change, mayFollowFailover));
  }

  /** Returns whether the two changes may come from different servers. */
  private boolean detectFailover(LogEvent.Change previous, LogEvent.Change change) {
    LogEvent.BinlogPosition previousPosition = requireNonNull(previous.position());
    LogEvent.BinlogPosition position = requireNonNull(change.position());
    // MariaDB 11.4 and later have no positive offsets within a transaction.
    long distance = Math.max(0, position.offset()) - Math.max(0, previousPosition.offset());
    // A transaction is in one file.
    if (!position.file().equals(previousPosition.file()) || distance < 0) {
      return true;
    }
    // Servers can have equal file names. A distance that recurs shows that the binlog continues.
    Long lastDistance =
        distancesByRequestId.put(RowSet.computeFingerprint(change.requestId()), distance);
    return distance > 0
        && (lastDistance == null || lastDistance != distance)
        && RepeatedChanges.allowsRestart(
            change.processingTimeMicros() - previous.processingTimeMicros());
  }
}
