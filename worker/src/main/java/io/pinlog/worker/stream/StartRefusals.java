package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Deployments;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;

/** Keeps a ramp or a rollback from finally refusing a delivery that would start a workflow. */
final class StartRefusals {
  private StartRefusals() {}

  /**
   * Returns {@code refusal}, or one that leaves the delivery pending if a later logic version, or
   * the one that a ramp replaces, starts on {@code input}. It may block while releases load.
   */
  static Failure resolveRefusal(StreamSession session, StreamRecord input, Failure refusal) {
    if (refusal.getCode() != ErrorCode.NOT_FOUND
        || !input.hasDeliveryId()
        || session.hasRecords()) {
      return refusal;
    }
    int refusingVersion = requireNonNull(session.findAssignment()).getLogicVersion();
    StreamTypeDeployment type =
        requireNonNull(Deployments.findStreamType(session.getDeployment(), session.streamType));
    for (VersionAssignment other : Deployments.listAssignments(type)) {
      int version = other.getLogicVersion();
      if (version != refusingVersion
          && version >= Math.min(refusingVersion, type.getStartVersion())
          && StepExecution.getDefinition(session, other, other.getRelease())
              .startsOn(input.getPayload().getType())) {
        return refusal.toBuilder()
            .clearFromServingRelease()
            .setMessage(
                "%s. Logic version %d starts on it, so the delivery waits for a deploy"
                    .formatted(refusal.getMessage(), version))
            .build();
      }
    }
    return refusal;
  }
}
