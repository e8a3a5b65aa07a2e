package io.pinlog.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.FieldRange;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchExpressionsTest {
  private static final Map<String, IntPredicate> OPERATORS =
      Map.of(
          "=", order -> order == 0,
          "<", order -> order < 0,
          "<=", order -> order <= 0,
          ">", order -> order > 0,
          ">=", order -> order >= 0);

  @Test
  void eachOperatorAgreesWithTheOrderOfNumbers() {
    List<BigDecimal> numbers = new ArrayList<>();
    for (String text :
        "0 0.00 1 1.0 1.5 1.05 9 10 10.1 0.1 0.09 1E+3 1000 1e-300 9e300 9007199254740993 9007199254740992"
            .split(" ", -1)) {
      numbers.add(new BigDecimal(text));
      numbers.add(new BigDecimal(text).negate());
    }
    for (BigDecimal value : numbers) {
      for (BigDecimal literal : numbers) {
        checkOperators(
            SearchValues.encodeNumber(value), literal.toString(), value.compareTo(literal));
      }
    }
  }

  @Test
  void eachOperatorAgreesWithTheOrderOfCodePoints() {
    List<String> strings =
        List.of("", "\0", "\0a", "\1", "a", "a\0", "ab", "a'b", "b", "é", "\uffff", "\ud83d\ude00");
    for (String value : strings) {
      for (String literal : strings) {
        checkOperators(
            encodeString(value),
            "'" + literal.replace("'", "''") + "'",
            Arrays.compare(value.codePoints().toArray(), literal.codePoints().toArray()));
      }
    }
  }

  /** The values of a row ascend, and those joined by {@code =} are equal. */
  @ParameterizedTest
  @CsvSource({
    "-1000000000-01-01T00:00:00Z<1969-12-31T23:59:59.5Z<2027-01-10T09:00:00Z=2027-01-10T18:00+09:00"
        + "=2027-01-10 09:00:00.000Z<2027-01-10T09:00:00.001Z<2027-01-10T08:00-05:00"
        + "=2027-01-10T13:00Z[UTC]<+1000000000-12-31T23:59:59.999999999Z",
    "2027-01-10T09:00=2027-01-10T09:00:00<2027-01-10T09:00:00.5<+10000-01-01T00:00",
    "-0002-01-01<-0001-01-01<2027-01-10<+10000-01-01",
    "09:00=09:00:00<09:00:00.1<10:00",
    "PT-2H<PT-0.5S<PT0S<PT5M<PT30M<PT2H=PT120M<P1DT1H=PT25H",
    "2027-13-01<25:00<PT<PTS"
  })
  void eachOperatorAgreesWithTheOrderOfTimes(String row) {
    String[] groups = row.split("<", -1);
    for (int left = 0; left < groups.length; left++) {
      for (int right = 0; right < groups.length; right++) {
        for (String value : groups[left].split("=", -1)) {
          for (String literal : groups[right].split("=", -1)) {
            checkOperators(encodeString(value), "'" + literal + "'", left - right);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      textBlock =
          """
          f <= '2027-01-10',             2027-01-10T09:00Z, ambiguous
          f = '2027-01-10',              2027-01-10T09:00,  ambiguous
          f > '2027-01-10T08:00',        2027-01-10T09:00Z, ambiguous
          f > '2027-01',                 2027-01-10,        ambiguous
          f > 'PT1H' AND f < 'tomorrow', PT2H,              ambiguous
          f > 'P2D',                     P10D,              periods have no order
          """)
  void ambiguousComparisonIsRefused(String expression, String value, String message) {
    assertThatThrownBy(() -> matchesString(expression, value)).hasMessageContaining(message);
  }

  @Test
  void equalityWorksInAFieldOfMixedStrings() {
    List<String> strings = List.of("Acme", "P1D", "PT5M", "pt5m", "10:30", "2027-01-10", "");
    for (String value : strings) {
      for (String literal : strings) {
        assertThat(matchesString("f = '" + literal + "'", value)).isEqualTo(value.equals(literal));
      }
    }
  }

  @Test
  void shortOffsetsCompareByValue() {
    for (String value :
        List.of(
            "2030-01-31 18:00:00+09", "2030-01-31T03:30-0530", "2030-01-31T18:00+09[Asia/Tokyo]")) {
      checkOperators(encodeString(value), "'2030-01-31T09:00Z'", 0);
      checkOperators(encodeString(value), "'2030-01-31T10:30:00+01'", -1);
      FieldRange earlier =
          SearchExpressions.parseExpression("f = '" + value + "'", FeatureLevels.FOURTH_LEVEL)
              .get(0);
      assertThat(
              SearchValues.containsValue(
                  earlier, SearchValues.encodeString(value, FeatureLevels.FOURTH_LEVEL)))
          .isTrue();
    }
    assertThat(matchesString("f = '2030-01-31T99:00+09'", "2030-01-31T99:00+09:00")).isFalse();
  }

  @Test
  void longStringComparesWithEveryLiteral() {
    String prefix = "m".repeat(SearchValues.MAX_VALUE_BYTES - 1);
    String value = prefix + "mé" + prefix;
    checkOperators(encodeString(value), "'" + prefix + "m'", 1);
    checkOperators(encodeString(value), "'" + prefix + "n'", -1);
    assertThat(matchesString("f IS NULL", value)).isFalse();
    assertThat(SearchValues.encodeString(value, FeatureLevels.FOURTH_LEVEL))
        .isEqualTo(SearchValues.MISSING);
    assertThatThrownBy(() -> matchesString("f = '" + prefix + "mm'", value))
        .hasMessageContaining("at most 1024 bytes that is not null at character 5");
  }

  private static ByteString encodeString(String value) {
    return SearchValues.encodeString(value, FeatureLevels.FIFTH_LEVEL);
  }

  private static boolean matchesString(String expression, String string) {
    FieldRange range = SearchExpressions.parseExpression(expression).get(0);
    ByteString value = encodeString(string);
    SearchValues.requireComparable(range, values -> SearchValues.containsValue(values, value));
    return SearchValues.containsValue(range, value);
  }

  /** A range must also hold for the value as the start of an entry's key. */
  private static void checkOperators(ByteString value, String literal, int order) {
    ByteString key = value.concat(ByteString.copyFromUtf8("type/key"));
    assertThat(SearchValues.measureValue(key, 0)).isEqualTo(value.size());
    OPERATORS.forEach(
        (operator, isTrue) -> {
          FieldRange range = SearchExpressions.parseExpression("f" + operator + literal).get(0);
          assertThat(
                  List.of(
                      SearchValues.containsValue(range, value),
                      SearchValues.containsValue(range, key)))
              .as("%s %s %s", value, operator, literal)
              .containsOnly(isTrue.test(order));
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a.b > 1 and a.b <= 5   | 5
          a.b > 5 AND a.b < 5    | ``
          a.b >= -9e9            | 5
          a.b >= ''              | text
          a.b=="text"            | text
          a.b = TRUE             | true
          a.b is  null           | missing
          a.b = null             | missing
          """)
  void conditionMatchesOnlyValuesOfItsType(String expression, String expected) {
    Map<String, ByteString> values =
        Map.of(
            "5", SearchValues.encodeNumber(BigDecimal.valueOf(5)),
            "text", encodeString("text"),
            "true", SearchValues.encodeBoolean(true),
            "missing", SearchValues.MISSING);
    List<FieldRange> ranges = SearchExpressions.parseExpression(" " + expression + "\n");
    assertThat(ranges).singleElement().extracting(FieldRange::getField).isEqualTo("a.b");
    values.forEach(
        (name, value) ->
            assertThat(SearchValues.containsValue(ranges.get(0), value))
                .as(name)
                .isEqualTo(name.equals(expected)));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``             | a field at character 1, found the end
          a = 1 OR b = 2 | AND or the end at character 7
          a != 1         | =, <, <=, >, >= or IS NULL at character 3
          a <> 1         | =, <, <=, >, >= or IS NULL at character 3
          a = X          | a 'string', a number, true or false at character 5
          a = 'open      | a 'string', a number, true or false at character 5
          a = 2030-01-01 | a 'string', a number, true or false at character 5
          a > null       | that is not null at character 5
          a = 1 AND      | a field at character 10
          """)
  void errorNamesWhatIsExpectedAndWhere(String expression, String message) {
    assertThatThrownBy(() -> SearchExpressions.parseExpression(expression))
        .hasMessageContaining(message);
  }
}
