package io.pinlog.backup;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.function.Consumer;

/** Reports that one recurring task keeps failing, whatever the others do. Not thread-safe. */
final class FailureReporter {
  /** A failure that lasts this long is reported, and again after each such period. */
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);

  private final String task;
  private final Consumer<String> progress;
  private final Stopwatch sinceReport = Stopwatch.createStarted();

  FailureReporter(String task, Consumer<String> progress) {
    this.task = task;
    this.progress = progress;
  }

  void recordSuccess() {
    sinceReport.reset().start();
  }

  /** Returns whether it has reported the failure. */
  boolean recordFailure(String cause) {
    if (sinceReport.elapsed().compareTo(REPORT_INTERVAL) < 0) {
      return false;
    }
    sinceReport.reset().start();
    progress.accept("Cannot %s, and will try again: %s".formatted(task, cause));
    return true;
  }
}
