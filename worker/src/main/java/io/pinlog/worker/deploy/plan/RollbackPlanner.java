package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.ShadowMismatch;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Plans a rollback, which restores an earlier generation's choices in a new generation. */
public final class RollbackPlanner {
  private RollbackPlanner() {}

  /**
   * Plans the rollback that an operator requested.
   *
   * @param generations every generation of the application, from 1
   */
  public static Plan planRollback(
      ApplicationState state,
      RollbackOptions options,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    Deployment current = state.getDeployment();
    long targetGeneration = options.getToGeneration();
    if (targetGeneration == 0) {
      RolloutRequest active = state.getRollout().getRequest();
      if (RolloutTransitions.isUncommitted(state) && (active.hasDeploy() || active.hasPatch())) {
        return new Plan(
            current,
            state.getParentGeneration(),
            List.of(),
            List.of("The deploy in progress is aborted before its handoff."));
      }
      targetGeneration = state.getParentGeneration();
      if (targetGeneration == 0) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Application %s has no earlier deploy to roll back to"
                .formatted(current.getApplication()));
      }
    } else if (targetGeneration < 0 || targetGeneration > current.getGeneration()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Application %s: expected a generation from 1 to %d, found %d"
              .formatted(current.getApplication(), current.getGeneration(), targetGeneration));
    }
    Set<ByteString> retainedReleases = Deployments.getRetainedReleases(state);
    PinlogException refusal =
        new PinlogException(
            ErrorCode.CONFLICT,
            "Generation %d of application %s needs a retired release. Deploy its JAR again, or choose another generation with --to."
                .formatted(targetGeneration, current.getApplication()));
    GenerationRecord target = getGeneration(generations, targetGeneration);
    List<GenerationRecord> undoneGenerations =
        generations
            .subList(Math.toIntExact(targetGeneration), Math.toIntExact(current.getGeneration()))
            .stream()
            // Undoing a later deploy must not bring back a takeover that a mismatch has reverted.
            .filter(
                generation ->
                    options.getToGeneration() != 0 || !generation.getRequest().hasShadowMismatch())
            .toList();
    DeploymentEditor editor = new DeploymentEditor(current);
    ReplacedReleases replaced = new ReplacedReleases(undoneGenerations);
    for (VersionKey key : editor.listVersions()) {
      VersionAssignment assignment = editor.getAssignment(key);
      boolean served = replaced.wasServed(key, editor);
      ByteString release = replaced.getRelease(key, target.getDeployment(), assignment);
      if (!served && !retainedReleases.contains(release)) {
        // The target generation does not depend on the retired release.
        release = assignment.getShadowRelease();
      }
      if (release.equals(assignment.getShadowRelease())) {
        editor.revertVersion(key, manifests);
      } else if (!retainedReleases.contains(release)) {
        throw refusal;
      } else if (!release.equals(assignment.getRelease())) {
        editor.restoreVersion(key, manifests.apply(release));
      }
      restoreAvailability(editor, key, target.getDeployment(), served, options.getPark());
      if (!editor.isSuspended(key)
          && ReplacedReleases.findSuspendedAssignment(target.getDeployment(), key) != null) {
        editor.addNote(
            "Generation %d had parked the streams of %s version %d. To park them again, run `pinlog rollback %s --to %1$d --park`."
                .formatted(
                    targetGeneration,
                    key.streamType(),
                    key.logicVersion(),
                    current.getApplication()));
      }
    }
    Plan plan = restoreRouting(editor, current, target);
    if (!retainedReleases.contains(plan.deployment().getCurrentRelease())
        || !plan.deployment().getStreamTypesList().stream()
            .allMatch(RollbackPlanner::servesStartVersions)) {
      throw refusal;
    }
    return plan;
  }

  private static boolean servesStartVersions(StreamTypeDeployment type) {
    return IntStream.of(type.getStartVersion(), type.getRampVersion())
        .allMatch(version -> version == 0 || Deployments.findAssignment(type, version) != null);
  }

  /** Returns whether {@code mismatch} concerns the takeover that is not finalized yet. */
  public static boolean isCurrentMismatch(ApplicationState state, ShadowMismatch mismatch) {
    return state.getTakeoverGeneration() != 0
        && mismatch.getGeneration() >= state.getTakeoverGeneration();
  }

  /** Plans the reversal of a takeover. Deploys that followed the takeover stay in effect. */
  public static Plan planReversal(
      ApplicationState state,
      ShadowMismatch mismatch,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    Deployment current = state.getDeployment();
    DeploymentEditor editor = new DeploymentEditor(current);
    if (!isCurrentMismatch(state, mismatch)) {
      return editor.buildPlan(state.getParentGeneration());
    }
    Optional<Plan> withdrawal = planShadowWithdrawal(state, generations, manifests);
    if (withdrawal.isPresent()) {
      return withdrawal.get();
    }
    editor.listVersions().forEach(key -> editor.revertVersion(key, manifests));
    if (state.getTakeoverGeneration() != current.getGeneration()) {
      return editor.buildPlan(state.getParentGeneration());
    }
    GenerationRecord target = getGeneration(generations, current.getGeneration() - 1);
    ReplacedReleases replaced =
        new ReplacedReleases(List.of(getGeneration(generations, current.getGeneration())));
    for (VersionKey key : editor.listVersions()) {
      boolean suspended =
          ReplacedReleases.findSuspendedAssignment(target.getDeployment(), key) != null;
      restoreAvailability(
          editor, key, target.getDeployment(), replaced.wasServed(key, editor), suspended);
    }
    return restoreRouting(editor, current, target);
  }

  /**
   * Ends the shadows, if any, that a rollback of Pinlog 0.1.0 has left. They are the releases that
   * the operator withdrew, so they can be neither restored nor verified against.
   */
  public static Optional<Plan> planShadowWithdrawal(
      ApplicationState state,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    long takeoverGeneration = state.getTakeoverGeneration();
    if (takeoverGeneration == 0
        || !getGeneration(generations, takeoverGeneration).getRequest().hasRollback()) {
      return Optional.empty();
    }
    DeploymentEditor editor = new DeploymentEditor(state.getDeployment());
    for (VersionKey key : editor.listVersions()) {
      VersionAssignment assignment = editor.getAssignment(key);
      if (!assignment.getShadowRelease().isEmpty()) {
        editor.restoreVersion(
            key, manifests.apply(assignment.getRelease()), assignment.getShadowRelease());
      }
    }
    return Optional.of(editor.buildPlan(state.getParentGeneration()));
  }

  private static GenerationRecord getGeneration(
      List<GenerationRecord> generations, long generation) {
    return generations.get(Math.toIntExact(generation - 1));
  }

  /** Withdraws a version that {@code target} did not serve or start streams on, or resumes it. */
  private static void restoreAvailability(
      DeploymentEditor editor,
      VersionKey key,
      Deployment target,
      boolean servedInTarget,
      boolean park) {
    boolean isNewer = key.logicVersion() > getLatestStartVersion(target, key.streamType());
    if (!servedInTarget || (isNewer && (park || !editor.isSuspended(key)))) {
      editor.withdrawVersion(key, park);
    } else {
      editor.resumeVersion(key);
    }
  }

  private static Plan restoreRouting(
      DeploymentEditor editor, Deployment current, GenerationRecord targetRecord) {
    Deployment target = targetRecord.getDeployment();
    current.getStreamTypesList().forEach(type -> restoreStartVersions(editor, type, target));
    editor.setCurrentRelease(target.getCurrentRelease(), target.getProjectionsList());
    return editor.buildPlan(targetRecord.getParentGeneration());
  }

  private static int getLatestStartVersion(Deployment deployment, String streamType) {
    StreamTypeDeployment type = getStreamTypeOrEmpty(deployment, streamType);
    return Math.max(type.getStartVersion(), type.getRampVersion());
  }

  private static void restoreStartVersions(
      DeploymentEditor editor, StreamTypeDeployment current, Deployment target) {
    String name = current.getStreamType();
    StreamTypeDeployment restored = getStreamTypeOrEmpty(target, name);
    editor
        .editStreamType(name)
        .setStartVersion(restored.getStartVersion())
        .setRampVersion(restored.getRampVersion())
        .setRampPercent(restored.getRampPercent());
    if (restored.getStartVersion() != current.getStartVersion()) {
      editor.addNote(
          restored.getStartVersion() == 0
              ? "No new %s stream can start.".formatted(name)
              : "New %s streams start on version %d.".formatted(name, restored.getStartVersion()));
    }
  }

  private static StreamTypeDeployment getStreamTypeOrEmpty(
      Deployment deployment, String streamType) {
    return Objects.requireNonNullElse(
        Deployments.findStreamType(deployment, streamType),
        StreamTypeDeployment.getDefaultInstance());
  }
}
