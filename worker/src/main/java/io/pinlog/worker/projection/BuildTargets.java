package io.pinlog.worker.projection;

import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionBuild;
import io.pinlog.api.v1.ProjectionBuildOrBuilder;
import io.pinlog.api.v1.ProjectionChange;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.SearchState;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SubscriptionCursor;
import java.util.Optional;

/**
 * The builds of one projection that a generation tells its runners to store.
 *
 * <p>A generation of feature level 3 names none, because the runners of release 0.3.0 decide for
 * themselves. The builds that they have stored then advance, but none is replaced.
 */
record BuildTargets(Deployment deployment, ProjectionManifest declared) {
  static final String UNSEARCHED_CAUSE =
      "the search for state changes that a release before 0.4.0 has withheld from it is not finished.";

  enum Role {
    LIVE,
    PENDING
  }

  /** Returns empty at feature level 3. */
  Optional<DeployedProjection> findDeployed() {
    return ProjectionBuilds.findProjection(deployment, declared.getName());
  }

  Optional<DeployedBuild> findBuild(Role role) {
    return findDeployed()
        .filter(deployed -> role == Role.LIVE || deployed.hasPending())
        .map(deployed -> role == Role.LIVE ? deployed.getLive() : deployed.getPending());
  }

  /** Returns the live build that the deployment names, or else one of the declared version. */
  DeployedBuild getLiveBuild() {
    return findBuild(Role.LIVE).orElse(DeployedBuild.newBuilder().setManifest(declared).build());
  }

  /** Returns whether {@code stored} holds the rows of {@code target}. */
  static boolean matchesTarget(ProjectionBuild stored, DeployedBuild target) {
    return stored.getDeployedId() == target.getId() && hasVersion(stored, target.getManifest());
  }

  static boolean hasVersion(ProjectionBuildOrBuilder stored, ProjectionManifest manifest) {
    return stored.getVersion() == manifest.getVersion()
        && stored.getStreamType().equals(manifest.getStreamType());
  }

  /** Returns the progress of {@code target} at log index 0, without a storage ID. */
  static ProjectionBuild.Builder createBuild(DeployedBuild target, SlotRange slots, long timeMs) {
    return ProjectionBuild.newBuilder()
        .setDeployedId(target.getId())
        .setVersion(target.getManifest().getVersion())
        .setStreamType(target.getManifest().getStreamType())
        .setRelease(target.getRelease())
        .setCursor(SubscriptionCursor.newBuilder().setSlots(slots))
        .setWatermarkTimeMs(timeMs);
  }

  /** Returns the manifest under which {@code stored} runs. */
  ProjectionManifest getManifest(ProjectionBuildOrBuilder stored) {
    return findBuild(Role.LIVE)
        .map(DeployedBuild::getManifest)
        .filter(live -> hasVersion(stored, live))
        .orElseGet(
            () ->
                declared.toBuilder()
                    .setVersion(stored.getVersion())
                    .setStreamType(stored.getStreamType())
                    .build());
  }

  /** Returns why the rows of {@code stored} may not be those of its records, or an empty string. */
  String explainIncompleteness(ProjectionBuild stored) {
    String name = declared.getName();
    String cause;
    if (stored.getHasLostUnloggedRows()) {
      cause =
          "it had UNLOGGED tables or sequences when database %s crashed or failed over. Run `pinlog projection rebuild %s`."
              .formatted(declared.getJdbcSecret(), name);
    } else if (stored.getStateChangeSearch().getHasMissedRecord()) {
      cause =
          "a release before 0.4.0 did not give it a migration or a cancellation. Deploy it with applyCancellation, and run `pinlog projection rebuild %s`."
              .formatted(name);
    } else if (stored.getStateChangeSearch().getHasUndeclaredRecord()) {
      cause =
          "it has passed a reset, a migration or a cancellation without applyReset. %s, and run `pinlog projection rebuild %s`."
              .formatted(ProjectionBuilds.STATE_USE_ADVICE, name);
    } else if (stored.getHasMissedDeletions()) {
      cause =
          "it has missed deletions whose notice period has ended, and may still have the rows of those streams. Run `pinlog projection rebuild %s`."
              .formatted(name);
    } else if ((stored.getOmitsDeletedStreams() || stored.getHasLostDeletedStreams())
        && !getManifest(stored).getForgetsDeletedStreams()) {
      cause =
          "streams were deleted before it applied their records. If all are archived, `pinlog projection rebuild %s` reads them. "
                  .formatted(name)
              + ProjectionBuilds.FORGETTING_ADVICE;
    } else if (MissedStateChanges.getState(stored) != SearchState.SEARCH_IDLE
        && findDeployed().isPresent()) {
      cause = UNSEARCHED_CAUSE;
    } else {
      return "";
    }
    return describeIncompleteness(cause);
  }

  String describeIncompleteness(String cause) {
    return "The rows of projection %s %s: %s"
        .formatted(declared.getName(), ProjectionBuilds.INCOMPLETE_PHRASE, cause);
  }

  /** Returns whether, at feature level 3, a withdrawn release may have computed {@code stored}. */
  boolean precedesLastChange(ProjectionBuildOrBuilder stored) {
    return findDeployed().isEmpty()
        && stored.getGeneration() > 0
        && stored.getGeneration() < getLastChange().getGeneration();
  }

  /** Returns whether, at feature level 3, the projection may have been removed since last page. */
  boolean mayHaveBeenRemoved(ProjectionBuild stored) {
    ProjectionChange change = getLastChange();
    long generation =
        change.hasRetentionGeneration() ? change.getRetentionGeneration() : change.getGeneration();
    return stored.getLastActiveGeneration() > 0
        && stored.getLastActiveGeneration() < generation - 1;
  }

  private ProjectionChange getLastChange() {
    return ProjectionBuilds.getThirdLevelChange(deployment, declared.getName());
  }
}
