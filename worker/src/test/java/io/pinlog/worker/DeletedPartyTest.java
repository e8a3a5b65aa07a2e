package io.pinlog.worker;

import static io.pinlog.worker.DeletionFenceTest.deleteWorkflow;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.client.DeliveryClient;
import io.pinlog.client.Futures;
import io.pinlog.worker.retention.RetentionExtension;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The refused deliveries whose receiver or sender is deleted. */
class DeletedPartyTest extends WorkerTestBase {
  private final DeliveryClient deliveries =
      new DeliveryClient(
          request ->
              worker.host.handleRequest(request).thenCompose(TestPartition::convertResponse));

  @BeforeEach
  void openAccounts() {
    worker.sendDeposit(STREAM, 0);
    worker.sendDeposit(OTHER_STREAM, 0);
  }

  @Test
  void refusalByADeletedReceiverIsListedUntilItsSenderIsDeleted() {
    Request applied = sendTransfer(OTHER_STREAM);
    closeAndDelete(OTHER_STREAM);

    sendTransfer(OTHER_STREAM);
    assertFailure(partition.execute(applied), ErrorCode.REJECTED);

    for (String receiver : List.of("", "account", OTHER_STREAM)) {
      assertThat(listRefusals(receiver))
          .map(refusal -> Deliveries.formatId(refusal.getId()) + refusal.getFailure().getReason())
          .containsExactly("3:0" + Deliveries.RECEIVER_DELETED_REASON);
    }
    assertThat(listRefusals(STREAM)).isEmpty();
    assertThat(partition.getState().getRefusedDeliveryCount()).isEqualTo(1);
    closeAndDelete(STREAM);
    assertThat(readCopiedEntries()).doesNotContain(STREAM, OTHER_STREAM);
  }

  @Test
  void purgeErasesADeletedSenderButItsSignalStaysRefused() {
    worker.sendSignal(OTHER_STREAM, "Close", "{}");
    Request refused = sendTransfer(OTHER_STREAM);
    preparePurge("first");
    assertThat(readCopiedEntries()).contains(STREAM);

    closeAndDelete(STREAM);
    preparePurge("second");

    var reset = ResetWorkflowRequest.newBuilder().setStreamId(OTHER_STREAM).setRequestId("reopen");
    Futures.await(worker.client.resetWorkflow(reset.setUndoClose(true).build()));
    assertFailure(partition.execute(refused), ErrorCode.REJECTED);
    assertThat(worker.getBalance(OTHER_STREAM)).isZero();
    assertThat(listRefusals("")).isEmpty();
    assertThat(readCopiedEntries()).doesNotContain(STREAM);
  }

  /** Returns the delivery's request, once the sender has recorded its outcome. */
  private Request sendTransfer(String receiverId) {
    CompletableFuture<Request> delivery = new CompletableFuture<>();
    worker.interceptNext(
        Request::hasWorkflow,
        request -> {
          delivery.complete(request);
          return partition.execute(request);
        });
    long position =
        worker
            .sendSignal(STREAM, "Transfer", "{'target':'" + receiverId + "','count':1}")
            .getPosition();
    waitUntil(() -> partition.getHead(STREAM).getNextPosition() == position + 2);
    return Futures.await(delivery);
  }

  private void closeAndDelete(String streamId) {
    worker.sendSignal(streamId, "Close", "{}");
    deleteWorkflow(worker, streamId);
  }

  private void preparePurge(String purgeId) {
    Request.Builder request =
        Request.newBuilder().setGroupId(TestPartition.GROUP_ID).setPartitionSlots(Slots.ALL);
    request.getRetentionBuilder().setPreparePurge(Empty.getDefaultInstance()).setPurgeId(purgeId);
    try (RetentionExtension retention = new RetentionExtension(worker.runtime.getContext())) {
      waitUntil(
          () ->
              retention
                      .handleRequest(request.build())
                      .getRetention()
                      .getPurge()
                      .getPendingWorkCount()
                  == 0);
    }
  }

  private List<Delivery> listRefusals(String receiver) {
    var request = ListDeliveriesRequest.newBuilder().setRefused(true).setReceiver(receiver);
    return deliveries.readPages(request.setMaxDeliveryCount(10).build(), 10).getDeliveriesList();
  }

  private String readCopiedEntries() {
    var query =
        BackupQuery.newBuilder()
            .setClientFeatureLevel(FeatureLevels.FIFTH_LEVEL)
            .setReadImportEntries(TableEntry.getDefaultInstance());
    return Futures.await(partition.execute(Request.newBuilder().setBackupQuery(query).build()))
        .toString();
  }
}
