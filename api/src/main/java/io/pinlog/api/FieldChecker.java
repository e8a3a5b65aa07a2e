package io.pinlog.api;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SlotRange;

/** Checks fields of one subject, such as a stream. Messages are built only on failure. */
record FieldChecker(String subjectKind, String subjectName) {
  private static final int SHA_256_BYTES = 32;

  void checkNotNegative(String field, long value) {
    if (value < 0) {
      throw createException("a non-negative " + field, value);
    }
  }

  void checkRange(String field, long value, long min, long max) {
    if (value < min || value > max) {
      throw createException(field + " from " + min + " to " + max, value);
    }
  }

  void checkSlots(SlotRange slots) {
    checkRange("slots.start", slots.getStart(), 0, Slots.COUNT - 1);
    checkRange("slots.end", slots.getEnd(), slots.getStart() + 1L, Slots.COUNT);
  }

  /** Checks that {@code value} has 1 to {@code maxLength} characters. */
  void checkText(String field, String value, int maxLength) {
    if (value.isEmpty()) {
      throw createException("a " + field, "none");
    }
    if (value.length() > maxLength) {
      checkLimit("characters in " + field, value.length(), maxLength);
    }
  }

  void checkHash(String field, ByteString hash) {
    if (hash.size() != SHA_256_BYTES) {
      throw createException(SHA_256_BYTES + " bytes in " + field, hash.size());
    }
  }

  void checkOptionalHash(String field, ByteString hash) {
    if (!hash.isEmpty()) {
      checkHash(field, hash);
    }
  }

  void checkLimit(String unit, int count, int maxCount) {
    if (count > maxCount) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED, formatMessage("at most " + maxCount + " " + unit, count));
    }
  }

  PinlogException createException(String expected, Object found) {
    return new PinlogException(ErrorCode.INVALID_ARGUMENT, formatMessage(expected, found));
  }

  private String formatMessage(String expected, Object found) {
    return "%s %.1200s: expected %s, found %.300s"
        .formatted(subjectKind, subjectName, expected, found);
  }
}
