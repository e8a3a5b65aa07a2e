package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.StoreQuery;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stream keeps running while a reset reads its long history. */
class LongResetTest extends WorkerTestBase {
  private static final int DEPOSIT_COUNT = 5_000;

  private final CompletableFuture<Boolean> scansAllowed = new CompletableFuture<>();
  private final AtomicInteger scanCount = new AtomicInteger();
  private final ResetWorkflowRequest.Builder request =
      ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setRequestId("reset");

  @BeforeEach
  void appendHistory() {
    for (int count = 0; count < DEPOSIT_COUNT; count += 1000) {
      IntStream.range(count, count + 1000)
          .mapToObj(index -> worker.startDeposit(STREAM, "r" + index, 1))
          .toList()
          .forEach(deposit -> await(deposit));
    }
    worker.sendSignal(STREAM, "Withdraw", "{'amount':100}");
  }

  @Test
  void undoAppliesAConcurrentSignalWithoutAnotherScan() {
    request.setUndoSignal("Withdraw");
    await(resetDuring(() -> {}));

    // One scan finds the target, and one plans the record.
    assertThat(scanCount).hasValue(2);
    assertThat(await(worker.client.resetWorkflow(request.build())).getDuplicate()).isTrue();
    restartWorker();
    assertThat(worker.getBalance(STREAM)).isEqualTo(DEPOSIT_COUNT + 7);
  }

  @Test
  void retryJoinsTheRunningReset() {
    request.setUndoSignal("Withdraw");
    CompletableFuture<CompletableFuture<ResetWorkflowResponse>> retry = new CompletableFuture<>();
    ResetWorkflowResponse response =
        await(
            resetDuring(
                () -> {
                  retry.complete(worker.client.resetWorkflow(request.build()));
                  worker.awaitLink();
                }));

    assertThat(await(retry.join()).getRecord().getDigest())
        .isEqualTo(response.getRecord().getDigest());
    assertThat(scanCount).hasValue(2);
    assertThat(response.getRecord().getPosition()).isEqualTo(DEPOSIT_COUNT + 2);
    assertThat(worker.getBalance(STREAM)).isEqualTo(DEPOSIT_COUNT + 7);
  }

  @Test
  void resetToAPositionKeepsAConcurrentSignal() {
    holdScans();
    var reset = worker.client.resetWorkflow(request.setToPosition(9).build());
    waitUntil(() -> scanCount.get() > 0);
    var deposit = worker.startDeposit(STREAM, "concurrent", 7);
    worker.awaitLink();
    scansAllowed.complete(true);

    assertThat(await(deposit).getPosition()).isGreaterThan(await(reset).getRecord().getPosition());
    assertThat(worker.getBalance(STREAM)).isEqualTo(17);
  }

  @Test
  void concurrentMatchBecomesTheTarget() {
    request.setUndoSignal("Withdraw");
    await(resetDuring(() -> worker.sendSignal(STREAM, "Withdraw", "{'amount':30}")));

    assertThat(worker.getBalance(STREAM)).isEqualTo(DEPOSIT_COUNT - 100 + 7);
  }

  @Test
  void concurrentDeployInvalidatesThePlan() {
    request.setUndoSignal("Withdraw");
    ResetWorkflowResponse response =
        await(
            resetDuring(
                () -> {
                  partition.deployVersions(assignVersion(1, AccountReleases.FIXED));
                  waitUntil(
                      () ->
                          worker.runtime.getContext().getOwnedApplications().stream()
                              .anyMatch(
                                  owned ->
                                      owned
                                          .deployment()
                                          .getCurrentRelease()
                                          .equals(AccountReleases.FIXED)));
                }));

    assertThat(response.getRecord().getRelease()).isEqualTo(AccountReleases.FIXED);
    assertThat(worker.getBalance(STREAM)).isEqualTo(DEPOSIT_COUNT + 7);
  }

  @Test
  void refusalNeedsNoScanThatHoldsTheStream() {
    request.setUndoClose(true);
    assertFailure(resetDuring(() -> {}), ErrorCode.REJECTED);

    assertThat(scanCount).hasValue(1);
  }

  private void holdScans() {
    worker.network =
        storeRequest -> {
          StoreQuery query = storeRequest.getStoreQuery();
          if (!query.hasReadStream() || query.getReadStream().getFromPosition() > 0) {
            return partition.execute(storeRequest);
          }
          scanCount.incrementAndGet();
          return scansAllowed.thenCompose(_ -> partition.execute(storeRequest));
        };
  }

  /** Deposits 7 and runs {@code action} while the reset's first scan is held. */
  private CompletableFuture<ResetWorkflowResponse> resetDuring(Runnable action) {
    holdScans();
    CompletableFuture<ResetWorkflowResponse> reset = worker.client.resetWorkflow(request.build());
    try {
      waitUntil(() -> scanCount.get() > 0);
      assertThat(worker.startDeposit(STREAM, "concurrent", 7))
          .succeedsWithin(Duration.ofMinutes(1));
      action.run();
    } finally {
      scansAllowed.complete(true);
    }
    return reset;
  }
}
