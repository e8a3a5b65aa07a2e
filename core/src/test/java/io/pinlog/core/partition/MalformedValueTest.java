package io.pinlog.core.partition;

import static io.pinlog.core.partition.RestoredPartition.createRestore;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.WriteValuesRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bytes that a command supplied must not look like disk damage, which no replica could repair. */
class MalformedValueTest extends PartitionFixture {
  private static final ByteString MALFORMED = ByteString.fromHex("ff");

  @Test
  void deletionSkipsAMalformedRefusal() {
    long epoch = deployApplication();
    applySuccessfully(
        createAppend(
            CLAIM,
            epoch,
            0,
            createStep("a", createDecision(DecisionKind.COMPLETE_WORKFLOW, "", 0))));
    applySuccessfully(
        createRequest(
            StoreCommand.newBuilder()
                .setWriteValues(
                    WriteValuesRequest.newBuilder()
                        .setApplication("freight")
                        .setOwner("worker")
                        .setTable(Deliveries.FIRST_LEVEL_REFUSAL_TABLE)
                        .addEntries(
                            KeyValue.newBuilder()
                                .setSlot(Slots.computeSlot(CLAIM))
                                .setValue(MALFORMED)))));

    StoreCommand.Builder deletion = StoreCommand.newBuilder();
    deletion
        .getRetentionBuilder()
        .getDeleteStreamsBuilder()
        .addTargetsBuilder()
        .setStreamId(CLAIM)
        .setRecordCount(1);
    assertThat(
            applySuccessfully(createRequest(deletion))
                .getInspections()
                .getStreams(0)
                .hasTombstone())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {33, 52})
  void restoreRefusesAMalformedValue(int tableId) {
    applySuccessfully(
        createRestore(RestoreCommand.newBuilder().setBegin(Empty.getDefaultInstance())));
    RestoreCommand.Builder load = RestoreCommand.newBuilder();
    load.getLoadBuilder()
        .addImportEntriesBuilder()
        .setTableId(tableId)
        .setKey(ByteString.fromHex("00000000"))
        .setValue(MALFORMED);

    assertThat(assertRefused(ErrorCode.INVALID_ARGUMENT, createRestore(load)))
        .contains("table " + tableId);
  }
}
