package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.WorkflowDefinition;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Caches the states after a migration or a reset. Such a record invalidates every snapshot, so the
 * next step would otherwise read the whole history, for its pending tasks and its digest.
 */
final class ReplacedStates {
  private static final Logger LOG = LoggerFactory.getLogger(ReplacedStates.class);

  private ReplacedStates() {}

  /**
   * {@code record} has just been appended after {@code previous}. Failures are left to a replay.
   */
  static void cacheStates(
      StreamSession session,
      WorkflowInstance previous,
      StreamRecord record,
      VersionAssignment assignment) {
    for (ByteString release : List.of(assignment.getRelease(), assignment.getShadowRelease())) {
      if (release.isEmpty()) {
        continue;
      }
      try {
        WorkflowDefinition definition = StepExecution.getDefinition(session, assignment, release);
        WorkflowInstance next =
            session
                .services
                .watchdog()
                .runLogic(() -> previous.replayRecords(List.of(record), _ -> definition));
        HydratedState state = new HydratedState(release, previous, 0);
        state.advanceTo(next, next.getNextPosition() * HydratedState.RECORD_COST);
        session.cacheState(state);
      } catch (PinlogException | ParkingRequiredException e) {
        LOG.debug("Stream {}: cannot cache the replaced state", session.streamId, e);
      }
    }
  }
}
