package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.StateComparison;
import io.pinlog.worker.extension.ShadowMismatch;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.List;

/** Compares query results while a takeover is not finalized. */
final class ShadowQueries {
  private ShadowQueries() {}

  /**
   * Returns {@code result}, the serving release's query result, if the shadow agrees with it.
   * Otherwise returns the shadow's result, and asks for the reversal of the takeover.
   */
  static ByteString checkResult(StreamSession session, ByteString result) {
    VersionAssignment assignment = session.findAssignment();
    if (assignment == null
        || !assignment.hasQueryCheck()
        || assignment.getShadowRelease().isEmpty()) {
      return result;
    }
    HydratedState shadow = session.findState(assignment.getShadowRelease());
    if (shadow == null) {
      return result;
    }
    CallKey key = new CallKey(CallKind.QUERY, shadow.getRelease());
    // Null for a closed or parked stream that the new release cannot replay, which blocks
    // finalization.
    HydratedState serving = session.stream.findState(assignment.getRelease());
    if (serving != null) {
      List<FieldChange> changes =
          FieldChanges.listUnaccepted(
              session.runner.runLogic(
                  key,
                  () -> StateComparison.compareViews(shadow.getInstance(), serving.getInstance())),
              assignment.getQueryCheck().getAcceptedFieldsList());
      if (changes.isEmpty()) {
        return result;
      }
      Deployment deployment = session.getDeployment();
      session
          .services
          .listener()
          .onShadowMismatch(
              new ShadowMismatch(
                  deployment.getApplication(),
                  deployment.getGeneration(),
                  assignment.getRelease(),
                  session.streamId,
                  FieldChanges.describeQueryMismatch(session.getHead(), changes)));
    }
    return session.runner.runLogic(key, shadow.getInstance()::getStateJson);
  }
}
