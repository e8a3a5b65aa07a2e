package io.pinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ApiJsonTest {
  @ParameterizedTest
  @EnumSource(names = {"MIGRATED", "CANCELLED"})
  void formatsPreviousStateOnlyIfStored(RecordKind kind) {
    StreamRecord.Builder record = StreamRecord.newBuilder().setKind(kind);
    assertThat(ApiJson.formatRecord(record.build()).has("previousState")).isFalse();

    record.setPreviousState(ByteString.copyFromUtf8("{\"balance\":1.10}"));
    assertThat(ApiJson.formatRecord(record.build()).toString())
        .contains("\"previousState\":{\"balance\":1.10}");
  }

  @ParameterizedTest
  @CsvSource({"STREAM_OPEN, PARKED", "STREAM_COMPLETED, COMPLETED", "STREAM_CANCELLED, CANCELLED"})
  void parkingHidesOnlyTheStatusOfAnOpenWorkflow(StreamStatus status, String expectedStatus) {
    StreamHead.Builder head = StreamHead.newBuilder().setStatus(status);
    head.getParkingBuilder().setReason("withdrawn");

    assertThat(ApiJson.formatHead(head.build()).toString())
        .contains("\"status\":\"" + expectedStatus + "\"", "withdrawn");
  }

  @ParameterizedTest
  @CsvSource({"0, data", "500, data", "501, dataBase64"})
  void deeplyNestedPayloadIsReturnedAsBase64(int depth, String expectedField) {
    ByteString data = ByteString.copyFromUtf8("[".repeat(depth) + "\"a\"" + "]".repeat(depth));
    assertThat(
            ApiJson.putData(JsonText.MAPPER.createObjectNode(), "data", data)
                .hasNonNull(expectedField))
        .isTrue();
  }
}
