package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;

/** Parses and validates stream IDs of the form {@code TYPE/KEY}. */
public final class StreamIds {
  private static final String NAME_PATTERN =
      "[A-Za-z0-9][A-Za-z0-9_.-]{0," + (Protocol.MAX_NAME_LENGTH - 1) + "}";

  private StreamIds() {}

  public static String getType(String streamId) {
    return streamId.substring(0, findSeparator(streamId));
  }

  public static String getKey(String streamId) {
    return streamId.substring(findSeparator(streamId) + 1);
  }

  /** A key is any text without control characters or unpaired surrogates. */
  public static void validateStreamId(String streamId) {
    int separatorIndex = findSeparator(streamId);
    validateNamePrefix("stream type", streamId, separatorIndex);
    int keyLength = streamId.length() - separatorIndex - 1;
    if (keyLength > Protocol.MAX_KEY_LENGTH) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Stream %.200s: expected a key of at most %d characters, found %d"
              .formatted(streamId, Protocol.MAX_KEY_LENGTH, keyLength));
    }
    if (keyLength == 0 || containsForbiddenCodePoint(streamId, separatorIndex + 1)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected a non-empty Unicode key without control characters"
              .formatted(streamId));
    }
  }

  /** Validates the name of a stream type, application, import or projection. */
  public static void validateName(String description, String name) {
    validateNamePrefix(description, name, name.length());
  }

  /** Matches {@link #NAME_PATTERN} with a loop, because every replica checks every append. */
  private static void validateNamePrefix(String description, String text, int length) {
    boolean valid = length > 0 && length <= Protocol.MAX_NAME_LENGTH;
    for (int index = 0; valid && index < length; index++) {
      char next = text.charAt(index);
      valid =
          (next >= 'a' && next <= 'z')
              || (next >= 'A' && next <= 'Z')
              || (next >= '0' && next <= '9')
              || (index > 0 && (next == '_' || next == '.' || next == '-'));
    }
    if (!valid) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid %s \"%.200s\": expected a match of %s"
              .formatted(description, text.substring(0, length), NAME_PATTERN));
    }
  }

  private static boolean containsForbiddenCodePoint(String text, int startIndex) {
    for (int index = startIndex; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (Character.isISOControl(codePoint)
          || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
        return true;
      }
      index += Character.charCount(codePoint);
    }
    return false;
  }

  private static int findSeparator(String streamId) {
    int index = streamId.indexOf('/');
    if (index < 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a stream ID of the form TYPE/KEY, found \"%.200s\"".formatted(streamId));
    }
    return index;
  }
}
