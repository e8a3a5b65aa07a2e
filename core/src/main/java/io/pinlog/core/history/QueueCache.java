package io.pinlog.core.history;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * An immutable copy of every entry of {@link Table#DUE_TASKS} below {@code endKey}. An LSM tree
 * keeps a tombstone for each deleted key, so a scan from the front of a queue would otherwise visit
 * every recently deleted entry.
 */
public final class QueueCache {
  private static final int TARGET_ENTRY_COUNT = 4096;
  private static final byte[] TABLE_START = {(byte) Table.DUE_TASKS.id()};
  private static final byte[] TABLE_END = {(byte) (Table.DUE_TASKS.id() + 1)};

  public static final QueueCache EMPTY =
      new QueueCache(TreePMap.empty(Arrays::compareUnsigned), TABLE_START);

  private final TreePMap<byte[], byte[]> entries;
  private final byte[] endKey;

  private QueueCache(TreePMap<byte[], byte[]> entries, byte[] endKey) {
    this.entries = entries;
    this.endKey = endKey;
  }

  /** Returns the cache of {@code database}, which already contains {@code writes}. */
  public QueueCache applyWrites(
      NavigableMap<byte[], byte @Nullable []> writes, KeyValueReader database) {
    TreePMap<byte[], byte[]> updated = entries;
    for (Map.Entry<byte[], byte @Nullable []> write :
        writes.subMap(TABLE_START, endKey).entrySet()) {
      byte[] value = write.getValue();
      updated = value == null ? updated.minus(write.getKey()) : updated.plus(write.getKey(), value);
    }
    if (updated.size() > 2 * TARGET_ENTRY_COUNT) {
      return truncateEntries(updated);
    }
    if (updated.size() >= TARGET_ENTRY_COUNT / 2 || Arrays.equals(endKey, TABLE_END)) {
      return new QueueCache(updated, endKey);
    }
    NavigableMap<byte[], byte[]> extended = new TreeMap<>(updated);
    boolean complete =
        database.scanRange(
            endKey,
            TABLE_END,
            (key, value) -> {
              extended.put(key, value);
              return extended.size() <= TARGET_ENTRY_COUNT;
            });
    updated = TreePMap.fromSortedMap(extended);
    return complete ? new QueueCache(updated, TABLE_END) : truncateEntries(updated);
  }

  /** Scans any table, and reads from {@code database} only what is not cached. */
  public boolean scanRange(
      KeyValueReader database,
      byte[] scanStart,
      byte[] scanEnd,
      BiPredicate<byte[], byte[]> visitor) {
    if (scanStart[0] != Table.DUE_TASKS.id() || Arrays.compareUnsigned(scanStart, endKey) >= 0) {
      return database.scanRange(scanStart, scanEnd, visitor);
    }
    for (Map.Entry<byte[], byte[]> entry : entries.subMap(scanStart, scanEnd).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return false;
      }
    }
    return Arrays.compareUnsigned(scanEnd, endKey) <= 0
        || database.scanRange(endKey, scanEnd, visitor);
  }

  private static QueueCache truncateEntries(TreePMap<byte[], byte[]> entries) {
    byte[] newEndKey = entries.keySet().stream().skip(TARGET_ENTRY_COUNT).findFirst().orElseThrow();
    return new QueueCache(entries.headMap(newEndKey), newEndKey);
  }
}
