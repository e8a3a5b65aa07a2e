package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;

import java.util.AbstractSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A set with the membership of a {@code HashSet}. It iterates in the order of the JSON that each
 * element had when it was added, so neither hash codes nor later changes affect the order.
 */
final class HashedSet extends AbstractSet<@Nullable Object> {
  /** Compared by identity, so that no method of the element runs. */
  private static final class Node implements Comparable<Node> {
    final @Nullable Object item;
    final String json;
    final long sequenceNumber;

    Node(@Nullable Object item, String json, long sequenceNumber) {
      this.item = item;
      this.json = json;
      this.sequenceNumber = sequenceNumber;
    }

    @Override
    public int compareTo(Node other) {
      int order = json.compareTo(other.json);
      return order != 0 ? order : Long.compare(sequenceNumber, other.sequenceNumber);
    }
  }

  final Codec codec;
  private final Map<@Nullable Object, Node> nodesByItem;
  private final TreeSet<Node> nodes;
  private long nextSequenceNumber;

  HashedSet(Codec codec) {
    this.codec = codec;
    nodesByItem = new HashMap<>();
    nodes = new TreeSet<>();
  }

  /** Shares the elements of {@code original}, which must be immutable. */
  HashedSet(HashedSet original) {
    codec = original.codec;
    nodesByItem = new HashMap<>(original.nodesByItem);
    nodes = new TreeSet<>(original.nodes);
    nextSequenceNumber = original.nextSequenceNumber;
  }

  @Override
  public int size() {
    return nodes.size();
  }

  @Override
  public boolean contains(@Nullable Object item) {
    return nodesByItem.containsKey(item);
  }

  @Override
  public boolean add(@Nullable Object item) {
    if (contains(item)) {
      return false;
    }
    // Null comes first, as in a tree.
    Node node = new Node(item, item == null ? "" : codec.formatJson(item), nextSequenceNumber++);
    nodesByItem.put(item, node);
    return nodes.add(node);
  }

  @Override
  public boolean remove(@Nullable Object item) {
    Node node = nodesByItem.remove(item);
    return node != null && nodes.remove(node);
  }

  @Override
  public void clear() {
    nodesByItem.clear();
    nodes.clear();
  }

  @Override
  public Iterator<@Nullable Object> iterator() {
    Iterator<Node> iterator = nodes.iterator();
    return new Iterator<@Nullable Object>() {
      private @Nullable Node current;

      @Override
      public boolean hasNext() {
        return iterator.hasNext();
      }

      @Override
      public @Nullable Object next() {
        current = iterator.next();
        return current.item;
      }

      @Override
      public void remove() {
        iterator.remove();
        Node node = requireNonNull(current);
        if (!nodesByItem.remove(node.item, node)) {
          // The element's hash code has changed.
          nodesByItem.values().remove(node);
        }
      }
    };
  }
}
