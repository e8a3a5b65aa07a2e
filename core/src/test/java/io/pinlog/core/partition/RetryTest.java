package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Schedules;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.keyvalue.InMemoryHistoryStore;
import io.pinlog.core.replica.StateExport;
import io.pinlog.core.replica.StateImport;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every command's response is lost, and its retry reaches a replica with nothing in memory. */
class RetryTest extends PartitionFixture {
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void retryGetsTheOriginalResponseAndChangesNothing(StoreCommand.OperationCase operation) {
    long epoch = deployApplication();
    long eventEpoch = acquireEventType();
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")));
    Request command = createCommand(operation, epoch);
    StoreResponse.Builder expected = applySuccessfully(command).toBuilder();
    if (expected.hasAppend()) {
      expected.getAppendBuilder().setDuplicate(true);
    } else if (expected.hasStoreOutcome()) {
      expected.getStoreOutcomeBuilder().setDuplicate(true);
    }
    // These streams evict the command's stream from the cache.
    for (int key = 0; key < 300; key++) {
      applySuccessfully(createAppend("log/" + key, eventEpoch, 0, createEvent("e")));
    }
    ByteString expectedHash = computeHash();

    for (Runnable failover :
        List.<Runnable>of(() -> {}, this::restartReplica, this::transferState)) {
      failover.run();
      assertThat(applySuccessfully(command)).isEqualTo(expected.build());
      assertThat(computeHash()).isEqualTo(expectedHash);
    }
  }

  @Test
  void appendIsADuplicateOnlyIfAllItsRecordsAreStored() {
    long epoch = acquireEventType();
    applySuccessfully(
        createAppend("log/a", epoch, 0, createEvent("a"), createEvent("b"), createEvent("c")));
    StreamRecord.Builder otherType = createEvent("a");
    otherType.getPayloadBuilder().setType("Removed");

    assertRefused(
        ErrorCode.CONFLICT, createAppend("log/a", epoch, 2, createEvent("c"), createEvent("d")));
    assertRefused(
        ErrorCode.CONFLICT, createAppend("log/a", epoch, 0, createEvent("a"), createEvent("c")));
    assertRefused(ErrorCode.CONFLICT, createAppend("log/a", epoch, 0, otherType));
    assertThat(
            applySuccessfully(createAppend("log/a", epoch, 1, createEvent("b"), createEvent("c")))
                .getAppend()
                .getDuplicate())
        .isTrue();
  }

