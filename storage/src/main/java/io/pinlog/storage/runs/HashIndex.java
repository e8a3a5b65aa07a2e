package io.pinlog.storage.runs;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;

/**
 * An open-addressing table from hashes to addresses, for one writer and concurrent readers. An
 * entry is the high half of a hash and the address plus one.
 */
final class HashIndex {
  private static final long TAG_MASK = -1L << Integer.SIZE;

  private volatile AtomicLongArray entries = new AtomicLongArray(16);
  private int entryCount;

  /** Returns an address of {@code hash} that {@code matcher} accepts, or -1. */
  int findAddress(long hash, IntPredicate matcher) {
    AtomicLongArray table = entries;
    for (int index = getHomeIndex(table, hash); ; index = (index + 1) & (table.length() - 1)) {
      long entry = table.getAcquire(index);
      if (endsProbe(entry, hash, matcher)) {
        return (int) entry - 1;
      }
    }
  }

  long prefetchSlot(long hash) {
    AtomicLongArray table = entries;
    return table.getPlain(getHomeIndex(table, hash));
  }

  /** Adds {@code address}, in place of an address of {@code hash} that is {@code obsolete}. */
  void addAddress(long hash, int address, IntPredicate obsolete) {
    if (++entryCount > entries.length() / 8 * 5) {
      growTable();
    }
    insertEntry(entries, (hash & TAG_MASK) | (address + 1L), obsolete);
  }

  private void growTable() {
    AtomicLongArray previous = entries;
    AtomicLongArray table = new AtomicLongArray(2 * previous.length());
    for (int index = 0; index < previous.length(); index++) {
      long entry = previous.getPlain(index);
      if (entry != 0) {
        insertEntry(table, entry, _ -> false);
      }
    }
    entries = table;
  }

  private static void insertEntry(AtomicLongArray table, long entry, IntPredicate obsolete) {
    int index = getHomeIndex(table, entry);
    while (!endsProbe(table.getPlain(index), entry, obsolete)) {
      index = (index + 1) & (table.length() - 1);
    }
    table.setRelease(index, entry);
  }

  private static boolean endsProbe(long entry, long hash, IntPredicate matcher) {
    return entry == 0 || (((entry ^ hash) & TAG_MASK) == 0 && matcher.test((int) entry - 1));
  }

  /** Uses the high bits, so that growing the table reads and writes sequentially. */
  private static int getHomeIndex(AtomicLongArray table, long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, table.length());
  }
}
