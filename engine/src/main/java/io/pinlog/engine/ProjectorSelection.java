package io.pinlog.engine;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Selects the release whose projector applies a record. Not thread-safe. */
public final class ProjectorSelection {
  /** Describes the deployment. */
  public interface Environment {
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
  }

  private final EventConverter converter;
  private final Environment environment;

  public ProjectorSelection(EventConverter converter, Environment environment) {
    this.converter = converter;
    this.environment = environment;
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
      events.addAll(converter.convertForProjector(record, payload, projector));
    }
    return new ProjectionStep(projector, streamId, record, events);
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
}
