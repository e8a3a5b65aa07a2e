package io.pinlog.worker.projection;

import static io.pinlog.worker.projection.LifecycleModel.Action.ADVANCE_LOWER;
import static io.pinlog.worker.projection.LifecycleModel.Action.ADVANCE_UPPER;
import static io.pinlog.worker.projection.LifecycleModel.Action.CHECK_DELETION;
import static io.pinlog.worker.projection.LifecycleModel.Action.COMMIT_DELETION;
import static io.pinlog.worker.projection.LifecycleModel.Action.DEPLOY_FIXED;
import static io.pinlog.worker.projection.LifecycleModel.Action.DEPLOY_FORGETTING;
import static io.pinlog.worker.projection.LifecycleModel.Action.DEPLOY_SECOND;
import static io.pinlog.worker.projection.LifecycleModel.Action.REBUILD;
import static io.pinlog.worker.projection.LifecycleModel.Action.RESTORE;
import static io.pinlog.worker.projection.LifecycleModel.Action.ROLL_BACK;
import static io.pinlog.worker.projection.LifecycleModel.Action.SPLIT;
import static io.pinlog.worker.projection.LifecycleModel.Action.WRITE_HISTORIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.RowSet;
import io.pinlog.api.v1.SearchState;
import io.pinlog.client.ProjectionClient;
import io.pinlog.core.testing.KnownIssue;
import io.pinlog.worker.projection.LifecycleModel.Action;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read uses one build and has each record below its watermark exactly once, or it fails. */
class LifecycleTest {
  /** Each further command multiplies the time by about twenty. */
  private static final int MAX_COMMAND_COUNT = Integer.getInteger("pinlog.commandCount", 2);

  private LifecycleModel model = new LifecycleModel(FeatureLevels.FOURTH_LEVEL);

  @Test
  void everyInterleavingOfCommandsAndFaultsReadsExactlyAndConverges() {
    assertThat(exploreStates(model)).containsExactlyInAnyOrder(Action.values());
  }

  @Test
  void everyInterleavingAfterAChangeOfVersionReadsExactlyAndConverges() {
    applyActions(DEPLOY_SECOND);
    model.checkConvergence();

    assertThat(exploreStates(model)).contains(ROLL_BACK, COMMIT_DELETION);
  }

  @Test
  void rollbackDuringARebuildKeepsNoRowOfTheWithdrawnProjector() {
    applyActions(DEPLOY_FIXED, REBUILD, ADVANCE_LOWER, ADVANCE_LOWER, ADVANCE_LOWER, ROLL_BACK);

    model.checkConvergence();

    assertThat(model.listProjectors()).containsExactly(ModelRelease.FIRST);
  }

  @Test
  void changedCodeStartsAPendingBuildAgain() {
    applyActions(REBUILD, ADVANCE_LOWER, ADVANCE_LOWER, DEPLOY_FIXED);

    model.checkConvergence();

    assertThat(model.listProjectors()).containsExactly(ModelRelease.FIXED);
  }

  @Test
  void deployThatWouldDiscardTheOnlyRowsOfADeletedStreamNeedsTheFlag() {
    applyActions(REBUILD, ADVANCE_UPPER, ADVANCE_UPPER, CHECK_DELETION, COMMIT_DELETION);
    long pendingId = model.getBuilds().getPending().getId();

    assertThat(model.applyAction(DEPLOY_FIXED)).isFalse();
    RolloutRequest.Builder request = RolloutRequest.newBuilder();
    request.getDeployBuilder().addContinueBuilds(ModelRelease.NAME);
    assertThat(model.deployRelease(ModelRelease.FIXED, request)).isTrue();

    model.checkConvergence();
    assertThat(model.getBuilds().getLive().getId()).isEqualTo(pendingId);
  }

  @Test
  void versionThatCannotGoLiveIsRefusedAndTheLiveCodeCanReturn() {
    applyActions(CHECK_DELETION, DEPLOY_SECOND, COMMIT_DELETION);
    model.checkConvergence();
    assertThat(model.getBuilds().hasPending()).isTrue();

    applyActions(ROLL_BACK, DEPLOY_FIXED, WRITE_HISTORIES);
    assertThat(model.applyAction(DEPLOY_SECOND)).isFalse();
    assertThat(model.applyAction(REBUILD)).isFalse();

    model.checkConvergence();
    assertThat(model.getBuilds().hasPending()).isFalse();
    assertThat(model.listProjectors()).contains(ModelRelease.FIXED);
  }

  @Test
  void splitKeepsTheLiveRowsReadableWhileAVersionCannotGoLive() {
    applyActions(CHECK_DELETION, DEPLOY_SECOND, COMMIT_DELETION, ADVANCE_UPPER, SPLIT);

    assertThat(model.checkRead()).isTrue();
    model.checkConvergence();
    assertThat(model.listProjectors()).containsExactly(ModelRelease.FIRST);
  }

  @Test
  void deletionThatDidNotWaitFailsReadsOnceForgettingIsRolledBack() {
    applyActions(
        DEPLOY_FORGETTING, ADVANCE_UPPER, WRITE_HISTORIES, CHECK_DELETION, COMMIT_DELETION);
    applyActions(ROLL_BACK);

    model.checkConvergence();

    assertThat(model.checkRead()).isFalse();
  }

