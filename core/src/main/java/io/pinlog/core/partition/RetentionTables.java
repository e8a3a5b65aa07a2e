package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Encodes the tables of close times, deletion notices and per-type retention state. */
final class RetentionTables {

  private RetentionTables() {}

  /**
   * Returns the key of a close time or a notice. With an empty {@code streamId}, it is the prefix
   * of the keys that have {@code timeOrIndex}.
   */
  static ByteString createKey(String streamType, long timeOrIndex, String streamId) {
    KeyBuilder key = new KeyBuilder().addString(streamType).addLong(timeOrIndex);
    return (streamId.isEmpty() ? key : key.addBytes(new StreamKey(streamId).toBytes())).build();
  }

  static String decodeStreamId(String streamType, ByteString key) {
    return Keys.decodeStreamId(key.substring(streamType.length() + 1 + Long.BYTES));
  }

  static Map<String, StoredRetention> readTypes(HistoryReader reader) {
    Map<String, StoredRetention> types = new TreeMap<>();
    reader.scanPrefix(
        Table.RETENTION,
        ByteString.EMPTY,
        (key, value) -> {
          types.put(
              key.toStringUtf8(), StoredMessages.parseMessage(StoredRetention.parser(), value));
          return true;
        });
    return types;
  }

  static StoredRetention getType(HistoryReader reader, String streamType) {
    return Objects.requireNonNullElse(
        reader.getMessage(
            Table.RETENTION, ByteString.copyFromUtf8(streamType), StoredRetention.parser()),
        StoredRetention.getDefaultInstance());
  }

  static void updateType(
      HistoryTransaction transaction,
      String streamType,
      UnaryOperator<StoredRetention.Builder> update) {
    transaction.putValue(
        Table.RETENTION,
        ByteString.copyFromUtf8(streamType),
        update.apply(getType(transaction, streamType).toBuilder()).build().toByteString());
  }
}
