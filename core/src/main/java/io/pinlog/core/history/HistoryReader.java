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

  /** Returns the stream's state. Its next position is 0 if it has no records. */
  StoredStream getStream(StreamKey stream);

  /** Visits the streams that have records, from and to the given {@link StreamKey#toBytes} keys. */
  boolean scanStreams(
      ByteString startKey, @Nullable ByteString endKey, Predicate<StoredStream> visitor);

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

  /** Returns the record at {@code position}, which must be below the stream's next position. */
  StreamRecord getRecord(StreamKey stream, long position);

  boolean scanRecords(StreamKey stream, long fromPosition, Predicate<StreamRecord> visitor);

  @Nullable StreamRecord findRecord(StreamKey stream, String requestId);
}
