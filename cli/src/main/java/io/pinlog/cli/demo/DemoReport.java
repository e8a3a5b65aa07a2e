package io.pinlog.cli.demo;

import io.pinlog.cli.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The demo's audit: each measured value beside what is required of it. */
final class DemoReport {
  private final TextTable table = new TextTable("AUDIT", "MEASURED", "REQUIRED", "RESULT");
  private final List<String> failedChecks = new ArrayList<>();

  void requireZero(String name, long value) {
    addCheck(name, value, "0", value == 0);
  }

  void requireAtLeast(String name, long value, long minimum) {
    addCheck(name, value, ">= " + formatNumber(minimum), value >= minimum);
  }

  void requireAtMost(String name, long value, long maximum) {
    addCheck(name, value, "<= " + formatNumber(maximum), value <= maximum);
  }

  boolean hasPassed() {
    return failedChecks.isEmpty();
  }

  @Override
  public String toString() {
    return table
        + "\n\n"
        + (hasPassed() ? "Audit passed." : "Audit FAILED: " + String.join("; ", failedChecks));
  }

  private void addCheck(String name, long value, String requirement, boolean passed) {
    table.addRow(name, formatNumber(value), requirement, passed ? "ok" : "FAILED");
    if (!passed) {
      failedChecks.add(name);
    }
  }

  private static String formatNumber(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }
}
