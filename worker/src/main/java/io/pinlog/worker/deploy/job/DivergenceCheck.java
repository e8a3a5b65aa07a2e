package io.pinlog.worker.deploy.job;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.HistoryReplayer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
        Baselines.NONE);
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
        && hasDiverged(start, finalizedRelease)
        && assignment.getDeferredFinalizationsList().stream()
            .filter(deferred -> !deferred.getRestored())
            .allMatch(deferred -> hasDiverged(start, deferred.getShadowRelease()));
  }

  boolean canFormerShadowReplay(StreamRecord start, VersionAssignment assignment) {
    return Deployments.listFormerShadows(assignment).stream()
        .anyMatch(release -> canReplay(start, release));
  }

  public boolean canReplay(StreamRecord start, ByteString release) {
    return findFailure(start, release) == null;
  }

  /** A release that only lacks time or memory has not diverged. */
  private boolean hasDiverged(StreamRecord start, ByteString release) {
    PinlogException failure = findFailure(start, release);
    return failure != null && HistoryReplayer.isDivergence(failure);
  }

  private @Nullable PinlogException findFailure(StreamRecord start, ByteString release) {
    try {
      verifySegments(selectSegment(start, release), Baselines.NONE);
      return null;
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return e;
    }
  }

  /**
   * Returns {@code release}, which replays the last segment, if it keeps the query result of its
   * baseline, and otherwise that baseline.
   */
  public ByteString selectResultRelease(
      StreamRecord start, ByteString release, Baselines baselines) {
    Baselines.Baseline<ByteString> baseline = selectBaseline(start, baselines);
    if (baseline == null) {
      return release;
    }
    try {
      List<FieldChange> changes = compareResults(start, baseline.release(), release);
      return FieldChanges.listUnaccepted(changes, baseline.acceptedFields()).isEmpty()
          ? release
          : baseline.release();
    } catch (PinlogException e) {
      // The view of the release has thrown, and that of the baseline has not.
      if (e.getCode() != ErrorCode.LOGIC_FAILED) {
        throw e;
      }
      return baseline.release();
    }
  }

  /**
   * Returns how a finalization changes the result of a diverged last segment, for which the first
   * of {@code baselines} that replays it answers afterwards.
   */
  List<FieldChange> listFinalizationChanges(StreamRecord start, Baselines baselines) {
    Baselines.Baseline<ByteString> baseline = selectBaseline(start, baselines);
    return baseline == null || baseline.isFirst()
        ? List.of()
        : compareResults(start, baseline.release(), baseline.firstRelease());
  }

  private Baselines.@Nullable Baseline<ByteString> selectBaseline(
      StreamRecord start, Baselines baselines) {
    return baselines.selectBaseline(
        streamId,
        candidate -> {
          verifySegments(selectSegment(start, candidate), Baselines.NONE);
          return candidate;
        },
        (older, newer) -> compareResults(start, older, newer));
  }

  private List<FieldChange> compareResults(StreamRecord start, ByteString older, ByteString newer) {
    return verifySegments(selectSegment(start, newer), Baselines.fromRelease(older)).fieldChanges();
  }

  private static Function<StreamRecord, ByteString> selectSegment(
      StreamRecord start, ByteString release) {
    return other -> other.getPosition() == start.getPosition() ? release : ByteString.EMPTY;
  }

  private ReplaySummary verifySegments(
      Function<StreamRecord, ByteString> releaseBySegment, Baselines baselines) {
    return context
        .verifyStreams(
            List.of(streamId), (_, start) -> releaseBySegment.apply(start), _ -> baselines)
        .getFirst();
  }
}
