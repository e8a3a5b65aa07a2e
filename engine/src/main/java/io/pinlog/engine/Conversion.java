package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.engine.json.Codecs;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.UserCode;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.schema.ConversionRoutes.Access;
import io.pinlog.engine.schema.Converter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the converters that {@link ConversionRoutes} selects for one receiver. Not thread-safe. */
final class Conversion {
  /**
   * A payload, or a converter's result. A result is encoded only when it leaves its release, so an
   * intermediate one may be invalid as JSON.
   */
  private record Event(Payload payload, @Nullable PayloadCodec codec, @Nullable Object value) {
    Payload getSchema() {
      return ConversionRoutes.getSchema(payload);
    }

    Payload encodePayload() {
      return codec == null ? payload : codec.encodePayload(requireNonNull(value));
    }

    Object decodeValue(PayloadCodec target) {
      return value != null && value.getClass() == target.type()
          ? value
          : target.decodePayload(encodePayload());
    }
  }

  private record ConverterKey(boolean isUpcaster, Payload schema) {}

  private record BoundConverter(Codecs codecs, Converter converter) {}

  private final String streamType;
  private final EventConverter.Environment environment;
  private final int engineVersion;
  private final ConversionRoutes routes;
  private final Consumer<Class<?>> sourceCheck;
  private final Map<ConverterKey, BoundConverter> converters = new HashMap<>();
  private boolean hasDowncast;

  /**
   * The converters get the sets of {@code engineVersion}, which is the receiver's. {@code
   * sourceCheck} gets the parameter class of each converter before that runs.
   */
  Conversion(
      String streamType,
      EventConverter.Environment environment,
      int engineVersion,
      Function<Payload, Access> receiver,
      boolean allowsLists,
      Consumer<Class<?>> sourceCheck) {
    this.streamType = streamType;
    this.environment = environment;
    this.engineVersion = engineVersion;
    this.sourceCheck = sourceCheck;
    routes =
        new ConversionRoutes(
            streamType,
            new ConversionRoutes.Lookup() {
              @Override
              public Optional<ReleaseManifest> findRelease(boolean isUpcaster, Payload schema) {
                return environment
                    .findConverterRelease(isUpcaster, schema)
                    .map(Release::getManifest);
              }

              @Override
              public List<Payload> listUnavailableTargets(Payload schema) {
                return environment.listUnavailableTargets(schema);
              }
            },
            receiver,
            allowsLists);
  }

  /**
   * Returns payloads that the receiver reads, or nothing if there is no route. Throws {@code
   * UNKNOWN_VERSION} if the receiver would have to upcast the result of a downcaster.
   */
  Optional<List<Payload>> convertPayload(Payload payload, boolean allowsDowncasts) {
    return convertPayload(payload, allowsDowncasts, schema -> false);
  }

  /** Omits each result that has no route and satisfies {@code isIgnored}. */
  Optional<List<Payload>> convertPayload(
      Payload payload, boolean allowsDowncasts, Predicate<Payload> isIgnored) {
    List<Event> results = new ArrayList<>();
    return convertEvent(
            new Event(payload, null, null), allowsDowncasts, isIgnored, new HashSet<>(), results)
        ? Optional.of(encodeEvents(results))
        : Optional.empty();
  }

  boolean hasRoute(Payload payload) {
    return routes.hasRoute(ConversionRoutes.getSchema(payload));
  }

  boolean mayConvertTo(Payload payload, Predicate<String> isConsumed) {
    return routes.mayConvertTo(ConversionRoutes.getSchema(payload), isConsumed);
  }

  /** Returns whether a downcaster has run. */
  boolean hasDowncast() {
    return hasDowncast;
  }

