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
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * Keeps a stream's row of an index, the row's entry for each field and for its failure, and the
 * counts of rows and of missing values consistent. Every key has its slot, so a split divides all
 * of them.
 */
final class SearchRows {
  /** Takes the position of a field's number in the counter of all rows. */
  static final int ALL_ROWS = -1;

  /** Takes the position of a field's number in the key of a counter. */
  private static final int COUNTER_KEY = -1;

  /**
   * Takes the position of a field's number in the entry of a failure, whose value is its retry
   * time.
   */
  private static final int FAILURE_KEY = -2;

  private SearchRows() {}

  /** Returns a row without values if the stream has none. */
  static IndexRow getRow(HistoryReader reader, long indexId, StreamKey stream) {
    return Objects.requireNonNullElse(
        reader.getMessage(Table.SEARCH_ROWS, createRowKey(indexId, stream), IndexRow.parser()),
        IndexRow.getDefaultInstance());
  }

  /** Replaces the stream's row, or deletes it if {@code row} has no values. */
  static void putRow(HistoryTransaction transaction, long indexId, StreamKey stream, IndexRow row) {
    IndexRow stored = getRow(transaction, indexId, stream);
    List<ByteString> previous = stored.getValuesList();
    List<ByteString> values = row.getValuesList();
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
    if (stored.hasFailure()) {
      ByteString time = encodeTime(stored.getFailure().getRetryTimeMs());
      changeEntry(transaction, indexId, FAILURE_KEY, time, stream, -1);
    }
    if (row.hasFailure()) {
      ByteString time = encodeTime(row.getFailure().getRetryTimeMs());
      changeEntry(transaction, indexId, FAILURE_KEY, time, stream, 1);
    }
    if (previous.isEmpty() != values.isEmpty()) {
      changeCount(transaction, indexId, ALL_ROWS, stream, values.isEmpty() ? -1 : 1);
    }
    ByteString key = createRowKey(indexId, stream);
    if (values.isEmpty()) {
      transaction.deleteValue(Table.SEARCH_ROWS, key);
    } else {
      transaction.putValue(
          Table.SEARCH_ROWS, key, row.toBuilder().clearStreamId().build().toByteString());
    }
  }

  static void deleteRow(HistoryTransaction transaction, long indexId, StreamKey stream) {
    putRow(transaction, indexId, stream, IndexRow.getDefaultInstance());
  }

  /**
   * Visits the streams whose rows have failed and are due by {@code timeMs}, the earliest first.
   */
  static void scanFailures(
      HistoryReader reader, long indexId, long timeMs, Predicate<StreamKey> visitor) {
    ByteString prefix = startEntryKey(indexId, FAILURE_KEY).build();
    ByteString lastTime = encodeTime(timeMs);
    reader.scanPrefix(
        Table.SEARCH_ENTRIES,
        prefix,
        (key, _) -> {
          ByteString suffix = key.substring(prefix.size());
          ByteString time = suffix.substring(0, SearchValues.measureValue(suffix, 0));
          return SearchValues.ORDER.compare(time, lastTime) <= 0
              && visitor.test(parseStream(suffix));
        });
  }

  private static ByteString encodeTime(long timeMs) {
    return SearchValues.encodeNumber(BigDecimal.valueOf(timeMs));
  }

  /** Deletes the stream's row in every index. */
  static void deleteRows(HistoryTransaction transaction, StreamKey stream) {
    transaction.scanPrefix(
        Table.SEARCH_ROWS,
        stream.toBytes(),
        (key, _) -> {
          deleteRow(transaction, Keys.decodeLong(key, stream.toBytes().size()), stream);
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

  /** Returns the key of an entry after {@link #startEntryKey}. */
  static ByteString createKeySuffix(ByteString value, StreamKey stream) {
    return addKeySuffix(new KeyBuilder(), value, stream);
  }

  private static ByteString addKeySuffix(KeyBuilder key, ByteString value, StreamKey stream) {
    return key.addBytes(value).addString(stream.getStreamId()).addSlot(stream.getSlot()).build();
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
    ByteString key = addKeySuffix(startEntryKey(indexId, field), value, stream);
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
