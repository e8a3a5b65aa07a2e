package io.pinlog.engine;

import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.schema.ConversionRoutes;
import io.pinlog.engine.schema.ConversionRoutes.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Converts the events of one stream type to the schemas that their receiver reads, along the {@link
 * ConversionRoutes}. Admission, projections, subscriptions, history reads and the test kit use it.
 * Replay does not: it depends only on the stream's own release. Not thread-safe.
 */
public final class EventConverter {
  /** Supplies releases and runs their code. */
  public interface Environment {
    /** Finds the one release whose upcaster or downcaster converts from a schema. May block. */
    Optional<Release> findConverterRelease(boolean isUpcaster, Payload schema);

    /** Returns the results of the converters from a schema that are suspended or unbound. */
    default List<Payload> listUnavailableTargets(Payload schema) {
      return List.of();
    }

    /** Returns false for a generation of release 0.3.0. Its records must deliver one event. */
    default boolean isFourthLevel() {
      return true;
    }

    default <T> T runLogic(Supplier<T> logic) {
      return logic.get();
    }
  }

  private final String streamType;
  private final Environment environment;

  public EventConverter(String streamType, Environment environment) {
    this.streamType = streamType;
    this.environment = environment;
  }

  /** Takes each converter from the first of {@code releases} that has it. */
  public static EventConverter fromReleases(String streamType, List<Release> releases) {
    return new EventConverter(
        streamType,
        (isUpcaster, schema) ->
            releases.stream()
                .filter(
                    release ->
                        release.listWorkflows(streamType).stream()
                            .anyMatch(logic -> logic.findConverter(isUpcaster, schema).isPresent()))
                .findFirst());
  }

  /**
   * Admits an input. Sets its delivered payload if one of {@code readers} cannot read the original,
   * and it converts to events that all of them read.
   *
   * @param readers the stream's logic, and its shadow if it has one
   */
  public StreamRecord convertInput(StreamRecord input, List<WorkflowDefinition> readers) {
    if (!input.hasPayload()
        || readers.stream().allMatch(reader -> reader.canReadPayload(input.getPayload()))) {
      return input;
    }
    boolean isFourthLevel = environment.isFourthLevel();
    List<LogicManifest> manifests = readers.stream().map(WorkflowDefinition::getManifest).toList();
    int engineVersion = readers.get(0).getPin().getEngineVersion();
    Conversion conversion =
        createAdmission(input, engineVersion, ConversionRoutes.describeEachReader(manifests));
    if (!conversion.hasRoute(input.getPayload())) {
      conversion =
          createAdmission(
              input, engineVersion, ConversionRoutes.describeLogic(manifests, isFourthLevel));
    }
    Optional<List<Payload>> events =
        conversion
            .convertPayload(input.getPayload(), /* allowsDowncasts= */ true)
            .filter(results -> isFourthLevel || results.size() == 1);
    if (events.isEmpty()) {
      return input;
    }
    if (conversion.hasDowncast()) {
      readers.forEach(reader -> checkUpcastEvents(input.getPayload(), events.get(), reader));
    }
    return input.toBuilder()
        .setDeliveredPayload(DeliveredEvents.encodeEvents(events.get()))
        .build();
  }

  private Conversion createAdmission(
      StreamRecord input, int engineVersion, Function<Payload, Access> receiver) {
    return new Conversion(
        streamType,
        environment,
        engineVersion,
        receiver,
        /* allowsLists= */ environment.isFourthLevel(),
        sourceClass -> {
          if (input.getKind() == RecordKind.SIGNAL) {
            WorkflowDefinition.checkSignalClass(sourceClass, input);
          }
        });
  }

