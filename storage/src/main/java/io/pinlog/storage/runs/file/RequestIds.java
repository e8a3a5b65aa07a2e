package io.pinlog.storage.runs.file;

import com.google.common.primitives.Longs;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * The index of request IDs. An item is the hash of a stream and a request ID, then the location of
 * the record: its slot and position. Items are sorted by hash and packed into entries, so that a
 * merge spends a few nanoseconds on each. Equal hashes are told apart by reading the records.
 *
 * <p>A cancellation is a copy of an older item with a flag. A merge that reads both omits both.
 */
public final class RequestIds {
  public static final int ITEM_BYTES = 2 * Long.BYTES;

  private static final int POSITION_BITS = 50;
  private static final long CANCELLATION_FLAG = 1L << (POSITION_BITS - 1);

  /** Items in hash order, starting before the first. */
  private abstract static class Items {
    long hash;
    long location;

    abstract boolean advanceItem();
  }

  private RequestIds() {}

  public static long createLocation(int slot, long position) {
    return ((long) slot << POSITION_BITS) | position;
  }

  public static long getPosition(long location) {
    return location & ((1L << POSITION_BITS) - 1);
  }

  /** Returns the location of the item that cancels the request ID of a record. */
  public static long createCancellation(int slot, long position) {
    return createLocation(slot, position) | CANCELLATION_FLAG;
  }

  public static int countCancellations(Cursor entry) {
    int count = 0;
    for (int end = ITEM_BYTES; end <= entry.valueLength; end += ITEM_BYTES) {
      count +=
          isCancellation(Bytes.getLong(entry.valueBytes, entry.valueOffset + end - Long.BYTES))
              ? 1
              : 0;
    }
    return count;
  }

  /** Returns the first position with {@code hash} that {@code verifier} accepts, or -1. */
  public static long findPosition(RunFile run, long hash, LongPredicate verifier) {
    for (int skippedCount = 0; ; skippedCount++) {
      Cursor block = run.requestFilter.openBlock(hash, skippedCount);
      byte[] key = Longs.toByteArray(hash);
      Items items = new StoredItems(block == null ? new RunCursor(run, key, key) : block);
      boolean empty = true;
      for (; items.advanceItem(); empty = false) {
        if (Long.compareUnsigned(items.hash, hash) > 0) {
          return -1;
        } else if (items.hash == hash
            && !isCancellation(items.location)
            && verifier.test(getPosition(items.location))) {
          return getPosition(items.location);
        }
      }
      // Equal hashes may continue in the next block.
      if (block == null || empty) {
        return -1;
      }
    }
  }

  /** Returns the entries for {@code itemCount} unsorted pairs of a hash and a location. */
  public static Cursor sortItems(long[] pairs, int itemCount, int entryBytes) {
    // Hashes are uniform, so a counting sort by their high bits leaves each near its final index.
    int[] starts = new int[itemCount + 1];
    for (int index = 0; index < itemCount; index++) {
      starts[(int) Math.unsignedMultiplyHigh(pairs[2 * index], itemCount) + 1]++;
    }
    for (int index = 0; index < itemCount; index++) {
      starts[index + 1] += starts[index];
    }
    long[] sorted = new long[2 * itemCount];
    for (int index = 0; index < itemCount; index++) {
      int target = 2 * starts[(int) Math.unsignedMultiplyHigh(pairs[2 * index], itemCount)]++;
      // Earlier buckets hold only lower hashes and zeros, so this insertion stays in its bucket.
      for (;
          target > 0 && Long.compareUnsigned(sorted[target - 2], pairs[2 * index]) > 0;
          target -= 2) {
        sorted[target] = sorted[target - 2];
        sorted[target + 1] = sorted[target - 1];
      }
      sorted[target] = pairs[2 * index];
      sorted[target + 1] = pairs[2 * index + 1];
    }
    return new PackingCursor(new ArrayItems(sorted), Slots.ALL, entryBytes);
  }

  /**
   * Returns the entries for the items of {@code runs} that are in {@code slots}.
   *
   * @param includesOldest whether no older run has an item that a cancellation could match
   */
  public static Cursor mergeRuns(
      List<RunFile> runs, boolean includesOldest, SlotRange slots, int entryBytes) {
    return new PackingCursor(
        new UncancelledItems(new MergedItems(runs), includesOldest), slots, entryBytes);
  }

  private static boolean isCancellation(long location) {
    return (location & CANCELLATION_FLAG) != 0;
  }

  private static final class ArrayItems extends Items {
    private final long[] pairs;
    private int index;

    ArrayItems(long[] pairs) {
      this.pairs = pairs;
    }

