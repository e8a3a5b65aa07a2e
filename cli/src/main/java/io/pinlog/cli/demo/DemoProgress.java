package io.pinlog.cli.demo;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** Prints the demo's steps with the elapsed time. */
final class DemoProgress {
  private static final int DETAIL_INDENT = 12;

  private final long startNanos = System.nanoTime();

  @FormatMethod
  void printStep(String format, Object... arguments) {
    System.out.printf(
        Locale.ROOT,
        "[%5.1f s] %s%n",
        (System.nanoTime() - startNanos) / 1e9,
        String.format(Locale.ROOT, format, arguments));
  }

  @FormatMethod
  void printDetail(String format, Object... arguments) {
    System.out.print(String.format(Locale.ROOT, format, arguments).indent(DETAIL_INDENT));
  }
}
