package io.pinlog.engine.check;

import static io.pinlog.engine.check.AbstractValue.collectValues;
import static io.pinlog.engine.check.AbstractValue.hasProperty;

import io.pinlog.engine.check.AbstractValue.Property;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How the JDK's collections, streams and {@code Optional} pass values on. Sets only grow. */
final class ContainerModel {
  private static final Pattern SALTED_FACTORY =
      Pattern.compile(
          String.join(
              "|",
              "java/util/Set\\.of\\((\\[|(Ljava/lang/Object;){2})",
              "java/util/Map\\.of\\((Ljava/lang/Object;){4}",
              "java/util/(Set|Map)\\.(copyOf|ofEntries)",
              "java/util/stream/Collectors\\.toUnmodifiable(Set|Map)"));

  private static final Pattern CUSTOM_ORDER_FACTORY =
      Pattern.compile(
          String.join(
              "|",
              "java/util/LinkedHash(Set|Map)\\.(<init>|newLinked)",
              "java/util/(Tree|concurrent/ConcurrentSkipList)(Set|Map)\\.<init>\\(Ljava/util/Comparator;",
              "java/util/[\\w/]+(Set|Map)\\.(descending\\w*(Set|Map)|reversed)\\("));
  private static final Pattern NATURAL_ORDER_FACTORY =
      Pattern.compile(
          "java/util/((Tree|Enum|concurrent/ConcurrentSkipList)(Set|Map)\\.<init>|EnumSet\\.(\\w*[oO]f|range)\\()");

  /** By the name of a class, or of a factory method. */
  private static final Map<String, Property> HASH_TABLES =
      Map.of(
          "java/util/HashSet", Property.HASH_SET,
          "java/util/HashMap", Property.HASH_MAP,
          "java/util/Hashtable", Property.HASH_MAP,
          "java/util/concurrent/ConcurrentHashMap", Property.HASH_MAP,
          "java/util/IdentityHashMap", Property.UNORDERED,
          "newHashSet", Property.HASH_SET,
          "newKeySet", Property.HASH_SET,
          "toSet", Property.HASH_SET,
          "newHashMap", Property.HASH_MAP);

  private enum Operation {
    FACTORY("of|ofNullable|asList|singleton\\w*|entry|nCopies|new(Hash|Key)\\w+"),
    COPY("copyOf\\w*|sorted|toList|toArray|find(First|Any)|min|max"),
    FROM_ENTRIES("ofEntries"),
    BULK_INSERTION("<init>|addAll|putAll"),
    INSERTION("add\\w*|offer\\w*|push|set|put\\w*|merge|compute\\w*"),
    KEY_RETRIEVAL("getKey|(first|last)Key"),
    RETRIEVAL("get(First|Last|Value|OrDefault)?|next|orElse\\w*|poll\\w*|pop|remove(First|Last)?"),
    VIEW(
        "values|stream|iterator|unmodifiable\\w+|synchronized\\w+|newSetFromMap|filter|distinct|boxed|reversed|descending\\w+|subList|limit|skip|concat"),
    KEY_VIEW("keySet"),
    ENTRY_VIEW("entrySet"),
    MAPPING("map\\w*|flatMap\\w*"),
    COLLECTION("collect"),
    NULL_CHECK("requireNonNull\\w*"),
    OTHER(".*");

    private final String namePattern;

    Operation(String namePattern) {
      this.namePattern = namePattern;
    }

    static Operation classifyMethod(String name) {
      return Stream.of(values())
          .filter(operation -> name.matches(operation.namePattern))
          .findFirst()
          .orElseThrow();
    }
  }

  private final Map<String, Operation> operationsByName = new HashMap<>();
  private long changeCount;

  long getChangeCount() {
    return changeCount;
  }

  void addValues(Set<AbstractValue> target, Set<AbstractValue> values) {
    changeCount += target.addAll(values) ? 1 : 0;
  }

  void addProperty(AbstractValue value, @Nullable Property property) {
    changeCount += property != null && value.properties.add(property) ? 1 : 0;
  }

