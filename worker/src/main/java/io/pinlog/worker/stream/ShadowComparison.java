package io.pinlog.worker.stream;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.engine.Inputs;
import io.pinlog.engine.Mismatches;
import io.pinlog.engine.Release;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import org.jspecify.annotations.Nullable;

/** Decides whether the serving release and its shadow agree on a step. */
final class ShadowComparison {
  /** The reason of a refusal that only the previous release has caused. */
  static final String SHADOW_REFUSAL_REASON = "SHADOW_REFUSAL";

  private ShadowComparison() {}

  /**
   * Returns null if the results agree, and a refusal if only the shadow cannot read the input.
   *
   * @throws ParkingRequiredException if the results differ
   */
  static @Nullable Failure compareResults(
      RecordKind inputKind,
      WorkflowInstance serving,
      StepResult result,
      WorkflowInstance shadow,
      StepResult shadowResult) {
    if (haveSameOutcome(result, shadowResult)) {
      return null;
    }
    Release shadowRelease = shadow.getDefinition().getRelease();
    if (shadowResult instanceof StepResult.Refused refused
        && isUnreadable(inputKind, refused.failure())) {
      return createUnreadableFailure(refused.failure());
    }
    String message =
        "Stream %s at position %d: expected %s as in shadow release %s, found %s in release %s"
            .formatted(
                serving.getStreamId(),
                serving.getNextPosition(),
                describeResult(shadowResult),
                shadowRelease,
                describeResult(result),
                serving.getDefinition().getRelease());
    throw new ParkingRequiredException(
        Failures.createFailure(ErrorCode.DIGEST_MISMATCH, message), true);
  }

  static Failure createUnreadableFailure(Failure cause) {
    return Failures.createFailure(
            ErrorCode.UNKNOWN_VERSION,
            "The previous release must also execute every step until `pinlog finalize` ends the takeover, but it reported: "
                + cause.getMessage())
        .toBuilder()
        .setReason(SHADOW_REFUSAL_REASON)
        .build();
  }

  private static boolean haveSameOutcome(StepResult first, StepResult second) {
    if (first instanceof StepResult.Accepted left && second instanceof StepResult.Accepted right) {
      return Mismatches.isSameStep(left.record(), right.record());
    }
    if (first instanceof StepResult.Refused(Failure left)
        && second instanceof StepResult.Refused(Failure right)) {
      boolean hasRejection =
          left.getCode() == ErrorCode.REJECTED || right.getCode() == ErrorCode.REJECTED;
      return !hasRejection
          || (left.getCode() == right.getCode() && left.getReason().equals(right.getReason()));
    }
    return false;
  }

  /** Includes an exception in the shadow, so that a takeover which fixes it is not rolled back. */
  private static boolean isUnreadable(RecordKind inputKind, Failure failure) {
    return switch (failure.getCode()) {
      case UNKNOWN_VERSION, INVALID_ARGUMENT, NOT_FOUND, LOGIC_FAILED, LIMIT_EXCEEDED -> true;
      // A rejection of an input without a caller is a failure of the logic.
      case REJECTED -> !Inputs.isRequest(inputKind);
      default -> false;
    };
  }

  private static String describeResult(StepResult result) {
    return switch (result) {
      case StepResult.Accepted accepted ->
          "decisions " + Mismatches.formatDecisions(accepted.record().getDecisionsList(), 0);
      case StepResult.Refused(Failure failure) ->
          "%s (%s)".formatted(failure.getCode(), failure.getMessage());
    };
  }
}
