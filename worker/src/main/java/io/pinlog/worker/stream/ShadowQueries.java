package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FieldChanges;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldChange;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.StateComparison;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicRunner.CallKey;
import io.pinlog.worker.logic.LogicRunner.CallKind;
import java.util.List;
import java.util.Objects;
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
    HydratedState former = findFormerShadowState(session);
    if (former == null) {
      return compareWithShadow(session, query);
    }
    // The current shadow may be wrong too, so it neither decides nor gets the version back.
    return agreesWithFormerShadow(session, former) ? query.get() : encodeResult(session, former);
  }

  /** A deferred finalization has not verified any later release on the closed streams. */
  private static @Nullable HydratedState findFormerShadowState(StreamSession session) {
    VersionAssignment assignment = session.findAssignment();
    if (assignment == null || session.isOpen()) {
      return null;
    }
    return Deployments.listFormerShadows(assignment).stream()
        .map(session::findState)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static boolean agreesWithFormerShadow(StreamSession session, HydratedState former) {
    List<String> acceptedFields =
        Deployments.listAcceptedFields(
            requireNonNull(session.findAssignment()), former.getRelease());
    try {
      return listChanges(session, former, acceptedFields).isEmpty();
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.LOGIC_FAILED) {
        throw e;
      }
      return false;
    }
  }

  private static ByteString compareWithShadow(StreamSession session, Supplier<ByteString> query) {
    ByteString result;
    try {
      result = query.get();
    } catch (PinlogException e) {
      return replaceError(session, e);
    }
    HydratedState shadow = findShadowState(session);
    // The result is empty for a closed or parked stream that the new release cannot replay.
    if (shadow == null || (!result.isEmpty() && reportMismatch(session, shadow) == null)) {
      return result;
    }
    return encodeResult(session, shadow);
  }

  /**
   * Returns the shadow's result of a query on which the serving release threw {@code error}, and
   * asks for the reversal of the takeover. Throws {@code error} if the shadow has no result.
   */
  private static ByteString replaceError(StreamSession session, PinlogException error) {
    HydratedState shadow =
        error.getCode() == ErrorCode.LOGIC_FAILED ? findShadowState(session) : null;
    if (shadow == null) {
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
    HydratedState shadow = findShadowState(session);
    String mismatch = shadow == null ? null : reportMismatch(session, shadow);
    if (mismatch != null) {
      throw new PinlogException(ErrorCode.CONFLICT, mismatch);
    }
  }

  private static @Nullable HydratedState findShadowState(StreamSession session) {
    VersionAssignment assignment = session.findAssignment();
    return assignment == null
            || !assignment.hasQueryCheck()
            || assignment.getShadowRelease().isEmpty()
        ? null
        : session.findState(assignment.getShadowRelease());
  }

  /**
   * Reports and describes the differences that the takeover did not name; null if there is none.
   */
  private static @Nullable String reportMismatch(StreamSession session, HydratedState shadow) {
    VersionAssignment assignment = requireNonNull(session.findAssignment());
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
                requireNonNull(session.findAssignment()).getRelease(),
                session.streamId,
                description));
  }
}
