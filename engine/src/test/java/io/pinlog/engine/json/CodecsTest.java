package io.pinlog.engine.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecsTest {
  enum Color {
    RED,
    BLUE
  }

  record Line(int count) {}

  record Order(
      long id,
      Optional<String> note,
      Optional<List<Line>> lines,
      Optional<Set<Color>> colors,
      Optional<Map<Integer, Boolean>> flags,
      Optional<Double> weight,
      Optional<BigDecimal> price,
      Optional<LocalDate> date,
      Optional<Shape> shape) {}

  sealed interface Shape {}

  record Circle(int radius) implements Shape {}

  record Group(List<Shape> members) implements Shape {}

  record Pair<T>(T left, T right) {}

  record Containers(
      Set<String> names, Map<Long, Color> colors, Set<Line> lines, Pair<Color> pair) {}

  record Text(String value) {}

  record Unsupported(HashMap<String, String> entries) {}

  static class Node {
    Node next;
  }

  static final class SpecialNode extends Node {}

  private final Codecs codecs = new Codecs();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {}                                     | missing field "id"
      {"id":1,"ID":2}                        | unknown field "ID"
      {"id":1,"id":1}                        | duplicate field "id"
      {"id":"1"}                             | at /id: expected int64, found "1"
      {"id":1.5}                             | at /id: expected int64, found 1.5
      {"id":1e2}                             | at /id: expected int64, found 1e2
      {"id":null}                            | at /id: expected int64, found null
      {"id":9223372036854775808}             | out-of-range value 9223372036854775808
      {"id":1,"note":5}                      | at /note: expected string, found 5
      {"id":1,"lines":[{"count":2147483648}]}| at /lines/0/count: expected int32
      {"id":1,"lines":[null]}                | at /lines/0: expected an object, found null
      {"id":1,"lines":{"count":1}}           | expected an array, found an object
      {"id":1,"colors":["red"]}              | expected enum[BLUE, RED]
      {"id":1,"colors":["RED","RED"]}        | found a duplicate
      {"id":1,"flags":{"1":true,"01":false}} | found a duplicate
      {"id":1,"flags":{"1":1}}               | at /flags/1: expected boolean
      {"id":1,"weight":1e999}                | expected a finite number
      {"id":1,"price":1e999999999}           | precision and scale of at most
      {"id":1,"date":"2030-02-30"}           | expected ISO 8601 date
      {"id":1,"shape":{"Square":{}}}         | one of the fields [Circle, Group]
      {"id":1} {}                            | expected the end of the JSON text
      {"id":1,"lines":[                      | malformed JSON
      ''                                     | found no content
      """)
  void refusesInvalidInput(String json, String expectedMessage) {
    assertThatThrownBy(() -> getCodec(Order.class).decodeJson(ByteString.copyFromUtf8(json)))
        .isInstanceOf(JsonException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void acceptsAnyFieldOrderAndWhitespace() {
    Object order =
        getCodec(Order.class)
            .decodeJson(
                ByteString.copyFromUtf8(
                    "\r\n{\"weight\": 2e23, \"price\": 1.50,\t\"note\": null, \"id\": -1}\r\n"));
    assertThat(encodeJson(order)).isEqualTo("{\"id\":-1,\"price\":1.50,\"weight\":2.0E23}");
  }

  @Test
  void sortsFieldsSetsAndMaps() {
    Containers value =
        new Containers(
            Set.of("c", "a", "b"),
            Map.of(10L, Color.RED, 9L, Color.BLUE),
            Set.of(new Line(2), new Line(1)),
            new Pair<>(Color.RED, Color.BLUE));
    assertThat(encodeJson(value).replace('"', '\''))
        .isEqualTo(
            "{'colors':{'9':'BLUE','10':'RED'},'lines':[{'count':1},{'count':2}],"
                + "'names':['a','b','c'],'pair':{'left':'RED','right':'BLUE'}}");
    assertRoundTrip(value);
  }

  @Test
  void roundTripsEveryCharacterAndRecursiveVariants() {
    StringBuilder text = new StringBuilder().appendCodePoint(0x1F69A);
    IntStream.rangeClosed(0, Character.MAX_VALUE).forEach(code -> text.append((char) code));
    assertRoundTrip(new Text(text.toString()));
    assertRoundTrip(new Group(List.of(new Circle(1), new Group(List.of(new Circle(2))))));
  }

  @Test
  void refusesInvalidUtf8AndDeepNesting() {
    assertThatThrownBy(
            () ->
                JsonValueCodec.parseJson(
                    ByteString.copyFrom(new byte[] {'"', (byte) 0xc0, (byte) 0x80, '"'})))
        .hasMessageContaining("UTF-8");
    assertThatThrownBy(() -> JsonValueCodec.parseJson(ByteString.copyFromUtf8("[".repeat(100_000))))
        .hasMessageContaining("nesting depth");
  }

  @Test
  void refusesValuesThatCouldNotBeReadBack() {
    Codec nodeCodec = codecs.getStateCodec(codecs.resolveType(Node.class));
    Node node = new Node();
    node.next = node;
    assertThatThrownBy(() -> nodeCodec.encodeJson(node)).hasMessageContaining("nesting depth");
    node.next = new SpecialNode();
    assertThatThrownBy(() -> nodeCodec.encodeJson(node)).hasMessageContaining("found its subclass");
    assertThatThrownBy(() -> encodeJson(new Text(null)))
        .hasMessageContaining("at /value: expected a value, found null");
    assertThatThrownBy(() -> getCodec(Unsupported.class))
        .hasMessageContaining("at /entries: unsupported type java.util.HashMap");
  }

  @Test
  void describesShapesWithoutClassNames() {
    assertThat(getCodec(Group.class).describeShape())
        .isEqualTo("{members:list<oneOf{Circle:{radius:int32},Group:ancestor0}>}");
  }

  private void assertRoundTrip(Object value) {
    assertThat(getCodec(value.getClass()).decodeJson(codecs.encodeEvent(value).getData()))
        .isEqualTo(value);
  }

  private String encodeJson(Object value) {
    return codecs.encodeEvent(value).getData().toStringUtf8();
  }

  private Codec getCodec(Class<?> type) {
    return codecs.getEventCodec(type).codec();
  }
}
