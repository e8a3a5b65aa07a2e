package io.pinlog.core.history;

import com.google.protobuf.ByteString;

/**
 * An ordered key-value table. The ID is part of the disk format: the keys of tables 15 to 39
 * contain a slot, and both halves of a split keep tables 40 to 63. Lower IDs are internal to the
 * store.
 */
public record Table(int id) {
  private static final int MIN_ID = 15;
  private static final int MAX_ID = 63;
  private static final int MIN_SHARED_ID = 40;
  private static final int NAMED_VALUES_ID = 19;

  /** The slot of a key that both halves of a split keep. */
  public static final int NO_SLOT = -1;

  /** The one table whose keys start with a string, which the slot follows. */
  public static final Table NAMED_VALUES = new Table(NAMED_VALUES_ID);

  /**
   * The one table for small entries that are mostly deleted in key order. Scans of its lowest keys
   * do not slow down as deletions accumulate. A key starts with a long, which the slot follows.
   */
  public static final Table QUEUE = new Table(16);

  /** One entry for each deleted stream, which is never removed. See {@link Tombstones}. */
  public static final Table TOMBSTONES = new Table(15);

  /** The refused signals from other workflows. No record implies them, so backups copy them. */
  public static final Table REFUSED_DELIVERIES = new Table(26);

  public static final Table REFUSED_DELIVERY_COUNTS = new Table(27);

  /** Like the next table's, its keys start with a string and a long, which the slot follows. */
  public static final Table CLOSE_TIMES = new Table(28);

  public static final Table DELETION_NOTICES = new Table(29);

  public Table {
    if (id < MIN_ID || id > MAX_ID) {
      throw new IllegalArgumentException(
          "Expected a table ID from %d to %d, found %d".formatted(MIN_ID, MAX_ID, id));
    }
  }

  /** Returns the slot to which a key of a table belongs, or {@link #NO_SLOT}. */
  public static int getSlot(int tableId, ByteString key) {
    int offset = tableId == QUEUE.id ? Long.BYTES : 0;
    if (tableId == NAMED_VALUES_ID || tableId == CLOSE_TIMES.id || tableId == DELETION_NOTICES.id) {
      while (offset < key.size() && key.byteAt(offset) != 0) {
        offset++;
      }
      offset += tableId == NAMED_VALUES_ID ? 1 : 1 + Long.BYTES;
    }
    return tableId >= MIN_SHARED_ID || offset + Short.BYTES > key.size()
        ? NO_SLOT
        : Keys.decodeSlot(key, offset);
  }
}
