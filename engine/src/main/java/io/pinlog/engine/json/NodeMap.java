package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;

import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The map of engine version 2, with one entry object for each mapping, as in a {@code HashMap}. A
 * {@code TreeMap} moves another key into the entry of a removed one, depending on the tree's shape,
 * which differs between a live step and a replay.
 *
 * <p>Its superclass stays empty, and only permits a cast to {@code TreeMap}.
 */
@SuppressWarnings({"NullAway", "serial", "UngroupedOverloads"}) // It mirrors its superclass.
class NodeMap extends TreeMap<Object, @Nullable Object> {
  private final NavigableMap<Object, Map.Entry<Object, Object>> nodes;

  /** The insertions and removals by key. */
  int changeCount;

  NodeMap(Comparator<@Nullable Object> order) {
    this(new TreeMap<>(order));
  }

  private NodeMap(NavigableMap<Object, Map.Entry<Object, Object>> nodes) {
    super(nodes.comparator());
    this.nodes = nodes;
  }

  NavigableMap<Object, Map.Entry<Object, Object>> getNodes() {
    return nodes;
  }

  /** Returns whether this is a range or the reverse of another map. */
  final boolean isView() {
    return !(nodes instanceof TreeMap);
  }

  /** Fills an empty map that is no view in linear time, if {@code entries} has its order. */
  @SuppressWarnings("unchecked") // The values are nodes again before the method returns.
  final void loadEntries(Map<?, ?> entries) {
    Map<Object, Object> tree = (Map<Object, Object>) (Map<?, ?>) nodes;
    tree.putAll(entries);
    tree.replaceAll(AbstractMap.SimpleEntry::new);
  }

  @Override
  public int size() {
    return getNodes().size();
  }

  @Override
  public boolean isEmpty() {
    return getNodes().isEmpty();
  }

  @Override
  public boolean containsKey(Object key) {
    return getNodes().containsKey(key);
  }

  @Override
  public Object get(Object key) {
    Map.Entry<Object, Object> node = getNodes().get(key);
    return node == null ? null : node.getValue();
  }

  @Override
  public Object put(Object key, Object value) {
    Map.Entry<Object, Object> node =
        getNodes().putIfAbsent(key, new AbstractMap.SimpleEntry<>(key, value));
    if (node == null) {
      changeCount++;
      return null;
    }
    return node.setValue(value);
  }

  @Override
  public Object remove(Object key) {
    Map.Entry<Object, Object> node = getNodes().remove(key);
    if (node == null) {
      return null;
    }
    changeCount++;
    return node.getValue();
  }

  @Override
  public Object putIfAbsent(Object key, Object value) {
    Object old = get(key);
    return old == null ? put(key, value) : old;
  }

  @Override
  public Object computeIfAbsent(Object key, Function<Object, ?> function) {
    requireNonNull(function);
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
    requireNonNull(function);
    return get(key) == null ? null : compute(key, function);
  }

  @Override
  public Object compute(Object key, BiFunction<Object, Object, ?> function) {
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
    requireNonNull(value);
    requireNonNull(function);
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
  public boolean replace(Object key, Object expected, Object value) {
    boolean matches = containsKey(key) && Objects.equals(expected, get(key));
    if (matches) {
      put(key, value);
    }
    return matches;
  }

  @Override
  public Object replace(Object key, Object value) {
    return containsKey(key) ? put(key, value) : null;
  }

  @Override
  public void putAll(Map<?, ?> entries) {
    entries.forEach(this::put);
  }

  @Override
  public boolean containsValue(Object value) {
    return values().contains(value);
  }

  @Override
  public void clear() {
    getNodes().clear();
  }

  @Override
  public Object clone() {
    NodeMap copy = new NodeMap(comparator());
    copy.loadEntries(this);
    return copy;
  }

  @Override
  public void forEach(BiConsumer<Object, Object> action) {
    requireNonNull(action);
    getNodes().forEach((key, node) -> action.accept(key, node.getValue()));
  }

  @Override
  public void replaceAll(BiFunction<Object, Object, ?> function) {
    requireNonNull(function);
    getNodes().forEach((key, node) -> node.setValue(function.apply(key, node.getValue())));
  }

  @Override
  public Set<Map.Entry<Object, Object>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return NodeMap.this.size();
      }

      @Override
      public Iterator<Map.Entry<Object, Object>> iterator() {
        return getNodes().values().iterator();
      }

