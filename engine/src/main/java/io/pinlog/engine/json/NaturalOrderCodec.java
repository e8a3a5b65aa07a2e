package io.pinlog.engine.json;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * A state's set or map of decimals or enums in engine version 2. For these keys a {@code TreeMap}
 * differs from a {@code HashMap}: it takes 2.5 and 2.50 for one key, and has enums in the order of
 * their declaration. Each copy therefore keeps the kind of its original.
 *
 * <p>The JSON of a collection in natural order starts with a space, which queries, projectors and
 * engine version 1 ignore (journal/engine-version-2.md). An {@code EnumSet} or {@code EnumMap} has
 * two, and keeps its class, because the JDK copies an empty one only from that class.
 */
final class NaturalOrderCodec extends Codec {
  private final Codec canonical;
  private final Codec natural;
  private final Class<?> keyClass;

  NaturalOrderCodec(Codec canonical, Codec natural, Class<?> keyClass) {
    this.keyClass = keyClass;
    this.canonical = canonical;
    this.natural = natural;
  }

  private static boolean hasNaturalOrder(@Nullable Object value) {
    if (value instanceof SortedMap<?, ?> map) {
      return isNaturalOrder(map.comparator());
    } else if (value instanceof SortedSet<?> set) {
      return isNaturalOrder(set.comparator());
    }
    return isEnumCollection(value)
        || ignoresScale(
            value instanceof Map<?, ?> map ? map.keySet() : (Set<?>) requireValue(value));
  }

  private static boolean isEnumCollection(@Nullable Object value) {
    return value instanceof EnumMap || value instanceof EnumSet;
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // keyClass is the enum of the keys.
  private Object createEnumCollection(@Nullable Object tree) {
    if (tree instanceof Map entries) {
      EnumMap map = new EnumMap(keyClass);
      map.putAll(entries);
      return map;
    }
    EnumSet set = EnumSet.noneOf((Class) keyClass);
    set.addAll((Set) requireValue(tree));
    return set;
  }

  /** Recognizes a tree of decimals behind a wrapper, such as an unmodifiable map. */
  private static boolean ignoresScale(Set<?> keys) {
    BigDecimal longest = null;
    for (Object key : keys) {
      if (key instanceof BigDecimal decimal
          && (longest == null || decimal.scale() > longest.scale())) {
        longest = decimal;
      }
    }
    return longest != null && keys.contains(longest.setScale(longest.scale() + 1));
  }

  private static boolean isNaturalOrder(@Nullable Comparator<?> comparator) {
    return comparator == null || (comparator instanceof KeyOrder order && order.isNatural());
  }

  /** Such a tree has replaced a hash table or a tree, and does not record which. */
  private static boolean isFirstVersionTree(@Nullable Object value) {
    return (value instanceof SortedMap<?, ?> map && map.comparator() instanceof ValueOrder)
        || (value instanceof SortedSet<?> set && set.comparator() instanceof ValueOrder);
  }

  private Codec selectCodec(@Nullable Object value) {
    return hasNaturalOrder(value) ? natural : canonical;
  }

  @Override
  @Nullable Object readValue(JsonReader reader) {
    int spaceCount = reader.countLeadingSpaces();
    Object tree = (spaceCount > 0 ? natural : canonical).readValue(reader);
    return spaceCount > 1 && keyClass.isEnum() ? createEnumCollection(tree) : tree;
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    if (keyClass == BigDecimal.class && isFirstVersionTree(value)) {
      throw new JsonException(
          "expected a TreeMap or TreeSet, in which 2.5 and 2.50 are one key, or a HashMap or HashSet, in which they are two; found a collection of engine version 1, which the migration must copy into one of those");
    }
    if (hasNaturalOrder(value)) {
      writer.writeLeadingSpace();
    }
    if (isEnumCollection(value)) {
      writer.writeLeadingSpace();
    }
    selectCodec(value).writeValue(value, writer);
  }

  @Override
  @Nullable Object copyValue(
      @Nullable Object value, @Nullable Set<Object> reused, @Nullable Sharing sharing) {
    Object tree = selectCodec(value).copyValue(value, reused, sharing);
    return isEnumCollection(value) ? createEnumCollection(tree) : tree;
  }

  @Override
  boolean haveSameContent(Object left, Object right) {
    return hasNaturalOrder(left) == hasNaturalOrder(right)
        && isEnumCollection(left) == isEnumCollection(right)
        && selectCodec(left).haveSameContent(left, right);
  }

  @Override
  @Nullable Codec findChild(String name) {
    return canonical.findChild(name);
  }

  @Override
  boolean isMap() {
    return canonical.isMap();
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return canonical.describeShape(ancestors);
  }
}