    @Override
    boolean advanceItem() {
      if (index == pairs.length) {
        return false;
      }
      hash = pairs[index++];
      location = pairs[index++];
      return true;
    }
  }

  private static final class StoredItems extends Items {
    private final Cursor entries;
    private int offset;

    StoredItems(Cursor entries) {
      this.entries = entries;
    }

    @Override
    boolean advanceItem() {
      if (offset == entries.valueLength && !advanceEntry()) {
        return false;
      }
      hash = Bytes.getLong(entries.valueBytes, entries.valueOffset + offset);
      location = Bytes.getLong(entries.valueBytes, entries.valueOffset + offset + Long.BYTES);
      offset += ITEM_BYTES;
      return true;
    }

    private boolean advanceEntry() {
      if (!entries.advanceEntry()) {
        return false;
      }
      if (entries.valueLength == 0 || entries.valueLength % ITEM_BYTES != 0) {
        throw new CorruptDataException(
            "Expected request ID items of %d bytes, found %d bytes"
                .formatted(ITEM_BYTES, entries.valueLength));
      }
      offset = 0;
      return true;
    }
  }

  /** Few runs are merged at a time, so a linear search for the minimum beats a heap. */
  private static final class MergedItems extends Items {
    private final StoredItems[] sources;

    /** The current hash of each source, with the sign bit inverted. */
    private final long[] hashes;

    private int sourceCount;

    MergedItems(List<RunFile> runs) {
      sources =
          runs.stream()
              .map(run -> new StoredItems(new RunCursor(run)))
              .filter(StoredItems::advanceItem)
              .toArray(StoredItems[]::new);
      hashes = Arrays.stream(sources).mapToLong(source -> source.hash ^ Long.MIN_VALUE).toArray();
      sourceCount = sources.length;
    }

    @Override
    boolean advanceItem() {
      if (sourceCount == 0) {
        return false;
      }
      int lowest = 0;
      for (int index = 1; index < sourceCount; index++) {
        lowest = hashes[index] < hashes[lowest] ? index : lowest;
      }
      StoredItems source = sources[lowest];
      hash = source.hash;
      location = source.location;
      if (!source.advanceItem()) {
        sources[lowest] = sources[--sourceCount];
      }
      hashes[lowest] = sources[lowest].hash ^ Long.MIN_VALUE;
      return true;
    }
  }

  /** Omits each pair of an item and its cancellation. They have one hash, but no defined order. */
  private static final class UncancelledItems extends Items {
    private final MergedItems source;
    private final boolean includesOldest;

    /** The locations that remain to be returned for the current hash. */
    private final List<Long> locations = new ArrayList<>();

    private boolean sourceHasItem;

    UncancelledItems(MergedItems source, boolean includesOldest) {
      this.source = source;
      this.includesOldest = includesOldest;
      sourceHasItem = source.advanceItem();
    }

    @Override
    boolean advanceItem() {
      while (sourceHasItem || !locations.isEmpty()) {
        if (locations.isEmpty()) {
          hash = source.hash;
          location = source.location;
          sourceHasItem = source.advanceItem();
          if (sourceHasItem && source.hash == hash) {
            collectLocations();
            continue;
          }
        } else {
          location = locations.removeLast();
        }
        if (!includesOldest || !isCancellation(location)) {
          return true;
        }
      }
      return false;
    }

    private void collectLocations() {
      locations.add(location);
      for (; sourceHasItem && source.hash == hash; sourceHasItem = source.advanceItem()) {
        if (!locations.remove(Long.valueOf(source.location ^ CANCELLATION_FLAG))) {
          locations.add(source.location);
        }
      }
    }
  }

  /** The key of an entry is its last hash, so keys may repeat. */
  private static final class PackingCursor extends Cursor {
    private final Items items;
    private final SlotRange slots;

    PackingCursor(Items items, SlotRange slots, int entryBytes) {
      this.items = items;
      this.slots = slots;
      valueBytes = new byte[Math.max(1, entryBytes / ITEM_BYTES) * ITEM_BYTES];
      keyBytes = valueBytes;
      keyLength = Long.BYTES;
    }

    /** Overwrites the previous entry. */
    @Override
    public boolean advanceEntry() {
      valueLength = 0;
      while (valueLength < valueBytes.length && items.advanceItem()) {
        if (Slots.containsSlot(slots, (int) (items.location >>> POSITION_BITS))) {
          Bytes.putLong(valueBytes, valueLength, items.hash);
          Bytes.putLong(valueBytes, valueLength + Long.BYTES, items.location);
          valueLength += ITEM_BYTES;
        }
      }
      keyOffset = valueLength - ITEM_BYTES;
      return valueLength > 0;
    }
  }
}
