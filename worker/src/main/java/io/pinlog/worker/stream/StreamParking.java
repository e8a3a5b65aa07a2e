package io.pinlog.worker.stream;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Parking;
import io.pinlog.api.v1.VersionAssignment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Parks and unparks the stream of a session, and reports that. Blocks. */
final class StreamParking {
  private static final Logger LOG = LoggerFactory.getLogger(StreamParking.class);
  private static final int MAX_REASON_LENGTH = 1000;

  private StreamParking() {}

  static void parkStream(StreamSession session, ParkingRequiredException cause) {
    Failure failure = cause.getFailure();
    Deployment deployment = session.getDeployment();
    if (session.hasRecords()) {
      String reason = failure.getCode() + ": " + failure.getMessage();
      session.writer.setParking(
          Parking.newBuilder()
              .setReason(reason.substring(0, Math.min(reason.length(), MAX_REASON_LENGTH)))
              .setGeneration(deployment.getGeneration())
              .setTimeMs(session.getPartition().getEnvironment().getTimeMs())
              .setShadowMismatch(cause.isShadowMismatch())
              .build(),
          session.hasFourthLevel() ? cause.createKeptResult() : null);
      LOG.error("Stream {} parked: {}", session.streamId, reason);
    }
    VersionAssignment assignment = session.findAssignment();
    if (cause.isShadowMismatch() && assignment != null) {
      session
          .services
          .listener()
          .onShadowMismatch(
              new ShadowMismatch(
                  deployment.getApplication(),
                  deployment.getGeneration(),
                  assignment.getRelease(),
                  session.streamId,
                  failure.getMessage()));
    }
  }

  static void unparkStream(StreamSession session) {
    session.writer.setParking(null, null);
    LOG.info(
        "Stream {} resumed under generation {}",
        session.streamId,
        session.getDeployment().getGeneration());
    session.services.listener().onStreamResumed(session.getPartition().getGroupId());
  }

  static Failure createParkedFailure(StreamSession session) {
    return Failures.createFailure(
        ErrorCode.STREAM_PARKED,
        "Stream %s is parked: %s"
            .formatted(session.streamId, session.getHead().getParking().getReason()));
  }
}
