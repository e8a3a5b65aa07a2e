package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldRange;
import io.pinlog.api.v1.SearchIndex;
import java.math.BigDecimal;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the conditions of a search, and validates indexes. */
public final class SearchExpressions {
  public static final int MAX_FIELD_COUNT = 16;

  private static final int MAX_EXPRESSION_LENGTH = 16 << 10;
  private static final int MAX_FIELD_LENGTH = 256;
  private static final String NAME = "[\\p{L}_$][\\p{L}\\p{N}_$-]*+";
  private static final Pattern FIELD = Pattern.compile(NAME + "(?:\\." + NAME + ")*+");
  private static final Pattern SPACE = Pattern.compile("\\s*+");
  private static final Pattern OPERATOR = Pattern.compile("<=|>=|==?|<(?!>)|>");
  private static final Pattern IS_NULL = Pattern.compile("(?i)is\\s+null\\b");
  private static final Pattern AND = Pattern.compile("(?i)and\\b");
  private static final Pattern STRING = Pattern.compile("'(?:[^']++|'')*+'|\"(?:[^\"]++|\"\")*+\"");
  private static final Pattern NUMBER =
      Pattern.compile("-?[0-9]++(?:\\.[0-9]++)?+(?:[eE][-+]?[0-9]{1,8})?+(?![\\w.-])");
  private static final Pattern KEYWORD = Pattern.compile("(?i)(?:true|false|null)\\b");

  private final String text;
  private final int featureLevel;
  private int offset;

  private SearchExpressions(String text, int featureLevel) {
    this.featureLevel = featureLevel;
    this.text = text;
  }

  /** Returns one range for each field of {@code expression}, or throws {@code INVALID_ARGUMENT}. */
  public static List<FieldRange> parseExpression(String expression) {
    return parseExpression(expression, FeatureLevels.FIFTH_LEVEL);
  }

  /** Returns the ranges for the values of an index at {@code featureLevel}. */
  public static List<FieldRange> parseExpression(String expression, int featureLevel) {
    new FieldChecker("Search", "request")
        .checkLimit("characters in where", expression.length(), MAX_EXPRESSION_LENGTH);
    SearchExpressions parser = new SearchExpressions(expression, featureLevel);
    Map<String, FieldRange> ranges = new LinkedHashMap<>();
    do {
      FieldRange range = parser.parseCondition();
      ranges.merge(range.getField(), range, SearchExpressions::intersectRanges);
    } while (parser.findToken(AND) != null);
    if (parser.offset < expression.length()) {
      throw parser.createError("AND or the end");
    }
    return List.copyOf(ranges.values());
  }

  /** Throws {@code INVALID_ARGUMENT} or {@code LIMIT_EXCEEDED}. */
  public static void validateIndex(SearchIndex index) {
    validateName(index);
    FieldChecker checker = new FieldChecker("Index", index.getName());
    checker.checkRange("a number of fields", index.getFieldsCount(), 1, MAX_FIELD_COUNT);
    for (String field : index.getFieldsList()) {
      if (field.length() > MAX_FIELD_LENGTH || !FIELD.matcher(field).matches()) {
        throw checker.createException(
            "a field such as customer or amount.cents", '"' + field + '"');
      }
    }
    if (Set.copyOf(index.getFieldsList()).size() < index.getFieldsCount()) {
      throw checker.createException("distinct fields", index.getFieldsList());
    }
  }

  public static void validateName(SearchIndex index) {
    StreamIds.validateName("stream type", index.getStreamType());
    StreamIds.validateName("index name", index.getName());
  }

  private FieldRange parseCondition() {
    String field = requireToken(FIELD, "a field");
    if (findToken(IS_NULL) != null) {
      return SearchValues.createRange(field, "=", SearchValues.MISSING);
    }
    String operator = requireToken(OPERATOR, "=, <, <=, >, >= or IS NULL");
    String string = findToken(STRING);
    return string != null
        ? createStringRange(field, operator, string)
        : SearchValues.createRange(field, operator, parseValue(operator));
  }

  private FieldRange createStringRange(String field, String operator, String token) {
    String literal = removeQuotes(token);
    ByteString value = SearchValues.encodeString(literal, featureLevel);
    if (value.equals(SearchValues.MISSING)
        || literal.getBytes(UTF_8).length > SearchValues.MAX_VALUE_BYTES) {
      throw createValueError(offset - token.length());
    }
    return SearchValues.createRange(field, operator, value);
  }

  private ByteString parseValue(String operator) {
    String keyword = findToken(KEYWORD);
    int startOffset = keyword == null ? offset : offset - keyword.length();
    ByteString value;
    if (keyword == null) {
      value =
          SearchValues.encodeNumber(
              new BigDecimal(requireToken(NUMBER, "a 'string', a number, true or false")));
    } else if (keyword.toLowerCase(Locale.ROOT).equals("null")) {
      if (operator.startsWith("=")) {
        return SearchValues.MISSING;
      }
      value = SearchValues.MISSING;
    } else {
      value = SearchValues.encodeBoolean(Boolean.parseBoolean(keyword));
    }
    if (value.equals(SearchValues.MISSING)) {
      throw createValueError(startOffset);
    }
    return value;
  }

  private PinlogException createValueError(int startOffset) {
    offset = startOffset;
    return createError(
        "a value of at most %d bytes that is not null".formatted(SearchValues.MAX_VALUE_BYTES));
  }

  private static String removeQuotes(String literal) {
    String quote = literal.substring(0, 1);
    return literal.substring(1, literal.length() - 1).replace(quote + quote, quote);
  }

  private static FieldRange intersectRanges(FieldRange left, FieldRange right) {
    return left.toBuilder()
        .addAllIncomparableTags(
            right.getIncomparableTagsList().stream()
                .filter(tag -> !left.getIncomparableTagsList().contains(tag))
                .toList())
        .setStart(Comparators.max(left.getStart(), right.getStart(), SearchValues.ORDER))
        .setEnd(Comparators.min(left.getEnd(), right.getEnd(), SearchValues.ORDER))
        .build();
  }

  /** Skips spaces, and consumes the next token if it matches. */
  private @Nullable String findToken(Pattern pattern) {
    Matcher matcher = SPACE.matcher(text).region(offset, text.length());
    offset = matcher.lookingAt() ? matcher.end() : offset;
    if (!matcher.usePattern(pattern).region(offset, text.length()).lookingAt()) {
      return null;
    }
    offset = matcher.end();
    return matcher.group();
  }

  private String requireToken(Pattern pattern, String description) {
    String token = findToken(pattern);
    if (token == null) {
      throw createError(description);
    }
    return token;
  }

  private PinlogException createError(String expected) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "where: expected %s at character %d, found %s"
            .formatted(
                expected,
                offset + 1,
                offset == text.length()
                    ? "the end"
                    : "\"%.40s\"".formatted(text.substring(offset))));
  }
}
