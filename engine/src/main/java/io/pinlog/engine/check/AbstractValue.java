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

  /** The collectors to which a collector passes its input. */
  final Set<AbstractValue> downstreamCollectors = new HashSet<>();

  final Set<Property> properties = EnumSet.noneOf(Property.class);

  private final Map<Integer, Set<AbstractValue>> parameters = new HashMap<>();
  private @Nullable AbstractValue mapEntry;

  enum Property {
    LAMBDA,
    /** A set or map in the order of insertion, or of a comparator. */
    CUSTOM_ORDER,
    /** A set or map in the order of its keys' {@code compareTo}. */
    NATURAL_ORDER,
    /** A wrapper or a view, in which the engine cannot recognize {@link #NATURAL_ORDER}. */
    WRAPPED,
    /** A collector that receives the results of a function, instead of the stream's elements. */
    MAPPED_INPUT,
    /** Received the contents of an {@link #UNORDERED} container, in that order. */
    FILLED_UNORDERED,
    HASH_SET,
    HASH_MAP,
    /** The hash code differs between JVM runs. */
    IDENTITY_HASH,
    /** The result of {@code toString} contains an identity hash. */
    IDENTITY_STRING,
    /** Not a container, and not known to have {@link #IDENTITY_STRING}. */
    STABLE_STRING,
    /** A restored state holds a copy of the value. */
    COPIED,
    /** An enum, a {@code Boolean} or another value that {@code ==} may compare. */
    UNCOPIED,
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

  /**
   * Returns whether the text of {@code values} contains an identity hash. The analysis merges all
   * calls of a generic method, so values that also include one with a stable text do not count.
   */
  static boolean printsIdentityString(Set<AbstractValue> values) {
    return findStringProperties(values, new HashMap<>()).equals(Set.of(Property.IDENTITY_STRING));
  }

  private static Set<Property> findStringProperties(
      Set<AbstractValue> values, Map<AbstractValue, Set<Property>> propertiesByValue) {
    Set<Property> union = EnumSet.noneOf(Property.class);
    values.forEach(value -> union.addAll(value.findStringProperty(propertiesByValue)));
    return union;
  }

  /** Returns an empty set if nothing is known of the text, as for an empty container. */
  private Set<Property> findStringProperty(Map<AbstractValue, Set<Property>> propertiesByValue) {
    Set<Property> result = EnumSet.of(Property.IDENTITY_STRING, Property.STABLE_STRING);
    result.retainAll(properties);
    Set<Property> knownResult = propertiesByValue.putIfAbsent(this, result);
    if (knownResult != null) {
      return knownResult;
    }
    if (result.isEmpty()) {
      Set<Property> ofElements = findStringProperties(elements, propertiesByValue);
      Set<Property> ofKeys = findStringProperties(keys, propertiesByValue);
      if (ofElements.equals(Set.of(Property.IDENTITY_STRING))
          || ofKeys.equals(Set.of(Property.IDENTITY_STRING))) {
        result.add(Property.IDENTITY_STRING);
      } else if (!ofElements.isEmpty() || !ofKeys.isEmpty()) {
        result.add(Property.STABLE_STRING);
      }
    }
    return result;
  }

  static Set<AbstractValue> collectValues(
      Set<AbstractValue> values, Function<AbstractValue, Set<AbstractValue>> accessor) {
    Set<AbstractValue> union = new HashSet<>();
    values.forEach(value -> union.addAll(accessor.apply(value)));
    return union;
  }
}
