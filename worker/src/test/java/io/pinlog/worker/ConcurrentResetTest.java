package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reset keeps the signals that arrive while it reads the history. */
class ConcurrentResetTest extends WorkerTestBase {
  private static final int DEPOSIT_COUNT = 5_000;

  /** A reset reads this many records outside of the stream's queue. */
  private static final int LONG_DEPOSIT_COUNT = 11_000;

  private int requestCount;

  @Test
  void resetToAPositionKeepsAConcurrentSignal() {
    assertResetKeepsConcurrentSignal(
        ResetWorkflowRequest.newBuilder().setToPosition(DEPOSIT_COUNT - 1));
  }

  @Test
  void undoKeepsAConcurrentSignalOfTheSameType() {
    assertResetKeepsConcurrentSignal(ResetWorkflowRequest.newBuilder().setUndoSignal("Withdraw"));
  }

  /** {@code request} must discard the withdrawal that follows the deposits. */
  private void assertResetKeepsConcurrentSignal(ResetWorkflowRequest.Builder request) {
    sendDeposits(DEPOSIT_COUNT);
    worker.sendSignal(STREAM, "Withdraw", "{'amount':100}");
    List<CompletableFuture<SignalResponse>> signals = new ArrayList<>();

    var reset =
        runDuringScan(
            request,
            () -> {
              signals.add(worker.startSignal(STREAM, "concurrent", "Withdraw", "{'amount':30}"));
              worker.awaitLink();
            });

    StreamRecord record = await(reset).getRecord();
    assertThat(record.getReset().getTargetPosition()).isEqualTo(DEPOSIT_COUNT - 1);
    assertThat(await(signals.getFirst()).getPosition()).isGreaterThan(record.getPosition());
    assertThat(worker.getBalance(STREAM)).isEqualTo(DEPOSIT_COUNT - 30);
  }

  private void sendDeposits(int depositCount) {
    for (int count = 0; count < depositCount; count += 1000) {
      IntStream.range(0, 1000)
          .mapToObj(_ -> worker.startDeposit(STREAM, "r" + ++requestCount, 1))
          .toList()
          .forEach(deposit -> await(deposit));
    }
  }

  private CompletableFuture<ResetWorkflowResponse> runDuringScan(
      ResetWorkflowRequest.Builder request, Runnable action) {
    AtomicBoolean hasScanStarted = new AtomicBoolean();
    CompletableFuture<Boolean> scansAllowed = new CompletableFuture<>();
    worker.network =
        storeRequest -> {
          StoreQuery query = storeRequest.getStoreQuery();
          if (!query.hasReadStream() || query.getReadStream().getFromPosition() > 0) {
            return partition.execute(storeRequest);
          }
          hasScanStarted.set(true);
          return scansAllowed.thenCompose(_ -> partition.execute(storeRequest));
        };

    var reset =
        worker.client.resetWorkflow(
            request.setStreamId(STREAM).setRequestId("r" + ++requestCount).build());
    try {
      waitUntil(hasScanStarted::get);
      action.run();
    } finally {
      scansAllowed.complete(true);
    }
    return reset;
  }

  @Test
  void signalsDoNotWaitForALongHistoryAndEveryTargetKeepsThem() {
    for (var request :
        List.of(
            ResetWorkflowRequest.newBuilder().setUndoSignal("Withdraw"),
            ResetWorkflowRequest.newBuilder().setToPosition(LONG_DEPOSIT_COUNT - 1),
            ResetWorkflowRequest.newBuilder()
                .setToPosition(LONG_DEPOSIT_COUNT - 1)
                .setExact(true))) {
      StreamRecord record =
          await(
                  resetLongHistory(
                      request,
                      () -> {
                        worker.sendSignal(STREAM, "Withdraw", "{'amount':30}");
                        sendDeposits(1000);
                      }))
              .getRecord();

      assertThat(record.getReset().getTargetPosition()).isEqualTo(LONG_DEPOSIT_COUNT - 1);
      assertThat(record.getReset().getReappliedCount()).isEqualTo(1001);
      assertThat(worker.getBalance(STREAM)).isEqualTo(LONG_DEPOSIT_COUNT - 30 + 1000);
    }
  }

  @Test
  void resetOfALongHistoryFailsIfItWouldLoseAConcurrentSignalOrCancellation() {
    var request = ResetWorkflowRequest.newBuilder().setToPosition(0);

    assertFailure(
        resetLongHistory(request, () -> worker.sendSignal(STREAM, "Withdraw", "{'amount':30}")),
        ErrorCode.CONFLICT);
    assertThat(worker.getBalance(STREAM)).isEqualTo(LONG_DEPOSIT_COUNT - 130);
    assertFailure(
        resetLongHistory(request, () -> await(worker.client.cancelWorkflow(STREAM, "cancel", ""))),
        ErrorCode.CONFLICT);
    assertThat(partition.getHead(STREAM).getStatus()).isEqualTo(StreamStatus.STREAM_CANCELLED);
  }

  /** Withdraws 100, and then runs {@code concurrentAction} while the reset cannot read. */
  private CompletableFuture<ResetWorkflowResponse> resetLongHistory(
      ResetWorkflowRequest.Builder request, Runnable concurrentAction) {
    if (partition.getHead(STREAM).getNextPosition() == 0) {
      sendDeposits(LONG_DEPOSIT_COUNT);
    }
    worker.sendSignal(STREAM, "Withdraw", "{'amount':100}");
    return runDuringScan(request, concurrentAction);
  }
}