  @Test
  void restoreWithoutTheRowsOfADeletedStreamFailsReads() {
    applyActions(CHECK_DELETION, COMMIT_DELETION, RESTORE);

    model.checkConvergence();

    assertThat(model.checkRead()).isFalse();
  }

  @Test
  void rowsOfLevelThreeBecomeTheLiveBuild() {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    applyActions(CHECK_DELETION, COMMIT_DELETION, WRITE_HISTORIES, DEPLOY_FIXED);
    model.checkConvergence();

    finalizeUpgrade(ModelRelease.FIXED);

    model.checkConvergence();
    assertThat(model.checkRead()).isTrue();
    assertThat(model.getBuilds().getLive().getId()).isZero();
    assertThat(model.listProjectors()).contains(ModelRelease.FIRST);
  }

  @Test
  void versionThatLevelThreeHasNotBuiltGoesLiveAfterTheUpgrade() {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    applyActions(DEPLOY_SECOND, WRITE_HISTORIES, SPLIT);
    applyActions(ADVANCE_LOWER, ADVANCE_UPPER, ADVANCE_LOWER, ADVANCE_UPPER);

    finalizeUpgrade(ModelRelease.SECOND);

    model.checkConvergence();
    assertThat(model.listProjectors()).containsExactly(ModelRelease.SECOND);
  }

  @Test
  void refusedRebuildOfLevelThreeEndsWithTheUpgrade() {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    applyActions(CHECK_DELETION, COMMIT_DELETION);
    RowTables tables = model.cluster.createTables(2);
    ProjectionCheckpoint stored = tables.readCheckpoint();
    ProjectionCheckpoint.Builder rebuilding = stored.toBuilder().setPending(stored.getLive());
    rebuilding.getLiveBuilder().setNeedsRebuild(true);
    rebuilding
        .getPendingBuilder()
        .setBuildId(2)
        .getCursorBuilder()
        .clear()
        .setSlots(stored.getLive().getCursor().getSlots());
    tables.commitRows(stored, rebuilding.build(), RowSet.getDefaultInstance(), Map.of());
    applyActions(ADVANCE_UPPER);
    assertThat(model.readStatus(ModelRelease.NAME).getPartitions(1).getRebuilding()).isTrue();

    finalizeUpgrade(ModelRelease.FIRST);

    model.checkConvergence();
    assertThat(model.checkRead()).isTrue();
    assertThat(model.readStatus(ModelRelease.NAME).getPartitionsList())
        .noneMatch(ProjectionResponse::getRebuilding);
  }

  @Test
  void rowsThatPassedACancellationUnderTheEarlierReleaseFailReadsUntilARebuild() {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    applyActions(WRITE_HISTORIES);
    model.checkConvergence();
    clearStateChangeSearches();

    finalizeUpgrade(ModelRelease.FIXED);
    assertReadFails("is not finished");
    advanceBuilds();

    assertReadFails("a migration or a cancellation");
    model.applyAction(Action.REBUILD);
    advanceBuilds();
    assertThat(model.checkRead()).isTrue();
  }

