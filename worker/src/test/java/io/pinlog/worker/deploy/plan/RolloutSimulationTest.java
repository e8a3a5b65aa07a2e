package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.api.v1.VersionRelease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Interleaves random requests with job outcomes, and checks invariants after every step. */
class RolloutSimulationTest {
  private static final int SEED_COUNT = 200;
  private static final int STEP_COUNT = 200;

  @Test
  void noReleaseServesHistoriesThatItHasNotChecked() {
    int releaseChangeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Simulation simulation = new Simulation(seed);
      try {
        IntStream.range(0, STEP_COUNT).forEach(simulation::runStep);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed, e);
      }
      releaseChangeCount += simulation.releaseChangeCount;
    }
    assertThat(releaseChangeCount).isGreaterThan(SEED_COUNT);
  }

  private static final class Simulation {
    private final Random random;
    private final ApplicationModel model = new ApplicationModel();
    private final List<Deployment> deployments = new ArrayList<>();
    private final Set<VersionRelease> preparedTargets = new HashSet<>();
    private final Set<VersionRelease> verifiedTargets = new HashSet<>();

    /** The releases that added a version, or that a job has verified on all of its histories. */
    private final Set<VersionRelease> completeTargets = new HashSet<>();

    private int releaseChangeCount;

    Simulation(long seed) {
      random = new Random(seed);
      model.startDeploy(ApplicationModel.createRelease("first", Map.of(1, "0"))).completeJobs();
      deployments.add(model.state.getDeployment());
      completeTargets.add(createTarget(model.getStreamType().getVersions(0)));
    }

    void runStep(int stepIndex) {
      try {
        switch (random.nextInt(13)) {
          case 0, 1, 2 ->
              model.startDeploy(
                  createRandomRelease("release-" + stepIndex),
                  DeployOptions.newBuilder()
                      .setTakeover(true)
                      .setRampPercent(random.nextInt(5) == 0 ? 50 : 100));
          case 3 ->
              model.startRollback(
                  random.nextBoolean() ? 0 : 1 + random.nextInt(deployments.size()),
                  random.nextInt(3) == 0);
          case 4 -> model.startFinalization();
          case 5 -> reportMismatch();
          case 6 -> retireUnusedRelease();
          default -> RolloutJobs.findNextJob(model.state).ifPresent(this::completeJob);
        }
      } catch (PinlogException e) {
        assertThat(e.getCode()).isIn(ErrorCode.CONFLICT, ErrorCode.INVALID_ARGUMENT);
      }
      Deployment previous = deployments.getLast();
      Deployment next = model.state.getDeployment();
      if (!next.equals(previous)) {
        assertThat(next.getGeneration())
            .isEqualTo(previous.getGeneration() + 1)
            .isEqualTo(model.generations.size());
        Deployments.listAssignments(previous.getStreamTypes(0))
            .forEach(before -> checkVersion(before, next));
        checkRollbackTarget(next);
        checkClosedHistories(previous, next);
        deployments.add(next);
        preparedTargets.clear();
        verifiedTargets.clear();
      }
    }

    /** Starts a retirement's second step. A release that no version names needs no first one. */
    private void retireUnusedRelease() {
      List<ByteString> releases = model.state.getRollbackReleasesList();
      if (!releases.isEmpty()) {
        ByteString release = releases.get(random.nextInt(releases.size()));
        model.startRetirement(
            release.toStringUtf8(), RetirementStep.RETIREMENT_REMOVE, (_, _) -> Optional.empty());
      }
    }

    private void checkClosedHistories(Deployment previous, Deployment next) {
      completeTargets.addAll(verifiedTargets);
      for (VersionAssignment assignment : Deployments.listAssignments(next.getStreamTypes(0))) {
        int version = assignment.getLogicVersion();
        if (Deployments.findReplayAssignment(previous, ApplicationModel.TYPE, version) == null) {
          completeTargets.add(createTarget(assignment));
        }
        assertThat(completeTargets)
            .as("the release that decides for the closed streams has been verified on them")
            .contains(findDecidingTarget(assignment));
        assertThat(Deployments.getRetainedReleases(model.state))
            .as("no shadow is retired")
            .containsAll(Deployments.listShadows(assignment));
      }
    }

    /** The oldest shadow overrules the query results of every later release. */
    private static VersionRelease findDecidingTarget(VersionAssignment assignment) {
      return createTarget(assignment).toBuilder()
          .setRelease(
              Iterables.getFirst(Deployments.listShadows(assignment), assignment.getRelease()))
          .build();
    }

    private void reportMismatch() {
      boolean rollingBack = model.state.getRollout().getRequest().hasRollback();
      boolean isHandingOffLaterGeneration =
          model.state.getRollout().getPhase() == RolloutPhase.ROLLOUT_HANDING_OFF
              && deployments.size() > model.state.getTakeoverGeneration();
      try {
        model.reportMismatch(deployments.size() - random.nextInt(2));
      } catch (PinlogException e) {
        if (!(rollingBack || isHandingOffLaterGeneration) || !e.isRetryable()) {
          throw e;
        }
      }
      assertThat(model.state.getRollout().getRequest().hasRollback())
          .as("a mismatch never aborts a rollback")
          .isEqualTo(rollingBack);
    }

    private ReleaseManifest.Builder createRandomRelease(String name) {
      Map<Integer, String> fingerprints = new HashMap<>();
      random
          .ints(2, 1, 6)
          .forEach(version -> fingerprints.put(version, String.valueOf(random.nextInt(3))));
      return ApplicationModel.createRelease(name, fingerprints);
    }

    private void completeJob(JobRequest job) {
      if (job.hasHandoff()) {
        assertThat(job.getHandoff().getDeployment()).isEqualTo(deployments.getLast());
      } else if (random.nextInt(6) == 0) {
        model.completeJob(ApplicationModel.MISMATCH);
        return;
      } else {
        assertThat(model.state.getInstalledGeneration()).isEqualTo(deployments.size());
        (job.getReplay().getWriteSnapshots() || job.getReplay().getOpenOnly()
                ? preparedTargets
                : verifiedTargets)
            .addAll(job.getReplay().getTargetsList());
      }
      model.completeJob(ApplicationModel.SUCCESS);
    }

    private void checkVersion(VersionAssignment before, Deployment next) {
      VersionAssignment after =
          Deployments.findReplayAssignment(next, ApplicationModel.TYPE, before.getLogicVersion());
      assertThat(after).as("a deployed version stays replayable").isNotNull();
      boolean reverted =
          after.getRelease().equals(before.getShadowRelease())
              && after.getShadowRelease().isEmpty();
      if (after.equals(before)
          || after.equals(before.toBuilder().clearPreviousRelease().build())
          || reverted) {
        return;
      }
      if (model.generations.getLast().getRequest().hasRollback()) {
        if (!List.of(before.getRelease(), before.getPreviousRelease())
            .contains(after.getRelease())) {
          assertThat(preparedTargets)
              .as("a release without recent snapshots is restored only after preparation")
              .contains(createTarget(after));
        }
        assertThat(
                RolloutJobs.findNextJob(model.state)
                    .orElseThrow()
                    .getHandoff()
                    .getRestoredTargetsList())
            .as("the handoff replays the streams of a restored release")
            .contains(createTarget(after));
        assertThat(after.getShadowRelease())
            .as("a withdrawn release is never the shadow")
            .isEmpty();
        List<ByteString> replayingReleases = new ArrayList<>(before.getWithdrawnReleasesList());
        replayingReleases.add(
            before.getShadowRelease().isEmpty() ? before.getRelease() : before.getShadowRelease());
        replayingReleases.addAll(Deployments.listFormerShadows(after));
        replayingReleases.removeIf(after.getRelease()::equals);
        assertThat(after.getWithdrawnReleasesList())
            .as("every history keeps a release that replays it")
            .hasSameElementsAs(replayingReleases);
        return;
      }
      List<ByteString> checkingReleases = new ArrayList<>(Deployments.listFormerShadows(before));
      if (!before.getShadowRelease().isEmpty()) {
        checkingReleases.add(before.getShadowRelease());
      }
      if (!verifiedTargets.contains(createTarget(before))) {
        if (!before.getShadowRelease().isEmpty()) {
          assertThat(preparedTargets)
              .as("a shadow ends only after the open streams are verified")
              .contains(createTarget(before));
        }
        assertThat(Deployments.listFormerShadows(after))
            .as("a shadow is released only after verification")
            .isEqualTo(checkingReleases);
        assertThat(checkingReleases)
            .as("until then, it replays the histories that no later release has")
            .isSubsetOf(
                Lists.asList(
                    before.getRelease(),
                    after.getWithdrawnReleasesList().toArray(ByteString[]::new)));
      }
      if (!after.getRelease().equals(before.getRelease())) {
        assertThat(preparedTargets)
            .as("a release takes over only after preparation")
            .contains(createTarget(after));
        assertThat(verifiedTargets).as("a takeover waits for no finalization").isEmpty();
        assertThat(after.getShadowRelease()).isEqualTo(before.getRelease());
        assertThat(model.state.getTakeoverGeneration()).isEqualTo(next.getGeneration());
        releaseChangeCount++;
      }
    }

    private void checkRollbackTarget(Deployment next) {
      int generation =
          (int) model.generations.getLast().getRequest().getRollback().getToGeneration();
      if (generation == 0) {
        return;
      }
      Deployment target = deployments.get(generation - 1);
      assertThat(next.getCurrentRelease()).isEqualTo(target.getCurrentRelease());
      for (VersionAssignment expected : target.getStreamTypes(0).getVersionsList()) {
        assertThat(
                Deployments.findReplayAssignment(
                        next, ApplicationModel.TYPE, expected.getLogicVersion())
                    .getRelease())
            .isEqualTo(expected.getRelease());
      }
      for (int slot : List.of(0, Slots.COUNT - 1)) {
        assertThat(createTarget(Deployments.findStartAssignment(next, ApplicationModel.TYPE, slot)))
            .isEqualTo(
                createTarget(Deployments.findStartAssignment(target, ApplicationModel.TYPE, slot)));
      }
    }

    private static VersionRelease createTarget(VersionAssignment assignment) {
      return VersionRelease.newBuilder()
          .setStreamType(ApplicationModel.TYPE)
          .setLogicVersion(assignment.getLogicVersion())
          .setRelease(assignment.getRelease())
          .build();
    }
  }
}
