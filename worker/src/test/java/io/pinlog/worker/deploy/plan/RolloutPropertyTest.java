package io.pinlog.worker.deploy.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Suppliers;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.check.HandlerReleases;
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

/** Compares random sequences of every command with models of P12 and of the suppliers. */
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

  /** Ramps the current release, which a supplier assignment must not treat as a hotfix. */
  private static final int RAMPED_CURRENT_RELEASE_SEED = 9731;

  /** Reverts a takeover whose JAR has ramped a version that its patch serves. */
  private static final int REVERTED_PATCHED_RAMP_SEED = 43_329;

  private static final int COMMAND_COUNT = 16;
  private static final String EFFECT = "pay";

  /** Shares the handler of {@link ApplicationModel#TYPE}. Only some releases have it. */
  private static final String SECOND_TYPE = "refund";

  private enum DeployKind {
    CURRENT,
    RAMP,
    OUTDATED,
    PATCH
  }

  /**
   * A deploy or a patch.
   *
   * @param previousCode the handler of the current release before it
   * @param rampedVersions got the handlers of {@code release}
   * @param assignedVersions were added or taken over
   */
  private record Deploy(
      int generation,
      DeployKind kind,
      ReleaseManifest release,
      ByteString previousCode,
      List<VersionKey> rampedVersions,
      List<VersionKey> assignedVersions) {}

  private record Takeover(VersionKey version, ByteString release) {}

  /** Also undoes the later deploys of the takeover's JAR, and the later ramps of its versions. */
  private record Reversal(Deploy takeover, int generation) {
    boolean undoesDeploy(Deploy deploy, VersionKey key) {
      return deploy.generation() >= takeover.generation()
          && deploy.generation() < generation
          && (deploy.release().equals(takeover.release())
              || (deploy.kind() == DeployKind.RAMP && takeover.assignedVersions().contains(key)));
    }
  }

  /** Omits the deploys that a rollback has undone. */
  private record Generation(
      Deployment deployment, List<Deploy> deploys, List<Reversal> reversals) {}

  @Test
  void commandsKeepWithdrawnReleasesOutAndRunTheLastDeployedHandler() {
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
          simulation.runCommand("r" + index);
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

  @Test
  void commandsKeepFallbackProjectorsAndConvertersAndOmitRevertedPatches() {
    Map<String, Integer> checkCounts = new TreeMap<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      SupplierSimulation simulation = new SupplierSimulation(seed, checkCounts);
      try {
        for (int index = 1; index <= COMMAND_COUNT; index++) {
          simulation.runCommand("r" + index);
        }
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ":\n" + String.join("\n", simulation.trace), e);
      }
    }
    assertThat(checkCounts)
        .containsOnlyKeys("fallback", "converter", "reversal")
        .allSatisfy((_, count) -> assertThat(count).isGreaterThan(SEED_COUNT / 10));
  }

  private static final class Simulation {
    private final Random random;
    private final Map<String, Integer> commitCounts;
    private final ApplicationModel application = new ApplicationModel();
    private final List<String> trace = new ArrayList<>();
    private final List<Generation> generations = new ArrayList<>();
    private final List<Deploy> deploys = new ArrayList<>();
    private final Map<VersionKey, ByteString> addingReleases = new HashMap<>();
    private final Set<Takeover> withdrawnTakeovers = new HashSet<>();
    private final Set<Reversal> reversals = new HashSet<>();
    private final Set<VersionKey> retiredVersions = new HashSet<>();

    Simulation(int seed, Map<String, Integer> commitCounts) {
      random = new Random(seed);
      this.commitCounts = commitCounts;
      application.featureLevel = FeatureLevels.THIRD_LEVEL;
      deployRelease(createRelease("r0", 1, ByteString.copyFromUtf8("r0")), 100);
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
            .containsAnyOf("cannot be retired", "needs a retired release", "no earlier deploy");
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
      Deployment before = application.state.getDeployment();
      application
          .startDeploy(
              release.toBuilder(),
              DeployOptions.newBuilder().setTakeover(true).setRampPercent(percent))
          .completeJobs();
      Deployment after = application.state.getDeployment();
      boolean isCurrent = after.getCurrentRelease().equals(release.getRelease());
      recordDeploy(
          percent < 100 ? DeployKind.RAMP : isCurrent ? DeployKind.CURRENT : DeployKind.OUTDATED,
          release,
          before,
          listVersions(release).stream()
              .filter(key -> percent < 100 && isRamped(key, percent, before, after))
              .toList());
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

    /** Returns false if the deploy only pauses the version, or the current release has its type. */
    private boolean isRamped(VersionKey key, int percent, Deployment before, Deployment after) {
      if (key.streamType().equals(SECOND_TYPE)
          && listVersions(application.getManifest(after.getCurrentRelease())).contains(key)) {
        return false;
      }
      StreamTypeDeployment type = Deployments.findStreamType(before, key.streamType());
      return percent > 0
          || type == null
          || key.logicVersion() != Math.max(type.getStartVersion(), type.getRampVersion())
          || !findRelease(before, key).equals(findRelease(after, key));
    }

    private void patchRelease(ReleaseManifest original, String name) {
      Deployment before = application.state.getDeployment();
      application.startPatch(original.getRelease(), name).completeJobs();
      recordDeploy(
          DeployKind.PATCH,
          application.getManifest(ByteString.copyFromUtf8(name)),
          before,
          List.of());
      completeCommand("patch", original.getRelease().toStringUtf8() + " to " + name);
    }

    private void recordDeploy(
        DeployKind kind,
        ReleaseManifest release,
        Deployment before,
        List<VersionKey> rampedVersions) {
      Deployment after = application.state.getDeployment();
      if (!after.equals(before)) {
        List<VersionKey> assignedVersions =
            listVersions(release).stream()
                .filter(key -> !findRelease(before, key).equals(findRelease(after, key)))
                .toList();
        deploys.add(
            new Deploy(
                generations.size() + 1,
                kind,
                release,
                getCurrentCode(before),
                rampedVersions,
                assignedVersions));
      }
    }

    private void revertTakeover() {
      for (Deploy deploy : deploys) {
        if (deploy.generation() == application.state.getTakeoverGeneration()) {
          reversals.add(new Reversal(deploy, generations.size() + 1));
        }
      }
      application.reportMismatch(generations.size());
      completeCommand("mismatch", "");
    }

    private void rollBack(int toGeneration) {
      int targetGeneration =
          toGeneration != 0 ? toGeneration : (int) application.state.getParentGeneration();
      boolean park = random.nextInt(4) == 0;
      application.startRollback(toGeneration, park).completeJobs();
      Generation target = generations.get(targetGeneration - 1);
      if (application.generations.size() > generations.size()) {
        deploys.clear();
        deploys.addAll(target.deploys());
        if (toGeneration != 0) {
          reversals.clear();
        } else {
          // Only --to brings a reverted takeover back.
          generations.stream()
              .flatMap(generation -> generation.reversals().stream())
              .filter(reversal -> reversal.generation() > targetGeneration)
              .forEach(reversals::add);
        }
        reversals.addAll(target.reversals());
      }
      for (Generation undone : generations.subList(targetGeneration, generations.size())) {
        withdrawnTakeovers.addAll(listTakeovers(undone.deployment()));
      }
      withdrawnTakeovers.removeAll(listTakeovers(target.deployment()));
      // A version that the target lacks has no release to return to once its first one is retired.
      Set<ByteString> retainedReleases = Deployments.getRetainedReleases(application.state);
      withdrawnTakeovers.removeIf(
          takeover ->
              findRelease(target.deployment(), takeover.version()).isEmpty()
                  && !retainedReleases.contains(addingReleases.get(takeover.version())));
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
        generations.add(new Generation(deployment, List.copyOf(deploys), List.copyOf(reversals)));
        commitCounts.merge(command, 1, Integer::sum);
        trace.add(
            "%d: %s %s -> %s"
                .formatted(generations.size(), command, arguments, application.formatDeployment()));
      }
      application.startSupplierAssignment().completeJobs();
      assertThat(application.state.getDeployment())
          .as("the deployment after a supplier assignment")
          .isEqualTo(deployment);
      DeploymentEditor versions = new DeploymentEditor(deployment);
      addingReleases.keySet().stream()
          .filter(key -> !versions.containsVersion(key))
          .forEach(retiredVersions::add);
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
        if (retiredVersions.contains(key)) {
          // The model does not tell a retired version from a later one with its number.
          continue;
        }
        ByteString handlerRelease =
            HandlerReleases.listReleases(
                    deployment, key.streamType(), assignment, EFFECT, application::getManifest)
                .findFirst()
                .orElseThrow();
        assertThat(getHandlerCode(application.getManifest(handlerRelease)).toStringUtf8())
            .as("the handler of %s", key)
            .isEqualTo(computeExpectedHandler(key).toStringUtf8());
      }
    }

    /**
     * The last deploy of a handler wins. A ramping JAR deploys its handlers to the versions that it
     * ramps. A JAR that becomes current deploys them to its own and all lower versions, and those
     * that it changes to every version, except one that ramps above 0% with its own change.
     */
    private ByteString computeExpectedHandler(VersionKey key) {
      ByteString currentCode = null;
      ByteString rampedCode = null;
      ByteString comparedCode = null;
      for (Deploy deploy : deploys) {
        ByteString code = getHandlerCode(deploy.release());
        if (deploy.kind() == DeployKind.CURRENT && comparedCode == null) {
          comparedCode = deploy.previousCode();
        }
        if (reversals.stream().anyMatch(reversal -> reversal.undoesDeploy(deploy, key))) {
          continue;
        }
        if (deploy.kind() == DeployKind.CURRENT) {
          boolean coversVersion =
              listVersions(deploy.release()).stream()
                  .filter(own -> own.streamType().equals(key.streamType()))
                  .anyMatch(own -> own.logicVersion() >= key.logicVersion());
          boolean keepsOwnChange =
              rampedCode != null
                  && !rampedCode.equals(comparedCode)
                  && Suppliers.rampsAboveZero(
                      generations.get(deploy.generation() - 2).deployment(),
                      key.streamType(),
                      key.logicVersion());
          if (coversVersion || (!code.equals(comparedCode) && !keepsOwnChange)) {
            rampedCode = null;
          }
          currentCode = code;
          comparedCode = null;
        } else if (deploy.rampedVersions().contains(key)) {
          rampedCode = code;
          comparedCode = null;
        } else if (deploy.kind() == DeployKind.OUTDATED
            && deploy.assignedVersions().contains(key)) {
          rampedCode = null;
        }
      }
      return rampedCode != null ? rampedCode : requireNonNull(currentCode);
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

  private static List<VersionKey> listVersions(ReleaseManifest release) {
    return release.getLogicList().stream()
        .map(logic -> new VersionKey(logic.getStreamType(), logic.getLogicVersion()))
        .toList();
  }

  private static ByteString findRelease(Deployment deployment, VersionKey key) {
    VersionAssignment assignment =
        Deployments.findReplayAssignment(deployment, key.streamType(), key.logicVersion());
    return assignment == null ? ByteString.EMPTY : assignment.getRelease();
  }
}
