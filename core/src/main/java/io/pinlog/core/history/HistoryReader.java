package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads that views and transactions share. Keys are ordered as unsigned bytes. A scan stops
 * when its visitor returns false, and returns whether it reached the end of its range. A visitor
 * may write to the transaction, but the running scan does not see those writes.
 */
public interface HistoryReader {
  /**
   * Returns the slots that the state covers, which are all slots until a split. Scans omit the keys
   * of other slots, and the result of any other read of such a key is undefined.
   */
  SlotRange getSlots();

  @Nullable ByteString getValue(Table table, ByteString key);

  /** Visits the keys from {@code startKey} to {@code endKey} (exclusive; null: no limit). */
  boolean scanRange(
      Table table,
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor);

  default boolean scanPrefix(
      Table table, ByteString prefix, BiPredicate<ByteString, ByteString> visitor) {
    return scanRange(table, prefix, Keys.getPrefixEnd(prefix), visitor);
  }

  default <T> @Nullable T getMessage(Table table, ByteString key, Parser<T> parser) {
    ByteString value = getValue(table, key);
    return value == null ? null : StoredMessages.parseMessage(parser, value);
  }

  /** Returns what {@link HistoryTransaction#putStreamState} stored last, if anything. */
  @Nullable ByteString getStreamState(StreamKey stream);

  /** Returns what {@link HistoryTransaction#deleteStream} stored, or null if it was not called. */
  default @Nullable ByteString getTombstone(StreamKey stream) {
    return getValue(Table.TOMBSTONES, Tombstones.createKey(stream));
  }

  /** Visits the {@link StreamKey#toBytes} keys and the states of the streams in a key range. */
  boolean scanStreamStates(
      ByteString startKey,
      @Nullable ByteString endKey,
      BiPredicate<ByteString, ByteString> visitor);

  /** Returns the stream's state. Its next position is 0 if it has no records. */
  default StoredStream getStream(StreamKey stream) {
    return StreamStates.decodeState(stream.getStreamId(), getStreamState(stream));
  }

  /** Visits the streams that have records, from and to the given {@link StreamKey#toBytes} keys. */
  default boolean scanStreams(
      ByteString startKey, @Nullable ByteString endKey, Predicate<StoredStream> visitor) {
    return scanStreamStates(
        startKey,
        endKey,
        (key, state) -> {
          StoredStream stream = StreamStates.decodeState(Keys.decodeStreamId(key), state);
          return stream.getHead().getNextPosition() == 0 || visitor.test(stream);
        });
  }

  /** Returns whether a stream in {@code slots} whose ID starts with the prefix has records. */
  default boolean containsStreams(SlotRange slots, String streamIdPrefix) {
    for (int slot = slots.getStart(); slot < slots.getEnd(); slot++) {
      ByteString prefix =
          new KeyBuilder().addSlot(slot).addBytes(ByteString.copyFromUtf8(streamIdPrefix)).build();
      if (!scanStreams(prefix, Keys.getPrefixEnd(prefix), stream -> false)) {
        return true;
      }
    }
    return false;
  }

  /** Visits serialized {@link StreamRecord} messages. They stay valid after the scan. */
  boolean scanRecordBytes(StreamKey stream, long fromPosition, Predicate<ByteString> visitor);

  /** Returns the position of the record with the UTF-8 {@code requestId}, or -1. */
  long findPosition(StreamKey stream, ByteString requestId);

  /** Returns the record at {@code position}, which must be below the stream's next position. */
  ByteString getRecordBytes(StreamKey stream, long position);

  default StreamRecord getRecord(StreamKey stream, long position) {
    return StoredMessages.parseMessage(StreamRecord.parser(), getRecordBytes(stream, position));
  }

  default boolean scanRecords(
      StreamKey stream, long fromPosition, Predicate<StreamRecord> visitor) {
    return scanRecordBytes(
        stream,
        fromPosition,
        record -> visitor.test(StoredMessages.parseMessage(StreamRecord.parser(), record)));
  }

  default @Nullable StreamRecord findRecord(StreamKey stream, String requestId) {
    long position = findPosition(stream, ByteString.copyFromUtf8(requestId));
    return position < 0 ? null : getRecord(stream, position);
  }
}
