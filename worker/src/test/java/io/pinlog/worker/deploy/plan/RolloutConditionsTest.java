package io.pinlog.worker.deploy.plan;

import static io.pinlog.worker.deploy.plan.ApplicationModel.createRelease;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RolloutConditionsTest {
  private enum Command {
    DEPLOY,
    /** Leaves a takeover preparing. */
    PREPARE,
    TAKE_OVER_AND_FINALIZE,
    ROLL_BACK,
    ROLL_BACK_WITH_FLAG
  }

  private ApplicationModel model = new ApplicationModel();
  private int releaseCount;

  /** Every sequence of commands. The first rollback after a deploy needs no flag. */
  @Test
  void noRetryOfARollbackSucceeds() {
    for (List<Command> commands :
        Lists.cartesianProduct(Collections.nCopies(5, List.of(Command.values())))) {
      model = new ApplicationModel();
      deployVersion();
      boolean isRolledBack = false;
      for (Command command : commands) {
        if (command != Command.ROLL_BACK && command != Command.ROLL_BACK_WITH_FLAG) {
          runDeploy(command);
          isRolledBack = false;
          continue;
        }
        boolean isPreparing = model.state.hasRollout();
        long deploy =
            isPreparing
                ? model.state.getRollout().getGeneration()
                : model.state.getParentGeneration() + 1;
        RollbackOptions options =
            RollbackOptions.newBuilder()
                .setUndoGeneration(command == Command.ROLL_BACK ? 0 : deploy)
                .build();
        boolean isAllowed = deploy > 1 && (command == Command.ROLL_BACK_WITH_FLAG || !isRolledBack);
        assertThat(tryRollback(options)).as("%s", commands).isEqualTo(isAllowed);
        assertThat(tryRollback(options)).as("the retry in %s", commands).isFalse();
        isRolledBack = true;
      }
    }
  }

  @Test
  void rollbackAfterAnAutomaticReversalNamesTheFlag() {
    deployVersion();
    deployVersion();
    model.startTakeover(createTakeover()).completeJobs();
    model.reportMismatch(3).completeJobs();

    assertThatThrownBy(() -> checkRollback(RollbackOptions.getDefaultInstance()))
        .hasMessageContaining("pass --undo 2");
  }

  @Test
  void expectedGenerationToleratesOnlyAutomaticGenerationsAndARetry() {
    checkExpectedGeneration(createVersion(1), 0);
    deployVersion();
    ReleaseManifest.Builder takeover = createTakeover();
    takeOverAndFinalize(takeover);

    for (long generation : List.of(2L, 3L)) {
      assertThatCode(() -> checkExpectedGeneration(createVersion(2), generation))
          .doesNotThrowAnyException();
    }
    for (long generation : List.of(-1L, 0L, 1L, 4L)) {
      assertThatThrownBy(() -> checkExpectedGeneration(createVersion(2), generation))
          .hasMessageContaining("expected generation %d, found 3", generation);
    }
    assertThatCode(() -> checkExpectedGeneration(takeover, 1)).doesNotThrowAnyException();
  }

  private void runDeploy(Command command) {
    model.completeJobs();
    switch (command) {
      case DEPLOY -> deployVersion();
      case PREPARE -> model.startTakeover(createTakeover());
      default -> takeOverAndFinalize(createTakeover());
    }
  }

  private void takeOverAndFinalize(ReleaseManifest.Builder release) {
    model.startTakeover(release).completeJobs();
    model.startFinalization().completeJobs();
  }

  private boolean tryRollback(RollbackOptions options) {
    try {
      checkRollback(options);
      model.startRollback(options).completeJobs();
      return true;
    } catch (PinlogException e) {
      return false;
    }
  }

  private void checkRollback(RollbackOptions options) {
    RolloutConditions.checkRollback(
        model.state,
        RolloutRequest.newBuilder().setRollback(options).build(),
        () -> model.generations);
  }

  private void checkExpectedGeneration(ReleaseManifest.Builder release, long generation) {
    model.manifests.put(release.getRelease(), release.build());
    DeployOptions options =
        DeployOptions.newBuilder()
            .setRelease(release.getRelease())
            .setExpectedGeneration(generation)
            .build();
    RolloutConditions.checkPlan(
        model.state,
        RolloutRequest.newBuilder().setDeploy(options).build(),
        DeployPlanner.planDeploy(model.state, options, model::getManifest),
        () -> model.generations);
  }

  private void deployVersion() {
    model.startDeploy(createVersion(100 + releaseCount)).completeJobs();
  }

  private ReleaseManifest.Builder createTakeover() {
    return createVersion(model.state.getDeployment().getStreamTypes(0).getStartVersion());
  }

  private ReleaseManifest.Builder createVersion(int logicVersion) {
    String name = "r" + ++releaseCount;
    return createRelease(name, Map.of(logicVersion, name));
  }
}
