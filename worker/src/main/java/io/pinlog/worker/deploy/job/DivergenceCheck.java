package io.pinlog.worker.deploy.job;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
        },
        List.of());
    return List.copyOf(starts.values());
  }

  /**
   * Returns whether a withdrawn release other than {@code excludedRelease} replays the segment, and
   * neither the last finalized or restored release of {@code assignment} nor a later shadow does.
   */
  boolean isDiverged(StreamRecord start, VersionAssignment assignment, ByteString excludedRelease) {
    ByteString finalizedRelease =
        assignment.getShadowRelease().isEmpty()
            ? assignment.getRelease()
            : assignment.getShadowRelease();
    return assignment.getWithdrawnReleasesList().stream()
            .anyMatch(release -> !release.equals(excludedRelease) && canReplay(start, release))
        && !canReplay(start, finalizedRelease)
        && assignment.getDeferredFinalizationsList().stream()
            .filter(deferred -> !deferred.getRestored())
            .noneMatch(deferred -> canReplay(start, deferred.getShadowRelease()));
  }

  boolean canFormerShadowReplay(StreamRecord start, VersionAssignment assignment) {
    return Deployments.listFormerShadows(assignment).stream()
        .anyMatch(release -> canReplay(start, release));
  }

  public boolean canReplay(StreamRecord start, ByteString release) {
    try {
      verifySegments(selectSegment(start, release), List.of());
      return true;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  /** See {@link HistoryReplayer#findFirstReplay}. */
  public Optional<ByteString> findReplayingRelease(
      StreamRecord start, Iterable<ByteString> releases) {
    return Optional.ofNullable(
        HistoryReplayer.findFirstReplay(
            releases,
            release -> {
              verifySegments(selectSegment(start, release), List.of());
              return release;
            }));
  }

  /**
   * Returns whether {@code release}, which replays the last segment, gives the query result of
   * {@code baseline}, if that has one.
   */
  public boolean keepsQueryResult(
      StreamRecord start, ByteString release, ByteString baseline, List<String> acceptedFields) {
    try {
      ReplaySummary summary = verifySegments(selectSegment(start, release), List.of(baseline));
      return FieldChanges.listUnaccepted(summary.fieldChanges(), acceptedFields).isEmpty();
    } catch (PinlogException e) {
      // The view of the release has thrown, and that of the baseline has not.
      if (e.getCode() != ErrorCode.LOGIC_FAILED) {
        throw e;
      }
      return false;
    }
  }

  private static Function<StreamRecord, ByteString> selectSegment(
      StreamRecord start, ByteString release) {
    return other -> other.getPosition() == start.getPosition() ? release : ByteString.EMPTY;
  }

  private ReplaySummary verifySegments(
      Function<StreamRecord, ByteString> releaseBySegment, List<ByteString> baselines) {
    return context
        .verifyStreams(
            List.of(streamId), (_, start) -> releaseBySegment.apply(start), _ -> baselines)
        .getFirst();
  }
}
