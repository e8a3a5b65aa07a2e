package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import java.util.ArrayList;
import java.util.List;

/** The partition's replicated counters. */
final class Statistics {
  private static final ByteString STALE_APPENDS_KEY = ByteString.copyFromUtf8("stale-appends");

  private static final ByteString HANDOFFS_KEY = ByteString.copyFromUtf8("handoffs");

  private Statistics() {}

  static long getStaleAppendCount(HistoryReader reader) {
    return getCounter(reader, STALE_APPENDS_KEY);
  }

  static void countStaleAppend(HistoryTransaction transaction) {
    incrementCounter(transaction, STALE_APPENDS_KEY);
  }

  /** Returns the number of handoffs, including this one. */
  static long countHandoff(HistoryTransaction transaction) {
    return incrementCounter(transaction, HANDOFFS_KEY);
  }

  private static long getCounter(HistoryReader reader, ByteString key) {
    ByteString count = reader.getValue(Tables.COUNTERS, key);
    return count == null ? 0 : Keys.decodeLong(count, 0);
  }

  private static long incrementCounter(HistoryTransaction transaction, ByteString key) {
    long count = getCounter(transaction, key) + 1;
    transaction.putValue(Tables.COUNTERS, key, Keys.encodeLong(count));
    return count;
  }

  /** Returns the versions that any history uses, by stream type and logic version. */
  static List<VersionCount> listVersionCounts(HistoryReader reader) {
    List<VersionCount> counts = new ArrayList<>();
    reader.scanPrefix(
        Tables.VERSION_COUNTS,
        ByteString.EMPTY,
        (key, value) -> counts.add(StoredMessages.parseMessage(VersionCount.parser(), value)));
    return counts;
  }

  static void countStateChange(
      HistoryTransaction transaction, StreamKey stream, StreamState before, StreamState after) {
    boolean migrated = before.getPin().getLogicVersion() != after.getPin().getLogicVersion();
    if (before.getNextPosition() == 0) {
      addStreams(transaction, stream, after, 1, 0);
    } else if (migrated
        || before.getStatus() != after.getStatus()
        || before.hasParking() != after.hasParking()) {
      addStreams(transaction, stream, before, -1, migrated ? 1 : 0);
      addStreams(transaction, stream, after, 1, 0);
    }
  }

  private static void addStreams(
      HistoryTransaction transaction,
      StreamKey stream,
      StreamState head,
      int delta,
      int migratedCount) {
    String streamType = StreamIds.getType(stream.getStreamId());
    int logicVersion = head.getPin().getLogicVersion();
    ByteString key = new KeyBuilder().addString(streamType).addInt(logicVersion).build();
    VersionCount stored = transaction.getMessage(Tables.VERSION_COUNTS, key, VersionCount.parser());
    VersionCount.Builder count =
        stored == null
            ? VersionCount.newBuilder().setStreamType(streamType).setLogicVersion(logicVersion)
            : stored.toBuilder();
    if (head.getStatus() == StreamStatus.STREAM_OPEN) {
      count.setOpenCount(count.getOpenCount() + delta);
    } else {
      count.setClosedCount(count.getClosedCount() + delta);
    }
    if (head.hasParking()) {
      count.setParkedCount(count.getParkedCount() + delta);
    }
    count.setMigratedCount(count.getMigratedCount() + migratedCount);
    transaction.putValue(Tables.VERSION_COUNTS, key, count.build().toByteString());
  }
}
