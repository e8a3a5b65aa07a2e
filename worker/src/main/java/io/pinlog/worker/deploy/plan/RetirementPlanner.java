package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RetirementOptions;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.List;
import java.util.Optional;

/**
 * Plans the steps that retire a release. A stream could migrate to a version right after it was
 * found unused, so one generation fences the version, and the next checks again and removes it.
 */
public final class RetirementPlanner {
  /** Must describe the partitions at a time after the application's state was read. */
  @FunctionalInterface
  public interface VersionUsage {
    /** Describes what needs the logic version, if anything does. */
    Optional<String> describeUsage(String streamType, int logicVersion);
  }

  private RetirementPlanner() {}

  public static Plan planRetirement(
      ApplicationState state,
      RetirementOptions options,
      List<GenerationRecord> generations,
      VersionUsage usage) {
    ByteString release = options.getRelease();
    Deployment current = state.getDeployment();
    if (!Deployments.getRetainedReleases(state).contains(release)) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Application %s has no release %s"
              .formatted(current.getApplication(), Hashes.formatHex(release)));
    }
    DeploymentEditor editor = new DeploymentEditor(current);
    List<VersionKey> keys =
        editor.listVersions().stream()
            .filter(key -> editor.getAssignment(key).getRelease().equals(release))
            .toList();
    List<VersionKey> withdrawnKeys =
        editor.listVersions().stream()
            .filter(key -> editor.getAssignment(key).getWithdrawnReleasesList().contains(release))
            .toList();
    switch (options.getStep()) {
      case RETIREMENT_CANCEL -> keys.forEach(editor::clearRetiring);
      case RETIREMENT_FENCE -> {
        checkUnused(state, generations, release, usage);
        keys.forEach(editor::markRetiring);
        withdrawnKeys.forEach(key -> editor.removeWithdrawnRelease(key, release));
      }
      case RETIREMENT_REMOVE -> {
        checkUnused(state, generations, release, usage);
        if (RolloutJobs.isHandoffPending(state)
            || !withdrawnKeys.isEmpty()
            || !keys.stream().allMatch(key -> editor.getAssignment(key).getRetiring())) {
          throw createConflict(release, "another rollout has changed the application; retry");
        }
        keys.forEach(editor::removeVersion);
        editor.clearPreviousReleases(release::equals);
        // Creates a generation even if the release served no version, because only a commit
        // changes the retained releases.
        Plan plan = editor.buildPlan(state.getParentGeneration());
        return new Plan(
            plan.deployment().toBuilder().setGeneration(current.getGeneration() + 1).build(),
            plan.parentGeneration(),
            plan.changes(),
            plan.notes());
      }
      case UNRECOGNIZED ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected a known retirement step, found " + options.getStepValue());
    }
    return editor.buildPlan(state.getParentGeneration());
  }

  private static void checkUnused(
      ApplicationState state,
      List<GenerationRecord> generations,
      ByteString release,
      VersionUsage usage) {
    Deployment deployment = state.getDeployment();
    if (deployment.getCurrentRelease().equals(release)) {
      throw createConflict(release, "it is the current release");
    }
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      for (VersionAssignment assignment : Deployments.listAssignments(type)) {
        // Histories are verified without a withdrawn release only on a finalized one.
        boolean awaitsFinalization =
            assignment.getWithdrawnReleasesList().contains(release)
                && DeploymentEditor.isUnfinalized(assignment);
        if (!assignment.getRelease().equals(release)
            && !assignment.getShadowRelease().equals(release)
            && !awaitsFinalization) {
          continue;
        }
        int version = assignment.getLogicVersion();
        Optional<String> reason = usage.describeUsage(type.getStreamType(), version);
        if (DeploymentEditor.isUnfinalized(assignment)) {
          reason = Optional.of("has a takeover that is not finalized");
        } else if (version == type.getStartVersion() || version == type.getRampVersion()) {
          reason = Optional.of("gets new streams");
        }
        if (reason.isPresent()) {
          throw createConflict(
              release, type.getStreamType() + " version " + version + " " + reason.get());
        }
      }
    }
    if (RollbackPlanner.findReversalTarget(state, generations)
            .filter(target -> RollbackPlanner.listRoutedReleases(state, target).contains(release))
            .isPresent()
        || RevertedReleases.canRestoreRelease(state, generations, release)) {
      throw createReversalConflict(release);
    }
  }

  static PinlogException createReversalConflict(ByteString release) {
    return createConflict(
        release, "the reversal of the last takeover needs it; run `pinlog finalize` first");
  }

  static PinlogException createConflict(ByteString release, String reason) {
    return new PinlogException(
        ErrorCode.CONFLICT,
        "Release %.12s cannot be retired: %s".formatted(Hashes.formatHex(release), reason));
  }
}
