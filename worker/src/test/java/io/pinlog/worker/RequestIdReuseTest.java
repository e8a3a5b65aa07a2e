package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.Futures;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A request that reuses the ID of another operation is refused, not reported as done. */
class RequestIdReuseTest extends WorkerTestBase {
  @Test
  void cancellationAndSignalCannotShareAnId() {
    Futures.await(worker.startDeposit(STREAM, "signal", 5));

    assertFailure(worker.client.cancelWorkflow(STREAM, "signal", ""), ErrorCode.CONFLICT);
    Futures.await(worker.client.cancelWorkflow(STREAM, "cancellation", ""));
    assertFailure(worker.startDeposit(STREAM, "cancellation", 5), ErrorCode.CONFLICT);
  }

  @Test
  void signalsOfTwoTypesCannotShareAnIdInABatchOrInTheHistory() {
    worker.sendDeposit(STREAM, 0);
    Runnable deliverAppend = worker.holdAppend(() -> worker.startDeposit(STREAM, "first", 5));
    worker.startDeposit(STREAM, "shared", 5);
    CompletableFuture<SignalResponse> batched = startWithdrawal("shared");
    deliverAppend.run();

    assertFailure(batched, ErrorCode.CONFLICT);
    assertFailure(startWithdrawal("shared"), ErrorCode.CONFLICT);
    restartWorker();
    assertFailure(startWithdrawal("shared"), ErrorCode.CONFLICT);
    assertThat(worker.getBalance(STREAM)).isEqualTo(10);
  }

  private CompletableFuture<SignalResponse> startWithdrawal(String requestId) {
    return worker.startSignal(STREAM, requestId, "Withdraw", "{'amount':1}");
  }
}
