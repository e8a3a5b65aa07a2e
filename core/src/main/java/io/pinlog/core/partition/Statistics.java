package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Slots;
import io.pinlog.api.Splits;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStateOrBuilder;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The partition's replicated counters. Streams are counted per block of slots, so a split need not
 * count them again. A large partition also counts per coarse block, which keeps its listing short.
 */
final class Statistics {
  private static final int COARSE_SLOT_COUNT = 256;

  private static final ByteString HANDOFFS_KEY = ByteString.copyFromUtf8("handoffs");

  /** The part of a stream's state that determines the counters in which it appears. */
  record Category(int logicVersion, boolean open, boolean parked) {
    static Category fromState(StreamStateOrBuilder state) {
      return new Category(
          state.getPinOrBuilder().getLogicVersion(),
          state.getStatus() == StreamStatus.STREAM_OPEN,
          state.hasParking());
    }
  }

  private Statistics() {}

  static long getStaleAppendCount(HistoryReader reader, SlotRange slots) {
    return getCounter(reader, Table.STALE_APPEND_COUNTS, Keys.encodeSlot(slots.getStart()));
  }

  static void countStaleAppend(CommandContext context) {
    incrementCounter(
        context.transaction, Table.STALE_APPEND_COUNTS, Keys.encodeSlot(context.slots.getStart()));
  }

  static long getRefusedDeliveryCount(HistoryReader reader, SlotRange slots) {
    return getCounter(reader, Table.REFUSED_DELIVERY_COUNTS, Keys.encodeSlot(slots.getStart()));
  }

  static void countRefusedDelivery(CommandContext context) {
    incrementCounter(
        context.transaction,
        Table.REFUSED_DELIVERY_COUNTS,
        Keys.encodeSlot(context.slots.getStart()));
  }

  /** Returns the number of handoffs, including this one. */
  static long countHandoff(HistoryTransaction transaction) {
    return incrementCounter(transaction, Table.CATALOG, HANDOFFS_KEY);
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
        hasCoarseCounts(slots) ? Table.COARSE_VERSION_COUNTS : Table.FINE_VERSION_COUNTS,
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

  /** {@code before} is null for a stream that had no records. */
  static void countStateChange(
      CommandContext context, StreamKey stream, @Nullable Category before, Category after) {
    if (before == null) {
      addStreams(context, stream, after, 1, 0);
    } else if (!before.equals(after)) {
      boolean migrated = before.logicVersion() != after.logicVersion();
      addStreams(context, stream, before, -1, migrated ? 1 : 0);
      addStreams(context, stream, after, 1, 0);
    }
  }

  /** Must precede the removal of the stream's previous pins. */
  static void countDeletion(CommandContext context, StreamKey stream, StreamState state) {
    addStreams(context, stream, Category.fromState(state), -1, 0);
    List<Integer> versions = new ArrayList<>();
    if (state.getMigrated()) {
      context.transaction.scanPrefix(
          Table.PREVIOUS_PINS,
          stream.toBytes(),
          (_, pin) ->
              versions.add(StoredMessages.parseMessage(Pin.parser(), pin).getLogicVersion()));
    }
    versions.add(state.getPin().getLogicVersion());
    for (int index = 0; index < versions.size() - 1; index++) {
      if (!versions.get(index).equals(versions.get(index + 1))) {
        addStreams(context, stream, new Category(versions.get(index), false, false), 0, -1);
      }
    }
  }

  private static boolean hasCoarseCounts(SlotRange slots) {
    return Slots.countSlots(slots) >= COARSE_SLOT_COUNT;
  }

  private static void addStreams(
      CommandContext context, StreamKey stream, Category category, int delta, int migratedCount) {
    VersionCount change =
        VersionCount.newBuilder()
            .setStreamType(StreamIds.getType(stream.getStreamId()))
            .setLogicVersion(category.logicVersion())
            .setOpenCount(category.open() ? delta : 0)
            .setClosedCount(category.open() ? 0 : delta)
            .setParkedCount(category.parked() ? delta : 0)
            .setMigratedCount(migratedCount)
            .build();
    int slot = stream.getSlot();
    int fineSlot = Math.max(slot - slot % Splits.MIN_SLOT_COUNT, context.slots.getStart());
    addToBlock(context.transaction, Table.FINE_VERSION_COUNTS, fineSlot, change);
    if (hasCoarseCounts(context.slots)) {
      int coarseSlot = slot - slot % COARSE_SLOT_COUNT;
      addToBlock(context.transaction, Table.COARSE_VERSION_COUNTS, coarseSlot, change);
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
