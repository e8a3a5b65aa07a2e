package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.engine.StateChanges;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.engine.check.Bindings;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.ownership.OwnedApplication;
import io.pinlog.worker.ownership.OwnedPartition;

/** What projections need of a workflow's reset, migration or cancellation. */
final class StateChangeChecks {
  private StateChangeChecks() {}

  /**
   * Throws if a record of {@code kind} would stop a projection, or might leave its rows wrong.
   * Below feature level 4, no deploy could add the method, and the projection ignores the record.
   */
  static void checkProjectors(OwnedPartition partition, StreamSession session, RecordKind kind) {
    if (partition.getFeatureLevel() < FeatureLevels.FOURTH_LEVEL) {
      return;
    }
    ReleaseCache releases = session.services.releases();
    for (OwnedApplication application : partition.getApplications()) {
      Bindings bindings =
          new Bindings(application.deployment(), id -> releases.getRelease(id).getManifest());
      for (ProjectionManifest projection : application.deployment().getProjectionsList()) {
        if (projection.getStreamType().equals(session.streamType)) {
          bindings
              .findMainProjector(projection)
              .flatMap(id -> releases.getRelease(id).findProjection(projection.getName()))
              .ifPresent(
                  projector -> StateChanges.checkProjector(session.streamId, projector, kind));
        }
      }
    }
  }

  /** Returns nothing for a stream that is parked or cannot be replayed, which must still close. */
  static ByteString encodeState(StreamSession session) {
    if (session.getHead().hasParking()) {
      return ByteString.EMPTY;
    }
    try {
      WorkflowInstance instance = ShadowQueries.selectInstance(session);
      return session.runner.runLogic(
          new CallKey(CallKind.SNAPSHOT, ByteString.EMPTY),
          () -> StateChanges.encodePreviousState(instance));
    } catch (PinlogException e) {
      if (HistoryReplayer.isReplayFailure(e)) {
        return ByteString.EMPTY;
      }
      throw e;
    }
  }
}
