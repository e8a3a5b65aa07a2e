package io.pinlog.core.history.keyvalue;

import io.pinlog.core.history.KeyValueReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Uncommitted writes over a committed state, with one savepoint. */
final class WriteBuffer implements KeyValueReader {
  private final KeyValueReader committed;

  /** A null value is a deletion. */
  private final NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(KeyLayout.KEY_ORDER);

  private final Deque<Runnable> undoLog = new ArrayDeque<>();
  private long sizeBytes;

  WriteBuffer(KeyValueReader committed) {
    this.committed = committed;
  }

  @Override
  public byte @Nullable [] getValue(byte[] key) {
    return writes.containsKey(key) ? writes.get(key) : committed.getValue(key);
  }

  @Override
  public boolean scanRange(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    // A copy, because the visitor may write.
    NavigableMap<byte[], byte @Nullable []> remaining =
        new TreeMap<>(writes.subMap(startKey, endKey));
    return committed.scanRange(
            startKey,
            endKey,
            (key, value) -> {
              boolean overwritten = remaining.containsKey(key);
              return drainWrites(remaining, key, visitor)
                  && (overwritten || visitor.test(key, value));
            })
        && drainWrites(remaining, endKey, visitor);
  }

  void writeValue(byte[] key, byte @Nullable [] value) {
    int previousCount = writes.size();
    byte[] previous = writes.put(key, value);
    addUndoAction(
        writes.size() > previousCount ? () -> writes.remove(key) : () -> writes.put(key, previous));
    sizeBytes += key.length + (value == null ? 0L : value.length);
  }

  void addUndoAction(Runnable action) {
    undoLog.push(action);
  }

  void setSavepoint() {
    undoLog.clear();
  }

  void rollbackToSavepoint() {
    while (!undoLog.isEmpty()) {
      undoLog.pop().run();
    }
  }

  NavigableMap<byte[], byte @Nullable []> getWrites() {
    return writes;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Removes and visits the writes up to and including {@code maxKey}. */
  private static boolean drainWrites(
      NavigableMap<byte[], byte @Nullable []> remaining,
      byte[] maxKey,
      BiPredicate<byte[], byte[]> visitor) {
    while (!remaining.isEmpty() && Arrays.compareUnsigned(remaining.firstKey(), maxKey) <= 0) {
      byte[] key = remaining.firstKey();
      byte[] value = remaining.remove(key);
      if (value != null && !visitor.test(key, value)) {
        return false;
      }
    }
    return true;
  }
}
