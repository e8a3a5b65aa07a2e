package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.StringJoiner;

/**
 * A value as the text that the SQL of {@link MarkerSql} hashes.
 *
 * @param suffix names the encoding, and follows the column's name in a marker
 */
record EncodedValue(String suffix, String text) {
  static final String TEXT = "";
  static final String ARRAY = ":array";

  /** The SQL computes no checksum of such a value. */
  static final EncodedValue OTHER = new EncodedValue(":other", "");

  /** Counts as NULL in a checksum, as in the SQL. */
  static final EncodedValue OUT_OF_RANGE = new EncodedValue(":other", "out of range");

  /** Every suffix but those of {@link FloatEncoding} and {@link #ARRAY}. */
  static final List<String> SCALAR_SUFFIXES =
      List.of(TEXT, ":decimal", ":bytes", ":time", ":float", ":other");

  /** Outside these bounds, the databases and Debezium differ in calendars and infinite values. */
  private static final Instant MIN_TIME = Instant.parse("1600-01-01T00:00:00Z");

  private static final Instant MAX_TIME = Instant.parse("9999-01-01T00:00:00Z");
  private static final double MAX_FLOAT = 1e12;
  private static final double FLOAT_MULTIPLIER = 1e6;

  /** Rounds a floating-point number. {@code type} is the value's schema, or a missing node. */
  static EncodedValue encodeScalar(JsonNode type, JsonNode value) {
    if (RowSchema.isDecimal(type)) {
      return new EncodedValue(":decimal", value.asText());
    } else if (RowSchema.isBinary(type)) {
      return new EncodedValue(":bytes", value.asText());
    }
    try {
      return switch (type.path("name").asText()) {
        case "io.debezium.time.Date", "org.apache.kafka.connect.data.Date" ->
            encodeTime(Instant.EPOCH.plus(value.asLong(), ChronoUnit.DAYS));
        case "io.debezium.time.Timestamp" -> encodeTime(Instant.ofEpochMilli(value.asLong()));
        case "io.debezium.time.MicroTimestamp" ->
            encodeTime(Instant.EPOCH.plus(value.asLong(), ChronoUnit.MICROS));
        case "io.debezium.time.ZonedTimestamp" -> encodeTime(Instant.parse(value.asText()));
        default -> encodeUntypedValue(value);
      };
    } catch (DateTimeException | ArithmeticException e) {
      return OUT_OF_RANGE;
    }
  }

  /** Like {@link #encodeScalar}, but also encodes arrays, and every bit of a number. */
  static EncodedValue encodeExactly(JsonNode type, JsonNode value, boolean fromBinlog) {
    if (value.isArray()) {
      StringJoiner text = new StringJoiner(",");
      for (JsonNode element : value) {
        text.add(
            element.isNull()
                ? "NULL"
                : encodeExactly(type.path("items"), element, fromBinlog).quoteText());
      }
      return new EncodedValue(ARRAY, text.toString());
    } else if (value.isFloatingPointNumber()) {
      FloatEncoding encoding = FloatEncoding.selectEncoding(type, fromBinlog);
      return new EncodedValue(encoding.suffix, encoding.encodeNumber(value.doubleValue()));
    }
    return encodeScalar(type, value);
  }

  String quoteText() {
    return '"' + text.replace("\"", "\"\"") + '"';
  }

  private static EncodedValue encodeUntypedValue(JsonNode value) {
    if (value.isTextual() || value.isIntegralNumber()) {
      return new EncodedValue(TEXT, value.asText());
    } else if (value.isBoolean()) {
      return new EncodedValue(TEXT, value.asBoolean() ? "1" : "0");
    } else if (value.isNumber() && Math.abs(value.doubleValue()) < MAX_FLOAT) {
      return new EncodedValue(
          ":float", Long.toString((long) Math.floor(value.doubleValue() * FLOAT_MULTIPLIER)));
    }
    return value.isNumber() ? OUT_OF_RANGE : OTHER;
  }

  /** Debezium turns MySQL's zero dates into the epoch. */
  private static EncodedValue encodeTime(Instant time) {
    return time.isBefore(MIN_TIME) || time.isAfter(MAX_TIME) || time.equals(Instant.EPOCH)
        ? OUT_OF_RANGE
        : new EncodedValue(":time", Long.toString(ChronoUnit.MICROS.between(Instant.EPOCH, time)));
  }
}
