package io.pinlog.engine.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import io.pinlog.api.ByteSlices;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tokens of one RFC 8259 text. The caller iterates each container that it opens, with
 * {@link #nextField} or {@link #nextElement}. Jackson's parser accepts the same texts, at twice the
 * cost for a typical event (journal/replay-speed.md).
 */
final class JsonReader {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final int END = -1;
  private static final int MAX_DIGIT_COUNT = 1000;
  private static final int MAX_LONG_DIGIT_COUNT = 18;

  private final ByteString json;
  private final byte[] bytes;
  private int index;
  private int depth;
  private boolean atContainerStart;
  private boolean utf8Checked;

  // The current token.
  private @Nullable JsonToken token;
  private int tokenIndex;
  private String stringValue = "";

  JsonReader(ByteString json) {
    this.json = json;
    this.bytes = ByteSlices.peekBytes(json);
  }

  /** Returns null at the end of the text. */
  @Nullable JsonToken getToken() {
    return token;
  }

  boolean hasToken(JsonToken expected) {
    return token == expected;
  }

  /** Counts the spaces before the token. See {@link NaturalOrderCodec}. */
  int countLeadingSpaces() {
    int count = 0;
    while (count < tokenIndex && bytes[tokenIndex - count - 1] == ' ') {
      count++;
    }
    return count;
  }

  /** Returns the value of a string token, or the source text of any other. */
  String getText() {
    return token == JsonToken.VALUE_STRING
        ? stringValue
        : new String(bytes, tokenIndex, index - tokenIndex, ISO_8859_1);
  }

  /** Returns whether the token is an integer that is too short to overflow a {@code long}. */
  boolean hasShortInteger() {
    return token == JsonToken.VALUE_NUMBER_INT && index - tokenIndex <= MAX_LONG_DIGIT_COUNT;
  }

  long getShortInteger() {
    boolean negative = bytes[tokenIndex] == '-';
    long value = 0;
    for (int digitIndex = negative ? tokenIndex + 1 : tokenIndex;
        digitIndex < index;
        digitIndex++) {
      value = value * 10 + bytes[digitIndex] - '0';
    }
    return negative ? -value : value;
  }

  /** Reads a scalar or the start of a container. */
  void readToken() {
    int first = skipWhitespace();
    tokenIndex = index;
    token =
        switch (first) {
          case '{' -> openContainer(JsonToken.START_OBJECT);
          case '[' -> openContainer(JsonToken.START_ARRAY);
          case '"' -> {
            stringValue = readString();
            yield JsonToken.VALUE_STRING;
          }
          case 't' -> readKeyword(JsonToken.VALUE_TRUE);
          case 'f' -> readKeyword(JsonToken.VALUE_FALSE);
          case 'n' -> readKeyword(JsonToken.VALUE_NULL);
          default -> first == END && depth == 0 ? null : readNumber();
        };
  }

  /** Reads the first token of the array's next element, or closes the array and returns false. */
  boolean nextElement() {
    if (!nextMember(']')) {
      return false;
    }
    readToken();
    return true;
  }

  /** Moves to the name of the object's next field, or closes the object and returns false. */
  boolean nextField() {
    return nextMember('}');
  }

  /** Reads a field's name and the first token of its value. */
  String readName() {
    if (skipWhitespace() != '"') {
      throw createSyntaxError("a field name in double quotes");
    }
    String name = readString();
    if (skipWhitespace() != ':') {
      throw createSyntaxError("':'");
    }
    index++;
    readToken();
    return name;
  }

  /** Like {@link #readName}, but only if the text continues with {@code quotedNameAndColon}. */
  boolean tryReadName(byte[] quotedNameAndColon) {
    if (!trySkip(quotedNameAndColon)) {
      return false;
    }
    readToken();
    return true;
  }

  private boolean nextMember(char closingBracket) {
    boolean isFirst = atContainerStart;
    atContainerStart = false;
    int next = skipWhitespace();
    if (next == closingBracket) {
      index++;
      depth--;
      return false;
    }
    if (!isFirst) {
      if (next != ',') {
        throw createSyntaxError("',' or '" + closingBracket + "'");
      }
      index++;
    }
    return true;
  }

  private JsonToken openContainer(JsonToken start) {
    if (++depth > JsonWriter.MAX_DEPTH) {
      throw createSyntaxError("a nesting depth of at most " + JsonWriter.MAX_DEPTH);
    }
    index++;
    atContainerStart = true;
    return start;
  }

  private JsonToken readKeyword(JsonToken keyword) {
    if (!trySkip(keyword.asByteArray())) {
      throw createSyntaxError("a value");
    }
    return keyword;
  }

  private JsonToken readNumber() {
    if (!trySkip('-') && (peekByte() < '0' || peekByte() > '9')) {
      throw createSyntaxError("a value");
    }
    boolean startsWithZero = peekByte() == '0';
    int digitCount = skipDigits();
    if (startsWithZero && digitCount > 1) {
      index -= digitCount;
      throw createSyntaxError("a number without leading zeros");
    }
    int integerEndIndex = index;
    if (trySkip('.')) {
      digitCount += skipDigits();
    }
    if (trySkip('e') || trySkip('E')) {
      if (!trySkip('-')) {
        trySkip('+');
      }
      digitCount += skipDigits();
    }
    if (digitCount > MAX_DIGIT_COUNT) {
      throw new JsonException(
          "expected a number of at most %s digits, found %s"
              .formatted(MAX_DIGIT_COUNT, digitCount));
    }
    return index == integerEndIndex ? JsonToken.VALUE_NUMBER_INT : JsonToken.VALUE_NUMBER_FLOAT;
  }

  private int skipDigits() {
    int startIndex = index;
    while (index < bytes.length && bytes[index] >= '0' && bytes[index] <= '9') {
      index++;
    }
    if (index == startIndex) {
      throw createSyntaxError("a digit");
    }
    return index - startIndex;
  }

  private String readString() {
    int startIndex = ++index;
    skipPlainAscii();
    if (trySkip('"')) {
      return new String(bytes, startIndex, index - 1 - startIndex, ISO_8859_1);
    }
    StringBuilder text = new StringBuilder();
    for (; ; skipPlainAscii()) {
      int next = peekByte();
      if (next >= 0x80) {
        checkUtf8();
        index++;
        continue;
      }
      text.append(new String(bytes, startIndex, index - startIndex, UTF_8));
      if (trySkip('"')) {
        return text.toString();
      }
      if (!trySkip('\\')) {
        throw createSyntaxError("a closing quote or a character that needs no escape");
      }
      text.append(readEscape());
      startIndex = index;
    }
  }

  private void skipPlainAscii() {
    index = skipPlainAscii(bytes, index, bytes.length);
  }

  /** Stops at {@code limit}, a quote, a backslash, a control character or a byte above 0x7f. */
  static int skipPlainAscii(byte[] bytes, int startIndex, int limit) {
    int endIndex = startIndex;
    for (; endIndex + Long.BYTES <= limit; endIndex += Long.BYTES) {
      long word = (long) LONGS.get(bytes, endIndex);
      // A subtraction sets the top bit of a matching byte. Its borrow affects only later bytes.
      long matches =
          (word
                  | (word - ' ' * ONES)
                  | ((word ^ ('"' * ONES)) - ONES)
                  | ((word ^ ('\\' * ONES)) - ONES))
              & (ONES << 7);
      if (matches != 0) {
        return endIndex + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
      }
    }
    while (endIndex < limit
        && bytes[endIndex] >= ' '
        && bytes[endIndex] != '"'
        && bytes[endIndex] != '\\') {
      endIndex++;
    }
    return endIndex;
  }

  private char readEscape() {
    int escapeIndex = "\"\\/bfnrt".indexOf(peekByte());
    if (escapeIndex >= 0) {
      index++;
      return "\"\\/\b\f\n\r\t".charAt(escapeIndex);
    }
    if (!trySkip('u')) {
      throw createSyntaxError("an escape sequence");
    }
    int codeUnit = 0;
    for (int digitIndex = 0; digitIndex < 4; digitIndex++) {
      if (!HexFormat.isHexDigit(peekByte())) {
        throw createSyntaxError("a hexadecimal digit");
      }
      codeUnit = codeUnit * 16 + HexFormat.fromHexDigit(bytes[index++]);
    }
    return (char) codeUnit;
  }

  private int peekByte() {
    return index < bytes.length ? bytes[index] & 0xff : END;
  }

  /** Returns the next byte, without consuming it. */
  private int skipWhitespace() {
    int next = peekByte();
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      index++;
      next = peekByte();
    }
    return next;
  }

  private boolean trySkip(char expected) {
    if (peekByte() != expected) {
      return false;
    }
    index++;
    return true;
  }

  private boolean trySkip(byte[] expected) {
    int endIndex = index + expected.length;
    if (endIndex > bytes.length
        || !Arrays.equals(bytes, index, endIndex, expected, 0, expected.length)) {
      return false;
    }
    index = endIndex;
    return true;
  }

  private void checkUtf8() {
    if (!utf8Checked && !json.isValidUtf8()) {
      throw new JsonException("expected UTF-8, found an invalid byte sequence");
    }
    utf8Checked = true;
  }

  private JsonException createSyntaxError(String expected) {
    checkUtf8();
    String rest = new String(bytes, index, Math.min(80, bytes.length - index), UTF_8);
    String found =
        rest.isEmpty()
            ? "the end of the text"
            : peekByte() < ' ' ? "U+%04X".formatted(peekByte()) : "%.20s".formatted(rest);
    return new JsonException(
        "malformed JSON: expected %s at byte %s, found %s".formatted(expected, index, found));
  }
}
