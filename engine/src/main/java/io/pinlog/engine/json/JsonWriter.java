package io.pinlog.engine.json;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Writes canonical JSON as UTF-8. Digests cover the output, so the escaping rules are frozen. */
final class JsonWriter {
  static final int MAX_DEPTH = 200;

  /** A measured length also estimates heap use, and the shortest value is an object there. */
  private static final int MIN_VALUE_LENGTH = 12;

  private static final int MIN_CAPACITY = 64;
  private static final int MAX_INITIAL_CAPACITY = 1 << 20;
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 8;
  private static final byte[] NO_BYTES = {};

  private final boolean discarding;
  private byte[] bytes;
  private int length;
  private long discardedLength;
  private int depth;
  private int maxDepth;
  private boolean needsComma;
  private @Nullable AliasCheck aliasCheck;

  private JsonWriter(boolean discarding, byte[] bytes) {
    this.discarding = discarding;
    this.bytes = bytes;
  }

  static JsonWriter createWriter(long expectedBytes) {
    return new JsonWriter(
        false,
        new byte[(int) Math.min(Math.max(expectedBytes, MIN_CAPACITY), MAX_INITIAL_CAPACITY)]);
  }

  /** The result produces no text. It only checks the nesting depth, and estimates the length. */
  static JsonWriter createDiscardingWriter() {
    return new JsonWriter(true, NO_BYTES);
  }

  /** The result reports its objects to {@code aliasCheck}, except those of unchanged chunks. */
  static JsonWriter createDiscardingWriter(AliasCheck aliasCheck) {
    JsonWriter writer = createDiscardingWriter();
    writer.aliasCheck = aliasCheck;
    return writer;
  }

  /** Returns false if an alias check has already visited the fields of {@code value}. */
  boolean recordReference(Object value) {
    return aliasCheck == null || aliasCheck.addReference(value);
  }

  void recordSetElement(Codec codec, @Nullable Object item) {
    if (aliasCheck != null && item != null && !codec.isImmutable()) {
      aliasCheck.addElement(codec, item);
    }
  }

  /** Returns a writer for one member of the open container, which {@link #writeMember} adds. */
  JsonWriter createMemberWriter() {
    JsonWriter member = createWriter(0);
    member.depth = depth;
    return member;
  }

  void writeMember(JsonWriter member) {
    maxDepth = Math.max(maxDepth, member.maxDepth);
    writeEncoded(Arrays.copyOf(member.bytes, member.length));
  }

  /** Writes a space before the next value. See {@link NaturalOrderCodec}. */
  void writeLeadingSpace() {
    if (!discarding) {
      startMembers();
      writeByte(' ');
    }
  }

  /** Counts a scalar that is not formatted. */
  void discardScalar(Object value) {
    discardedLength += MIN_VALUE_LENGTH + (value instanceof String string ? string.length() : 0L);
  }

  void discardLength(long measuredLength) {
    discardedLength += measuredLength;
  }

  long getDiscardedLength() {
    return discardedLength;
  }

  boolean isDiscarding() {
    return discarding;
  }

  /** Returns whether values with {@code innerDepth} fit here, and then counts them as written. */
  boolean tryNest(int innerDepth) {
    if (depth + innerDepth > MAX_DEPTH) {
      return false;
    }
    maxDepth = Math.max(maxDepth, depth + innerDepth);
    return true;
  }

  /** Returns the argument of {@link #finishDepthCount}. */
  int startDepthCount() {
    int outerMaxDepth = maxDepth;
    maxDepth = depth;
    return outerMaxDepth;
  }

  /** Returns the nesting depth of the values since {@link #startDepthCount}. */
  int finishDepthCount(int outerMaxDepth) {
    int innerDepth = maxDepth - depth;
    maxDepth = Math.max(maxDepth, outerMaxDepth);
    return innerDepth;
  }

  void openContainer(char bracket) {
    if (!tryNest(1)) {
      throw new JsonException("expected a nesting depth of at most " + MAX_DEPTH + ", found more");
    }
    depth++;
    if (!discarding) {
      startMembers();
      writeByte(bracket);
    }
  }

  void closeContainer(char bracket) {
    depth--;
    if (discarding) {
      discardedLength += MIN_VALUE_LENGTH;
      return;
    }
    writeByte(bracket);
    needsComma = true;
  }

  void writeName(String name) {
    writeString(name);
    if (!discarding) {
      writeByte(':');
      needsComma = false;
    }
  }

