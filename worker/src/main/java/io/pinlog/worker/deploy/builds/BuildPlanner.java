package io.pinlog.worker.deploy.builds;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.v1.BuildChange;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.worker.deploy.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Derives a rollout's builds from the current ones and the projections that it declares. Afterwards
 * the newest build of each projection has the declared manifest. A refusal is a {@link
 * PinlogException}.
 */
public final class BuildPlanner {
  /** What the planner asks the cluster. Methods block. */
  public interface Environment {
    /** Returns the release of the main projector of {@code declared}. */
    ByteString getProjectorRelease(Deployment deployment, ProjectionManifest declared);

    /** Returns false if the projectors may compute different rows, or if one is unknown. */
    boolean haveSameCode(String projectionName, ByteString leftRelease, ByteString rightRelease);

    /** Returns whether a build that starts now would lack records of {@code streamType}. */
    boolean wouldOmitDeletedStreams(String streamType);

    ProjectionView readStatus(String projectionName);
  }

  private final Environment environment;
  private final Deployment current;
  private final RolloutRequest request;
  private final Map<String, DeployedProjection.Builder> projections = new TreeMap<>();
  private final List<String> notes = new ArrayList<>();

  private BuildPlanner(Environment environment, Deployment current, RolloutRequest request) {
    this.environment = environment;
    this.current = current;
    this.request = request;
  }

  /** Returns {@code plan} with its builds, in a new generation if they differ from the current. */
  public static Plan planBuilds(
      Environment environment, Deployment current, RolloutRequest request, Plan plan) {
    return new BuildPlanner(environment, current, request).completePlan(plan);
  }

  private Plan completePlan(Plan plan) {
    current
        .getProjectionBuildsList()
        .forEach(projection -> projections.put(projection.getName(), projection.toBuilder()));
    for (ProjectionManifest declared : current.getProjectionsList()) {
      projections.computeIfAbsent(declared.getName(), _ -> adoptStoredRows(declared));
    }
    checkFlags(plan.deployment());
    List<String> removedNames = new ArrayList<>(projections.keySet());
    for (ProjectionManifest declared : plan.deployment().getProjectionsList()) {
      removedNames.remove(declared.getName());
      declareProjection(createBuild(plan.deployment(), declared));
    }
    removedNames.forEach(this::removeProjection);
    if (request.hasChangeBuild()) {
      changeBuild(request.getChangeBuild());
    }
    Deployment.Builder next = plan.deployment().toBuilder().clearProjectionBuilds();
    projections.values().forEach(next::addProjectionBuilds);
    if (!next.getProjectionBuildsList().equals(current.getProjectionBuildsList())) {
      next.setGeneration(current.getGeneration() + 1);
    }
    notes.addAll(0, plan.notes());
    return new Plan(next.build(), plan.parentGeneration(), plan.changes(), List.copyOf(notes));
  }

  private DeployedBuild createBuild(Deployment deployment, ProjectionManifest declared) {
    return DeployedBuild.newBuilder()
        .setId(current.getGeneration() + 1)
        .setManifest(declared)
        .setRelease(environment.getProjectorRelease(deployment, declared))
        .build();
  }

  /**
   * Makes the rows of release 0.3.0 the live build. Its first partition switched versions before
   * any other, which then had the same version ready.
   */
  private DeployedProjection.Builder adoptStoredRows(ProjectionManifest declared) {
    ProjectionView status = environment.readStatus(declared.getName());
    ProjectionResponse first = status.getPartitions(0);
    DeployedBuild next = createBuild(current, declared);
    DeployedProjection.Builder projection =
        DeployedProjection.newBuilder().setName(declared.getName());
    DeployedBuild.Builder live = projection.getLiveBuilder().mergeFrom(next).clearId();
    live.getManifestBuilder().setVersion(first.getVersion());
    if (!first.getStreamType().isEmpty()) {
      live.getManifestBuilder().setStreamType(first.getStreamType());
    }
    if (!ProjectionBuilds.haveSameVersion(live.getManifest(), declared)) {
      live.setRelease(first.getRelease());
      return projection.setPending(next);
    }
    boolean needsRebuild =
        status.getPartitionsList().stream().anyMatch(ProjectionResponse::getRebuilding);
    return needsRebuild && canGoLive(declared) ? projection.setPending(next) : projection;
  }

