package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P11: a signal between workflows is applied once and in order, or has one final refusal. */
class DeliveryTest extends WorkerTestBase {
  private final DeliveryClient deliveries =
      new DeliveryClient(
          request ->
              worker.host.handleRequest(request).thenCompose(TestPartition::convertResponse));

  /** A level cannot be lowered, so each test raises it as needed. */
  DeliveryTest() {
    partition.featureLevel = FeatureLevels.FIRST_LEVEL;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void signalsOnWhichTheShadowThrowsArriveAfterFinalization(int featureLevel) {
    startPartition(featureLevel, AccountReleases.FAILING_TRANSFER);
    sendTransfer(OTHER_STREAM, 3);
    waitForPendingCause(ErrorCode.LOGIC_FAILED);
    var sender = assignVersion(2, AccountReleases.FAILING_TRANSFER);

    partition.deployVersions(
        assignVersion(1, AccountReleases.FIXED).setShadowRelease(AccountReleases.ORIGINAL), sender);
    waitForPendingCause(ErrorCode.UNKNOWN_VERSION);
    partition.deployVersions(assignVersion(1, AccountReleases.FIXED), sender);

    waitForBalance(OTHER_STREAM, 21);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void formerOwnerCannotDeliverARefusedSignal(int featureLevel) {
    startPartition(featureLevel, AccountReleases.REFUSAL_HANDLER);
    Request delayed = holdDelivery();
    restartWorker();
    waitForBalance(STREAM, 1000);
    restartWorker();
    worker.sendDeposit(OTHER_STREAM, 50);

    assertFailure(
        partition.execute(delayed), featureLevel == 1 ? ErrorCode.CONFLICT : ErrorCode.REJECTED);

    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(50);
    assertThat(worker.getBalance(STREAM)).isEqualTo(1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusalHoldsBeforeTheSenderHasRecordedIt(int featureLevel) {
    startPartition(featureLevel, AccountReleases.REFUSAL_HANDLER);
    Request delivery = holdDelivery();
    Failure refusal = assertFailure(partition.execute(delivery), ErrorCode.REJECTED);
    worker.sendDeposit(OTHER_STREAM, 50);

    assertThat(assertFailure(partition.execute(delivery), ErrorCode.REJECTED)).isEqualTo(refusal);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusalAtTheFirstLevelHoldsUnderAnotherOwner(int laterFeatureLevel) {
    startPartition(1, AccountReleases.REFUSAL_HANDLER);
    Request.Builder delivery = holdDelivery().toBuilder();
    // No task has this ID, so it stands for a delivery whose sender is slow to record the outcome.
    SignalRequest.Builder signal = delivery.getWorkflowBuilder().getSignalBuilder();
    signal.getDeliveryIdBuilder().setPosition(100);
    signal.setRequestId(Deliveries.createRequestId(signal.getDeliveryId()));
    assertFailure(partition.execute(delivery.build()), ErrorCode.REJECTED);

    partition.featureLevel = laterFeatureLevel;
    restartWorker();
    waitForBalance(STREAM, 1000);
    worker.sendDeposit(OTHER_STREAM, 50);

    assertFailure(partition.execute(delivery.build()), ErrorCode.REJECTED);
    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(50);
  }

  @Test
  void delayedWriteOfARefusalDoesNotRefuseAnAppliedSignal() {
    startPartition(1, AccountReleases.REFUSAL_HANDLER);
    Request delivery = holdDelivery();
    CompletableFuture<Request> write = new CompletableFuture<>();
    worker.interceptNext(
        request -> request.getStoreCommand().hasWriteValues(),
        request -> {
          write.complete(request);
          return CompletableFuture.failedFuture(
              new PinlogException(ErrorCode.UNAVAILABLE, "The request timed out"));
        });
    assertFailure(partition.execute(delivery), ErrorCode.UNAVAILABLE);
    worker.sendDeposit(OTHER_STREAM, 50);
    Response applied = Futures.await(partition.execute(delivery));

    Futures.await(partition.execute(Futures.await(write)));

    assertThat(Futures.await(partition.execute(delivery))).isEqualTo(applied);
  }

  @Test
  void receiverWaitsForTheGenerationOfTheSender() {
    worker.sendDeposit(STREAM, 0);
    Request.Builder delivery = holdDelivery().toBuilder();
    SignalRequest.Builder signal = delivery.getWorkflowBuilder().getSignalBuilder();
    signal.setMinGeneration(signal.getMinGeneration() + 1);

    assertFailure(partition.execute(delivery.build()), ErrorCode.UNKNOWN_VERSION);
    partition.deployVersions(assignVersion(1, AccountReleases.ORIGINAL));
    worker.sendDeposit(STREAM, 0);
    Futures.await(partition.execute(delivery.build()));

    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(1);
  }

  @Test
  void missingWorkflowIsAFinalRefusal() {
    startPartition(2, AccountReleases.REFUSAL_HANDLER);
    sendTransfer("account/missing", 1);

    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);

    StreamRecord outcome = partition.readRecords(STREAM).getLast();
    assertThat(outcome.getPayload().getType()).isEqualTo("SignalFailed");
    assertThat(outcome.hasRefusedSignal()).isFalse();
    assertThat(listDeliveries(true))
        .map(refusal -> refusal.getFailure().getCode())
        .containsExactly(ErrorCode.NOT_FOUND);
  }

  @Test
  void signalToAnUnknownTypeIsPendingUntilAnOperatorFailsIt() {
    startPartition(2, AccountReleases.REFUSAL_HANDLER);
    sendTransfer("unknown/b", 2);
    waitForPendingCause(ErrorCode.NOT_FOUND);
    DeliveryId second = listDeliveries(false).get(1).getId();

    Delivery refusal = Futures.await(deliveries.failDelivery(second, "misspelled"));

    assertThat(Futures.await(deliveries.failDelivery(second, "repeated"))).isEqualTo(refusal);
    assertThat(listDeliveries(true)).containsExactly(refusal);
    assertThat(listDeliveries(false)).hasSize(1);
    assertThat(worker.getBalance(STREAM)).isEqualTo(2000);
  }

  @Test
  void requestIdOfASignalsCancellationHasNoOtherUse() {
    startPartition(FeatureLevels.THIRD_LEVEL, AccountReleases.REFUSAL_HANDLER);
    sendTransfer("unknown/b", 2);
    waitForPendingCause(ErrorCode.NOT_FOUND);
    // The second signal has no attempts, because the first is pending.
    List<String> taskIds =
        listDeliveries(false).stream()
            .map(delivery -> "signal:" + Deliveries.formatId(delivery.getId()))
            .toList();
    var request = CancelTaskRequest.newBuilder().setStreamId(STREAM).setRequestId("repair");

    Futures.await(worker.client.cancelTask(request.setTaskId(taskIds.get(1)).build()));

    Futures.await(worker.client.cancelTask(request.build()));
    assertFailure(
        worker.client.cancelTask(request.setTaskId(taskIds.get(0)).build()), ErrorCode.CONFLICT);
    Delivery refusal = listDeliveries(true).getFirst();
    assertThat(Futures.await(deliveries.failDelivery(refusal.getId(), ""))).isEqualTo(refusal);
    assertThat(listDeliveries(false)).hasSize(1);
    restartWorker();
    assertThat(worker.getBalance(STREAM)).isEqualTo(2000);
  }

  @Test
  void cancelledSignalStaysRefusedAfterAResetDiscardsItsStep() {
    startPartition(FeatureLevels.THIRD_LEVEL, AccountReleases.REFUSAL_HANDLER);
    sendTransfer("unknown/b", 1);
    waitForPendingCause(ErrorCode.NOT_FOUND);
    var id = listDeliveries(false).getFirst().getId();
    var request = CancelTaskRequest.newBuilder().setStreamId(STREAM).setRequestId("repair");
    Futures.await(
        worker.client.cancelTask(request.setTaskId("signal:" + Deliveries.formatId(id)).build()));
    var reset = ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setRequestId("reset");

    Futures.await(worker.client.resetWorkflow(reset.setToPosition(0).build()));

    assertThat(Futures.await(deliveries.failDelivery(id, "")))
        .isEqualTo(listDeliveries(true).getFirst());
  }

  @Test
  void operatorCannotFailAnAppliedSignal() {
    partition.featureLevel = FeatureLevels.SECOND_LEVEL;
    partition.sendAssignment();
    worker.sendDeposit(STREAM, 0);
    Futures.await(partition.execute(holdDelivery()));

    assertFailure(
        deliveries.failDelivery(listDeliveries(false).getFirst().getId(), ""), ErrorCode.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorCannotFailASignalThatADeletedReceiverApplied(boolean isSenderReset) {
    partition.featureLevel = FeatureLevels.SECOND_LEVEL;
    partition.sendAssignment();
    worker.sendDeposit(STREAM, 0);
    if (isSenderReset) {
      Futures.await(partition.execute(holdDelivery()));
      var reset = ResetWorkflowRequest.newBuilder().setStreamId(STREAM).setRequestId("reset");
      Futures.await(worker.client.resetWorkflow(reset.setToPosition(0).build()));
    } else {
      sendTransfer(OTHER_STREAM, 1);
      waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    }
    worker.sendSignal(OTHER_STREAM, "Close", "{}");
    Request.Builder deletion = Request.newBuilder().setSlot(Slots.computeSlot(OTHER_STREAM));
    deletion
        .getStoreCommandBuilder()
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .setTimeMs(1)
        .addTargetsBuilder()
        .setStreamId(OTHER_STREAM)
        .setRecordCount(2);
    Futures.await(partition.execute(deletion.build()));
    assertFailure(worker.client.getWorkflow(OTHER_STREAM), ErrorCode.STREAM_DELETED);
    var retry = RetryTaskRequest.newBuilder().setStreamId(OTHER_STREAM).setTaskId("effect:0:0");
    assertFailure(worker.client.retryTask(retry.build()), ErrorCode.STREAM_DELETED);

    assertFailure(
        deliveries.failDelivery(Deliveries.parseId(STREAM, "1:0"), ""), ErrorCode.CONFLICT);
  }

  @Test
  void receiverOfAFirstLevelSignalIsDeletedOnlyAfterItsSenderHasRecordedIt() {
    worker.sendDeposit(STREAM, 0);
    Futures.await(partition.execute(holdDelivery()));
    worker.sendSignal(OTHER_STREAM, "Close", "{}");
    // The sender's version is not served, so it cannot record the outcome.
    partition.deployVersions(assignVersion(2, AccountReleases.SECOND_VERSION));
    partition.featureLevel = FeatureLevels.SECOND_LEVEL;
    restartWorker();
    worker.sendDeposit("account/handoff", 0);

    assertThatThrownBy(() -> DeletionFenceTest.deleteWorkflow(worker, OTHER_STREAM))
        .hasMessageContaining("which that sender has not recorded yet");

    partition.deployVersions(assignVersion(1, AccountReleases.ORIGINAL));
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == 3);
    assertThat(partition.readRecords(STREAM).getLast()).matches(Deliveries::isDelivered);
    DeletionFenceTest.deleteWorkflow(worker, OTHER_STREAM);
  }

  @Test
  void refusedDeliveryInABacklogDoesNotCostEverySignalAnAppend() {
    startPartition(2, AccountReleases.REFUSAL_HANDLER);
    Request delivery = holdDelivery();
    assertFailure(partition.execute(delivery), ErrorCode.REJECTED);
    Runnable releaseAppend =
        worker.holdAppend(
            () -> {
              var _ = worker.startDeposit(OTHER_STREAM, "first", 50);
            });
    CompletableFuture<Response> retry = partition.execute(delivery);
    worker.awaitLink();
    var backlog =
        IntStream.range(0, 500)
            .mapToObj(index -> worker.startDeposit(OTHER_STREAM, "r" + index, 1))
            .toList();
    worker.appendCount.set(0);
    releaseAppend.run();

    assertFailure(retry, ErrorCode.REJECTED);
    backlog.forEach(Futures::await);
    assertThat(worker.appendCount).hasValueLessThan(50);
    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(550);
  }

  @Test
  void oversizedOutputOfTheReceiverLeavesTheSignalPending() {
    worker.sendDeposit(STREAM, 0);
    ByteString faulty =
        AccountReleases.compileRelease(
            AccountReleases.SOURCE
                .replace("version = 1", "version = 2")
                .replace("new Deposit(deposit.amount())", "new Fail(\"x\".repeat(5 << 20))"));
    partition.deployVersions(assignVersion(1, AccountReleases.ORIGINAL), assignVersion(2, faulty));

    sendTransfer(OTHER_STREAM, 1);

    waitForPendingCause(ErrorCode.LIMIT_EXCEEDED);
  }

  /** Creates the receiver on the original release, and the sender on {@code senderRelease}. */
  private void startPartition(int featureLevel, ByteString senderRelease) {
    partition.featureLevel = featureLevel;
    worker.sendDeposit(OTHER_STREAM, 0);
    partition.deployVersions(
        assignVersion(1, AccountReleases.ORIGINAL), assignVersion(2, senderRelease));
    worker.sendDeposit(STREAM, 0);
  }

  private void sendTransfer(String receiverId, int count) {
    worker.sendSignal(
        STREAM, "Transfer", "{'target':'%s','count':%d}".formatted(receiverId, count));
  }

  /** Sends one signal, and returns its request, which the network neither delivers nor fails. */
  private Request holdDelivery() {
    CompletableFuture<Request> held = new CompletableFuture<>();
    worker.interceptNext(
        Request::hasWorkflow,
        request -> {
          held.complete(request);
          return new CompletableFuture<>();
        });
    sendTransfer(OTHER_STREAM, 1);
    return Futures.await(held);
  }

  private void waitForPendingCause(ErrorCode code) {
    waitUntil(
        () ->
            listDeliveries(false).stream()
                .anyMatch(delivery -> delivery.getFailure().getCode() == code));
  }

  private List<Delivery> listDeliveries(boolean refused) {
    return Futures.await(
            deliveries.listDeliveries(
                ListDeliveriesRequest.newBuilder().setRefused(refused).build()))
        .getDeliveriesList();
  }
}
