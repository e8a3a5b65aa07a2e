package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.worker.logic.Baselines;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The state machine of an application's rollout.
 *
 * <pre>
 * PREPARING -> VERIFYING -> HANDING_OFF -> COMPLETED
 * </pre>
 *
 * <p>A phase without work is skipped. Entering {@code HANDING_OFF} commits the generation, and no
 * partition learns of a deployment before that. Any phase can end in {@code FAILED}: by a mismatch,
 * or because a rollback replaced the rollout.
 */
public final class RolloutTransitions {
  /** Both precede text that quotes a stream. A purge recognizes stored reports by them. */
  public static final String REVERSAL_MESSAGE_PREFIX =
      "The rollout was aborted, and the takeover reverted, after a shadow mismatch: ";

  public static final String PARKING_NOTE_PREFIX = "Not parked until its next use: ";

  public static final String AUTOMATIC_FINALIZATION_PREFIX = "automatic-finalization-";

  public static final int FORMAT_VERSION = 1;
  private static final Duration MAX_SHADOW_DURATION = Duration.ofHours(24);

  private RolloutTransitions() {}

  public static ApplicationState createInitialState(String application) {
    return ApplicationState.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setDeployment(Deployment.newBuilder().setApplication(application))
        .build();
  }

  /** Returns whether a rollout is in progress and has not committed its generation. */
  public static boolean isUncommitted(ApplicationState state) {
    return state.hasRollout() && state.getRollout().getPhase() != RolloutPhase.ROLLOUT_HANDING_OFF;
  }

  /** Returns whether a rollback without a target only aborts the rollout in progress. */
  static boolean isAbortable(ApplicationState state) {
    RolloutRequest active = state.getRollout().getRequest();
    return isUncommitted(state)
        && (active.hasDeploy() || active.hasPatch() || active.hasRetirement());
  }

  public static boolean isFinalizationDue(ApplicationState state, long nowMs) {
    return (state.getTakeoverGeneration() != 0
            || Deployments.hasDeferredFinalization(state.getDeployment()))
        && !state.hasRollout()
        && nowMs - state.getTakeoverTimeMs() >= MAX_SHADOW_DURATION.toMillis();
  }

  /**
   * Starts a rollout. A rollback may replace the one in progress, and so may a reversal unless that
   * is a rollback or has committed a later generation. A deploy may replace a finalization that has
   * not committed. Others get CONFLICT.
   */
  public static Transition startRollout(
      ApplicationState state, RolloutRequest request, Plan plan, long nowMs) {
    Rollout.Builder rollout =
        Rollout.newBuilder()
            .setRequest(request)
            .setStartTimeMs(nowMs)
            .setGeneration(plan.deployment().getGeneration())
            .setUnchanged(
                plan.deployment().getGeneration() == state.getDeployment().getGeneration())
            .addAllChanges(plan.changes())
            .addAllNotes(plan.notes());
    if (!plan.deployment().getBindingTable().equals(state.getDeployment().getBindingTable())) {
      rollout.setBindingTable(plan.deployment().getBindingTable());
    }
    if (RolloutJobs.restoresVersions(rollout.build())) {
      planRestoration(state, rollout);
    }
    if (request.hasShadowMismatch() && rollout.getUnchanged()) {
      return new Transition(
          state, List.of(rollout.setPhase(RolloutPhase.ROLLOUT_COMPLETED).build()), null);
    }
    List<Rollout> replaced = List.of();
    if (state.hasRollout()) {
      checkReplaceable(state, request);
      replaced = failRollout(state, explainReplacement(state, request)).finishedRollouts();
    }
    ApplicationState started =
        state.toBuilder()
            .setRollout(rollout)
            .setPlannedDeployment(QueryChecks.addChecks(plan, request, nowMs))
            .setPlannedParentGeneration(plan.parentGeneration())
            .setAbortGeneration(
                request.hasRollback() && isAbortable(state)
                    ? state.getDeployment().getGeneration()
                    : state.getAbortGeneration())
            .build();
    Transition transition = enterPhase(started, RolloutPhase.ROLLOUT_PREPARING, nowMs);
    return new Transition(transition.state(), replaced, transition.generation());
  }

