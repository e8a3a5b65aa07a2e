package io.pinlog.engine.json;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NodeMap} that shares its unchanged entries with its copies. See {@link
 * SharedCollection}.
 */
@SuppressWarnings({"NullAway", "serial"}) // It mirrors its superclass.
final class SharedNodeMap extends NodeMap implements SharedCollection {
  /** Performs the operations on single keys, none of which inflates it. */
  private final SharedMap shared;

  private volatile boolean isInflated;

  /** {@code chunks} has the entries of an {@link EntryCodec}, sorted by {@code order}. */
  SharedNodeMap(Comparator<@Nullable Object> order, ChunkedArray chunks) {
    super(order);
    shared = new SharedMap(order, chunks);
  }

  @Override
  public @Nullable ChunkedArray findChunks() {
    return isInflated ? null : getLastChunks();
  }

  @Override
  public ChunkedArray getLastChunks() {
    return shared.getLastChunks();
  }

  @Override
  NavigableMap<Object, Map.Entry<Object, Object>> getNodes() {
    if (!isInflated) {
      // Several threads may read a stored state through a wrapper that a constructor has added.
      synchronized (this) {
        if (!isInflated) {
          loadEntries(new SharedMap.SortedEntries(comparator(), getLastChunks().takeItems()));
          isInflated = true;
        }
      }
    }
    return super.getNodes();
  }

  @Override
  public int size() {
    return isInflated ? super.size() : shared.size();
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  @Override
  public boolean containsKey(Object key) {
    return isInflated ? super.containsKey(key) : shared.containsKey(key);
  }

  @Override
  public Object get(Object key) {
    return isInflated ? super.get(key) : shared.get(key);
  }

  @Override
  public Object put(Object key, Object value) {
    if (isInflated) {
      return super.put(key, value);
    }
    int oldSize = size();
    Object old = shared.put(key, value);
    changeCount += size() - oldSize;
    return old;
  }

  @Override
  public Object remove(Object key) {
    if (isInflated) {
      return super.remove(key);
    }
    int oldSize = size();
    Object old = shared.remove(key);
    changeCount += oldSize - size();
    return old;
  }
}
