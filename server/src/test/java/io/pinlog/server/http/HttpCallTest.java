package io.pinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpCallTest {
  @ParameterizedTest
  @CsvSource({
    "prefix=phone/+1555, phone/+1555",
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
}
