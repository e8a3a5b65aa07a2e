package io.pinlog.worker.deploy.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EventSchema;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.SupplierKind;
import io.pinlog.engine.check.HandlerReleases;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks which release runs each logic version's effect after a sequence of rollouts. */
@ParameterizedClass
@ValueSource(ints = {FeatureLevels.SECOND_LEVEL, FeatureLevels.THIRD_LEVEL})
class HandlerPlanningTest {
  private static final String EFFECT = "pay";

  private final ApplicationModel model = new ApplicationModel();

  /** Its handler cannot read the requests of versions 1 and 2. */
  private final ReleaseManifest.Builder successor = createRelease("successor", 3, "logic", 2);

  HandlerPlanningTest(int featureLevel) {
    model.featureLevel = featureLevel;
  }

  @BeforeEach
  void deployFirstRelease() {
    deployRelease(createRelease("first", 1, "logic", 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rampedVersionKeepsItsHandlerAndOlderVersionsDoNotGetIt(boolean rampsSuccessor) {
    deployRelease(createRelease("fix", 1, "logic", 1));
    rampRelease(createRelease("ramped", 2, "logic", 1), 10);
    if (rampsSuccessor) {
      rampRelease(successor, 10);
      rampRelease(successor, 20);
      assertHandlers("fix", "ramped", "successor");
    }

    deployRelease(successor);
    assertHandlers("fix", "ramped", "successor");
    deployRelease(createRelease("fourth", 4, "logic", 2));
    assertHandlers("fix", "ramped", "fourth");
    deployRelease(createRelease("compatible", 5, "logic", 1));
    deployRelease(createRelease("sixth", 6, "logic", 2));
    assertHandlers("compatible", "compatible", "sixth");
    model.startRollback(0, false).completeJobs();
    model.startRollback(0, false).completeJobs();
    assertHandlers("fix", "ramped", "fourth");
  }

  @Test
  void rolledBackVersionDoesNotGetItsOwnHandlerBack() {
    rampRelease(createRelease("ramped", 2, "logic", 1), 10);
    model.startRollback(0, false).completeJobs();

    deployRelease(successor);

    assertHandlers("first", "first", "successor");
  }

  @Test
  void takeoverOfAnOldVersionReplacesOnlyThatVersionsSupplier() {
    deployRelease(createRelease("second", 2, "logic", 1));
    deployRelease(successor);

    model.startTakeover(createRelease("fix", 1, "refactored", 1)).completeJobs();
    assertHandlers("fix", "second", "successor");
    model.startFinalization().completeJobs();
    assertHandlers("fix", "second", "successor");
    model.startRollback(0, false).completeJobs();
    assertHandlers("second", "second", "successor");
  }

  /** Release 0.2.0 runs every supplier of kind {@code SUPPLIER_HANDLER} for all versions. */
  @Test
  void previousBuildSeesNoHandlerThatIsLimitedToOneVersion() {
    deployRelease(createRelease("second", 2, "logic", 1));
    deployRelease(successor);
    model.startTakeover(createRelease("fix", 1, "refactored", 1)).completeJobs();
    rampRelease(createRelease("paused", 4, "logic", 1), 0);

    assertHandlers("fix", "second", "successor", "paused");
    assertThat(model.state.getDeployment().getSuppliersList())
        .filteredOn(supplier -> supplier.getKind() == SupplierKind.SUPPLIER_HANDLER)
        .map(supplier -> supplier.getRelease().toStringUtf8())
        .containsExactly("second");
  }

  @Test
  void retirementOfARampedVersionRemovesItsSupplier() {
    rampRelease(createRelease("ramped", 2, "logic", 1), 10);
    deployRelease(successor);

    model.retireRelease("ramped", (_, _) -> Optional.empty());

    assertThat(Deployments.getRetainedReleases(model.state))
        .doesNotContain(ByteString.copyFromUtf8("ramped"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertedReleaseDoesNotStayASupplier(boolean isOutdated) {
    deployRelease(createRelease("fix", 1, "logic", 1));
    if (isOutdated) {
      deployRelease(successor);
    }
    model.startTakeover(createRelease("faulty", 1, "divergent", 1)).completeJobs();
    deployRelease(successor);
    deployRelease(createRelease("fourth", 4, "logic", 2));
    assertThat(findHandler(1)).isEqualTo("faulty");

    model.reportMismatch(model.generations.size()).completeJobs();
    assertThat(findHandler(1)).isEqualTo("fix");
    for (int rollbackCount = 0; rollbackCount < 3; rollbackCount++) {
      model.startRollback(0, false).completeJobs();
      assertThat(findHandler(1)).isEqualTo("fix");
    }
    model.startRollback(0, false).completeJobs();
    assertThat(findHandler(1)).isEqualTo("first");
  }

  @Test
  void reversalReturnsToTheOwnReleaseOfAGenerationWithoutSuppliers() {
    model.featureLevel = FeatureLevels.FIRST_LEVEL;
    deployRelease(successor);
    model.featureLevel = FeatureLevels.SECOND_LEVEL;
    model.startTakeover(createRelease("faulty", 1, "divergent", 1)).completeJobs();

    model.reportMismatch(3).completeJobs();

    assertThat(findHandler(1)).isEqualTo("first");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.FIRST_LEVEL, FeatureLevels.SECOND_LEVEL})
  void handlerFixReachesARampingVersionWithUnchangedLogic(int featureLevel) {
    model.featureLevel = featureLevel;
    ReleaseManifest.Builder faulty = createRelease("faulty", 2, "logic", 1);
    rampRelease(faulty, 10);
    rampRelease(faulty.clone().setRelease(ByteString.copyFromUtf8("rebuilt")), 20);
    assertHandlers("first", "faulty");

    rampRelease(createRelease("fix", 2, "logic", 1), 50);
    assertHandlers("first", "fix");

    model.startRollback(0, false).completeJobs();
    assertHandlers("first", "faulty");
  }

  @Test
  void hotfixReachesTheVersionOfAPausedRamp() {
    ReleaseManifest.Builder ramped = createRelease("ramped", 2, "logic", 1);
    rampRelease(ramped, 50);
    rampRelease(ramped, 0);

    deployRelease(createRelease("hotfix", 1, "logic", 1));

    assertHandlers("hotfix", "hotfix");
  }

  @Test
  void pausedRampKeepsItsHandler() {
    ReleaseManifest.Builder ramped = createRelease("ramped", 2, "logic", 1);
    rampRelease(ramped, 50);

    rampRelease(ramped, 0);
    assertHandlers("first", "ramped");

    deployRelease(
        createRelease("first", 1, "logic", 1).setRelease(ByteString.copyFromUtf8("rebuilt")));
    assertHandlers("rebuilt", "ramped");
  }

  @Test
  void fingerprintOfAnEarlierBuildIsNoChangeOfAHandler() {
    ReleaseManifest.Builder first = createRelease("first", 1, "logic", 1);
    first.getEffectsBuilder(0).setFingerprint(ByteString.copyFromUtf8("this build"));
    model.analyzedManifests.put(first.getRelease(), first.build());
    rampRelease(createRelease("ramped", 2, "logic", 1), 50);

    deployRelease(first.setRelease(ByteString.copyFromUtf8("rebuilt")));

    assertHandlers("rebuilt", "ramped");
  }

  @ParameterizedTest
  @ValueSource(strings = {"first", "ramped"})
  void libraryUpdateReplacesOnlyARampedHandlerWithTheSameClasses(String rampedCode) {
    rampRelease(
        createRelease(rampedCode, 2, "logic", 1).setRelease(ByteString.copyFromUtf8("ramped")), 0);
    ByteString update = ByteString.copyFromUtf8("update");

    deployRelease(
        createRelease("first", 1, "logic", 1).setRelease(update).setLibraryFingerprint(update));

    assertHandlers("update", rampedCode.equals("first") ? "update" : "ramped");
  }

  @Test
  void rampingVersionKeepsAHandlerWhoseLibraryItChanged() {
    ByteString ramped = ByteString.copyFromUtf8("ramped");
    rampRelease(
        createRelease("first", 2, "logic", 1).setRelease(ramped).setLibraryFingerprint(ramped), 50);

    deployRelease(createRelease("hotfix", 1, "logic", 1));

    assertHandlers("hotfix", "ramped");
  }

  @Test
  void upgradeKeepsTheHotfixOfAPausedRamp() {
    int featureLevel = model.featureLevel;
    // Like release 0.2.0, this level plans no supplier for a paused ramp.
    model.featureLevel = FeatureLevels.FIRST_LEVEL;
    ReleaseManifest.Builder ramped = createRelease("ramped", 2, "logic", 1);
    rampRelease(ramped, 0);
    deployRelease(createRelease("hotfix", 1, "logic", 1));

    model.featureLevel = featureLevel;
    model.startSupplierAssignment().completeJobs();
    rampRelease(ramped, 0);

    assertHandlers("hotfix", "hotfix");
    assertThat(model.generations).hasSize(3);
  }

  @Test
  void rampingVersionKeepsAHandlerThatItChanged() {
    rampRelease(createRelease("ramped", 2, "logic", 1), 50);

    deployRelease(createRelease("hotfix", 1, "logic", 1));

    assertHandlers("hotfix", "ramped");
    assertThat(model.finishedRollouts.getLast().getNotesList())
        .anyMatch(note -> note.startsWith("claim version 2 keeps the handler of effect pay"));
  }

  @Test
  void hotfixReachesARampingVersionFromTheThirdLevel() {
    boolean isThirdLevel = model.featureLevel == FeatureLevels.THIRD_LEVEL;
    ReleaseManifest.Builder ramped =
        createRelease("first", 2, "logic", 1).setRelease(ByteString.copyFromUtf8("ramped"));
    rampRelease(ramped, 50);

    deployRelease(createRelease("hotfix", 1, "logic", 1));
    assertHandlers("hotfix", isThirdLevel ? "hotfix" : "ramped");
    assertThat(model.state.getDeployment().hasPreferredHandlers()).isEqualTo(isThirdLevel);
    assertThat(model.finishedRollouts.getLast().getNotesList())
        .filteredOn(note -> note.startsWith("claim version 2 no longer prefers"))
        .hasSize(isThirdLevel ? 1 : 0);

    rampRelease(ramped, 0);
    assertHandlers("hotfix", isThirdLevel ? "hotfix" : "ramped");
    rampRelease(ramped, 10);
    assertHandlers("hotfix", "ramped");
  }

  @ParameterizedTest
  @CsvSource({"first, false, rebuilt", "first, true, ramped", "changed, false, ramped"})
  void upgradeAppliesAnEarlierHotfixUnlessTheRampHasChangedOrRedeployedItsHandler(
      String rampedCode, boolean rampsAgain, String expectedRelease) {
    ReleaseManifest.Builder ramped =
        createRelease(rampedCode, 2, "logic", 1).setRelease(ByteString.copyFromUtf8("ramped"));
    rampRelease(ramped, 50);
    ReleaseManifest.Builder hotfix = createRelease("hotfix", 1, "logic", 1);
    deployRelease(hotfix);
    if (rampsAgain) {
      rampRelease(ramped, 60);
    }
    deployRelease(hotfix.setRelease(ByteString.copyFromUtf8("rebuilt")));

    model.featureLevel = FeatureLevels.THIRD_LEVEL;
    model.startSupplierAssignment().completeJobs();
    assertHandlers("rebuilt", expectedRelease);
    int generationCount = model.generations.size();
    model.startSupplierAssignment().completeJobs();
    assertThat(model.generations).hasSize(generationCount);

    model.startRollback(2, false).completeJobs();
    model.startSupplierAssignment().completeJobs();
    assertHandlers("first", "ramped");
  }

  @Test
  void fixOfASharedHandlerReachesAStreamTypeThatARampHasAdded() {
    ApplicationModel application = new ApplicationModel();
    application.featureLevel = model.featureLevel;
    DeployOptions.Builder ramp = DeployOptions.newBuilder().setRampPercent(10);
    application.startDeploy(createShipmentRelease("shipment")).completeJobs();

    for (String name : List.of("faulty", "fix")) {
      ReleaseManifest.Builder release = createTwoTypeRelease(name);
      release.getEffectsBuilder(0).setStreamType("shipment");
      application.startDeploy(release, ramp).completeJobs();
      application.featureLevel = FeatureLevels.THIRD_LEVEL;
    }

    assertThat(findHandler(application, 1)).isEqualTo("fix");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handlerFixReachesAStreamTypeThatARampHasAdded(boolean rollsBack) {
    ApplicationModel application = new ApplicationModel();
    application.featureLevel = model.featureLevel;
    DeployOptions.Builder ramp = DeployOptions.newBuilder().setRampPercent(10);
    application.startDeploy(createShipmentRelease("shipment")).completeJobs();
    application.startDeploy(createTwoTypeRelease("faulty"), ramp).completeJobs();
    if (rollsBack) {
      application.startRollback(0, false).completeJobs();
    }
    assertThat(findHandler(application, 1)).isEqualTo("faulty");

    application.startDeploy(createTwoTypeRelease("fix"), ramp).completeJobs();
    assertThat(findHandler(application, 1)).isEqualTo("fix");

    application.startRollback(0, false).completeJobs();
    assertThat(findHandler(application, 1)).isEqualTo("faulty");
  }

  @Test
  void rampOfAnotherTypeDoesNotReplaceTheHandlerOfTheCurrentRelease() {
    deployRelease(createShipmentRelease("shipment"));
    deployRelease(createRelease("current", 1, "logic", 1));

    rampRelease(createTwoTypeRelease("ramped"), 10);

    assertHandlers("current");
    assertThat(model.getStreamType().getVersions(0).getRelease().toStringUtf8()).isEqualTo("first");
  }

  @Test
  void handlerOfAnotherTypeDoesNotReplaceTheSupplierOfAVersionWithoutHandler() {
    deployRelease(createRelease("fix", 1, "logic", 1));
    deployRelease(createRelease("second", 2, "logic", 1).clearEffects());

    deployRelease(createShipmentRelease("shipment"));
    assertHandlers("fix", "fix");

    // Release 0.2.0 planned no supplier for a name that the current release had.
    model.state =
        model.state.toBuilder()
            .setDeployment(model.state.getDeployment().toBuilder().clearSuppliers())
            .build();
    assertHandlers("first", "first");
    deployRelease(createShipmentRelease("later shipment"));
    assertHandlers("first", "first");
  }

  @Test
  void typesShareAHandlerThatOnlyOneOfThemDeclares() {
    ApplicationModel shared = new ApplicationModel();
    shared.startDeploy(createShipmentRelease("shipment")).completeJobs();
    shared.startDeploy(createRelease("claim", 1, "logic", 1).clearEffects()).completeJobs();
    assertThat(findHandler(shared, 1)).isEqualTo("shipment");

    shared.startDeploy(createShipmentRelease("fix")).completeJobs();
    assertThat(findHandler(shared, 1)).isEqualTo("fix");
  }

  @Test
  void randomRolloutsNeverRunARevertedHandlerOrReturnToAnOlderOne() {
    int reversalCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      try {
        reversalCount += runRandomRollouts(new Random(seed));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed, e);
      }
    }
    assertThat(reversalCount).isGreaterThan(100);
  }

  /** Release names ascend with time. Returns the number of reversals. */
  private int runRandomRollouts(Random random) {
    ApplicationModel application = new ApplicationModel();
    application.featureLevel = model.featureLevel;
    application.startDeploy(createRelease("100", 1, "logic", 1)).completeJobs();
    Set<String> revertedReleases = new HashSet<>();
    for (int step = 101; step < 125; step++) {
      StreamTypeDeployment before = application.getStreamType();
      Map<Integer, String> earlierHandlers = new HashMap<>();
      int operation = random.nextInt(6);
      if (operation == 0 && application.state.getParentGeneration() > 0) {
        application.startRollback(0, false).completeJobs();
      } else if (operation == 1) {
        before.getVersionsList().stream()
            .filter(assignment -> !assignment.getShadowRelease().isEmpty())
            .forEach(assignment -> revertedReleases.add(assignment.getRelease().toStringUtf8()));
        application.reportMismatch(application.generations.size()).completeJobs();
      } else {
        int version = 1 + random.nextInt(before.getVersionsCount() + 1);
        boolean ramps = version > before.getStartVersion() && random.nextBoolean();
        for (int other = 1; other <= before.getVersionsCount(); other++) {
          earlierHandlers.put(other, findHandler(application, other));
        }
        application
            .startDeploy(
                createRelease(
                    String.valueOf(step), version, "logic" + random.nextInt(2), 1 + version / 3),
                DeployOptions.newBuilder().setTakeover(true).setRampPercent(ramps ? 10 : 100))
            .completeJobs();
      }
      earlierHandlers.forEach(
          (version, earlier) ->
              assertThat(findHandler(application, version))
                  .as("version %d after %s", version, application.formatDeployment())
                  .isGreaterThanOrEqualTo(earlier));
      for (int version = 1; version <= application.getStreamType().getVersionsCount(); version++) {
        assertThat(revertedReleases)
            .as(application.formatDeployment())
            .doesNotContain(findHandler(application, version));
      }
    }
    return revertedReleases.size();
  }

  private void deployRelease(ReleaseManifest.Builder release) {
    model.startDeploy(release).completeJobs();
  }

  private void rampRelease(ReleaseManifest.Builder release, int percent) {
    model.startDeploy(release, DeployOptions.newBuilder().setRampPercent(percent)).completeJobs();
  }

  /** {@code expectedReleases} starts with logic version 1. */
  private void assertHandlers(String... expectedReleases) {
    for (int version = 1; version <= expectedReleases.length; version++) {
      assertThat(findHandler(version))
          .as("version %d", version)
          .isEqualTo(expectedReleases[version - 1]);
    }
  }

  private String findHandler(int logicVersion) {
    return findHandler(model, logicVersion);
  }

  private static String findHandler(ApplicationModel application, int logicVersion) {
    Deployment deployment = application.state.getDeployment();
    var assignment =
        Objects.requireNonNull(
            Deployments.findAssignment(deployment, ApplicationModel.TYPE, logicVersion));
    EventSchema request =
        application.getManifest(assignment.getRelease()).getLogic(0).getOutputs(0).getSchema();
    return HandlerReleases.listReleases(
            deployment, ApplicationModel.TYPE, assignment, EFFECT, application::getManifest)
        .filter(id -> application.getManifest(id).getEffects(0).getRequestsList().contains(request))
        .findFirst()
        .orElseThrow()
        .toStringUtf8();
  }

  /** Defines version 1 of the model's type with its handler, and version 2 of {@code shipment}. */
  private static ReleaseManifest.Builder createTwoTypeRelease(String name) {
    ReleaseManifest.Builder release = createRelease(name, 1, "logic", 1);
    return release.addLogic(
        release.getLogic(0).toBuilder()
            .setStreamType("shipment")
            .setLogicVersion(2)
            .clearOutputs());
  }

  private static ReleaseManifest.Builder createShipmentRelease(String name) {
    ReleaseManifest.Builder release = createRelease(name, 1, "logic", 1);
    release.getLogicBuilder(0).setStreamType("shipment");
    release.getEffectsBuilder(0).setStreamType("shipment");
    return release;
  }

  /** Defines one logic version, and a handler with code of its own that reads only its request. */
  private static ReleaseManifest.Builder createRelease(
      String name, int logicVersion, String logicFingerprint, int requestVersion) {
    EventSchema request =
        EventSchema.newBuilder().setType("Pay").setSchemaVersion(requestVersion).build();
    ReleaseManifest.Builder release =
        ApplicationModel.createRelease(name, Map.of(logicVersion, logicFingerprint));
    release
        .getLogicBuilder(0)
        .addOutputsBuilder()
        .setKind(DecisionKind.SCHEDULE_EFFECT)
        .setTarget(EFFECT)
        .setSchema(request);
    release
        .addEffectsBuilder()
        .setName(EFFECT)
        .setStreamType(ApplicationModel.TYPE)
        .addRequests(request)
        .setFingerprint(release.getRelease());
    return release;
  }
}
