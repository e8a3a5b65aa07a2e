package io.pinlog.engine.json;

import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A map that shares its unchanged entries with its copies. See {@link SharedCollection}. */
@SuppressWarnings({
  "NullAway",
  "serial",
  "MissingOverride",
  "UngroupedOverloads"
}) // It mirrors its superclass of JDK 21.
final class SharedMap extends TreeMap<Object, Object> implements SharedCollection {
  private final ChunkedArray chunks;
  private volatile boolean isInflated;

  /** The insertions and removals before its inflation. */
  private int changeCount;

  /** {@code chunks} has the entries of an {@link EntryCodec}, sorted by {@code order}. */
  SharedMap(Comparator<@Nullable Object> order, ChunkedArray chunks) {
    super(order);
    this.chunks = chunks;
  }

  /** Lets an empty tree take the entries without comparing them. */
  static final class SortedEntries extends TreeMap<Object, Object> {
    private final List<?> entries;

    SortedEntries(Comparator<Object> order, Object[] entries) {
      super(order);
      this.entries = Arrays.asList(entries);
    }

    @Override
    public int size() {
      return entries.size();
    }

    @Override
    public Set<Map.Entry<Object, Object>> entrySet() {
      return new AbstractSet<>() {
        @Override
        public int size() {
          return entries.size();
        }

        @Override
        @SuppressWarnings("unchecked") // An EntryCodec has created them.
        public Iterator<Map.Entry<Object, Object>> iterator() {
          return (Iterator<Map.Entry<Object, Object>>) entries.iterator();
        }
      };
    }
  }

  @Override
  public @Nullable ChunkedArray findChunks() {
    return isInflated ? null : chunks;
  }

  @Override
  public ChunkedArray getLastChunks() {
    return chunks;
  }

  private void inflateCollection() {
    if (!isInflated) {
      // Several threads may read a stored state through a wrapper that a constructor has added.
      synchronized (this) {
        if (!isInflated) {
          super.putAll(new SortedEntries(comparator(), chunks.takeItems()));
          isInflated = true;
        }
      }
    }
  }

  @Override
  public int size() {
    return isInflated ? super.size() : chunks.getSize();
  }

  private int searchKey(Object key) {
    return chunks.searchItem(
        entry -> comparator().compare(key, EntryCodec.asEntry(entry).getKey()));
  }

  @Override
  public boolean containsKey(Object key) {
    return isInflated ? super.containsKey(key) : searchKey(key) >= 0;
  }

  @Override
  public Object get(Object key) {
    if (isInflated) {
      return super.get(key);
    }
    int index = searchKey(key);
    return index < 0 ? null : EntryCodec.asEntry(chunks.getItem(index)).getValue();
  }

  @Override
  public Object put(Object key, Object value) {
    if (isInflated) {
      return super.put(key, value);
    }
    int index = searchKey(key);
    if (index < 0) {
      chunks.insertItem(-1 - index, EntryCodec.createEntry(key, value));
      changeCount++;
      return null;
    }
    Map.Entry<?, ?> replaced = EntryCodec.asEntry(chunks.getItem(index));
    chunks.setItem(index, EntryCodec.createEntry(replaced.getKey(), value));
    return replaced.getValue();
  }

  @Override
  public Object remove(Object key) {
    if (isInflated) {
      return super.remove(key);
    }
    int index = searchKey(key);
    if (index < 0) {
      return null;
    }
    changeCount++;
    return EntryCodec.asEntry(chunks.removeItem(index)).getValue();
  }

  @Override
  public Object putIfAbsent(Object key, Object value) {
    Object old = get(key);
    return old == null ? put(key, value) : old;
  }

  @Override
  public Object computeIfAbsent(Object key, Function<Object, ?> function) {
    if (isInflated || function == null) {
      inflateCollection();
      return super.computeIfAbsent(key, function);
    }
    Object old = get(key);
    Object value =
        old != null ? old : computeValue(key, null, (other, none) -> function.apply(key));
    if (old == null && value != null) {
      put(key, value);
    }
    return value;
  }

  @Override
  public Object computeIfPresent(Object key, BiFunction<Object, Object, ?> function) {
    if (isInflated || function == null) {
      inflateCollection();
      return super.computeIfPresent(key, function);
    }
    return get(key) == null ? null : compute(key, function);
  }

  @Override
  public Object compute(Object key, BiFunction<Object, Object, ?> function) {
    if (isInflated || function == null) {
      inflateCollection();
      return super.compute(key, function);
    }
    Object value = computeValue(key, get(key), function);
    if (value == null) {
      remove(key);
    } else {
      put(key, value);
    }
    return value;
  }

  @Override
  public Object merge(Object key, Object value, BiFunction<Object, Object, ?> function) {
    if (isInflated || function == null || value == null) {
      inflateCollection();
      return super.merge(key, value, function);
    }
    return compute(key, (other, old) -> old == null ? value : function.apply(old, value));
  }