  /** {@code next} is the build that would start if none of the current ones can continue. */
  private void declareProjection(DeployedBuild next) {
    ProjectionManifest declared = next.getManifest();
    DeployedProjection.Builder projection = projections.get(declared.getName());
    if (projection == null || !canKeepLiveBuild(projection, declared)) {
      addProjection(next);
      return;
    }
    projection.getLiveBuilder().getManifestBuilder().setJdbcSecret(declared.getJdbcSecret());
    boolean hasLiveVersion = hasVersion(projection.getLive(), declared);
    if (hasLiveVersion) {
      projection.getLiveBuilder().setManifest(declared);
    }
    if (projection.hasPending() && hasVersion(projection.getPending(), declared)) {
      updatePendingBuild(projection, next);
    } else if (hasLiveVersion && canContinueLiveBuild(projection, next)) {
      BuildSwitches.continueLiveBuild(projection, next);
    } else {
      startPendingBuild(projection, next);
    }
    projection.clearIsRemoved();
  }

  private static boolean canKeepLiveBuild(
      DeployedProjection.Builder projection, ProjectionManifest declared) {
    DeployedBuild live = projection.getLive();
    return live.getManifest().getJdbcSecret().isEmpty() == declared.getJdbcSecret().isEmpty()
        && (!projection.getIsRemoved() || hasVersion(live, declared));
  }

  /** Other code under a version that was withdrawn or removed is a fix, so its rows start again. */
  private boolean canContinueLiveBuild(DeployedProjection.Builder projection, DeployedBuild next) {
    boolean wasDeclared = !projection.hasPending() && !projection.getIsRemoved();
    return wasDeclared
        || isContinued(projection)
        || (!projection.getLive().getNeedsRebuild() && haveSameCode(projection.getLive(), next));
  }

  private boolean isContinued(DeployedProjection.Builder projection) {
    return request.getDeploy().getContinueBuildsList().contains(projection.getName());
  }

  private void addProjection(DeployedBuild first) {
    ProjectionManifest declared = first.getManifest();
    projections.put(
        declared.getName(),
        DeployedProjection.newBuilder().setName(declared.getName()).setLive(first));
    if (request.hasDeploy() && !canGoLive(declared)) {
      notes.add(
          "Warning: projection %s is incomplete, because streams of type %s have been deleted. Reads fail unless they pass allowIncomplete. %s"
              .formatted(
                  declared.getName(),
                  declared.getStreamType(),
                  ProjectionBuilds.FORGETTING_ADVICE));
    }
  }

  /** One projector computes a pending build, unless a flag or a library patch says otherwise. */
  private void updatePendingBuild(DeployedProjection.Builder projection, DeployedBuild next) {
    DeployedBuild live = projection.getLive();
    DeployedBuild pending = projection.getPending();
    if (request.hasPatch() || isContinued(projection) || haveSameCode(pending, next)) {
      projection.setPending(next.toBuilder().setId(pending.getId()));
    } else if (request.hasDeploy()) {
      notes.add(
          "Projection %1$s discards its pending build, whose projector, upcasters or libraries change. To keep its rows, pass --continue-build %1$s."
              .formatted(projection.getName()));
      startPendingBuild(projection, next);
    } else if (hasVersion(live, next.getManifest())
        && (haveSameCode(live, pending) || haveSameCode(live, next))) {
      notes.add(
          "The rebuild of projection %s is cancelled with its code."
              .formatted(projection.getName()));
      BuildSwitches.continueLiveBuild(projection, next);
    } else {
      startPendingBuild(projection, next);
    }
  }

