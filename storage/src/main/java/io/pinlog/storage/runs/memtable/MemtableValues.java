package io.pinlog.storage.runs.memtable;

import static io.pinlog.storage.runs.memtable.MemtableKeys.LAST_VALUE;
import static io.pinlog.storage.runs.memtable.MemtableKeys.NONE;

import com.google.protobuf.ByteString;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.Cursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stream states and table values of a memtable. A key links to its versions from newest to
 * oldest, and a reader skips those at or above its address limit.
 */
public final class MemtableValues {
  private static final int KEY = 0;
  private static final int PREVIOUS = 4;

  /** Negative for a tombstone. */
  private static final int LENGTH = 8;

  private static final int CONTENT = 12;

  /** A scan prefetches only after this many keys. */
  private static final int SHORT_SCAN_KEY_COUNT = 16;

  private final MemtableKeys keys;
  private final PagedBuffer buffer;

  MemtableValues(MemtableKeys keys, PagedBuffer buffer) {
    this.keys = keys;
    this.buffer = buffer;
  }

  /** Returns the limit that includes everything written so far. */
  public int getLimit() {
    return buffer.getSizeBytes();
  }

  /** Adds a version of {@code key}. A null {@code value} deletes it. */
  public void addValue(int key, @Nullable ByteString value) {
    int length = value == null ? -1 : value.size();
    int version = buffer.allocateBytes(CONTENT + Math.max(0, length));
    buffer.putInt(version + KEY, key);
    buffer.putInt(version + PREVIOUS, keys.getLink(key, LAST_VALUE));
    buffer.putInt(version + LENGTH, length);
    if (value != null) {
      buffer.putBytes(version + CONTENT, value);
    }
    keys.setLink(key, LAST_VALUE, version);
  }

  /** Unlinks the versions from {@code limit}. They keep their space, as a reader may be at one. */
  public void rollBack(int limit) {
    for (int version = limit; version < getLimit(); ) {
      int previous = buffer.getInt(version + PREVIOUS);
      if (previous < limit) {
        keys.setLink(buffer.getInt(version + KEY), LAST_VALUE, previous);
      }
      version += PagedBuffer.alignLength(CONTENT + Math.max(0, buffer.getInt(version + LENGTH)));
    }
  }

  /** Returns the newest version of {@code key} below {@code limit}. Both may be {@code NONE}. */
  public int findVersion(int key, int limit) {
    int version = key == NONE ? NONE : keys.getLink(key, LAST_VALUE);
    while (version >= limit) {
      version = buffer.getInt(version + PREVIOUS);
    }
    return version;
  }

  /** Returns null for a tombstone. */
  public byte @Nullable [] copyContent(int version) {
    int length = buffer.getInt(version + LENGTH);
    return length < 0 ? null : buffer.copyBytes(version + CONTENT, length);
  }

  /**
   * Adds cursors, whose keys are disjoint, for the tables from {@code startKey} to {@code endKey}.
   */
  public void openCursors(byte[] startKey, byte[] endKey, int limit, List<Cursor> cursors) {
    int endTableId = endKey[0] + (endKey.length > 1 ? 1 : 0);
    for (int tableId = startKey[0]; tableId < endTableId; tableId++) {
      for (int[] sortedKeys : keys.getSortedKeys(tableId)) {
        cursors.add(new ValueCursor(sortedKeys, keys.findIndex(sortedKeys, startKey), limit));
      }
    }
  }

  private final class ValueCursor extends Cursor {
    private final int[] sortedKeys;
    private final int limit;
    private int index;
    private int prefetchIndex;

    ValueCursor(int[] sortedKeys, int index, int limit) {
      this.sortedKeys = sortedKeys;
      this.index = index;
      this.limit = limit;
      prefetchIndex = index + SHORT_SCAN_KEY_COUNT;
    }

    @Override
    public boolean advanceEntry() {
      while (index < sortedKeys.length) {
        if (index == prefetchIndex) {
          prefetchIndex = keys.prefetchKeys(sortedKeys, index, buffer);
        }
        int key = sortedKeys[index++];
        int version = findVersion(key, limit);
        if (version != NONE) {
          byte[] value = copyContent(version);
          keys.loadKey(key, this);
          deleted = value == null;
          valueBytes = value == null ? Bytes.EMPTY : value;
          valueLength = valueBytes.length;
          return true;
        }
      }
      return false;
    }
  }
}
