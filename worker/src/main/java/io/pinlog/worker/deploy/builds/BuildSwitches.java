package io.pinlog.worker.deploy.builds;

import io.pinlog.api.ProjectionBuilds;
import io.pinlog.api.v1.BuildAction;
import io.pinlog.api.v1.BuildProgress;
import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionView;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Decides from the partitions' status how one projection's pending build ends. Not thread-safe. */
public final class BuildSwitches {
  /** The deployment after {@code action}, in the next generation. */
  public record Decision(BuildAction action, Deployment deployment) {}

  /** By group ID. Under load, each build is at times a page behind the other. */
  private final Map<Integer, Long> previousWatermarks = new HashMap<>();

  /** Returns empty while the pending build of {@code status} stays pending. */
  public Optional<Decision> decideBuild(Deployment deployment, ProjectionView status) {
    DeployedProjection projection =
        ProjectionBuilds.findProjection(deployment, status.getName()).orElseThrow();
    boolean isReady = true;
    boolean isIncomplete = false;
    for (ProjectionResponse partition : status.getPartitionsList()) {
      if (partition.getGeneration() != deployment.getGeneration()) {
        return Optional.empty();
      }
      BuildProgress pending = partition.getBuildsList().getLast();
      isIncomplete |= pending.getIsIncomplete();
      isReady &= hasCaughtUp(partition, pending);
      previousWatermarks.put(partition.getGroupId(), partition.getWatermark());
    }
    DeployedProjection.Builder next = projection.toBuilder();
    if (isIncomplete
        && ProjectionBuilds.haveSameVersion(
            projection.getLive().getManifest(), projection.getPending().getManifest())) {
      continueLiveBuild(next, projection.getPending());
      return Optional.of(createDecision(BuildAction.BUILD_CANCEL, deployment, next));
    } else if (isIncomplete || !isReady) {
      return Optional.empty();
    }
    next.setLive(
            projection.getPending().toBuilder()
                .setDatabaseId(status.getPartitions(0).getDatabaseId()))
        .clearPending();
    return Optional.of(createDecision(BuildAction.BUILD_SWITCH, deployment, next));
  }

  /** Discards any pending build. The live one has the version of {@code declared}, and its code. */
  static void continueLiveBuild(DeployedProjection.Builder projection, DeployedBuild declared) {
    projection
        .clearPending()
        .getLiveBuilder()
        .setRelease(declared.getRelease())
        .clearNeedsRebuild();
  }

  /** Only a stored page shows whether a build omits deleted streams. */
  private boolean hasCaughtUp(ProjectionResponse partition, BuildProgress pending) {
    long target =
        Math.min(
            partition.getWatermark(),
            previousWatermarks.getOrDefault(partition.getGroupId(), Long.MAX_VALUE));
    return pending.getWatermark() > 0
        && pending.getError().isEmpty()
        && (pending.getLagMs() == 0 || pending.getWatermark() >= target);
  }

  private static Decision createDecision(
      BuildAction action, Deployment deployment, DeployedProjection.Builder changed) {
    Deployment.Builder next = deployment.toBuilder().setGeneration(deployment.getGeneration() + 1);
    for (int index = 0; index < next.getProjectionBuildsCount(); index++) {
      if (next.getProjectionBuilds(index).getName().equals(changed.getName())) {
        next.setProjectionBuilds(index, changed);
      }
    }
    return new Decision(action, next.build());
  }
}
