package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import java.util.ArrayList;
import java.util.List;

/** The partition's replicated counters. */
final class Statistics {
  private static final ByteString STALE_APPENDS_KEY = ByteString.copyFromUtf8("stale-appends");

  private Statistics() {}

  static long getStaleAppendCount(HistoryReader reader) {
    ByteString count = reader.getValue(Tables.COUNTERS, STALE_APPENDS_KEY);
    return count == null ? 0 : Keys.decodeLong(count, 0);
  }

  static void countStaleAppend(HistoryTransaction transaction) {
    transaction.putValue(
        Tables.COUNTERS, STALE_APPENDS_KEY, Keys.encodeLong(getStaleAppendCount(transaction) + 1));
  }

  /** Returns the versions that have streams, by stream type and logic version. */
  static List<VersionCount> listVersionCounts(HistoryReader reader) {
    List<VersionCount> counts = new ArrayList<>();
    reader.scanPrefix(
        Tables.VERSION_COUNTS,
        ByteString.EMPTY,
        (key, value) -> counts.add(StoredMessages.parseMessage(VersionCount.parser(), value)));
    return counts;
  }

  static void countHeadChange(HistoryTransaction transaction, StreamHead before, StreamHead after) {
    if (before.getNextPosition() == 0) {
      addStreams(transaction, after, 1);
    } else if (before.getStatus() != after.getStatus()
        || before.hasParking() != after.hasParking()
        || before.getPin().getLogicVersion() != after.getPin().getLogicVersion()) {
      addStreams(transaction, before, -1);
      addStreams(transaction, after, 1);
    }
  }

  private static void addStreams(HistoryTransaction transaction, StreamHead head, int delta) {
    String streamType = StreamIds.getType(head.getStreamId());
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
    if (count.getOpenCount() + count.getClosedCount() == 0) {
      transaction.deleteValue(Tables.VERSION_COUNTS, key);
    } else {
      transaction.putValue(Tables.VERSION_COUNTS, key, count.build().toByteString());
    }
  }
}
