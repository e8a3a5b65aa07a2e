package io.pinlog.api;

import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A cache of encoded stream heads, without an object per entry: a ring of entries, and a
 * set-associative index into it. A state is updated in place, and the oldest entries without a
 * recent update are overwritten. The ring grows on demand to its budget. Not thread-safe.
 */
public final class HeadCache {
  /** Computes the hash that callers pass with a key. */
  @FunctionalInterface
  public interface KeyHasher {
    long hashKey(byte[] bytes, int offset, int length);
  }

  private static final int MIN_RING_BYTES = 4 << 10;

  /** Bounds the pause of an extension, which hashes every entry again. */
  private static final int MAX_RING_BYTES = 64 << 20;

  private static final int RING_BYTES_PER_SLOT = 20;
  private static final int SET_SLOTS = 8;

  /** Bounds the work of one insertion. */
  private static final int MAX_RETAINED_COUNT = 32;

  // An entry is three lengths, a flag, the key and the state.
  private static final int KEY_LENGTH = 0;
  private static final int STATE_LENGTH = 1;
  private static final int STATE_CAPACITY = 3;
  private static final int UPDATED = 5;
  private static final int KEY = 6;
  private static final int MAX_KEY_BYTES = 250;
  private static final int MAX_STATE_BYTES = 1 << 10;

  /** Lets the position in a state grow without a new entry. */
  private static final int SPARE_BYTES = 2;

  /**
   * A slot is the low bits of a hash, and the count of bytes that were written before its entry.
   */
  private static final int OFFSET_BITS = 44;

  private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

  private final LongSupplier budgetBytes;
  private final KeyHasher hasher;
  private byte[] ring = new byte[0];
  private long[] slots = new long[SET_SLOTS];

  /** Always above the ring's length, so that an empty slot counts as overwritten. */
  private long writtenBytes = 1;

  /** The value of {@code writtenBytes} at the start of the current pass over the ring. */
  private long passStart = 1;

  // The part of the ring with entries of the previous pass that have not been examined.
  private int unexaminedStart;
  private int unexaminedEnd;

  public HeadCache(LongSupplier budgetBytes, KeyHasher hasher) {
    this.hasher = hasher;
    this.budgetBytes = budgetBytes;
  }

  public @Nullable ByteString findState(byte[] key, long hash) {
    int slot = findSlot(key, hash);
    if (slot < 0) {
      return null;
    }
    int entry = getEntry(slots[slot]);
    return ByteString.copyFrom(
        ring, entry + KEY + key.length, readLength(ring, entry + STATE_LENGTH));
  }

  /** Returns whether a new entry overwrites another. */
  public boolean isFull() {
    return passStart > ring.length + 1L;
  }

  public long prefetchSlots(long hash) {
    int first = getFirstSlot(hash);
    return slots[first] + slots[first + SET_SLOTS - 1];
  }

  public long prefetchEntry(long hash) {
    int first = getFirstSlot(hash);
    for (int slot = first; slot < first + SET_SLOTS; slot++) {
      if (isCandidate(slots[slot], hash)) {
        int entry = getEntry(slots[slot]);
        return (long) ring[entry]
            + ring[Math.min(ring.length - 1, entry + 2 * RING_BYTES_PER_SLOT)];
      }
    }
    return 0;
  }

  /** Returns false, and leaves no entry, if the key or the state is too large. */
  public boolean putState(byte[] key, long hash, ByteString state) {
    int slot = findSlot(key, hash);
    int entry = slot < 0 ? -1 : getEntry(slots[slot]);
    if (slot >= 0 && state.size() > readLength(ring, entry + STATE_CAPACITY)) {
      slots[slot] = 0;
      entry = -1;
    }
    if (entry >= 0) {
      ring[entry + UPDATED] = 1;
    } else {
      if (key.length > MAX_KEY_BYTES || state.size() > MAX_STATE_BYTES) {
        return false;
      }
      entry = addEntry(key, hash, state.size() + SPARE_BYTES);
    }
    writeLength(entry + STATE_LENGTH, state.size());
    state.copyTo(ring, entry + KEY + key.length);
    return true;
  }

  /** Removes the state of every key that has {@code hash}. */
  public void removeState(long hash) {
    int first = getFirstSlot(hash);
    for (int slot = first; slot < first + SET_SLOTS; slot++) {
      if (hasTag(slots[slot], hash)) {
        slots[slot] = 0;
      }
    }
  }

  public void clearEntries() {
    resizeRing(0);
  }

  /** Empties the cache if further stores have reduced its share to less than half of its size. */
  public void enforceBudget() {
    if (ring.length > 2L * getMaxRingBytes()) {
      resizeRing(getMaxRingBytes());
    }
  }

  private int findSlot(byte[] key, long hash) {
    int first = getFirstSlot(hash);
    for (int slot = first; slot < first + SET_SLOTS; slot++) {
      if (isCandidate(slots[slot], hash)) {
        int entry = getEntry(slots[slot]);
        if (Arrays.equals(
            ring,
            entry + KEY,
            entry + KEY + (ring[entry + KEY_LENGTH] & 0xff),
            key,
            0,
            key.length)) {
          return slot;
        }
      }
    }
    return -1;
  }

  private boolean isCandidate(long slotValue, long hash) {
    return hasTag(slotValue, hash) && isIntact(slotValue);
  }

  private boolean isIntact(long slotValue) {
    return writtenBytes - (slotValue & OFFSET_MASK) <= ring.length;
  }

