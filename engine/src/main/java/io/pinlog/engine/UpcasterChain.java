package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.v1.Payload;
import io.pinlog.engine.json.JsonException;
import io.pinlog.engine.json.PayloadCodec;
import io.pinlog.engine.loading.UserCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/**
 * Upcasts a payload as far as its supplier would, but takes each later step from the preferred
 * release, which may have fixed it. Stopping at the first schema that the receiver reads would run
 * the receiver's own upcaster, which may lack that fix too. Not thread-safe.
 */
final class UpcasterChain {
  /** An instance of an event class of {@code owner}. */
  private record Event(WorkflowDefinition owner, Object value) {
    PayloadCodec getCodec() {
      return owner.getCodecs().getEventCodec(value.getClass());
    }

    Payload encodePayload() {
      return getCodec().encodePayload(value);
    }

    /** Returns a payload without data. */
    Payload getSchema() {
      PayloadCodec codec = getCodec();
      return Payload.newBuilder().setType(codec.name()).setSchemaVersion(codec.version()).build();
    }
  }

  private final EventConverter.Environment environment;

  /** Whether a preferred step may lead to schemas that the supplier does not read. */
  private final boolean allowsOtherSchemas;

  /** The upcasters of one release have no cycle, but those of several may. */
  private final Deque<Payload> pathSchemas = new ArrayDeque<>();

  private boolean hasUsedOtherSchema;

  UpcasterChain(EventConverter.Environment environment, boolean allowsOtherSchemas) {
    this.environment = environment;
    this.allowsOtherSchemas = allowsOtherSchemas;
  }

  /** Requires that {@code supplier} has an upcaster for {@code payload}. */
  List<Payload> upcastPayload(WorkflowDefinition supplier, Payload payload) {
    List<Event> events =
        continueChain(
            supplier, payload.toBuilder().clearData().build(), runStep(supplier, payload));
    return callLogic(() -> events.stream().map(Event::encodePayload).toList());
  }

  /** Returns whether a preferred step has led to a schema that its supplier does not read. */
  boolean hasUsedOtherSchema() {
    return hasUsedOtherSchema;
  }

  private List<Event> continueChain(
      WorkflowDefinition supplier, Payload sourceSchema, List<Event> events) {
    pathSchemas.push(sourceSchema);
    List<Event> results = new ArrayList<>();
    for (Event event : events) {
      Payload schema = event.getSchema();
      WorkflowDefinition nextSupplier = supplier.canReadPayload(schema) ? supplier : event.owner();
      hasUsedOtherSchema |= !nextSupplier.equals(supplier);
      results.addAll(
          nextSupplier.needsUpcasting(schema)
              ? continueChain(nextSupplier, schema, runPreferredStep(nextSupplier, event))
              : List.of(event));
    }
    pathSchemas.pop();
    return results;
  }

  private List<Event> runPreferredStep(WorkflowDefinition supplier, Event event) {
    Payload schema = event.getSchema();
    for (Release release : environment.listConverterReleases(schema)) {
      if (release.equals(supplier.getRelease())) {
        break;
      }
      for (WorkflowDefinition candidate : release.listWorkflows(supplier.getStreamType())) {
        Optional<List<Event>> results =
            tryStep(candidate, event)
                .filter(events -> events.stream().allMatch(next -> canContinue(supplier, next)));
        if (results.isPresent()) {
          return results.get();
        }
      }
    }
    return tryStep(supplier, event)
        .or(() -> tryStep(event.owner(), event))
        .orElseGet(() -> runStep(supplier, callLogic(event::encodePayload)));
  }

  private boolean canContinue(WorkflowDefinition supplier, Event event) {
    Payload schema = event.getSchema();
    return !pathSchemas.contains(schema) && (allowsOtherSchemas || supplier.canReadPayload(schema));
  }

  /** Returns nothing if {@code workflow} has no upcaster for {@code event} or cannot receive it. */
  private Optional<List<Event>> tryStep(WorkflowDefinition workflow, Event event) {
    if (!workflow.needsUpcasting(event.getSchema())) {
      return Optional.empty();
    } else if (workflow.equals(event.owner())) {
      return Optional.of(callLogic(() -> runUpcaster(workflow, event.value())));
    }
    return callLogic(() -> tryEncode(event)).map(payload -> runStep(workflow, payload));
  }

  /** An intermediate event is never stored, so it may be invalid as JSON, as with a null field. */
  private static Optional<Payload> tryEncode(Event event) {
    try {
      return Optional.of(event.encodePayload());
    } catch (JsonException e) {
      return Optional.empty();
    }
  }

  private List<Event> runStep(WorkflowDefinition workflow, Payload payload) {
    PayloadCodec codec = workflow.getEventReader().getCodec(payload);
    return callLogic(() -> runUpcaster(workflow, codec.decodePayload(payload)));
  }

  private static List<Event> runUpcaster(WorkflowDefinition workflow, Object value)
      throws ReflectiveOperationException {
    Object converted = workflow.getEventReader().getUpcaster(value.getClass()).convertValue(value);
    List<?> results = converted instanceof List<?> list ? list : List.of(converted);
    return results.stream()
        .map(
            result ->
                new Event(workflow, requireNonNull(result, "An upcaster returned a null element")))
        .toList();
  }

  private <T> T callLogic(Callable<T> logic) {
    return environment.runLogic(() -> UserCode.callLogic(logic));
  }
}
