package io.pinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import java.nio.file.Path;

/** Decodes the text files that options name. */
final class TextFiles {
  private TextFiles() {}

  /** Decodes {@code bytes}, the content of {@code file}, as UTF-8 without its byte order mark. */
  static String decodeText(Path file, byte[] bytes) {
    if (!Utf8.isWellFormed(bytes)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, file + ": expected UTF-8, found another encoding");
    }
    return CharMatcher.is('\uFEFF').trimLeadingFrom(new String(bytes, UTF_8));
  }
}
