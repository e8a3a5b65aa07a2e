package io.pinlog.core.imports;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads and restores the import state that outlives an import. A restore ends every import: its
 * source has discarded the changes since the backup, and may still serve the original cluster.
 */
public final class ImportBackup {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** In order of ID. The refused deliveries share the pages of the import state. */
  private static final List<Table> TABLES =
      List.of(
          Table.REFUSED_DELIVERIES,
          Table.REFUSED_DELIVERY_COUNTS,
          ImportTables.BUCKETS,
          ImportTables.QUARANTINE,
          ImportTables.NAMESPACES);

  /** The import tables whose restored values are messages, by ID. */
  public static final Map<Integer, Parser<?>> VALUE_PARSERS =
      Map.of(
          ImportTables.BUCKETS.id(),
          BucketState.parser(),
          ImportTables.QUARANTINE.id(),
          FeedRecord.parser(),
          ImportTables.NAMESPACES.id(),
          ImportNamespace.parser());

  /** The table whose values {@link #restoreEntry} parses. */
  public static final Table PARSED_TABLE = ImportTables.BUCKETS;

  private ImportBackup() {}

  public static BackupResponse readEntries(HistoryReader reader, TableEntry start) {
    return readEntries(reader, TABLES, start);
  }

  /** Reads a page of {@code tables}, which are in order of ID. */
  public static BackupResponse readEntries(
      HistoryReader reader, List<Table> tables, TableEntry start) {
    BackupResponse.Builder page = BackupResponse.newBuilder();
    AtomicLong pageBytes = new AtomicLong();
    for (Table table : tables) {
      if (table.id() >= start.getTableId() && !page.hasNext()) {
        reader.scanRange(
            table,
            table.id() == start.getTableId() ? start.getKey() : ByteString.EMPTY,
            null,
            (key, value) -> {
              TableEntry.Builder entry = TableEntry.newBuilder().setTableId(table.id()).setKey(key);
              if (pageBytes.getAndAdd((long) key.size() + value.size()) >= MAX_PAGE_BYTES) {
                page.setNext(entry);
                return false;
              }
              page.addImportEntries(entry.setValue(value));
              return true;
            });
      }
    }
    return page.build();
  }

  public static void restoreEntry(HistoryTransaction transaction, TableEntry entry) {
    Table table =
        TABLES.stream()
            .filter(candidate -> candidate.id() == entry.getTableId())
            .findAny()
            .orElseThrow(
                () ->
                    new PinlogException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Expected the ID of an import table, found " + entry.getTableId()));
    transaction.putValue(
        table,
        entry.getKey(),
        table.equals(ImportTables.BUCKETS) ? endBucket(entry.getValue()) : entry.getValue());
  }

  /** A settled attempt keeps the fence watchdog from connecting to the source. */
  private static ByteString endBucket(ByteString value) {
    BucketState state = StoredMessages.parseMessage(BucketState.parser(), value);
    boolean live =
        state.getPhase() == BucketPhase.BUCKET_LIVE
            || state.getPhase() == BucketPhase.BUCKET_COMPLETED;
    return state.toBuilder()
        .setPhase(live ? BucketPhase.BUCKET_COMPLETED : BucketPhase.BUCKET_ABANDONED)
        .setSettledAttempt(state.getAttempt())
        .build()
        .toByteString();
  }
}
