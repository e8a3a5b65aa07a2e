package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.RecordAttemptsRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resets, and the retry and cancellation of tasks. */
class ResetTest extends WorkerTestBase {
  /** Its first effect's result schedules a second effect. */
  private static final ByteString CHAINED =
      AccountReleases.compileRelease(
          AccountReleases.SOURCE
              .replace(
                  "State(long balance) {}",
                  "State(long balance, String logFile) { State(long balance) { this(balance, \"\"); } }")
              .replace(
                  "context.scheduleEffect(call.effect(), call);",
                  "context.scheduleEffect(call.effect(), call); return new State(state.balance(), call.logFile());")
              .replace(
                  "context.emitEvent(",
                  "if (!state.logFile().isEmpty()) context.scheduleEffect(\"retried\", new Call(\"\", context.createId().toString(), state.logFile())); context.emitEvent("));

  /** A call pays each invoice whose bit is set in the balance, with one effect each. */
  private static final ByteString INVOICES =
      AccountReleases.compileRelease(
          AccountReleases.SOURCE.replace(
              "context.scheduleEffect(call.effect(), call);",
              "for (int bit = 1; bit <= 4; bit *= 2) if ((state.balance() & bit) != 0)"
                  + " context.scheduleEffect(call.effect(), new Call(\"invoice-\" + bit, call.mode(), call.logFile()));"));

  /** Its transfers send withdrawals. A refusal for lack of funds deposits 1,000. */
  private static final ByteString REFUNDING =
      AccountReleases.compileRelease(
          AccountReleases.SOURCE
              .replace(
                  "ImportLogic<State, Event>",
                  "ImportLogic<State, Event>, io.pinlog.sdk.RefusalHandler<Event>")
              .replace(
                  "// MIGRATION",
                  "public Event createRefusalEvent(io.pinlog.sdk.SignalRefusal refusal) { return"
                      + " refusal.getReason().equals(\"INSUFFICIENT_BALANCE\") ? new Deposit(1000) : null; }")
              .replace("new Deposit(amount)", "new Withdraw(amount)"));

  @TempDir Path directory;

  @Test
  void reopensAClosedWorkflowWithItsTimersAndChangesNoRecord() {
    worker.sendDeposit(STREAM, 5);
    startTimer("kept", 3_600_000);
    startTimer("discarded", 3_600_000);
    worker.sendDeposit(STREAM, 7);
    worker.sendSignal(STREAM, "Close", "{}");
    List<StreamRecord> before = partition.readRecords(STREAM);
    ResetWorkflowRequest.Builder request = createRequest().setToPosition(1);

    assertThat(resetStream(request.clone().setDryRun(true)).getReset().getTasksList())
        .map(ResetTask::getId)
        .containsExactly("timer:kept");
    assertFailure(startReset(createRequest().setToPosition(1)), ErrorCode.CONFLICT);
    request.addRun("timer:kept");
    assertThat(partition.readRecords(STREAM)).isEqualTo(before);
    StreamRecord reset = resetStream(request);

    assertThat(resetStream(request)).isEqualTo(reset);
    assertThat(partition.readRecords(STREAM)).hasSize(6).containsSequence(before).endsWith(reset);
    assertThat(reset.getEpoch()).isGreaterThan(before.getLast().getEpoch());
    assertThat(listTasks()).map(Task::getDecision).containsExactly(before.get(1).getDecisions(0));
    assertThat(partition.getState().getVersionCounts(0).getOpenCount()).isEqualTo(1);
    assertThat(partition.getState().getVersionCounts(0).getClosedCount()).isZero();
    worker.sendDeposit(STREAM, 1);
    restartWorker();
    assertThat(worker.getBalance(STREAM)).isEqualTo(6);
    assertFailure(startReset(request.setToPosition(0)), ErrorCode.CONFLICT);
    assertFailure(startReset(createRequest().setToPosition(4)), ErrorCode.CONFLICT);
    assertFailure(startReset(createRequest().setToPosition(7)), ErrorCode.INVALID_ARGUMENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevels.THIRD_LEVEL, FeatureLevels.FOURTH_LEVEL})
  void actionsAreStoredFromTheFourthLevelAndARetryMustNotReverseThem(int featureLevel) {
    partition.featureLevel = featureLevel;
    partition.sendAssignment();
    worker.sendDeposit(STREAM, 0);
    startTimer("deadline", 3_600_000);
    worker.sendSignal(STREAM, "Close", "{}");
    ResetWorkflowRequest.Builder request = createRequest().setUndoClose(true);

    StreamRecord reset = resetStream(request.clone().addSkip("timer:deadline"));

    assertThat(listTasks()).isEmpty();
    assertThat(resetStream(request)).isEqualTo(reset);
    if (featureLevel == FeatureLevels.THIRD_LEVEL) {
      assertThat(reset.getReset().getTasksList()).isEmpty();
    } else {
      assertFailure(startReset(request.addRun("timer:deadline")), ErrorCode.CONFLICT);
    }
  }

