package io.pinlog.engine.json;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Set} whose elements can change, or whose {@code equals} does not follow from their JSON.
 * Its array is in the order of the elements' JSON, and may repeat a text.
 */
final class HashedSetCodec extends Codec {
  /** What an array becomes. Engine versions 1 and 2 each write arrays that the other refuses. */
  enum Representation {
    HASHED,
    HASHED_OR_TREE,
    TREE_OR_HASHED
  }

  private record EncodedItem(String sortKey, JsonWriter writer) {}

  private final Codec element;
  private final Representation representation;
  private final CollectionCodec listCodec;
  private final CollectionCodec treeCodec;

  HashedSetCodec(Codec element, Representation representation) {
    this.element = element;
    this.representation = representation;
    listCodec = new CollectionCodec(element, false);
    treeCodec = new CollectionCodec(element, true);
  }

  @Override
  Object readValue(JsonReader reader) {
    List<?> items = (List<?>) listCodec.readValue(reader);
    if (representation == Representation.TREE_OR_HASHED) {
      Collection<?> tree = treeCodec.copyCollection(items);
      if (tree.size() == items.size()) {
        return tree;
      }
    }
    HashedSet set = new HashedSet(element);
    for (Object item : items) {
      if (!set.add(item)) {
        if (representation == Representation.HASHED_OR_TREE) {
          Collection<?> tree = treeCodec.copyCollection(items);
          if (tree.size() == items.size()) {
            return tree;
          }
        }
        throw new JsonException("expected distinct elements, found a duplicate")
            .prependPath(set.size());
      }
    }
    return set;
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    Collection<?> items = (Collection<?>) requireValue(value);
    if (representation == Representation.TREE_OR_HASHED && !isOwnSet(items)) {
      treeCodec.writeValue(items, writer);
      return;
    }
    writer.openContainer('[');
    if (writer.isDiscarding() || (element.isImmutable() && isOwnSet(items))) {
      for (Object item : items) {
        writer.recordSetElement(element, item);
        element.writeValue(item, writer);
      }
    } else {
      writeSorted(items, writer);
    }
    writer.closeContainer(']');
  }

  /** Encodes each element once, so that nested sets do not multiply the cost. */
  private void writeSorted(Collection<?> items, JsonWriter writer) {
    List<EncodedItem> encodedItems = new ArrayList<>(items.size());
    for (Object item : items) {
      JsonWriter itemWriter = writer.createMemberWriter();
      element.writeValue(item, itemWriter);
      encodedItems.add(
          new EncodedItem(
              item == null ? "" : itemWriter.toByteString().toStringUtf8(), itemWriter));
    }
    encodedItems.sort(Comparator.comparing(EncodedItem::sortKey));
    encodedItems.forEach(encoded -> writer.writeMember(encoded.writer()));
  }

  @Override
  Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    Collection<?> items = (Collection<?>) requireValue(value);
    if (element.isImmutable() && isOwnSet(items)) {
      return reused != null && reused.add(items) ? items : new HashedSet((HashedSet) items);
    }
    HashedSet copy = new HashedSet(element);
    for (Object item : items) {
      if (!copy.add(element.copyValue(item, reused, Sharing.forElements(sharing)))) {
        throw new JsonException(
            "expected distinct elements in a set, found two that equal %.200s; remove an element before changing a field that its equals reads"
                .formatted(element.formatJson(item)));
      }
    }
    return copy;
  }

  private boolean isOwnSet(Object items) {
    return items instanceof HashedSet set && set.codec.equals(element);
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return element.haveSameElements((Collection<?>) left, (Collection<?>) right)
        || super.haveSameContent(left, right);
  }

  @Override
  Codec findChild(String name) {
    return element;
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return treeCodec.describeShape(ancestors);
  }
}
