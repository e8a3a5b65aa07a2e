package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.core.StoredFeatureLevel;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.Table;
import io.pinlog.core.imports.ImportBackup;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Reads and restores the entries of the tables that a backup copies. */
final class TableBackup {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private TableBackup() {}

  /** Refuses a command whose backup would be incomplete. */
  static void checkCommand(HistoryReader reader, int clientFeatureLevel) {
    int level = Math.max(FeatureLevels.THIRD_LEVEL, StoredFeatureLevel.readLevel(reader));
    if (clientFeatureLevel < level) {
      throw createRefusal(
          ErrorCode.UNKNOWN_VERSION,
          "Expected `pinlog backup create` of release %s or later, found an older one, whose backup would be incomplete",
          FeatureLevels.getFirstRelease(level));
    }
  }

  /** Reads a page of {@code tables}, which are in order of ID. */
  static BackupResponse readEntries(HistoryReader reader, List<Table> tables, TableEntry start) {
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

  static void restoreEntry(CommandContext context, TableEntry entry) {
    Table table = Table.findTable(entry.getTableId());
    if (table == null || !table.isRestoredAt(context.featureLevel)) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Expected the ID of a table that backups copy, found %d",
          entry.getTableId());
    }
    checkValue(table, entry.getValue());
    context.transaction.putValue(
        table,
        entry.getKey(),
        table == Table.IMPORT_BUCKETS
            ? ImportBackup.endBucket(entry.getValue())
            : entry.getValue());
    if (table == Table.RETENTION) {
      // The backup may hold notices that were trimmed while it ran.
      RetentionTables.updateType(
          context.transaction,
          entry.getKey().toStringUtf8(),
          StoredRetention.Builder::clearFirstNoticeIndex);
    }
  }

  /** Refuses a value that every replica would take for disk damage when it reads it. */
  private static void checkValue(Table table, ByteString value) {
    Parser<?> parser = table.getValueParser();
    try {
      if (parser != null) {
        parser.parseFrom(value);
      }
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a message in table " + table.id() + ", found malformed bytes",
          e);
    }
  }
}