  /** Without recent snapshots, a handoff before the replay would make the steps wait for it. */
  private static void planRestoration(ApplicationState state, Rollout.Builder rollout) {
    boolean isPrepared =
        RolloutJobs.listTargets(rollout.build(), VersionChangeKind.VERSION_RESTORED).stream()
            .allMatch(
                target ->
                    Deployments.keepsSnapshots(
                        state.getDeployment(),
                        target.getStreamType(),
                        target.getLogicVersion(),
                        target.getRelease()));
    if (isPrepared || rollout.getRequest().getRollback().getImmediate()) {
      // A dry run replays, because it has no handoff to report from.
      rollout.setFencesFirst(!rollout.getRequest().getDryRun());
    } else {
      rollout.addNotes(
          "The restored release has no recent snapshots, so the withdrawn one writes until the open streams are replayed. --immediate stops it first, and lets their steps wait.");
    }
  }

  private static Failure explainReplacement(ApplicationState state, RolloutRequest request) {
    if (request.hasShadowMismatch()) {
      return Failures.createFailure(
          ErrorCode.DIGEST_MISMATCH,
          REVERSAL_MESSAGE_PREFIX + request.getShadowMismatch().getDescription());
    }
    return Failures.createFailure(
        ErrorCode.CONFLICT,
        request.hasRollback()
            ? "The rollout was %s by a rollback"
                .formatted(isUncommitted(state) ? "aborted" : "replaced")
            : "The finalization was interrupted by a %s, and the shadow stays. Repeat it: it continues from the snapshots that it has written."
                .formatted(request.hasChangeBuild() ? "projection's build" : "deploy"));
  }

  /** A finalization can last for hours, so no fix waits for it. */
  private static boolean interruptsFinalization(ApplicationState state, RolloutRequest request) {
    RolloutRequest active = state.getRollout().getRequest();
    return active.hasFinalizeTakeover()
        && isUncommitted(state)
        && (request.hasDeploy()
            || request.hasPatch()
            || (request.hasChangeBuild()
                && active.getRequestId().startsWith(AUTOMATIC_FINALIZATION_PREFIX)));
  }

