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
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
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
    Plan plan =
        restoreGeneration(
            current,
            targetGeneration,
            options.getPark(),
            generations,
            release -> {
              if (!retainedReleases.contains(release)) {
                throw refusal;
              }
              return manifests.apply(release);
            });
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
    if (isCurrentMismatch(state, mismatch)) {
      if (state.getTakeoverGeneration() == current.getGeneration()) {
        return restoreGeneration(
            current, current.getGeneration() - 1, false, generations, manifests);
      }
      editor.listVersions().forEach(key -> editor.revertVersion(key, manifests));
    }
    return editor.buildPlan(state.getParentGeneration());
  }

  private static Plan restoreGeneration(
      Deployment current,
      long targetGeneration,
      boolean park,
      List<GenerationRecord> generations,
      Function<ByteString, ReleaseManifest> manifests) {
    GenerationRecord targetRecord = generations.get(Math.toIntExact(targetGeneration - 1));
    Deployment target = targetRecord.getDeployment();
    Map<VersionKey, ByteString> targetReleases =
        findReplacedReleases(
            generations.subList(
                Math.toIntExact(targetGeneration), Math.toIntExact(current.getGeneration())));
    DeploymentEditor editor = new DeploymentEditor(current);
    Map<VersionKey, ReleaseManifest> takeovers = new TreeMap<>(VersionKey.ORDER);
    for (VersionKey key : editor.listVersions()) {
      VersionAssignment assignment = editor.getAssignment(key);
      ByteString targetRelease =
          targetReleases.getOrDefault(
              key, editor.isSuspended(key) ? ByteString.EMPTY : assignment.getRelease());
      if (targetRelease.isEmpty() || targetRelease.equals(assignment.getShadowRelease())) {
        editor.revertVersion(key, manifests);
      } else if (!targetRelease.equals(assignment.getRelease())) {
        takeovers.put(key, manifests.apply(targetRelease));
      }
      if (targetRelease.isEmpty()) {
        // A generation record lists only its suspended assignments.
        boolean suspendedInTarget =
            Deployments.findReplayAssignment(target, key.streamType(), key.logicVersion()) != null;
        editor.withdrawVersion(key, park || suspendedInTarget);
      } else if (key.logicVersion() > getLatestStartVersion(target, key.streamType())
          && (park || !editor.isSuspended(key))) {
        editor.withdrawVersion(key, park);
      } else {
        editor.resumeVersion(key);
      }
    }
    editor.takeOverVersions(takeovers, true);
    current.getStreamTypesList().forEach(type -> restoreStartVersions(editor, type, target));
    editor.setCurrentRelease(target.getCurrentRelease(), target.getProjectionsList());
    return editor.buildPlan(targetRecord.getParentGeneration());
  }

  /** Returns, for each version that {@code generations} changed, its release before them. */
  private static Map<VersionKey, ByteString> findReplacedReleases(
      List<GenerationRecord> generations) {
    Map<VersionKey, ByteString> releases = new HashMap<>();
    for (GenerationRecord generation : generations) {
      for (VersionRelease previous : generation.getPreviousReleasesList()) {
        releases.putIfAbsent(
            new VersionKey(previous.getStreamType(), previous.getLogicVersion()),
            previous.getRelease());
      }
    }
    return releases;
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
