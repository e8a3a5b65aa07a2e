package io.pinlog.core.history;

/**
 * An ordered key-value table. The ID is part of the disk format: 16 to 31 belong to the partition,
 * 32 to 47 to imports, and 48 to 63 to the metadata group. Lower IDs are internal to the store.
 */
public record Table(int id) {
  private static final int MIN_ID = 16;
  private static final int MAX_ID = 63;

  /**
   * The one table for small entries that are mostly deleted in key order. Scans of its lowest keys
   * do not slow down as deletions accumulate.
   */
  public static final Table QUEUE = new Table(MIN_ID);

  public Table {
    if (id < MIN_ID || id > MAX_ID) {
      throw new IllegalArgumentException(
          "Expected a table ID from %d to %d, found %d".formatted(MIN_ID, MAX_ID, id));
    }
  }
}
