package io.pinlog.core.partition;

import static io.pinlog.core.partition.RestoredPartition.createChangesQuery;
import static io.pinlog.core.partition.RestoredPartition.createRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.pinlog.api.Deliveries;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BackupQuery;
import io.pinlog.api.v1.BackupResponse;
import io.pinlog.api.v1.ConsumerGroupCommand;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.api.v1.Task;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.StreamStates;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoreTest extends PartitionFixture {
  private static final Request BEGIN =
      createRestore(RestoreCommand.newBuilder().setBegin(Empty.getDefaultInstance()));

  @Test
  void refusesNonEmptyPartition() {
    acquireEventType();
    assertRefused(ErrorCode.CONFLICT, BEGIN);
    assertRefused(ErrorCode.CONFLICT, createLoad(0));
  }

  @Test
  void refusesAPartitionWithAConsumerGroup() {
    ConsumerGroupCommand.Builder command =
        ConsumerGroupCommand.newBuilder().setCreate(Empty.getDefaultInstance());
    command.getGroupBuilder().setName("billing").setAckTimeoutMs(30_000);
    applySuccessfully(createRequest(StoreCommand.newBuilder().setConsumerGroup(command)));

    assertThat(assertRefused(ErrorCode.CONFLICT, BEGIN)).contains("billing");
    assertRefused(
        ErrorCode.CONFLICT, createRestore(RestoreCommand.newBuilder().setFollow("s3://dr")));
  }

  @Test
  void storesAPreparedActivationOnlyFromTheFifthLevel() {
    BackupResponse activation = BackupResponse.newBuilder().setLogIndex(7).build();
    Request prepare = createRestore(RestoreCommand.newBuilder().setPrepare(activation));
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    applySuccessfully(BEGIN);
    assertThat(assertRefused(ErrorCode.INVALID_ARGUMENT, prepare)).contains("OPERATION_NOT_SET");

    featureLevel = FeatureLevels.FIFTH_LEVEL;
    applySuccessfully(prepare);
    assertThat(machine.getCatalog().getPreparedActivation()).isEqualTo(activation.toByteString());
    assertRefused(ErrorCode.UNAVAILABLE, createInstallation(1, RELEASE_A));
    applySuccessfully(createRestore(RestoreCommand.newBuilder().setActivate(activation)));
    applySuccessfully(prepare);
    assertThat(machine.getCatalog().getPreparedActivation()).isEmpty();
  }

  @Test
  void refusesMissingRecord() {
    applySuccessfully(BEGIN);
    assertThat(assertRefused(ErrorCode.CONFLICT, createLoad(1)))
        .contains("log/1", "position 0", "position 1");
  }

  @Test
  void refusesOtherRequestsUntilActivation() {
    applySuccessfully(createAppend(CLAIM, deployApplication(), 0, createStep("a")));
    RestoredPartition target = new RestoredPartition(this);
    target.machine = new PartitionStateMachine(target.store, Slots.ALL);

    target.assertRefused(ErrorCode.UNAVAILABLE, createInstallation(1, RELEASE_A));
    assertFailure(ErrorCode.UNAVAILABLE, target.executeQuery(createChangesQuery(0)));
    target.activateAndCompare();

    target.applySuccessfully(createLoad(0));
    assertThat(target.readRequestIds("log/1")).as("a delayed load is ignored").isEmpty();
  }

  @Test
  void fencesOldOwnersAcrossRepeatedRestores() {
    long epoch = acquireEventType();
    applySuccessfully(createAppend("log/1", epoch, 0, createEvent("0")));
    PartitionFixture source = this;
    for (int position = 1; position <= 2; position++) {
      RestoredPartition target = new RestoredPartition(source);
      target.activateAndCompare();
      target.assertRefused(
          ErrorCode.STALE_EPOCH, createAppend("log/1", epoch, position, createEvent("stale")));
      assertThat(
              target
                  .applySuccessfully(createAppend("log/1", epoch, 0, createEvent("0")))
                  .getAppend()
                  .getDuplicate())
          .isTrue();

      epoch =
          target.handOff(
              createHandoff("new", target.loadStream("log/1").getOwnership().getEpoch())
                  .setStreamId("log/1"));
      assertThat(epoch).isGreaterThan(source.getPartitionState().getAppliedIndex() + (1L << 40));
      target.applySuccessfully(
          createAppend("log/1", epoch, position, createEvent(Integer.toString(position))));
      source = target;
    }
    assertThat(source.readRequestIds("log/1")).containsExactly("0", "1", "2");
  }

  @Test
  void resumesSubscriptionUnlessItIsAheadOfBackup() {
    applySuccessfully(createAppend("log/1", acquireEventType(), 0, createEvent("a")));
    long watermark = getPartitionState().getAppliedIndex();
    RestoredPartition target = new RestoredPartition(this);
    target.activateAndCompare();
    target.applySuccessfully(
        createAppend(
            "log/1", target.loadStream("log/1").getOwnership().getEpoch(), 1, createEvent("b")));

    assertThat(
            getResult(target.executeQuery(createChangesQuery(watermark)))
                .getReadChanges()
                .getChangesList())
        .extracting(change -> change.getRecord().getRequestId())
        .containsExactly("b");
    assertThat(
            assertFailure(
                ErrorCode.INVALID_ARGUMENT, target.executeQuery(createChangesQuery(watermark + 1))))
        .contains("ahead of the backup");
  }

  @Test
  void refusesEpochsAndCheckpointsOfAnotherRestore() {
    applySuccessfully(createAppend("log/1", acquireEventType(), 0, createEvent("a")));
    RestoredPartition first = new RestoredPartition(this);
    RestoredPartition second = new RestoredPartition(this);
    first.activateAndCompare(1L << 49);
    second.activateAndCompare((1L << 49) + 1_000_000);

    long epoch = first.loadStream("log/1").getOwnership().getEpoch();
    second.assertRefused(ErrorCode.STALE_EPOCH, createAppend("log/1", epoch, 1, createEvent("b")));
    assertFailure(ErrorCode.INVALID_ARGUMENT, second.executeQuery(createChangesQuery(epoch)));
  }

  @Test
  void refusesTheBackupOfAnOlderCommand() {
    BackupQuery.Builder query =
        BackupQuery.newBuilder().setReadImportEntries(TableEntry.getDefaultInstance());

    assertFailure(
        ErrorCode.UNKNOWN_VERSION,
        machine.executeQuery(Request.newBuilder().setBackupQuery(query).build()));
  }

  @Test
  void loadsAttemptsAndFirstLevelRefusals() {
    applySuccessfully(
        createAppend(
            CLAIM,
            deployApplication(),
            0,
            createStep("a", createDecision(DecisionKind.SCHEDULE_EFFECT, "pay", 0))));
    Task.Builder task = readTask(this).toBuilder();
    task.getAttemptsBuilder().setFailedCount(2);
    RestoreBatch.Builder batch =
        RestoreBatch.newBuilder()
            .addFailingTasks(task)
            .addFailingTasks(task.setTaskId("effect:9:0"))
            .addFirstLevelRefusals(KeyValue.newBuilder().setValue(RELEASE_A));
    RestoredPartition target = new RestoredPartition(this);

    target.applySuccessfully(createRestore(RestoreCommand.newBuilder().setLoad(batch)));
    target.applySuccessfully(
        createRestore(
            RestoreCommand.newBuilder().setActivate(BackupResponse.getDefaultInstance())));

    assertThat(readTask(target).getAttempts().getFailedCount()).isEqualTo(2);
    StoreQuery.Builder query = StoreQuery.newBuilder();
    query.getReadValuesBuilder().setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE);
    assertThat(getResult(target.executeQuery(query)).getReadValues().getEntriesList())
        .isEqualTo(batch.getFirstLevelRefusalsList());

    RestoreBatch.Builder copy = RestoreBatch.newBuilder();
    BackupResponse page = BackupResponse.getDefaultInstance();
    do {
      BackupQuery.Builder read =
          BackupQuery.newBuilder()
              .setGetCatalog(Empty.getDefaultInstance())
              .setReadWorkerState(page.getNext());
      page =
          target
              .machine
              .executeQuery(Request.newBuilder().setBackupQuery(read).build())
              .getBackup();
      copy.mergeFrom(page.getWorkerState());
    } while (page.hasNext());
    assertThat(copy.getFailingTasksCount()).isEqualTo(1);
    assertThat(copy.getFirstLevelRefusalsCount()).isEqualTo(1);
  }

  @Test
  void deletesAStreamOfACompletedBucketWhoseStateIsInAnotherPartition() {
    int slot = Slots.computeSlot("log/1");
    machine = new PartitionStateMachine(store, Slots.createRange(slot, slot + 1));

    ImportNamespace namespace =
        ImportNamespace.newBuilder()
            .setImportName("logs")
            .setStreamPrefix("log/1")
            .setBucketCount(1)
            .build();
    RestoreCommand.Builder load = RestoreCommand.newBuilder();
    load.getLoadBuilder()
        .addImportEntriesBuilder()
        .setTableId(40)
        .setKey(namespace.getImportNameBytes())
        .setValue(namespace.toByteString());
    RestoreCommand.Builder activation = RestoreCommand.newBuilder();
    activation
        .getActivateBuilder()
        .getCatalogBuilder()
        .addImportFencesBuilder()
        .setStreamIdPrefix("log/1")
        .setSlots(Slots.ALL);
    List.of(BEGIN, createLoad(0), createRestore(load), createRestore(activation))
        .forEach(this::applySuccessfully);

    StreamKey stream = new StreamKey("log/1");
    try (HistoryView view = store.openView()) {
      assertThat(
              StreamDeletion.findRefusal(
                  view,
                  Catalog.loadCatalog(view, Catalog.EMPTY),
                  stream,
                  StreamStates.parseState(view.getStreamState(stream))))
          .isNull();
    }
    ImportQuery.Builder query =
        ImportQuery.newBuilder().setListNamespaces(Empty.getDefaultInstance());
    assertThat(
            machine
                .executeQuery(Request.newBuilder().setImportQuery(query).build())
                .getImportResponse()
                .getNamespacesList())
        .containsExactly(namespace.toBuilder().setCompleted(true).build());
  }

  private static Task readTask(PartitionFixture partition) {
    StoreQuery.Builder query = StoreQuery.newBuilder();
    query.getListTasksBuilder().setStreamId(CLAIM);
    return Iterables.getOnlyElement(
        getResult(partition.executeQuery(query)).getListTasks().getTasksList());
  }

  private static Request createLoad(long position) {
    StreamRecord.Builder record =
        createEvent("a").setPosition(position).setLogIndex(1).setPin(createPin(0));
    return createRestore(
        RestoreCommand.newBuilder()
            .setLoad(
                RestoreBatch.newBuilder()
                    .addChanges(StreamChange.newBuilder().setStreamId("log/1").setRecord(record))));
  }
}
