package io.pinlog.core.partition;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.SearchValues;
import io.pinlog.api.Splits;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Keeps a stream's row of an index, the row's entry for each field, and the counts of rows and of
 * missing values consistent. Every key has its slot, so a split divides all of them.
 */
final class SearchRows {
  /** Takes the position of a field's number in the counter of all rows. */
  static final int ALL_ROWS = -1;

  /** Takes the position of a field's number in the key of a counter. */
  private static final int COUNTER_KEY = -1;

  private SearchRows() {}

  /** Returns the stream's encoded values; none if it has no row. */
  static List<ByteString> getValues(HistoryReader reader, long indexId, StreamKey stream) {
    IndexRow row =
        reader.getMessage(Table.SEARCH_ROWS, createRowKey(indexId, stream), IndexRow.parser());
    return row == null ? List.of() : row.getValuesList();
  }

  /** Replaces the stream's row, or deletes it if there are no {@code values}. */
  static void putValues(
      HistoryTransaction transaction, long indexId, StreamKey stream, List<ByteString> values) {
    List<ByteString> previous = getValues(transaction, indexId, stream);
    for (int field = 0; field < Math.max(previous.size(), values.size()); field++) {
      if (previous.isEmpty()
          || values.isEmpty()
          || !previous.get(field).equals(values.get(field))) {
        if (!previous.isEmpty()) {
          changeEntry(transaction, indexId, field, previous.get(field), stream, -1);
        }
        if (!values.isEmpty()) {
          changeEntry(transaction, indexId, field, values.get(field), stream, 1);
        }
      }
    }
    if (previous.isEmpty() != values.isEmpty()) {
      changeCount(transaction, indexId, ALL_ROWS, stream, values.isEmpty() ? -1 : 1);
    }
    ByteString key = createRowKey(indexId, stream);
    if (values.isEmpty()) {
      transaction.deleteValue(Table.SEARCH_ROWS, key);
    } else {
      transaction.putValue(
          Table.SEARCH_ROWS,
          key,
          IndexRow.newBuilder().addAllValues(values).build().toByteString());
    }
  }

  /** Deletes the stream's row in every index. */
  static void deleteRows(HistoryTransaction transaction, StreamKey stream) {
    transaction.scanPrefix(
        Table.SEARCH_ROWS,
        stream.toBytes(),
        (key, _) -> {
          putValues(transaction, Keys.decodeLong(key, stream.toBytes().size()), stream, List.of());
          return true;
        });
  }

  /** Counts the rows that lack a value for {@code field}, or {@link #ALL_ROWS}. */
  static long countRows(HistoryReader reader, long indexId, int field) {
    AtomicLong count = new AtomicLong();
    reader.scanPrefix(
        Table.SEARCH_ENTRIES,
        startEntryKey(indexId, COUNTER_KEY).addInt(field).build(),
        (_, value) -> count.addAndGet(Longs.fromByteArray(value.toByteArray())) >= 0);
    return count.get();
  }

  /** An entry's key continues with its value, its stream ID and its slot. */
  static KeyBuilder startEntryKey(long indexId, int field) {
    return new KeyBuilder().addLong(indexId).addInt(field);
  }

  /** Returns the stream of an entry, given its key after {@link #startEntryKey}. */
  static StreamKey parseStream(ByteString keySuffix) {
    return new StreamKey(
        keySuffix
            .substring(SearchValues.measureValue(keySuffix, 0), keySuffix.size() - Short.BYTES - 1)
            .toStringUtf8());
  }

  private static void changeEntry(
      HistoryTransaction transaction,
      long indexId,
      int field,
      ByteString value,
      StreamKey stream,
      int delta) {
    ByteString key =
        startEntryKey(indexId, field)
            .addBytes(value)
            .addString(stream.getStreamId())
            .addSlot(stream.getSlot())
            .build();
    if (delta > 0) {
      transaction.putValue(Table.SEARCH_ENTRIES, key, ByteString.EMPTY);
    } else {
      transaction.deleteValue(Table.SEARCH_ENTRIES, key);
    }
    if (value.equals(SearchValues.MISSING)) {
      changeCount(transaction, indexId, field, stream, delta);
    }
  }

  /** No split divides the slots of one counter. */
  private static void changeCount(
      HistoryTransaction transaction, long indexId, int field, StreamKey stream, int delta) {
    int firstSlot = stream.getSlot() - stream.getSlot() % Splits.MIN_SLOT_COUNT;
    ByteString key = startEntryKey(indexId, COUNTER_KEY).addInt(field).addSlot(firstSlot).build();
    ByteString stored = transaction.getValue(Table.SEARCH_ENTRIES, key);
    long count = (stored == null ? 0 : Longs.fromByteArray(stored.toByteArray())) + delta;
    if (count == 0) {
      transaction.deleteValue(Table.SEARCH_ENTRIES, key);
    } else {
      transaction.putValue(
          Table.SEARCH_ENTRIES, key, ByteString.copyFrom(Longs.toByteArray(count)));
    }
  }

  private static ByteString createRowKey(long indexId, StreamKey stream) {
    return stream.startKey().addLong(indexId).build();
  }
}
