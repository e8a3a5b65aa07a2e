package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.FieldRange;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.util.Comparator;

/**
 * Encodes indexed values so that their unsigned byte order is their own, within each JSON type. No
 * encoding is a prefix of another. docs/formats/store.md specifies it.
 */
public final class SearchValues {
  public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  /** Stands for null, an absent field, a list, an object, and a value above the size limit. */
  public static final ByteString MISSING = ByteString.copyFrom(new byte[] {0});

  /** The UTF-8 bytes of a string, or the digits of a number. */
  public static final int MAX_VALUE_BYTES = 1024;

  private static final byte BOOLEAN_TAG = 1;
  private static final byte NUMBER_TAG = 2;
  private static final byte STRING_TAG = 3;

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

  /** Strings are ordered by code point. UTF-8 would merge those with unpaired surrogates. */
  public static ByteString encodeString(String value) {
    if (value.length() > MAX_VALUE_BYTES) {
      return MISSING;
    }
    byte[] bytes = value.getBytes(UTF_8);
    if (bytes.length > MAX_VALUE_BYTES || !new String(bytes, UTF_8).equals(value)) {
      return MISSING;
    }
    byte[] encoded = new byte[bytes.length + 2];
    encoded[0] = STRING_TAG;
    for (int index = 0; index < bytes.length; index++) {
      // UTF-8 has no byte 0xff, so this frees 0 for the terminator.
      encoded[index + 1] = (byte) (bytes[index] + 1);
    }
    return ByteString.copyFrom(encoded);
  }

  /** Returns the length of the encoded value that starts at {@code offset} in {@code key}. */
  public static int measureValue(ByteString key, int offset) {
    int tag = key.byteAt(offset);
    if (tag == 0 || tag == BOOLEAN_TAG || (tag == NUMBER_TAG && key.byteAt(offset + 1) == 1)) {
      return tag == 0 ? 1 : 2;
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
        .setStart(operator.equals(">") ? afterValue : operator.startsWith("<") ? typeStart : value)
        .setEnd(
            operator.startsWith(">")
                ? ByteString.copyFrom(new byte[] {(byte) (value.byteAt(0) + 1)})
                : operator.equals("<") ? value : afterValue)
        .build();
  }

  public static boolean containsValue(FieldRange range, ByteString value) {
    return ORDER.compare(range.getStart(), value) <= 0 && ORDER.compare(value, range.getEnd()) < 0;
  }
}
