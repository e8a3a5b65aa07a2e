package io.pinlog.worker;

import static io.pinlog.worker.WorkerTestBase.OTHER_STREAM;
import static io.pinlog.worker.WorkerTestBase.STREAM;
import static io.pinlog.worker.WorkerTestBase.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.JobRequest;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.MigrationJob;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Rollout;
import io.pinlog.api.v1.RolloutPhase;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.core.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A result changes only in a named field, and a withdrawn release decides nothing. */
@Timeout(180)
class RolloutResultTest {
  private static final String SOURCE =
      """
      package account;
      import io.pinlog.sdk.*;
      public final class Account {
        public record State(long units) {}
        public record Plain(long balance) {}
        public record WithFee(long balance, long fee) {}
        public sealed interface Event {}
        public record Deposit(long amount) implements Event {}
        public record Annotate(String text) implements Event {}
        public record Close() implements Event {}
        @Workflow(type = "account", version = $VERSION, startsOn = Deposit.class)
        public static final class AccountLogic implements Logic<State, Event> {
          @Migration(from = 1) static State migrateState(State old) { return new State($UNIT * old.units()); }
          public State createInitialState() { return new State(0); }
          public State applyEvent(State state, Event event, Context context) {
            $STEP
            if (event instanceof Deposit deposit) return new State(state.units() + $UNIT * deposit.amount());
            return event instanceof Close ? context.completeWorkflow(state) : state;
          }
          public Object createView(State state) { long cents = state.units() / $UNIT; return $VIEW; }
        }
      }
      """;

  private static final String PLAIN = "new Plain(cents)";
  private static final String NEGATED = "new Plain(-cents)";

  /** Fails like a step that the watchdog interrupts, without waiting for it. */
  private static final String TIMEOUT =
      "if (event != null) throw new IllegalStateException(new InterruptedException());";

  private static final String OTHER_CODE = "context.getTime();";

  private static final String FAULTY_MIGRATION =
      "@Migration(from = 1) static State migrateState(State old) { throw new IllegalStateException(); }";

  private static final Map<String, ByteString> RELEASES = new ConcurrentHashMap<>();

  enum Operation {
    RESET,
    /** The second one restores the state of the first, which every release encodes alike. */
    TWO_RESETS,
    MIGRATION
  }

  private final TestPartition partition = new TestPartition();
  private final TestWorker worker = partition.startWorker();
  private final TestRollouts rollouts = new TestRollouts(partition, worker);

  @AfterEach
  void stopWorker() {
    rollouts.close();
    partition.close();
  }

  @ParameterizedTest
  @CsvSource({
    "RESET, false, false",
    "RESET, true, false",
    "RESET, false, true",
    "TWO_RESETS, false, false",
    "MIGRATION, false, false",
    "MIGRATION, true, true"
  })
  void restoredReleaseDoesNotReadAStateInAnotherUnit(
      Operation operation, boolean showsUnits, boolean writerHasShadow) {
    int version = startStream(operation);
    long generation = rollouts.getGeneration();
    String view = showsUnits ? "new Plain(state.units())" : PLAIN;
    assertCompleted(rollouts.deployRelease(compileRelease(version, 10, view, ""), "balance"));
    assertCompleted(rollouts.finalizeTakeover());
    if (writerHasShadow) {
      assertCompleted(rollouts.deployRelease(compileRelease(version, 10, view, OTHER_CODE)));
    }
    storeState(operation);
    // The restored release then has a snapshot that hides the record.
    for (int index = 0; index < 300; index++) {
      worker.sendDeposit(STREAM, 0);
    }

    Rollout rollback = assertCompleted(rollouts.rollBack(generation));
    assertThat(rollback.getParking().getDivergedStreamIdsList()).containsExactly(STREAM);
    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED);
    assertThat(worker.getBalance(STREAM)).isEqualTo(showsUnits ? 1000 : 100);

