package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** The immutable state at one commit. One thread at a time may use it. */
public interface HistoryView extends HistoryReader, AutoCloseable {
  long getAppliedIndex();

  /**
   * Offers the records after {@code cursor} to {@code visitor}, each stream's in order, and returns
   * the cursor after the last accepted one. Stops at the applied index, when the visitor returns
   * false (that record is offered again by the next scan), or after a bounded amount of work.
   *
   * @param lastLogIndex the applied index, in the numbering of the records
   * @param streamFilter selects stream IDs
   */
  SubscriptionCursor scanChangeBytes(
      SubscriptionCursor cursor,
      long lastLogIndex,
      Predicate<String> streamFilter,
      BiPredicate<String, ByteString> visitor);

  default SubscriptionCursor scanChanges(
      SubscriptionCursor cursor,
      long lastLogIndex,
      Predicate<String> streamFilter,
      Predicate<StreamChange> visitor) {
    return scanChangeBytes(
        cursor,
        lastLogIndex,
        streamFilter,
        (streamId, record) ->
            visitor.test(
                StreamChange.newBuilder()
                    .setStreamId(streamId)
                    .setRecord(StoredMessages.parseMessage(StreamRecord.parser(), record))
                    .build()));
  }

  /**
   * Reads the files under the view, past the store's caches, and throws {@code
   * CorruptDataException} at a checksum mismatch.
   *
   * @param throttle is told the size of each read; it may block, or throw to cancel
   */
  void verifyFiles(LongConsumer throttle);

  /** Returns a hash of the content, which is equal on all correct replicas at one applied index. */
  ByteString computeHash(LongConsumer throttle);

  /**
   * Verifies and hashes the part of the state that belongs to {@code slots}. The parts of any
   * division of the slots together cover the state. The hash of all slots is that of {@link
   * #computeHash}.
   */
  default ByteString scrubSlots(SlotRange slots, LongConsumer throttle) {
    verifyFiles(throttle);
    return computeHash(throttle);
  }

  @Override
  void close();
}