  /**
   * Upcasts {@code payload} until the names of the results satisfy {@code isGoal}. Results without
   * one of {@code finalNames} are upcast first.
   */
  Optional<List<Payload>> splitPayload(
      Payload payload, Set<String> finalNames, Predicate<List<String>> isGoal) {
    List<Event> events = List.of(new Event(payload, null, null));
    Set<Set<Payload>> visitedSchemas = new HashSet<>();
    while (!isGoal.test(events.stream().map(event -> event.payload().getType()).toList())) {
      Set<Payload> schemas = new HashSet<>();
      events.forEach(event -> schemas.add(event.getSchema()));
      schemas.removeIf(schema -> routes.findUpcaster(schema).isEmpty());
      if (schemas.isEmpty() || !visitedSchemas.add(Set.copyOf(schemas))) {
        return Optional.empty();
      }
      if (!schemas.stream().allMatch(schema -> finalNames.contains(schema.getType()))) {
        schemas.removeIf(schema -> finalNames.contains(schema.getType()));
      }
      List<Event> next = new ArrayList<>();
      for (Event event : events) {
        next.addAll(
            schemas.contains(event.getSchema()) ? runConverter(true, event) : List.of(event));
      }
      events = next;
    }
    return Optional.of(encodeEvents(events));
  }

  static PinlogException createForbiddenRouteException(Payload source, Payload target) {
    return new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "%s (schema version %d) is downcast to %s (schema version %d), whose upcaster could replace a dropped field by a default; deploy an upcaster from the first"
            .formatted(
                source.getType(),
                source.getSchemaVersion(),
                target.getType(),
                target.getSchemaVersion()));
  }

  private boolean convertEvent(
      Event event,
      boolean allowsDowncasts,
      Predicate<Payload> isIgnored,
      Set<Payload> pathSchemas,
      List<Event> results) {
    Payload schema = event.getSchema();
    ConversionRoutes.Step step = routes.selectStep(schema);
    if (step == ConversionRoutes.Step.DELIVER) {
      return results.add(event);
    } else if (step == ConversionRoutes.Step.DOWNCAST && allowsDowncasts) {
      hasDowncast = true;
      Event result = event;
      for (int count = routes.listDowncastSchemas(schema).size(); count > 0; count--) {
        result = runConverter(false, result).get(0);
      }
      return results.add(result);
    } else if (routes.findUpcaster(schema).isPresent() && pathSchemas.add(schema)) {
      boolean isConverted =
          runConverter(true, event).stream()
              .allMatch(
                  next -> convertEvent(next, allowsDowncasts, isIgnored, pathSchemas, results));
      pathSchemas.remove(schema);
      if (isConverted) {
        return true;
      }
    }
    Optional<Payload> target =
        allowsDowncasts ? routes.findForbiddenTarget(schema) : Optional.empty();
    if (target.isPresent()) {
      throw createForbiddenRouteException(schema, target.get());
    }
    return isIgnored.test(schema);
  }

  private List<Event> runConverter(boolean isUpcaster, Event event) {
    BoundConverter bound =
        converters.computeIfAbsent(
            new ConverterKey(isUpcaster, event.getSchema()), this::loadConverter);
    Class<?> sourceClass = bound.converter().getSourceClass();
    sourceCheck.accept(sourceClass);
    return callLogic(
        () -> {
          Object source = event.decodeValue(bound.codecs().getEventCodec(sourceClass));
          Object converted = bound.converter().convertValue(source);
          List<Event> results = new ArrayList<>();
          for (Object value : converted instanceof List<?> list ? list : List.of(converted)) {
            requireNonNull(value, "An upcaster returned a null element");
            PayloadCodec codec = bound.codecs().getEventCodec(value.getClass());
            Payload schema =
                Payload.newBuilder()
                    .setType(codec.name())
                    .setSchemaVersion(codec.version())
                    .build();
            results.add(new Event(schema, codec, value));
          }
          return results;
        });
  }

  private BoundConverter loadConverter(ConverterKey key) {
    Release release =
        environment.findConverterRelease(key.isUpcaster(), key.schema()).orElseThrow();
    return release.listWorkflows(streamType).stream()
        .flatMap(
            workflow ->
                workflow.findConverter(key.isUpcaster(), key.schema()).stream()
                    .map(
                        converter ->
                            new BoundConverter(release.getLenientCodecs(engineVersion), converter)))
        .findFirst()
        .orElseThrow();
  }

  private List<Payload> encodeEvents(List<Event> events) {
    return callLogic(() -> events.stream().map(Event::encodePayload).toList());
  }

  private <T> T callLogic(Callable<T> logic) {
    return environment.runLogic(() -> UserCode.callLogic(logic));
  }
}
