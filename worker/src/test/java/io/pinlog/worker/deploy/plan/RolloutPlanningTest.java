package io.pinlog.worker.deploy.plan;

import static io.pinlog.api.v1.RolloutPhase.ROLLOUT_HANDING_OFF;
import static io.pinlog.api.v1.RolloutPhase.ROLLOUT_PREPARING;
import static io.pinlog.api.v1.RolloutPhase.ROLLOUT_VERIFYING;
import static io.pinlog.worker.deploy.plan.ApplicationModel.createRelease;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ApplicationState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.GenerationRecord;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RetirementStep;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.VersionChange;
import io.pinlog.api.v1.VersionChangeKind;
import io.pinlog.api.v1.VersionRelease;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolloutPlanningTest {
  private final ReleaseManifest.Builder releaseA = createRelease("A", Map.of(1, "original"));
  private final ReleaseManifest.Builder releaseB =
      createRelease("B", Map.of(1, "refactored", 2, "second"));
  private final ReleaseManifest.Builder releaseC =
      createRelease("C", Map.of(1, "original", 3, "third"));
  private final ApplicationModel model = new ApplicationModel();

  @BeforeEach
  void deployFirstRelease() {
    model.startDeploy(releaseA).completeJobs();
  }

  @Test
  void keepsUnchangedVersionOnItsRelease() {
    assertThat(model.startDeploy(releaseC).completeJobs()).containsExactly(ROLLOUT_HANDING_OFF);
    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C start=3 current=C");
  }

  @Test
  void repeatedAndOutdatedDeploysCreateNoGeneration() {
    model.startDeploy(releaseC).completeJobs();
    ApplicationState before = model.state;
    model.startDeploy(releaseC).completeJobs();
    model.startDeploy(releaseA).completeJobs();
    assertThat(model.state).isEqualTo(before);
    assertThat(model.finishedRollouts.getLast().getUnchanged()).isTrue();
  }

  @Test
  void refusesChangedVersionWithoutTakeover() {
    assertThatThrownBy(() -> model.startDeploy(releaseB))
        .hasMessageContainingAll("claim version 1", "--takeover");
  }

  @Test
  void refusedTakeoverKeepsRollbackToOneHandoff() {
    assertThat(model.startTakeover(releaseB).completeJobs())
        .containsExactly(ROLLOUT_PREPARING, ROLLOUT_HANDING_OFF);
    assertThat(model.formatDeployment()).isEqualTo("1=B/A 2=B start=2 current=B");
    ApplicationState before = model.state;

    model
        .startTakeover(createRelease("D", Map.of(1, "divergent")))
        .completeJob(ApplicationModel.MISMATCH);
    assertThat(model.state).isEqualTo(before);
    assertThat(model.finishedRollouts.getLast().getFailure().getMessage()).contains("claim/7");

    assertThat(model.startRollback(0, false).completeJobs()).containsExactly(ROLLOUT_HANDING_OFF);
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B start=1 current=A");
    assertThat(model.finishedRollouts.getLast().getChangesList())
        .extracting(VersionChange::getKind)
        .containsExactly(VersionChangeKind.VERSION_REVERTED, VersionChangeKind.VERSION_WITHDRAWN);
  }

  @Test
  void nextTakeoverDefersThePreviousFinalization() {
    model.startTakeover(releaseB).completeJobs();
    assertThat(model.startTakeover(createRelease("E", Map.of(2, "patched"))).completeJobs())
        .containsExactly(ROLLOUT_PREPARING, ROLLOUT_VERIFYING, ROLLOUT_HANDING_OFF);
    assertThat(model.formatDeployment()).isEqualTo("1=B 2=E/B start=2 current=E");

    model.startRollback(0, false).completeJobs();
    assertThat(model.getStreamType().getVersions(0).getWithdrawnReleasesList())
        .containsExactly(releaseA.getRelease());
    assertThat(RolloutTransitions.isFinalizationDue(model.state, Duration.ofHours(24).toMillis()))
        .isTrue();
    assertThat(model.startFinalization().completeJobs())
        .containsExactly(ROLLOUT_VERIFYING, ROLLOUT_HANDING_OFF);
    assertThat(model.getStreamType().getVersions(0).getWithdrawnReleasesList()).isEmpty();
    assertThat(RolloutTransitions.isFinalizationDue(model.state, Duration.ofHours(25).toMillis()))
        .isFalse();
  }

  @Test
  void rollbackAfterFinalizationHasNoShadow() {
    model.startTakeover(releaseB).completeJobs();
    assertThat(RolloutTransitions.isFinalizationDue(model.state, Duration.ofHours(23).toMillis()))
        .isFalse();
    assertThat(RolloutTransitions.isFinalizationDue(model.state, Duration.ofHours(24).toMillis()))
        .isTrue();
    assertThat(model.startFinalization().completeJobs())
        .containsExactly(ROLLOUT_VERIFYING, ROLLOUT_HANDING_OFF);
    assertThat(RolloutTransitions.isFinalizationDue(model.state, Duration.ofHours(25).toMillis()))
        .isFalse();
    assertThat(model.startRollback(0, false).completeJobs()).containsExactly(ROLLOUT_HANDING_OFF);
    model.reportMismatch(4).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B start=1 current=A");
    assertThat(model.getStreamType().getVersions(0).getWithdrawnReleasesList())
        .containsExactly(releaseB.getRelease());
  }

  @Test
  void rollbackRestoresTheShadowOfATakeoverThatTheThirdLevelReverted() {
    model.startTakeover(releaseB).completeJobs();
    model.reportMismatch(2).completeJobs();
    GenerationRecord.Builder reversal = model.generations.removeLast().toBuilder();
    reversal.getDeploymentBuilder().clearBindingTable();
    reversal.getPreviousReleasesBuilderList().forEach(VersionRelease.Builder::clearShadows);
    model.generations.add(reversal.build());

    model.startRollback(2, false).completeJobs();

    assertThat(model.formatDeployment()).startsWith("1=B ");
    assertThat(Deployments.listShadows(model.getStreamType().getVersions(0)))
        .containsExactly(releaseA.getRelease());
  }

  @Test
  void rollbackRestoresNoShadowThatAThirdLevelTakeoverOfAnotherTypeFinalized() {
    CommandRunner runner = new CommandRunner();
    for (String command :
        List.of(
            "jar A v1 shipment:v1",
            "jar B v1 logic=b",
            "jar C shipment:v1 logic=c",
            "deploy A",
            "deploy B --takeover",
            "deploy C --takeover",
            "rollback --to 1",
            "strip-tables",
            "upgrade",
            "rollback --to 3")) {
      runner.runCommand(command);
    }

    assertThat(runner.getDeployment().getStreamTypesList())
        .extracting(type -> Deployments.listShadows(type.getVersions(0)))
        .containsExactly(List.of(), List.of(JarSpecs.getReleaseId("A")));
  }

  @Test
  void mismatchDoesNotRestoreAShadowThatAnOlderBuildsRollbackLeft() {
    model.startTakeover(releaseB).completeJobs();
    model.startTakeover(releaseA).completeJobs();
    GenerationRecord.Builder rollback = model.generations.removeLast().toBuilder();
    rollback.getRequestBuilder().setRollback(RollbackOptions.getDefaultInstance());
    model.generations.add(rollback.build());
    assertThat(model.formatDeployment()).startsWith("1=A/B ");

    model.reportMismatch(3).completeJobs();

    assertThat(model.formatDeployment()).startsWith("1=A ");
    assertThat(model.getStreamType().getVersions(0).getWithdrawnReleasesList())
        .containsExactly(releaseB.getRelease());
  }

  @Test
  void rollbackOfALaterDeployKeepsATakeoverReverted() {
    model.startTakeover(releaseB).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.reportMismatch(3).completeJobs();

    model.startRollback(0, false).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B 4=F start=1 current=A");
  }

  /** C adds version 3 in generation 3. A number is a rollback to that generation. */
  @ParameterizedTest
  @CsvSource({
    "G finalize 1 5 1",
    "rollback G finalize 1",
    "rollback G H finalize 1",
    "rollback G 1",
    "rollback G finalize 3 1",
    "rollback C G finalize 1",
    "rollback 3 G finalize 1",
    "G H rollback 1",
    "G mismatch H finalize 1",
    "F rollback G finalize 1"
  })
  void rollbackBeforeAVersionNeedsAFlagAndKeepsItsRelease(String commands) {
    model.startDeploy(createRelease("E", Map.of(2, "second"))).completeJobs();
    model.startDeploy(releaseC).completeJobs();

    for (String command : commands.substring(0, commands.length() - 2).split(" ", -1)) {
      switch (command) {
        case "rollback" -> model.startRollback(0, false);
        case "finalize" -> model.startFinalization();
        case "mismatch" -> model.reportMismatch(model.state.getDeployment().getGeneration());
        case "C" -> model.startDeploy(releaseC);
        case "F" -> model.startDeploy(createRelease("F", Map.of(4, "fourth")));
        case "G", "H" -> model.startTakeover(createRelease(command, Map.of(3, command)));
        default -> model.startRollback(Long.parseLong(command), false);
      }
      model.completeJobs();
    }

    ByteString release = model.getStreamType().getVersions(2).getRelease();

    assertThatThrownBy(
            () -> model.startRollback(RollbackOptions.newBuilder().setToGeneration(1).build()))
        .hasMessageContainingAll("claim version 3", "--keep", "--park");
    model.startRollback(1, false).completeJobs();

    assertThat(model.formatDeployment()).contains(" 3=" + release.toStringUtf8() + " ");
  }

  @Test
  void rollbackRestoresNoReleaseOfARetiredVersionWithTheSameNumber() {
    model.startDeploy(releaseC).completeJobs();
    model.startTakeover(createRelease("G", Map.of(3, "refactored"))).completeJobs();
    model.startFinalization().completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.retireRelease("G", (_, _) -> Optional.empty());
    model.startDeploy(createRelease("H", Map.of(3, "unrelated"))).completeJobs();

    model.startRollback(1, false).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 3=H 4=F start=1 current=A");
  }

  @Test
  void onlyRollbackWithParkSuspendsAVersion() {
    model.startDeploy(releaseC).completeJobs();
    model.startRollback(0, true).completeJobs();
    model.startDeploy(releaseC).completeJobs();

    model.startRollback(0, false).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C start=1 current=A");
  }

  @Test
  void repeatedRollbacksUndoEarlierDeploys() {
    model.startDeploy(releaseC).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C 4=F start=3 current=C");
    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C 4=F start=1 current=A");
    assertThatThrownBy(() -> model.startRollback(0, false))
        .hasMessageContaining("no earlier deploy");
  }

  @Test
  void onlyRollbackInterruptsPreparation() {
    ApplicationState before = model.state;
    model.startTakeover(releaseB);
    assertThatThrownBy(() -> model.startDeploy(releaseC))
        .hasMessageContaining("is rolling out generation 2");
    model.startRollback(0, false).completeJobs();
    assertThat(model.state).isEqualTo(before.toBuilder().setAbortGeneration(1).build());
  }

  @Test
  void fixedReleaseVerifiesParkedStreamsBeforeResumingThem() {
    model.startDeploy(releaseC).completeJobs();
    model.startRollback(0, true).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A start=1 current=A");
    model.startTakeover(createRelease("G", Map.of(3, "fixed")));
    assertThat(RolloutJobs.findNextJob(model.state).orElseThrow().getReplay().getRunningOnly())
        .isFalse();
    model.completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 3=G/C start=3 current=G");
    model.reportMismatch(4).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A start=1 current=A");
  }

  @ParameterizedTest
  @CsvSource({"true, 1=A start=1", "false, 1=A 3=C start=1"})
  void mismatchAfterLaterDeployWithdrawsTheVersionAgain(boolean park, String expectedVersions) {
    ReleaseManifest.Builder fix = createRelease("G", Map.of(3, "fixed"));
    model.startDeploy(releaseC).completeJobs();
    model.startRollback(0, park).completeJobs();
    model
        .startDeploy(fix, DeployOptions.newBuilder().setTakeover(true).setRampPercent(50))
        .completeJobs();
    model.startDeploy(fix).completeJobs();

    model.reportMismatch(5).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo(expectedVersions + " current=A");

    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo(expectedVersions + " current=A");
    assertThat(model.getStreamType().getRampVersion()).isZero();
  }

  @Test
  void rollbackOfAFixDoesNotResumeTheParkedRelease() {
    model.startDeploy(releaseC).completeJobs();
    model.startRollback(0, true).completeJobs();
    model.startTakeover(createRelease("G", Map.of(3, "fixed"))).completeJobs();

    model.startRollback(0, false).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A start=1 current=A");
  }

  @Test
  void rollbackEndsAShadowThatItsTargetLacks() {
    model.startTakeover(releaseB).completeJobs();
    model.startFinalization().completeJobs();
    model.startTakeover(releaseA).completeJobs();

    model.startRollback(1, false).completeJobs();
    model.reportMismatch(model.state.getDeployment().getGeneration()).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B start=1 current=A");
    assertThat(model.getStreamType().getVersions(0).getWithdrawnReleasesList())
        .containsExactly(releaseB.getRelease());
  }

  @Test
  void rollbackKeepsAShadowThatItsTargetHas() {
    model.startTakeover(releaseB).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();

    model.startRollback(0, false).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=B/A 2=B 4=F start=2 current=B");
  }

  @Test
  void mismatchKeepsLaterDeploysAndIgnoresStaleReports() {
    model.startTakeover(releaseB).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.reportMismatch(2).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B 4=F start=4 current=F");
    model.startTakeover(releaseB).completeJobs();
    model.reportMismatch(3).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=B/A 2=B 4=F start=4 current=F");
  }

  @Test
  void rampKeepsCurrentReleaseUntilItIsComplete() {
    model.startDeploy(releaseC, DeployOptions.newBuilder().setRampPercent(25)).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C start=1 current=A");
    assertThat(
            IntStream.range(0, Slots.COUNT)
                .filter(slot -> Deployments.getStartVersion(model.getStreamType(), slot) == 3)
                .count())
        .isEqualTo(Slots.COUNT / 4);
    model.startDeploy(releaseC).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C start=3 current=C");
    assertThatThrownBy(
            () -> model.startDeploy(releaseC, DeployOptions.newBuilder().setRampPercent(25)))
        .hasMessageContaining("--ramp needs");
  }

  @Test
  void retiresOnlyTheUnusedOfTwoThousandVersions() {
    ApplicationModel large = new ApplicationModel();
    for (int version = 1; version <= 2000; version++) {
      large
          .startDeploy(ApplicationModel.createRelease("r" + version, Map.of(version, "code")))
          .completeJobs();
    }
    RetirementPlanner.VersionUsage usage =
        (_, version) -> version % 10 == 0 ? Optional.empty() : Optional.of("has streams");

    for (int version = 10; version < 2000; version += 10) {
      String usedRelease = "r" + (version + 1);
      assertThatThrownBy(() -> large.retireRelease(usedRelease, usage))
          .hasMessageContaining("has streams");
      large.retireRelease("r" + version, usage);
    }
    large.startRollback(0, false).completeJobs();

    assertThat(large.getStreamType().getStartVersion()).isEqualTo(1999);
    assertThat(large.getStreamType().getVersionsCount()).isEqualTo(1801);
    assertThat(Deployments.getRetainedReleases(large.state)).hasSize(1801);
  }

  @Test
  void reversalWaitsForTheHandoffOfALaterDeploy() {
    model.startTakeover(releaseB).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth")));

    assertThatThrownBy(() -> model.reportMismatch(2))
        .isInstanceOfSatisfying(PinlogException.class, e -> assertThat(e.isRetryable()).isTrue());
    model.completeJobs();

    assertThat(model.finishedRollouts).noneMatch(Rollout::hasFailure);
    model.reportMismatch(2).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B 4=F start=4 current=F");
  }

  @Test
  void committedRolloutIsNotReportedAsAborted() {
    model.startDeploy(releaseC).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.startRollback(0, false);

    assertThatThrownBy(() -> model.startDeploy(releaseC)).hasMessageNotContaining("abort");
    model.startRollback(0, false);

    assertThat(model.finishedRollouts.getLast().getFailure().getMessage())
        .startsWith("Generation 4 was committed")
        .doesNotContain("aborted");
  }

  @Test
  void rollbackDuringARetirementOnlyAbortsIt() {
    model.startTakeover(createRelease("G", Map.of(1, "faulty"))).completeJobs();
    model.startFinalization().completeJobs();
    model.startRollback(0, false).completeJobs();
    model.startDeploy(releaseC).completeJobs();
    ApplicationState before = model.state;

    model.startRetirement("G", RetirementStep.RETIREMENT_FENCE, (_, _) -> Optional.empty());
    model.startRollback(0, false).completeJobs();

    assertThat(model.state).isEqualTo(before.toBuilder().setAbortGeneration(5).build());
  }

  @Test
  void reversalAfterARetirementIsWhole() {
    model.startDeploy(createRelease("unused", Map.of(1, "original"))).completeJobs();
    model.startDeploy(createRelease("previous", Map.of(1, "original"))).completeJobs();
    model.startTakeover(releaseB).completeJobs();

    model.retireRelease("unused", (_, _) -> Optional.empty());
    assertThatThrownBy(() -> model.retireRelease("previous", (_, _) -> Optional.empty()))
        .hasMessageContaining("pinlog finalize");
    model.reportMismatch(4).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B start=1 current=previous");
  }

  @Test
  void reversalAfterTheRollbackOfALaterDeployIsWhole() {
    model.startTakeover(releaseB).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.startRollback(0, true).completeJobs();

    model.reportMismatch(4).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B start=1 current=A");
  }

  @Test
  void reversalBelowALaterRampWithdrawsTheCurrentRelease() {
    model.startDeploy(createRelease("previous", Map.of(1, "original"))).completeJobs();
    model.startTakeover(releaseB).completeJobs();
    model
        .startDeploy(
            createRelease("F", Map.of(4, "fourth")), DeployOptions.newBuilder().setRampPercent(10))
        .completeJobs();
    assertThatThrownBy(() -> model.retireRelease("previous", (_, _) -> Optional.empty()))
        .hasMessageContaining("pinlog finalize");

    model.reportMismatch(4).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B 4=F start=1 current=previous");
    assertThat(model.getStreamType().getRampVersion()).isEqualTo(4);

    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B 4=F start=1 current=previous");
    assertThat(model.getStreamType().getRampVersion()).isZero();
  }

  @Test
  void rollbackMakesARevertedReleaseCurrentOnlyByItsGeneration() {
    model.startTakeover(releaseB).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.reportMismatch(3).completeJobs();

    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=A 2=B 4=F start=1 current=A");

    model.startRollback(2, false).completeJobs();
    model.startDeploy(createRelease("G", Map.of(5, "fifth"))).completeJobs();
    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).isEqualTo("1=B 2=B 4=F 5=G start=2 current=B");
  }

  @Test
  void reversalStartsNoStreamOnARolledBackVersion() {
    model.startDeploy(releaseC).completeJobs();
    model.startRollback(0, false).completeJobs();
    model.startTakeover(createRelease("G", Map.of(3, "fixed"))).completeJobs();
    model.startDeploy(createRelease("F", Map.of(4, "fourth"))).completeJobs();
    model.startRollback(0, false).completeJobs();
    model.startDeploy(createRelease("H", Map.of(3, "fixed"))).completeJobs();

    model.reportMismatch(7).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 3=C 4=F start=1 current=H");
  }

  @ParameterizedTest
  @CsvSource({"0, 100", "10, 100", "10, 50"})
  void reversalGivesARampedReleaseNoMoreStreamsThanItHad(int faultyPercent, int finalPercent) {
    ReleaseManifest.Builder fix = createRelease("G", Map.of(3, "fixed"));
    model
        .startDeploy(releaseC, DeployOptions.newBuilder().setRampPercent(faultyPercent))
        .completeJobs();
    model
        .startDeploy(fix, DeployOptions.newBuilder().setTakeover(true).setRampPercent(20))
        .completeJobs();
    model.startDeploy(fix, DeployOptions.newBuilder().setRampPercent(finalPercent)).completeJobs();

    model.reportMismatch(4).completeJobs();
    assertThat(model.formatDeployment()).startsWith("1=A 3=C start=1 ");
    assertThat(model.getStreamType().getRampPercent()).isLessThanOrEqualTo(faultyPercent);

    model.startRollback(0, false).completeJobs();
    assertThat(model.formatDeployment()).startsWith("1=A 3=C start=1 ");
    assertThat(model.getStreamType().getRampPercent()).isLessThanOrEqualTo(faultyPercent);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void rollbackBeforeAVersionDoesNotResumeItsParkedRelease(boolean finalized) {
    model.startDeploy(releaseC).completeJobs();
    model.startRollback(0, true).completeJobs();
    model.startTakeover(createRelease("G", Map.of(3, "fixed"))).completeJobs();
    if (finalized) {
      model.startFinalization().completeJobs();
    }

    model.startRollback(1, false).completeJobs();

    assertThat(model.formatDeployment()).isEqualTo("1=A 3=G start=1 current=A");
  }
}
