package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Schedules;
import io.pinlog.api.SignalEvents;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AdoptRequest;
import io.pinlog.api.v1.BackupMarker;
import io.pinlog.api.v1.BackupReply;
import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryWitness;
import io.pinlog.api.v1.HoldResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.SignalEvent;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.core.history.BackupMarkerTable;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.replica.CorruptDataException;
import java.util.Arrays;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionBackupsTest extends PartitionFixture {
  private static final String BACKUP_ID = "backup";
  private static final Request BEGIN =
      createRestore(RestoreCommand.newBuilder().setBegin(Empty.getDefaultInstance()));
  private static final Request ADOPT =
      Request.newBuilder()
          .setBackupRequest(
              BackupRequest.newBuilder().setAdopt(AdoptRequest.newBuilder().setBackupId(BACKUP_ID)))
          .build();

  private final long epoch = deployApplication();

  @Test
  void markerContinuesOnlyAParentThatThePartitionHas() {
    BackupMarker first = addMarker(1, 0);
    assertThat(first.getLogIndex()).isEqualTo(machine.getAppliedIndex());
    assertThat(addMarker(2, 1).getParentId()).isEqualTo(1);
    assertThat(addMarker(1, 0)).isEqualTo(first);
    assertThat(addMarker(3, 2).getParentId()).isEqualTo(2);

    assertThat(addMarker(4, 1).getParentId()).isZero();
    assertThat(addMarker(5, 2).getParentId()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"5, true, true", "5, false, true", "4, true, false"})
  void markersOfOneKindOfBackupDoNotEvictTheOtherKind(
      int level, boolean isContinuous, boolean isKept) {
    PartitionFixture partition = new PartitionFixture() {};
    partition.featureLevel = level;
    Function<BackupMarker.Builder, BackupMarker> addMarker =
        marker ->
            partition
                .applyEntry(
                    Request.newBuilder()
                        .setBackupRequest(BackupRequest.newBuilder().setMark(marker))
                        .build())
                .getFirst()
                .getBackupReply()
                .getMarker();
    BackupMarker first =
        addMarker.apply(BackupMarker.newBuilder().setId(1).setIsContinuous(isContinuous));
    for (long id = 2; id < 100; id++) {
      var _ = addMarker.apply(BackupMarker.newBuilder().setId(id).setIsContinuous(!isContinuous));
    }

    assertThat(addMarker.apply(BackupMarker.newBuilder().setId(100).setParentId(1)).getParentId())
        .isEqualTo(isKept ? 1 : 0);
    assertThat(addMarker.apply(BackupMarker.newBuilder().setId(101).setParentId(2)).getParentId())
        .isZero();
    assertThat(first.getIsContinuous()).isEqualTo(isContinuous && isKept);
  }

  @Test
  void markerContinuesOnlyAParentWhoseWitnessThePartitionHas() {
    addMarker(1, 0);
    HistoryWitness first =
        applyBackupRequest(BackupRequest.newBuilder().setWitness(7)).getWitness();
    HistoryWitness.Builder later = first.toBuilder().setLogIndex(first.getLogIndex() + 1);

    assertThat(addMarker(2, 1, later.build()).getParentId()).isZero();
    applyBackupRequest(BackupRequest.newBuilder().setWitness(8));
    assertThat(addMarker(3, 1, later.build()).getParentId()).isZero();
    applyBackupRequest(BackupRequest.newBuilder().setWitness(7));
    assertThat(addMarker(4, 1, first).getParentId()).isEqualTo(1);
  }

  @Test
  void holdKeepsEachCommitAndReportsOnlyTheRefusalThatEndsADelivery() {
    DeliveryId id = DeliveryId.newBuilder().setSenderId("claim/2").build();
    Delivery.Builder delivery =
        Deliveries.createDelivery(id, CLAIM, Payload.getDefaultInstance(), 1).toBuilder();
    delivery.getFailureBuilder().setCode(ErrorCode.REJECTED);
    Request refusal = createRequest(StoreCommand.newBuilder().setRefuseDelivery(delivery));
    long low = machine.getAppliedIndex();

    try (CutHold hold = machine.getBackups().openHold()) {
      applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("first")));
      applySuccessfully(refusal);
      applySuccessfully(refusal);
      applySuccessfully(createAppend(CLAIM, epoch, 1, createStep("second")));
      HoldResponse sealed = hold.describeCommits(/* seals= */ true);

      assertThat(sealed.getCommitIndexesList())
          .containsExactly(low, low + 1, low + 2, low + 3, low + 4);
      assertThat(sealed.getEventsList())
          .containsExactly(
              SignalEvents.createEvent(
                  SignalEvent.Stage.DELIVERED, Deliveries.createRequestId(id), low + 2));
      assertThat(
              hold.selectView(low + 1).getStream(new StreamKey(CLAIM)).getHead().getNextPosition())
          .isEqualTo(1);
    }
  }

  @Test
  void holdReportsTheRepeatedRefusalOfANestedStart() {
    DeliveryId id = DeliveryId.newBuilder().setSenderId("claim/2").build();
    Delivery.Builder start =
        Deliveries.createDelivery(id, CLAIM, Payload.getDefaultInstance(), 1).toBuilder();
    start
        .getFailureBuilder()
        .setCode(ErrorCode.REJECTED)
        .setReason(Deliveries.PARENT_CLOSED_REASON);
    Request refusal = createRequest(StoreCommand.newBuilder().setRefuseDelivery(start));
    applySuccessfully(refusal);

    try (CutHold hold = machine.getBackups().openHold()) {
      applySuccessfully(refusal);

      assertThat(hold.describeCommits(/* seals= */ true).getEventsList())
          .containsExactly(
              SignalEvents.createEvent(
                  SignalEvent.Stage.DELIVERED,
                  Deliveries.createRequestId(id),
                  machine.getAppliedIndex()));
    }
  }

  @Test
  void holdReportsTheDecisionAndTheStartOfAScheduledRun() {
    Schedule schedule = Schedule.newBuilder().setStreamType("claim").setName("daily").build();
    String runId = Schedules.createStreamId(schedule, 1_000);
    StoreCommand.Builder decision = StoreCommand.newBuilder();
    decision
        .getWriteScheduleBuilder()
        .setName(Schedules.getName(schedule))
        .setOwner("worker")
        .getScheduleBuilder()
        .setApplication("freight")
        .setStarting(true)
        .getStatusBuilder()
        .setSchedule(schedule)
        .addWaitingTimesMs(1_000);
    long low = machine.getAppliedIndex();

    try (CutHold hold = machine.getBackups().openHold()) {
      applySuccessfully(createRequest(decision));
      applySuccessfully(createAppend(runId, epoch, 0, createStep("schedule:daily")));
      // Its revision is outdated, so it stores nothing.
      applySuccessfully(createRequest(decision));

      assertThat(hold.describeCommits(/* seals= */ true).getEventsList())
          .containsExactly(
              SignalEvents.createEvent(SignalEvent.Stage.DECIDED, runId, low + 1),
              SignalEvents.createEvent(SignalEvent.Stage.DELIVERED, runId, low + 2));
    }
  }

  @Test
  void splitEndsAHold() {
    try (CutHold hold = machine.getBackups().openHold()) {
      splitPartition();

      assertThatThrownBy(() -> hold.describeCommits(/* seals= */ false))
          .hasMessageContaining("missed a change");
    }
  }

  @Test
  void adoptionIsDurableAndHappensOnce() {
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("first")));
    BackupResponse activation = startEmptyPartition();
    addMarker(1, 0);

    applyEntry(BEGIN, ADOPT);
    store = store.copyDurableState();
    machine = new PartitionStateMachine(store, Slots.ALL);
    applySuccessfully(ADOPT);
    assertRefused(ErrorCode.UNAVAILABLE, createAppend(CLAIM, epoch, 1, createStep("second")));
    applySuccessfully(createRestore(RestoreCommand.newBuilder().setActivate(activation)));

    assertThat(readRequestIds(CLAIM)).containsExactly("first");
    assertRefused(ErrorCode.STALE_EPOCH, createAppend(CLAIM, epoch, 1, createStep("second")));
    try (HistoryView view = store.openView()) {
      assertThat(BackupMarkerTable.listMarkers(view)).isEmpty();
    }
  }

  @Test
  void replicaWithoutTheStagedStateCommitsNothingOfTheEntry() {
    startEmptyPartition();
    assertRefused(ErrorCode.CONFLICT, ADOPT);
    applySuccessfully(BEGIN);
    machine.getBackups().setStagedState((_, _) -> false);

    assertThatThrownBy(() -> applyEntry(ADOPT)).isInstanceOf(CorruptDataException.class);

    assertThatThrownBy(machine::finishBatch).isInstanceOf(CorruptDataException.class);
    assertThat(new PartitionStateMachine(store, Slots.ALL).getCatalog().getHasAdoptedState())
        .isFalse();
  }

  /** Stages what a backup has of the current partition, and returns its catalog. */
  private BackupResponse startEmptyPartition() {
    InMemoryHistoryStore staged = store;
    BackupResponse activation;
    try (HistoryView view = staged.openView()) {
      activation = CutHold.describeView(view);
    }
    HistoryTransaction transaction = staged.beginTransaction();
    Arrays.stream(Table.values())
        .filter(table -> !table.isInLayers())
        .forEach(table -> transaction.deletePrefix(table, ByteString.EMPTY));
    transaction.commit(staged.getAppliedIndex() + 1, ByteString.EMPTY);
    store = new InMemoryHistoryStore();
    machine = new PartitionStateMachine(store, Slots.ALL);
    machine
        .getBackups()
        .setStagedState(
            (backupId, consumer) -> {
              consumer.accept(staged);
              return backupId.equals(BACKUP_ID);
            });
    return activation;
  }

  private BackupMarker addMarker(long id, long parentId) {
    return addMarker(id, parentId, HistoryWitness.getDefaultInstance());
  }

  private BackupMarker addMarker(long id, long parentId, HistoryWitness witness) {
    BackupMarker.Builder marker =
        BackupMarker.newBuilder().setId(id).setParentId(parentId).setParentWitness(witness);
    return applyBackupRequest(BackupRequest.newBuilder().setMark(marker)).getMarker();
  }

  private BackupReply applyBackupRequest(BackupRequest.Builder request) {
    return applyEntry(Request.newBuilder().setBackupRequest(request).build())
        .getFirst()
        .getBackupReply();
  }

  private static Request createRestore(RestoreCommand.Builder command) {
    return Request.newBuilder().setRestoreCommand(command.setBackupId(BACKUP_ID)).build();
  }
}
