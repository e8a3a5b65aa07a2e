package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first committed outcome of a request ID is final. */
class FinalOutcomeTest extends WorkerTestBase {
  @BeforeEach
  void openAccount() {
    worker.sendDeposit(STREAM, 0);
  }

  @Test
  void rejectionHoldsInALaterStateAndOnAnotherOwner() {
    Failure first = assertFinal(startWithdrawal("w"), ErrorCode.REJECTED);
    worker.sendDeposit(STREAM, 100);

    Failure repeated = assertFinal(startWithdrawal("w"), ErrorCode.REJECTED);
    restartWorker();

    assertThat(assertFinal(startWithdrawal("w"), ErrorCode.REJECTED)).isEqualTo(repeated);
    assertThat(repeated.getReason()).isEqualTo("INSUFFICIENT_BALANCE");
    assertThat(repeated.getMessage()).startsWith(first.getMessage()).contains("use a new ID");
    assertFinal(worker.startDeposit(STREAM, "w", 1), ErrorCode.CONFLICT);
    assertFinal(worker.client.cancelWorkflow(STREAM, "w", ""), ErrorCode.CONFLICT);
    assertThat(worker.getBalance(STREAM)).isEqualTo(100);
  }

  @Test
  void refusedSignalFailsAloneInABatch() {
    assertFinal(startWithdrawal("w"), ErrorCode.REJECTED);
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 100));
    CompletableFuture<?> before = worker.startDeposit(STREAM, "before", 1);
    CompletableFuture<?> refused = startWithdrawal("w");
    CompletableFuture<?> after = startWithdrawal("after");
    deliverAppend.run();

    assertFinal(refused, ErrorCode.REJECTED);
    Futures.await(CompletableFuture.allOf(before, after).thenApply(_ -> true));
    assertThat(worker.getBalance(STREAM)).isEqualTo(96);
  }

  @Test
  void acceptanceThatCommitsBeforeARefusalReplacesIt() {
    CompletableFuture<Boolean> held = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    worker.interceptNext(
        FinalOutcomeTest::isOutcome,
        request -> {
          held.complete(true);
          return released.thenCompose(_ -> partition.execute(request));
        });
    CompletableFuture<SignalResponse> first = startWithdrawal("w");
    Futures.await(held);
    worker.sendDeposit(STREAM, 100);
    SignalResponse second = Futures.await(startWithdrawal("w"));

    released.complete(true);

    assertThat(Futures.await(first)).isEqualTo(second);
  }

  @Test
  void refusalThatIsNotCommittedIsNotReported() {
    worker.interceptNext(
        FinalOutcomeTest::isOutcome, _ -> TestWorker.createFailure(ErrorCode.DISK_FULL));

    assertNotFinal(startWithdrawal("w"), ErrorCode.DISK_FULL);
  }

  @Test
  void signalBeforeTheStartStaysRefusedAndCreatesNoStream() {
    assertFinal(worker.startSignal(OTHER_STREAM, "early", "Close", "{}"), ErrorCode.NOT_FOUND);
    assertThat(partition.getHead(OTHER_STREAM).getNextPosition()).isZero();

    worker.sendDeposit(OTHER_STREAM, 1);

    assertFinal(worker.startSignal(OTHER_STREAM, "early", "Close", "{}"), ErrorCode.NOT_FOUND);
  }

  @Test
  void failureThatARepairCanEndLeavesTheIdUnused() {
    assertNotFinal(
        worker.startSignal(STREAM, "r", "Fail", "{'mode':'throw'}"), ErrorCode.LOGIC_FAILED);
    assertNotFinal(worker.startDeposit("undeployed/a", "r", 1), ErrorCode.NOT_FOUND);

    Futures.await(worker.startDeposit(STREAM, "r", 1));
    assertFinal(startWithdrawal("r"), ErrorCode.CONFLICT);
  }

  @Test
  void refusedRepairsStayRefused() {
    var reset =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(STREAM)
            .setRequestId("reset")
            .setUndoSignal("Withdraw");
    assertNotFinal(worker.client.resetWorkflow(reset.setDryRun(true).build()), ErrorCode.REJECTED);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertFinal(worker.client.resetWorkflow(reset.setDryRun(false).build()), ErrorCode.REJECTED);
      assertFinal(worker.client.cancelWorkflow(OTHER_STREAM, "cancel", ""), ErrorCode.NOT_FOUND);
      assertFinal(cancelTask("timer", "timer:t"), ErrorCode.NOT_FOUND);
      assertFinal(cancelTask("signal", "signal:4:0"), ErrorCode.NOT_FOUND);

      // Each of them could succeed after these.
      worker.sendDeposit(OTHER_STREAM, 1);
      worker.sendDeposit(STREAM, 5);
      worker.sendSignal(STREAM, "Withdraw", "{'amount':5}");
      worker.sendSignal(STREAM, "StartTimer", "{'name':'t','delayMs':3600000,'amount':1}");
      worker.sendSignal(STREAM, "Transfer", "{'target':'unknown/b','count':1}");
    }

    Futures.await(cancelTask("timer-2", "timer:t"));
    Futures.await(cancelTask("signal-2", "signal:4:0"));
  }

  @Test
  void cancellationOfARefusedSignalUsesItsId() {
    worker.sendSignal(STREAM, "Transfer", "{'target':'unknown/b','count':2}");
    Futures.await(cancelTask("earlier", "signal:1:0"));

    Futures.await(cancelTask("repair", "signal:1:0"));

    Futures.await(cancelTask("repair", "signal:1:0"));
    assertFinal(cancelTask("repair", "signal:1:1"), ErrorCode.CONFLICT);
    assertFinal(worker.client.cancelWorkflow(STREAM, "repair", ""), ErrorCode.CONFLICT);
    assertFinal(worker.startDeposit(STREAM, "repair", 1), ErrorCode.CONFLICT);
    Futures.await(cancelTask("later", "signal:1:1"));
  }

  @Test
  void thirdLevelStoresNoRefusalAndSaysSo() {
    try (TestPartition earlier = new TestPartition()) {
      earlier.featureLevel = FeatureLevels.THIRD_LEVEL;
      earlier.deployVersions(TestPartition.assignVersion(1, AccountReleases.ORIGINAL));
      worker = earlier.startWorker();
      worker.sendDeposit(STREAM, 0);

      assertNotFinal(startWithdrawal("w"), ErrorCode.REJECTED);

      worker.sendDeposit(STREAM, 5);
      Futures.await(startWithdrawal("w"));
    }
  }

  private CompletableFuture<SignalResponse> startWithdrawal(String requestId) {
    return worker.startSignal(STREAM, requestId, "Withdraw", "{'amount':5}");
  }

  private CompletableFuture<?> cancelTask(String requestId, String taskId) {
    return worker.client.cancelTask(
        CancelTaskRequest.newBuilder()
            .setStreamId(STREAM)
            .setRequestId(requestId)
            .setTaskId(taskId)
            .build());
  }

  private static boolean isOutcome(Request request) {
    return request.getStoreCommand().hasStoreOutcome();
  }

  private static Failure assertFinal(CompletableFuture<?> result, ErrorCode expectedCode) {
    Failure failure = assertFailure(result, expectedCode);
    assertThat(failure.getFinal()).as(failure.getMessage()).isTrue();
    return failure;
  }

  private static void assertNotFinal(CompletableFuture<?> result, ErrorCode expectedCode) {
    assertThat(assertFailure(result, expectedCode).getFinal()).isFalse();
  }
}