  /** Derives a container's properties from its contents. */
  void deriveProperties(AbstractValue container) {
    boolean identityKeys = hasProperty(container.keys, Property.IDENTITY_HASH);
    boolean identityElements = hasProperty(container.elements, Property.IDENTITY_HASH);
    if (identityKeys || identityElements) {
      addProperty(container, Property.IDENTITY_HASH);
    }
    if ((identityKeys && container.properties.contains(Property.HASH_MAP))
        || (identityElements && container.properties.contains(Property.HASH_SET))) {
      addProperty(container, Property.UNORDERED);
    }
  }

  /** Applies {@code call} and returns its results. {@code created} stands for a new container. */
  Set<AbstractValue> applyCall(AbstractCall call, AbstractValue created) {
    if (SALTED_FACTORY.matcher(call.formatMember()).lookingAt()) {
      addProperty(created, Property.UNORDERED);
    }
    addProperty(created, HASH_TABLES.get(call.name()));
    addProperty(created, findOrder(call));
    if (call.name().matches("(unmodifiable|synchronized)\\w*(Set|Map)|keySet|newSetFromMap")) {
      inheritKeyOrder(created, call.getArgument(0));
      addProperty(created, call.name().matches(".*(Sorted|Navigable).*") ? null : Property.WRAPPED);
    }
    if (call.owner().equals("java/util/stream/Collectors")) {
      return createCollector(call, created);
    }
    Set<AbstractValue> receivers = call.getArgument(0);
    Set<AbstractValue> elements = collectValues(receivers, value -> value.elements);
    Set<AbstractValue> keys = collectValues(receivers, value -> value.keys);
    Set<AbstractValue> lambdaResults = invokeLambdas(call, keys, elements);
    switch (operationsByName.computeIfAbsent(call.name(), Operation::classifyMethod)) {
      case FACTORY -> {
        boolean paired = call.isMapMethod() || call.name().equals("singletonMap");
        for (int index = 0; index < call.arguments().size(); index++) {
          addValues(
              paired && index % 2 == 0 ? created.keys : created.elements,
              call.descriptor().startsWith("([") ? elements : call.getArgument(index));
        }
      }
      case COPY -> copyContents(created, receivers);
      case FROM_ENTRIES -> copyContents(created, elements);
      case BULK_INSERTION -> {
        for (AbstractValue receiver : receivers) {
          copyContents(receiver, call.getLastArgument());
          addProperty(
              receiver, call.name().equals("<init>") ? HASH_TABLES.get(call.owner()) : null);
          addProperty(receiver, findOrder(call));
          if (hasProperty(call.getLastArgument(), Property.UNORDERED)) {
            addProperty(receiver, Property.FILLED_UNORDERED);
          }
          if (call.descriptor().startsWith("(Ljava/util/Sorted")) {
            inheritKeyOrder(receiver, call.getLastArgument());
          }
        }
        return receivers;
      }
      case INSERTION -> {
        for (AbstractValue receiver : receivers) {
          addValues(receiver.keys, call.isMapMethod() ? call.getArgument(1) : Set.of());
          addValues(
              receiver.elements, call.isMapMethod() ? call.getArgument(2) : call.getLastArgument());
          addValues(receiver.elements, lambdaResults);
        }
        return elements;
      }
      case KEY_RETRIEVAL -> {
        return keys;
      }
      case RETRIEVAL -> {
        if (call.name().equals("getOrDefault") || call.name().equals("orElse")) {
          elements.addAll(call.getLastArgument());
        }
        return elements;
      }
      case VIEW -> {
        for (Set<AbstractValue> source : call.arguments()) {
          copyContents(created, source);
          inheritOrder(created, source);
        }
      }
      case KEY_VIEW -> {
        addValues(created.elements, keys);
        inheritOrder(created, receivers);
      }
      case ENTRY_VIEW -> {
        copyContents(created.getMapEntry(), receivers);
        deriveProperties(created.getMapEntry());
        addValues(created.elements, Set.of(created.getMapEntry()));
        inheritOrder(created, receivers);
      }
      case MAPPING -> {
        inheritOrder(created, receivers);
        if (call.name().startsWith("flat")) {
          copyContents(created, lambdaResults);
          inheritOrder(created, lambdaResults);
        } else {
          addValues(created.elements, lambdaResults);
        }
      }
      case COLLECTION -> {
        // A collector may keep only a part of each element, such as its name.
        elements.removeIf(
            element ->
                element.properties.contains(Property.IDENTITY_STRING)
                    || element.properties.contains(Property.COPIED));
        call.getLastArgument().stream()
            .filter(collector -> !collector.properties.contains(Property.HASH_MAP))
            .filter(collector -> !collector.properties.contains(Property.MAPPED_INPUT))
            .forEach(collector -> addValues(collector.elements, elements));
        Set<AbstractValue> collectors = new HashSet<>(call.getLastArgument());
        for (Set<AbstractValue> next = collectors; !next.isEmpty(); collectors.addAll(next)) {
          next = collectValues(next, collector -> collector.downstreamCollectors);
          next.removeAll(collectors);
          next.stream()
              .filter(collector -> collector.properties.contains(Property.HASH_SET))
              .filter(collector -> !collector.properties.contains(Property.MAPPED_INPUT))
              .forEach(collector -> addValues(collector.elements, elements));
        }
        return call.getLastArgument();
      }
      case NULL_CHECK -> {
        return receivers;
      }
      case OTHER -> {
        return Set.of();
      }
    }
    return Set.of(created);
  }

