package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldRange;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes indexed values so that their unsigned byte order is their own, within each JSON type and
 * {@link StringKind}. No encoding is a prefix of another. docs/internals/formats/store.md specifies
 * it.
 */
public final class SearchValues {
  public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  /** Stands for null, an absent field, a list and an object. */
  public static final ByteString MISSING = ByteString.copyFrom(new byte[] {0});

  /** The UTF-8 bytes of a literal string, or the digits of a number. */
  public static final int MAX_VALUE_BYTES = 1024;

  private static final byte BOOLEAN_TAG = 1;
  private static final byte NUMBER_TAG = 2;
  private static final int TIME_LENGTH = 1 + Long.BYTES + Integer.BYTES;
  private static final List<StringKind> STRING_KINDS = List.of(StringKind.values());

  private SearchValues() {}

  public static ByteString encodeBoolean(boolean value) {
    return ByteString.copyFrom(new byte[] {BOOLEAN_TAG, (byte) (value ? 1 : 0)});
  }

  /** Numbers that differ only in their scale are equal. */
  public static ByteString encodeNumber(BigDecimal value) {
    if (value.precision() > MAX_VALUE_BYTES) {
      return MISSING;
    }
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(NUMBER_TAG);
    output.write(value.signum() + 1);
    if (value.signum() != 0) {
      int mask = value.signum() < 0 ? 0xff : 0;
      long exponent = (long) value.precision() - value.scale();
      String digits = value.unscaledValue().abs().toString();
      int length = digits.length();
      while (digits.charAt(length - 1) == '0') {
        length--;
      }
      for (byte next : Longs.toByteArray(exponent ^ Long.MIN_VALUE)) {
        output.write(next ^ mask);
      }
      digits.chars().limit(length).forEach(digit -> output.write(digit ^ mask));
      output.write(mask);
    }
    return ByteString.copyFrom(output.toByteArray());
  }

  /**
   * ISO 8601 times and durations are ordered by value, and other strings by code point. A long
   * string keeps one byte more than a literal can have, which decides every comparison with one.
   * Below feature level 5, it is {@link #MISSING}, and a time with a short offset is text.
   */
  public static ByteString encodeString(String value, int featureLevel) {
    boolean isFifthLevel = featureLevel >= FeatureLevels.FIFTH_LEVEL;
    ByteString time =
        value.length() > MAX_VALUE_BYTES
            ? null
            : encodeTime(isFifthLevel ? StringKind.expandOffset(value) : value);
    if (time != null) {
      return time;
    }
    byte[] bytes = value.getBytes(UTF_8);
    // UTF-8 would merge the strings with unpaired surrogates.
    if ((bytes.length > MAX_VALUE_BYTES && !isFifthLevel)
        || !new String(bytes, UTF_8).equals(value)) {
      return MISSING;
    }
    int length = Math.min(bytes.length, MAX_VALUE_BYTES + 1);
    byte[] encoded = new byte[length + 2];
    encoded[0] =
        StringKind.PERIOD.pattern.matcher(value).matches()
            ? StringKind.PERIOD.tag
            : StringKind.TEXT.tag;
    for (int index = 0; index < length; index++) {
      // UTF-8 has no byte 0xff, so this frees 0 for the terminator.
      encoded[index + 1] = (byte) (bytes[index] + 1);
    }
    return ByteString.copyFrom(encoded);
  }

  private static @Nullable ByteString encodeTime(String value) {
    for (StringKind kind : STRING_KINDS) {
      Duration offset = kind.pattern.matcher(value).matches() ? kind.parseOffset(value) : null;
      if (offset != null) {
        return ByteString.copyFrom(
            ByteBuffer.allocate(TIME_LENGTH)
                .put(kind.tag)
                .putLong(offset.getSeconds() ^ Long.MIN_VALUE)
                .putInt(offset.getNano())
                .array());
      }
    }
    return null;
  }

  /** Returns the length of the encoded value that starts at {@code offset} in {@code key}. */
  public static int measureValue(ByteString key, int offset) {
    int tag = key.byteAt(offset);
    if (tag == 0 || tag == BOOLEAN_TAG || (tag == NUMBER_TAG && key.byteAt(offset + 1) == 1)) {
      return tag == 0 ? 1 : 2;
    } else if (tag > StringKind.PERIOD.tag) {
      return TIME_LENGTH;
    }
    byte terminator = (byte) (tag == NUMBER_TAG && key.byteAt(offset + 1) == 0 ? 0xff : 0);
    int length = tag == NUMBER_TAG ? 2 + Long.BYTES : 1;
    while (key.byteAt(offset + length) != terminator) {
      length++;
    }
    return length + 1;
  }

  /** Returns the values of the type of {@code value} that satisfy {@code operator} with it. */
  static FieldRange createRange(String field, String operator, ByteString value) {
    ByteString typeStart = value.substring(0, 1);
    // The next byte of a key starts a stream type, which is ASCII.
    ByteString afterValue = value.concat(ByteString.copyFrom(new byte[] {(byte) 0xff}));
    return FieldRange.newBuilder()
        .setField(field)
        .addAllIncomparableTags(listIncomparableTags(field, operator, value))
        .setStart(operator.equals(">") ? afterValue : operator.startsWith("<") ? typeStart : value)
        .setEnd(
            operator.startsWith(">")
                ? ByteString.copyFrom(new byte[] {(byte) (value.byteAt(0) + 1)})
                : operator.equals("<") ? value : afterValue)
        .build();
  }

  /** Equality is ambiguous only between a date, a local time on a date, and an instant. */
  private static List<Integer> listIncomparableTags(
      String field, String operator, ByteString value) {
    StringKind kind = StringKind.findByTag(value.byteAt(0));
    boolean isEquality = operator.startsWith("=");
    if (kind == null) {
      return List.of();
    } else if (kind == StringKind.PERIOD && !isEquality) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "where: periods have no order; compare %s with =, or with a duration such as 'PT24H'"
              .formatted(field));
    }
    return STRING_KINDS.stream()
        .filter(other -> other != kind && (!isEquality || (kind.hasDate() && other.hasDate())))
        .map(other -> (int) other.tag)
        .toList();
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if the field has a value that {@code range} cannot decide.
   *
   * @param hasValue returns whether the field has a value in the given range
   */
  public static void requireComparable(FieldRange range, Predicate<FieldRange> hasValue) {
    for (int tag : range.getIncomparableTagsList()) {
      FieldRange values =
          FieldRange.newBuilder()
              .setField(range.getField())
              .setStart(ByteString.copyFrom(new byte[] {(byte) tag}))
              .setEnd(ByteString.copyFrom(new byte[] {(byte) (tag + 1)}))
              .build();
      if (hasValue.test(values)) {
        throw new PinlogException(
            ErrorCode.INVALID_ARGUMENT,
            "where: the condition on %s is ambiguous, because that field has %s, and the literal is of another kind"
                .formatted(
                    range.getField(),
                    Objects.requireNonNull(StringKind.findByTag(tag)).description));
      }
    }
  }

  public static boolean containsValue(FieldRange range, ByteString value) {
    return ORDER.compare(range.getStart(), value) <= 0 && ORDER.compare(value, range.getEnd()) < 0;
  }
}
