package io.pinlog.engine.check;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Stands for every container or lambda that one instruction creates. Compared by identity. */
final class AbstractValue {
  /** The elements of a collection, array, stream or {@code Optional}, or the values of a map. */
  final Set<AbstractValue> elements = new HashSet<>();

  final Set<AbstractValue> keys = new HashSet<>();

  /** What a lambda returns. */
  final Set<AbstractValue> results = new HashSet<>();

  final Set<Property> properties = EnumSet.noneOf(Property.class);

  private final Map<Integer, Set<AbstractValue>> parameters = new HashMap<>();
  private @Nullable AbstractValue mapEntry;

  enum Property {
    LAMBDA,
    /** A set or map in the order of insertion, or of a comparator. */
    CUSTOM_ORDER,
    /** A set or map in the order of its keys' {@code compareTo}. */
    NATURAL_ORDER,
    HASH_SET,
    HASH_MAP,
    /** The hash code differs between JVM runs. */
    IDENTITY_HASH,
    /** The result of {@code toString} contains an identity hash. */
    IDENTITY_STRING,
    /** The iteration order differs between JVM runs. */
    UNORDERED
  }

  /** Returns what a lambda receives, not counting captured variables. */
  Set<AbstractValue> getParameter(int index) {
    return parameters.computeIfAbsent(index, key -> new HashSet<>());
  }

  /** Returns the element of an entry set. */
  AbstractValue getMapEntry() {
    if (mapEntry == null) {
      mapEntry = new AbstractValue();
    }
    return mapEntry;
  }

  static boolean hasProperty(Set<AbstractValue> values, Property property) {
    return values.stream().anyMatch(value -> value.properties.contains(property));
  }

  /** Like {@link #hasProperty}, but also searches the contents that are not in {@code visited}. */
  static boolean containsProperty(
      Set<AbstractValue> values, Property property, Set<AbstractValue> visited) {
    return hasProperty(values, property)
        || values.stream()
            .filter(visited::add)
            .anyMatch(
                value ->
                    containsProperty(value.elements, property, visited)
                        || containsProperty(value.keys, property, visited));
  }

  static Set<AbstractValue> collectValues(
      Set<AbstractValue> values, Function<AbstractValue, Set<AbstractValue>> accessor) {
    Set<AbstractValue> union = new HashSet<>();
    values.forEach(value -> union.addAll(accessor.apply(value)));
    return union;
  }
}
