package io.pinlog.core.history.keyvalue;

import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/** Reads a persistent sorted map. */
record SortedMapSnapshot(TreePMap<byte[], byte[]> entries) implements KeyValueDatabase.Snapshot {
  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return entries.get(key);
  }

  @Override
  public boolean scanRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> entry : entries.subMap(startKey, endKey).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void close() {}
}
