package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.ArrayList;
import java.util.List;

/** Selects the release for the streams of a version that a rollback's target does not have. */
final class AddedVersions {
  private AddedVersions() {}

  /**
   * Returns the release that added the version. If a rollback or a reversal withdrew that release
   * and left its streams running, the next deploy of the version counts as adding it, unless that
   * is a takeover which is not finalized.
   *
   * @param generations every generation after the target
   */
  static ByteString selectRelease(
      VersionKey key, VersionAssignment current, List<GenerationRecord> generations) {
    List<ByteString> servingReleases = listServingReleases(key, current, generations);
    ByteString selected = servingReleases.getFirst();
    ByteString replaced = ByteString.EMPTY;
    boolean isWithdrawn = false;
    for (int index = 0; index < generations.size(); index++) {
      Deployment deployment = generations.get(index).getDeployment();
      RolloutRequest request = generations.get(index).getRequest();
      ByteString before = servingReleases.get(index);
      ByteString after = servingReleases.get(index + 1);
      VersionAssignment suspended = ReplacedReleases.findSuspendedAssignment(deployment, key);
      StreamTypeDeployment type = Deployments.findStreamType(deployment, key.streamType());
      int latestStart = type == null ? 0 : Math.max(type.getStartVersion(), type.getRampVersion());
      boolean startsStreams = key.logicVersion() == latestStart;
      if (suspended != null || selected.isEmpty() || after.isEmpty()) {
        // The planner parks the version again if it returns to a suspended release.
        selected = suspended == null ? after : suspended.getRelease();
        isWithdrawn = false;
      } else if ((request.hasRollback() || request.hasShadowMismatch())
          && (key.logicVersion() > latestStart
              || (!after.equals(before) && before.equals(selected)))) {
        selected = after;
        isWithdrawn = !startsStreams;
      } else if (isWithdrawn && (startsStreams || (request.hasDeploy() && !after.equals(before)))) {
        replaced = before;
        selected = after;
        isWithdrawn = false;
      }
    }
    boolean awaitsFinalization =
        !replaced.isEmpty()
            && replaced.equals(current.getShadowRelease())
            && selected.equals(current.getRelease());
    return awaitsFinalization ? replaced : selected;
  }

  /** Returns the release before each generation, then the current one; empty if none served. */
  private static List<ByteString> listServingReleases(
      VersionKey key, VersionAssignment current, List<GenerationRecord> generations) {
    List<ByteString> releases = new ArrayList<>();
    ByteString release = current.getRelease();
    releases.add(release);
    for (GenerationRecord generation : generations.reversed()) {
      for (VersionRelease previous : generation.getPreviousReleasesList()) {
        if (key.equals(new VersionKey(previous.getStreamType(), previous.getLogicVersion()))) {
          release = previous.getRelease();
        }
      }
      releases.add(release);
    }
    return releases.reversed();
  }
}
