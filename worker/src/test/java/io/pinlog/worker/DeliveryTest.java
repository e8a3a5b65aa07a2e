package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.WriteValuesRequest;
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

  @Test
  void signalsOnWhichTheShadowThrowsArriveAfterFinalization() {
    startPartition(AccountReleases.FAILING_TRANSFER);
    sendTransfer(OTHER_STREAM, 3);
    waitForPendingCause(ErrorCode.LOGIC_FAILED);
    var sender = assignVersion(2, AccountReleases.FAILING_TRANSFER);

    partition.deployVersions(
        assignVersion(1, AccountReleases.FIXED).setShadowRelease(AccountReleases.ORIGINAL), sender);
    waitForPendingCause(ErrorCode.UNKNOWN_VERSION);
    partition.deployVersions(assignVersion(1, AccountReleases.FIXED), sender);

    waitForBalance(OTHER_STREAM, 21);
  }

  @Test
  void undecodableSignalStaysPendingForASenderOfTheThirdLevel() {
    try (TestPartition earlier = new TestPartition()) {
      earlier.featureLevel = FeatureLevels.THIRD_LEVEL;
      earlier.deployVersions(assignVersion(1, AccountReleases.ORIGINAL));
      worker = earlier.startWorker();
      worker.sendDeposit(STREAM, 0);
      worker.sendDeposit(OTHER_STREAM, 0);
      Request.Builder delivery = holdDelivery().toBuilder();
      delivery
          .getWorkflowBuilder()
          .getSignalBuilder()
          .getPayloadBuilder()
          .setData(ByteString.copyFromUtf8("{\"amount\":[]}"));

      Failure failure =
          assertFailure(earlier.execute(delivery.build()), ErrorCode.INVALID_ARGUMENT);

      assertThat(failure.getReason()).isEqualTo(Deliveries.INCOMPATIBLE_REASON);
      assertThat(failure.getFromServingRelease()).isFalse();
    }
  }

  @Test
  void formerOwnerCannotDeliverARefusedSignal() {
    startPartition(AccountReleases.REFUSAL_HANDLER);
    Request delayed = holdDelivery();
    restartWorker();
    waitForBalance(STREAM, 1000);
    restartWorker();
    worker.sendDeposit(OTHER_STREAM, 50);

    assertFailure(partition.execute(delayed), ErrorCode.REJECTED);

    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(50);
    assertThat(worker.getBalance(STREAM)).isEqualTo(1000);
  }

  @Test
  void refusalHoldsBeforeTheSenderHasRecordedIt() {
    startPartition(AccountReleases.REFUSAL_HANDLER);
    Request delivery = holdDelivery();
    Failure refusal = assertFailure(partition.execute(delivery), ErrorCode.REJECTED);
    worker.sendDeposit(OTHER_STREAM, 50);

    assertThat(assertFailure(partition.execute(delivery), ErrorCode.REJECTED)).isEqualTo(refusal);
  }

  @Test
  void refusalOfTheFirstLevelHolds() {
    startPartition(AccountReleases.REFUSAL_HANDLER);
    Request.Builder delivery = holdDelivery().toBuilder();
    // No task has this ID, so it stands for a delivery whose sender is slow to record the outcome.
    SignalRequest.Builder signal = delivery.getWorkflowBuilder().getSignalBuilder();
    signal.getDeliveryIdBuilder().setPosition(100);
    signal.setRequestId(Deliveries.createRequestId(signal.getDeliveryId()));
    Delivery.Builder refusal =
        Deliveries.createDelivery(signal.getDeliveryId(), OTHER_STREAM, signal.getPayload(), 1)
            .toBuilder()
            .setFailure(Deliveries.createOperatorRefusal("refused"));
    Futures.await(
        partition.store.writeValues(
            TestPartition.GROUP_ID,
            WriteValuesRequest.newBuilder()
                .setApplication(partition.getState().getApplications(0).getApplication())
                .setOwner(worker.runtime.getContext().getOwner())
                .setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE)
                .addEntries(
                    KeyValue.newBuilder()
                        .setSlot(Slots.computeSlot(OTHER_STREAM))
                        .setKey(signal.getRequestIdBytes())
                        .setValue(refusal.build().toByteString()))
                .build()));
    worker.sendDeposit(OTHER_STREAM, 0);

    restartWorker();
    waitForBalance(STREAM, 1000);
    worker.sendDeposit(OTHER_STREAM, 50);

    assertFailure(partition.execute(delivery.build()), ErrorCode.REJECTED);
    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(50);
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
  void signalWithAnotherShapeIsNotRefusedFinally() {
    worker.sendDeposit(STREAM, 0);
    Request delivery = holdDelivery();
    Request.Builder mismatched = delivery.toBuilder();
    mismatched
        .getWorkflowBuilder()
        .getSignalBuilder()
        .setPayload(TestWorker.createPayload("Deposit", "{'cents':1}"));

    Failure failure =
        assertFailure(partition.execute(mismatched.build()), ErrorCode.INVALID_ARGUMENT);

    assertThat(Deliveries.isFinalRefusal(failure)).isFalse();
    assertThat(listDeliveries(true)).isEmpty();
    Futures.await(partition.execute(delivery));
    assertThat(worker.getBalance(OTHER_STREAM)).isEqualTo(1);
  }

  @Test
  void missingWorkflowIsAFinalRefusal() {
    startPartition(AccountReleases.REFUSAL_HANDLER);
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
    startPartition(AccountReleases.REFUSAL_HANDLER);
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
    startPartition(AccountReleases.REFUSAL_HANDLER);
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
    startPartition(AccountReleases.REFUSAL_HANDLER);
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
    worker.sendDeposit(STREAM, 0);
    Futures.await(partition.execute(holdDelivery()));

    assertFailure(
        deliveries.failDelivery(listDeliveries(false).getFirst().getId(), ""), ErrorCode.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorCannotFailASignalThatADeletedReceiverApplied(boolean isSenderReset) {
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
    // A record of level 1 has the delivery's request ID, but not its ID.
    Request.Builder delivery = holdDelivery().toBuilder();
    delivery.getWorkflowBuilder().getSignalBuilder().clearDeliveryId();
    Futures.await(partition.execute(delivery.build()));
    worker.sendSignal(OTHER_STREAM, "Close", "{}");
    // The sender's version is not served, so it cannot record the outcome.
    partition.deployVersions(assignVersion(2, AccountReleases.SECOND_VERSION));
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
    startPartition(AccountReleases.REFUSAL_HANDLER);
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
  private void startPartition(ByteString senderRelease) {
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
