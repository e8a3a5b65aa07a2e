package io.pinlog.engine.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An immutable value that is one JSON token, and can therefore also be a map key. */
final class ScalarCodec extends Codec {
  private static final Comparator<Period> PERIOD_ORDER =
      Comparator.comparingInt(Period::getYears)
          .thenComparingInt(Period::getMonths)
          .thenComparingInt(Period::getDays);

  /** Bounds the cost of arithmetic on input such as 1e999999999. */
  private static final int MAX_DIGIT_COUNT = 900;

  private enum Syntax {
    STRING,
    INTEGER,
    NUMBER,
    BOOLEAN
  }

  private static final Map<Class<?>, ScalarCodec> BUILT_IN = createBuiltInCodecs();

  private final String shape;
  private final Syntax syntax;
  private final Function<String, Object> textParser;
  private final Function<Object, String> formatter;
  // Not 0 for the types that are read without an intermediate string.
  private final int integerBitCount;
  private final boolean isString;

  private ScalarCodec(String shape, Syntax syntax, Function<String, Object> textParser) {
    this(shape, syntax, textParser, Object::toString);
  }

  private ScalarCodec(
      String shape,
      Syntax syntax,
      Function<String, Object> textParser,
      Function<Object, String> formatter) {
    this.shape = shape;
    this.syntax = syntax;
    this.textParser = textParser;
    this.formatter = formatter;
    this.isString = shape.equals("string");
    this.integerBitCount =
        switch (shape) {
          case "int64" -> Long.SIZE;
          case "int32" -> Integer.SIZE;
          default -> 0;
        };
  }

  static @Nullable ScalarCodec findCodec(Class<?> type) {
    return type.isEnum()
        ? createEnumCodec(type)
        : BUILT_IN.get(type.isPrimitive() ? ClassUtil.wrapperType(type) : type);
  }

  private static Map<Class<?>, ScalarCodec> createBuiltInCodecs() {
    Map<Class<?>, ScalarCodec> codecs = new HashMap<>();
    codecs.put(String.class, new ScalarCodec("string", Syntax.STRING, text -> text));
    codecs.put(
        Boolean.class,
        new ScalarCodec(
            "boolean", Syntax.BOOLEAN, createLookup(Map.of("true", true, "false", false))));
    codecs.put(Byte.class, new ScalarCodec("int8", Syntax.INTEGER, Byte::valueOf));
    codecs.put(Short.class, new ScalarCodec("int16", Syntax.INTEGER, Short::valueOf));
    codecs.put(Integer.class, new ScalarCodec("int32", Syntax.INTEGER, Integer::valueOf));
    codecs.put(Long.class, new ScalarCodec("int64", Syntax.INTEGER, Long::valueOf));
    codecs.put(
        BigInteger.class,
        new ScalarCodec(
            "integer",
            Syntax.INTEGER,
            text -> parseDecimal(text).toBigIntegerExact(),
            value -> requireBounded(new BigDecimal((BigInteger) value)).toString()));
    codecs.put(
        BigDecimal.class,
        new ScalarCodec(
            "decimal",
            Syntax.NUMBER,
            ScalarCodec::parseDecimal,
            value -> requireBounded((BigDecimal) value).toString()));
    // Double.toString changed in JDK 19. Jackson's writer gives the shortest form on every JDK.
    codecs.put(
        Double.class,
        new ScalarCodec(
            "float64",
            Syntax.NUMBER,
            text -> requireFinite(Double.valueOf(text)),
            value -> NumberOutput.toString(requireFinite((Double) value).doubleValue(), true)));
    codecs.put(
        Float.class,
        new ScalarCodec(
            "float32",
            Syntax.NUMBER,
            text -> requireFinite(Float.valueOf(text)),
            value -> NumberOutput.toString(requireFinite((Float) value).floatValue(), true)));
    codecs.put(UUID.class, new ScalarCodec("UUID", Syntax.STRING, ScalarCodec::parseUuid));
    codecs.put(Instant.class, createTimeCodec("instant", Instant::parse));
    codecs.put(Duration.class, createTimeCodec("duration", Duration::parse));
    codecs.put(Period.class, createTimeCodec("period", Period::parse));
    codecs.put(LocalDate.class, createTimeCodec("date", LocalDate::parse));
    codecs.put(LocalTime.class, createTimeCodec("time", LocalTime::parse));
    codecs.put(LocalDateTime.class, createTimeCodec("local date-time", LocalDateTime::parse));
    codecs.put(OffsetDateTime.class, createTimeCodec("offset date-time", OffsetDateTime::parse));
    codecs.put(
        ZonedDateTime.class,
        new ScalarCodec(
            "ISO 8601 zoned date-time",
            Syntax.STRING,
            text -> requireFixedZone(ZonedDateTime.parse(text)),
            value -> requireFixedZone((ZonedDateTime) value).toString()));
    codecs.put(
        Currency.class, new ScalarCodec("ISO 4217 currency", Syntax.STRING, Currency::getInstance));
    return Map.copyOf(codecs);
  }

  private static ScalarCodec createTimeCodec(String name, Function<String, Object> textParser) {
    return new ScalarCodec("ISO 8601 " + name, Syntax.STRING, textParser);
  }

