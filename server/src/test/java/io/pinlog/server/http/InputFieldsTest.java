package io.pinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InputFieldsTest {
  @Test
  void formatsStoredKeyWithUnpairedSurrogateAsJson() {
    String data = "{\"high\\ud83d\":1,\"\\udc00\":2,\"\\\\ud\":3}";
    Payload payload = Payload.newBuilder().setData(ByteString.copyFromUtf8(data)).build();
    assertThat(ApiJson.formatPayload(payload).toString()).endsWith("\"data\":" + data + "}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1.10",
        "-0.0",
        "1e400",
        "123456789012345678901234567890.123456789012345678901234567890",
        "true",
        "null",
        "\"\"",
        "\"é😀\\n\\\"}\"",
        "{ \"a\" : [1, 2.50, {}], \"b\": \"]\" }"
      })
  void keepsPayloadTextExactly(String data) {
    for (String template :
        List.of(
            "{\"type\":\"é\",\"schemaVersion\":1,\"data\":%s}",
            "\uFEFF\r\n{\r\n\"data\" :\t%s\r\n, \"type\":\"T\", \"schemaVersion\":1}\r\n")) {
      Payload payload = parsePayload(ByteString.copyFromUtf8(template.formatted(data)));
      assertThat(payload.getData().toStringUtf8()).isEqualTo(data);
      assertThat(ApiJson.formatPayload(payload).toString()).endsWith("\"data\":" + data + "}");
    }
    assertThat(ApiJson.parseData(ByteString.copyFromUtf8(" " + data + "\r\n")).toStringUtf8())
        .isEqualTo(data);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "plain text", "{", "1 2", "1,\"position\":7", "\uFEFF1", "NaN", "\0"})
  void roundTripsOtherPayloadsAsBase64(String data) {
    Payload payload =
        Payload.newBuilder().setType("T").setData(ByteString.copyFromUtf8(data)).build();
    JsonNode json = ApiJson.formatPayload(payload);
    assertThat(json.has("dataBase64")).isTrue();
    assertThat(parsePayload(ByteString.copyFromUtf8(json.toString()))).isEqualTo(payload);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [] | Expected a JSON object
          {"type":"T" | Malformed JSON at line 1, column 12: unexpected end of input
          {"type":"T"} {} | second one
          {"type":"T","type":"U"} | more than once
          {"Type":"T"} | Field "Type" is unknown
          {"type":1} | expected a string, found 1
          {"type":"\\ud800"} | unpaired surrogates
          {"type":"T","data":1} | Field "schemaVersion" is required
          {"type":"T","schemaVersion":1.5} | expected an integer
          {"type":"T","schemaVersion":"1"} | expected an integer
          {"type":"T","schemaVersion":4294967297} | expected an integer
          {"type":"T","schemaVersion":-1} | expected an integer
          {"type":"T","schemaVersion":1} | Field "data" is required
          {"type":"T","schemaVersion":1,"data":["\\x"]} | Malformed JSON
          {"type":"T","schemaVersion":1,"dataBase64":"!"} | expected Base64
          {"type":"T","schemaVersion":1,"data":1,"dataBase64":""} | found both
          """)
  void namesTheCauseOfInvalidInput(String body, String messagePart) {
    assertThatThrownBy(() -> parsePayload(ByteString.copyFromUtf8(body)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContaining(messagePart);
  }

  @Test
  void refusesExcessiveNesting() {
    assertThatThrownBy(() -> ApiJson.parseData(ByteString.copyFromUtf8("[".repeat(100_000))))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void mutatedBodyIsRefusedOrAgreesWithTreeParser() throws IOException {
    ByteString original =
        ByteString.copyFromUtf8(
            "{\"type\":\"T\", \"data\": {\"a\":[1.5e3, \"é\\n\", null]}, \"schemaVersion\":12}");
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] body = original.toByteArray();
      body[random.nextInt(body.length)] = body[random.nextInt(body.length)];
      body[random.nextInt(body.length)] = (byte) (random.nextBoolean() ? ' ' : random.nextInt());
      try {
        Payload payload = parsePayload(ByteString.copyFrom(body));
        assertThat(JsonText.MAPPER.readTree(payload.getData().toByteArray()))
            .isEqualTo(JsonText.MAPPER.readTree(body).get("data"));
        acceptedCount++;
      } catch (PinlogException e) {
        assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
      }
    }
    assertThat(acceptedCount).isGreaterThan(50);
  }

  private static Payload parsePayload(ByteString body) {
    return InputFields.parseObject(body, List.of("type", "schemaVersion", "data", "dataBase64"))
        .getPayload();
  }
}
