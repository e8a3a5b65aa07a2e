package io.pinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpCallTest {
  @ParameterizedTest
  @CsvSource({
    "prefix=phone/%2B1555, phone/+1555",
    "prefix=phone%2F%2B1555, phone/+1555",
    "prefix=city/New%20York, city/New York",
    "prefix=city%2FNew+York, city/New York",
    "sender=a/b&prefix=city%2FNew+York, city/New York"
  })
  void plusIsASpaceOnlyInAFormEncodedValue(String query, String expectedPrefix) {
    InputFields fields =
        HttpCall.parseQuery(
            new QueryStringDecoder("/v1/workflows?" + query), List.of("prefix", "sender"));

    assertThat(fields.getString("prefix")).isEqualTo(expectedPrefix);
  }

  @ParameterizedTest
  @ValueSource(strings = {"phone/+1555", "city/New+York"})
  void refusesAnAmbiguousPlus(String value) {
    assertThatThrownBy(() -> parseAfterKey(value)).hasMessageContainingAll("%2B", "%20", value);
  }

  /** Netty presents each byte of the request line as one character. */
  @ParameterizedTest
  @ValueSource(strings = {"M%C3%A4r", "MÃ¤r", "MÃ%A4r"})
  void decodesEncodedAndUnencodedUtf8(String value) {
    assertThat(parseAfterKey(value)).isEqualTo("Mär");
  }

  @ParameterizedTest
  @ValueSource(strings = {"M%E4r", "Mär", "a%ED%A0%BD"})
  void refusesInvalidUtf8(String value) {
    assertThatThrownBy(() -> parseAfterKey(value)).hasMessageContaining("percent-encoded UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " \n", "{}", "null", "\"\"", "[]"})
  void acceptsABodyWithoutFields(String body) {
    assertThatCode(() -> HttpCall.requireNoFields(ByteString.copyFromUtf8(body)))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"dryRun\":true}", "dryRun=true"})
  void refusesABodyWithAField(String body) {
    assertThatThrownBy(() -> HttpCall.requireNoFields(ByteString.copyFromUtf8(body)))
        .hasMessageContaining("dryRun");
  }

  private static String parseAfterKey(String value) {
    return HttpCall.parseQuery(new QueryStringDecoder("/rows?after=" + value), List.of("after"))
        .getString("after");
  }
}
