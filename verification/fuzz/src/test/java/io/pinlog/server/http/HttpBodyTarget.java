package io.pinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.fuzz.Seeds;
import java.io.IOException;
import java.util.List;

/** A payload that is read from a request is formatted as one line, which reads back the same. */
public final class HttpBodyTarget implements FuzzTarget {
  private static final List<String> PAYLOAD_FIELDS =
      List.of("type", "schemaVersion", "data", "dataBase64");

  @Override
  public List<byte[]> createSeeds() throws IOException {
    return Seeds.readLines("http-bodies.jsonl");
  }

  @Override
  public boolean checkInput(byte[] input) {
    ByteString body = ByteString.copyFrom(input);
    checkRoundTrip(Payload.newBuilder().setData(body).build());
    List<Payload> payloads;
    try {
      InputFields fields = InputFields.parseObject(body, List.of("epoch", "wait", "events"));
      assertThat(fields.getLong("epoch", 0)).isNotNegative();
      fields.getFlag("wait");
      payloads =
          fields.getObjects("events", PAYLOAD_FIELDS, Integer.MAX_VALUE, InputFields::getPayload);
    } catch (PinlogException e) {
      assertThat(e.getCode()).isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.LIMIT_EXCEEDED);
      return false;
    }
    payloads.forEach(HttpBodyTarget::checkRoundTrip);
    return true;
  }

  private static void checkRoundTrip(Payload payload) {
    String json = ApiJson.formatPayload(payload).toString();
    Payload parsed =
        InputFields.parseObject(ByteString.copyFromUtf8(json), PAYLOAD_FIELDS).getPayload();
    assertThat(ApiJson.formatPayload(parsed).toString()).isEqualTo(json).doesNotContain("\n");
  }
}
