package io.pinlog.engine.json;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonWriterTest {
  private static final Map<String, String> ESCAPES =
      Map.of("\"", "\\\"", "\\", "\\\\", "\n", "\\u000a", "\ud800", "\\ud800");

  /** The low byte of the last one is that of the letter a. */
  private static final List<String> SPECIAL_CHARACTERS =
      List.of("\"", "\\", "\n", "\ud800", "\u007f", " ", "é", "😀", "š");

  @Test
  void stringHasItsSpecialCharactersAtAnyIndex() {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      StringBuilder value = new StringBuilder();
      StringBuilder expected = new StringBuilder("\"");
      for (int count = random.nextInt(40); count > 0; count--) {
        String next =
            random.nextInt(16) == 0
                ? SPECIAL_CHARACTERS.get(random.nextInt(SPECIAL_CHARACTERS.size()))
                : "x";
        value.append(next);
        expected.append(ESCAPES.getOrDefault(next, next));
      }
      JsonWriter writer = JsonWriter.createWriter(0);
      writer.writeString(value.toString());
      assertThat(writer.toByteString().toStringUtf8()).isEqualTo(expected + "\"");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, -1, 0, 9, 10, 1000, Long.MAX_VALUE})
  void integerIsItsDecimalForm(long value) {
    JsonWriter writer = JsonWriter.createWriter(0);
    writer.writeInteger(value);
    assertThat(writer.toByteString().toStringUtf8()).isEqualTo(Long.toString(value));
  }
}
