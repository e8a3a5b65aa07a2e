package io.pinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The JVM replaces undecodable bytes with U+FFFD, so different arguments can become equal. */
final class ArgumentEncoding {
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private ArgumentEncoding() {}

  /** Returns whether an argument of {@code main} has the bytes that this process was given. */
  static boolean isIntact(String[] arguments, int index) {
    if (arguments[index].indexOf(REPLACEMENT_CHARACTER) < 0) {
      return true;
    }
    try {
      // The JVM's options come first, and a NUL ends each argument.
      List<String> originals =
          Splitter.on('\0')
              .splitToList(Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1));
      int originalIndex = originals.size() - 1 - arguments.length + index;
      return originalIndex >= 0
          && originals
              .get(originalIndex)
              .equals(new String(arguments[index].getBytes(UTF_8), ISO_8859_1));
    } catch (IOException e) {
      return false;
    }
  }
}
