package io.pinlog.engine.json;

import java.util.HexFormat;

/** Writes canonical JSON text. Digests cover the output, so the escaping rules are frozen. */
final class JsonWriter {
  static final int MAX_DEPTH = 200;

  /** A measured length also estimates heap use, and the shortest value is an object there. */
  private static final int MIN_VALUE_LENGTH = 12;

  private final StringBuilder text;
  private final boolean discarding;
  private long discardedLength;
  private int depth;
  private boolean needsComma;

  /** A {@code discarding} writer produces no text. It only checks the nesting depth. */
  JsonWriter(boolean discarding) {
    this.discarding = discarding;
    this.text = new StringBuilder(discarding ? 0 : 64);
  }

  /** Counts a scalar that is not formatted. */
  void discardScalar(Object value) {
    discardedLength += MIN_VALUE_LENGTH + (value instanceof String string ? string.length() : 0L);
  }

  long getDiscardedLength() {
    return discardedLength;
  }

  boolean isDiscarding() {
    return discarding;
  }

  void openContainer(char bracket) {
    if (++depth > MAX_DEPTH) {
      throw new JsonException("expected a nesting depth of at most " + MAX_DEPTH + ", found more");
    }
    if (discarding) {
      return;
    }
    writeSeparator();
    text.append(bracket);
    needsComma = false;
  }

  void closeContainer(char bracket) {
    depth--;
    if (discarding) {
      discardedLength += MIN_VALUE_LENGTH;
      return;
    }
    text.append(bracket);
    needsComma = true;
  }

  void writeName(String name) {
    if (discarding) {
      discardScalar(name);
      return;
    }
    writeString(name);
    text.append(':');
    needsComma = false;
  }

  /** Like {@link #writeName}, with the text that it has produced earlier. */
  void writeEncodedName(String quotedNameAndColon) {
    writeLiteral(quotedNameAndColon);
    needsComma = false;
  }

  void writeLiteral(String literal) {
    if (discarding) {
      discardedLength += literal.length() + 3L;
      return;
    }
    writeSeparator();
    text.append(literal);
  }

  void writeString(String value) {
    if (discarding) {
      discardScalar(value);
      return;
    }
    writeSeparator();
    text.append('"');
    int unwrittenIndex = 0;
    int index = 0;
    while (index < value.length()) {
      int codePoint = value.codePointAt(index);
      boolean isDelimiter = codePoint == '"' || codePoint == '\\';
      boolean isUnpairedSurrogate =
          codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
      if (isDelimiter || codePoint < ' ' || isUnpairedSurrogate) {
        text.append(value, unwrittenIndex, index).append('\\');
        if (isDelimiter) {
          text.append((char) codePoint);
        } else {
          text.append('u').append(HexFormat.of().toHexDigits((char) codePoint));
        }
        unwrittenIndex = index + 1;
      }
      index += Character.charCount(codePoint);
    }
    text.append(value, unwrittenIndex, index).append('"');
  }

  private void writeSeparator() {
    if (needsComma) {
      text.append(',');
    }
    needsComma = true;
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
