package io.pinlog.worker.deploy;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.client.ProjectionClient;

/** Protects the release that keeps a projection's rows current while another version is built. */
final class ProjectionUsage {
  private ProjectionUsage() {}

  /** Throws {@code CONFLICT} if the live rows of a projection may need {@code release}. Blocks. */
  static void checkReleaseUnused(
      RequestExecutor executor, Deployment deployment, ReleaseManifest release) {
    for (ProjectionManifest deployed : deployment.getProjectionsList()) {
      boolean hasOtherVersion =
          release.getProjectionsList().stream().anyMatch(own -> isOtherVersion(own, deployed));
      // The live rows may also be those of a withdrawn release with the deployed version number.
      if (release.getProjectionsList().stream()
              .anyMatch(own -> own.getName().equals(deployed.getName()))
          && await(new ProjectionClient(executor).getStatus(deployed.getName()))
              .getPartitionsList()
              .stream()
              .anyMatch(
                  status ->
                      status.getRebuilding()
                          && (hasOtherVersion
                              || status.getLiveRelease().equals(release.getRelease())
                              || Suppliers.applyReplacements(
                                      deployment.getPatchedProjectorsList(),
                                      status.getLiveRelease())
                                  .equals(release.getRelease())))) {
        throw new PinlogException(
            ErrorCode.CONFLICT,
            "Release %.12s cannot be retired: projection %s has not finished building version %d"
                .formatted(
                    Hashes.formatHex(release.getRelease()),
                    deployed.getName(),
                    deployed.getVersion()));
      }
    }
  }

  private static boolean isOtherVersion(ProjectionManifest own, ProjectionManifest deployed) {
    return own.getName().equals(deployed.getName())
        && (own.getVersion() != deployed.getVersion()
            || !own.getStreamType().equals(deployed.getStreamType()));
  }
}
