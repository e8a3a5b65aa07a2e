package io.pinlog.engine.json;

import com.fasterxml.jackson.core.JsonToken;
import java.util.ArrayList;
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
    this.element = element;
    this.isSet = isSet;
    this.order = new ValueOrder(element);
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
    for (Object item : isSet ? copyCollection(values) : values) {
      element.writeValue(item, writer);
    }
    writer.closeContainer(']');
  }

  @Override
  public Object normalizeValue(@Nullable Object value, @Nullable Set<Object> reused) {
    Collection<?> values = (Collection<?>) requireValue(value);
    if (element.isImmutable()) {
      boolean isNormalized =
          isSet
              ? values instanceof OwnedSet set && order.equals(set.comparator())
              : values instanceof OwnedList;
      return isNormalized && reused != null && reused.add(values) ? values : copyCollection(values);
    }
    Collection<@Nullable Object> copy = createCollection();
    for (Object item : values) {
      copy.add(element.normalizeValue(item, reused));
    }
    return copy;
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return isSet
        ? element.haveSameElements(
            copyCollection((Collection<?>) left), copyCollection((Collection<?>) right))
        : element.haveSameElements((Collection<?>) left, (Collection<?>) right);
  }

  private Collection<@Nullable Object> createCollection() {
    return isSet ? new OwnedSet(order) : new OwnedList();
  }

  private Collection<?> copyCollection(Collection<?> values) {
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
