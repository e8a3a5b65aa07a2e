package io.pinlog.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.RowFragments;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadRowsQuery;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.RowsResponse;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.WriteRowsCommand;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyedRowsTest extends PartitionFixture {
  private static final int UPPER_SLOT = Slots.COUNT - 4;

  private long epoch;

  @BeforeEach
  void deployProjection() {
    featureLevel = FeatureLevels.THIRD_LEVEL;
    Request.Builder installation = createInstallation(1, RELEASE_A).toBuilder();
    installation
        .getStoreCommandBuilder()
        .getInstallDeploymentBuilder()
        .getDeploymentBuilder()
        .addProjectionsBuilder()
        .setName("totals")
        .setStreamType("claim")
        .setVersion(1);
    applySuccessfully(installation.build());
    epoch = handOff(createApplicationHandoff("worker", 0, 1));
  }

  /** Stores a fragment, whose value is its key, for each key and slot. */
  static Request createWrite(
      String expected, String checkpoint, boolean isDivided, List<String> keys, int... slots) {
    WriteRowsCommand.Builder command =
        WriteRowsCommand.newBuilder()
            .setApplication("freight")
            .setOwner("worker")
            .setProjection("totals")
            .setExpectedCheckpoint(ByteString.copyFromUtf8(expected))
            .setCheckpoint(ByteString.copyFromUtf8(checkpoint));
    command.getRowsBuilder().setBuildId(1).setIsDivided(isDivided);
    for (int slot : slots) {
      for (String key : keys) {
        command
            .addFragmentsBuilder()
            .setKey(key)
            .setSlot(slot)
            .setValue(ByteString.copyFromUtf8(key));
      }
    }
    return createRequest(StoreCommand.newBuilder().setWriteRows(command));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsKeysInByteOrderWhateverBytesTheyContain(boolean isDivided) {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    List<String> keys = List.of("", "\0", "a", "a\0", "a\0b", "a\1", "a\2", "ab", "é");
    applySuccessfully(createWrite("", "first", isDivided, keys.reversed(), 0));

    assertThat(readRows(createQuery(isDivided)).getFragmentsList())
        .extracting(RowFragment::getKey)
        .isEqualTo(keys);
    for (String key : keys) {
      ReadRowsQuery.Builder query = createQuery(isDivided).setIsSingleKey(true);
      query.getStartBuilder().setKey(key);
      assertThat(readRows(query).getFragmentsList())
          .extracting(fragment -> fragment.getValue().toStringUtf8())
          .containsExactly(key);
    }
  }

  @Test
  void eachHalfOfASplitHasTheCheckpointAndOnlyItsFragments() {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    applySuccessfully(createWrite("", "first", true, List.of("a", "b"), 0, UPPER_SLOT));
    assertThat(readRows(createQuery(true).setMaxKeyCount(1)).getFragmentsList()).hasSize(2);

    for (PartitionStateMachine half : List.of(machine, splitPartition())) {
      machine = half;
      int slot = half.getSlots().getStart() == 0 ? 0 : UPPER_SLOT;
      RowsResponse page = readRows(createQuery(true));
      assertThat(page.getCheckpoint().toStringUtf8()).isEqualTo("first");
      assertThat(page.getFragmentsList())
          .extracting(RowFragment::getSlot)
          .containsExactly(slot, slot);
      assertRefused(
          ErrorCode.WRONG_PARTITION,
          createWrite("first", "second", true, List.of("a"), UPPER_SLOT - slot));
      assertRefused(ErrorCode.CONFLICT, createWrite("", "second", true, List.of("a"), slot));
      applySuccessfully(createWrite("first", "second", true, List.of("a"), slot));
    }
  }

  @Test
  void continuesFromACheckpointOfLevelThreeAndSplitsOnceItsRowsAreDeleted() {
    StoreCommand.Builder earlier = StoreCommand.newBuilder();
    earlier
        .getWriteValuesBuilder()
        .setApplication("freight")
        .setOwner("worker")
        .setTable("projection/totals")
        .addEntries(
            RowFragments.createCheckpointEntry(Slots.ALL).setValue(ByteString.copyFromUtf8("old")));
    applySuccessfully(createRequest(earlier));
    Request write = createWrite("old", "first", false, List.of("a"), 0);
    assertRefused(ErrorCode.CONFLICT, write);

    featureLevel = FeatureLevels.FOURTH_LEVEL;
    applySuccessfully(write);
    assertThat(machine.canSplit(2)).isTrue();
    deleteClaim();
    assertThat(machine.canSplit(2)).isFalse();

    Request.Builder deletion = createWrite("first", "second", false, List.of("a"), 0).toBuilder();
    deletion.getStoreCommandBuilder().getWriteRowsBuilder().getFragmentsBuilder(0).clearValue();
    applySuccessfully(deletion.build());
    assertThat(machine.canSplit(2)).isTrue();
  }

  @Test
  void refusesTheWriteOfAFormerOwner() {
    featureLevel = FeatureLevels.FOURTH_LEVEL;
    Request.Builder write = createWrite("", "first", true, List.of("a"), 0).toBuilder();
    write.getStoreCommandBuilder().getWriteRowsBuilder().setOwner("former");
    assertRefused(ErrorCode.STALE_EPOCH, write.build());
  }

  private void deleteClaim() {
    Decision completion = createDecision(DecisionKind.COMPLETE_WORKFLOW, "", 0);
    applySuccessfully(createAppend(CLAIM, epoch, 0, createStep("a", completion)));
    StoreCommand.Builder command = StoreCommand.newBuilder();
    command
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .addTargetsBuilder()
        .setStreamId(CLAIM)
        .setRecordCount(1);
    applySuccessfully(createRequest(command));
  }

  private static ReadRowsQuery.Builder createQuery(boolean isDivided) {
    ReadRowsQuery.Builder query = ReadRowsQuery.newBuilder().setProjection("totals");
    query.getRowsBuilder().setBuildId(1).setIsDivided(isDivided);
    return query;
  }

  private RowsResponse readRows(ReadRowsQuery.Builder read) {
    StoreQuery.Builder query = StoreQuery.newBuilder();
    query.getRowsBuilder().setReadRows(read);
    return getResult(executeQuery(query)).getRows();
  }
}
