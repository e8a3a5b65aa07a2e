package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Pin;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DigestsTest {
  private static final StreamRecord RECORD =
      StreamRecord.newBuilder()
          .setKind(RecordKind.SIGNAL)
          .setTimeMs(1000)
          .setPin(Pin.newBuilder().setLogicVersion(1).setSchemaVersion(1).setEngineVersion(1))
          .setPayload(createPayload("Add", "{\"amount\":5}"))
          .addDecisions(
              Decision.newBuilder()
                  .setKind(DecisionKind.EMIT_EVENT)
                  .setPayload(createPayload("TotalChanged", "{\"total\":5}")))
          .build();

  /** The expected values were computed from the format description, without this code. */
  @Test
  void matchesTheSpecification() {
    ByteString first = Digests.computeDigest(ByteString.EMPTY, RECORD);
    StreamRecord large =
        StreamRecord.newBuilder()
            .setKind(RecordKind.IMPORTED)
            .setPayload(createPayload("Big", "x".repeat(5000)))
            .build();
    assertThat(Hashes.formatHex(first))
        .isEqualTo("84d707023bfb951c0d353b22ab1916018c5395f678deac37bf83eea15ebb6467");
    assertThat(Hashes.formatHex(Digests.computeDigest(first, large)))
        .isEqualTo("70fd519e89f40b3eeae38ec75a43dfba9e687303f2f66d838b30bca7b0e7c2d3");
  }

  @Test
  void ignoresWhoWroteTheRecord() {
    StreamRecord stored =
        RECORD.toBuilder()
            .setEpoch(4)
            .setLogIndex(9)
            .setRequestId("a")
            .setRelease(ByteString.copyFromUtf8("release"))
            .build();
    assertThat(Digests.computeDigest(ByteString.EMPTY, stored))
        .isEqualTo(Digests.computeDigest(ByteString.EMPTY, RECORD));
  }

  @Test
  void coversEveryInputAndDecisionField() {
    Decision decision = RECORD.getDecisions(0);
    assertThat(
            Stream.of(
                    RECORD.toBuilder(),
                    RECORD.toBuilder().setKind(RecordKind.TIMER_FIRED),
                    RECORD.toBuilder().setTimeMs(1001),
                    RECORD.toBuilder().setTaskId("t"),
                    RECORD.toBuilder().clearPin(),
                    RECORD.toBuilder().clearPayload(),
                    RECORD.toBuilder().setDeliveredPayload(Payload.getDefaultInstance()),
                    RECORD.toBuilder().clearDecisions(),
                    RECORD.toBuilder().setDecisions(0, decision.toBuilder().setName("n")),
                    RECORD.toBuilder().setDecisions(0, decision.toBuilder().setDueTimeMs(1)),
                    RECORD.toBuilder().setDecisions(0, decision.toBuilder().clearPayload()),
                    RECORD.toBuilder().setDecisions(0, decision.toBuilder().clearKind()))
                .map(record -> Digests.computeDigest(ByteString.EMPTY, record)))
        .doesNotHaveDuplicates();
  }

  private static Payload createPayload(String type, String data) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(data))
        .build();
  }
}
