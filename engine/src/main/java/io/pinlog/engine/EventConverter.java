package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.schema.Downcasters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Converts the events of one stream type to the schemas that their receiver reads, with the
 * converters of any supplying release. Admission, projections, subscriptions, history reads and the
 * test kit use it. Replay does not: it depends only on the stream's own release. Not thread-safe.
 */
public final class EventConverter {
  /** Supplies releases and runs their code. */
  public interface Environment {
    /** Returns the releases that may convert {@code payload}, in order of preference. May block. */
    List<Release> listConverterReleases(Payload payload);

    /** Returns whether a ramping, withdrawn or suspended logic stored {@code record}. May block. */
    default boolean isFromNewerLogic(String streamId, StreamRecord record) {
      return false;
    }

    /** Returns whether {@code release} now has the logic version of {@code record}. May block. */
    default boolean isAssignedRelease(ByteString release, String streamId, StreamRecord record) {
      return false;
    }

    /** Returns whether {@code projector} must not run, so that the records that need it wait. */
    default boolean isSuspended(ProjectionDefinition projector) {
      return false;
    }

    default <T> T runLogic(Supplier<T> logic) {
      return logic.get();
    }
  }

  /** Downcasters alone are preferred, and none runs before an upcaster if that can be avoided. */
  private static final List<List<Direction>> SEARCH_ORDER =
      List.of(List.of(Direction.DOWN), List.of(Direction.UP, Direction.DOWN));

  private final String streamType;
  private final Environment environment;

  public EventConverter(String streamType, Environment environment) {
    this.streamType = streamType;
    this.environment = environment;
  }

  /**
   * Admits an input. Sets its delivered payload if the original does not satisfy {@code isReadable}
   * and converts to exactly one payload that does.
   */
  public StreamRecord convertInput(StreamRecord input, Predicate<Payload> isReadable) {
    if (!input.hasPayload() || isReadable.test(input.getPayload())) {
      return input;
    }
    return convertPayload(input.getPayload(), isReadable, input)
        .filter(results -> results.size() == 1)
        .map(results -> input.toBuilder().setDeliveredPayload(results.get(0)).build())
        .orElse(input);
  }

  /** Returns {@code payload} in the schemas of {@code target}. A newer schema is not converted. */
  public List<Payload> upcastPayload(Payload payload, WorkflowDefinition target) {
    List<Payload> events = new ArrayList<>();
    for (Payload event :
        new PathSearch(target::canReadPayload, /* newInput= */ null, List.of(Direction.UP))
            .convertPayload(payload)
            .orElse(List.of(payload))) {
      events.addAll(
          target.needsUpcasting(event)
              ? environment.runLogic(() -> target.upcastPayload(event))
              : List.of(event));
    }
    return events;
  }

  /**
   * Like {@link WorkflowDefinition#listAppliedInputs}, but keeps the fields that a downcaster
   * dropped from a partly applied input, if upcasters split the original into events of the same
   * names and those satisfy {@code isReadable}. Otherwise nothing says which part of the original
   * was applied.
   */
  public List<Payload> listAppliedInputs(
      StreamRecord record, WorkflowDefinition writer, Predicate<Payload> isReadable) {
    List<Payload> applied = environment.runLogic(() -> writer.listAppliedInputs(record));
    if (!record.hasDeliveredPayload() || record.getCompletion().getDroppedEventCount() == 0) {
      return applied;
    }
    List<String> names =
        listNames(environment.runLogic(() -> writer.upcastPayload(record.getDeliveredPayload())));
    Payload original = record.getPayload();
    return new PathSearch(
            event -> !event.equals(original) && names.contains(event.getType()),
            /* newInput= */ null,
            List.of(Direction.UP))
        .convertPayload(original)
        .filter(events -> listNames(events).equals(names))
        .map(events -> events.subList(0, applied.size()))
        .filter(events -> events.stream().allMatch(isReadable))
        .orElse(applied);
  }

  private static List<String> listNames(List<Payload> events) {
    return events.stream().map(Payload::getType).toList();
  }

  /**
   * Selects the projector for a record, and converts its inputs and emitted events for it.
   *
   * @param inputs the record's original payload, or the part of it that the logic applied
   * @param fallbacks other implementations of the same projection version, by release
   */
  public ProjectionStep createProjectionStep(
      String streamId,
      StreamRecord record,
      List<Payload> inputs,
      ProjectionDefinition preferred,
      Map<ByteString, ProjectionDefinition> fallbacks) {
    ProjectionStep step = convertRecord(streamId, record, inputs, preferred, fallbacks);
    if (record.hasDeliveredPayload() && !inputs.contains(record.getPayload())) {
      ProjectionDefinition projector = step.projector();
      List<Payload> events = new ArrayList<>();
      inputs.forEach(input -> convertForProjector(input, projector).ifPresent(events::addAll));
      checkFieldsKept(new Downcast(record.getPayload(), inputs), projector, events);
    }
    return step;
  }

