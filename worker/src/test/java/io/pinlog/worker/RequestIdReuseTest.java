package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.AppendRequest;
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

  @Test
  void clientRefusesAPartlyStoredAppendAtTheFirstFeatureLevel() {
    try (TestPartition events = new TestPartition()) {
      events.featureLevel = FeatureLevels.FIRST_LEVEL;
      events.deployVersions(assignVersion(1, AccountReleases.ORIGINAL));
      TestWorker owner = events.startWorker();
      owner.sendDeposit(STREAM, 1);
      owner.sendDeposit(STREAM, 2);
      var retry =
          AppendRequest.newBuilder().setStreamId(STREAM).addAllRecords(events.readRecords(STREAM));

      assertThat(Futures.await(events.store.appendRecords(retry.build())).getDuplicate()).isTrue();
      retry.addRecords(retry.getRecords(1).toBuilder().setRequestId("new"));
      assertFailure(events.store.appendRecords(retry.build()), ErrorCode.CONFLICT);
    }
  }

  private CompletableFuture<SignalResponse> startWithdrawal(String requestId) {
    return worker.startSignal(STREAM, requestId, "Withdraw", "{'amount':1}");
  }
}