  private int addEntry(byte[] key, long hash, int stateCapacity) {
    int entryBytes = KEY + key.length + stateCapacity;
    reclaimBytes(entryBytes);
    int entry = (int) (writtenBytes - passStart);
    ring[entry + UPDATED] = 0;
    addSlot(hash, entry);
    writtenBytes += entryBytes;
    ring[entry + KEY_LENGTH] = (byte) key.length;
    writeLength(entry + STATE_CAPACITY, stateCapacity);
    System.arraycopy(key, 0, ring, entry + KEY, key.length);
    return entry;
  }

  /** An entry that was updated since the last pass is retained for another. */
  private void reclaimBytes(int entryBytes) {
    int retainedCount = 0;
    while (writtenBytes - passStart + entryBytes
        > (unexaminedStart < unexaminedEnd ? unexaminedStart : ring.length)) {
      if (unexaminedStart == unexaminedEnd) {
        extendOrWrap();
        continue;
      }
      int entry = unexaminedStart;
      unexaminedStart += getEntryBytes(ring, entry);
      if (ring[entry + UPDATED] != 0 && retainedCount++ < MAX_RETAINED_COUNT) {
        ring[entry + UPDATED] = 0;
        retainEntry(entry);
      }
    }
  }

  /** Does nothing if the entry has been removed or replaced. */
  private void retainEntry(int entry) {
    long hash = hashEntry(ring, entry);
    long slotValue = (hash << OFFSET_BITS) | (passStart - ring.length + entry);
    int first = getFirstSlot(hash);
    for (int slot = first; slot < first + SET_SLOTS; slot++) {
      if (slots[slot] == slotValue) {
        slots[slot] = 0;
        appendCopy(ring, entry, hash);
      }
    }
  }

  private void appendCopy(byte[] source, int entry, long hash) {
    int entryBytes = getEntryBytes(source, entry);
    int target = (int) (writtenBytes - passStart);
    System.arraycopy(source, entry, ring, target, entryBytes);
    addSlot(hash, target);
    writtenBytes += entryBytes;
  }

  private long hashEntry(byte[] source, int entry) {
    return hasher.hashKey(source, entry + KEY, source[entry + KEY_LENGTH] & 0xff);
  }

  private static int getEntryBytes(byte[] source, int entry) {
    return KEY + (source[entry + KEY_LENGTH] & 0xff) + readLength(source, entry + STATE_CAPACITY);
  }

  private static int readLength(byte[] source, int offset) {
    return Shorts.fromBytes(source[offset], source[offset + 1]);
  }

  private void writeLength(int offset, int length) {
    ring[offset] = (byte) (length >> 8);
    ring[offset + 1] = (byte) length;
  }

  private void addSlot(long hash, int entry) {
    int first = getFirstSlot(hash);
    int oldest = first;
    for (int slot = first + 1; slot < first + SET_SLOTS; slot++) {
      oldest = (slots[slot] & OFFSET_MASK) < (slots[oldest] & OFFSET_MASK) ? slot : oldest;
    }
    slots[oldest] = (hash << OFFSET_BITS) | (passStart + entry);
  }

  private void extendOrWrap() {
    int ringBytes =
        (int) Longs.constrainToRange(2L * ring.length, MIN_RING_BYTES, getMaxRingBytes());
    if (ringBytes > ring.length + ring.length / 8) {
      // A ring of mostly deleted streams is compacted instead.
      extendRing(sumLiveBytes() < ring.length / 4 ? ring.length : ringBytes);
    } else if (writtenBytes > OFFSET_MASK / 2) {
      resizeRing(ringBytes);
    } else {
      unexaminedStart = 0;
      unexaminedEnd = (int) (writtenBytes - passStart);
      passStart += ring.length;
      writtenBytes = passStart;
    }
  }

  private long sumLiveBytes() {
    return Arrays.stream(slots)
        .filter(this::isIntact)
        .map(slotValue -> getEntryBytes(ring, getEntry(slotValue)))
        .sum();
  }

  /** Copies the entries in the order of their offsets, so that the reads are sequential. */
  private void extendRing(int ringBytes) {
    BitSet entries = new BitSet(ring.length);
    for (long slotValue : slots) {
      if (isIntact(slotValue)) {
        entries.set(getEntry(slotValue));
      }
    }
    byte[] previous = ring;
    resizeRing(ringBytes);
    entries.stream().forEach(entry -> appendCopy(previous, entry, hashEntry(previous, entry)));
  }

  private void resizeRing(int ringBytes) {
    // Nothing changes if either allocation fails.
    byte[] nextRing = new byte[ringBytes];
    slots = new long[Math.max(1, ringBytes / RING_BYTES_PER_SLOT / SET_SLOTS) * SET_SLOTS];
    ring = nextRing;
    unexaminedStart = 0;
    unexaminedEnd = 0;
    passStart = ringBytes + 1L;
    writtenBytes = passStart;
  }

  private int getMaxRingBytes() {
    return (int)
        Longs.constrainToRange(
            budgetBytes.getAsLong() * RING_BYTES_PER_SLOT / (RING_BYTES_PER_SLOT + Long.BYTES),
            MIN_RING_BYTES,
            MAX_RING_BYTES);
  }

  private int getEntry(long slotValue) {
    int entry = (int) ((slotValue & OFFSET_MASK) - passStart);
    return entry < 0 ? entry + ring.length : entry;
  }

  private int getFirstSlot(long hash) {
    return SET_SLOTS
        * (int) (((hash >>> Integer.SIZE) * (slots.length / SET_SLOTS)) >>> Integer.SIZE);
  }

  private static boolean hasTag(long slotValue, long hash) {
    return (slotValue & ~OFFSET_MASK) == hash << OFFSET_BITS;
  }
}
