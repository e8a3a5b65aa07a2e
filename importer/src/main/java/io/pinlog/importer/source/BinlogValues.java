package io.pinlog.importer.source;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Debezium reads the snapshot of MySQL and MariaDB with queries and their changes from the binlog,
 * and the two spell some values differently. The normal form is only compared, and never stored.
 */
public final class BinlogValues {
  /** A query rounds a FLOAT to this. */
  private static final MathContext FLOAT_PRECISION = new MathContext(6, RoundingMode.HALF_EVEN);

  /** A double preserves this many decimal digits. */
  private static final int DOUBLE_DIGIT_COUNT = 15;

  /** From this scale D of a DOUBLE(M,D), 10^D is no double. */
  private static final int MIN_INEXACT_SCALE = 23;

  private static final int MAX_SCALE = 30;

  /** From this value, 23 decimal places identify a double. */
  private static final double MIN_IDENTIFIED_VALUE = 1e-6;

  /** Bounds the fingerprints of one change, which double with each affected column. */
  private static final int MAX_SPELLING_COUNT = 64;

  private static final Pattern FRACTIONAL_TIME =
      Pattern.compile(
          "((?:\\d{4}-\\d\\d-\\d\\d[T ])?-?\\d{2,3}:\\d\\d:\\d\\d)(?:\\.0{1,9}|(\\.\\d{0,8}[1-9])0{0,8})(Z?)");

  private BinlogValues() {}

  public static JsonNode normalizeRow(JsonNode row) {
    ObjectNode normalized = JsonNodeFactory.instance.objectNode();
    row.forEachEntry((column, value) -> normalized.set(column, normalizeColumn(value)));
    return normalized;
  }

  /** Gives the stored and the queried value of each DOUBLE(M,D) one spelling. */
  public static JsonNode roundScaledDoubles(JsonNode row) {
    ObjectNode rounded = JsonNodeFactory.instance.objectNode();
    row.forEachEntry(
        (column, value) -> rounded.set(column, roundScaledDouble(restoreScaledDouble(value))));
    return rounded;
  }

  /**
   * Returns the other rows that a query may print for the stored {@code row} if it has a
   * DOUBLE(M,D) with D above 22. The log does not show D, so these have no normal form.
   */
  public static List<JsonNode> listQueriedRows(JsonNode row) {
    List<JsonNode> rows = new ArrayList<>(List.of(row));
    for (Map.Entry<String, JsonNode> column : row.properties()) {
      int rowCount = rows.size();
      for (double queried : listQueriedDoubles(column.getValue())) {
        for (int index = 0; index < rowCount && rows.size() < MAX_SPELLING_COUNT; index++) {
          ObjectNode copy = rows.get(index).deepCopy();
          rows.add(copy.set(column.getKey(), DecimalNode.valueOf(BigDecimal.valueOf(queried))));
        }
      }
    }
    return rows.subList(1, rows.size());
  }

  /** The server stores an integer divided by the double 10^D, and prints D decimal places. */
  private static List<Double> listQueriedDoubles(JsonNode value) {
    double stored = value.isFloatingPointNumber() ? value.doubleValue() : 0;
    if (stored <= 0 || stored >= MIN_IDENTIFIED_VALUE) {
      return List.of();
    }
    BigDecimal exact = new BigDecimal(stored);
    return IntStream.rangeClosed(MIN_INEXACT_SCALE, MAX_SCALE)
        .filter(scale -> isQuotient(stored, BigDecimal.TEN.pow(scale).doubleValue()))
        .mapToObj(scale -> exact.setScale(scale, RoundingMode.HALF_EVEN).doubleValue())
        .filter(queried -> queried != stored)
        .distinct()
        .toList();
  }

  /** The product is rounded too, so the dividend may be an adjacent integer. */
  private static boolean isQuotient(double value, double divisor) {
    double dividend = Math.rint(value * divisor);
    return IntStream.rangeClosed(-1, 1).anyMatch(offset -> (dividend + offset) / divisor == value);
  }

  /** The server rounds the fraction and adds the floor, so it stores 1.36 as 1.3599999999999999. */
  public static double computeStoredDouble(BigDecimal value) {
    BigDecimal floor = value.setScale(0, RoundingMode.FLOOR);
    return floor.doubleValue() + value.subtract(floor).doubleValue();
  }

  /** Returns the stored double that a query prints as {@code value}, if that is another one. */
  private static JsonNode restoreScaledDouble(JsonNode value) {
    double number = value.doubleValue();
    if (!value.isFloatingPointNumber() || !Double.isFinite(number)) {
      return value;
    }
    BigDecimal queried = BigDecimal.valueOf(number).stripTrailingZeros();
    double stored = computeStoredDouble(queried);
    return stored != number
            && new BigDecimal(stored)
                    .setScale(queried.scale(), RoundingMode.HALF_EVEN)
                    .compareTo(queried)
                == 0
        ? DecimalNode.valueOf(BigDecimal.valueOf(stored))
        : value;
  }

  /** Returns the decimal of up to 15 digits that is stored as {@code value}, if there is one. */
  private static JsonNode roundScaledDouble(JsonNode value) {
    double number = value.doubleValue();
    if (!value.isFloatingPointNumber() || !Double.isFinite(number)) {
      return value;
    }
    BigDecimal exact = new BigDecimal(number);
    int integerDigitCount = Math.max(0, exact.precision() - exact.scale());
    BigDecimal rounded =
        exact.setScale(DOUBLE_DIGIT_COUNT - integerDigitCount, RoundingMode.HALF_EVEN);
    return computeStoredDouble(rounded) == number && rounded.doubleValue() != number
        ? DecimalNode.valueOf(rounded.stripTrailingZeros())
        : value;
  }

  private static JsonNode normalizeColumn(JsonNode value) {
    if (value.isFloatingPointNumber()) {
      float number = value.floatValue();
      return Float.isFinite(number)
              && new BigDecimal(Float.toString(number)).compareTo(value.decimalValue()) == 0
          ? DecimalNode.valueOf(new BigDecimal(number, FLOAT_PRECISION).stripTrailingZeros())
          : value;
    }
    String text = value.isTextual() ? value.asText() : "";
    if (text.startsWith("{") || text.startsWith("[") || text.startsWith("\"")) {
      try {
        return normalizeDocument(LegacyPayloads.EXACT_READER.readTree(text));
      } catch (JsonProcessingException | NumberFormatException e) {
        return value;
      }
    }
    return text.endsWith("Z") ? normalizeTime(value) : value;
  }

  /** Normalizes the parsed content of a JSON column. */
  private static JsonNode normalizeDocument(JsonNode value) {
    if (value instanceof ArrayNode array) {
      return array
          .arrayNode()
          .addAll(array.valueStream().map(BinlogValues::normalizeDocument).toList());
    }
    value.properties().forEach(field -> field.setValue(normalizeDocument(field.getValue())));
    if (value.isNumber()) {
      return DoubleNode.valueOf(value.doubleValue());
    }
    return value.isTextual() ? normalizeTime(value) : value;
  }

  /** Removes the trailing zeros of fractional seconds. */
  private static JsonNode normalizeTime(JsonNode text) {
    Matcher matcher = FRACTIONAL_TIME.matcher(text.asText());
    return matcher.matches()
        ? TextNode.valueOf(
            matcher.group(1) + Objects.toString(matcher.group(2), "") + matcher.group(3))
        : text;
  }
}
