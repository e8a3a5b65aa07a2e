package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.DeferredFinalization;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.QueryCheck;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.UnverifiedRelease;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects the former shadows of a release that a rollback restores. The invariant: a version's
 * oldest shadow, or its release if it has none, has been verified on all histories.
 */
final class RestoredShadows {
  private RestoredShadows() {}

  /**
   * @param targetShadows the shadows that {@code release} had when it was replaced
   */
  static List<DeferredFinalization> selectShadows(
      VersionAssignment current,
      ByteString release,
      List<DeferredFinalization> targetShadows,
      Set<ByteString> retainedReleases) {
    List<DeferredFinalization> predecessors = listPredecessors(targetShadows, release);
    if (Deployments.listFormerShadows(current).contains(release)
        && predecessors.equals(listPredecessors(current.getDeferredFinalizationsList(), release))) {
      // These takeovers have not been finalized since, so no history has diverged.
      return predecessors;
    }
    List<DeferredFinalization> shadows = new ArrayList<>();
    for (DeferredFinalization shadow : predecessors) {
      if (!retainedReleases.contains(shadow.getShadowRelease())) {
        // The releases that decide now have been verified since the retired one served.
        List<ByteString> substitutes = Deployments.listShadows(current);
        (substitutes.isEmpty() ? List.of(current.getRelease()) : substitutes)
            .forEach(
                other ->
                    shadows.add(DeferredFinalization.newBuilder().setShadowRelease(other).build()));
        break;
      }
      shadows.add(shadow);
    }
    return listPredecessors(shadows, release).stream()
        .map(shadow -> shadow.toBuilder().setRestored(true).build())
        .toList();
  }

  /**
   * Selects the {@code withdrawn} releases that are unverified after a rollback from {@code
   * current}.
   */
  static List<UnverifiedRelease> listUnverifiedReleases(
      VersionAssignment current,
      List<DeferredFinalization> formerShadows,
      Set<ByteString> withdrawn) {
    Map<ByteString, UnverifiedRelease> entries = new HashMap<>();
    current.getUnverifiedReleasesList().forEach(entry -> entries.put(entry.getRelease(), entry));
    List<DeferredFinalization> replaced =
        new ArrayList<>(Deployments.listPendingFinalizations(current));
    // A current shadow is withdrawn in place of the release under it.
    if (current.getShadowRelease().isEmpty()) {
      replaced.add(
          DeferredFinalization.newBuilder().setShadowRelease(current.getRelease()).build());
    }
    for (List<DeferredFinalization> chain : List.of(formerShadows, replaced)) {
      // Each entry has the check of the next one's takeover, and the first is verified.
      for (int index = chain.size() - 1; index >= 0; index--) {
        ByteString release = chain.get(index).getShadowRelease();
        QueryCheck check =
            index == 0 ? QueryCheck.getDefaultInstance() : chain.get(index - 1).getQueryCheck();
        entries.put(
            release,
            UnverifiedRelease.newBuilder()
                .setRelease(release)
                .setStartTimeMs(check.getStartTimeMs())
                .setStartGeneration(check.getStartGeneration())
                .build());
      }
    }
    return withdrawn.stream()
        .map(release -> entries.getOrDefault(release, UnverifiedRelease.getDefaultInstance()))
        .filter(entry -> entry.getStartTimeMs() > 0 || entry.getStartGeneration() > 0)
        .toList();
  }

  private static List<DeferredFinalization> listPredecessors(
      List<DeferredFinalization> shadows, ByteString release) {
    return shadows.stream()
        .takeWhile(shadow -> !shadow.getShadowRelease().equals(release))
        .toList();
  }

  /**
   * Returns the shadow of a release that the last of {@code generations} replaced below feature
   * level 4. Such a record stores no shadow, and each takeover finalized the previous one.
   */
  static List<DeferredFinalization> deriveThirdLevelShadow(
      VersionKey key, List<GenerationRecord> generations) {
    if (isTakeover(generations.getLast().getRequest())) {
      return List.of();
    }
    for (GenerationRecord generation : generations.subList(0, generations.size() - 1).reversed()) {
      RolloutRequest request = generation.getRequest();
      if (request.hasFinalizeTakeover()) {
        break;
      }
      for (VersionRelease previous : generation.getPreviousReleasesList()) {
        if (key.equals(new VersionKey(previous.getStreamType(), previous.getLogicVersion()))) {
          return isTakeover(request) && !previous.getRelease().isEmpty()
              ? List.of(
                  DeferredFinalization.newBuilder()
                      .setShadowRelease(previous.getRelease())
                      .setQueryCheck(
                          QueryCheck.newBuilder()
                              .addAllAcceptedFields(request.getAcceptedFieldsList())
                              .setStartTimeMs(generation.getTimeMs()))
                      .build())
              : List.of();
        }
      }
      if (isTakeover(request)
          && generation.getPreviousReleasesList().stream()
              .anyMatch(previous -> !previous.getRelease().isEmpty())) {
        // The takeover of another version has finalized this one.
        break;
      }
    }
    return List.of();
  }

  private static boolean isTakeover(RolloutRequest request) {
    return request.hasPatch() || request.getDeploy().getTakeover();
  }
}
