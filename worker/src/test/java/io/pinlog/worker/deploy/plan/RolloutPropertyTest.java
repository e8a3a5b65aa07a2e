package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.worker.deploy.plan.DeploymentEditor.VersionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares random sequences of every command with a model of P12. */
class RolloutPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("pinlog.rolloutSeeds", 1000);

  /** Rolls back to a generation that had parked a version whose number was later reused. */
  private static final int REUSED_VERSION_SEED = 2164;

  /** Reverts a takeover after a JAR has ramped a version that its patch serves. */
  private static final int PATCHED_RAMP_SEED = 3677;

  /** Reverts a takeover after a ramp, and after a deploy that repeats the takeover's handler. */
  private static final int REPEATED_HANDLER_SEED = 17_689;

  /** Tries to retire the release that a reversal restores after a rollback. */
  private static final int RETIRED_PREDECESSOR_SEED = 19_478;

  /** Rolls back the takeover of a parked version whose earlier release is retired. */
  private static final int RETIRED_PARKED_RELEASE_SEED = 33_238;

  /** Ramps the current release, which a repeated upgrade must not change. */
  private static final int RAMPED_CURRENT_RELEASE_SEED = 9731;

  /** Reverts a takeover whose JAR has ramped a version that its patch serves. */
  private static final int REVERTED_PATCHED_RAMP_SEED = 43_329;

  private static final int COMMAND_COUNT = 16;
  private static final String EFFECT = "pay";

  /** Shares the handler of {@link ApplicationModel#TYPE}. Only some releases have it. */
  private static final String SECOND_TYPE = "refund";

  private record Takeover(VersionKey version, ByteString release) {}

  @Test
  void commandsKeepWithdrawnReleasesOutAndGiveEveryVersionAHandler() {
    Map<String, Integer> commitCounts = new TreeMap<>();
    for (int seed :
        IntStream.concat(
                IntStream.of(
                    REUSED_VERSION_SEED,
                    PATCHED_RAMP_SEED,
                    REPEATED_HANDLER_SEED,
                    RETIRED_PREDECESSOR_SEED,
                    RETIRED_PARKED_RELEASE_SEED,
                    RAMPED_CURRENT_RELEASE_SEED,
                    REVERTED_PATCHED_RAMP_SEED),
                IntStream.range(0, SEED_COUNT))
            .toArray()) {
      Simulation simulation = new Simulation(seed, commitCounts);
      try {
        for (int index = 1; index <= COMMAND_COUNT; index++) {
          simulation.runCommand("r%02d".formatted(index));
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ":\n" + String.join("\n", simulation.trace), e);
      }
    }
    assertThat(commitCounts)
        .containsOnlyKeys(
            "deploy", "ramp", "rollback", "to", "park", "finalize", "mismatch", "retire", "patch")
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SEED_COUNT / 10));
  }

  private static final class Simulation {
    private final Random random;
    private final Map<String, Integer> commitCounts;
    private final ApplicationModel application = new ApplicationModel();
    private final List<String> trace = new ArrayList<>();
    private final List<Deployment> generations = new ArrayList<>();
    private final Map<VersionKey, ByteString> addingReleases = new HashMap<>();
    private final Set<Takeover> withdrawnTakeovers = new HashSet<>();

    Simulation(int seed, Map<String, Integer> commitCounts) {
      random = new Random(seed);
      this.commitCounts = commitCounts;
      deployRelease(createRelease("r00", 1, ByteString.copyFromUtf8("r0")), 100);
    }

    void runCommand(String releaseName) {
      try {
        switch (random.nextInt(14)) {
          case 0, 1, 2, 3, 4 -> deployRandomly(createRandomRelease(releaseName));
          case 5, 6 -> deployRandomly(selectRetainedRelease());
          case 7, 8 -> rollBack(random.nextBoolean() ? 0 : 1 + random.nextInt(generations.size()));
          case 9, 10 -> revertTakeover();
          case 11 -> patchRelease(selectRetainedRelease(), releaseName);
          case 12 -> {
            String name = selectRetainedRelease().getRelease().toStringUtf8();
            application.retireRelease(name, (_, _) -> Optional.empty());
            completeCommand("retire", name);
          }
          default -> {
            application.startFinalization();
            completeCommand("finalize", "");
          }
        }
      } catch (PinlogException e) {
        assertThat(e.getMessage())
            .containsAnyOf("cannot be retired", "a retired release", "no earlier deploy");
      }
    }

    private ReleaseManifest selectRetainedRelease() {
      List<ByteString> releases =
          new ArrayList<>(Deployments.getRetainedReleases(application.state));
      releases.sort(ByteString.unsignedLexicographicalComparator());
      return application.getManifest(releases.get(random.nextInt(releases.size())));
    }

    private void deployRandomly(ReleaseManifest release) {
      int startVersion = application.getStreamType().getStartVersion();
      boolean canRamp = startVersion != 0 && release.getLogic(0).getLogicVersion() > startVersion;
      deployRelease(release, canRamp ? List.of(0, 10, 50, 100).get(random.nextInt(4)) : 100);
    }

    private void deployRelease(ReleaseManifest release, int percent) {
      application
          .startDeploy(
              release.toBuilder(),
              DeployOptions.newBuilder()
                  .setTakeover(true)
                  .setRampPercent(percent)
                  .addBinds("all=" + Hashes.formatHex(release.getRelease())))
          .completeJobs();
      completeCommand(
          percent < 100 ? "ramp" : "deploy",
          "%s (version %d, %d types, handler %s) %d%%"
              .formatted(
                  release.getRelease().toStringUtf8(),
                  release.getLogic(0).getLogicVersion(),
                  release.getLogicCount(),
                  getHandlerCode(release).toStringUtf8(),
                  percent));
    }

    private void patchRelease(ReleaseManifest original, String name) {
      application.startPatch(original.getRelease(), name).completeJobs();
      completeCommand("patch", original.getRelease().toStringUtf8() + " to " + name);
    }

    private void revertTakeover() {
      application.reportMismatch(generations.size());
      completeCommand("mismatch", "");
    }

    private void rollBack(int toGeneration) {
      int targetGeneration =
          toGeneration != 0 ? toGeneration : (int) application.state.getParentGeneration();
      boolean park = random.nextInt(4) == 0;
      Deployment before = application.state.getDeployment();
      Set<VersionKey> laterVersions =
          targetGeneration == 0
              ? Set.of()
              : RollbackPlanner.listLaterVersions(
                  application.state, targetGeneration, application.generations);
      application.startRollback(toGeneration, park).completeJobs();
      Deployment target = generations.get(targetGeneration - 1);
      for (Deployment undone : generations.subList(targetGeneration, generations.size())) {
        withdrawnTakeovers.addAll(listTakeovers(undone));
      }
      withdrawnTakeovers.removeAll(listTakeovers(target));
      // A version that the target lacks stays on its release.
      withdrawnTakeovers.removeIf(
          takeover ->
              laterVersions.contains(takeover.version())
                  && findRelease(before, takeover.version()).equals(takeover.release()));
      completeCommand(
          park ? "park" : toGeneration != 0 ? "to" : "rollback",
          "--to %d (target %d)".formatted(toGeneration, targetGeneration));
    }

    private Set<Takeover> listTakeovers(Deployment deployment) {
      Set<Takeover> takeovers = new HashSet<>();
      DeploymentEditor versions = new DeploymentEditor(deployment);
      for (VersionKey key : versions.listVersions()) {
        VersionAssignment assignment = versions.getAssignment(key);
        for (ByteString release : List.of(assignment.getRelease(), assignment.getShadowRelease())) {
          if (!release.isEmpty() && !release.equals(addingReleases.get(key))) {
            takeovers.add(new Takeover(key, release));
          }
        }
      }
      return takeovers;
    }

    private void completeCommand(String command, String arguments) {
      application.completeJobs();
      Deployment deployment = application.state.getDeployment();
      while (generations.size() < deployment.getGeneration()) {
        ByteString deployedRelease =
            application.generations.get(generations.size()).getRequest().getDeploy().getRelease();
        withdrawnTakeovers.removeIf(takeover -> takeover.release().equals(deployedRelease));
        generations.add(deployment);
        commitCounts.merge(command, 1, Integer::sum);
        trace.add(
            "%d: %s %s -> %s"
                .formatted(generations.size(), command, arguments, application.formatDeployment()));
      }
      application.startUpgrade().completeJobs();
      assertThat(application.state.getDeployment())
          .as("the deployment after a repeated upgrade")
          .isEqualTo(deployment);
      DeploymentEditor versions = new DeploymentEditor(deployment);
      addingReleases.keySet().retainAll(versions.listVersions());
      for (VersionKey key : versions.listVersions()) {
        VersionAssignment assignment = versions.getAssignment(key);
        addingReleases.putIfAbsent(key, assignment.getRelease());
        if (versions.isSuspended(key)) {
          continue;
        }
        assertThat(withdrawnTakeovers)
            .doesNotContain(
                new Takeover(key, assignment.getRelease()),
                new Takeover(key, assignment.getShadowRelease()));
        assertThat(
                new Bindings(deployment, application::getManifest)
                    .findHandler(key.streamType(), assignment, EFFECT, new SchemaKey("Pay", 1)))
            .as("the handler of %s", key)
            .hasValueSatisfying(
                release ->
                    assertThat(Deployments.getRetainedReleases(application.state))
                        .contains(release));
      }
    }

    private ByteString getCurrentCode(Deployment deployment) {
      ByteString release = deployment.getCurrentRelease();
      return release.isEmpty() ? release : getHandlerCode(application.getManifest(release));
    }

    private ReleaseManifest createRandomRelease(String name) {
      return createRelease(
          name,
          Math.max(1, application.getStreamType().getStartVersion() + random.nextInt(-1, 3)),
          random.nextInt(3) == 0
              ? getCurrentCode(application.state.getDeployment())
              : ByteString.copyFromUtf8(name));
    }

    private ReleaseManifest createRelease(String name, int logicVersion, ByteString handlerCode) {
      EventSchema request = EventSchema.newBuilder().setType("Pay").setSchemaVersion(1).build();
      ReleaseManifest.Builder release =
          ApplicationModel.createRelease(name, Map.of(logicVersion, "logic" + random.nextInt(2)));
      release
          .getLogicBuilder(0)
          .addOutputsBuilder()
          .setKind(DecisionKind.SCHEDULE_EFFECT)
          .setTarget(EFFECT)
          .setSchema(request);
      if (random.nextInt(3) == 0) {
        release.addLogic(
            release.getLogic(0).toBuilder().setStreamType(SECOND_TYPE).setLogicVersion(1));
      }
      release
          .addEffectsBuilder()
          .setName(EFFECT)
          .setStreamType(ApplicationModel.TYPE)
          .addRequests(request)
          .setFingerprint(handlerCode);
      return release.build();
    }
  }

  private static ByteString getHandlerCode(ReleaseManifest release) {
    return release.getEffects(0).getFingerprint();
  }

  private static ByteString findRelease(Deployment deployment, VersionKey key) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(deployment, key.streamType(), key.logicVersion());
    return assignment == null ? ByteString.EMPTY : assignment.getRelease();
  }
}