  /** Like {@link #writeName}, with the text that it has produced earlier. */
  void writeEncodedName(byte[] quotedNameAndColon, int charCount) {
    if (discarding) {
      discardedLength += charCount + 3L;
      return;
    }
    writeEncoded(quotedNameAndColon);
    needsComma = false;
  }

  /** Writes one or more members of a container. */
  void writeEncoded(byte[] json) {
    writeSeparator();
    ensureCapacity(json.length);
    System.arraycopy(json, 0, bytes, length, json.length);
    length += json.length;
  }

  /** Returns the index at which the text of the next member starts. */
  int startMembers() {
    writeSeparator();
    needsComma = false;
    return length;
  }

  /** Returns null if the text from {@code startIndex} has more than {@code maxBytes}. */
  byte @Nullable [] copyBytes(int startIndex, int maxBytes) {
    return length - startIndex > maxBytes ? null : Arrays.copyOfRange(bytes, startIndex, length);
  }

  /** {@code literal} must be ASCII. */
  void writeLiteral(String literal) {
    if (discarding) {
      discardedLength += literal.length() + 3L;
      return;
    }
    writeSeparator();
    ensureCapacity(literal.length());
    for (int index = 0; index < literal.length(); index++) {
      bytes[length++] = (byte) literal.charAt(index);
    }
  }

  void writeString(String value) {
    if (discarding) {
      discardScalar(value);
      return;
    }
    writeSeparator();
    ensureCapacity(value.length() + 2L);
    bytes[length++] = '"';
    int index = copyPlainPrefix(value);
    while (index < value.length()) {
      int codePoint = value.codePointAt(index);
      writeCodePoint(codePoint);
      index += Character.charCount(codePoint);
    }
    writeByte('"');
  }

  /**
   * Writes the characters before the first that needs an escape or UTF-8, and returns their count.
   */
  @SuppressWarnings("deprecation") // It copies the low bytes, which is twice as fast as a loop.
  private int copyPlainPrefix(String value) {
    int count = 0;
    while (count < value.length() && value.charAt(count) <= 0xff) {
      count++;
    }
    value.getBytes(0, count, bytes, length);
    int startIndex = length;
    length = JsonReader.skipPlainAscii(bytes, startIndex, startIndex + count);
    return length - startIndex;
  }

  void writeInteger(long value) {
    if (value < 0) {
      writeLiteral(Long.toString(value));
      return;
    }
    writeSeparator();
    int digitCount = 1;
    for (long rest = value / 10; rest > 0; rest /= 10) {
      digitCount++;
    }
    ensureCapacity(digitCount);
    long rest = value;
    for (int index = length + digitCount - 1; index >= length; index--, rest /= 10) {
      bytes[index] = (byte) ('0' + rest % 10);
    }
    length += digitCount;
  }

  private void writeCodePoint(int codePoint) {
    boolean isUnpairedSurrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    if (codePoint == '"' || codePoint == '\\') {
      writeByte('\\');
      writeByte(codePoint);
    } else if (codePoint < ' ' || isUnpairedSurrogate) {
      writeByte('\\');
      writeByte('u');
      for (int shift = 12; shift >= 0; shift -= 4) {
        writeByte(HexFormat.of().toLowHexDigit(codePoint >> shift));
      }
    } else if (codePoint < 0x80) {
      writeByte(codePoint);
    } else {
      int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
      writeByte((0xff80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
      for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
        writeByte(0x80 | ((codePoint >> shift) & 0x3f));
      }
    }
  }

  private void writeSeparator() {
    if (needsComma) {
      writeByte(',');
    }
    needsComma = true;
  }

  private void writeByte(int value) {
    ensureCapacity(1);
    bytes[length++] = (byte) value;
  }

  private void ensureCapacity(long addedBytes) {
    if (length + addedBytes > bytes.length) {
      growBuffer(length + addedBytes);
    }
  }

  private void growBuffer(long minCapacity) {
    if (minCapacity > MAX_CAPACITY) {
      throw new OutOfMemoryError("The JSON text exceeds " + MAX_CAPACITY + " bytes");
    }
    long capacity = Math.max(minCapacity + MIN_CAPACITY, 2L * length);
    bytes = Arrays.copyOf(bytes, (int) Math.min(capacity, MAX_CAPACITY));
  }

  /** The writer must not be used afterwards. */
  ByteString toByteString() {
    return length < bytes.length - bytes.length / 4
        ? ByteString.copyFrom(bytes, 0, length)
        : UnsafeByteOperations.unsafeWrap(bytes, 0, length);
  }
}
