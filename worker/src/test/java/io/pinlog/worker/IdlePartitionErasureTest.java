package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PurgeReport;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;
import io.pinlog.worker.retention.RetentionExtension;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Erasure in a partition that has applied no command since the cluster reached feature level 3. */
class IdlePartitionErasureTest extends WorkerTestBase {
  private RetentionExtension retention;

  @BeforeEach
  void createExtension() {
    retention = new RetentionExtension(worker.runtime.getContext());
    String owner = worker.runtime.getContext().getOwner();
    waitUntil(
        () -> await(partition.store.loadHead(STREAM)).getOwnership().getOwner().equals(owner));
  }

  @AfterEach
  void closeExtension() {
    retention.close();
  }

  @Test
  void receiverThatHasOnlyRefusalsCanBeDeleted() {
    Delivery.Builder delivery = Delivery.newBuilder().setReceiverId(STREAM);
    delivery.getIdBuilder().setSenderId(OTHER_STREAM);
    delivery.getFailureBuilder().setCode(ErrorCode.NOT_FOUND).setMessage("Not started");
    await(
        partition.execute(
            Request.newBuilder()
                .setSlot(Slots.computeSlot(STREAM))
                .setStoreCommand(StoreCommand.newBuilder().setRefuseDelivery(delivery))
                .build()));

    assignPartition();

    Request.Builder request = Request.newBuilder().setSlot(Slots.computeSlot(STREAM));
    request.getRetentionBuilder().getDeleteWorkflowBuilder().setStreamId(STREAM);
    retention.handleRequest(request.build());
    assertFailure(partition.store.loadHead(STREAM), ErrorCode.STREAM_DELETED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobOrPurgeConvertsAllHandoffs(boolean purges) {
    StoreCommand.Builder command = StoreCommand.newBuilder();
    command.getDeclareStreamTypeBuilder().setStreamType("log");
    await(
        partition.execute(
            Request.newBuilder()
                .setGroupId(TestPartition.GROUP_ID)
                .setStoreCommand(command)
                .build()));
    for (int index = 0; index < 600; index++) {
      String streamId = "log/" + index;
      command.getHandoffBuilder().setStreamId(streamId).setNewOwner("other").setRequestId("take");
      await(
          partition.execute(
              Request.newBuilder()
                  .setSlot(Slots.computeSlot(streamId))
                  .setStoreCommand(command)
                  .build()));
    }
    partition.putValue(
        Table.CATALOG, ByteString.copyFromUtf8("handoff-conversion"), Keys.encodeLong(0));
    assertThat(hasUnconvertedHandoffs()).isTrue();

    if (purges) {
      assertThat(preparePurge().getPendingWorkList()).isEmpty();
      assertThat(hasUnconvertedHandoffs()).isFalse();
    } else {
      assignPartition();
      waitUntil(() -> !hasUnconvertedHandoffs());
    }
  }

  private boolean hasUnconvertedHandoffs() {
    Request.Builder request = Request.newBuilder().setSlot(0).setPartitionSlots(Slots.ALL);
    request.getStoreQueryBuilder().getGetPartitionStateBuilder();
    return await(partition.execute(request.build()))
        .getStore()
        .getPartitionState()
        .getHasUnconvertedHandoffs();
  }

  private void assignPartition() {
    Assignment.Builder assignment = worker.runtime.getContext().getAssignment().toBuilder();
    assignment.getGroupsBuilder(0).setSlots(Slots.ALL);
    retention.onAssignmentChanged(assignment.build());
  }

  private PurgeReport preparePurge() {
    Request.Builder request =
        Request.newBuilder().setGroupId(TestPartition.GROUP_ID).setPartitionSlots(Slots.ALL);
    request.getRetentionBuilder().getPreparePurgeBuilder();
    return retention.handleRequest(request.build()).getRetention().getPurge();
  }
}
