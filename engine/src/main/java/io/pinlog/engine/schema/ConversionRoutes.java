package io.pinlog.engine.schema;

import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.UpcasterManifest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Selects the converters that lead from a schema to one receiver. Deploy checks and conversions
 * share it, and it sees only manifests, so no route depends on a payload's values.
 *
 * <p>A route is a sequence of upcasters followed by a sequence of downcasters. No upcaster follows
 * a downcaster, not even the receiver's own: it would put a default in place of a dropped field.
 *
 * <p>A schema is a payload without data. Not thread-safe.
 */
public final class ConversionRoutes {
  /** How a receiver reads a schema. */
  public enum Access {
    NONE,
    /** With an upcaster of its own release. */
    UPCAST,
    DIRECT
  }

  public enum Step {
    DELIVER,
    UPCAST,
    /** Runs the downcasters of {@link #listDowncastSchemas}, and delivers their result. */
    DOWNCAST,
    FAIL
  }

  /** Finds the one release whose upcaster or downcaster converts from a schema. */
  public interface Lookup {
    Optional<ReleaseManifest> findRelease(boolean isUpcaster, Payload schema);

    /** Returns the results of the converters from a schema that are suspended or unbound. */
    default List<Payload> listUnavailableTargets(Payload schema) {
      return List.of();
    }
  }

  private final String streamType;
  private final Lookup lookup;
  private final Function<Payload, Access> receiver;
  private final boolean allowsLists;
  private final Map<Payload, Optional<UpcasterManifest>> upcastersBySource = new HashMap<>();
  private final Map<Payload, Optional<Payload>> downcastTargetsBySource = new HashMap<>();
  private final Map<Payload, Boolean> reachesDirectBySchema = new HashMap<>();

  /** {@code allowsLists} is false if the receiver takes exactly one event. */
  public ConversionRoutes(
      String streamType, Lookup lookup, Function<Payload, Access> receiver, boolean allowsLists) {
    this.streamType = streamType;
    this.lookup = lookup;
    this.receiver = receiver;
    this.allowsLists = allowsLists;
  }

  public static Payload getSchema(Payload payload) {
    return payload.toBuilder().clearData().build();
  }

  public static Payload getSchema(EventSchema schema) {
    return Payload.newBuilder()
        .setType(schema.getType())
        .setSchemaVersion(schema.getSchemaVersion())
        .build();
  }

  /**
   * Returns how the releases that execute one step read a schema. It is direct if one of them reads
   * it directly, so admission must check what the upcaster of another makes of a downcast event.
   *
   * @param forbidsOwnUpcasts false in a generation of release 0.3.0, which counts them as direct
   */
  public static Function<Payload, Access> describeLogic(
      List<LogicManifest> readers, boolean forbidsOwnUpcasts) {
    return schema -> {
      if (!readers.stream().allMatch(logic -> containsSchema(logic.getEventsList(), schema))) {
        return Access.NONE;
      }
      return forbidsOwnUpcasts
              && readers.stream().allMatch(logic -> findUpcaster(logic, schema).isPresent())
          ? Access.UPCAST
          : Access.DIRECT;
    };
  }

  /** Like {@link #describeLogic}, but a schema is direct only if no reader upcasts it. */
  public static Function<Payload, Access> describeEachReader(List<LogicManifest> readers) {
    Function<Payload, Access> access = describeLogic(readers, /* forbidsOwnUpcasts= */ false);
    return schema ->
        access.apply(schema) == Access.NONE
            ? Access.NONE
            : readers.stream().anyMatch(logic -> findUpcaster(logic, schema).isPresent())
                ? Access.UPCAST
                : Access.DIRECT;
  }

  public static boolean containsSchema(List<EventSchema> schemas, Payload schema) {
    return schemas.stream().anyMatch(candidate -> matchesSchema(candidate, schema));
  }

  public static Optional<UpcasterManifest> findUpcaster(LogicManifest logic, Payload schema) {
    return logic.getUpcastersList().stream()
        .filter(upcaster -> matchesSchema(upcaster.getSource(), schema))
        .findFirst();
  }

  public static Optional<Payload> findDowncastTarget(LogicManifest logic, Payload schema) {
    return logic.getDowncastersList().stream()
        .filter(downcaster -> matchesSchema(downcaster.getSource(), schema))
        .map(downcaster -> getSchema(downcaster.getTarget()))
        .findFirst();
  }

  private static boolean matchesSchema(EventSchema candidate, Payload schema) {
    return candidate.getSchemaVersion() == schema.getSchemaVersion()
        && candidate.getType().equals(schema.getType());
  }

