package io.pinlog.server.http;

import com.google.protobuf.ByteString;

/**
 * Converts between a row key and the {@code next} of a page. A plus sign in a query is a space if a
 * form encoder wrote it, so a key with one is replaced by text that needs no percent-encoding.
 */
final class RowCursors {
  private static final String PREFIX = "base64url.";

  private RowCursors() {}

  /** {@link HttpCall#parseQuery} refuses a form-encoded space beside an unencoded slash. */
  static boolean needsEncoding(String key) {
    return key.contains("+") || (key.contains(" ") && key.contains("/")) || isEncoded(key);
  }

  static boolean isEncoded(String cursor) {
    return cursor.startsWith(PREFIX);
  }

  static String encodeKey(String key) {
    return PREFIX + ApiJson.formatCursor(ByteString.copyFromUtf8(key));
  }

  /** Throws {@link IllegalArgumentException} unless {@link #encodeKey} returned {@code cursor}. */
  static String decodeKey(String cursor) {
    ByteString key = ApiJson.parseCursor(cursor.substring(PREFIX.length()));
    if (!key.isValidUtf8()) {
      throw new IllegalArgumentException("Invalid UTF-8");
    }
    return key.toStringUtf8();
  }
}
