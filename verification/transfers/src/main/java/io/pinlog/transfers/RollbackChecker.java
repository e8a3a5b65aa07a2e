package io.pinlog.transfers;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.VersionRelease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Checks that the releases which one application's operator has withdrawn stay withdrawn. */
final class RollbackChecker {
  private record TimedRollout(Rollout rollout, long startSequence, long endSequence) {}

  private final RunContext context;
  private final List<TimedRollout> rollouts = new ArrayList<>();
  private final Map<Long, Deployment> deploymentsByGeneration = new HashMap<>();

  RollbackChecker(RunContext context) {
    this.context = context;
  }

  void recordRollout(Rollout rollout, long startSequence, long endSequence) {
    rollouts.add(new TimedRollout(rollout, startSequence, endSequence));
  }

  /** A generation's record does not name its shadows, so only recorded ones can be checked. */
  void recordDeployment(Deployment deployment) {
    deploymentsByGeneration.put(deployment.getGeneration(), deployment);
  }

  /** {@code generations} are consecutive, and end with that of {@code lastDeployment}. */
  void checkGenerations(
      List<GenerationRecord> generations, Deployment lastDeployment, Ledger ledger) {
    Map<Integer, ByteString> releasesByVersion = new HashMap<>();
    lastDeployment
        .getStreamTypes(0)
        .getVersionsList()
        .forEach(version -> releasesByVersion.put(version.getLogicVersion(), version.getRelease()));
    // Going backwards: for each release, the next generation that makes it serve.
    Map<ByteString, GenerationRecord> nextReturns = new HashMap<>();
    for (GenerationRecord generation : generations.reversed()) {
      if (generation.getRequest().hasShadowMismatch()) {
        checkReversal(generations.subList(0, generations.indexOf(generation)), generation);
      }
      for (VersionRelease previous : generation.getPreviousReleasesList()) {
        if (generation.getRequest().hasRollback() && !previous.getRelease().isEmpty()) {
          checkWithdrawal(
              generation,
              context.releases.getRelease(previous.getRelease()),
              nextReturns.getOrDefault(
                  previous.getRelease(), GenerationRecord.getDefaultInstance()),
              ledger);
        }
        ByteString next = releasesByVersion.put(previous.getLogicVersion(), previous.getRelease());
        if (next != null) {
          nextReturns.put(next, generation);
        }
      }
    }
  }

  private void checkReversal(List<GenerationRecord> earlierGenerations, GenerationRecord reversal) {
    context.environment.countPath(TransferPath.FAULTY_TAKEOVER_REVERTED);
    context.environment.checkCondition(
        TransferInvariant.FAILURE_HAS_A_CAUSE,
        earlierGenerations.stream()
            .map(generation -> generation.getRequest().getDeploy().getRelease())
            .anyMatch(id -> !id.isEmpty() && context.releases.getRelease(id).variant().isFaulty()),
        () -> "no faulty release preceded " + reversal.getRequest());
  }

  private void checkWithdrawal(
      GenerationRecord rollback,
      AccountRelease release,
      GenerationRecord nextReturn,
      Ledger ledger) {
    long generation = rollback.getDeployment().getGeneration();
    String subject = "generation %d withdrew %s".formatted(generation, release);
    checkWithdrawn(
        !nextReturn.getRequest().hasShadowMismatch(),
        () ->
            "%s, but generation %d restored it automatically"
                .formatted(subject, nextReturn.getDeployment().getGeneration()));
    Deployment deployment = deploymentsByGeneration.get(generation);
    if (deployment != null) {
      checkWithdrawn(
          deployment.getStreamTypes(0).getVersionsList().stream()
              .noneMatch(version -> version.getShadowRelease().equals(release.id())),
          () -> subject + ", but made it the shadow");
    }
    long startSequence =
        findRollout(rollback).map(TimedRollout::endSequence).orElse(Long.MAX_VALUE);
    long endSequence =
        findRollout(nextReturn).map(TimedRollout::startSequence).orElse(Long.MAX_VALUE);
    for (RunContext.Acknowledgement signal : context.acknowledgements) {
      if (signal.startSequence() > startSequence && signal.endSequence() < endSequence) {
        checkWithdrawn(
            ledger
                .findStep(signal.request().getStreamId(), signal.position())
                .filter(step -> step.record().getRelease().equals(release.id()))
                .isEmpty(),
            () -> subject + ", but it then executed " + signal);
      }
    }
  }

  private Optional<TimedRollout> findRollout(GenerationRecord generation) {
    return rollouts.stream()
        .filter(
            timed ->
                timed
                    .rollout()
                    .getRequest()
                    .getRequestId()
                    .equals(generation.getRequest().getRequestId()))
        .findAny();
  }

  private void checkWithdrawn(boolean condition, Supplier<String> description) {
    context.environment.checkCondition(
        TransferInvariant.WITHDRAWN_RELEASE_STAYS_WITHDRAWN, condition, description);
  }
}