  /**
   * A record has one delivered payload, which is also that of the shadow and of release 0.3.0. So
   * {@code reader} may upcast it, but only to the very events that its own route would give it.
   */
  private void checkUpcastEvents(
      Payload original, List<Payload> delivered, WorkflowDefinition reader) {
    Optional<Payload> upcastSource = delivered.stream().filter(reader::needsUpcasting).findFirst();
    if (upcastSource.isEmpty()) {
      return;
    }
    Optional<List<Payload>> ownEvents =
        reader.canReadPayload(original)
            ? Optional.of(List.of(original))
            : createConversion(
                    reader.getPin().getEngineVersion(),
                    ConversionRoutes.describeEachReader(List.of(reader.getManifest())))
                .convertPayload(original, /* allowsDowncasts= */ true);
    if (ownEvents.isEmpty()) {
      throw Conversion.createForbiddenRouteException(original, upcastSource.get());
    }
    if (!readEvents(ownEvents.get(), reader).equals(readEvents(delivered, reader))) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "%s (schema version %d) must be downcast to %s (schema version %d), from which release %s would upcast other values; send it again after `%s`"
              .formatted(
                  original.getType(),
                  original.getSchemaVersion(),
                  upcastSource.get().getType(),
                  upcastSource.get().getSchemaVersion(),
                  reader.getRelease(),
                  environment.isFourthLevel()
                      ? "pinlog finalize"
                      : "pinlog cluster finalize-upgrade"));
    }
  }

  private List<Payload> readEvents(List<Payload> payloads, WorkflowDefinition reader) {
    return environment.runLogic(
        () -> payloads.stream().flatMap(event -> reader.upcastPayload(event).stream()).toList());
  }

  /** Returns {@code payload} in the schemas of {@code target}. A newer schema is not converted. */
  public List<Payload> upcastPayload(Payload payload, WorkflowDefinition target) {
    List<Payload> readable =
        target.canReadPayload(payload)
            ? List.of(payload)
            : createConversion(
                    target.getPin().getEngineVersion(),
                    ConversionRoutes.describeLogic(List.of(target.getManifest()), true))
                .convertPayload(payload, /* allowsDowncasts= */ false)
                .orElse(List.of(payload));
    List<Payload> events = new ArrayList<>();
    for (Payload event : readable) {
      events.addAll(
          target.needsUpcasting(event)
              ? environment.runLogic(() -> target.upcastPayload(event))
              : List.of(event));
    }
    return events;
  }

  /**
   * Returns the input of a record that {@code writer} executed: the original payload or, if the
   * workflow completed before the last event of a batch, the events that the logic applied.
   *
   * <p>Those of a converted batch may lack fields, or have defaults for them, so the original is
   * split again. If no upcaster does that, and one of them satisfies {@code isConsumed}, this
   * throws {@code UNKNOWN_VERSION}.
   */
  public List<Payload> listAppliedInputs(
      StreamRecord record, WorkflowDefinition writer, Predicate<Payload> isConsumed) {
    if (!Inputs.hasEvent(record)) {
      return List.of();
    } else if (record.getCompletion().getDroppedEventCount() == 0) {
      return List.of(record.getPayload());
    }
    List<Payload> events = environment.runLogic(() -> writer.upcastInput(record));
    if (record.hasDeliveredPayload()) {
      events = splitOriginal(record, writer, events, isConsumed);
    }
    return events.subList(0, record.getCompletion().getAppliedEventCount());
  }

  private List<Payload> splitOriginal(
      StreamRecord record,
      WorkflowDefinition writer,
      List<Payload> events,
      Predicate<Payload> isConsumed) {
    List<String> names = events.stream().map(Payload::getType).toList();
    // The downcasters of a delivered batch ran on single events, and may have renamed them.
    boolean mayBeRenamed = DeliveredEvents.isBatch(record);
    Payload original = record.getPayload();
    Optional<List<Payload>> parts =
        createConversion(writer.getPin().getEngineVersion(), schema -> Access.NONE)
            .splitPayload(
                original,
                Set.copyOf(names),
                found -> mayBeRenamed ? found.size() == names.size() : found.equals(names));
    if (parts.isEmpty() && (isConsumed.test(original) || events.stream().anyMatch(isConsumed))) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "the logic applied a part of a converted %s (schema version %d); expected an upcaster that splits it into %d events named %s, found none"
              .formatted(
                  original.getType(),
                  original.getSchemaVersion(),
                  names.size(),
                  Set.copyOf(names).stream().sorted().toList()));
    }
    return parts.orElse(events);
  }

  /** Returns false only if the projector consumes none of what {@code event} can convert to. */
  public boolean mayConsumeEvent(ProjectionDefinition projector, Payload event) {
    return createConversion(EngineVersions.FIRST_VERSION, projector::getAccess)
        .mayConvertTo(event, projector::consumesName);
  }

  /**
   * Converts an input or an emitted event of {@code record}. It omits an event without a route
   * unless {@link #mayConsumeEvent} is true for that, and then throws {@code UNKNOWN_VERSION}.
   */
  public List<Payload> convertForProjector(
      StreamRecord record, Payload payload, ProjectionDefinition projector) {
    if (projector.canReadPayload(payload)) {
      return List.of(payload);
    }
    Conversion conversion = createConversion(EngineVersions.FIRST_VERSION, projector::getAccess);
    Predicate<Payload> isIgnored =
        event -> !conversion.mayConvertTo(event, projector::consumesName);
    boolean isOriginalIgnored = isIgnored.test(payload);
    Optional<List<Payload>> events =
        isOriginalIgnored
            ? Optional.empty()
            : conversion.convertPayload(payload, /* allowsDowncasts= */ true, isIgnored);
    if (events.isPresent()) {
      return events.get();
    }
    // The converters that ran on admission may no longer be bound.
    if (record.hasDeliveredPayload() && payload.equals(record.getPayload())) {
      List<Payload> delivered = DeliveredEvents.listPayloads(record);
      for (Payload event : delivered) {
        if (projector.getAccess(event) == Access.UPCAST) {
          throw Conversion.createForbiddenRouteException(payload, event);
        }
      }
      List<Payload> readable = delivered.stream().filter(projector::canReadPayload).toList();
      if (delivered.stream()
          .anyMatch(event -> !projector.canReadPayload(event) && !isIgnored.test(event))) {
        throw createMissingRouteException(payload);
      } else if (!readable.isEmpty() || delivered.isEmpty()) {
        return readable;
      }
    }
    if (!isOriginalIgnored) {
      throw createMissingRouteException(payload);
    }
    return List.of(payload);
  }

  private static PinlogException createMissingRouteException(Payload payload) {
    return new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "expected a converter from %s (schema version %d) to the projector's schema version, found none that is bound and not suspended; deploy one"
            .formatted(payload.getType(), payload.getSchemaVersion()));
  }

  private Conversion createConversion(int engineVersion, Function<Payload, Access> receiver) {
    return new Conversion(
        streamType,
        environment,
        engineVersion,
        receiver,
        /* allowsLists= */ true,
        sourceClass -> {});
  }
}
