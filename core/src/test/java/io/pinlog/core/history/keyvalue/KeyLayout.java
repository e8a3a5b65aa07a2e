package io.pinlog.core.history.keyvalue;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** The database keys of a {@link KeyValueHistoryStore}: a table ID, then the table's key. */
final class KeyLayout {
  /** Covers every key and value, and the chunks of a state transfer. */
  static final byte FORMAT_VERSION = 1;

  static final int COMMIT = 0;
  static final int STREAMS = 1;
  static final int RECORDS = KeyValueDatabase.RECORD_KEY_PREFIX;
  static final int REQUEST_IDS = 3;
  static final int CHANGES = 4;
  static final int SLOTS = 5;
  static final int TABLE_COUNT = Byte.MAX_VALUE;

  static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

  /** Holds a {@link SlotRange} once the state has been split. */
  static final byte[] SLOTS_KEY = createKey(SLOTS, ByteString.EMPTY);

  private KeyLayout() {}

  /** Returns whether a state that covers {@code slots} includes {@code key}. */
  static boolean containsKey(SlotRange slots, byte[] key) {
    if (slots.equals(Slots.ALL) || key[0] == CHANGES) {
      return true;
    }
    int slot = Table.getSlot(key[0], removeTableId(key));
    return slot == Table.NO_SLOT || Slots.containsSlot(slots, slot);
  }

  static SlotRange decodeSlots(byte @Nullable [] value, SlotRange defaultSlots) {
    return value == null
        ? defaultSlots
        : StoredMessages.parseMessage(SlotRange.parser(), ByteString.copyFrom(value));
  }

  static byte[] createKey(int tableId, ByteString key) {
    byte[] bytes = new byte[1 + key.size()];
    bytes[0] = (byte) tableId;
    key.copyTo(bytes, 1);
    return bytes;
  }

  /** Returns an exclusive bound; a null {@code endKey} means the end of the table. */
  static byte[] createEndKey(int tableId, @Nullable ByteString endKey) {
    return endKey == null ? createKey(tableId + 1, ByteString.EMPTY) : createKey(tableId, endKey);
  }

  static byte[] createRecordKey(StreamKey stream, long position) {
    return createKey(RECORDS, stream.startKey().addLong(position).build());
  }

  static byte[] createRequestIdKey(StreamKey stream, String requestId) {
    return createKey(REQUEST_IDS, stream.startKey().addString(requestId).build());
  }

  static ByteString removeTableId(byte[] key) {
    return UnsafeByteOperations.unsafeWrap(key, 1, key.length - 1);
  }

  static void checkFormatVersion(String description, int version) {
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "Unsupported %s format: expected version %d, found %d"
              .formatted(description, FORMAT_VERSION, version));
    }
  }
}
