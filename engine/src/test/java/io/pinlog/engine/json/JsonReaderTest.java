package io.pinlog.engine.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonReaderTest {
  private static final List<String> TEXTS =
      List.of(
          "{\"amount\":-12,\"note\":\"a long plain ASCII string\",\"flags\":[true,false,null]}",
          " [ 0 , -0.5e+10 , 1E-2 , 999999999999999999 , 9223372036854775808 , {} , [ ] ] ",
          "{\"n\\u0061me\":\"tab\\t quote\\\" slash\\/ \\\\ \\b\\f\\n\\r \\ud83d\\uDE00 \\ud800\"}",
          "{\"größe\":\"日本語 and 😀 between ASCII runs\",\"a\":{\"b\":{\"c\":[[1],[2]]}}}");
  private static final byte[] SYNTAX_BYTES = "{}[]\",:\\-+.eEu019tfn \t\n".getBytes(UTF_8);
  private static final List<String> REFUSED = List.of("refused");

  private final JsonFactory jackson =
      JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

  @Test
  void acceptsTheSameMutatedTextsAsJacksonWithTheSameTokens() {
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int iteration = 0; iteration < 40_000; iteration++) {
      ByteString json = ByteString.copyFromUtf8(TEXTS.get(iteration % TEXTS.size()));
      for (int count = random.nextInt(3); count > 0; count--) {
        int index = random.nextInt(json.size());
        byte[] inserted = {
          random.nextBoolean()
              ? (byte) random.nextInt()
              : SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)]
        };
        json =
            json.substring(0, index)
                .concat(ByteString.copyFrom(inserted, 0, random.nextInt(2)))
                .concat(json.substring(index + random.nextInt(2)));
      }
      List<String> expected = readWithJackson(json);
      assertThat(readTokens(json)).as("%s", json.toStringUtf8()).isEqualTo(expected);
      acceptedCount += expected.equals(REFUSED) ? 0 : 1;
    }
    assertThat(acceptedCount).isBetween(15_000, 30_000);
  }

  private List<String> readWithJackson(ByteString json) {
    List<String> tokens = new ArrayList<>();
    try (JsonParser parser = jackson.createParser(json.toStringUtf8())) {
      do {
        tokens.add(parser.nextToken() + parser.getText());
      } while (!parser.getParsingContext().inRoot());
      return json.isValidUtf8() && parser.nextToken() == null ? tokens : REFUSED;
    } catch (IOException e) {
      return REFUSED;
    }
  }

  private static List<String> readTokens(ByteString json) {
    List<String> tokens = new ArrayList<>();
    JsonReader reader = new JsonReader(json);
    try {
      reader.readToken();
      collectTokens(reader, tokens);
      reader.readToken();
      return reader.getToken() == null ? tokens : REFUSED;
    } catch (JsonException e) {
      return REFUSED;
    }
  }

  private static void collectTokens(JsonReader reader, List<String> tokens) {
    tokens.add(reader.getToken() + reader.getText());
    if (reader.hasShortInteger()) {
      assertThat(reader.getShortInteger()).isEqualTo(Long.parseLong(reader.getText()));
    } else if (reader.hasToken(JsonToken.START_ARRAY)) {
      while (reader.nextElement()) {
        collectTokens(reader, tokens);
      }
      tokens.add(JsonToken.END_ARRAY + "]");
    } else if (reader.hasToken(JsonToken.START_OBJECT)) {
      while (reader.nextField()) {
        tokens.add(JsonToken.FIELD_NAME + reader.readName());
        collectTokens(reader, tokens);
      }
      tokens.add(JsonToken.END_OBJECT + "}");
    }
  }
}
