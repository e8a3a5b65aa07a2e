package io.pinlog.core.partition;

import static io.pinlog.core.partition.RestoredPartition.createChangesQuery;
import static io.pinlog.core.partition.RestoredPartition.createRestore;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RestoreBatch;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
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
    first.raiseFeatureLevel();
    second.raiseFeatureLevel();
    first.activateAndCompare(1L << 49);
    second.activateAndCompare((1L << 49) + 1_000_000);

    long epoch = first.loadStream("log/1").getOwnership().getEpoch();
    second.assertRefused(ErrorCode.STALE_EPOCH, createAppend("log/1", epoch, 1, createEvent("b")));
    assertFailure(ErrorCode.INVALID_ARGUMENT, second.executeQuery(createChangesQuery(epoch)));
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
