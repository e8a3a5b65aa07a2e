package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.KeyValueReader;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.replica.CorruptDataException;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decodes streams, records and tables from a key-value source. */
abstract class KeyValueHistoryReader implements HistoryReader {
  final KeyValueReader source;

  private final SlotRange slots;

  KeyValueHistoryReader(KeyValueReader source, SlotRange slots) {
    this.source = source;
    this.slots = slots;
  }

  @Override
  public SlotRange getSlots() {
    return slots;
  }

  @Override
  public @Nullable ByteString getValue(Table table, ByteString key) {
    return readValue(KeyLayout.createKey(table.id(), key));
  }

  @Override
  public boolean scanRange(
      Table table,
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    return scanTable(table.id(), startKey, endKey, visitor);
  }

  @Override
  public @Nullable ByteString getStreamState(StreamKey stream) {
    return readValue(KeyLayout.createKey(KeyLayout.STREAMS, stream.toBytes()));
  }

  @Override
  public boolean scanStreamStates(
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    return scanTable(KeyLayout.STREAMS, startKey, endKey, visitor);
  }

  @Override
  public ByteString getRecordBytes(StreamKey stream, long position) {
    ByteString value = readValue(KeyLayout.createRecordKey(stream, position));
    if (value == null) {
      throw new CorruptDataException(
          "Stream %s: expected a record at position %d, found none".formatted(stream, position));
    }
    return value;
  }

  @Override
  public boolean scanRecordBytes(
      StreamKey stream, long fromPosition, Predicate<ByteString> visitor) {
    return scanTable(
        KeyLayout.RECORDS,
        stream.startKey().addLong(fromPosition).build(),
        Keys.getPrefixEnd(stream.toBytes()),
        (key, value) -> visitor.test(value));
  }

  @Override
  public long findPosition(StreamKey stream, ByteString requestId) {
    ByteString position = readValue(KeyLayout.createRequestIdKey(stream, requestId.toStringUtf8()));
    return position == null ? -1 : Keys.decodeLong(position, 0);
  }

  final boolean scanTable(
      int tableId,
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor) {
    byte[] start = KeyLayout.createKey(tableId, startKey);
    byte[] end = KeyLayout.createEndKey(tableId, endKey);
    return Arrays.compareUnsigned(start, end) >= 0
        || source.scanRange(
            start,
            end,
            (key, value) ->
                !KeyLayout.containsKey(slots, key)
                    || visitor.test(
                        KeyLayout.removeTableId(key), UnsafeByteOperations.unsafeWrap(value)));
  }

  private @Nullable ByteString readValue(byte[] key) {
    byte[] value = source.getValue(key);
    return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
  }
}
