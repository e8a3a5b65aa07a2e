package io.pinlog.importer.connector.changelog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.source.RowChange;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Detects a change that would be dropped as a redelivery only because the lines of its GTID are not
 * consecutive, so that {@link TransactionChanges} has restarted its numbering. Not thread-safe.
 */
final class RecentChanges {
  /** The greatest distance in the log between two lines that are compared. */
  static final long WINDOW_BYTES = 16 << 20;

  private record Line(
      long offset, String gtid, LogEvent.BinlogPosition position, long timeMicros) {}

  private sealed interface Key {}

  private record PositionKey(String requestId, LogEvent.BinlogPosition position) implements Key {}

  private record OccurrenceKey(String requestId, int occurrence) implements Key {}

  /** The last change of a transaction that produced a row image, or deleted a row of a stream. */
  private record ResultKey(String gtid, String table, ByteString imageOrStreamKey) implements Key {}

  /** The last change of a transaction that updated or deleted a row image. */
  private record SourceKey(String gtid, String table, ByteString image) implements Key {}

  /** The first change of another transaction after one of {@code gtid}. */
  private record SuccessorKey(String gtid) implements Key {}

  /** In the order of the lines. */
  private final SequencedMap<Key, Line> linesByKey = new LinkedHashMap<>();

  private String previousGtid = "";

  RecentChanges createCopy() {
    RecentChanges copy = new RecentChanges();
    copy.linesByKey.putAll(linesByKey);
    copy.previousGtid = previousGtid;
    return copy;
  }

  /**
   * Throws if {@code change} repeats the identity of an earlier one, and may be no redelivery.
   *
   * @param offset that of the change's line
   * @param startOffset that of the first of the consecutive lines with its GTID
   */
  void addChange(long offset, long startOffset, LogEvent.Change change, int occurrence) {
    Line line =
        new Line(
            offset,
            change.gtid(),
            requireNonNull(change.position()),
            change.processingTimeMicros());
    addLine(line);
    if (linesByKey.putIfAbsent(new PositionKey(change.requestId(), line.position()), line)
        != null) {
      return;
    }
    Line earlier = linesByKey.putLast(new OccurrenceKey(change.requestId(), occurrence), line);
    if (earlier == null) {
      linesByKey.putLast(createResultKey(change, change.change().after()), line);
      if (change.change().before() != null) {
        linesByKey.putLast(createSourceKey(change, change.change().before()), line);
      }
    } else if (earlier.offset() < startOffset && !isFailoverRedelivery(earlier, line, change)) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP,
          "the lines of GTID %s are not consecutive, and the change at source.pos %d equals the one at %d, so it cannot be told from a redelivery after a failover; remove the lines that were delivered twice or, if none was, make the transaction's lines consecutive or remove their source.gtid, and run pinlog import resync if the import has started"
              .formatted(line.gtid(), line.position().offset(), earlier.position().offset()));
    }
  }

  /** A change of a table that is not imported still shows where its transaction lies. */
  void addUnmappedChange(long offset, String gtid, LogEvent.BinlogPosition position) {
    addLine(new Line(offset, gtid, position, 0));
  }

  private void addLine(Line line) {
    while (!linesByKey.isEmpty()
        && linesByKey.firstEntry().getValue().offset() < line.offset() - WINDOW_BYTES) {
      linesByKey.pollFirstEntry();
    }
    if (!previousGtid.equals(line.gtid())) {
      linesByKey.putIfAbsent(new SuccessorKey(previousGtid), line);
      previousGtid = line.gtid();
    }
  }

  private boolean isFailoverRedelivery(Line earlier, Line line, LogEvent.Change change) {
    // A transaction is in one file, and the changes of a row are in order.
    if (!precedesInFile(earlier, line)) {
      return true;
    }
    if (line.timeMicros() != 0
        && !RepeatedChanges.allowsRestart(line.timeMicros() - earlier.timeMicros())) {
      return false;
    }
    // A server writes no transaction within another.
    Line successor = linesByKey.get(new SuccessorKey(line.gtid()));
    if (successor != null
        && precedesInFile(earlier, successor)
        && precedesInFile(successor, line)) {
      return true;
    }
    // The transaction locks the row, so only its own changes can have restored the before-image.
    RowChange row = change.change();
    // A deletion names only its stream, so the inserted row must also have changed.
    return !occursAfter(createResultKey(change, row.before()), earlier)
        || (row.before() == null
            && !occursAfter(createSourceKey(change, requireNonNull(row.after())), earlier));
  }

  private boolean occursAfter(Key key, Line earlier) {
    Line line = linesByKey.get(key);
    return line != null && line.offset() > earlier.offset();
  }

  private static SourceKey createSourceKey(LogEvent.Change change, RowChange.Image image) {
    return new SourceKey(change.gtid(), change.change().table(), image.json());
  }

  /** MariaDB 11.4 and later have no positive offsets within a transaction. */
  private static boolean precedesInFile(Line first, Line second) {
    return first.position().file().equals(second.position().file())
        && Math.max(0, first.position().offset()) < second.position().offset();
  }

  private static ResultKey createResultKey(
      LogEvent.Change change, RowChange.@Nullable Image image) {
    return new ResultKey(
        change.gtid(),
        change.change().table(),
        image == null ? ByteString.copyFromUtf8(change.change().getKey()) : image.json());
  }
}