  /** Selects the next step for an event that the receiver cannot read, or an upcaster's result. */
  public Step selectStep(Payload schema) {
    return switch (receiver.apply(schema)) {
      case DIRECT -> Step.DELIVER;
      // The receiver's own upcaster may lack a fix that the bound one has.
      case UPCAST ->
          canUpcastTo(schema, this::isDirect, reachesDirectBySchema) ? Step.UPCAST : Step.DELIVER;
      case NONE ->
          canDowncast(schema)
              ? Step.DOWNCAST
              : findUpcaster(schema).isPresent() ? Step.UPCAST : Step.FAIL;
    };
  }

  /** Returns whether every event of {@code schema} converts, whatever its upcasters return. */
  public boolean hasRoute(Payload schema) {
    return hasRoute(schema, next -> false);
  }

  /** Like {@link #hasRoute(Payload)}, but a schema that satisfies {@code isIgnored} needs none. */
  public boolean hasRoute(Payload schema, Predicate<Payload> isIgnored) {
    return canUpcastTo(
        schema,
        next -> receiver.apply(next) != Access.NONE || canDowncast(next) || isIgnored.test(next),
        new HashMap<>());
  }

  /**
   * Returns whether {@code isConsumed} accepts the name of {@code schema}, or of any result of any
   * sequence of converters from it, whether or not those can run.
   */
  public boolean mayConvertTo(Payload schema, Predicate<String> isConsumed) {
    Set<Payload> visited = new HashSet<>();
    Deque<Payload> pending = new ArrayDeque<>(List.of(schema));
    while (!pending.isEmpty()) {
      Payload next = pending.remove();
      if (isConsumed.test(next.getType())) {
        return true;
      } else if (visited.add(next)) {
        findUpcaster(next)
            .ifPresent(
                upcaster ->
                    upcaster.getTargetsList().forEach(target -> pending.add(getSchema(target))));
        findDowncastTarget(next).ifPresent(pending::add);
        pending.addAll(lookup.listUnavailableTargets(next));
      }
    }
    return false;
  }

  /**
   * Returns the schemas that the downcasters produce in turn from {@code schema}, up to the first
   * that the receiver reads directly.
   */
  public List<Payload> listDowncastSchemas(Payload schema) {
    Set<Payload> schemas = new LinkedHashSet<>();
    Optional<Payload> next = findDowncastTarget(schema);
    while (next.isPresent() && schemas.add(next.get()) && !isDirect(next.get())) {
      next = findDowncastTarget(next.get());
    }
    return new ArrayList<>(schemas);
  }

  /** Finds a result of the downcasters that the receiver would upcast. */
  public Optional<Payload> findForbiddenTarget(Payload schema) {
    return listDowncastSchemas(schema).stream()
        .filter(target -> receiver.apply(target) == Access.UPCAST)
        .findFirst();
  }

  public Optional<UpcasterManifest> findUpcaster(Payload schema) {
    return upcastersBySource.computeIfAbsent(
        schema, key -> findConverter(true, key, ConversionRoutes::findUpcaster));
  }

  private Optional<Payload> findDowncastTarget(Payload schema) {
    return downcastTargetsBySource.computeIfAbsent(
        schema, key -> findConverter(false, key, ConversionRoutes::findDowncastTarget));
  }

  /** Of several logic versions in one release, the highest has the converter that runs. */
  private <T> Optional<T> findConverter(
      boolean isUpcaster, Payload schema, BiFunction<LogicManifest, Payload, Optional<T>> finder) {
    return lookup.findRelease(isUpcaster, schema).stream()
        .flatMap(release -> release.getLogicList().stream())
        .filter(logic -> logic.getStreamType().equals(streamType))
        .flatMap(logic -> finder.apply(logic, schema).stream())
        .reduce((lower, higher) -> higher);
  }

  private boolean isDirect(Payload schema) {
    return receiver.apply(schema) == Access.DIRECT;
  }

  private boolean canDowncast(Payload schema) {
    return listDowncastSchemas(schema).stream().anyMatch(this::isDirect);
  }

  /** The upcasters of several releases may form a cycle, on which no schema reaches the goal. */
  private boolean canUpcastTo(
      Payload schema, Predicate<Payload> isGoal, Map<Payload, Boolean> results) {
    Boolean knownResult = results.putIfAbsent(schema, false);
    if (knownResult != null) {
      return knownResult;
    }
    boolean result =
        isGoal.test(schema)
            || findUpcaster(schema)
                .filter(upcaster -> allowsLists || !upcaster.getReturnsList())
                .filter(
                    upcaster ->
                        upcaster.getTargetsList().stream()
                            .allMatch(target -> canUpcastTo(getSchema(target), isGoal, results)))
                .isPresent();
    results.put(schema, result);
    return result;
  }
}
