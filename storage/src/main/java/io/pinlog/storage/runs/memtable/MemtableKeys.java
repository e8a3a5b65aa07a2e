package io.pinlog.storage.runs.memtable;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.RunKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct keys of a memtable, each identified by its address. A key is never removed. Keys are
 * hashed when they are added, and sorted only when a scan or the flush needs their order. One
 * thread adds keys, and any thread may read.
 */
public final class MemtableKeys {
  public static final int NONE = -1;

  // The links of a key, which the values and the records maintain.
  static final int LAST_VALUE = 0;
  static final int FIRST_ROW = 4;
  public static final int LAST_ROW = 8;
  static final int LAST_SKIP_ROW = 12;

  private static final int PREVIOUS_IN_TABLE = 16;
  private static final int LENGTH = 20;

  /** The key follows as big-endian words, the last of them padded with zeros. */
  private static final int WORDS = 24;

  private static final int ADDRESS_BITS = 28;
  private static final int PREFETCH_KEY_COUNT = 64;
  private static final int PREFETCH_BYTES = 32;

  /** The keys of a table up to {@code lastKey}, as sorted arrays of decreasing lengths. */
  private record SortedKeys(int lastKey, List<int[]> segments) {}

  /** See {@code AppendPrefetcher.loadedSum}. */
  long loadedSum;

  public final HashIndex index = new HashIndex();

  private final PagedBuffer buffer;

  /** By table ID, the address of the newest key plus one. */
  private final AtomicIntegerArray lastKeys = new AtomicIntegerArray(RunKeys.TABLE_COUNT);

  private final AtomicReferenceArray<@Nullable SortedKeys> sortedKeys =
      new AtomicReferenceArray<>(RunKeys.TABLE_COUNT);

  MemtableKeys(PagedBuffer buffer) {
    this.buffer = buffer;
  }

  public int findKey(byte[] bytes, long hash) {
    int key = NONE;
    do {
      key = index.findAddress(hash, key);
    } while (key != NONE && compareKey(key, bytes) != 0);
    return key;
  }

