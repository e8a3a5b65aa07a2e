package io.pinlog.core.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.StreamKey;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class LogEntryTest {
  private static final StreamKey STREAM = new StreamKey("claim/é");

  @Test
  void validatedAppendKeepsEveryField() throws IOException {
    StreamRecord record =
        TextFormat.parse(
            """
        position: 1 epoch: 2 log_index: 3 release: "r" request_id: "id" kind: TIMER_FIRED
        payload { data: "p" } delivered_payload { data: "d" } time_ms: 4 digest: "g"
        decisions { name: "a" } decisions { name: "b" } pin { logic_version: 5 } task_id: "t"
        completion {} delivery_id {} refused_signal {} reset {} tombstone {} state_sample {}
        previous_state: "s" notice {} trace { span_id: 8 } caller: "c" effect_receipt: 9
        migration_check {} generation: 10
        """,
            StreamRecord.class);
    assertThat(record.getAllFields().keySet())
        .hasSameElementsAs(StreamRecord.getDescriptor().getFields());
    Request request = createAppend(record);
    assertThat(request.getStoreCommand().getAppend().getAllFields().keySet())
        .as("LogEntry must read every field")
        .hasSameElementsAs(AppendRequest.getDescriptor().getFields());

    Command.Append append = (Command.Append) decodeCommand(true, request);

    assertThat(append.stream().toBytes()).isEqualTo(STREAM.toBytes());
    assertThat(append.epoch()).isEqualTo(6);
    assertThat(append.expectedPosition()).isEqualTo(7);
    assertThat(append.headSnapshots().toStringUtf8()).isEqualTo("s");
    EncodedRecord encoded = append.records().getFirst();
    assertThat(encoded.requestId()).isEqualTo(record.getRequestIdBytes());
    StreamRecord.Builder expected = record.toBuilder().clearPosition().clearEpoch().clearLogIndex();
    assertThat(encoded.body()).isEqualTo(expected.clone().clearPin().build().toByteString());
    assertThat(encoded.header().getAllFields())
        .isEqualTo(
            expected
                .clearRequestId()
                .clearPayload()
                .clearDeliveredPayload()
                .clearTombstone()
                .clearStateSample()
                .clearPreviousState()
                .clearNotice()
                .clearCaller()
                .clearEffectReceipt()
                .clearMigrationCheck()
                .clearGeneration()
                .clearTimeMs()
                .clearCompletion()
                .clearRefusedSignal()
                .clearReset()
                .getAllFields());
  }

  @Test
  void emittedEventKeepsItsIndexAmongTheDecisions() throws IOException {
    StreamRecord record =
        TextFormat.parse(
            """
        decisions { kind: EMIT_EVENT payload { data: "e" } }
        decisions { kind: SCHEDULE_EFFECT name: "pay" payload { data: "p" } }
        """,
            StreamRecord.class);

    EncodedRecord encoded = EncodedRecord.fromMessage(record);

    assertThat(encoded.body()).isEqualTo(record.toByteString());
    assertThat(encoded.header().getDecisionsList())
        .containsExactly(
            record.getDecisions(0).toBuilder().clearPayload().build(), record.getDecisions(1));
  }

  @Test
  void otherAppendsAreParsed() {
    Request plain = createAppend(StreamRecord.getDefaultInstance());
    Request guarded = plain.toBuilder().setPartitionSlots(Slots.ALL).build();
    Request toGroup = plain.toBuilder().setGroupId(1).build();

    assertThat(decodeCommand(false, plain)).isEqualTo(new Command.Parsed(plain));
    assertThat(decodeCommand(true, guarded)).isEqualTo(new Command.Parsed(guarded));
    assertThat(decodeCommand(true, toGroup)).isEqualTo(new Command.Parsed(toGroup));
  }

  private static Request createAppend(StreamRecord record) {
    AppendRequest.Builder append =
        AppendRequest.newBuilder()
            .setStreamId(STREAM.getStreamId())
            .setEpoch(6)
            .setExpectedPosition(7)
            .setUseClusterTime(true) // The leader resolves it, so replicas skip it.
            .setHeadSnapshots(ByteString.copyFromUtf8("s"))
            .addRecords(record);
    return Request.newBuilder()
        .setCallId(1)
        .setSlot(STREAM.getSlot())
        .setStoreCommand(StoreCommand.newBuilder().setAppend(append))
        .build();
  }

  private static Command decodeCommand(boolean validated, Request request) {
    ByteString header =
        RequestBatch.newBuilder()
            .setFormatVersion(Protocol.FORMAT_VERSION)
            .setValidated(validated)
            .build()
            .toByteString();
    ByteString entry =
        header.concat(RequestBatch.newBuilder().addRequests(request).build().toByteString());
    return LogEntry.decodeEntry(1, entry.toByteArray()).commands().getFirst();
  }
}
