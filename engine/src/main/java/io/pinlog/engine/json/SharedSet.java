package io.pinlog.engine.json;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A set of immutable elements, which shares the unchanged ones with its copies. See {@link
 * SharedCollection}.
 */
@SuppressWarnings({
  "NullAway",
  "serial",
  "MissingOverride",
  "UngroupedOverloads",
  "DoNotCallSuggester"
}) // It mirrors its superclass of JDK 21.
final class SharedSet extends TreeSet<Object> implements SharedCollection {
  private final ChunkedArray chunks;
  private volatile boolean isInflated;

  /** {@code chunks} is sorted by {@code order}. */
  SharedSet(Comparator<@Nullable Object> order, ChunkedArray chunks) {
    super(order);
    this.chunks = chunks;
  }

  /** Lets an empty tree take the elements without comparing them. */
  private static final class SortedItems extends TreeSet<Object> {
    private final List<Object> items;

    SortedItems(Comparator<Object> order, Object[] items) {
      super(order);
      this.items = Arrays.asList(items);
    }

    @Override
    public int size() {
      return items.size();
    }

    @Override
    public Iterator<Object> iterator() {
      return items.iterator();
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
          super.addAll(new SortedItems(comparator(), chunks.takeItems()));
          isInflated = true;
        }
      }
    }
  }

  @Override
  public int size() {
    return isInflated ? super.size() : chunks.getSize();
  }

  @Override
  public boolean isEmpty() {
    return size() == 0;
  }

  private int searchItem(Object item) {
    return chunks.searchItem(other -> comparator().compare(item, other));
  }

  @Override
  public boolean contains(Object item) {
    return isInflated ? super.contains(item) : searchItem(item) >= 0;
  }

  @Override
  public boolean add(Object item) {
    if (isInflated) {
      return super.add(item);
    }
    int index = searchItem(item);
    if (index < 0) {
      chunks.insertItem(-1 - index, item);
    }
    return index < 0;
  }

  @Override
  public boolean remove(Object item) {
    if (isInflated) {
      return super.remove(item);
    }
    int index = searchItem(item);
    if (index >= 0) {
      chunks.removeItem(index);
    }
    return index >= 0;
  }

  public void addFirst(Object item) {
    throw new UnsupportedOperationException();
  }

  public void addLast(Object item) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Iterator<Object> iterator() {
    inflateCollection();
    return super.iterator();
  }

  @Override
  public Iterator<Object> descendingIterator() {
    inflateCollection();
    return super.descendingIterator();
  }

  @Override
  public NavigableSet<Object> descendingSet() {
    inflateCollection();
    return super.descendingSet();
  }

  @Override
  public void clear() {
    inflateCollection();
    super.clear();
  }

  @Override
  public boolean addAll(Collection<?> items) {
    inflateCollection();
    return super.addAll(items);
  }

  @Override
  public NavigableSet<Object> subSet(
      Object from, boolean includesFrom, Object to, boolean includesTo) {
    inflateCollection();
    return super.subSet(from, includesFrom, to, includesTo);
  }

  @Override
  public SortedSet<Object> subSet(Object from, Object to) {
    inflateCollection();
    return super.subSet(from, to);
  }

  @Override
  public NavigableSet<Object> headSet(Object to, boolean isInclusive) {
    inflateCollection();
    return super.headSet(to, isInclusive);
  }

  @Override
  public SortedSet<Object> headSet(Object to) {
    inflateCollection();
    return super.headSet(to);
  }

  @Override
  public NavigableSet<Object> tailSet(Object from, boolean isInclusive) {
    inflateCollection();
    return super.tailSet(from, isInclusive);
  }

  @Override
  public SortedSet<Object> tailSet(Object from) {
    inflateCollection();
    return super.tailSet(from);
  }

  @Override
  public Object first() {
    inflateCollection();
    return super.first();
  }

  @Override
  public Object last() {
    inflateCollection();
    return super.last();
  }

  @Override
  public Object lower(Object item) {
    inflateCollection();
    return super.lower(item);
  }

  @Override
  public Object floor(Object item) {
    inflateCollection();
    return super.floor(item);
  }

  @Override
  public Object ceiling(Object item) {
    inflateCollection();
    return super.ceiling(item);
  }

  @Override
  public Object higher(Object item) {
    inflateCollection();
    return super.higher(item);
  }

  @Override
  public Object pollFirst() {
    inflateCollection();
    return super.pollFirst();
  }

  @Override
  public Object pollLast() {
    inflateCollection();
    return super.pollLast();
  }

  @Override
  public Object clone() {
    inflateCollection();
    return super.clone();
  }

  @Override
  public Spliterator<Object> spliterator() {
    inflateCollection();
    return super.spliterator();
  }
}