  private static void checkReplaceable(ApplicationState state, RolloutRequest request) {
    Rollout active = state.getRollout();
    if (request.hasShadowMismatch()) {
      // The worker repeats its report. Until then the shadow still guards every step.
      if (active.getRequest().hasRollback()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Application %s is being rolled back by an operator"
                .formatted(request.getApplication()));
      } else if (!isUncommitted(state) && active.getGeneration() != state.getTakeoverGeneration()) {
        // That generation outlasts the reversal, so its rollout must succeed.
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Application %s is handing off generation %d"
                .formatted(request.getApplication(), active.getGeneration()));
      }
    } else if (!request.hasRollback() && !interruptsFinalization(state, request)) {
      // These decide on no code, so they and a rollout can wait for each other.
      boolean canWait =
          Stream.of(request, active.getRequest())
              .anyMatch(other -> other.hasChangeBuild() || other.hasStopPreviousRelease());
      throw new PinlogException(
          canWait ? ErrorCode.UNAVAILABLE : ErrorCode.CONFLICT,
          "Application %s is rolling out generation %d. Wait for it%s."
              .formatted(
                  request.getApplication(),
                  active.getGeneration(),
                  isAbortable(state) ? ", or abort it with `pinlog rollback`" : ""));
    }
  }

  /** Records a refusal, so that a delayed copy of the request cannot succeed later. */
  public static Transition refuseRequest(
      ApplicationState state, RolloutRequest request, Failure failure, long timeMs) {
    return new Transition(
        state,
        List.of(
            Rollout.newBuilder()
                .setRequest(request)
                .setPhase(RolloutPhase.ROLLOUT_FAILED)
                .setFailure(failure)
                .setStartTimeMs(timeMs)
                .build()),
        null);
  }

  public static Transition failRollout(ApplicationState state, Failure failure) {
    Rollout.Builder rollout =
        state.getRollout().toBuilder().setPhase(RolloutPhase.ROLLOUT_FAILED).setFailure(failure);
    if (!isUncommitted(state) && !rollout.getUnchanged()) {
      rollout
          .getFailureBuilder()
          .setMessage(
              "Generation %d was committed, but its handoff did not finish: %s"
                  .formatted(rollout.getGeneration(), failure.getMessage()));
    }
    return finishRollout(state, rollout);
  }

  /** Applies the outcome of the job that {@link RolloutJobs#findNextJob} gave for {@code state}. */
  public static Transition completeJob(ApplicationState state, JobProgress outcome, long nowMs) {
    if (RolloutJobs.isHandoffPending(state)) {
      ApplicationState installed =
          state.toBuilder().setInstalledGeneration(state.getDeployment().getGeneration()).build();
      if (!state.hasRollout() || isUncommitted(state)) {
        return new Transition(installed, List.of(), null);
      }
      Rollout.Builder rollout =
          state.getRollout().toBuilder().setPhase(RolloutPhase.ROLLOUT_COMPLETED);
      outcome
          .getFailuresList()
          .forEach(
              failure -> rollout.addNotes(PARKING_NOTE_PREFIX + failure.getFailure().getMessage()));
      return finishRollout(installed, attachParking(rollout, outcome));
    }
    boolean preparing = state.getRollout().getPhase() == RolloutPhase.ROLLOUT_PREPARING;
    ApplicationState updated =
        state.toBuilder().setRollout(attachProgress(state.getRollout(), outcome)).build();
    if (outcome.getFailureCount() == 0) {
      return enterPhase(
          updated,
          preparing ? RolloutPhase.ROLLOUT_VERIFYING : RolloutPhase.ROLLOUT_HANDING_OFF,
          nowMs);
    }
    return failRollout(updated, explainFailure(state, outcome.getFailures(0).getFailure()));
  }

  /** Adds the consequence and the remedy to the failure of one stream. */
  private static Failure explainFailure(ApplicationState state, Failure cause) {
    RolloutRequest request = state.getRollout().getRequest();
    if (request.hasRetirement()) {
      return Failures.createFailure(
          ErrorCode.CONFLICT,
          "Release %.12s cannot be retired: no other release replays this history. %s"
              .formatted(
                  Hashes.formatHex(request.getRetirement().getRelease()), cause.getMessage()));
    }
    boolean preparing = state.getRollout().getPhase() == RolloutPhase.ROLLOUT_PREPARING;
    String summary =
        preparing
            ? "The %s is refused, and nothing has changed. "
                .formatted(request.hasRollback() ? "rollback" : "takeover")
            : "The takeover%s cannot be finalized, and nothing has changed. "
                .formatted(
                    state.getTakeoverGeneration() == 0
                        ? ""
                        : " of generation " + state.getTakeoverGeneration());
    String advice =
        preparing
            ? "\nFix the release, or give new behavior a new logic version. If no release can replay this stream, cancel it."
            : "\nIf no release can replay this stream, cancel it and run `pinlog finalize --skip-unreplayable`.";
    if (cause.getReason().equals(Baselines.NOT_COMPARED)) {
      advice =
          "\nRepeat the command. If that release never replays this stream within the limits, pass --skip-unreplayable, which lists the streams that are not compared.";
    } else if (!preparing && !request.hasFinalizeTakeover()) {
      summary += "Run `pinlog rollback` before the next takeover. ";
    }
    boolean isAboutHistory = cause.getCode() != ErrorCode.RELEASE_REFUSED;
    return cause.toBuilder()
        .setMessage(summary + cause.getMessage() + (isAboutHistory ? advice : ""))
        .build();
  }

  /** Returns {@code rollout} with the progress of its current phase. */
  public static Rollout attachProgress(Rollout rollout, JobProgress progress) {
    return switch (rollout.getPhase()) {
      case ROLLOUT_PREPARING -> rollout.toBuilder().setPreparation(progress).build();
      case ROLLOUT_VERIFYING -> rollout.toBuilder().setVerification(progress).build();
      case ROLLOUT_HANDING_OFF -> attachParking(rollout.toBuilder(), progress).build();
      default -> rollout;
    };
  }

  private static Rollout.Builder attachParking(Rollout.Builder rollout, JobProgress progress) {
    return RolloutJobs.restoresVersions(rollout.build()) ? rollout.setParking(progress) : rollout;
  }

  private static Transition enterPhase(ApplicationState state, RolloutPhase phase, long nowMs) {
    Rollout rollout = state.getRollout().toBuilder().setPhase(phase).build();
    ApplicationState entered = state.toBuilder().setRollout(rollout).build();
    if (phase == RolloutPhase.ROLLOUT_HANDING_OFF) {
      return rollout.getUnchanged()
          ? new Transition(entered, List.of(), null)
          : commitGeneration(entered, nowMs);
    }
    if (RolloutJobs.createReplayJob(rollout).getTargetsCount() > 0) {
      return new Transition(entered, List.of(), null);
    }
    return enterPhase(
        state,
        phase == RolloutPhase.ROLLOUT_PREPARING
            ? RolloutPhase.ROLLOUT_VERIFYING
            : RolloutPhase.ROLLOUT_HANDING_OFF,
        nowMs);
  }

  private static Transition commitGeneration(ApplicationState state, long nowMs) {
    Deployment next = state.getPlannedDeployment();
    ApplicationState.Builder committed =
        state.toBuilder()
            .setDeployment(next)
            .setParentGeneration(state.getPlannedParentGeneration())
            .clearPlannedDeployment()
            .clearPlannedParentGeneration()
            .clearPlannedCodeHistories();
    if (state.getPlannedCodeHistoriesCount() > 0) {
      committed.clearCodeHistories().addAllCodeHistories(state.getPlannedCodeHistoriesList());
    }
    Set<ByteString> rollbackReleases = Deployments.getRetainedReleases(state);
    rollbackReleases.removeAll(Deployments.getReferencedReleases(next));
    RetirementOptions retirement = state.getRollout().getRequest().getRetirement();
    if (retirement.getStep() == RetirementStep.RETIREMENT_REMOVE) {
      rollbackReleases.remove(retirement.getRelease());
    }
    committed.clearRollbackReleases().addAllRollbackReleases(rollbackReleases);
    boolean shadowed =
        next.getStreamTypesList().stream()
            .flatMap(type -> Deployments.listAssignments(type).stream())
            .anyMatch(assignment -> !assignment.getShadowRelease().isEmpty());
    if (!shadowed) {
      committed.clearTakeoverGeneration();
      if (!Deployments.hasDeferredFinalization(next)) {
        committed.clearTakeoverTimeMs();
      } else if (state.getTakeoverTimeMs() == 0) {
        // A rollback has restored a release that is not finalized.
        committed.setTakeoverTimeMs(nowMs);
      }
    } else if (!RolloutJobs.listTargets(state.getRollout(), VersionChangeKind.VERSION_TAKEN_OVER)
        .isEmpty()) {
      committed.setTakeoverGeneration(next.getGeneration()).setTakeoverTimeMs(nowMs);
    }
    GenerationRecord.Builder record =
        GenerationRecord.newBuilder()
            .setDeployment(next.toBuilder().clearStreamTypes())
            .setRequest(state.getRollout().getRequest())
            .setTimeMs(nowMs)
            .setParentGeneration(state.getPlannedParentGeneration());
    for (StreamTypeDeployment type : next.getStreamTypesList()) {
      record.getDeploymentBuilder().addStreamTypes(type.toBuilder().clearVersions());
      Deployments.listAssignments(type).stream()
          .map(VersionAssignment::getLogicVersion)
          .forEach(
              version -> {
                VersionAssignment previous =
                    getServedAssignment(state.getDeployment(), type.getStreamType(), version);
                VersionAssignment served = getServedAssignment(next, type.getStreamType(), version);
                if (!previous.getRelease().equals(served.getRelease())) {
                  record
                      .addPreviousReleasesBuilder()
                      .setStreamType(type.getStreamType())
                      .setLogicVersion(version)
                      .setRelease(previous.getRelease())
                      .addAllShadows(Deployments.listPendingFinalizations(previous));
                }
              });
    }
    return new Transition(committed.build(), List.of(), record.build());
  }

  /** Returns an assignment without a release if the version is not served. */
  private static VersionAssignment getServedAssignment(
      Deployment deployment, String streamType, int logicVersion) {
    return Objects.requireNonNullElse(
        Deployments.findAssignment(deployment, streamType, logicVersion),
        VersionAssignment.getDefaultInstance());
  }

  private static Transition finishRollout(ApplicationState state, Rollout.Builder rollout) {
    return new Transition(
        state.toBuilder()
            .clearRollout()
            .clearPlannedDeployment()
            .clearPlannedParentGeneration()
            .clearPlannedCodeHistories()
            .build(),
        List.of(rollout.build()),
        null);
  }
}
