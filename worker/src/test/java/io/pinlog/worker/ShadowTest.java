package io.pinlog.worker;

import static io.pinlog.worker.AccountReleases.DIVERGENT;
import static io.pinlog.worker.AccountReleases.FIXED;
import static io.pinlog.worker.AccountReleases.ORIGINAL;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.QueryCheck;
import io.pinlog.client.Futures;
import io.pinlog.worker.extension.ReplaySummary;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.Baselines;
import io.pinlog.worker.stream.ShadowMismatch;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShadowTest extends WorkerTestBase {
  @Test
  void differentDecisionsParkTheStreamUntilTheRollback() {
    worker.sendDeposit(STREAM, 1);
    deployTakeover(DIVERGENT);
    worker.sendDeposit(STREAM, 1);

    assertThat(
            assertFailure(worker.startDeposit(STREAM, "r", 13), ErrorCode.STREAM_PARKED)
                .getMessage())
        .contains("position 2", "{\"amount\":13}", "{\"amount\":0}");
    assertThat(partition.readRecords(STREAM)).hasSize(2);
    assertThat(worker.mismatches).extracting(ShadowMismatch::release).containsOnly(DIVERGENT);

    partition.deployVersions(assignVersion(1, ORIGINAL));
    assertThat(Futures.await(worker.startDeposit(STREAM, "r", 13)).getPosition()).isEqualTo(2);
  }

  @Test
  void nextOwnerReportsTheMismatchAgain() {
    worker.sendDeposit(STREAM, 1);
    deployTakeover(DIVERGENT);
    assertFailure(worker.startDeposit(STREAM, "r", 13), ErrorCode.STREAM_PARKED);
    restartWorker();
    waitUntil(() -> !worker.mismatches.isEmpty());
    assertThat(worker.mismatches.getFirst().release()).isEqualTo(DIVERGENT);
  }

  @Test
  void mismatchIsReportedAlthoughTheOutcomeOfParkingIsUnknown() {
    worker.sendDeposit(STREAM, 1);
    deployTakeover(DIVERGENT);
    worker.interceptNext(
        request -> request.getStoreCommand().hasSetParking(),
        request ->
            partition
                .execute(request)
                .thenCompose(_ -> TestWorker.createFailure(ErrorCode.UNAVAILABLE)));
    assertFailure(worker.startDeposit(STREAM, "r", 13), ErrorCode.UNAVAILABLE);
    waitUntil(() -> !worker.mismatches.isEmpty());
    assertThat(worker.mismatches.getFirst().streamId()).isEqualTo(STREAM);
  }

  @Test
  void differentRejectionsAreAMismatch() {
    worker.sendDeposit(STREAM, 1);
    deployTakeover(DIVERGENT);

    assertFailure(
        worker.startSignal(STREAM, "w", "Withdraw", "{'amount':5}"), ErrorCode.STREAM_PARKED);
    assertThat(worker.mismatches).extracting(ShadowMismatch::streamId).containsOnly(STREAM);
  }

  @Test
  void mismatchOnAStartSignalCreatesNothing() {
    deployTakeover(DIVERGENT);

    assertFailure(worker.startDeposit(STREAM, "r", 13), ErrorCode.DIGEST_MISMATCH);
    assertThat(partition.getHead(STREAM).getNextPosition()).isZero();
    assertThat(worker.mismatches).extracting(ShadowMismatch::streamId).containsOnly(STREAM);
  }

  @Test
  void mismatchOnAStartSignalFailsNoOtherRequestOfItsBatch() {
    deployTakeover(DIVERGENT);
    CompletableFuture<Void> lookupHeld = new CompletableFuture<>();
    CompletableFuture<Void> lookupReleased = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreQuery().hasFindRequests(),
        request -> {
          lookupHeld.complete(null);
          return lookupReleased.thenCompose(_ -> partition.execute(request));
        });
    var refused = worker.startSignal(STREAM, "w", "Withdraw", "{'amount':5}");
    Futures.await(lookupHeld);
    var mismatching = worker.startDeposit(STREAM, "mismatching", 13);
    var valid = worker.startDeposit(STREAM, "valid", 1);
    var query = worker.client.getWorkflow(STREAM);
    worker.awaitLink();
    lookupReleased.complete(null);

    assertFailure(refused, ErrorCode.NOT_FOUND);
    assertFailure(mismatching, ErrorCode.DIGEST_MISMATCH);
    assertThat(Futures.await(valid).getPosition()).isZero();
    assertThat(TestWorker.parseBalance(Futures.await(query))).isEqualTo(1);
  }

  @Test
  void migrationCommitsOnlyIfTheShadowComputesTheSameState() {
    worker.sendDeposit(STREAM, 7);
    deployMigration("10 * old.getField(\"balance\").asLong()");
    assertThatThrownBy(this::migrateStream).hasMessageContainingAll("700", "70}", "finalize");
    assertThat(partition.readRecords(STREAM)).hasSize(1);

    deployMigration("old.getField(\"balance\").asLong() * 50 * 2");
    migrateStream();
    assertThat(worker.getBalance(STREAM)).isEqualTo(700);
  }

  @Test
  void migrationCommitsOnlyIfTheSourceShadowHasTheSameState() {
    worker.sendDeposit(STREAM, 7);
    ByteString faulty =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace(
                "State(long balance) {}",
                "State(long balance) { public State { balance = -Math.abs(balance); } }"));
    partition.deployVersions(
        assignVersion(1, faulty).setShadowRelease(ORIGINAL),
        assignVersion(2, AccountReleases.SECOND_VERSION));
    assertThatThrownBy(this::migrateStream).hasMessageContainingAll(":700", ":-700", "finalize");
    assertThat(partition.readRecords(STREAM)).hasSize(1);

    partition.deployVersions(
        assignVersion(1, AccountReleases.WITH_PADDING).setShadowRelease(ORIGINAL),
        assignVersion(2, AccountReleases.SECOND_VERSION));
    migrateStream();
    assertThat(worker.getBalance(STREAM)).isEqualTo(700);
  }

  @Test
  void migrationThatCannotReadTheShadowStateWaitsForFinalization() {
    ByteString original = compileWithHiddenField("cents", "100 * balance");
    partition.deployVersions(assignVersion(1, original));
    worker.sendDeposit(STREAM, 7);
    ByteString target =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE
                .replace("version = 1", "version = 2")
                .replace(
                    "// MIGRATION",
                    "@Migration(from = 1) static State migrateState(JsonValue old) { return new State(old.getField(\"renamed\").asLong()); }"));
    partition.deployVersions(
        assignVersion(1, compileWithHiddenField("renamed", "-100 * balance"))
            .setShadowRelease(original),
        assignVersion(2, target));
    assertThatThrownBy(this::migrateStream).hasMessageContaining("finalize");
    assertThat(partition.readRecords(STREAM)).hasSize(1);

    // The values agree, but only the takeover's layout can be migrated.
    ByteString renamed = compileWithHiddenField("renamed", "100 * balance");
    partition.deployVersions(
        assignVersion(1, renamed).setShadowRelease(original), assignVersion(2, target));
    assertThatThrownBy(this::migrateStream).hasMessageContaining("finalize");

    partition.deployVersions(assignVersion(1, renamed), assignVersion(2, target));
    migrateStream();
    assertThat(worker.getBalance(STREAM)).isEqualTo(700);
  }

  @Test
  void stateThatIsTooLargeOnlyInTheNewReleaseIsAMismatch() {
    long amount = Runtime.getRuntime().maxMemory() / 40;
    worker.sendDeposit(STREAM, 1);
    deployTakeover(AccountReleases.WITH_PADDING);

    assertFailure(worker.startDeposit(STREAM, "r", amount), ErrorCode.STREAM_PARKED);
    assertThat(worker.mismatches).extracting(ShadowMismatch::streamId).containsOnly(STREAM);

    partition.deployVersions(assignVersion(1, ORIGINAL));
    assertThat(Futures.await(worker.startDeposit(STREAM, "r", amount)).getPosition()).isOne();
  }

  @Test
  void stateThatIsTooLargeInBothReleasesIsNoMismatch() {
    ByteString shadow =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace(
                "State(long balance) {}",
                "State(long balance, String text) { State(long balance) { this(balance, \"y\".repeat((int) balance)); } }"));
    partition.deployVersions(
        assignVersion(1, AccountReleases.WITH_PADDING).setShadowRelease(shadow));
    worker.sendDeposit(STREAM, 1);

    assertFailure(
        worker.startDeposit(STREAM, "r", Runtime.getRuntime().maxMemory() / 40),
        ErrorCode.LOGIC_FAILED);
    assertThat(worker.mismatches).isEmpty();
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isOne();
  }

  @Test
  void viewThatThrowsOnlyInTheNewReleaseIsAMismatch() {
    ByteString release =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace(
                "// MIGRATION",
                "public Object createView(State state) { throw new IllegalStateException(); }"));
    worker.sendDeposit(STREAM, 7);
    partition.deployVersions(
        assignVersion(1, release)
            .setShadowRelease(ORIGINAL)
            .setQueryCheck(QueryCheck.getDefaultInstance()));

    assertThat(worker.getBalance(STREAM)).isEqualTo(7);
    assertThat(worker.mismatches).extracting(ShadowMismatch::release).containsOnly(release);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "State(long balance, String padding) { State(long balance) { this(balance, \"x\".repeat(balance == 20 ? 15 << 20 : 0)); } }",
        "State(long balance, long copyCount) { public State { copyCount++; } State(long balance) { this(balance, 0); } }"
      })
  void preparationPassesWithoutASnapshotThatCannotBeStored(String stateClass) {
    for (int index = 0; index < 20; index++) {
      worker.sendDeposit(STREAM, 1);
    }
    ReplaySummary summary =
        prepareStream(
            AccountReleases.compileRelease(
                AccountReleases.SOURCE.replace("State(long balance) {}", stateClass)));

    assertThat(summary.recordCount()).isEqualTo(20);
    assertThat(summary.snapshot() == null).as("the snapshot is omitted").isTrue();
  }

  @Test
  void signalThatOnlyTheNewReleaseCanExecuteWaitsForFinalize() {
    worker.sendDeposit(STREAM, 1);
    deployTakeover(FIXED);

    assertThat(
            assertFailure(
                    worker.startSignal(STREAM, "r", "Fail", "{'mode':'throw'}"),
                    ErrorCode.UNKNOWN_VERSION)
                .getMessage())
        .contains("finalize");
    assertFailure(worker.startSignal(STREAM, "w", "Withdraw", "{'amount':5}"), ErrorCode.REJECTED);
    assertThat(worker.mismatches).isEmpty();
    partition.deployVersions(assignVersion(1, FIXED));
    assertThat(worker.sendSignal(STREAM, "Fail", "{'mode':'throw'}").getPosition()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "throw context.rejectSignal(\"WRONG_STATE\");",
        "context.emitEvent(new Fail(\"x\".repeat(5 << 20))); return state;"
      })
  void timerThatOnlyTheNewReleaseCanExecuteWaitsForFinalize(String faultyStatements) {
    ByteString faulty =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE.replace(
                "return new State(causeFailure(fail.mode()));", faultyStatements));
    partition.deployVersions(assignVersion(1, FIXED).setShadowRelease(faulty));
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> partition.getHead(STREAM).hasParking());

    assertThat(partition.getHead(STREAM).getParking().getShadowMismatch()).isFalse();
    partition.deployVersions(assignVersion(1, FIXED));
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    assertThat(worker.getBalance(STREAM)).isEqualTo(8);
  }

  @Test
  void tailThatTheNewReleaseCannotReplayIsAMismatch() {
    worker.sendDeposit(STREAM, 13);
    assertThatThrownBy(() -> prepareStream(DIVERGENT)).hasMessageContaining("position 0");
    deployTakeover(DIVERGENT);

    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED);
    assertThat(worker.mismatches).extracting(ShadowMismatch::streamId).containsOnly(STREAM);
  }

  @Test
  void preparationReturnsASnapshotOnlyIfOneIsDue() {
    worker.sendDeposit(STREAM, 1);
    assertThat(prepareStream(FIXED).snapshot()).isNull();
    for (int index = 0; index < 20; index++) {
      worker.sendDeposit(STREAM, 1);
    }
    assertThat(prepareStream(FIXED).snapshot()).isNotNull();
  }

  private void deployMigration(String balanceExpression) {
    ByteString release =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE
                .replace("version = 1", "version = 2")
                .replace(
                    "// MIGRATION",
                    "@Migration(from = 1) static State migrateState(JsonValue old) { return new State(%s); }"
                        .formatted(balanceExpression)));
    partition.deployVersions(
        assignVersion(1, ORIGINAL),
        assignVersion(2, release).setShadowRelease(AccountReleases.SECOND_VERSION));
  }

  private static ByteString compileWithHiddenField(String name, String expression) {
    return AccountReleases.compileRelease(
        AccountReleases.SOURCE
            .replace(
                "State(long balance) {}",
                "State(long balance, long %s) { State(long balance) { this(balance, %s); } }"
                    .formatted(name, expression))
            .replace(
                "// MIGRATION",
                "public Object createView(State state) { return java.util.Map.of(\"balance\", state.balance()); }"));
  }

  private void migrateStream() {
    worker
        .runtime
        .getContext()
        .migrateStream(STREAM, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {});
  }

  private void deployTakeover(ByteString release) {
    partition.deployVersions(assignVersion(1, release).setShadowRelease(ORIGINAL));
  }

  private ReplaySummary prepareStream(ByteString release) {
    return worker
        .runtime
        .getContext()
        .prepareStreams(
            List.of(new WorkerContext.Preparation(STREAM, 1, release)), _ -> Baselines.NONE)
        .getFirst();
  }
}
