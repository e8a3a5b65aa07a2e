package io.pinlog.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicWatchdog;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a step may be committed: by its logic, the feature level, the state limit and the
 * shadow. Both a live step and an import's mapping check use it, so that they cannot disagree.
 */
public final class StepEvaluator {
  /** Calls the logic of {@code release}. */
  @FunctionalInterface
  public interface StepRunner {
    StepResult runStep(ByteString release, WorkflowInstance instance, StreamRecord input);
  }

  /** {@code shadowInstance} follows the step if that is accepted under a shadow. */
  record Evaluation(StepResult result, @Nullable WorkflowInstance shadowInstance) {}

  private final StepRunner runner;
  private final boolean hasFourthLevel;

  public StepEvaluator(StepRunner runner, boolean hasFourthLevel) {
    this.runner = runner;
    this.hasFourthLevel = hasFourthLevel;
  }

  /**
   * Returns why a live step with {@code input} would be refused, park its stream or revert a
   * takeover. A state above the limit fails even if the step does not enlarge it.
   */
  public Optional<Failure> findFailure(
      HydratedState serving, @Nullable HydratedState shadow, StreamRecord input) {
    try {
      StepResult result =
          evaluateStep(
                  clearStateSize(serving),
                  serving.getInstance(),
                  input,
                  shadow == null ? null : clearStateSize(shadow),
                  shadow == null ? null : shadow.getInstance(),
                  input)
              .result();
      return result instanceof StepResult.Refused(Failure failure)
          ? Optional.of(failure)
          : Optional.empty();
    } catch (ParkingRequiredException e) {
      return Optional.of(e.getFailure());
    }
  }

  /**
   * Executes one input. Each state is the committed one, which its instance may be ahead of.
   *
   * @throws ParkingRequiredException if the releases decide differently
   */
  Evaluation evaluateStep(
      HydratedState servingState,
      WorkflowInstance instance,
      StreamRecord input,
      @Nullable HydratedState shadowState,
      @Nullable WorkflowInstance shadowInstance,
      StreamRecord shadowInput) {
    StepResult result = runner.runStep(servingState.getRelease(), instance, input);
    if (!hasFourthLevel && needsFourthLevel(result)) {
      // A worker of release 0.3.0 would not know the decision, or use another idempotency key.
      return createRefusal(
          Failures.createFailure(
              ErrorCode.UNKNOWN_VERSION,
              "Stream %s: expected feature level 4 for an effect with a business key, a reply, a child or a cancellation request; run `pinlog cluster finalize-upgrade`"
                  .formatted(instance.getStreamId())));
    }
    boolean isTooLarge = exceedsStateLimit(result, servingState);
    if (isTooLarge) {
      result = createStateLimitRefusal(instance);
    }
    if (shadowInstance == null) {
      return new Evaluation(result, null);
    }
    StepResult shadowResult =
        runner.runStep(requireNonNull(shadowState).getRelease(), shadowInstance, shadowInput);
    // A takeover may shrink a state, so the size of the shadow's state alone refuses nothing.
    if (isTooLarge && exceedsStateLimit(shadowResult, shadowState)) {
      return new Evaluation(result, null);
    }
    Failure refusal =
        ShadowComparison.compareResults(
            input.getKind(), instance, result, shadowInstance, shadowResult);
    if (refusal != null) {
      return createRefusal(refusal);
    }
    return new Evaluation(
        result, shadowResult instanceof StepResult.Accepted accepted ? accepted.instance() : null);
  }

  private static HydratedState clearStateSize(HydratedState state) {
    return new HydratedState(state.getRelease(), state.getInstance(), /* snapshotBytes= */ 0);
  }

  private static Evaluation createRefusal(Failure failure) {
    return new Evaluation(new StepResult.Refused(failure), null);
  }

  private static boolean needsFourthLevel(StepResult result) {
    return result instanceof StepResult.Accepted accepted
        && (accepted.record().getKind() == RecordKind.CANCEL_REQUESTED
            || accepted.record().getDecisionsList().stream()
                .anyMatch(
                    decision ->
                        !decision.getBusinessKey().isEmpty()
                            || decision.getKindValue() >= DecisionKind.SEND_REPLY_VALUE));
  }

  /** A state that is already too large may still have the steps that do not enlarge it. */
  private static boolean exceedsStateLimit(StepResult result, HydratedState previous) {
    if (!(result instanceof StepResult.Accepted accepted)) {
      return false;
    }
    WorkflowInstance next = accepted.instance();
    long weight = CachedStream.estimateWeight(next, next.getMeasuredStateBytes());
    return weight > LogicWatchdog.HEAP_SHARE_BYTES
        && weight > CachedStream.estimateWeight(previous);
  }

  private static StepResult createStateLimitRefusal(WorkflowInstance instance) {
    return new StepResult.Refused(
        Failures.createFailure(
            ErrorCode.LOGIC_FAILED,
            "Stream %s at position %d: expected a state and pending tasks that need at most %d bytes, a 16th of --worker-heap, found more"
                .formatted(
                    instance.getStreamId(),
                    instance.getNextPosition(),
                    LogicWatchdog.HEAP_SHARE_BYTES)));
  }
}
