package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StoredChanges;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Reads records in log order through the change index. A cursor's window is at most one log entry,
 * and its last key is the number of that entry's records that have been consumed.
 */
final class ChangeScan {
  /** Bounds the work of a scan whose filter matches few records. */
  private static final int MAX_EXAMINED_COUNT = 65_536;

  private final KeyValueView view;
  private final SubscriptionCursor start;
  private final long lastLogIndex;
  private final Predicate<String> streamFilter;
  private final BiPredicate<String, ByteString> visitor;
  private SubscriptionCursor next;
  private int examinedCount;

  ChangeScan(
      KeyValueView view,
      SubscriptionCursor start,
      long lastLogIndex,
      Predicate<String> streamFilter,
      BiPredicate<String, ByteString> visitor) {
    ByteString lastKey = start.getLastKey();
    if (!lastKey.isEmpty()
        && (lastKey.size() != Integer.BYTES
            || Keys.decodeInt(lastKey, 0) < 0
            || start.getHighIndex() != start.getLowIndex() + 1)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a subscription cursor from an earlier response, found a malformed last_key");
    }
    this.view = view;
    this.start = start;
    this.lastLogIndex = lastLogIndex;
    this.streamFilter = streamFilter;
    this.visitor = visitor;
    this.next = start;
  }

  SubscriptionCursor scanEntries() {
    if (start.getLowIndex() >= lastLogIndex) {
      return start;
    }
    boolean complete =
        view.scanTable(
            KeyLayout.CHANGES,
            Keys.encodeLong(start.getLowIndex() + 1),
            Keys.encodeLong(lastLogIndex + 1),
            this::scanEntry);
    return complete ? createCursor(lastLogIndex, 0) : next;
  }

  private boolean scanEntry(ByteString key, ByteString value) {
    long logIndex = Keys.decodeLong(key, 0);
    StoredChanges changes = StoredMessages.parseMessage(StoredChanges.parser(), value);
    boolean resumed = logIndex == start.getHighIndex() && !start.getLastKey().isEmpty();
    for (int offset = resumed ? Keys.decodeInt(start.getLastKey(), 0) : 0;
        offset < changes.getStreamIdsCount();
        offset++) {
      if (examinedCount++ == MAX_EXAMINED_COUNT
          || !offerRecord(changes.getStreamIds(offset), changes.getPositions(offset))) {
        next = createCursor(logIndex - 1, offset);
        return false;
      }
    }
    return true;
  }

  private boolean offerRecord(String streamId, long position) {
    if (!streamFilter.test(streamId)) {
      return true;
    }
    StreamKey stream = new StreamKey(streamId);
    return !Slots.containsSlot(start.getSlots(), stream.getSlot())
        || view.getTombstone(stream) != null
        || visitor.test(streamId, view.getRecordBytes(stream, position));
  }

  private SubscriptionCursor createCursor(long watermark, int consumedCount) {
    SubscriptionCursor.Builder cursor =
        SubscriptionCursor.newBuilder()
            .setSlots(start.getSlots())
            .setLowIndex(watermark)
            .setHighIndex(watermark);
    if (consumedCount > 0) {
      cursor.setHighIndex(watermark + 1).setLastKey(new KeyBuilder().addInt(consumedCount).build());
    }
    return cursor.build();
  }
}
