package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import java.util.regex.Pattern;

/** Parses and validates stream IDs of the form {@code TYPE/KEY}. */
public final class StreamIds {
  private static final Pattern NAME =
      Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0," + (Protocol.MAX_NAME_LENGTH - 1) + "}");

  private StreamIds() {}

  public static String getType(String streamId) {
    return streamId.substring(0, findSeparator(streamId));
  }

  public static String getKey(String streamId) {
    return streamId.substring(findSeparator(streamId) + 1);
  }

  /** A key is any text without control characters or unpaired surrogates. */
  public static void validateStreamId(String streamId) {
    validateName("stream type", getType(streamId));
    String key = getKey(streamId);
    if (key.length() > Protocol.MAX_KEY_LENGTH) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Stream %.200s: expected a key of at most %d characters, found %d"
              .formatted(streamId, Protocol.MAX_KEY_LENGTH, key.length()));
    }
    if (key.isEmpty() || key.codePoints().anyMatch(StreamIds::isForbiddenInKey)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected a non-empty Unicode key without control characters"
              .formatted(streamId));
    }
  }

  /** Validates the name of a stream type, application, import or projection. */
  public static void validateName(String description, String name) {
    if (!NAME.matcher(name).matches()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Invalid %s \"%.200s\": expected a match of %s".formatted(description, name, NAME));
    }
  }

  private static boolean isForbiddenInKey(int codePoint) {
    return Character.isISOControl(codePoint) || Character.getType(codePoint) == Character.SURROGATE;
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
