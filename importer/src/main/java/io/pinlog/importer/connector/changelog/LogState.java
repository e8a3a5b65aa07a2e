package io.pinlog.importer.connector.changelog;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LoggedTable;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the meaning of a line depends on among the earlier lines. Not thread-safe. */
final class LogState {
  private final LogFile file;
  private final EnvelopeDecoder decoder;
  private final Map<String, LoggedTable> originsByTable;
  private final Consumer<String> warningListener;
  private final Set<LoggedTable> unmappedTables = new HashSet<>();
  private String positionGroup = "";
  private RepeatedChanges repeatedChanges = RepeatedChanges.createForPosition();
  private String gtid = "";
  private @Nullable TransactionChanges transactionChanges;
  private long transactionStartOffset;
  private RecentChanges recentChanges = new RecentChanges();

  LogState(
      LogFile file,
      EnvelopeDecoder decoder,
      Map<String, LoggedTable> originsByTable,
      Consumer<String> warningListener) {
    this.file = file;
    this.decoder = decoder;
    this.originsByTable = new HashMap<>(originsByTable);
    this.warningListener = warningListener;
  }

  /** Returns the source's table for each mapped name that has had a change. */
  Map<String, LoggedTable> getOrigins() {
    return originsByTable;
  }

  /** {@code other} must be at the same line, and may have started at an earlier one. */
  void copyRecentChanges(LogState other) {
    recentChanges = other.recentChanges.createCopy();
  }

  /** Returns the number of earlier changes with the request ID of {@code entry}. */
  int applyEntry(LogReader.Entry entry) {
    try {
      String group = entry.event().positionGroup();
      if (group != null && !group.equals(positionGroup)) {
        repeatedChanges.requireCompleteRedelivery();
        repeatedChanges = RepeatedChanges.createForPosition();
        positionGroup = group;
      }
      String entryGtid = entry.event().gtid();
      if (entryGtid != null && !entryGtid.equals(gtid)) {
        startTransaction(entryGtid, entry.offset());
      }
      if (entry.event() instanceof LogEvent.Change change) {
        requireOneOrigin(change.change().table(), change.origin());
        int occurrence =
            positionGroup.isEmpty() ? 0 : repeatedChanges.countEarlierOccurrences(change);
        if (transactionChanges != null) {
          occurrence =
              transactionChanges.countEarlierOccurrences(entry.offset(), change, occurrence);
          recentChanges.addChange(entry.offset(), transactionStartOffset, change, occurrence);
        }
        return occurrence;
      }
      if (entry.event() instanceof LogEvent.Unmapped unmapped && unmapped.position() != null) {
        recentChanges.addUnmappedChange(entry.offset(), unmapped.gtid(), unmapped.position());
      }
      if (entry.event() instanceof LogEvent.Unmapped unmapped
          && unmappedTables.add(unmapped.origin())) {
        warningListener.accept(
            "Table "
                + TableNames.formatName(unmapped.origin())
                + " is in the change log but not in the configuration, so it is not imported");
      }
      return 0;
    } catch (PinlogException e) {
      throw file.locateError(entry.offset(), e);
    }
  }

  private void startTransaction(String nextGtid, long startOffset) {
    if (transactionChanges != null) {
      transactionChanges.requireCompleteRedelivery();
    }
    gtid = nextGtid;
    transactionStartOffset = startOffset;
    transactionChanges =
        gtid.isEmpty()
            ? null
            : new TransactionChanges(
                (endOffset, visitor) ->
                    LogReader.visitEntries(
                        file,
                        decoder,
                        startOffset,
                        endOffset,
                        entry -> {
                          if (entry.event() instanceof LogEvent.Change change) {
                            visitor.accept(change);
                          }
                        }));
  }

  private void requireOneOrigin(String table, LoggedTable origin) {
    LoggedTable previous = originsByTable.putIfAbsent(table, origin);
    if (previous != null && !TableNames.isSameTable(previous, origin)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "the name %s matches two tables, %s and %s; in tables[].name, qualify it, or quote it to match the letter case"
              .formatted(
                  table, TableNames.describeTable(previous), TableNames.describeTable(origin)));
    }
  }
}
