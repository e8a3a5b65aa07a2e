package io.pinlog.core.partition;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.Replies;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;

/**
 * Indexes the records that decide deferred replies: the first reply to each signal, and each close
 * or reset. The earliest of them after the signal is final.
 */
final class DeferredReplies {
  private static final int REPLY_KEY = 0;
  private static final int END_KEY = 1;

  private DeferredReplies() {}

  /** Indexes a {@code SEND_REPLY} of the record at {@code position}, if it is a deferred one. */
  static void addReply(
      HistoryTransaction transaction, StreamKey stream, long position, Decision reply) {
    Long signalPosition = Longs.tryParse(reply.getName());
    if (signalPosition != null) {
      ByteString key = startKey(stream, REPLY_KEY).addLong(signalPosition).build();
      if (transaction.getValue(Table.REPLIES, key) == null) {
        transaction.putValue(Table.REPLIES, key, encodePosition(position));
      }
    }
  }

  /** Abandons the replies that are still pending after the record at {@code position}. */
  static void addEnd(HistoryTransaction transaction, StreamKey stream, long position) {
    transaction.putValue(
        Table.REPLIES,
        startKey(stream, END_KEY).addLong(position).build(),
        encodePosition(position));
  }

  static AwaitResponse findReply(
      HistoryReader reader,
      StreamKey stream,
      long signalPosition,
      LongFunction<StreamRecord> recordReader) {
    AwaitResponse own = Replies.describeOwnReply(recordReader.apply(signalPosition));
    if (own.getReplyStatus() != ReplyStatus.REPLY_PENDING) {
      return own;
    }
    AtomicLong endPosition = new AtomicLong(Long.MAX_VALUE);
    reader.scanRange(
        Table.REPLIES,
        startKey(stream, END_KEY).addLong(signalPosition).build(),
        Keys.getPrefixEnd(stream.toBytes()),
        (_, value) -> {
          endPosition.set(decodePosition(value));
          return false;
        });
    ByteString reply =
        reader.getValue(Table.REPLIES, startKey(stream, REPLY_KEY).addLong(signalPosition).build());
    if (reply != null && decodePosition(reply) <= endPosition.get()) {
      return Replies.describeEnd(
          Replies.findDeferredReply(recordReader.apply(decodePosition(reply)), signalPosition));
    }
    return endPosition.get() == Long.MAX_VALUE ? own : Replies.describeEnd(null);
  }

  private static KeyBuilder startKey(StreamKey stream, int keyKind) {
    return stream.startKey().addInt(keyKind);
  }

  private static ByteString encodePosition(long position) {
    return ByteString.copyFrom(Longs.toByteArray(position));
  }

  private static long decodePosition(ByteString value) {
    return Longs.fromByteArray(value.toByteArray());
  }
}
