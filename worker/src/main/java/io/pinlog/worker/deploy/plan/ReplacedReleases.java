package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The assignments before a sequence of generations, derived from their stored differences. */
final class ReplacedReleases {
  private record Replacement(VersionRelease previous, Deployment successor) {}

  private final Map<VersionKey, Boolean> servedByVersion = new HashMap<>();
  private final Map<VersionKey, Replacement> firstReplacements = new HashMap<>();
  private final Set<VersionKey> addedVersions = new HashSet<>();

  ReplacedReleases(List<GenerationRecord> generations) {
    Deployment preceding = Deployment.getDefaultInstance();
    for (GenerationRecord generation : generations) {
      for (VersionRelease previous : generation.getPreviousReleasesList()) {
        VersionKey key = new VersionKey(previous.getStreamType(), previous.getLogicVersion());
        servedByVersion.putIfAbsent(key, !previous.getRelease().isEmpty());
        if (!previous.getRelease().isEmpty()) {
          firstReplacements.putIfAbsent(key, new Replacement(previous, generation.getDeployment()));
        } else if (!servedByVersion.getOrDefault(key, false)
            && preceding.getGeneration() + 1 == generation.getDeployment().getGeneration()
            && findSuspendedAssignment(preceding, key) == null) {
          // Added, not resumed: an earlier release served a retired version with this number.
          firstReplacements.remove(key);
          addedVersions.add(key);
        }
      }
      preceding = generation.getDeployment();
    }
  }

  /** Returns whether the version existed and was not suspended. */
  boolean wasServed(VersionKey key, DeploymentEditor current) {
    return servedByVersion.getOrDefault(key, !current.isSuspended(key));
  }

  /**
   * Returns the version's release in {@code target}, the generation before the sequence. For a
   * version that was added later, returns the release that added it.
   */
  ByteString getRelease(VersionKey key, Deployment target, VersionAssignment current) {
    VersionAssignment suspended = findTargetSuspension(target, key);
    if (suspended != null) {
      return suspended.getRelease();
    }
    Replacement replacement = firstReplacements.get(key);
    return replacement == null ? current.getRelease() : replacement.previous().getRelease();
  }

  /**
   * Returns the shadows of the result of {@link #getRelease}, none if it was finalized.
   *
   * @param generations every generation of the application, from 1
   */
  List<DeferredFinalization> listShadows(
      VersionKey key,
      Deployment target,
      VersionAssignment current,
      List<GenerationRecord> generations) {
    VersionAssignment suspended = findTargetSuspension(target, key);
    Replacement replacement = firstReplacements.get(key);
    if (suspended != null || replacement == null) {
      return Deployments.listPendingFinalizations(requireNonNullElse(suspended, current));
    }
    return replacement.successor().hasBindingTable()
        ? replacement.previous().getShadowsList()
        : RestoredShadows.deriveThirdLevelShadow(
            key, generations.subList(0, Math.toIntExact(replacement.successor().getGeneration())));
  }

  /** Ignores a retired version of {@code target} whose number a later deploy has reused. */
  @Nullable VersionAssignment findTargetSuspension(Deployment target, VersionKey key) {
    return addedVersions.contains(key) ? null : findSuspendedAssignment(target, key);
  }

  /** The deployment of a generation record lists only its suspended assignments. */
  static @Nullable VersionAssignment findSuspendedAssignment(Deployment recorded, VersionKey key) {
    return Deployments.findReplayAssignment(recorded, key.streamType(), key.logicVersion());
  }
}
