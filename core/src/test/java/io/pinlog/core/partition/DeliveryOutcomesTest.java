package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Deliveries;
import io.pinlog.api.Failures;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.DeliveryStatus;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryOutcomesTest extends PartitionFixture {
  private final long epoch = deployApplication();

  @Test
  void firstOutcomeHolds() {
    Delivery refusal = applySuccessfully(createRefusal(CLAIM, 1, "first")).getDelivery();

    assertRefused(ErrorCode.REJECTED, createAppend(CLAIM, epoch, 0, createSignal(1)));
    applySuccessfully(createAppend(CLAIM, epoch, 0, createSignal(2)));

    assertThat(applySuccessfully(createRefusal(CLAIM, 1, "second")).getDelivery())
        .isEqualTo(refusal);
    assertThat(applySuccessfully(createRefusal(CLAIM, 2, "late")).getDelivery().getStatus())
        .isEqualTo(DeliveryStatus.DELIVERY_APPLIED);
    assertThat(listRefusals(ListDeliveriesRequest.newBuilder()).getDeliveriesList())
        .containsExactly(refusal);
    assertThat(getPartitionState().getRefusedDeliveryCount()).isEqualTo(1);
  }

  @Test
  void withdrawalDeletesOnlyTheRevocableRefusalThatItHasRead() {
    Request signal = createAppend(CLAIM, epoch, 0, createSignal(1));
    Delivery first = applySuccessfully(createOperatorRefusal(/* revocable= */ true)).getDelivery();
    Delivery second = applySuccessfully(createOperatorRefusal(/* revocable= */ true)).getDelivery();
    applySuccessfully(createRefusal(CLAIM, 1, "an attempt that the refusal has rejected"));

    applySuccessfully(createWithdrawal(first));
    assertRefused(ErrorCode.REJECTED, signal);
    applySuccessfully(createWithdrawal(second));
    applySuccessfully(signal);
    assertThat(listRefusals(ListDeliveriesRequest.newBuilder()).getDeliveriesList()).isEmpty();
  }

  @Test
  void operatorMakesARevocableRefusalFinal() {
    for (boolean revocable : List.of(true, false, true)) {
      applySuccessfully(createOperatorRefusal(revocable));
    }

    applySuccessfully(
        createWithdrawal(listRefusals(ListDeliveriesRequest.newBuilder()).getDeliveries(0)));

    assertRefused(ErrorCode.REJECTED, createAppend(CLAIM, epoch, 0, createSignal(1)));
  }

  @Test
  void deliveryCannotFollowALaterOne() {
    applySuccessfully(createAppend(CLAIM, epoch, 0, createSignal(2)));

    assertRefused(ErrorCode.REJECTED, createAppend(CLAIM, epoch, 1, createSignal(1)));
  }

  @Test
  void listingFiltersAndContinuesAtItsCursor() {
    for (int position = 0; position < 6; position++) {
      applySuccessfully(createRefusal(position % 2 == 0 ? CLAIM : "other/1", position, "reason"));
    }
    var request = ListDeliveriesRequest.newBuilder().setReceiver("claim").setMaxDeliveryCount(2);

    ListDeliveriesResponse first = listRefusals(request);
    ListDeliveriesResponse second = listRefusals(request.setCursor(first.getCursor()));

    assertThat(first.getDeliveriesList())
        .map(delivery -> delivery.getId().getPosition())
        .containsExactly(0L, 2L);
    assertThat(second.getDeliveriesList())
        .map(delivery -> delivery.getId().getPosition())
        .containsExactly(4L);
    assertThat(second.getCursor()).isEmpty();
  }

  @Test
  void restoreKeepsRefusalsAndOrder() {
    applySuccessfully(createAppend(CLAIM, epoch, 0, createSignal(2)));
    applySuccessfully(createRefusal(CLAIM, 3, "reason"));
    BackupResponse catalog =
        queryBackup(BackupQuery.newBuilder().setGetCatalog(Empty.getDefaultInstance()));
    var batch =
        RestoreBatch.newBuilder()
            .addChanges(
                StreamChange.newBuilder()
                    .setStreamId(CLAIM)
                    .setRecord(loadStream(CLAIM).getRecords(0)))
            .addAllImportEntries(
                queryBackup(
                        BackupQuery.newBuilder()
                            .setClientFeatureLevel(FeatureLevels.FIFTH_LEVEL)
                            .setReadImportEntries(TableEntry.getDefaultInstance()))
                    .getImportEntriesList());

    machine = new PartitionStateMachine(new InMemoryHistoryStore(), Slots.ALL);
    applyRestore(RestoreCommand.newBuilder().setBegin(Empty.getDefaultInstance()));
    applyRestore(RestoreCommand.newBuilder().setLoad(batch));
    applyRestore(RestoreCommand.newBuilder().setActivate(catalog));

    long restoredEpoch = loadStream(CLAIM).getOwnership().getEpoch();
    assertRefused(ErrorCode.REJECTED, createAppend(CLAIM, restoredEpoch, 1, createSignal(1)));
    assertRefused(ErrorCode.REJECTED, createAppend(CLAIM, restoredEpoch, 1, createSignal(3)));
    applySuccessfully(createAppend(CLAIM, restoredEpoch, 1, createSignal(4)));
    assertThat(getPartitionState().getRefusedDeliveryCount()).isEqualTo(1);
  }

  static Request createRefusal(String receiverId, long position, String message) {
    return createRequest(
        StoreCommand.newBuilder()
            .setRefuseDelivery(
                Delivery.newBuilder()
                    .setId(createId(position))
                    .setReceiverId(receiverId)
                    .setFailure(Failures.createFailure(ErrorCode.REJECTED, message))));
  }

  static Request createOperatorRefusal(boolean revocable) {
    Request.Builder request = createRefusal(CLAIM, 1, "").toBuilder();
    request
        .getStoreCommandBuilder()
        .getRefuseDeliveryBuilder()
        .setFailure(Deliveries.createOperatorRefusal(""))
        .setRevocable(revocable);
    return request.build();
  }

  static Request createWithdrawal(Delivery refusal) {
    return createRequest(StoreCommand.newBuilder().setWithdrawRefusal(refusal));
  }

  private static StreamRecord.Builder createSignal(long position) {
    return createStep(Deliveries.createRequestId(createId(position)))
        .setDeliveryId(createId(position));
  }

  private static DeliveryId createId(long position) {
    return DeliveryId.newBuilder().setSenderId("shipment/1").setPosition(position).build();
  }

  private ListDeliveriesResponse listRefusals(ListDeliveriesRequest.Builder request) {
    return getResult(
            executeQuery(StoreQuery.newBuilder().setListDeliveries(request.setRefused(true))))
        .getListDeliveries();
  }

  private BackupResponse queryBackup(BackupQuery.Builder query) {
    return machine.executeQuery(Request.newBuilder().setBackupQuery(query).build()).getBackup();
  }

  private void applyRestore(RestoreCommand.Builder command) {
    applySuccessfully(
        Request.newBuilder().setRestoreCommand(command.setBackupId("backup")).build());
  }
}