  @Test
  @KnownIssue(symptom = "failure of the read")
  void rowsThatPassedTheCancellationOfADeletedStreamFailReads() {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    applyActions(CHECK_DELETION, COMMIT_DELETION);
    model.checkConvergence();
    // The deleted stream was the only one of the upper partition.
    RowTables tables = model.cluster.createTables(2);
    ProjectionCheckpoint stored = tables.readCheckpoint();
    ProjectionCheckpoint.Builder earlier = stored.toBuilder();
    earlier.getLiveBuilder().clearStateChangeSearch();
    tables.commitRows(stored, earlier.build(), RowSet.getDefaultInstance(), Map.of());
    finalizeUpgrade(ModelRelease.FIXED);

    advanceBuilds();

    assertThat(new ProjectionClient(model.cluster).listRows(ModelRelease.NAME, null, 1))
        .as("failure of the read")
        .isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void searchBeforeTheFinalizationKeepsOnlyExactRowsReadable(boolean hasMissedRecords) {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    if (!hasMissedRecords) {
      assertThat(model.deployRelease(ModelRelease.IGNORING, RolloutRequest.newBuilder())).isTrue();
    }
    advanceBuilds();
    clearStateChangeSearches();
    assertThat(listSearchStates()).containsOnly(SearchState.SEARCH_RUNNING);

    advanceBuilds();
    assertThat(listSearchStates()).doesNotContain(SearchState.SEARCH_RUNNING);
    ProjectionClient projections = new ProjectionClient(model.cluster);
    assertThat(projections.listRows(ModelRelease.NAME, null, 1)).isCompleted();

    model.cluster.featureLevel = FeatureLevels.FOURTH_LEVEL;
    assertThat(projections.listRows(ModelRelease.NAME, null, 1).isCompletedExceptionally())
        .isEqualTo(hasMissedRecords);
  }

  private List<SearchState> listSearchStates() {
    return model.readStatus(ModelRelease.NAME).getPartitionsList().stream()
        .map(ProjectionResponse::getSearchState)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rowsThatPassedAStateChangeFailReadsUntilTheProjectorDeclaresThatItIgnoresThem(
      boolean precedesUpgrade) {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    if (precedesUpgrade) {
      applyActions(WRITE_HISTORIES);
      model.checkConvergence();
      clearStateChangeSearches();
    }
    finalizeUpgrade(ModelRelease.UNDECLARED);
    advanceBuilds();
    if (!precedesUpgrade) {
      assertThat(model.checkRead()).isTrue();
      model.applyAction(WRITE_HISTORIES);
      advanceBuilds();
    }
    assertReadFails("ignoresStateChanges");

    assertThat(model.deployRelease(ModelRelease.FIXED, RolloutRequest.newBuilder())).isTrue();
    advanceBuilds();
    assertReadFails("projection rebuild");

    assertThat(model.deployRelease(ModelRelease.IGNORING, RolloutRequest.newBuilder())).isTrue();
    advanceBuilds();
    assertThat(new ProjectionClient(model.cluster).listRows(ModelRelease.NAME, null, 1))
        .succeedsWithin(Duration.ZERO);
  }

  @Test
  void rowsThatIgnoredAStateChangeFailReadsOnceTheProjectorMirrorsState() {
    model = new LifecycleModel(FeatureLevels.FOURTH_LEVEL);
    assertThat(model.deployRelease(ModelRelease.IGNORING, RolloutRequest.newBuilder())).isTrue();
    advanceBuilds();
    model.applyAction(WRITE_HISTORIES);
    advanceBuilds();

    assertThat(model.deployRelease(ModelRelease.FIXED, RolloutRequest.newBuilder())).isTrue();
    advanceBuilds();

    assertReadFails("projection rebuild");
  }

  /** A runner of release 0.3.0 advances a cursor, but not this field. */
  private void clearStateChangeSearches() {
    for (int groupId : model.cluster.listGroupIds()) {
      RowTables tables = model.cluster.createTables(groupId);
      ProjectionCheckpoint stored = tables.readCheckpoint();
      ProjectionCheckpoint.Builder earlier = stored.toBuilder();
      earlier.getLiveBuilder().clearStateChangeSearch();
      tables.commitRows(stored, earlier.build(), RowSet.getDefaultInstance(), Map.of());
    }
  }

  private void advanceBuilds() {
    Collections.nCopies(8, List.of(ADVANCE_LOWER, ADVANCE_UPPER, Action.POLL_COORDINATOR))
        .forEach(round -> round.forEach(model::applyAction));
  }

  private void assertReadFails(String expectedMessage) {
    assertThat(new ProjectionClient(model.cluster).listRows(ModelRelease.NAME, null, 1))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .withMessageContaining(expectedMessage);
  }

  @Test
  void restoredBackupOfLevelThreeLooksForArchivedStreamsBeforeItsBuildsAreNamed() {
    model = new LifecycleModel(FeatureLevels.THIRD_LEVEL);
    applyActions(CHECK_DELETION, COMMIT_DELETION);
    model.cluster.featureLevel = FeatureLevels.FOURTH_LEVEL;

    applyActions(RESTORE, ADVANCE_UPPER);

    assertThat(model.cluster.createTables(2).readCheckpoint().getLive().hasArchiveCursor())
        .isTrue();
  }

  private void finalizeUpgrade(ModelRelease current) {
    model.cluster.featureLevel = FeatureLevels.FOURTH_LEVEL;
    assertThat(model.deployRelease(current, RolloutRequest.newBuilder())).isTrue();
  }

  private void applyActions(Action... actions) {
    for (Action action : actions) {
      assertThat(model.applyAction(action)).as(action.name()).isTrue();
      model.checkRead();
    }
  }

  /** Visits every reachable state breadth first, and returns the actions that were possible. */
  private static Set<Action> exploreStates(LifecycleModel start) {
    long maxCommandCount = countCommands(start) + MAX_COMMAND_COUNT;
    Set<List<Object>> visited = new HashSet<>();
    Set<Action> possible = EnumSet.noneOf(Action.class);
    Deque<LifecycleModel> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      LifecycleModel current = queue.remove();
      for (Action action : Action.values()) {
        if (action.isCommand() && countCommands(current) == maxCommandCount) {
          break;
        }
        LifecycleModel next = new LifecycleModel(current);
        try {
          if (!next.applyAction(action)) {
            continue;
          }
          possible.add(action);
          next.checkRead();
          if (!visited.add(next.describeState())) {
            continue;
          }
          queue.add(next);
          // Any other action is a step of that convergence.
          if (action.isCommand() || action == COMMIT_DELETION) {
            new LifecycleModel(next).checkConvergence();
          }
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError("At " + action + " after " + current.actions, e);
        }
      }
    }
    System.out.println(visited.size() + " states");
    return possible;
  }

  private static long countCommands(LifecycleModel model) {
    return model.actions.stream().filter(Action::isCommand).count();
  }
}
