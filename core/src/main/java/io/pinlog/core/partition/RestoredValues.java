package io.pinlog.core.partition;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.core.history.Table;
import io.pinlog.core.imports.ImportBackup;
import java.util.Map;

/** Refuses a restored value that every replica would take for disk damage when it reads it. */
final class RestoredValues {
  private static final Map<Integer, Parser<?>> PARSERS =
      Map.of(
          Table.TOMBSTONES.id(), Tombstone.parser(),
          Table.REFUSED_DELIVERIES.id(), Delivery.parser(),
          Tables.DELETION_NOTICES.id(), StreamRecord.parser(),
          Tables.RETENTION.id(), StoredRetention.parser());

  private RestoredValues() {}

  static void checkValue(TableEntry entry, int featureLevel) {
    int tableId = entry.getTableId();
    Parser<?> parser = PARSERS.getOrDefault(tableId, ImportBackup.VALUE_PARSERS.get(tableId));
    // Earlier builds reach no result for these two tables, and store the others unchecked.
    boolean checked =
        featureLevel >= FeatureLevels.THIRD_LEVEL
            || tableId == Tables.RETENTION.id()
            || tableId == ImportBackup.PARSED_TABLE.id();
    if (parser != null && checked) {
      try {
        parser.parseFrom(entry.getValue());
      } catch (InvalidProtocolBufferException e) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "Expected a message in table " + tableId + ", found malformed bytes",
            e);
      }
    }
  }
}
