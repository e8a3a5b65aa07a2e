package io.pinlog.storage.runs.memtable;

import static io.pinlog.storage.runs.memtable.MemtableKeys.NONE;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * An open-addressing table from hashes to addresses, for one writer and concurrent readers. An
 * entry is the high half of a hash and the address plus one.
 */
public final class HashIndex {
  private static final long TAG_MASK = -1L << Integer.SIZE;

  private volatile AtomicLongArray entries = new AtomicLongArray(16);
  private int entryCount;

  /** Returns the lowest address above {@code previous} that may have {@code hash}, or NONE. */
  public int findAddress(long hash, int previous) {
    AtomicLongArray table = entries;
    int lowest = NONE;
    for (int index = getHomeIndex(table, hash); ; index = (index + 1) & (table.length() - 1)) {
      long entry = table.getAcquire(index);
      int address = (int) entry - 1;
      if (entry == 0) {
        return lowest;
      }
      if (((entry ^ hash) & TAG_MASK) == 0
          && address > previous
          && (lowest == NONE || address < lowest)) {
        lowest = address;
      }
    }
  }

  public long prefetchSlot(long hash) {
    AtomicLongArray table = entries;
    return table.getPlain(getHomeIndex(table, hash));
  }

  /** Adds {@code address} in place of {@code replaced}, an address of {@code hash} or NONE. */
  void addAddress(long hash, int address, int replaced) {
    if (++entryCount > entries.length() / 8 * 5) {
      growTable();
    }
    insertEntry(entries, (hash & TAG_MASK) | (address + 1L), replaced);
  }

  private void growTable() {
    AtomicLongArray previous = entries;
    AtomicLongArray table = new AtomicLongArray(2 * previous.length());
    for (int index = 0; index < previous.length(); index++) {
      long entry = previous.getPlain(index);
      if (entry != 0) {
        insertEntry(table, entry, NONE);
      }
    }
    entries = table;
  }

  private static void insertEntry(AtomicLongArray table, long entry, int replaced) {
    int index = getHomeIndex(table, entry);
    while ((int) table.getPlain(index) - 1 != replaced) {
      index = (index + 1) & (table.length() - 1);
    }
    table.setRelease(index, entry);
  }

  /** Uses the high bits, so that growing the table reads and writes sequentially. */
  private static int getHomeIndex(AtomicLongArray table, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, table.length());
  }
}
