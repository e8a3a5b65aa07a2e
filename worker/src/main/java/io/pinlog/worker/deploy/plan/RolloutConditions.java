package io.pinlog.worker.deploy.plan;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import java.util.List;
import java.util.function.Supplier;

/** The conditions with which a pipeline makes a command safe to retry, or to run unattended. */
public final class RolloutConditions {
  private static final String WARNING_PREFIX = "Warning";

  private RolloutConditions() {}

  /**
   * Throws unless a rollback without a target undoes the deploy that its caller means. After an
   * earlier rollback, a retry and a request to go back further are the same request.
   *
   * @param generations returns every generation of the application, from 1
   */
  public static void checkRollback(
      ApplicationState state,
      RolloutRequest request,
      Supplier<List<GenerationRecord>> generations) {
    RollbackOptions options = request.getRollback();
    if (!request.hasRollback() || options.getToGeneration() != 0) {
      if (options.getUndoGeneration() != 0) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT, "Expected --to or --undo, found both");
      }
      return;
    }
    boolean isAbortable = RolloutTransitions.isAbortable(state);
    long deploy =
        isAbortable ? state.getRollout().getGeneration() : state.getParentGeneration() + 1;
    if (options.getUndoGeneration() != 0 && options.getUndoGeneration() != deploy) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Application %s: expected to undo the deploy of generation %d, but the last one in effect is that of generation %d. Nothing has changed."
              .formatted(request.getApplication(), options.getUndoGeneration(), deploy));
    }
    if (options.getUndoGeneration() == 0
        && !isAbortable
        && state.getParentGeneration() != 0
        && (state.getAbortGeneration() >= deploy
            || listLaterRequests(generations.get(), deploy).stream()
                .anyMatch(later -> later.hasDeploy() || later.hasPatch() || later.hasRollback()))) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "The last deploy of application %s has already been rolled back, and nothing has changed now. To undo the deploy of generation %d too, pass --undo %2$d"
              .formatted(request.getApplication(), deploy));
    }
  }

  /** Throws if {@code plan} breaks {@code expected_generation} or {@code fail_on_warning}. */
  public static void checkPlan(
      ApplicationState state,
      RolloutRequest request,
      Plan plan,
      Supplier<List<GenerationRecord>> generations) {
    long generation = state.getDeployment().getGeneration();
    // The retry of a deploy that has succeeded changes nothing.
    boolean isRepeatedDeploy =
        request.hasDeploy() && plan.deployment().getGeneration() == generation;
    if (request.getDeploy().hasExpectedGeneration() && !isRepeatedDeploy) {
      checkGeneration(state, request.getDeploy().getExpectedGeneration(), generations);
    } else if (request.getRollback().hasExpectedGeneration()) {
      checkGeneration(state, request.getRollback().getExpectedGeneration(), generations);
    }
    List<String> warnings =
        plan.notes().stream().filter(note -> note.startsWith(WARNING_PREFIX)).toList();
    if (request.getDeploy().getFailOnWarning() && !warnings.isEmpty()) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "The deploy is refused because of --fail-on-warning:\n  "
              + String.join("\n  ", warnings));
    }
  }

  /** Finalizations and projection builds create generations by themselves, and change no code. */
  private static void checkGeneration(
      ApplicationState state, long expected, Supplier<List<GenerationRecord>> generations) {
    long generation = state.getDeployment().getGeneration();
    if (expected < 0
        || expected > generation
        || listLaterRequests(generations.get(), expected).stream()
            .anyMatch(
                later ->
                    !later.hasFinalizeTakeover()
                        && !later.hasChangeBuild()
                        && !later.hasStopPreviousRelease()
                        && !later.hasUpgrade())) {
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "Application %s: expected generation %d, found %d. See `pinlog release history %1$s`."
              .formatted(state.getDeployment().getApplication(), expected, generation));
    }
  }

  private static List<RolloutRequest> listLaterRequests(
      List<GenerationRecord> generations, long generation) {
    return generations.stream().skip(generation).map(GenerationRecord::getRequest).toList();
  }
}
