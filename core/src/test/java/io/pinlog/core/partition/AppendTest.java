package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.VersionCount;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AppendTest extends PartitionFixture {
  private static final String LOG = "log/1";

  @Test
  void assignsPositionEpochLogIndexAndPin() {
    long epoch = acquireEventType();
    applySuccessfully(
        createAppend(
            LOG,
            epoch,
            0,
            createEvent("a").setPosition(9).setEpoch(9).setLogIndex(9),
            createEvent("b")));
    long index = machine.getAppliedIndex();
    assertThat(loadStream(LOG).getRecordsList())
        .containsExactly(
            createEvent("a").setEpoch(epoch).setLogIndex(index).setPin(createPin(0)).build(),
            createEvent("b").setPosition(1).setEpoch(epoch).setLogIndex(index).build());
  }

  @Test
  void refusesAndCountsEveryOtherEpoch() {
    assertRefused(ErrorCode.STALE_EPOCH, createAppend(LOG, 0, 0, createEvent("a")));
    long epoch = acquireEventType();
    assertRefused(ErrorCode.STALE_EPOCH, createAppend(LOG, epoch + 1, 0, createEvent("a")));
    assertThat(
            assertRefused(ErrorCode.STALE_EPOCH, createAppend(LOG, epoch - 1, 0, createEvent("a"))))
        .contains(LOG, "expected epoch " + epoch, "found epoch " + (epoch - 1));
    assertThat(getPartitionState().getStaleAppendCount()).isEqualTo(3);
    assertThat(loadStream(LOG).hasHead()).isFalse();
  }

  @Test
  void acceptsOneOfTwoAppendsAtTheSamePosition() {
    long epoch = acquireEventType();
    List<Response> responses =
        applyEntry(
            createAppend(LOG, epoch, 0, createEvent("a")),
            createAppend(LOG, epoch, 0, createEvent("b")),
            createAppend(LOG, epoch, 2, createEvent("c")),
            createAppend(LOG, epoch, 1, createEvent("d")));
    assertFailure(ErrorCode.WRONG_POSITION, responses.get(1));
    assertFailure(ErrorCode.WRONG_POSITION, responses.get(2));
    assertThat(readRequestIds(LOG)).containsExactly("a", "d");
  }

  @Test
  void answersRetryWithOriginalResultAfterHandoff() {
    long epoch = acquireEventType();
    Request append = createAppend(LOG, epoch, 0, createEvent("a"), createEvent("b"));
    AppendResponse original = applySuccessfully(append).getAppend();
    handOff(createHandoff("other", epoch).setStreamId(LOG));
    assertThat(applySuccessfully(append).getAppend())
        .isEqualTo(original.toBuilder().setDuplicate(true).build());
    assertThat(readRequestIds(LOG)).containsExactly("a", "b");
  }

  @Test
  void storesNothingIfLaterRecordIsDuplicate() {
    long epoch = deployApplication();
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")));
    StreamRecord.Builder step =
        createStep("b", createDecision(DecisionKind.START_TIMER, "review", 5));
    assertRefused(ErrorCode.CONFLICT, createAppend(CLAIM, epoch, 1, step, createStep("a")));
    assertThat(readRequestIds(CLAIM)).containsExactly("a");
    assertThat(listDueTaskIds(10)).isEmpty();
    assertThat(applySuccessfully(createAppend(CLAIM, epoch, 1, step)).getAppend().getDuplicate())
        .isFalse();
  }

  @Test
  void checksPinAndServingRelease() {
    long epoch = deployApplication();
    assertRefused(
        ErrorCode.INVALID_ARGUMENT, createAppend(CLAIM, epoch, 0, createStep("a").clearPin()));
    assertRefused(
        ErrorCode.UNKNOWN_VERSION,
        createAppend(CLAIM, epoch, 0, createStep("a").setPin(createPin(3))));
    assertRefused(ErrorCode.NOT_FOUND, createAppend(CLAIM, epoch, 0, createMigration("a")));
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")));
    assertRefused(
        ErrorCode.CONFLICT, createAppend(CLAIM, epoch, 1, createStep("b").setRelease(RELEASE_B)));
    assertRefused(
        ErrorCode.CONFLICT,
        createAppend(CLAIM, epoch, 1, createStep("b").setRelease(RELEASE_B).setPin(createPin(2))));

    // Installing a takeover changes nothing until its handoff.
    applySuccessfully(createInstallation(2, RELEASE_B));
    applySuccessfully(createAppend(CLAIM, epoch, 1, createStep("b")));
    long newEpoch = handOff(createApplicationHandoff("worker", epoch, 2));
    assertRefused(ErrorCode.CONFLICT, createAppend(CLAIM, newEpoch, 2, createStep("c")));
    applySuccessfully(createAppend(CLAIM, newEpoch, 2, createStep("c").setRelease(RELEASE_B)));
  }

  @Test
  void separatesEventsFromWorkflowSteps() {
    long eventEpoch = acquireEventType();
    long epoch = deployApplication();
    assertRefused(ErrorCode.INVALID_ARGUMENT, createAppend(CLAIM, epoch, 0, createEvent("a")));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        createAppend(
            CLAIM, epoch, 0, createEvent("a").setKind(RecordKind.IMPORTED).setPin(createPin(1))));
    assertRefused(ErrorCode.INVALID_ARGUMENT, createAppend(LOG, eventEpoch, 0, createStep("a")));
  }

  @Test
  void migrationRaisesTheStreamEpochAndKeepsEarlierPins() {
    long epoch = deployApplication();
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a")));
    AppendResponse migration =
        applySuccessfully(createAppend(CLAIM, epoch, 1, createMigration("b"))).getAppend();
    assertThat(migration.getEpoch()).isEqualTo(migration.getLogIndex()).isGreaterThan(epoch);
    assertThat(loadStream(CLAIM).getHead().getMigrated()).isTrue();
    assertThat(loadStream(CLAIM).getMinimumEpoch()).isEqualTo(migration.getEpoch());
    assertThat(loadStream(CLAIM).getOwnership().getOwner()).isEqualTo("worker");
    assertRefused(ErrorCode.STALE_EPOCH, createAppend(CLAIM, epoch, 2, createStep("c")));
    assertThat(getPartitionState().getVersionCountsList())
        .containsExactly(
            VersionCount.newBuilder()
                .setStreamType("claim")
                .setLogicVersion(1)
                .setMigratedCount(1)
                .build(),
            VersionCount.newBuilder()
                .setStreamType("claim")
                .setLogicVersion(2)
                .setOpenCount(1)
                .build());

    applySuccessfully(
        createAppend(CLAIM, migration.getEpoch(), 2, createStep("c").setKind(RecordKind.MIGRATED)));
    assertThat(
            Stream.of("a", "b", "c")
                .map(
                    requestId ->
                        getResult(
                                executeQuery(
                                    StoreQuery.newBuilder()
                                        .setFindRecord(
                                            FindRecordRequest.newBuilder()
                                                .setStreamId(CLAIM)
                                                .setRequestId(requestId))))
                            .getFindRecord()
                            .getPin()))
        .containsExactly(createPin(1), createPin(2), createPin(1));
  }

  @Test
  void refusesMalformedAndOversizedAppends() {
    long epoch = acquireEventType();
    StreamRecord.Builder large = createEvent("large");
    large.getPayloadBuilder().setData(ByteString.copyFrom(new byte[Protocol.MAX_EVENT_BYTES + 1]));
    assertRefused(ErrorCode.LIMIT_EXCEEDED, createAppend(LOG, epoch, 0, large));
    assertRefused(
        ErrorCode.LIMIT_EXCEEDED, createAppend(LOG, epoch, 0, createEvent("x".repeat(257))));
    assertRefused(ErrorCode.INVALID_ARGUMENT, createAppend(LOG, epoch, 0));
    assertRefused(ErrorCode.INVALID_ARGUMENT, createAppend(LOG, epoch, 0, createEvent("")));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT,
        createAppend(LOG, epoch, 0, createEvent("a"), createEvent("a")));
    assertRefused(
        ErrorCode.INVALID_ARGUMENT, createAppend(LOG, epoch, 0, createEvent("a").setKindValue(99)));
    assertRefused(ErrorCode.INVALID_ARGUMENT, createAppend("log/a\0b", epoch, 0, createEvent("a")));
    assertRefused(ErrorCode.INVALID_ARGUMENT, Request.getDefaultInstance());
    large.getPayloadBuilder().setData(ByteString.copyFrom(new byte[Protocol.MAX_EVENT_BYTES]));
    assertThat(applySuccessfully(createAppend(LOG, epoch, 0, large)).getAppend().getDuplicate())
        .isFalse();
  }

  @Test
  void refusesStreamOutsideItsTargetOrPartition() {
    int slot = Slots.computeSlot(LOG);
    machine = new PartitionStateMachine(store, Slots.createRange(slot - 1, slot + 1));
    long epoch = acquireEventType();
    Request append = createAppend(LOG, epoch, 0, createEvent("a"));
    assertRefused(ErrorCode.INVALID_ARGUMENT, append.toBuilder().setSlot(slot - 1).build());
    Request outside = createAppend("log/2", epoch, 0, createEvent("a"));
    assertRefused(ErrorCode.NOT_LEADER, outside);
    assertRefused(ErrorCode.WRONG_PARTITION, outside.toBuilder().clearTarget().build());
    applySuccessfully(append.toBuilder().setSlot(slot).build());
  }

  @Test
  void stopsOnUnknownEntryFormat() {
    assertThatThrownBy(
            () ->
                machine.applyCommand(
                    1, RequestBatch.newBuilder().setFormatVersion(2).build().toByteArray()))
        .hasMessageContaining("expected format version 1, found 2");
  }

  @Test
  void retiringVersionRefusesMigrationsOfEveryEpoch() {
    long oldEpoch = deployApplication();
    applySuccessfully(createAppend(CLAIM, oldEpoch, 0, createStep("first")));
    Request.Builder installation = createInstallation(2, RELEASE_A, RELEASE_B).toBuilder();
    installation
        .getStoreCommandBuilder()
        .getInstallDeploymentBuilder()
        .getDeploymentBuilder()
        .getStreamTypesBuilder(0)
        .getVersionsBuilder(1)
        .setRetiring(true);
    applySuccessfully(installation.build());
    long epoch = handOff(createApplicationHandoff("worker", oldEpoch, 2));

    assertRefused(ErrorCode.STALE_EPOCH, createAppend(CLAIM, oldEpoch, 1, createMigration("late")));
    assertThat(
            assertRefused(
                ErrorCode.UNKNOWN_VERSION, createAppend(CLAIM, epoch, 1, createMigration("new"))))
        .contains("retiring version 2");
  }
}
