package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.PatchOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.VersionRelease;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The releases of reverted takeovers. The generations between a takeover and its reversal may have
 * one as their current release or in their table, which a reversal or a rollback must not keep.
 */
final class RevertedReleases {
  private record Reversal(ByteString release, long takeoverGeneration, long lastGeneration) {}

  private final List<GenerationRecord> generations;
  private final Set<Reversal> reversals = new LinkedHashSet<>();

  /** Finds the reversals in {@code generations}, which has every generation from 1. */
  RevertedReleases(List<GenerationRecord> generations) {
    this.generations = generations;
    for (int index = 0; index < generations.size(); index++) {
      if (generations.get(index).getRequest().hasShadowMismatch()) {
        for (VersionRelease replaced : generations.get(index).getPreviousReleasesList()) {
          addReversal(replaced, index + 1);
        }
      }
    }
  }

  /** Also counts the takeover that is not finalized in {@code state} as reverted. */
  static RevertedReleases assumeReversal(
      ApplicationState state, List<GenerationRecord> generations) {
    RevertedReleases reverted = new RevertedReleases(generations);
    long takeoverGeneration = state.getTakeoverGeneration();
    if (takeoverGeneration != 0) {
      for (ByteString release : reverted.listDeployedReleases(takeoverGeneration)) {
        reverted.reversals.add(new Reversal(release, takeoverGeneration, generations.size()));
      }
    }
    return reverted;
  }

  /**
   * Returns whether reverting the takeover that is not finalized can make {@code release} current,
   * now or after a rollback that keeps the takeover.
   */
  static boolean canRestoreRelease(
      ApplicationState state, List<GenerationRecord> generations, ByteString release) {
    RevertedReleases reverted = assumeReversal(state, generations);
    return state.getTakeoverGeneration() != 0
        && LongStream.rangeClosed(state.getTakeoverGeneration(), generations.size())
            .anyMatch(
                generation -> {
                  Deployment restored = reverted.findUnrevertedDeployment(generation);
                  return restored.getGeneration() != generation
                      && restored.getCurrentRelease().equals(release);
                });
  }

  /** Returns {@code generation}, or its last ancestor whose current release is not reverted. */
  Deployment findUnrevertedDeployment(long generation) {
    GenerationRecord record = getGeneration(generation);
    while (record.getParentGeneration() > 0
        && isReverted(record.getDeployment(), record.getDeployment().getCurrentRelease())) {
      record = getGeneration(record.getParentGeneration());
    }
    return record.getDeployment();
  }

  /** Finds what should have replaced the current release, if a reversal has left it current. */
  Optional<Deployment> findIncompleteReversal() {
    ByteString current = generations.getLast().getDeployment().getCurrentRelease();
    return generations.reversed().stream()
        .takeWhile(
            record ->
                record.getDeployment().getCurrentRelease().equals(current)
                    && record.getRequest().getRollback().getToGeneration() == 0
                    && !record.getRequest().getDeploy().getRelease().equals(current))
        .map(GenerationRecord::getDeployment)
        .filter(deployment -> isReverted(deployment, current))
        .findFirst()
        .map(deployment -> findUnrevertedDeployment(deployment.getGeneration()));
  }

  boolean isReverted(Deployment deployment, ByteString release) {
    return reversals.stream()
        .anyMatch(
            reversal ->
                reversal.release().equals(release)
                    && reversal.takeoverGeneration() <= deployment.getGeneration()
                    && deployment.getGeneration() <= reversal.lastGeneration());
  }

  /** A reversal also changes versions that its takeover had only resumed. */
  private void addReversal(VersionRelease replaced, long reversalGeneration) {
    for (long generation = reversalGeneration - 1; generation > 1; generation--) {
      if (getGeneration(generation).getPreviousReleasesList().stream()
          .anyMatch(
              other ->
                  other.getStreamType().equals(replaced.getStreamType())
                      && other.getLogicVersion() == replaced.getLogicVersion())) {
        List<ByteString> releases = listDeployedReleases(generation);
        if (releases.contains(replaced.getRelease())) {
          // A patch also replaces releases that serve no version.
          for (ByteString release : releases) {
            reversals.add(new Reversal(release, generation, reversalGeneration));
          }
        }
        return;
      }
    }
  }

  /** Omits a release that was already current, which a reversal does not change. */
  private List<ByteString> listDeployedReleases(long generation) {
    RolloutRequest request = getGeneration(generation).getRequest();
    ByteString earlierRelease = getGeneration(generation - 1).getDeployment().getCurrentRelease();
    Stream<ByteString> releases =
        request.hasDeploy()
            ? Stream.of(request.getDeploy().getRelease())
            : request.getPatch().getReplacementsList().stream()
                .filter(replacement -> !replacement.getPatched().equals(replacement.getOriginal()))
                .map(PatchOptions.Replacement::getPatched);
    return releases.filter(release -> !release.equals(earlierRelease)).toList();
  }

  private GenerationRecord getGeneration(long generation) {
    return generations.get(Math.toIntExact(generation - 1));
  }
}
