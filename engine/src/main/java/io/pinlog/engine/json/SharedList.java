package io.pinlog.engine.json;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A list that shares its unchanged elements with its copies. See {@link SharedCollection}. */
@SuppressWarnings({
  "NullAway",
  "serial",
  "MissingOverride",
  "UngroupedOverloads"
}) // It mirrors its superclass of JDK 21.
final class SharedList extends ArrayList<Object> implements SharedCollection {
  private final ChunkedArray chunks;
  private volatile boolean isInflated;

  SharedList(ChunkedArray chunks) {
    this.chunks = chunks;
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
          super.addAll(Arrays.asList(chunks.takeItems()));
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

  /** Otherwise it inflates the list, whose superclass also reports an invalid index. */
  private boolean hasChunkedIndex(int index) {
    if (isInflated || !chunks.hasIndex(index)) {
      inflateCollection();
    }
    return !isInflated;
  }

  @Override
  public Object get(int index) {
    return hasChunkedIndex(index) ? chunks.getItem(index) : super.get(index);
  }

  @Override
  public Object set(int index, Object item) {
    if (!hasChunkedIndex(index)) {
      return super.set(index, item);
    }
    Object replaced = chunks.getItem(index);
    chunks.setItem(index, item);
    return replaced;
  }

  @Override
  public boolean add(Object item) {
    add(size(), item);
    return true;
  }

  @Override
  public void add(int index, Object item) {
    if ((!isInflated && index == size()) || hasChunkedIndex(index)) {
      chunks.insertItem(index, item);
    } else {
      super.add(index, item);
    }
  }

  @Override
  public boolean addAll(Collection<?> items) {
    if (isInflated) {
      return super.addAll(items);
    }
    Object[] added = items.toArray();
    Arrays.asList(added).forEach(this::add);
    return added.length > 0;
  }

  @Override
  public Object remove(int index) {
    return hasChunkedIndex(index) ? chunks.removeItem(index) : super.remove(index);
  }

  @Override
  public Object[] toArray() {
    if (!isInflated && chunks.codec.isImmutable()) {
      return chunks.peekItems();
    }
    inflateCollection();
    return super.toArray();
  }

  public Object getFirst() {
    requireItems();
    return get(0);
  }

  public Object getLast() {
    requireItems();
    return get(size() - 1);
  }

  public void addFirst(Object item) {
    add(0, item);
  }

  public void addLast(Object item) {
    add(item);
  }

  public Object removeFirst() {
    requireItems();
    return remove(0);
  }

  public Object removeLast() {
    requireItems();
    return remove(size() - 1);
  }

  private void requireItems() {
    if (isEmpty()) {
      throw new NoSuchElementException();
    }
  }

  @Override
  public boolean equals(Object other) {
    if (other != this) {
      inflateCollection();
    }
    return super.equals(other);
  }

  @Override
  public int hashCode() {
    inflateCollection();
    return super.hashCode();
  }

  @Override
  public boolean contains(Object item) {
    inflateCollection();
    return super.contains(item);
  }

  @Override
  public int indexOf(Object item) {
    inflateCollection();
    return super.indexOf(item);
  }

  @Override
  public int lastIndexOf(Object item) {
    inflateCollection();
    return super.lastIndexOf(item);
  }

  @Override
  public Object clone() {
    inflateCollection();
    return super.clone();
  }

  @Override
  public <T> T[] toArray(T[] array) {
    inflateCollection();
    return super.toArray(array);
  }

  @Override
  public boolean remove(Object item) {
    inflateCollection();
    return super.remove(item);
  }

  @Override
  public void clear() {
    inflateCollection();
    super.clear();
  }

  @Override
  public boolean addAll(int index, Collection<?> items) {
    inflateCollection();
    return super.addAll(index, items);
  }

  @Override
  public boolean removeAll(Collection<?> items) {
    inflateCollection();
    return super.removeAll(items);
  }

  @Override
  public boolean retainAll(Collection<?> items) {
    inflateCollection();
    return super.retainAll(items);
  }

  @Override
  public ListIterator<Object> listIterator(int index) {
    inflateCollection();
    return super.listIterator(index);
  }

  @Override
  public ListIterator<Object> listIterator() {
    inflateCollection();
    return super.listIterator();
  }

  @Override
  public Iterator<Object> iterator() {
    inflateCollection();
    return super.iterator();
  }

  @Override
  public List<Object> subList(int fromIndex, int toIndex) {
    inflateCollection();
    return super.subList(fromIndex, toIndex);
  }

  @Override
  public void forEach(Consumer<Object> action) {
    inflateCollection();
    super.forEach(action);
  }

  @Override
  public Spliterator<Object> spliterator() {
    inflateCollection();
    return super.spliterator();
  }

  @Override
  public boolean removeIf(Predicate<Object> filter) {
    inflateCollection();
    return super.removeIf(filter);
  }

  @Override
  public void replaceAll(UnaryOperator<Object> operator) {
    inflateCollection();
    super.replaceAll(operator);
  }

  @Override
  public void sort(Comparator<Object> order) {
    inflateCollection();
    super.sort(order);
  }
}
