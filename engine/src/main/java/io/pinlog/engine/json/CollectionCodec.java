package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A {@link List}, or a {@link Set} in the order of its elements, as a JSON array. */
final class CollectionCodec extends Codec {
  /** A list that the engine created. Any other may be a constant that all streams share. */
  private static final class OwnedList extends ArrayList<@Nullable Object> {}

  /** A set that the engine created. A range view has the same comparator, but keeps its bounds. */
  private static final class OwnedSet extends TreeSet<@Nullable Object> {
    OwnedSet(Comparator<@Nullable Object> order) {
      super(order);
    }
  }

  private final Codec element;
  private final boolean isSet;
  private final Comparator<@Nullable Object> order;

  CollectionCodec(Codec element, boolean isSet) {
    this(element, isSet, new ValueOrder(element));
  }

  CollectionCodec(Codec element, boolean isSet, Comparator<@Nullable Object> order) {
    this.element = element;
    this.isSet = isSet;
    this.order = order;
  }

  @Override
  Object readValue(JsonReader reader) {
    if (!reader.hasToken(JsonToken.START_ARRAY)) {
      throw JsonException.createMismatch("an array", reader);
    }
    Collection<@Nullable Object> values = createCollection();
    while (reader.nextElement()) {
      try {
        if (!values.add(element.readValue(reader))) {
          throw new JsonException("expected distinct elements, found a duplicate");
        }
      } catch (JsonException e) {
        throw e.prependPath(values.size());
      }
    }
    return values;
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    Collection<?> values = (Collection<?>) requireValue(value);
    writer.openContainer('[');
    ChunkedArray chunks = findChunks(values);
    if (chunks != null) {
      chunks.writeItems(writer);
    } else {
      for (Object item : listItems(values)) {
        element.writeValue(item, writer);
      }
    }
    writer.closeContainer(']');
  }

  @Override
  Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    Collection<?> values = (Collection<?>) requireValue(value);
    ChunkedArray chunks = findChunks(values);
    if (element.isImmutable() && reused != null && isNormalized(values) && reused.add(values)) {
      return values;
    } else if (chunks != null) {
      return createShared(chunks.copyArray());
    } else if (SharedCollection.isWorthSharing(values.size(), sharing)
        && (!isSet || element.isImmutable())) {
      return createShared(
          ChunkedArray.fromItems(
              element, listItems(values).toArray(), SharedCollection.findOrigin(values, sharing)));
    } else if (element.isImmutable()) {
      return copyCollection(values);
    }
    Collection<@Nullable Object> copy = createCollection();
    for (Object item : values) {
      copy.add(element.copyValue(item, reused, Sharing.forElements(sharing)));
    }
    return copy;
  }

  private boolean isNormalized(Collection<?> values) {
    return isSet
        ? (values instanceof OwnedSet || values instanceof SharedSet)
            && order.equals(((TreeSet<?>) values).comparator())
        : values instanceof OwnedList || values instanceof SharedList;
  }

  private @Nullable ChunkedArray findChunks(Object values) {
    return SharedCollection.findChunks(values, element);
  }

  private Collection<?> createShared(ChunkedArray chunks) {
    return isSet ? new SharedSet(order, chunks) : new SharedList(chunks);
  }

  /** Returns the elements in the order of their JSON, for reading only. */
  private Collection<?> listItems(Collection<?> values) {
    ChunkedArray chunks = findChunks(values);
    if (chunks != null) {
      return Arrays.asList(chunks.peekItems());
    }
    return isSet && !(element.isImmutable() && isNormalized(values))
        ? copyCollection(values)
        : values;
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return SharedCollection.haveSameItems(
        left, right, element, values -> listItems((Collection<?>) values));
  }

  private Collection<@Nullable Object> createCollection() {
    return isSet ? new OwnedSet(order) : new OwnedList();
  }

  Collection<?> copyCollection(Collection<?> values) {
    Collection<@Nullable Object> copy = createCollection();
    copy.addAll(values);
    return copy;
  }

  @Override
  Codec findChild(String name) {
    return element;
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return (isSet ? "set<" : "list<") + element.describeShape(ancestors) + ">";
  }
}
