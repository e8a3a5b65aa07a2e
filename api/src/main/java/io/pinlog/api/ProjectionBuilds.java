package io.pinlog.api;

import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionManifest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lookups of the projection builds that a {@link Deployment} names. */
public final class ProjectionBuilds {
  private ProjectionBuilds() {}

  /** Returns empty for every projection of a generation that release 0.3.0 planned. */
  public static Optional<DeployedProjection> findProjection(Deployment deployment, String name) {
    return deployment.getProjectionBuildsList().stream()
        .filter(projection -> projection.getName().equals(name))
        .findAny();
  }

  /** Returns the live build, then any pending one. A removed projection has none that runs. */
  public static List<DeployedBuild> listBuilds(DeployedProjection projection) {
    if (projection.getIsRemoved()) {
      return List.of();
    }
    return projection.hasPending()
        ? List.of(projection.getLive(), projection.getPending())
        : List.of(projection.getLive());
  }

  /** Returns whether a declared projection, or a build that runs, needs that version's code. */
  public static boolean usesVersion(
      Deployment deployment, String name, String streamType, int version) {
    return streamManifests(deployment, name)
        .anyMatch(
            manifest ->
                manifest.getVersion() == version && manifest.getStreamType().equals(streamType));
  }

  private static Stream<ProjectionManifest> streamManifests(Deployment deployment, String name) {
    return Stream.concat(
        deployment.getProjectionsList().stream()
            .filter(declared -> declared.getName().equals(name)),
        findProjection(deployment, name).stream()
            .flatMap(projection -> listBuilds(projection).stream())
            .map(DeployedBuild::getManifest));
  }
}
