package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.QueryCheck;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.engine.ProjectionDefinition;
import io.pinlog.engine.ProjectorSelection;
import io.pinlog.engine.Release;
import io.pinlog.engine.SqlStatement;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.worker.extension.RecordConverter;
import io.pinlog.worker.extension.WorkerContext;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A projector that mirrors state receives every record that changes a state or a status. */
class ProjectedStateTest extends WorkerTestBase {
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;
      import java.util.Optional;
      record Deposit(long amount) {}
      record State(long balance) {}
      @Workflow(type = "account", version = 1, startsOn = Deposit.class)
      class First implements Logic<State, Deposit> {
        public State applyEvent(State state, Deposit deposit, Context context) { return new State(deposit.amount()); }
      }
      @Workflow(type = "account", version = 2, startsOn = Deposit.class)
      class Second extends First {
        @Migration(from = 1) static State deductFee(State old) { return new State(old.balance() - 500); }
      }
      @Projection(type = "account", name = "balances", jdbcSecret = "reports")
      class Balances implements JdbcProjector<Deposit> {
        public void createTables(SqlBatch sql) {}
        public void applyEvent(Deposit deposit, RecordInfo record, SqlBatch sql) {}
        static long getBalance(Optional<JsonValue> state) { return state.get().getField("balance").asLong(); }
        public void applyReset(StateReset reset, RecordInfo record, SqlBatch sql) {
          sql.addStatement("replace " + getBalance(reset.previousState()) + " with "
              + getBalance(Optional.of(reset.state())) + (reset.wasCancelled() ? " and reopen" : ""));
        }
        // METHODS
      }
      """;

  private static final ByteString RESETS_ONLY = AccountReleases.compileRelease(SOURCE);
  private static final String COMPLETE_SOURCE =
      SOURCE.replace(
          "// METHODS",
          """
              public void applyCancellation(String reason, Optional<JsonValue> state, RecordInfo record, SqlBatch sql) {
                sql.addStatement("cancel " + getBalance(state) + " for " + reason);
              }
              """);
  private static final ByteString COMPLETE = AccountReleases.compileRelease(COMPLETE_SOURCE);

  private long generation = 1000;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void receivesBothStatesEvenOfRecordsThatLackThePreviousOne(boolean isStored) {
    deployRelease(COMPLETE, FeatureLevels.FOURTH_LEVEL);
    worker.sendDeposit(STREAM, 1500);
    worker.runtime.getContext().migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {});
    resetStream("undo", reset -> reset.setUndoMigration(true));
    await(worker.client.cancelWorkflow(STREAM, "cancellation", "fraud"));
    resetStream("reopen", reset -> reset.setToPosition(2));
    resetStream("again", reset -> reset.setToPosition(0));

    List<StreamRecord> records = partition.readRecords(STREAM);
    assertThat(records).filteredOn(record -> !record.getPreviousState().isEmpty()).hasSize(2);
    assertThat(
            projectRecords(
                COMPLETE,
                records.stream()
                    .map(
                        stored ->
                            isStored ? stored : stored.toBuilder().clearPreviousState().build())
                    .toList()))
        .containsExactly(
            "replace 1500 with 1000",
            "replace 1000 with 1500",
            "cancel 1500 for fraud",
            "replace 1500 with 1500 and reopen",
            "replace 1500 with 1500");
  }

  @Test
  void resetWhoseRecordLacksThePreviousStateGetsItByReplay() {
    deployRelease(COMPLETE, FeatureLevels.FOURTH_LEVEL);
    worker.sendDeposit(STREAM, 5);
    worker.sendDeposit(STREAM, 1500);
    resetStream("reset", reset -> reset.setToPosition(0));
    StreamRecord.Builder reset = partition.readRecords(STREAM).getLast().toBuilder();
    reset.getResetBuilder().clearPreviousState();

    assertThat(projectRecords(COMPLETE, List.of(reset.build())))
        .containsExactly("replace 1500 with 5");
  }

  @Test
  void stateIsEmptyIfOnlyADeletedReleaseReplaysIt() {
    deployRelease(COMPLETE, FeatureLevels.FOURTH_LEVEL);
    worker.sendDeposit(STREAM, 1500);
    await(worker.client.cancelWorkflow(STREAM, "cancellation", "fraud"));
    ByteString failing =
        AccountReleases.compileRelease(
            COMPLETE_SOURCE
                .replace("return new State(deposit.amount())", "throw new IllegalStateException()")
                .replace("getBalance(state)", "state"));
    deployRelease(failing, FeatureLevels.FOURTH_LEVEL);
    restartWorker();
    deployRelease(failing, FeatureLevels.FOURTH_LEVEL);
    worker.downloadsFail = true;

    StreamRecord cancellation = partition.readRecords(STREAM).getLast();
    assertThat(
            projectRecords(failing, List.of(cancellation.toBuilder().clearPreviousState().build())))
        .containsExactly("cancel Optional.empty for fraud");
  }

  @Test
  void replayedStateIsTheShadowsIfATakeoverChangesIt() {
    deployRelease(COMPLETE, FeatureLevels.FOURTH_LEVEL);
    worker.sendDeposit(STREAM, 1500);
    await(worker.client.cancelWorkflow(STREAM, "cancellation", "fraud"));
    ByteString negating =
        AccountReleases.compileRelease(
            COMPLETE_SOURCE.replace("State(deposit.amount())", "State(-deposit.amount())"));
    deployRelease(
        assignVersion(1, negating)
            .setShadowRelease(COMPLETE)
            .setQueryCheck(QueryCheck.getDefaultInstance()),
        FeatureLevels.FOURTH_LEVEL);

    StreamRecord cancellation = partition.readRecords(STREAM).getLast();
    assertThat(
            projectRecords(
                negating, List.of(cancellation.toBuilder().clearPreviousState().build())))
        .containsExactly("cancel 1500 for fraud");
  }

  @Test
  void projectorWithoutTheMethodRefusesACancellationAndStopsAtAnEarlierOne() {
    deployRelease(RESETS_ONLY, FeatureLevels.THIRD_LEVEL);
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(OTHER_STREAM, 1);
    await(worker.client.cancelWorkflow(STREAM, "earlier", "fraud"));
    assertThat(projectRecords(RESETS_ONLY, partition.readRecords(STREAM))).isEmpty();

    deployRelease(RESETS_ONLY, FeatureLevels.FOURTH_LEVEL);
    assertThat(
            assertFailure(
                    worker.client.cancelWorkflow(OTHER_STREAM, "later", "fraud"),
                    ErrorCode.CONFLICT)
                .getMessage())
        .contains("balances", "applyCancellation");
    assertThat(partition.readRecords(OTHER_STREAM)).hasSize(1);
    assertThatThrownBy(() -> projectRecords(RESETS_ONLY, partition.readRecords(STREAM)))
        .hasMessageContaining("applyCancellation");
  }

  @Test
  void stateChangesAreRefusedUntilTheProjectorDeclaresThatItIgnoresThem() {
    String source = SOURCE.replace("void applyReset", "void ignoreReset");
    deployRelease(AccountReleases.compileRelease(source), FeatureLevels.FOURTH_LEVEL);
    worker.sendDeposit(STREAM, 1500);
    WorkerContext context = worker.runtime.getContext();
    List<Consumer<String>> operations =
        List.of(
            id -> context.migrateStream(STREAM, "migration" + id, Set.of(1), 2, false, _ -> {}),
            id -> resetStream("reset" + id, reset -> reset.setToPosition(0)),
            id -> await(worker.client.cancelWorkflow(STREAM, "cancellation" + id, "fraud")));
    for (Consumer<String> operation : operations) {
      assertThatThrownBy(() -> operation.accept("1"))
          .hasMessageContainingAll("balances", "ignoresStateChanges", "applyReset");
    }
    assertThat(partition.readRecords(STREAM)).hasSize(1);

    deployRelease(
        AccountReleases.compileRelease(
            source.replace("jdbcSecret =", "ignoresStateChanges = true, jdbcSecret =")),
        FeatureLevels.FOURTH_LEVEL);
    operations.forEach(operation -> operation.accept("2"));
    assertThat(partition.readRecords(STREAM)).hasSize(4);
  }

  @Test
  void refusesAProjectorThatReceivesMigrationsButNoResets() {
    ByteString release =
        AccountReleases.compileRelease(
            SOURCE
                .replace("void applyReset", "void ignoreReset")
                .replace(
                    "// METHODS",
                    "public void applyMigration(StateMigration migration, RecordInfo record, SqlBatch sql) {}"));
    Release loaded = worker.runtime.getContext().getRelease(release);
    assertThatThrownBy(() -> ReleaseChecks.checkDeclarations(loaded))
        .hasMessageContaining("needs applyReset");
  }

  @Test
  void methodWithOtherParametersIsTheProjectorsOwn() {
    String source =
        SOURCE.replace(
            "// METHODS",
            "public void applyCancellation(String reason, JsonValue state, RecordInfo record, SqlBatch sql) {}");
    assertThat(getProjector(AccountReleases.compileRelease(source)).missesCancellations()).isTrue();

    ByteString withoutResets =
        AccountReleases.compileRelease(source.replace("void applyReset", "void ignoreReset"));
    ReleaseChecks.checkDeclarations(worker.runtime.getContext().getRelease(withoutResets));
    assertThat(getProjector(withoutResets).isStateUseUndeclared()).isTrue();
  }

  private void deployRelease(ByteString release, int featureLevel) {
    deployRelease(assignVersion(1, release), featureLevel);
  }

  private void deployRelease(VersionAssignment.Builder firstVersion, int featureLevel) {
    ByteString release = firstVersion.getRelease();
    WorkerContext context = worker.runtime.getContext();
    Deployment.Builder deployment =
        Deployment.newBuilder()
            .setApplication("account")
            .setGeneration(++generation)
            .setCurrentRelease(release)
            .addProjections(getProjector(release).getManifest());
    deployment
        .addStreamTypesBuilder()
        .setStreamType("account")
        .setStartVersion(1)
        .setRampVersion(2)
        .addVersions(firstVersion)
        .addVersions(assignVersion(2, release));
    partition.featureLevel = featureLevel;
    await(partition.store.installDeployment(TestPartition.GROUP_ID, deployment.build()));
    partition.sendAssignment();
    context.awaitOwnership(TestPartition.GROUP_ID, "account", deployment.getGeneration());
  }

  private void resetStream(String requestId, UnaryOperator<ResetWorkflowRequest.Builder> target) {
    await(
        worker.client.resetWorkflow(
            target
                .apply(
                    ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setRequestId(requestId))
                .build()));
  }

  private ProjectionDefinition getProjector(ByteString release) {
    return worker.runtime.getContext().getRelease(release).findProjection("balances").orElseThrow();
  }

  private List<String> projectRecords(ByteString release, List<StreamRecord> records) {
    WorkerContext context = worker.runtime.getContext();
    RecordConverter converter =
        new RecordConverter(
            context, RecordConverter.findDeployment(context, "account").orElseThrow(), "account");
    return records.stream()
        .map(record -> StreamChange.newBuilder().setStreamId(STREAM).setRecord(record).build())
        .map(
            change ->
                converter.createProjectionStep(
                    change, new ProjectorSelection(getProjector(release))))
        .flatMap(step -> step.createStatements().stream())
        .map(SqlStatement::sql)
        .toList();
  }
}
