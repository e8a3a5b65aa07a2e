package io.pinlog.worker.stream;

import io.pinlog.api.Hashes;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import org.jspecify.annotations.Nullable;

/**
 * Handles streams with records that only a release withdrawn by a rollback can reproduce. That
 * release computes their state for queries and migrations, but never executes another step.
 */
final class DivergedStreams {
  private DivergedStreams() {}

  /** Returns the state under the last withdrawn release that can replay the stream, if any. */
  static @Nullable HydratedState findWithdrawnState(
      StreamSession session, VersionAssignment assignment) {
    return HistoryReplayer.findFirstReplay(
        Baselines.listWithdrawn(
            assignment, () -> session.services.store().scanRecords(session.streamId, 0)),
        session::getState);
  }

  /** Returns the reason for parking if divergence explains the failed rehydration, or null. */
  static @Nullable ParkingRequiredException findDivergence(
      StreamSession session, ParkingRequiredException cause) {
    VersionAssignment assignment = session.findAssignment();
    HydratedState state =
        assignment == null || !session.hasRecords() || cause.isShadowMismatch()
            ? null
            : findWithdrawnState(session, assignment);
    if (state == null) {
      return null;
    }
    String message =
        "Only release %.12s, which a rollback withdrew, can replay this stream. Migrate or cancel it. %s"
            .formatted(Hashes.formatHex(state.getRelease()), cause.getMessage());
    return new ParkingRequiredException(
        cause.getFailure().toBuilder().setMessage(message).build(), false);
  }
}