      @Override
      public boolean contains(Object item) {
        return item instanceof Map.Entry<?, ?> entry
            && containsKey(entry.getKey())
            && Objects.equals(get(entry.getKey()), entry.getValue());
      }

      @Override
      public boolean remove(Object item) {
        return item instanceof Map.Entry<?, ?> entry
            && NodeMap.this.remove(entry.getKey(), entry.getValue());
      }
    };
  }

  @Override
  public Collection<Object> values() {
    return new AbstractCollection<>() {
      @Override
      public int size() {
        return NodeMap.this.size();
      }

      @Override
      public Iterator<Object> iterator() {
        Iterator<Map.Entry<Object, Object>> entries = getNodes().values().iterator();
        return new Iterator<>() {
          @Override
          public boolean hasNext() {
            return entries.hasNext();
          }

          @Override
          public Object next() {
            return entries.next().getValue();
          }

          @Override
          public void remove() {
            entries.remove();
          }
        };
      }
    };
  }

  private static Map.Entry<Object, Object> copyEntry(
      Map.Entry<Object, Map.Entry<Object, Object>> entry) {
    return entry == null ? null : new AbstractMap.SimpleImmutableEntry<>(entry.getValue());
  }

  @Override
  public Object firstKey() {
    return getNodes().firstKey();
  }

  @Override
  public Object lastKey() {
    return getNodes().lastKey();
  }

  @Override
  public Map.Entry<Object, Object> firstEntry() {
    return copyEntry(getNodes().firstEntry());
  }

  @Override
  public Map.Entry<Object, Object> lastEntry() {
    return copyEntry(getNodes().lastEntry());
  }

  @Override
  public Map.Entry<Object, Object> pollFirstEntry() {
    return copyEntry(getNodes().pollFirstEntry());
  }

  @Override
  public Map.Entry<Object, Object> pollLastEntry() {
    return copyEntry(getNodes().pollLastEntry());
  }

  @Override
  public Map.Entry<Object, Object> lowerEntry(Object key) {
    return copyEntry(getNodes().lowerEntry(key));
  }

  @Override
  public Object lowerKey(Object key) {
    return getNodes().lowerKey(key);
  }

  @Override
  public Map.Entry<Object, Object> floorEntry(Object key) {
    return copyEntry(getNodes().floorEntry(key));
  }

  @Override
  public Object floorKey(Object key) {
    return getNodes().floorKey(key);
  }

  @Override
  public Map.Entry<Object, Object> ceilingEntry(Object key) {
    return copyEntry(getNodes().ceilingEntry(key));
  }

  @Override
  public Object ceilingKey(Object key) {
    return getNodes().ceilingKey(key);
  }

  @Override
  public Map.Entry<Object, Object> higherEntry(Object key) {
    return copyEntry(getNodes().higherEntry(key));
  }

  @Override
  public Object higherKey(Object key) {
    return getNodes().higherKey(key);
  }

  @Override
  public Set<Object> keySet() {
    return navigableKeySet();
  }

  @Override
  public NavigableSet<Object> navigableKeySet() {
    return getNodes().navigableKeySet();
  }

  @Override
  public NavigableSet<Object> descendingKeySet() {
    return getNodes().descendingKeySet();
  }

  @Override
  public NavigableMap<Object, Object> descendingMap() {
    return new NodeMap(getNodes().descendingMap());
  }

  @Override
  public NavigableMap<Object, Object> subMap(
      Object from, boolean includesFrom, Object to, boolean includesTo) {
    return new NodeMap(getNodes().subMap(from, includesFrom, to, includesTo));
  }

  @Override
  public SortedMap<Object, Object> subMap(Object from, Object to) {
    return subMap(from, true, to, false);
  }

  @Override
  public NavigableMap<Object, Object> headMap(Object to, boolean isInclusive) {
    return new NodeMap(getNodes().headMap(to, isInclusive));
  }

  @Override
  public SortedMap<Object, Object> headMap(Object to) {
    return headMap(to, false);
  }

  @Override
  public NavigableMap<Object, Object> tailMap(Object from, boolean isInclusive) {
    return new NodeMap(getNodes().tailMap(from, isInclusive));
  }

  @Override
  public SortedMap<Object, Object> tailMap(Object from) {
    return tailMap(from, true);
  }
}