  /** Returns the address of the key, which is added if it is absent. */
  public int internKey(byte[] bytes, long hash) {
    int key = findKey(bytes, hash);
    if (key != NONE) {
      return key;
    }
    checkArgument(
        bytes.length <= RunKeys.MAX_KEY_BYTES,
        "Expected a key of at most %s bytes, found %s",
        RunKeys.MAX_KEY_BYTES,
        bytes.length);
    key = buffer.allocateBytes(WORDS + bytes.length);
    buffer.putLong(key + LAST_VALUE, NONE);
    buffer.putLong(key + LAST_ROW, NONE);
    buffer.putInt(key + PREVIOUS_IN_TABLE, lastKeys.getPlain(bytes[0]) - 1);
    buffer.putInt(key + LENGTH, bytes.length);
    for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
      buffer.putLong(key + WORDS + offset, Bytes.getWord(bytes, offset, bytes.length));
    }
    index.addAddress(hash, key, NONE);
    lastKeys.setRelease(bytes[0], key + 1);
    return key;
  }

  public boolean containsTable(int tableId) {
    return lastKeys.get(tableId) != 0;
  }

  public long prefetchKey(int key, int length) {
    return buffer.prefetchBytes(key, WORDS + length);
  }

  /** Loads the keys from {@code startIndex} and their last values, and returns the end index. */
  int prefetchKeys(int[] keys, int startIndex, @Nullable PagedBuffer values) {
    int endIndex = Math.min(keys.length, startIndex + PREFETCH_KEY_COUNT);
    long sum = 0;
    for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
      sum += prefetchKey(keys[keyIndex], PREFETCH_BYTES);
    }
    for (int keyIndex = startIndex; values != null && keyIndex < endIndex; keyIndex++) {
      int version = getLink(keys[keyIndex], LAST_VALUE);
      sum += version == NONE ? 0 : values.prefetchBytes(version, PREFETCH_BYTES);
    }
    loadedSum = sum;
    return endIndex;
  }

  public int getLink(int key, int link) {
    return buffer.acquireInt(key + link);
  }

  void setLink(int key, int link, int address) {
    buffer.publishInt(key + link, address);
  }

  /** Gives {@code target} a copy of the key, with space for a position after it. */
  void loadKey(int key, Cursor target) {
    int length = buffer.getInt(key + LENGTH);
    byte[] bytes = new byte[length + Long.BYTES];
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      Bytes.putLong(bytes, offset, buffer.getLong(key + WORDS + offset));
    }
    target.keyBytes = bytes;
    target.keyLength = length;
  }

  int compareKey(int key, byte[] bytes) {
    int length = buffer.getInt(key + LENGTH);
    for (int offset = 0; offset < length && offset < bytes.length; offset += Long.BYTES) {
      long word = buffer.getLong(key + WORDS + offset);
      long otherWord = Bytes.getWord(bytes, offset, bytes.length);
      if (word != otherWord) {
        return Long.compareUnsigned(word, otherWord);
      }
    }
    return length - bytes.length;
  }

  /** Returns the index of the first of the sorted {@code keys} at or above {@code bytes}. */
  int findIndex(int[] keys, byte[] bytes) {
    int low = 0;
    int high = keys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareKey(keys[middle], bytes) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the keys of a table as a few sorted arrays. A call sorts the keys added since the last
   * one, together with the arrays of similar length, so a key is sorted a logarithmic number of
   * times. Concurrent callers may repeat that work, but never wait for each other.
   */
  List<int[]> getSortedKeys(int tableId) {
    SortedKeys known = sortedKeys.get(tableId);
    int lastKey = lastKeys.get(tableId) - 1;
    int lastSortedKey = known == null ? NONE : known.lastKey();
    List<int[]> knownSegments = known == null ? List.of() : known.segments();
    if (lastKey == lastSortedKey) {
      return knownSegments;
    }
    IntStream.Builder added = IntStream.builder();
    for (int key = lastKey; key != lastSortedKey; key = buffer.getInt(key + PREVIOUS_IN_TABLE)) {
      added.add(key);
    }
    int[] segment = added.build().toArray();
    List<int[]> segments = new ArrayList<>(knownSegments);
    while (!segments.isEmpty() && segments.getLast().length < 2 * segment.length) {
      segment = Ints.concat(segments.removeLast(), segment);
    }
    segments.add(sortKeys(segment));
    sortedKeys.set(tableId, new SortedKeys(lastKey, segments));
    return segments;
  }

  /** Sorts distinct {@code keys} in place, and returns them. */
  int[] sortKeys(int[] keys) {
    sortRange(keys, new long[keys.length], 0, keys.length, 0);
    return keys;
  }

  /**
   * Sorts keys whose first {@code firstOffset} bytes are equal, 4 bytes at a time. Those bytes, the
   * count of remaining bytes (5 for more than 4) and the address form one primitive sort key.
   */
  private void sortRange(int[] keys, long[] packed, int start, int end, int firstOffset) {
    int offset = firstOffset;
    long differences = 0;
    while (differences >>> ADDRESS_BITS == 0 && end - start > 1) {
      differences = 0;
      for (int index = start; index < end; index++) {
        packed[index] = packSortKey(keys[index], offset);
        differences |= packed[index] ^ packed[start];
      }
      offset += Integer.BYTES;
    }
    if (differences == 0) {
      return;
    }
    Arrays.sort(packed, start, end);
    int groupStart = start;
    for (int index = start; index < end; index++) {
      keys[index] = (int) (packed[index] & ((1 << ADDRESS_BITS) - 1)) * Long.BYTES;
      if (index + 1 == end || (packed[index] ^ packed[index + 1]) >>> ADDRESS_BITS != 0) {
        if (index > groupStart) {
          sortRange(keys, packed, groupStart, index + 1, offset);
        }
        groupStart = index + 1;
      }
    }
  }

  private long packSortKey(int key, int offset) {
    long word = buffer.getLong(key + WORDS + (offset & -Long.BYTES));
    long part = (word << (offset % Long.BYTES * Byte.SIZE)) >>> Integer.SIZE;
    long remaining = Math.min(buffer.getInt(key + LENGTH) - offset, Integer.BYTES + 1);
    return (((part << 3) | remaining) << ADDRESS_BITS) | (key / Long.BYTES);
  }
}