  private Request createCommand(StoreCommand.OperationCase operation, long epoch) {
    return switch (operation) {
      case APPEND -> createAppend(CLAIM, epoch, 1, createStep("b"), createMigration("c"));
      case HANDOFF -> createRequest(createApplicationHandoff("successor", epoch, 1));
      case INSTALL_DEPLOYMENT -> createInstallation(2, RELEASE_B);
      case DECLARE_STREAM_TYPE -> createDeclaration("other");
      case SET_PARKING -> createParking(CLAIM, epoch, 1, true);
      case PUT_SNAPSHOTS -> QueryTest.createSnapshotRequest(QueryTest.createSnapshot(0, "a"));
      case DELETE_SNAPSHOTS -> {
        applySuccessfully(createCommand(StoreCommand.OperationCase.PUT_SNAPSHOTS, epoch));
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command
            .getDeleteSnapshotsBuilder()
            .addKeysBuilder()
            .setStreamId(CLAIM)
            .setRelease(RELEASE_A);
        yield createRequest(command);
      }
      case REFUSE_DELIVERY -> DeliveryOutcomesTest.createRefusal(CLAIM, 1, "reason");
      case WITHDRAW_REFUSAL ->
          DeliveryOutcomesTest.createWithdrawal(
              applySuccessfully(DeliveryOutcomesTest.createOperatorRefusal(/* revocable= */ true))
                  .getDelivery());
      case RECORD_ATTEMPTS -> {
        StreamRecord.Builder step = createStep("b");
        step.addDecisionsBuilder()
            .setKind(DecisionKind.SCHEDULE_EFFECT)
            .setName("call")
            .setPayload(step.getPayload());
        applySuccessfully(createAppend(CLAIM, epoch, 1, step));
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command
            .getRecordAttemptsBuilder()
            .setStreamId(CLAIM)
            .setTaskId("effect:1:0")
            .getAttemptsBuilder()
            .setFailedCount(1);
        yield createRequest(command);
      }
      case UPDATE_EFFECT -> {
        Decision effect = createDecision(DecisionKind.SCHEDULE_EFFECT, "call", 0);
        applySuccessfully(createAppend(CLAIM, epoch, 1, createStep("b", effect)));
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command
            .getUpdateEffectBuilder()
            .setApplication("freight")
            .setOwner("worker")
            .getTaskBuilder()
            .setStreamId(CLAIM)
            .setTaskId("effect:1:0")
            .setPosition(1)
            .getRemoteBuilder()
            .setQueueIndex(1);
        yield createRequest(command);
      }
      case WRITE_SCHEDULE -> {
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command
            .getWriteScheduleBuilder()
            .setName(Schedules.createName("claim", "daily"))
            .setOwner("worker")
            .getScheduleBuilder()
            .setApplication("freight")
            .getStatusBuilder();
        yield createRequest(command);
      }
      case RETENTION -> {
        applySuccessfully(
            createAppend(
                CLAIM,
                epoch,
                1,
                createStep("b", createDecision(DecisionKind.COMPLETE_WORKFLOW, "", 0))));
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command
            .getRetentionBuilder()
            .getDeleteStreamsBuilder()
            .addTargetsBuilder()
            .setStreamId(CLAIM)
            .setRecordCount(2);
        yield createRequest(command);
      }
      case WRITE_ROWS ->
          KeyedRowsTest.createWrite("", "first", /* isDivided= */ true, List.of("all"), 0);
      case STORE_OUTCOME -> RequestOutcomesTest.createRefusal(CLAIM, "b", "reason", 1);
      case LIST_REFUSAL -> {
        Decision signal = createDecision(DecisionKind.SEND_SIGNAL, "claim/2", 0);
        applySuccessfully(createAppend(CLAIM, epoch, 1, createStep("b", signal)));
        var refusal = Delivery.newBuilder().setReceiverId("claim/2");
        refusal.getIdBuilder().setSenderId(CLAIM).setPosition(1);
        yield createRequest(StoreCommand.newBuilder().setListRefusal(refusal));
      }
      case ANONYMIZE_REFUSAL -> {
        Delivery refusal =
            applySuccessfully(DeliveryOutcomesTest.createRefusal(CLAIM, 1, "reason")).getDelivery();
        yield createRequest(StoreCommand.newBuilder().setAnonymizeRefusal(refusal));
      }
      case SWEEP_OUTCOMES -> {
        applySuccessfully(createCommand(StoreCommand.OperationCase.STORE_OUTCOME, epoch));
        yield RequestOutcomesTest.createSweep(Long.MAX_VALUE, ByteString.EMPTY);
      }
      case CONSUMER_GROUP -> {
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command.getConsumerGroupBuilder().getGroupBuilder().setName("billing").setFromLatest(true);
        command.getConsumerGroupBuilder().getCreateBuilder();
        yield createRequest(command);
      }
      case SEARCH -> {
        StoreCommand.Builder command = StoreCommand.newBuilder();
        command
            .getSearchBuilder()
            .getCreateBuilder()
            .setStreamType("claim")
            .setName("main")
            .addFields("total");
        yield createRequest(command);
      }
      case WRITE_VALUES ->
          createRequest(
              StoreCommand.newBuilder()
                  .setWriteValues(
                      WriteValuesRequest.newBuilder()
                          .setApplication("freight")
                          .setOwner("worker")
                          .setTable("totals")
                          .addEntries(
                              KeyValue.newBuilder().setKey(RELEASE_A).setValue(RELEASE_B))));
      default -> throw new AssertionError("Add a command for " + operation);
    };
  }

  private void restartReplica() {
    machine.requestFlush();
    store = store.copyDurableState();
    machine = new PartitionStateMachine(store, Slots.ALL);
  }

  private void transferState() {
    PartitionStateMachine source = machine;
    store = new InMemoryHistoryStore();
    machine = new PartitionStateMachine(store, Slots.ALL);
    StateImport stateImport = machine.importState(source.getAppliedIndex(), source.getDescriptor());
    try (StateExport export = source.exportState()) {
      Stream.generate(export::readChunk)
          .takeWhile(Objects::nonNull)
          .forEach(stateImport::writeChunk);
    }
    stateImport.commitImport();
  }

  private ByteString computeHash() {
    try (HistoryView view = store.openView()) {
      return view.computeHash(_ -> {});
    }
  }
}