  /** A rollback is never refused, and waits for no partition, so it only states the condition. */
  private void startPendingBuild(DeployedProjection.Builder projection, DeployedBuild next) {
    ProjectionManifest declared = next.getManifest();
    String note =
        "Projection %s starts build %d, of version %d. Reads use the current rows, of version %d, until it has caught up; see `pinlog projection list`."
            .formatted(
                declared.getName(),
                next.getId(),
                declared.getVersion(),
                projection.getLive().getManifest().getVersion());
    if (request.hasDeploy() || request.hasChangeBuild()) {
      checkCanGoLive(projection, declared);
    } else if (!declared.getForgetsDeletedStreams()) {
      note +=
          " It cannot go live if it lacks deleted streams of type %s."
              .formatted(declared.getStreamType());
    }
    notes.add(note);
    if (hasVersion(projection.getPending(), projection.getLive().getManifest())) {
      projection.getLiveBuilder().setNeedsRebuild(!hasVersion(projection.getLive(), declared));
    }
    projection.setPending(next);
  }

  /** The live rows are the only copy of what deleted streams have contributed. */
  private void checkCanGoLive(DeployedProjection.Builder projection, ProjectionManifest declared) {
    if (canGoLive(declared)) {
      return;
    }
    boolean canContinue =
        request.hasDeploy()
            && (hasVersion(projection.getLive(), declared)
                || hasVersion(projection.getPending(), declared));
    throw new PinlogException(
        request.hasDeploy() ? ErrorCode.RELEASE_REFUSED : ErrorCode.LOGIC_FAILED,
        ProjectionBuilds.describeRefusal(declared)
            + (canContinue
                ? " To apply its code to the existing rows, pass --continue-build %s."
                    .formatted(declared.getName())
                : ""));
  }

  private boolean canGoLive(ProjectionManifest declared) {
    return declared.getForgetsDeletedStreams()
        || !environment.wouldOmitDeletedStreams(declared.getStreamType());
  }

  private void removeProjection(String name) {
    projections.computeIfPresent(
        name,
        (_, projection) ->
            projection.getLive().getManifest().getJdbcSecret().isEmpty()
                ? null
                : projection.clearPending().setIsRemoved(true));
  }

  private void changeBuild(BuildChange change) {
    String name = change.getProjection();
    DeployedProjection.Builder projection = projections.get(name);
    if (projection == null || projection.getIsRemoved()) {
      throw new PinlogException(ErrorCode.NOT_FOUND, "Projection " + name + " is not deployed");
    }
    ProjectionManifest declared =
        ProjectionBuilds.listBuilds(projection.build()).getLast().getManifest();
    switch (change.getAction()) {
      case BUILD_REBUILD -> startPendingBuild(projection, createBuild(current, declared));
      case BUILD_CANCEL -> {
        if (!hasVersion(projection.getLive(), declared)) {
          throw new PinlogException(
              ErrorCode.CONFLICT,
              "The pending build of projection %s has the deployed version %d. To cancel it, roll its deploy back."
                  .formatted(name, declared.getVersion()));
        }
        BuildSwitches.continueLiveBuild(projection, createBuild(current, declared));
      }
      case BUILD_SWITCH, UNRECOGNIZED ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected the action BUILD_REBUILD or BUILD_CANCEL, found " + change.getAction());
    }
  }

  private void checkFlags(Deployment next) {
    List<String> declaredNames =
        next.getProjectionsList().stream().map(ProjectionManifest::getName).toList();
    for (String name : request.getDeploy().getContinueBuildsList()) {
      if (!declaredNames.contains(name)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "--continue-build: expected one of the projections %s, found %s"
                .formatted(declaredNames, name));
      }
    }
  }

  private boolean haveSameCode(DeployedBuild build, DeployedBuild next) {
    return build.getRelease().equals(next.getRelease())
        || environment.haveSameCode(
            next.getManifest().getName(), build.getRelease(), next.getRelease());
  }

  private static boolean hasVersion(DeployedBuild build, ProjectionManifest declared) {
    return ProjectionBuilds.haveSameVersion(build.getManifest(), declared);
  }
}
