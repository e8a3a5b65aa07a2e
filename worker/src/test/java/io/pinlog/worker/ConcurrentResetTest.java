package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A signal that arrives while a reset reads the history is applied after that reset. */
class ConcurrentResetTest extends WorkerTestBase {
  /** A long history, because a reset may be changed to read only those outside of the queue. */
  private static final int DEPOSIT_COUNT = 5_000;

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
    for (int count = 0; count < DEPOSIT_COUNT; count += 1000) {
      IntStream.range(count, count + 1000)
          .mapToObj(index -> worker.startDeposit(STREAM, "r" + index, 1))
          .toList()
          .forEach(deposit -> await(deposit));
    }
    worker.sendSignal(STREAM, "Withdraw", "{'amount':100}");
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
        worker.client.resetWorkflow(request.setStreamId(STREAM).setRequestId("reset").build());
    CompletableFuture<SignalResponse> signal;
    try {
      waitUntil(hasScanStarted::get);
      signal = worker.startSignal(STREAM, "concurrent", "Withdraw", "{'amount':30}");
      worker.awaitLink();
    } finally {
      scansAllowed.complete(true);
    }

    StreamRecord record = await(reset).getRecord();
    assertThat(record.getReset().getTargetPosition()).isEqualTo(DEPOSIT_COUNT - 1);
    assertThat(await(signal).getPosition()).isGreaterThan(record.getPosition());
    assertThat(worker.getBalance(STREAM)).isEqualTo(DEPOSIT_COUNT - 30);
  }
}
