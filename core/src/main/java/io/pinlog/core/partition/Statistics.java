package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The partition's replicated counters. Streams are counted per block of slots, so a split need not
 * count them again. A large partition also counts per coarse block, which keeps its listing short.
 */
final class Statistics {
  private static final int COARSE_SLOT_COUNT = 256;

  private static final ByteString HANDOFFS_KEY = ByteString.copyFromUtf8("handoffs");

  private Statistics() {}

  static long getStaleAppendCount(HistoryReader reader, SlotRange slots) {
    return getCounter(reader, Tables.STALE_APPEND_COUNTS, Keys.encodeSlot(slots.getStart()));
  }

  static void countStaleAppend(CommandContext context) {
    incrementCounter(
        context.transaction, Tables.STALE_APPEND_COUNTS, Keys.encodeSlot(context.slots.getStart()));
  }

  /** Returns the number of handoffs, including this one. */
  static long countHandoff(HistoryTransaction transaction) {
    return incrementCounter(transaction, Tables.CATALOG, HANDOFFS_KEY);
  }

  private static long getCounter(HistoryReader reader, Table table, ByteString key) {
    ByteString count = reader.getValue(table, key);
    return count == null ? 0 : Keys.decodeLong(count, 0);
  }

  private static long incrementCounter(
      HistoryTransaction transaction, Table table, ByteString key) {
    long count = getCounter(transaction, table, key) + 1;
    transaction.putValue(table, key, Keys.encodeLong(count));
    return count;
  }

  /** Returns the versions that any history uses, by stream type and logic version. */
  static List<VersionCount> listVersionCounts(HistoryReader reader, SlotRange slots) {
    Map<ByteString, VersionCount> counts =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    reader.scanRange(
        hasCoarseCounts(slots) ? Tables.COARSE_VERSION_COUNTS : Tables.FINE_VERSION_COUNTS,
        Keys.encodeSlot(slots.getStart()),
        Keys.encodeSlot(slots.getEnd()),
        (key, value) -> {
          counts.merge(
              key.substring(Short.BYTES),
              StoredMessages.parseMessage(VersionCount.parser(), value),
              Deployments::addVersionCounts);
          return true;
        });
    return List.copyOf(counts.values());
  }

  static void countStateChange(
      CommandContext context, StreamKey stream, StreamState before, StreamState after) {
    boolean migrated = before.getPin().getLogicVersion() != after.getPin().getLogicVersion();
    if (before.getNextPosition() == 0) {
      addStreams(context, stream, after, 1, 0);
    } else if (migrated
        || before.getStatus() != after.getStatus()
        || before.hasParking() != after.hasParking()) {
      addStreams(context, stream, before, -1, migrated ? 1 : 0);
      addStreams(context, stream, after, 1, 0);
    }
  }

  private static boolean hasCoarseCounts(SlotRange slots) {
    return Slots.countSlots(slots) >= COARSE_SLOT_COUNT;
  }

  private static void addStreams(
      CommandContext context, StreamKey stream, StreamState state, int delta, int migratedCount) {
    boolean open = state.getStatus() == StreamStatus.STREAM_OPEN;
    VersionCount change =
        VersionCount.newBuilder()
            .setStreamType(StreamIds.getType(stream.getStreamId()))
            .setLogicVersion(state.getPin().getLogicVersion())
            .setOpenCount(open ? delta : 0)
            .setClosedCount(open ? 0 : delta)
            .setParkedCount(state.hasParking() ? delta : 0)
            .setMigratedCount(migratedCount)
            .build();
    int slot = stream.getSlot();
    int fineSlot = Math.max(slot - slot % Splits.MIN_SLOT_COUNT, context.slots.getStart());
    addToBlock(context.transaction, Tables.FINE_VERSION_COUNTS, fineSlot, change);
    if (hasCoarseCounts(context.slots)) {
      int coarseSlot = slot - slot % COARSE_SLOT_COUNT;
      addToBlock(context.transaction, Tables.COARSE_VERSION_COUNTS, coarseSlot, change);
    }
  }

  private static void addToBlock(
      HistoryTransaction transaction, Table table, int firstSlot, VersionCount change) {
    ByteString key =
        new KeyBuilder()
            .addSlot(firstSlot)
            .addString(change.getStreamType())
            .addInt(change.getLogicVersion())
            .build();
    VersionCount stored = transaction.getMessage(table, key, VersionCount.parser());
    VersionCount sum = stored == null ? change : Deployments.addVersionCounts(stored, change);
    transaction.putValue(table, key, sum.toByteString());
  }
}
