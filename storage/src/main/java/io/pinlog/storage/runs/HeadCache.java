package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The writer's cache of stream states, without an object per entry: a ring of entries, and a
 * set-associative index into it. A state is updated in place, and the oldest entries are
 * overwritten. The ring grows on demand to the store's share of the node's budget.
 */
final class HeadCache {
  private static final int MIN_RING_BYTES = 1 << 10;

  /** Bounds the pause of an extension, which hashes every entry again. */
  private static final int MAX_RING_BYTES = 32 << 20;

  private static final int RING_BYTES_PER_SLOT = 20;
  private static final int SET_SLOTS = 8;

  // An entry is three lengths of one byte, the key and the state.
  private static final int KEY_LENGTH = 0;
  private static final int STATE_LENGTH = 1;
  private static final int STATE_CAPACITY = 2;
  private static final int KEY = 3;
  private static final int MAX_LENGTH = 250;

  /** Lets the position in a state grow without a new entry. */
  private static final int SPARE_BYTES = 2;

  /**
   * A slot is the low bits of a hash, and the count of bytes that were written before its entry.
   */
  private static final int OFFSET_BITS = 44;

  private static final long OFFSET_MASK = (1L << OFFSET_BITS) - 1;

  private final LongSupplier budgetBytes;
  private final LongSupplier hashSeed;
  private byte[] ring = Bytes.EMPTY;
  private long[] slots = new long[SET_SLOTS];

  /** Always above the ring's length, so that an empty slot counts as overwritten. */
  private long writtenBytes = 1;

  /** The value of {@code writtenBytes} at the start of the current pass over the ring. */
  private long passStart = 1;

  HeadCache(LongSupplier budgetBytes, LongSupplier hashSeed) {
    this.hashSeed = hashSeed;
    this.budgetBytes = budgetBytes;
  }

  @Nullable ByteString findState(byte[] key, long hash) {
    int slot = findSlot(key, hash);
    if (slot < 0) {
      return null;
    }
    int entry = getEntry(slots[slot]);
    return ByteString.copyFrom(ring, entry + KEY + key.length, ring[entry + STATE_LENGTH] & 0xff);
  }

  /** Returns whether a new entry overwrites another. */
  boolean isFull() {
    return passStart > ring.length + 1L;
  }

  long prefetchSlots(long hash) {
    int first = getFirstSlot(hash);
    return slots[first] + slots[first + SET_SLOTS - 1];
  }

  long prefetchEntry(long hash) {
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

  void putState(byte[] key, long hash, ByteString state) {
    int slot = findSlot(key, hash);
    int entry = slot < 0 ? -1 : getEntry(slots[slot]);
    if (slot >= 0 && state.size() > (ring[entry + STATE_CAPACITY] & 0xff)) {
      slots[slot] = 0;
      entry = -1;
    }
    if (entry < 0) {
      if (key.length > MAX_LENGTH || state.size() > MAX_LENGTH) {
        return;
      }
      entry = addEntry(key, hash, state.size() + SPARE_BYTES);
    }
    ring[entry + STATE_LENGTH] = (byte) state.size();
    state.copyTo(ring, entry + KEY + key.length);
  }

  /** Removes the state of every key that has {@code hash}. */
  void removeState(long hash) {
    int first = getFirstSlot(hash);
    for (int slot = first; slot < first + SET_SLOTS; slot++) {
      if (hasTag(slots[slot], hash)) {
        slots[slot] = 0;
      }
    }
  }

  void clearEntries() {
    resizeRing(0);
  }

  /** Empties the cache if further stores have reduced its share to less than half of its size. */
  void enforceBudget() {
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
    while (writtenBytes - passStart + entryBytes > ring.length) {
      extendOrWrap();
    }
    int entry = (int) (writtenBytes - passStart);
    addSlot(hash, entry);
    writtenBytes += entryBytes;
    ring[entry + KEY_LENGTH] = (byte) key.length;
    ring[entry + STATE_CAPACITY] = (byte) stateCapacity;
    System.arraycopy(key, 0, ring, entry + KEY, key.length);
    return entry;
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
    int ringBytes = Math.clamp(2L * ring.length, MIN_RING_BYTES, getMaxRingBytes());
    if (ringBytes > ring.length + ring.length / 8) {
      extendRing(ringBytes);
    } else if (writtenBytes > OFFSET_MASK / 2) {
      resizeRing(ringBytes);
    } else {
      passStart += ring.length;
      writtenBytes = passStart;
    }
  }

  /** The entries keep their offsets, and are hashed again in that order. */
  private void extendRing(int ringBytes) {
    BitSet entries = new BitSet(ring.length);
    for (long slotValue : slots) {
      if (isIntact(slotValue)) {
        entries.set(getEntry(slotValue));
      }
    }
    byte[] previous = ring;
    resizeRing(ringBytes);
    System.arraycopy(previous, 0, ring, 0, previous.length);
    writtenBytes += previous.length;
    long seed = hashSeed.getAsLong();
    entries.stream()
        .forEach(
            entry ->
                addSlot(
                    RunKeys.hashKey(ring, entry + KEY, ring[entry + KEY_LENGTH] & 0xff, seed),
                    entry));
  }

  private void resizeRing(int ringBytes) {
    ring = new byte[ringBytes];
    slots = new long[Math.max(1, ringBytes / RING_BYTES_PER_SLOT / SET_SLOTS) * SET_SLOTS];
    passStart = ringBytes + 1L;
    writtenBytes = passStart;
  }

  private int getMaxRingBytes() {
    return Math.clamp(
        budgetBytes.getAsLong() * RING_BYTES_PER_SLOT / (RING_BYTES_PER_SLOT + Long.BYTES),
        MIN_RING_BYTES,
        MAX_RING_BYTES);
  }

  private int getEntry(long slotValue) {
    int entry = (int) ((slotValue & OFFSET_MASK) - passStart);
    return entry < 0 ? entry + ring.length : entry;
  }

  private int getFirstSlot(long hash) {
    return SET_SLOTS * (int) Math.unsignedMultiplyHigh(hash, slots.length / SET_SLOTS);
  }

  private static boolean hasTag(long slotValue, long hash) {
    return (slotValue & ~OFFSET_MASK) == hash << OFFSET_BITS;
  }
}