  private static ScalarCodec createEnumCodec(Class<?> type) {
    Map<String, Object> constants = new TreeMap<>();
    for (Object constant : requireNonNull(type.getEnumConstants())) {
      constants.put(((Enum<?>) constant).name(), constant);
    }
    return new ScalarCodec(
        "enum" + constants.keySet(),
        Syntax.STRING,
        createLookup(constants),
        value -> ((Enum<?>) value).name());
  }

  private static Function<String, Object> createLookup(Map<String, Object> values) {
    return text -> {
      Object value = values.get(text);
      if (value == null) {
        throw new IllegalArgumentException("Unknown constant");
      }
      return value;
    };
  }

  /** Arithmetic in a region's zone would follow the JDK's rules, which change with its updates. */
  private static ZonedDateTime requireFixedZone(ZonedDateTime time) {
    if (!time.getZone().getRules().isFixedOffset()) {
      throw new JsonException(
          "expected a time with a fixed offset, found the zone %s, whose rules change with the JDK; store the zone ID as a String, and use TimeZones.getRules"
              .formatted(time.getZone()));
    }
    return time;
  }

  private static UUID parseUuid(String text) {
    UUID id = UUID.fromString(text);
    if (!id.toString().equalsIgnoreCase(text)) {
      throw new IllegalArgumentException("Abbreviated UUID");
    }
    return id;
  }

  private static BigDecimal parseDecimal(String text) {
    if (text.length() > 2 * MAX_DIGIT_COUNT) {
      throw new IllegalArgumentException("Too many digits");
    }
    return requireBounded(new BigDecimal(text));
  }

  private static BigDecimal requireBounded(BigDecimal number) {
    if (number.precision() > MAX_DIGIT_COUNT || Math.abs((long) number.scale()) > MAX_DIGIT_COUNT) {
      throw new JsonException(
          "expected a precision and scale of at most %s, found %.60s"
              .formatted(MAX_DIGIT_COUNT, number));
    }
    return number;
  }

  private static Number requireFinite(Number number) {
    if (!Double.isFinite(number.doubleValue())) {
      throw new JsonException("expected a finite number, found " + number);
    }
    return number;
  }

  @Override
  Object readValue(JsonReader reader) {
    if (integerBitCount > 0 && reader.hasShortInteger()) {
      long value = reader.getShortInteger();
      if (integerBitCount == Long.SIZE) {
        return value;
      } else if (value == (int) value) {
        return (int) value;
      }
    }
    JsonToken token = reader.getToken();
    if (isString && token == JsonToken.VALUE_STRING) {
      return reader.getText();
    }
    boolean matches =
        token != null
            && switch (syntax) {
              case STRING -> token == JsonToken.VALUE_STRING;
              case INTEGER -> token == JsonToken.VALUE_NUMBER_INT;
              case NUMBER -> token.isNumeric();
              case BOOLEAN -> token.isBoolean();
            };
    if (!matches) {
      throw JsonException.createMismatch(shape, reader);
    }
    return parseText(reader.getText());
  }

  Object parseText(String text) {
    try {
      return textParser.apply(text);
    } catch (IllegalArgumentException | DateTimeException | ArithmeticException e) {
      throw new JsonException(
          "expected %s, found the invalid or out-of-range value %.60s".formatted(shape, text), e);
    }
  }

  String formatText(@Nullable Object value) {
    return formatter.apply(requireValue(value));
  }

  @Override
  void writeValue(@Nullable Object value, JsonWriter writer) {
    // The most frequent types need no formatter.
    if (isString && value instanceof String text) {
      writer.writeString(text);
    } else if (integerBitCount > 0
        && (value instanceof Long || value instanceof Integer)
        && !writer.isDiscarding()) {
      writer.writeInteger(((Number) value).longValue());
    } else {
      writeFormatted(value, writer);
    }
  }

  private void writeFormatted(@Nullable Object value, JsonWriter writer) {
    // Only these formatters can fail.
    boolean hasRange =
        syntax == Syntax.NUMBER || value instanceof BigInteger || value instanceof ZonedDateTime;
    if (writer.isDiscarding() && !hasRange) {
      writer.discardScalar(requireValue(value));
    } else if (syntax == Syntax.STRING) {
      writer.writeString(formatText(value));
    } else {
      writer.writeLiteral(formatText(value));
    }
  }

  /** Each read of a primitive field creates another box. */
  @Override
  boolean haveSameContent(Object left, Object right) {
    return left.equals(right) || super.haveSameContent(left, right);
  }

  /** Enums sort by name, so that reordering their constants changes nothing. */
  @Override
  @SuppressWarnings("unchecked") // Every other scalar type is comparable to itself.
  int compareValues(Object left, Object right) {
    if (left instanceof Enum<?> constant) {
      return constant.name().compareTo(((Enum<?>) right).name());
    }
    if (left instanceof Currency currency) {
      return currency.getCurrencyCode().compareTo(((Currency) right).getCurrencyCode());
    }
    if (left instanceof Period period) {
      return PERIOD_ORDER.compare(period, (Period) right);
    }
    int order = ((Comparable<Object>) left).compareTo(right);
    // 1.0 and 1.00 are not equal, so a set must keep both.
    return order == 0 && left instanceof BigDecimal decimal
        ? Integer.compare(decimal.scale(), ((BigDecimal) right).scale())
        : order;
  }

  @Override
  public boolean isImmutable() {
    return true;
  }

  @Override
  String describeShape(List<Codec> ancestors) {
    return shape;
  }
}
