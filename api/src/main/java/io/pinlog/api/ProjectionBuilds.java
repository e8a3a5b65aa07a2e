package io.pinlog.api;

import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.DeployedProjection;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ProjectionChange;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ProjectionRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lookups of the projection builds that a {@link Deployment} names. */
public final class ProjectionBuilds {
  /** The age of a JDBC checkpoint that periodic polls accept. Longer than a blocked transaction. */
  public static final Duration POLLED_CHECKPOINT_AGE = Duration.ofMinutes(1);

  /** The reason of a failed read of incomplete rows. */
  public static final String INCOMPLETE_REASON = "PROJECTION_INCOMPLETE";

  /** Part of every {@code incomplete_reason}. Release 0.3.0 reports that in {@code error}. */
  public static final String INCOMPLETE_PHRASE = "may be incomplete";

  public static final String FORGETTING_ADVICE =
      "To accept their loss, deploy it with @Projection(forgetsDeletedStreams = true).";

  public static final String STATE_USE_ADVICE =
      "If its rows depend only on events, deploy it with @Projection(ignoresStateChanges = true). If they mirror a state or a status, add applyReset and applyCancellation";

  private ProjectionBuilds() {}

  /** Returns what one record adds to the checksum of a page of changes. It is never 0. */
  public static long hashChange(String streamId) {
    long hash = streamId.hashCode() * 0x9e3779b97f4a7c15L;
    return (hash ^ (hash >>> 32)) * 0xbf58476d1ce4e5b9L | 1;
  }

  /** Throws if {@code request} reads rows that have {@code incompleteReason}, and must not. */
  public static void checkComplete(ProjectionRequest request, String incompleteReason) {
    if (!incompleteReason.isEmpty() && !request.getAllowIncomplete()) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.CONFLICT)
              .setReason(INCOMPLETE_REASON)
              .setMessage(incompleteReason + " To read the rows as they are, pass allowIncomplete.")
              .build());
    }
  }

  /** Explains why a build of {@code manifest} that lacks deleted streams does not go live. */
  public static String describeRefusal(ProjectionManifest manifest) {
    return "Projection %s keeps its rows, because a new build would omit the deleted streams of type %s that are not archived. %s"
        .formatted(manifest.getName(), manifest.getStreamType(), FORGETTING_ADVICE);
  }

  /** Returns whether one build can serve both declarations. */
  public static boolean haveSameVersion(ProjectionManifest left, ProjectionManifest right) {
    return left.getVersion() == right.getVersion()
        && left.getStreamType().equals(right.getStreamType());
  }

  /** Returns empty for every projection of a generation that release 0.3.0 planned. */
  public static Optional<DeployedProjection> findProjection(Deployment deployment, String name) {
    return deployment.getProjectionBuildsList().stream()
        .filter(projection -> projection.getName().equals(name))
        .findAny();
  }

  /** Returns the last change that release 0.3.0 has recorded, or the default instance. */
  public static ProjectionChange getThirdLevelChange(Deployment deployment, String name) {
    return deployment.getProjectionChangesList().stream()
        .filter(change -> change.getName().equals(name))
        .findAny()
        .orElse(ProjectionChange.getDefaultInstance());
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