  private ProjectionStep convertRecord(
      String streamId,
      StreamRecord record,
      List<Payload> inputs,
      ProjectionDefinition preferred,
      Map<ByteString, ProjectionDefinition> fallbacks) {
    List<Payload> payloads = new ArrayList<>(inputs);
    for (Decision decision : record.getDecisionsList()) {
      if (decision.getKind() == DecisionKind.EMIT_EVENT) {
        payloads.add(decision.getPayload());
      }
    }
    if (payloads.stream().allMatch(preferred::canReadPayload)) {
      return new ProjectionStep(preferred, streamId, record, payloads);
    }
    ProjectionDefinition projector =
        selectProjector(streamId, record, inputs, payloads, preferred, fallbacks);
    if (!projector.equals(preferred) && environment.isSuspended(projector)) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "the record needs the projector of release %.12s, which `rollback --park` has suspended; deploy a release that reads it"
              .formatted(Hashes.formatHex(projector.getReleaseId())));
    }
    List<Payload> events = new ArrayList<>();
    for (Payload payload : payloads) {
      // The downcaster that ran on admission may no longer have a supplier. Its result must not be
      // upcast, because it lacks fields that the projector reads.
      boolean usesDelivered =
          record.hasDeliveredPayload()
              && payload.equals(record.getPayload())
              && projector.canReadWithoutUpcasting(record.getDeliveredPayload());
      events.addAll(
          convertForProjector(payload, projector)
              .orElse(List.of(usesDelivered ? record.getDeliveredPayload() : payload)));
    }
    return new ProjectionStep(projector, streamId, record, events);
  }

  /** Prefers downcasters, unless the projector would get a default in place of a dropped field. */
  private Optional<List<Payload>> convertForProjector(
      Payload payload, ProjectionDefinition projector) {
    PinlogException refusal = null;
    for (List<Direction> directions : SEARCH_ORDER) {
      PathSearch search =
          new PathSearch(projector::canReadPayload, /* newInput= */ null, directions);
      Optional<List<Payload>> events = search.convertPayload(payload);
      if (events.isPresent()) {
        try {
          search.eventsByDowncast.forEach(
              (downcast, results) -> checkFieldsKept(downcast, projector, results));
          return events;
        } catch (PinlogException e) {
          if (e.getCode() != ErrorCode.UNKNOWN_VERSION) {
            throw e;
          }
          refusal = e;
        }
      }
    }
    if (refusal != null) {
      throw refusal;
    }
    return Optional.empty();
  }

  private void checkFieldsKept(
      Downcast downcast, ProjectionDefinition projector, List<Payload> events) {
    Optional<String> field =
        downcast.findReplacedField(
            environment.runLogic(() -> projector.listReceivedEvents(events)));
    if (field.isPresent()) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "a downcaster drops the field %s of %s (schema version %d), and the projector would get another value; deploy an upcaster from that schema version"
              .formatted(
                  field.get(),
                  downcast.original().getType(),
                  downcast.original().getSchemaVersion()));
    }
  }

  /**
   * A projector that reads a payload as stored is preferred to a downcaster, which loses fields. An
   * emitted event to which only a fallback subscribes selects it only for the records of its own
   * release or of a newer logic, so that a withdrawn projector does not keep applying those of
   * every version. A later fallback that reads more of the record replaces an earlier one, unless
   * that came with the record's logic, and so ignores the other events deliberately.
   */
  private ProjectionDefinition selectProjector(
      String streamId,
      StreamRecord record,
      List<Payload> inputs,
      List<Payload> payloads,
      ProjectionDefinition preferred,
      Map<ByteString, ProjectionDefinition> fallbacks) {
    ProjectionDefinition selected = preferred;
    for (Map.Entry<ByteString, ProjectionDefinition> fallback : fallbacks.entrySet()) {
      boolean isWriter = fallback.getKey().equals(record.getRelease());
      ProjectionDefinition candidate = fallback.getValue();
      List<Payload> subscribed = payloads.stream().filter(candidate::subscribesTo).toList();
      if (subscribed.stream().allMatch(candidate::canReadPayload)
          && subscribed.stream()
              .filter(payload -> !preferred.canReadPayload(payload))
              .filter(Predicate.not(selected::canReadPayload))
              .anyMatch(
                  payload ->
                      isWriter
                          || preferred.subscribesTo(payload)
                          || inputs.contains(payload)
                          || environment.isFromNewerLogic(streamId, record))
          && (selected.equals(preferred)
              || (payloads.stream().filter(selected::subscribesTo).allMatch(candidate::subscribesTo)
                  && !environment.isAssignedRelease(selected.getReleaseId(), streamId, record)))) {
        selected = candidate;
      }
    }
    return selected;
  }

  private Optional<List<Payload>> convertPayload(
      Payload payload, Predicate<Payload> isReadable, @Nullable StreamRecord newInput) {
    return SEARCH_ORDER.stream()
        .flatMap(
            directions ->
                new PathSearch(isReadable, newInput, directions).convertPayload(payload).stream())
        .findFirst();
  }

  private enum Direction {
    UP,
    DOWN
  }

  /** A depth-first search, in which each conversion may come from another release. */
  private final class PathSearch {
    private final Predicate<Payload> isReadable;
    private final @Nullable StreamRecord newInput;
    private final List<Direction> directions;

    /** The schemas on the current path, as payloads without data. Converters form cycles. */
    private final Set<Payload> visitedSchemas = new HashSet<>();

    /** The readable payloads to which each downcast has led. */
    private final Map<Downcast, List<Payload>> eventsByDowncast = new LinkedHashMap<>();

    private boolean rejectsLossyDowncasts;

    /** If set, a result may come from a downcaster that the rejected one has replaced. */
    private boolean hasRejectedDowncast;

    PathSearch(
        Predicate<Payload> isReadable,
        @Nullable StreamRecord newInput,
        List<Direction> directions) {
      this.isReadable = isReadable;
      this.newInput = newInput;
      this.directions = directions;
    }

    /** Returns readable payloads, or nothing if no converters lead to such. */
    Optional<List<Payload>> convertPayload(Payload payload) {
      if (isReadable.test(payload)) {
        return Optional.of(List.of(payload));
      }
      Payload schema = payload.toBuilder().clearData().build();
      if (!visitedSchemas.add(schema)) {
        return Optional.empty();
      }
      for (Direction direction : directions) {
        for (Release release : environment.listConverterReleases(payload)) {
          for (WorkflowDefinition supplier : release.listWorkflows(streamType)) {
            Optional<List<Payload>> results =
                direction == Direction.DOWN
                    ? searchFromDowncaster(supplier, payload)
                    : searchFromUpcaster(supplier, payload);
            if (results.isPresent()) {
              visitedSchemas.remove(schema);
              return results;
            }
          }
        }
      }
      // The schema stays visited, which keeps a failing search linear in the number of converters.
      return Optional.empty();
    }

    private Optional<List<Payload>> convertPayloads(List<Payload> payloads) {
      List<Payload> results = new ArrayList<>();
      for (Payload payload : payloads) {
        Optional<List<Payload>> converted = convertPayload(payload);
        if (converted.isEmpty()) {
          return converted;
        }
        results.addAll(converted.get());
      }
      return Optional.of(results);
    }

    private Optional<List<Payload>> searchFromDowncaster(
        WorkflowDefinition supplier, Payload payload) {
      Downcasters.Edge edge = supplier.getDowncasters().findEdge(payload).orElse(null);
      if (edge == null) {
        return Optional.empty();
      }
      checkSourceClass(edge.source().type());
      if (rejectsLossyDowncasts
          && !environment.runLogic(() -> LosslessDowncasts.isLossless(supplier, edge, payload))) {
        hasRejectedDowncast = true;
        return Optional.empty();
      }
      List<Payload> converted = List.of(environment.runLogic(() -> edge.convertPayload(payload)));
      Optional<List<Payload>> results = convertPayloads(converted);
      results.ifPresent(events -> eventsByDowncast.put(new Downcast(payload, converted), events));
      return results;
    }

    private Optional<List<Payload>> searchFromUpcaster(
        WorkflowDefinition supplier, Payload payload) {
      if (!supplier.needsUpcasting(payload)) {
        return Optional.empty();
      }
      checkSourceClass(supplier.getEventReader().getCodec(payload).type());
      // A preferred step with another target must add no lossy downcast, and no batch to an input.
      UpcasterChain chain = new UpcasterChain(environment, /* allowsOtherSchemas= */ true);
      List<Payload> events = chain.upcastPayload(supplier, payload);
      PathSearch search =
          new PathSearch(
              isReadable,
              newInput,
              chain.hasUsedOtherSchema() ? directions : List.of(Direction.UP));
      search.visitedSchemas.addAll(visitedSchemas);
      search.rejectsLossyDowncasts = true;
      Optional<List<Payload>> results =
          search.convertPayloads(events).filter(found -> newInput == null || found.size() == 1);
      if (results.isPresent() && !search.hasRejectedDowncast) {
        eventsByDowncast.putAll(search.eventsByDowncast);
        return results;
      }
      return convertPayloads(
          new UpcasterChain(environment, /* allowsOtherSchemas= */ false)
              .upcastPayload(supplier, payload));
    }

    private void checkSourceClass(Class<?> sourceClass) {
      if (newInput != null && newInput.getKind() == RecordKind.SIGNAL) {
        WorkflowDefinition.checkSignalClass(sourceClass, newInput);
      }
    }
  }
}
