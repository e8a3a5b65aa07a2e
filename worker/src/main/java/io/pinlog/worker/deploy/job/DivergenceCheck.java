package io.pinlog.worker.deploy.job;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Decides whether a rollback's divergence explains a failed replay. Blocks. */
public final class DivergenceCheck {
  private final WorkerContext context;
  private final String streamId;

  public DivergenceCheck(WorkerContext context, String streamId) {
    this.context = context;
    this.streamId = streamId;
  }

  /** Returns the first record of each segment. */
  public List<StreamRecord> listSegments() {
    Map<Long, StreamRecord> starts = new TreeMap<>();
    verifySegments(
        start -> {
          starts.put(start.getPosition(), start);
          return ByteString.EMPTY;
        });
    return List.copyOf(starts.values());
  }

  /**
   * Returns whether a withdrawn release other than {@code excludedRelease} replays the segment, and
   * neither the last finalized release of {@code assignment} nor a later shadow does.
   */
  boolean isDiverged(StreamRecord start, VersionAssignment assignment, ByteString excludedRelease) {
    ByteString finalizedRelease =
        assignment.getShadowRelease().isEmpty()
            ? assignment.getRelease()
            : assignment.getShadowRelease();
    return assignment.getWithdrawnReleasesList().stream()
            .anyMatch(release -> !release.equals(excludedRelease) && canReplay(start, release))
        && !canReplay(start, finalizedRelease)
        && !canFormerShadowReplay(start, assignment);
  }

  boolean canFormerShadowReplay(StreamRecord start, VersionAssignment assignment) {
    return Deployments.listFormerShadows(assignment).stream()
        .anyMatch(release -> canReplay(start, release));
  }

  public boolean canReplay(StreamRecord start, ByteString release) {
    try {
      verifySegments(
          other -> other.getPosition() == start.getPosition() ? release : ByteString.EMPTY);
      return true;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  private void verifySegments(Function<StreamRecord, ByteString> releaseBySegment) {
    context.verifyStreams(
        List.of(streamId), (_, start) -> releaseBySegment.apply(start), _ -> List.of());
  }
}