    // The stream blocks no later takeover, which does not resume it either.
    assertCompleted(
        rollouts.deployRelease(compileRelease(version, 1, PLAIN, OTHER_CODE), "balance"));
    assertCompleted(rollouts.finalizeTakeover());
    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED);
    assertThatThrownBy(() -> resetStream(10)).hasMessageContaining("computes too");

    resetStream(0);
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(101);
  }

  @ParameterizedTest
  @EnumSource(Operation.class)
  void restoredReleaseContinuesFromAStateThatItComputesToo(Operation operation) {
    int version = startStream(operation);
    assertCompleted(rollouts.deployRelease(compileRelease(version, 1, NEGATED, ""), "balance"));
    assertCompleted(rollouts.finalizeTakeover());
    storeState(operation);

    assertThat(assertCompleted(rollouts.rollBack(0)).getParking().getDivergedCount()).isZero();
    assertThat(worker.getBalance(STREAM)).isEqualTo(100);

    // This release computes another state, but its takeover has compared it.
    assertCompleted(
        rollouts.deployRelease(compileRelease(version, 10, PLAIN, ""), "balance", "units"));
    assertCompleted(rollouts.finalizeTakeover());
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migrationReadsAWithdrawnStateOnlyIfItsReleaseIsNamed(boolean divergesInStep) {
    ByteString withdrawn =
        compileRelease(
            1, 10, PLAIN, "if (event instanceof Annotate) context.emitEvent(new Close());");
    String hash = Hashes.formatHex(withdrawn);
    startStream(Operation.RESET);
    worker.sendDeposit(OTHER_STREAM, 5);
    assertCompleted(rollouts.deployRelease(withdrawn));
    assertCompleted(rollouts.finalizeTakeover());
    if (divergesInStep) {
      worker.sendSignal(STREAM, "Annotate", "{'text':''}");
    } else {
      storeState(Operation.RESET);
    }
    long cents = divergesInStep ? 107 : 100;
    assertCompleted(rollouts.rollBack(0));
    assertCompleted(
        rollouts.deployRelease(
            compileSecondVersion(
                "@Migration(from = 1) static State migrateState(State old) { return old; }")));

    for (JobProgress refused : List.of(runMigrationJob(), runMigrationJob("0".repeat(12)))) {
      assertThat(refused.getFailuresList())
          .singleElement()
          .extracting(failure -> failure.getFailure().getMessage())
          .asString()
          .contains(STREAM, "{\"units\":%d}".formatted(10 * cents))
          .endsWith("--accept-state-of " + hash.substring(0, 12));
    }
    assertThat(worker.getBalance(STREAM)).isEqualTo(cents);
    assertThat(partition.getHead(OTHER_STREAM).getPin().getLogicVersion()).isEqualTo(2);
    assertThatThrownBy(() -> runMigrationJob("")).hasMessageContaining("hexadecimal");

    assertThat(runMigrationJob(hash.substring(0, 12)).getFailuresList()).isEmpty();
    assertThat(worker.getBalance(STREAM)).isEqualTo(10 * cents);
  }

  @Test
  void takeoverOfTheSourceVersionDoesNotParkAMigratedStream() {
    startStream(Operation.MIGRATION);
    long generation = rollouts.getGeneration();
    assertCompleted(rollouts.deployRelease(compileRelease(2, 1, PLAIN, OTHER_CODE)));
    assertCompleted(rollouts.finalizeTakeover());
    // After this takeover, the rollback's target is not the previous release.
    assertCompleted(rollouts.deployRelease(compileRelease(2, 1, PLAIN, OTHER_CODE + OTHER_CODE)));
    assertCompleted(rollouts.finalizeTakeover());
    storeState(Operation.MIGRATION);
    assertCompleted(rollouts.rollBack(generation));

    assertCompleted(rollouts.deployRelease(compileRelease(1, 10, PLAIN, "")));
    assertCompleted(rollouts.finalizeTakeover());

    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retirementDoesNotResumeAStreamWithAWithdrawnState(boolean retiresFirst) {
    ByteString first = compileRelease(1, 10, PLAIN, "");
    ByteString second = compileRelease(1, 10, PLAIN, OTHER_CODE);
    startStream(Operation.RESET);
    assertCompleted(rollouts.deployRelease(first));
    assertCompleted(rollouts.finalizeTakeover());
    storeState(Operation.RESET);
    assertCompleted(rollouts.rollBack(0));
    assertCompleted(rollouts.deployRelease(second));
    assertCompleted(rollouts.finalizeTakeover());
    worker.sendDeposit(STREAM, 0);
    assertCompleted(rollouts.rollBack(0));

    assertCompleted(rollouts.retireRelease(retiresFirst ? first : second));

    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED);
    assertThat(worker.getBalance(STREAM)).isEqualTo(100);
    assertRefused(rollouts.retireRelease(retiresFirst ? second : first), "computes too");
    resetStream(0);
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackDoesNotReadTheSourceOfACheckedMigration(boolean migratesUnderShadow) {
    startStream(Operation.MIGRATION);
    assertCompleted(rollouts.deployRelease(compileRelease(2, 1, PLAIN, OTHER_CODE)));
    if (migratesUnderShadow) {
      storeState(Operation.MIGRATION);
    }
    assertCompleted(rollouts.finalizeTakeover());
    if (!migratesUnderShadow) {
      storeState(Operation.MIGRATION);
    }
    AtomicBoolean hasReadSource = new AtomicBoolean();
    worker.interceptNext(
        request ->
            request.getStoreQuery().hasReadStream()
                && request.getStoreQuery().getReadStream().getFromPosition() == 0,
        request -> {
          hasReadSource.set(true);
          return partition.execute(request);
        });

    assertCompleted(rollouts.rollBack(0));
    worker.sendDeposit(STREAM, 1);

    assertThat(hasReadSource).isFalse();
    assertThat(worker.getBalance(STREAM)).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void checkEndsWhenTheWithdrawnReleaseServesAloneAgain(boolean skipsShadow) {
    ByteString hotfix = compileRelease(1, 10, PLAIN, "");
    startStream(Operation.RESET);
    assertCompleted(rollouts.deployRelease(hotfix));
    assertCompleted(rollouts.finalizeTakeover());
    assertCompleted(rollouts.rollBack(0));
    assertCompleted(
        rollouts.deployRelease(
            DeployOptions.newBuilder().setRelease(hotfix).setSkipShadow(skipsShadow)));
    assertCompleted(rollouts.finalizeTakeover());
    storeState(Operation.RESET);

    // The second takeover lists the hotfix among the withdrawn releases, as a former shadow.
    for (String step : List.of(OTHER_CODE, OTHER_CODE + OTHER_CODE)) {
      assertCompleted(rollouts.deployRelease(compileRelease(1, 10, PLAIN, step)));
      Deployment deployment =
          worker.runtime.getContext().getOwnedApplications().getFirst().deployment();
      assertThat(Deployments.listWithdrawnWriters(deployment.getStreamTypes(0).getVersions(0)))
          .isEmpty();
    }
    // A takeover scans the history itself, to compare the reset.
    AtomicBoolean hasScanned = detectHistoryScan();
    worker.sendDeposit(STREAM, 1);

    assertThat(hasScanned).isFalse();
    assertThat(worker.getBalance(STREAM)).isEqualTo(101);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", FAULTY_MIGRATION})
  void migrationThatTheShadowCannotRepeatWaitsForFinalization(String migration) {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    worker.sendDeposit(STREAM, 100);
    assertCompleted(rollouts.deployRelease(compileSecondVersion(migration)));
    assertCompleted(rollouts.deployRelease(compileRelease(2, 10, PLAIN, "")));

    assertThatThrownBy(() -> storeState(Operation.MIGRATION))
        .hasMessageContaining("pinlog finalize");
    assertThat(partition.readRecords(STREAM)).hasSize(1);

    assertCompleted(rollouts.finalizeTakeover());
    storeState(Operation.MIGRATION);
    assertCompleted(rollouts.rollBack(0));
    assertFailure(worker.startDeposit(STREAM, "r", 1), ErrorCode.STREAM_PARKED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void migrationRunsNoCodeThatAFinalizedTakeoverHasReplaced(int replacedVersion) {
    String key = UUID.randomUUID().toString();
    String trace = "System.setProperty(\"%s\", \"called\");".formatted(key);
    boolean replacesSource = replacedVersion == 1;
    rollouts.deployRelease(compileRelease(1, 1, PLAIN, replacesSource ? trace : ""));
    worker.sendDeposit(STREAM, 100);
    rollouts.deployRelease(
        compileSecondVersion(
            "@Migration(from = 1) static State migrateState(State old) { %s return old; }"
                .formatted(replacesSource ? "" : trace)));
    assertCompleted(rollouts.deployRelease(compileBothVersions()));
    assertCompleted(rollouts.finalizeTakeover());
    worker.sendDeposit(STREAM, 1);
    System.clearProperty(key);

    storeState(Operation.MIGRATION);

    assertThat(System.getProperty(key)).isNull();
    assertThat(assertCompleted(rollouts.rollBack(0)).getParking().getDivergedCount()).isZero();
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(102);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredReleaseRepeatsAResetWithConcurrentSignals(boolean undoesSignal) {
    startStream(Operation.RESET);
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, OTHER_CODE)));
    assertCompleted(rollouts.finalizeTakeover());
    // A history of this length is read outside of the stream's queue.
    for (int batch = 0; batch < 10; batch++) {
      IntStream.range(0, 1000)
          .mapToObj(_ -> worker.startDeposit(STREAM, UUID.randomUUID().toString(), 0))
          .toList()
          .forEach(Futures::await);
    }
    worker.sendDeposit(STREAM, 20);
    worker.interceptNext(
        RolloutResultTest::isHistoryScan,
        request ->
            worker.startDeposit(STREAM, "r", 3).thenCompose(_ -> partition.execute(request)));
    ResetWorkflowRequest.Builder reset =
        undoesSignal ? createReset().setUndoSignal("Deposit") : createReset().setToPosition(1);
    Futures.await(worker.client.resetWorkflow(reset.build()));

    assertThat(assertCompleted(rollouts.rollBack(0)).getParking().getDivergedCount()).isZero();
    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(111);
  }

  @Test
  @KnownIssue(symptom = "streams that the rollback parks")
  void restoredReleaseRepeatsAFourthLevelResetWithConcurrentSignals() {
    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    startStream(Operation.RESET);
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, OTHER_CODE)));
    assertCompleted(rollouts.finalizeTakeover());
    // A history of this length is read outside of the stream's queue.
    for (int batch = 0; batch < 10; batch++) {
      IntStream.range(0, 1000)
          .mapToObj(_ -> worker.startDeposit(STREAM, UUID.randomUUID().toString(), 0))
          .toList()
          .forEach(Futures::await);
    }
    worker.sendDeposit(STREAM, 20);
    worker.interceptNext(
        RolloutResultTest::isHistoryScan,
        request ->
            worker.startDeposit(STREAM, "r", 3).thenCompose(_ -> partition.execute(request)));
    resetStream(1);
    partition.featureLevel = FeatureLevels.FIFTH_LEVEL;

    assertThat(assertCompleted(rollouts.rollBack(0)).getParking().getDivergedStreamIdsList())
        .as("streams that the rollback parks")
        .isEmpty();
  }

  @Test
  @KnownIssue(symptom = "balance after the rollback")
  void fourthLevelRollbackDoesNotReadAStateInAnotherUnit() {
    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    startStream(Operation.RESET);
    assertCompleted(rollouts.deployRelease(compileRelease(1, 10, PLAIN, "")));
    assertCompleted(rollouts.finalizeTakeover());
    storeState(Operation.RESET);

    assertCompleted(rollouts.rollBack(0));

    assertThat(worker.getBalance(STREAM)).as("balance after the rollback").isEqualTo(100);
  }

  @Test
  @KnownIssue(symptom = "scans of the history before the reset")
  void stepAfterARollbackReplaysNothingBeforeAReset() {
    startStream(Operation.RESET);
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, OTHER_CODE)));
    assertCompleted(rollouts.finalizeTakeover());
    storeState(Operation.RESET);
    assertCompleted(rollouts.rollBack(0));
    rollouts.close();
    worker.runtime.close();
    AtomicInteger scanCount = new AtomicInteger();
    partition.isUnanswered =
        request -> {
          scanCount.addAndGet(isHistoryScan(request) ? 1 : 0);
          return false;
        };

    partition.startWorker().sendDeposit(STREAM, 1);

    assertThat(scanCount.get()).as("scans of the history before the reset").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void laterStepsDoNotHideThatTheRestoredReleaseHasReadAState(int laterStepCount) {
    startStream(Operation.RESET);
    storeState(Operation.RESET);
    assertCompleted(rollouts.deployRelease(compileRelease(1, 10, PLAIN, ""), "balance", "units"));
    long generation = rollouts.getGeneration();
    worker.sendDeposit(STREAM, 0);
    assertCompleted(rollouts.rollBack(0));
    for (int index = 0; index < laterStepCount; index++) {
      worker.sendDeposit(STREAM, 0);
    }
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, OTHER_CODE)));
    assertCompleted(rollouts.finalizeTakeover());

    Rollout rollback = assertCompleted(rollouts.rollBack(generation));

    assertThat(rollback.getParking().getDivergedCount()).isZero();
    assertThat(worker.sendDeposit(STREAM, 0).getPosition()).isPositive();
  }

  @Test
  void outcomesOfTasksDoNotHideThatAStepHasPassedTheCheck() {
    rollouts.deployRelease(AccountReleases.ORIGINAL);
    worker.sendDeposit(STREAM, 100);
    assertCompleted(rollouts.deployRelease(AccountReleases.FIXED));
    assertCompleted(rollouts.finalizeTakeover());
    resetStream(0);
    assertCompleted(rollouts.rollBack(0));
    long position =
        worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':20}").getPosition();
    WorkerTestBase.waitUntil(() -> partition.getHead(STREAM).getNextPosition() > position + 20);
    AtomicBoolean hasScanned = detectHistoryScan();

    // A new generation discards the outcomes that the worker has cached.
    assertCompleted(rollouts.deployRelease(AccountReleases.SECOND_VERSION));
    worker.sendDeposit(STREAM, 1);

    assertThat(hasScanned).isFalse();
  }

  @Test
  void restoredReleaseReplaysTheSourceOfAMigrationFromItsSnapshot() {
    String key = UUID.randomUUID().toString();
    String trace =
        "if (event.equals(new Deposit(100))) System.setProperty(\"%s\", \"called\");"
            .formatted(key);
    ByteString previous = compileRelease(1, 1, PLAIN, trace);
    rollouts.deployRelease(previous);
    worker.sendDeposit(STREAM, 100);
    rollouts.deployRelease(compileRelease(2, PLAIN));
    assertCompleted(rollouts.deployRelease(compileBothVersions()));
    assertCompleted(rollouts.finalizeTakeover());
    worker.sendDeposit(STREAM, 1);
    storeState(Operation.MIGRATION);
    System.clearProperty(key);

    assertThat(assertCompleted(rollouts.rollBack(0)).getParking().getDivergedCount()).isZero();
    worker.sendDeposit(STREAM, 1);

    assertThat(System.getProperty(key)).isNull();
    assertThat(worker.getBalance(STREAM)).isEqualTo(102);
  }

  @Test
  void secondTakeoverKeepsAFieldThatTheFirstHasAdded() {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    closeStream(STREAM);
    assertCompleted(rollouts.deployRelease(compileRelease(1, "new WithFee(cents, 13)")));
    assertCompleted(rollouts.deployRelease(compileRelease(1, "new WithFee(cents, 0)")));

    assertThat(queryState(STREAM)).contains("\"fee\":13");
    assertRefused(rollouts.finalizeTakeover(), "fee (13 -> 0)");
    assertCompleted(
        rollouts.finalizeTakeover(RolloutRequest.newBuilder().addAcceptedFields("fee")));
    assertThat(queryState(STREAM)).contains("\"fee\":0");
  }

  @Test
  void acceptedFieldDoesNotCoverTheNextTakeover() {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    closeStream(STREAM);
    assertCompleted(rollouts.deployRelease(compileRelease(1, NEGATED), "balance"));
    assertCompleted(rollouts.deployRelease(compileRelease(1, "new Plain(0)")));

    assertThat(worker.getBalance(STREAM)).isEqualTo(-100);
    assertRefused(rollouts.finalizeTakeover(), "balance (-100 -> 0)");
  }

  @Test
  void acceptedFieldDoesNotCoverAnotherVersion() {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    closeStream(STREAM);
    rollouts.deployRelease(compileRelease(2, PLAIN));
    assertCompleted(rollouts.deployRelease(compileRelease(2, NEGATED), "balance"));
    assertCompleted(rollouts.deployRelease(compileRelease(1, NEGATED)));

    assertRefused(rollouts.finalizeTakeover(), STREAM, "balance (100 -> -100)");
  }

  @Test
  void acceptedFieldDoesNotEndTheShadowOfAnotherVersion() {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    assertCompleted(rollouts.deployRelease(compileRelease(1, NEGATED)));
    worker.sendDeposit(STREAM, 100);
    rollouts.deployRelease(compileRelease(2, PLAIN));

    assertRefused(
        rollouts.deployRelease(compileRelease(2, NEGATED), "balance"), "balance (100 -> -100)");
  }

  @Test
  void finalizationComparesTheResultBeforeAMigration() {
    startStream(Operation.MIGRATION);
    storeState(Operation.MIGRATION);
    assertCompleted(rollouts.deployRelease(compileRelease(1, NEGATED)));

    assertRefused(rollouts.finalizeTakeover(), "position 1", "balance (100 -> -100)");
  }

  @Test
  void streamWhoseBaselineTimesOutHasNotPassed() {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    closeStream(STREAM);
    worker.sendDeposit(OTHER_STREAM, 100);
    assertCompleted(
        rollouts.deployRelease(
            DeployOptions.newBuilder()
                .setRelease(compileRelease(1, 1, PLAIN, TIMEOUT))
                .setSkipPreparation(true)
                .setSkipShadow(true)));
    DeployOptions.Builder fix = DeployOptions.newBuilder().setRelease(compileRelease(1, NEGATED));

    assertRefused(rollouts.deployRelease(fix), OTHER_STREAM, "--skip-unreplayable");
    assertThat(
            assertCompleted(rollouts.deployRelease(fix.setSkipUnreplayable(true)))
                .getPreparation()
                .getUnreplayableStreamIdsList())
        .containsExactly(OTHER_STREAM);
    assertFailure(worker.client.getWorkflow(STREAM), ErrorCode.LOGIC_FAILED);
    assertRefused(rollouts.finalizeTakeover(), "--skip-unreplayable");
    assertThat(
            assertCompleted(
                    rollouts.finalizeTakeover(
                        RolloutRequest.newBuilder().setSkipUnreplayable(true)))
                .getVerification()
                .getUnreplayableStreamIdsList())
        .containsExactlyInAnyOrder(STREAM, OTHER_STREAM);
  }

  @Test
  void resetBetweenTheTwoReplaysDoesNotSkipTheComparison() {
    ByteString original = compileRelease(1, PLAIN);
    rollouts.deployRelease(original);
    worker.sendDeposit(STREAM, 100);
    // The baseline of a history with several pages is read separately.
    for (int index = 0; index < 4; index++) {
      worker.sendSignal(STREAM, "Annotate", "{'text':'%s'}".formatted("x".repeat(300_000)));
    }
    worker.interceptNext(
        request ->
            request.getStoreQuery().getReadHistories().getStartsList().stream()
                .anyMatch(start -> start.getRelease().equals(original)),
        request ->
            CompletableFuture.runAsync(() -> resetStream(0), Thread::startVirtualThread)
                .thenCompose(_ -> partition.execute(request)));

    assertRefused(rollouts.deployRelease(compileRelease(1, NEGATED)), "balance (100 -> -100)");
    assertThat(partition.getHead(STREAM).getPinPosition()).isEqualTo(5);
  }

  @Test
  void noStreamMigratesToAWithdrawnVersion() {
    startStream(Operation.MIGRATION);
    assertCompleted(rollouts.rollBack(0));

    assertThatThrownBy(() -> storeState(Operation.MIGRATION)).hasMessageContaining("withdrawn");
    assertThatThrownBy(this::runMigrationJob).hasMessageContaining("withdrawn");

    assertCompleted(
        rollouts.deployRelease(
            DeployOptions.newBuilder().setRelease(compileRelease(2, PLAIN)).setRampPercent(0)));
    assertThat(runMigrationJob().getRecordCount()).isOne();
  }

  @Test
  void versionStaysWithdrawnAfterALaterOneIsDeployed() {
    startStream(Operation.MIGRATION);
    assertCompleted(rollouts.rollBack(0));
    assertCompleted(rollouts.deployRelease(compileRelease(3, PLAIN)));
    assertCompleted(rollouts.deployRelease(compileRelease(4, PLAIN)));
    assertCompleted(rollouts.rollBack(0));
    assertThatThrownBy(() -> storeState(Operation.MIGRATION)).hasMessageContaining("withdrawn");

    assertCompleted(rollouts.deployRelease(compileRelease(2, PLAIN)));
    assertThat(runMigrationJob().getRecordCount()).isOne();
  }

  /** Every rollout has the time 0, so the clock says that each step follows each takeover. */
  @Test
  void resultOfADivergedStreamDoesNotDependOnTheClock() {
    String emission = "context.emitEvent(new Close());";
    rollouts.deployRelease(compileRelease(1, PLAIN));
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, emission)));
    assertCompleted(rollouts.finalizeTakeover());
    closeStream(STREAM);
    assertThat(partition.readRecords(STREAM))
        .extracting(StreamRecord::getGeneration)
        .containsOnly(rollouts.getGeneration());
    assertCompleted(rollouts.rollBack(0));

    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, NEGATED, emission)));
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, NEGATED, emission + OTHER_CODE)));
    assertThat(worker.getBalance(STREAM)).isEqualTo(100);
    assertRefused(rollouts.finalizeTakeover(), "balance (100 -> -100)");
  }

  @Test
  @KnownIssue(symptom = "balance of the closed stream")
  void resultOfADivergedStreamDoesNotDependOnTheClockAtTheFourthLevel() {
    partition.featureLevel = FeatureLevels.FOURTH_LEVEL;
    String emission = "context.emitEvent(new Close());";
    rollouts.deployRelease(compileRelease(1, PLAIN));
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, emission)));
    assertCompleted(rollouts.finalizeTakeover());
    closeStream(STREAM);

    assertCompleted(rollouts.rollBack(0));
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, NEGATED, emission)));
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, NEGATED, emission + OTHER_CODE)));

    assertThat(worker.getBalance(STREAM)).as("balance of the closed stream").isEqualTo(100);
  }

  /** An interval of 256 such steps would replay for minutes. */
  @Test
  void previousReleaseFollowsAStreamWhoseStepsAreSlow() {
    String delay =
        "if (event instanceof Annotate) try { Thread.sleep(600); } catch (InterruptedException e) { throw new IllegalStateException(e); }";
    ByteString previous = compileRelease(1, PLAIN);
    rollouts.deployRelease(previous);
    assertCompleted(rollouts.deployRelease(compileRelease(1, 1, PLAIN, delay)));
    assertCompleted(rollouts.finalizeTakeover());
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Annotate", "{'text':''}");

    LoadStreamRequest request =
        LoadStreamRequest.newBuilder().setStreamId(STREAM).setRelease(previous).build();
    WorkerTestBase.waitUntil(
        () -> Futures.await(partition.store.loadStream(request)).getSnapshot().getPosition() == 1);
  }

  private AtomicBoolean detectHistoryScan() {
    AtomicBoolean hasScanned = new AtomicBoolean();
    worker.interceptNext(
        RolloutResultTest::isHistoryScan,
        request -> {
          hasScanned.set(true);
          return partition.execute(request);
        });
    return hasScanned;
  }

  private static boolean isHistoryScan(Request request) {
    return request.getStoreQuery().hasReadStream()
        && request.getStoreQuery().getReadStream().getFromPosition() == 0;
  }

  private JobProgress runMigrationJob(String... acceptedReleases) {
    return rollouts.runJob(
        JobRequest.newBuilder()
            .setJobId(UUID.randomUUID().toString())
            .setMigration(
                MigrationJob.newBuilder()
                    .setStreamType("account")
                    .setMinSourceVersion(1)
                    .setMaxSourceVersion(1)
                    .addAllAcceptedSourceReleases(List.of(acceptedReleases))
                    .setTargetVersion(2))
            .build());
  }

  /** Returns the logic version on which {@code operation} stores a state. */
  private int startStream(Operation operation) {
    rollouts.deployRelease(compileRelease(1, PLAIN));
    worker.sendDeposit(STREAM, 100);
    worker.sendDeposit(STREAM, operation == Operation.MIGRATION ? 0 : 7);
    if (operation != Operation.MIGRATION) {
      return 1;
    }
    rollouts.deployRelease(compileRelease(2, PLAIN));
    return 2;
  }

  /** Stores a state of 100 cents. */
  private void storeState(Operation operation) {
    if (operation == Operation.MIGRATION) {
      worker
          .runtime
          .getContext()
          .migrateStream(STREAM, UUID.randomUUID().toString(), Set.of(1), 2, false, _ -> {});
      return;
    }
    Futures.await(worker.client.resetWorkflow(createReset().setUndoSignal("Deposit").build()));
    if (operation == Operation.TWO_RESETS) {
      resetStream(2);
    }
  }

  private void resetStream(long position) {
    Futures.await(worker.client.resetWorkflow(createReset().setToPosition(position).build()));
  }

  private static ResetWorkflowRequest.Builder createReset() {
    return ResetWorkflowRequest.newBuilder()
        .setStreamId(STREAM)
        .setRequestId(UUID.randomUUID().toString());
  }

  private void closeStream(String streamId) {
    worker.sendDeposit(streamId, 100);
    worker.sendSignal(streamId, "Close", "{}");
  }

  private String queryState(String streamId) {
    return Futures.await(worker.client.getWorkflow(streamId)).getState().toStringUtf8();
  }

  private static Rollout assertCompleted(Rollout rollout) {
    assertThat(rollout.getPhase())
        .as(rollout.getFailure().getMessage())
        .isEqualTo(RolloutPhase.ROLLOUT_COMPLETED);
    return rollout;
  }

  private static void assertRefused(Rollout rollout, String... messageParts) {
    assertThat(rollout.getPhase()).isEqualTo(RolloutPhase.ROLLOUT_FAILED);
    assertThat(rollout.getFailure().getMessage()).contains(messageParts);
  }

  private static ByteString compileBothVersions() {
    String logic = SOURCE.substring(SOURCE.indexOf("@Workflow"), SOURCE.lastIndexOf('}'));
    String first = logic.replaceFirst("@Migration.*", "").replace("$VERSION", "1");
    String second = logic.replace("AccountLogic", "SecondLogic").replace("$VERSION", "2");
    return RELEASES.computeIfAbsent(
        SOURCE
            .replace(logic, first + second)
            .replace("$UNIT", "1")
            .replace("$VIEW", PLAIN)
            .replace("$STEP", OTHER_CODE),
        AccountReleases::compileRelease);
  }

  private static ByteString compileSecondVersion(String migration) {
    return AccountReleases.compileRelease(
        SOURCE
            .replaceFirst("@Migration.*", migration)
            .replace("$VERSION", "2")
            .replace("$UNIT", "1")
            .replace("$VIEW", PLAIN)
            .replace("$STEP", ""));
  }

  private static ByteString compileRelease(int version, String view) {
    return compileRelease(version, 1, view, "");
  }

  private static ByteString compileRelease(int version, int unit, String view, String step) {
    return RELEASES.computeIfAbsent(
        SOURCE
            .replace("@Migration(from = 1)", version == 1 ? "" : "@Migration(from = 1)")
            .replace("$VERSION", Integer.toString(version))
            .replace("$UNIT", Integer.toString(unit))
            .replace("$VIEW", view)
            .replace("$STEP", step),
        AccountReleases::compileRelease);
  }
}
