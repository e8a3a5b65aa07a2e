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
    HydratedState baseline = findBaselineState(session);
    if (baseline == null) {
      return query.get();
    } else if (isCurrentShadow(session, baseline)) {
      return compareWithShadow(session, baseline, query);
    }
    // The current shadow may be wrong too, so it neither decides nor gets the version back.
    return agreesWithBaseline(session, baseline) ? query.get() : encodeResult(session, baseline);
  }

  /** Returns the state from which {@link #computeResult} would take a query's result. */
  static WorkflowInstance selectInstance(StreamSession session) {
    HydratedState baseline = findBaselineState(session);
    return baseline == null || agreesWithBaseline(session, baseline)
        ? StreamActions.replayInstance(session)
        : baseline.getInstance();
  }

  private static @Nullable HydratedState findBaselineState(StreamSession session) {
    VersionAssignment assignment = StreamActions.findReplayAssignment(session);
    return assignment == null
        ? null
        : HistoryReplayer.findFirstReplay(
            Baselines.listBaselines(
                assignment,
                session.isOpen(),
                () -> session.services.store().scanRecords(session.streamId, 0)),
            session::getState);
  }

  private static boolean isCurrentShadow(StreamSession session, HydratedState baseline) {
    VersionAssignment assignment = getAssignment(session);
    return baseline.getRelease().equals(assignment.getShadowRelease())
        && (session.isOpen()
            || !Deployments.listFormerShadows(assignment).contains(baseline.getRelease()));
  }

  private static VersionAssignment getAssignment(StreamSession session) {
    return requireNonNull(StreamActions.findReplayAssignment(session));
  }

  private static boolean agreesWithBaseline(StreamSession session, HydratedState baseline) {
    List<String> acceptedFields =
        Deployments.listAcceptedFields(getAssignment(session), baseline.getRelease());
    try {
      return listChanges(session, baseline, acceptedFields).isEmpty();
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)) {
        throw e;
      }
      return false;
    }
  }

  private static ByteString compareWithShadow(
      StreamSession session, HydratedState shadow, Supplier<ByteString> query) {
    ByteString result;
    try {
      result = query.get();
    } catch (PinlogException e) {
      return replaceError(session, shadow, e);
    }
    // The result is empty for a closed or parked stream that the new release cannot replay.
    if (!result.isEmpty() && reportMismatch(session, shadow) == null) {
      return result;
    }
    return encodeResult(session, shadow);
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
    HydratedState baseline = findBaselineState(session);
    if (baseline == null) {
      return;
    }
    String mismatch = null;
    if (isCurrentShadow(session, baseline)) {
      mismatch = reportMismatch(session, baseline);
    } else if (!agreesWithBaseline(session, baseline)) {
      mismatch =
          "Stream %s: the takeover changes the query result of withdrawn release %.12s; run `pinlog finalize` first"
              .formatted(session.streamId, Hashes.formatHex(baseline.getRelease()));
    }
    if (mismatch != null) {
      throw new PinlogException(ErrorCode.CONFLICT, mismatch);
    }
  }

  /**
   * Reports and describes the differences that the takeover did not name; null if there is none.
   */
  private static @Nullable String reportMismatch(StreamSession session, HydratedState shadow) {
    VersionAssignment assignment = getAssignment(session);
    List<FieldChange> changes =
        listChanges(session, shadow, assignment.getQueryCheck().getAcceptedFieldsList());
    if (changes.isEmpty()) {
      return null;
    }
    String description = FieldChanges.describeQueryMismatch(session.getHead(), changes);
    requestReversal(session, description);
    return description;
  }

  private static List<FieldChange> listChanges(
      StreamSession session, HydratedState shadow, List<String> acceptedFields) {
    WorkflowInstance serving = StreamActions.replayInstance(session);
    return FieldChanges.listUnaccepted(
        session.runner.runLogic(
            new CallKey(CallKind.QUERY, shadow.getRelease()),
            () -> StateComparison.compareViews(shadow.getInstance(), serving)),
        acceptedFields);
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
