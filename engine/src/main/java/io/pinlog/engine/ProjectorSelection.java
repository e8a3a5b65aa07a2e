package io.pinlog.engine;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Gives each event of a record to the projector that is bound to its schema.
 *
 * @param main gets what the record itself says, such as a reset, and the events without a binding
 * @param boundProjectors returns the projector of an event as it is stored
 */
public record ProjectorSelection(
    ProjectionDefinition main, Function<Payload, ProjectionDefinition> boundProjectors) {
  /** Selects {@code main} for every event. */
  public ProjectorSelection(ProjectionDefinition main) {
    this(main, event -> main);
  }

  /** {@code inputs} is the record's original payload, or the part of it that the logic applied. */
  public ProjectionStep createProjectionStep(
      EventConverter converter, String streamId, StreamRecord record, List<Payload> inputs) {
    List<Payload> payloads = new ArrayList<>(inputs);
    for (Decision decision : record.getDecisionsList()) {
      if (decision.getKind() == DecisionKind.EMIT_EVENT) {
        payloads.add(decision.getPayload());
      }
    }
    List<Payload> mainEvents = new ArrayList<>();
    List<ProjectionStep> laterSteps = new ArrayList<>();
    for (Payload payload : payloads) {
      ProjectionDefinition projector = boundProjectors.apply(payload);
      List<Payload> events = converter.convertForProjector(record, payload, projector);
      if (laterSteps.isEmpty() && projector.equals(main)) {
        mainEvents.addAll(events);
      } else {
        // Without its kind, the record causes no second reset or other change of state.
        StreamRecord location =
            StreamRecord.newBuilder()
                .setPosition(record.getPosition())
                .setTimeMs(record.getTimeMs())
                .build();
        laterSteps.add(new ProjectionStep(projector, streamId, location, events));
      }
    }
    return new ProjectionStep(main, streamId, record, mainEvents, laterSteps);
  }
}