  private Object computeValue(Object key, Object old, BiFunction<Object, Object, ?> function) {
    int expectedChangeCount = changeCount;
    int expectedSize = size();
    Object value = function.apply(key, old);
    if (changeCount != expectedChangeCount || size() != expectedSize) {
      throw new ConcurrentModificationException();
    }
    return value;
  }

  @Override
  public boolean containsValue(Object value) {
    inflateCollection();
    return super.containsValue(value);
  }

  @Override
  public Object firstKey() {
    inflateCollection();
    return super.firstKey();
  }

  @Override
  public Object lastKey() {
    inflateCollection();
    return super.lastKey();
  }

  @Override
  public void putAll(Map<?, ?> entries) {
    inflateCollection();
    super.putAll(entries);
  }

  @Override
  public void clear() {
    inflateCollection();
    super.clear();
  }

  @Override
  public Object clone() {
    inflateCollection();
    return super.clone();
  }

  @Override
  public Map.Entry<Object, Object> firstEntry() {
    inflateCollection();
    return super.firstEntry();
  }

  @Override
  public Map.Entry<Object, Object> lastEntry() {
    inflateCollection();
    return super.lastEntry();
  }

  @Override
  public Map.Entry<Object, Object> pollFirstEntry() {
    inflateCollection();
    return super.pollFirstEntry();
  }

  @Override
  public Map.Entry<Object, Object> pollLastEntry() {
    inflateCollection();
    return super.pollLastEntry();
  }

  @Override
  public Map.Entry<Object, Object> lowerEntry(Object key) {
    inflateCollection();
    return super.lowerEntry(key);
  }

  @Override
  public Object lowerKey(Object key) {
    inflateCollection();
    return super.lowerKey(key);
  }

  @Override
  public Map.Entry<Object, Object> floorEntry(Object key) {
    inflateCollection();
    return super.floorEntry(key);
  }

  @Override
  public Object floorKey(Object key) {
    inflateCollection();
    return super.floorKey(key);
  }

  @Override
  public Map.Entry<Object, Object> ceilingEntry(Object key) {
    inflateCollection();
    return super.ceilingEntry(key);
  }

  @Override
  public Object ceilingKey(Object key) {
    inflateCollection();
    return super.ceilingKey(key);
  }

  @Override
  public Map.Entry<Object, Object> higherEntry(Object key) {
    inflateCollection();
    return super.higherEntry(key);
  }

  @Override
  public Object higherKey(Object key) {
    inflateCollection();
    return super.higherKey(key);
  }

  @Override
  public Set<Object> keySet() {
    inflateCollection();
    return super.keySet();
  }

  @Override
  public NavigableSet<Object> navigableKeySet() {
    inflateCollection();
    return super.navigableKeySet();
  }

  @Override
  public NavigableSet<Object> descendingKeySet() {
    inflateCollection();
    return super.descendingKeySet();
  }

  @Override
  public Collection<Object> values() {
    inflateCollection();
    return super.values();
  }

  @Override
  public Set<Map.Entry<Object, Object>> entrySet() {
    inflateCollection();
    return super.entrySet();
  }

  @Override
  public NavigableMap<Object, Object> descendingMap() {
    inflateCollection();
    return super.descendingMap();
  }

  @Override
  public NavigableMap<Object, Object> subMap(
      Object from, boolean includesFrom, Object to, boolean includesTo) {
    inflateCollection();
    return super.subMap(from, includesFrom, to, includesTo);
  }

  @Override
  public SortedMap<Object, Object> subMap(Object from, Object to) {
    inflateCollection();
    return super.subMap(from, to);
  }

  @Override
  public NavigableMap<Object, Object> headMap(Object to, boolean isInclusive) {
    inflateCollection();
    return super.headMap(to, isInclusive);
  }

  @Override
  public SortedMap<Object, Object> headMap(Object to) {
    inflateCollection();
    return super.headMap(to);
  }

  @Override
  public NavigableMap<Object, Object> tailMap(Object from, boolean isInclusive) {
    inflateCollection();
    return super.tailMap(from, isInclusive);
  }

  @Override
  public SortedMap<Object, Object> tailMap(Object from) {
    inflateCollection();
    return super.tailMap(from);
  }

  @Override
  public boolean replace(Object key, Object expected, Object value) {
    inflateCollection();
    return super.replace(key, expected, value);
  }

  @Override
  public Object replace(Object key, Object value) {
    inflateCollection();
    return super.replace(key, value);
  }

  @Override
  public void forEach(BiConsumer<Object, Object> action) {
    inflateCollection();
    super.forEach(action);
  }

  @Override
  public void replaceAll(BiFunction<Object, Object, ?> function) {
    inflateCollection();
    super.replaceAll(function);
  }
}
