package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.logic.Baselines.Baseline;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Compares query results while a takeover is not finalized. */
final class ShadowQueries {
  private ShadowQueries() {}

  /**
   * Returns the result of {@code query}, which the serving release answers, if the shadow agrees
   * with it. Otherwise returns the shadow's result, and asks for the reversal of the takeover.
   */
  static ByteString computeResult(StreamSession session, Supplier<ByteString> query) {
    Baseline<HydratedState> baseline;
    try {
      baseline = selectBaseline(session);
    } catch (PinlogException e) {
      // An operator needs the head of a parked stream, whose result may be empty anyway.
      if (Baselines.isUncompared(e) && session.getHead().hasParking()) {
        return ByteString.EMPTY;
      }
      throw e;
    }
    if (baseline == null) {
      return query.get();
    } else if (isCurrentShadow(session, baseline)) {
      return compareWithShadow(session, baseline, query);
    }
    // The current shadow may be wrong on other streams, so it does not get the version back.
    return agreesWithBaseline(session, baseline)
        ? query.get()
        : encodeResult(session, baseline.state());
  }

  /** Returns the state from which {@link #computeResult} would take a query's result. */
  static WorkflowInstance selectInstance(StreamSession session) {
    Baseline<HydratedState> baseline = selectBaseline(session);
    return baseline == null || agreesWithBaseline(session, baseline)
        ? StreamActions.replayInstance(session)
        : baseline.state().getInstance();
  }

  private static @Nullable Baseline<HydratedState> selectBaseline(StreamSession session) {
    VersionAssignment assignment = StreamActions.findReplayAssignment(session);
    return assignment == null
        ? null
        : Baselines.fromAssignment(
                assignment,
                session.isOpen(),
                () -> session.services.store().scanRecords(session.streamId, 0))
            .selectBaseline(
                session.streamId,
                session::getState,
                (older, newer) -> compareViews(session, older, newer.getInstance()));
  }

  private static boolean isCurrentShadow(StreamSession session, Baseline<?> baseline) {
    VersionAssignment assignment = getAssignment(session);
    return baseline.isFirst()
        && baseline.release().equals(assignment.getShadowRelease())
        && (session.isOpen()
            || !Deployments.listFormerShadows(assignment).contains(baseline.release()));
  }

  private static VersionAssignment getAssignment(StreamSession session) {
    return requireNonNull(StreamActions.findReplayAssignment(session));
  }

  private static boolean agreesWithBaseline(
      StreamSession session, Baseline<HydratedState> baseline) {
    try {
      return listChanges(session, baseline).isEmpty();
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  private static ByteString compareWithShadow(
      StreamSession session, Baseline<HydratedState> shadow, Supplier<ByteString> query) {
    ByteString result;
    try {
      result = query.get();
    } catch (PinlogException e) {
      return replaceError(session, shadow.state(), e);
    }
    // The result is empty for a closed or parked stream that the new release cannot replay.
    if (!result.isEmpty() && reportMismatch(session, shadow) == null) {
      return result;
    }
    return encodeResult(session, shadow.state());
  }

  /**
   * Returns the shadow's result of a query on which the serving release threw {@code error}, and
   * asks for the reversal of the takeover. Throws {@code error} if the shadow has no result.
   */
  private static ByteString replaceError(
      StreamSession session, HydratedState shadow, PinlogException error) {
    if (error.getCode() != ErrorCode.LOGIC_FAILED) {
      throw error;
    }
    ByteString result;
    try {
      result = encodeResult(session, shadow);
    } catch (PinlogException e) {
      throw error;
    }
    // Another stream's logic may have exhausted the heap.
    if (!(error.getCause() instanceof OutOfMemoryError)) {
      requestReversal(session, "Only the new release fails a query. " + error.getMessage());
    }
    return result;
  }

  private static ByteString encodeResult(StreamSession session, HydratedState shadow) {
    return session.runner.runLogic(
        new CallKey(CallKind.QUERY, shadow.getRelease()), shadow.getInstance()::getStateJson);
  }

  /**
   * Throws if the query results differ, because a migration would make the difference permanent.
   */
  static void requireSameResult(StreamSession session) {
    Baseline<HydratedState> baseline = selectBaseline(session);
    if (baseline == null) {
      return;
    }
    String mismatch = null;
    if (isCurrentShadow(session, baseline)) {
      mismatch = reportMismatch(session, baseline);
    } else if (!agreesWithBaseline(session, baseline)) {
      mismatch =
          "Stream %s: the takeover changes the query result of withdrawn release %.12s; run `pinlog finalize` first"
              .formatted(session.streamId, Hashes.formatHex(baseline.release()));
    }
    if (mismatch != null) {
      throw new PinlogException(ErrorCode.CONFLICT, mismatch);
    }
  }

  /**
   * Reports and describes the differences that the takeover did not name; null if there is none.
   */
  private static @Nullable String reportMismatch(
      StreamSession session, Baseline<HydratedState> shadow) {
    List<FieldChange> changes = listChanges(session, shadow);
    if (changes.isEmpty()) {
      return null;
    }
    String description = FieldChanges.describeQueryMismatch(session.getHead(), changes);
    requestReversal(session, description);
    return description;
  }

  private static List<FieldChange> listChanges(
      StreamSession session, Baseline<HydratedState> baseline) {
    return FieldChanges.listUnaccepted(
        compareViews(session, baseline.state(), StreamActions.replayInstance(session)),
        baseline.acceptedFields());
  }

  private static List<FieldChange> compareViews(
      StreamSession session, HydratedState baseline, WorkflowInstance other) {
    return session.runner.runLogic(
        new CallKey(CallKind.QUERY, baseline.getRelease()),
        () -> StateComparison.compareViews(baseline.getInstance(), other));
  }

  private static void requestReversal(StreamSession session, String description) {
    Deployment deployment = session.getDeployment();
    session
        .services
        .listener()
        .onShadowMismatch(
            new ShadowMismatch(
                deployment.getApplication(),
                deployment.getGeneration(),
                getAssignment(session).getRelease(),
                session.streamId,
                description));
  }
}