  @Test
  void malformedOrContradictorySelectorIsRefused() {
    worker.sendDeposit(STREAM, 1);
    for (String selector : List.of("", "deadline", "timer:", "signal:account/b", "timer:both")) {
      assertFailure(
          startReset(createRequest().setToPosition(0).addRun(selector).addSkip("timer:both")),
          ErrorCode.INVALID_ARGUMENT);
    }
  }

  @Test
  void restoredTimerFiresOnceAcrossResets() {
    worker.sendDeposit(STREAM, 0);
    startTimer("timer", 1000);
    worker.sendSignal(STREAM, "Close", "{}");
    resetStream(createRequest().setUndoClose(true).addRun("timer:timer"));
    waitForBalance(STREAM, 10);

    resetStream(createRequest().setToPosition(1));

    assertThat(listTasks()).isEmpty();
    assertThat(worker.getBalance(STREAM)).isEqualTo(10);
  }

  @Test
  void finishedEffectsAndTheirSuccessorsDoNotRunAgain() throws IOException {
    partition.deployVersions(assignVersion(1, CHAINED));
    worker.sendDeposit(STREAM, 0);
    callEffect("retried", "succeed");
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 4);
    worker.sendDeposit(STREAM, 7);

    assertThat(resetStream(createRequest().setToPosition(1)).getDecisionsList()).isEmpty();
    assertThat(worker.getBalance(STREAM)).isEqualTo(200);
    assertThat(
            resetStream(createRequest().setToPosition(1).setExact(true).addSkip("effect:1:0"))
                .getPayload()
                .getData()
                .toStringUtf8())
        .startsWith("{\"balance\":0,");
    assertThat(
            resetStream(createRequest().setToPosition(0)).getReset().getIrreversibleTaskIdsList())
        .containsExactly("effect:1:0", "effect:2:0");
    assertThat(listTasks()).isEmpty();
    assertThat(Files.readAllLines(directory.resolve("log"))).hasSize(2);
  }

  @Test
  void discardedRecordsLoseTheirPendingTasksAndEarlierOnesKeepThem() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    waitForFailedAttempts(1);
    callEffect("hourly", "fail");
    worker.sendSignal(STREAM, "Transfer", "{'target':'undeployed/b','count':1}");

    resetStream(createRequest().setToPosition(1));

    assertThat(listTasks()).map(Task::getTaskId).containsExactly("effect:1:0");
    assertThat(listTasks().getFirst().getAttempts().getFailedCount()).isEqualTo(1);
    assertThat(partition.getState().getRefusedDeliveryCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusalOfAResetHoldsOnlyIfTheResetIsStored(boolean isInterrupted) {
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(OTHER_STREAM, 0);
    CompletableFuture<Request> held = new CompletableFuture<>();
    worker.interceptNext(
        Request::hasWorkflow,
        request -> {
          held.complete(request);
          return new CompletableFuture<>();
        });
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':1}");
    Request delayedAttempt = Futures.await(held);

    Runnable storeReset =
        worker.holdAppend(
            () -> {
              var _ = startReset(createRequest().setToPosition(0));
            });
    assertThat(partition.getState().getRefusedDeliveryCount()).isEqualTo(1);
    if (isInterrupted) {
      restartWorker();
    } else {
      storeReset.run();
    }
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    Futures.await(partition.execute(delayedAttempt).handle((_, _) -> true));

    assertThat(Deliveries.isDelivered(partition.readRecords(STREAM).getLast()))
        .isEqualTo(isInterrupted);
    assertThat(partition.readRecords(OTHER_STREAM)).hasSize(isInterrupted ? 2 : 1);
  }

  @Test
  void resetRefusesPendingSignalsConcurrently() {
    worker.sendDeposit(STREAM, 0);
    CountDownLatch refusalLatch = new CountDownLatch(20);
    CompletableFuture<Void> released = new CompletableFuture<>();
    worker.network =
        request -> {
          if (request.getStoreCommand().hasRefuseDelivery()) {
            refusalLatch.countDown();
            return released.thenCompose(_ -> partition.execute(request));
          }
          return request.hasWorkflow() ? new CompletableFuture<>() : partition.execute(request);
        };
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':20}");
    var reset = startReset(createRequest().setToPosition(0));
    waitUntil(() -> refusalLatch.getCount() == 0);
    released.complete(null);
    Futures.await(reset);

    assertThat(partition.getState().getRefusedDeliveryCount()).isEqualTo(20);
  }

  @Test
  void attemptThatRacesWithAWithdrawalStoresNoFinalRefusal() {
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(OTHER_STREAM, 0);
    CompletableFuture<Request> held = new CompletableFuture<>();
    worker.interceptNext(
        Request::hasWorkflow,
        request -> {
          held.complete(request);
          return new CompletableFuture<>();
        });
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':1}");
    Request attempt = Futures.await(held);
    Delivery delivery = Deliveries.fromTask(listTasks().getFirst());
    Delivery refusal =
        Futures.await(
            partition.store.refuseDelivery(
                delivery.toBuilder()
                    .setFailure(Deliveries.createOperatorRefusal(""))
                    .setRevocable(true)
                    .build()));
    worker.interceptNext(
        request ->
            request.getStoreCommand().hasRefuseDelivery()
                || request.getStoreQuery().hasGetDelivery(),
        request ->
            partition.store.withdrawRefusal(refusal).thenCompose(_ -> partition.execute(request)));

    Futures.await(partition.execute(attempt).handle((_, _) -> true));

    assertThat(Futures.await(partition.store.getDelivery(delivery)).getStatus())
        .isNotEqualTo(DeliveryStatus.DELIVERY_REFUSED);
  }

  @Test
  void resetListsAnEffectWithAKeptResultAsFinished() {
    parkWithKeptResult();

    assertThat(
            resetStream(createRequest().setToPosition(0)).getReset().getIrreversibleTaskIdsList())
        .containsExactly("effect:1:0");
  }

  @Test
  void cancellationOfAParkedStreamsEffectRecordsItsKeptResult() {
    parkWithKeptResult();

    Futures.await(cancelTask("effect:1:0"));

    assertThat(partition.readRecords(STREAM).getLast().getPayload().getData().toStringUtf8())
        .contains("had finished with Deposit", "100");
    restartWorker();
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isEqualTo(3);
  }

  @Test
  void cancellationDoesNotReplaceAKeptResultByAFailureEvent() {
    parkWithKeptResult();
    TaskAttempts.Builder delayed =
        listTasks().getFirst().getAttempts().toBuilder().setBackoffMs(3_600_000);
    Futures.await(recordAttempts(delayed.setFailedCount(2)));
    restartWorker();
    partition.deployVersions(assignVersion(1, AccountReleases.ORIGINAL));
    waitUntil(() -> !partition.getHead(STREAM).hasParking());

    assertFailure(cancelTask("effect:1:0"), ErrorCode.CONFLICT);
  }

  @Test
  void keptResultMayBeAsLargeAsAnEvent() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    TaskAttempts.Builder attempts =
        TaskAttempts.newBuilder()
            .setFailedCount(2)
            .setBackoffMs(3_600_000)
            .setFailureTimeMs(System.currentTimeMillis());
    attempts.getResultBuilder().setData(ByteString.copyFrom(new byte[Protocol.MAX_EVENT_BYTES]));

    Futures.await(recordAttempts(attempts));

    assertThat(listTasks().getFirst().getAttempts().getResult().getData().size())
        .isEqualTo(Protocol.MAX_EVENT_BYTES);
  }

  @Test
  void finishedEffectStandsOnlyForAnEqualRequest() {
    partition.deployVersions(assignVersion(1, INVOICES));
    worker.sendDeposit(STREAM, 3);
    worker.sendSignal(STREAM, "Withdraw", "{'amount':1}");
    callEffect("retried", "succeed");
    waitForBalance(STREAM, 102);

    StreamRecord reset =
        resetStream(createRequest().setUndoSignal("Withdraw").addRun("effect:2:0"));

    assertThat(reset.getDecisionsList()).hasSize(1);
    assertThat(reset.getDecisions(0).getPayload().getData().toStringUtf8()).contains("invoice-1");
    assertThat(reset.getReset().getReappliedCount()).isEqualTo(2);
    waitForBalance(STREAM, 203);
  }

  @Test
  void pendingEffectOfAnUndoneInvoiceIsCancelled() {
    partition.deployVersions(assignVersion(1, INVOICES));
    worker.sendDeposit(STREAM, 4);
    worker.sendDeposit(STREAM, 1);
    callEffect("hourly", "fail");

    resetStream(createRequest().setUndoSignal("Deposit"));

    assertThat(listTasks()).map(Task::getTaskId).containsExactly("effect:2:1");
  }

  @Test
  void changedRequestRefusesTheReset() {
    partition.deployVersions(assignVersion(1, INVOICES));
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(STREAM, 1);
    callEffect("retried", "succeed");
    waitForBalance(STREAM, 102);

    Failure failure =
        assertFailure(startReset(createRequest().setUndoSignal("Deposit")), ErrorCode.CONFLICT);

    assertThat(failure.getMessage()).contains("effect:2:0");
    assertThat(partition.readRecords(STREAM)).hasSize(4);
  }

  @Test
  void reopenedWorkflowGetsTheRefusalOfItsSignal() {
    partition.deployVersions(assignVersion(1, REFUNDING));
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(OTHER_STREAM, 0);
    CompletableFuture<Void> closed = new CompletableFuture<>();
    worker.interceptNext(
        Request::hasWorkflow, request -> closed.thenComposeAsync(_ -> partition.execute(request)));
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':1}");
    worker.sendSignal(STREAM, "Close", "{}");
    closed.complete(null);
    waitUntil(() -> listTasks().isEmpty());

    resetStream(createRequest().setUndoClose(true));

    assertThat(worker.getBalance(STREAM)).isEqualTo(1000);
  }

  @Test
  void undoingAResetSendsItsRefusedSignalAgainOnce() {
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "Transfer", "{'target':'undeployed/b','count':1}");
    resetStream(createRequest().setToPosition(0));

    resetStream(createRequest().setToPosition(1).addRun("signal:1:0"));
    resetStream(createRequest().setToPosition(1));

    assertThat(listTasks()).map(Task::getTaskId).containsExactly("signal:3:0");
  }

  @Test
  void undoingAResetNamesTheEffectThatItCancelled() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    resetStream(createRequest().setToPosition(0));

    Failure failure =
        assertFailure(startReset(createRequest().setToPosition(1)), ErrorCode.CONFLICT);

    assertThat(failure.getMessage()).contains("effect:1:0");
    resetStream(createRequest().setToPosition(1).addSkip("effect:hourly"));
    assertThat(listTasks()).isEmpty();
  }

  @Test
  void cancellationOfADiscardedTimerKeepsTheTimerThatItReplaced() {
    worker.sendDeposit(STREAM, 0);
    startTimer("deadline", 3_600_000);
    List<Decision> expected = listTasks().stream().map(Task::getDecision).toList();
    startTimer("deadline", 7_200_000);
    Futures.await(cancelTask("timer:deadline"));

    resetStream(createRequest().setUndoSignal("StartTimer").addRun("timer:deadline"));

    assertThat(listTasks()).map(Task::getDecision).isEqualTo(expected);
  }

  @Test
  void undoneSignalKeepsLaterSignalsAndIsNotRepeated() {
    for (int amount : List.of(1, 2, 500)) {
      worker.sendDeposit(STREAM, amount);
    }
    worker.sendSignal(STREAM, "Withdraw", "{'amount':400}");
    worker.sendSignal(STREAM, "Withdraw", "{'amount':1}");

    ResetSummary summary = resetStream(createRequest().setUndoSignal("Deposit")).getReset();

    assertThat(summary.getRejectedPositionsList()).containsExactly(3L);
    assertThat(worker.getBalance(STREAM)).isEqualTo(2);
    assertFailure(startReset(createRequest().setUndoSignal("Deposit")), ErrorCode.REJECTED);
  }

  @Test
  void undoneMigrationReturnsToTheOldVersion() {
    worker.sendDeposit(STREAM, 3);
    partition.deployVersions(
        assignVersion(1, AccountReleases.ORIGINAL),
        assignVersion(2, AccountReleases.SECOND_VERSION));
    worker.runtime.getContext().migrateStream(STREAM, "migration", Set.of(1), 2, false, _ -> {});
    worker.sendDeposit(STREAM, 4);
    assertThat(worker.getBalance(STREAM)).isEqualTo(304);

    resetStream(createRequest().setUndoMigration(true));

    assertThat(worker.sendDeposit(STREAM, 1).getLogicVersion()).isEqualTo(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(8);
    assertThat(partition.getState().getVersionCountsList())
        .map(count -> List.of(count.getOpenCount(), count.getMigratedCount()))
        .containsExactly(List.of(1L, 1L), List.of(0L, 1L));
  }

  @Test
  void resetUnparksAStreamWhoseDiscardedRecordsDoNotReplay() {
    worker.sendDeposit(STREAM, 1);
    worker.sendSignal(STREAM, "Annotate", "{'text':'" + "x".repeat(100_000) + "'}");
    waitUntil(() -> partition.loadStream(STREAM, AccountReleases.ORIGINAL).hasSnapshot());
    partition.deployVersions(assignVersion(1, AccountReleases.DIVERGENT));
    worker.sendDeposit(STREAM, 13);
    partition.deployVersions(assignVersion(1, AccountReleases.ORIGINAL));
    assertFailure(worker.startDeposit(STREAM, "refused", 1), ErrorCode.STREAM_PARKED);

    resetStream(createRequest().setToPosition(1));

    worker.sendDeposit(STREAM, 1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(2);
  }

  @Test
  void shadowMustRestoreTheSameState() {
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(STREAM, 50);
    worker.sendSignal(STREAM, "Withdraw", "{'amount':20}");
    partition.deployVersions(
        assignVersion(1, AccountReleases.DIVERGENT).setShadowRelease(AccountReleases.ORIGINAL));

    assertFailure(startReset(createRequest().setUndoSignal("Deposit")), ErrorCode.CONFLICT);
    resetStream(createRequest().setToPosition(1));

    assertThat(worker.getBalance(STREAM)).isEqualTo(51);
  }

  @Test
  void effectIsRetriedDuringItsBackoffAndCancelledWithItsFailureEvent() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    waitForFailedAttempts(1);

    Futures.await(
        worker.client.retryTask(
            RetryTaskRequest.newBuilder().setStreamId(STREAM).setTaskId("effect:1:0").build()));
    waitForFailedAttempts(2);

    assertThat(TestWorker.parseBalance(Futures.await(cancelTask("effect:1:0")))).isEqualTo(1);
    assertFailure(cancelTask("effect:1:0"), ErrorCode.NOT_FOUND);
  }

  @Test
  void cancellingAFailingTimerUnparksItsStream() {
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "StartFailingTimer", "{'mode':'throw'}");
    waitUntil(() -> partition.getHead(STREAM).hasParking());

    assertFailure(cancelTask("timer:other"), ErrorCode.NOT_FOUND);
    Futures.await(cancelTask("timer:failing"));

    restartWorker();
    assertThat(worker.sendDeposit(STREAM, 1).getPosition()).isEqualTo(3);
    assertThat(listTasks()).isEmpty();
  }

  @Test
  void requestIdOfAResetRepeatsOnlyThatReset() {
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(STREAM, 2);
    ResetWorkflowRequest.Builder request = createRequest().setUndoSignal("Deposit");
    StreamRecord reset = resetStream(request);
    worker.sendSignal(STREAM, "Close", "{}");

    assertThat(resetStream(request)).isEqualTo(reset);

    assertFailure(startReset(request.setUndoClose(true)), ErrorCode.CONFLICT);
  }

  @Test
  void requestIdOfATaskCancellationRepeatsOnlyThatCancellation() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    startTimer("first", 3_600_000);
    startTimer("second", 3_600_000);

    Futures.await(cancelTask("timer:first", "timer-request"));
    Futures.await(cancelTask("timer:first", "timer-request"));
    assertFailure(cancelTask("timer:second", "timer-request"), ErrorCode.CONFLICT);
    assertFailure(cancelTask("effect:1:0", "timer-request"), ErrorCode.CONFLICT);
  }

  @Test
  void retryOfAnEffectsCancellationSucceeds() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");

    Futures.await(cancelTask("effect:1:0", "request"));
    restartWorker();

    assertThat(TestWorker.parseBalance(Futures.await(cancelTask("effect:1:0", "request"))))
        .isEqualTo(1);
  }

  @Test
  void requestIdOfAnEffectsCancellationHasNoOtherUse() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    callEffect("hourly", "fail");
    startTimer("first", 3_600_000);

    Futures.await(cancelTask("effect:1:0", "request"));

    assertFailure(cancelTask("effect:2:0", "request"), ErrorCode.CONFLICT);
    assertFailure(cancelTask("timer:first", "request"), ErrorCode.CONFLICT);
    assertFailure(
        startReset(createRequest().setRequestId("request").setToPosition(0)), ErrorCode.CONFLICT);
    assertThat(listTasks()).hasSize(2);
  }

  @Test
  void overlappingAttemptsOfAnEffectsCancellationSucceed() {
    worker.sendDeposit(STREAM, 0);
    int effectCount = 20;
    for (int index = 0; index < effectCount; index++) {
      callEffect("hourly", "fail");
      String taskId = "effect:%d:0".formatted(1 + 2 * index);
      List<CompletableFuture<GetWorkflowResponse>> attempts = new ArrayList<>();
      // The attempts start in different phases of the first one.
      do {
        attempts.add(cancelTask(taskId, "request-" + index));
        LockSupport.parkNanos(50_000);
      } while (!attempts.getFirst().isDone() && attempts.size() < 32);
      attempts.forEach(Futures::await);
    }

    assertThat(worker.getBalance(STREAM)).isEqualTo(effectCount);
  }

  @Test
  void taskOfAnUnservedVersionCanBeCancelled() {
    worker.sendDeposit(STREAM, 0);
    callEffect("hourly", "fail");
    partition.deployVersions(assignVersion(2, AccountReleases.SECOND_VERSION));

    assertThat(Futures.await(cancelTask("effect:1:0")).getTasks().getTasksList()).isEmpty();
  }

  @Test
  void summaryCountsTheEntriesThatItOmits() {
    worker.sendDeposit(STREAM, 0);
    worker.sendSignal(STREAM, "Transfer", "{'target':'account/b','count':103}");
    waitUntil(() -> listTasks().isEmpty());

    ResetSummary summary = resetStream(createRequest().setToPosition(0)).getReset();

    assertThat(summary.getIrreversibleTaskIdsList()).hasSize(100);
    assertThat(summary.getOmittedIrreversibleCount()).isEqualTo(3);
  }

  @Test
  void previousStateThatExceedsARecordIsOmitted() {
    partition.deployVersions(assignVersion(1, AccountReleases.WITH_PADDING));
    worker = partition.startWorker(Duration.ofSeconds(30), 2L << 30);
    worker.sendDeposit(STREAM, 1);
    worker.sendDeposit(STREAM, Protocol.MAX_APPEND_BYTES);

    StreamRecord reset = resetStream(createRequest().setToPosition(0));

    assertThat(reset.getReset().getPreviousState().isEmpty()).isTrue();
    assertThat(worker.getBalance(STREAM)).isEqualTo(1);
  }

  private static ResetWorkflowRequest.Builder createRequest() {
    return ResetWorkflowRequest.newBuilder()
        .setStreamId(STREAM)
        .setRequestId(UUID.randomUUID().toString());
  }

  private CompletableFuture<ResetWorkflowResponse> startReset(
      ResetWorkflowRequest.Builder request) {
    return worker.client.resetWorkflow(request.build());
  }

  private StreamRecord resetStream(ResetWorkflowRequest.Builder request) {
    return Futures.await(startReset(request)).getRecord();
  }

  private CompletableFuture<GetWorkflowResponse> cancelTask(String taskId) {
    return cancelTask(taskId, UUID.randomUUID().toString());
  }

  private CompletableFuture<GetWorkflowResponse> cancelTask(String taskId, String requestId) {
    return worker.client.cancelTask(
        CancelTaskRequest.newBuilder()
            .setStreamId(STREAM)
            .setRequestId(requestId)
            .setTaskId(taskId)
            .build());
  }

  private void startTimer(String name, long delayMs) {
    worker.sendSignal(
        STREAM, "StartTimer", "{'name':'%s','delayMs':%d,'amount':10}".formatted(name, delayMs));
  }

  private void callEffect(String effect, String mode) {
    worker.sendSignal(
        STREAM,
        "Call",
        "{'effect':'%s','mode':'%s','logFile':'%s'}"
            .formatted(effect, mode, directory.resolve("log")));
  }

  private void waitForFailedAttempts(int count) {
    waitUntil(() -> listTasks().getFirst().getAttempts().getFailedCount() == count);
  }

  private List<Task> listTasks() {
    return Futures.await(
            worker.client.getWorkflow(
                GetWorkflowRequest.newBuilder().setStreamId(STREAM).setIncludeTasks(true).build()))
        .getTasks()
        .getTasksList();
  }

  private void parkWithKeptResult() {
    partition.deployVersions(
        assignVersion(
            1,
            AccountReleases.compileRelease(
                AccountReleases.SOURCE.replace(
                    "context.emitEvent(",
                    "if (deposit.amount() == 100) throw new Error(); context.emitEvent("))));
    restartWorker();
    worker.sendDeposit(STREAM, 0);
    callEffect("retried", "succeed");
    waitUntil(() -> partition.getHead(STREAM).hasParking() && listTasks().getFirst().hasAttempts());
  }

  private CompletableFuture<?> recordAttempts(TaskAttempts.Builder attempts) {
    return partition.store.recordAttempts(
        RecordAttemptsRequest.newBuilder()
            .setStreamId(STREAM)
            .setTaskId("effect:1:0")
            .setAttempts(attempts)
            .build());
  }
}