  /** A collector stands for the container that it builds. */
  private Set<AbstractValue> createCollector(AbstractCall call, AbstractValue created) {
    Set<AbstractValue> firstResults = collectValues(call.getArgument(0), value -> value.results);
    if (call.name().equals("toCollection")) {
      return firstResults;
    }
    boolean hasDownstream = call.descriptor().contains("Ljava/util/stream/Collector;)");
    if (call.name().equals("filtering")) {
      return call.getLastArgument();
    } else if (call.name().equals("mapping")) {
      for (AbstractValue downstream : call.getLastArgument()) {
        addProperty(downstream, Property.MAPPED_INPUT);
        addValues(downstream.elements, firstResults);
      }
      return call.getLastArgument();
    } else if (hasDownstream && call.name().matches("groupingBy|partitioningBy")) {
      addValues(created.downstreamCollectors, call.getLastArgument());
      addValues(created.elements, call.getLastArgument());
    }
    if (call.name().equals("groupingBy") || call.name().equals("toMap")) {
      addValues(created.keys, firstResults);
      if (call.descriptor().contains("Supplier;")) {
        Set<AbstractValue> suppliers = call.getArgument(call.name().equals("toMap") ? 3 : 1);
        inheritKeyOrder(created, collectValues(suppliers, supplier -> supplier.results));
      }
      addValues(
          created.elements,
          call.name().equals("toMap")
              ? collectValues(call.getArgument(1), value -> value.results)
              : call.getLastArgument());
      addProperty(created, call.descriptor().contains("Supplier;") ? null : Property.HASH_MAP);
    }
    return Set.of(created);
  }

  /**
   * Passes the receiver's contents to the lambdas in the last argument, and returns their results.
   */
  private Set<AbstractValue> invokeLambdas(
      AbstractCall call, Set<AbstractValue> keys, Set<AbstractValue> elements) {
    if (!call.descriptor().contains("Ljava/util/function/")) {
      return Set.of();
    }
    for (AbstractValue lambda : call.getLastArgument()) {
      addValues(
          lambda.getParameter(0),
          call.isMapMethod() && !call.name().equals("merge") ? keys : elements);
      addValues(lambda.getParameter(1), elements);
    }
    return collectValues(call.getLastArgument(), lambda -> lambda.results);
  }

  private void copyContents(AbstractValue target, Set<AbstractValue> sources) {
    addValues(target.elements, collectValues(sources, source -> source.elements));
    addValues(target.keys, collectValues(sources, source -> source.keys));
  }

  private static @Nullable Property findOrder(AbstractCall call) {
    if (CUSTOM_ORDER_FACTORY.matcher(call.formatMember()).lookingAt()) {
      return Property.CUSTOM_ORDER;
    }
    return NATURAL_ORDER_FACTORY.matcher(call.formatMember()).lookingAt()
        ? Property.NATURAL_ORDER
        : null;
  }

  private void inheritKeyOrder(AbstractValue view, Set<AbstractValue> sources) {
    for (Property order : List.of(Property.CUSTOM_ORDER, Property.NATURAL_ORDER)) {
      addProperty(view, hasProperty(sources, order) ? order : null);
    }
  }

  void inheritOrder(AbstractValue view, Set<AbstractValue> sources) {
    if (hasProperty(sources, Property.UNORDERED)) {
      addProperty(view, Property.UNORDERED);
    }
  }
}
