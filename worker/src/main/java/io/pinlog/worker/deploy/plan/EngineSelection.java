package io.pinlog.worker.deploy.plan;

import io.pinlog.api.Deployments;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;

/**
 * Selects the engine versions of a deploy. A new logic version gets the latest that every node
 * knows. An existing one keeps its own, so that a hotfix behaves alike for old and new streams.
 */
public record EngineSelection(Deployment current, int featureLevel) {
  public int selectVersion(LogicManifest logic) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(current, logic.getStreamType(), logic.getLogicVersion());
    return assignment == null
        ? EngineVersions.getLatestVersion(featureLevel)
        : EngineVersions.getVersion(assignment);
  }

  /** Returns {@code planned} with the engine version of each logic version that it adds. */
  public Deployment assignVersions(Deployment planned) {
    int engineVersion = EngineVersions.getLatestVersion(featureLevel);
    if (engineVersion == EngineVersions.FIRST_VERSION) {
      return planned;
    }
    Deployment.Builder deployment = planned.toBuilder();
    for (StreamTypeDeployment.Builder type : deployment.getStreamTypesBuilderList()) {
      for (VersionAssignment.Builder version : type.getVersionsBuilderList()) {
        if (Deployments.findReplayAssignment(
                current, type.getStreamType(), version.getLogicVersion())
            == null) {
          version.setEngineVersion(engineVersion);
        }
      }
    }
    return deployment.build();
  }
}
