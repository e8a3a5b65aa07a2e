package io.pinlog.server.scrub;

import io.pinlog.api.v1.ScrubReport;
import io.pinlog.storage.wal.LogScrubber;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;

/** Scrubs the write-ahead log. A corrupt segment is deleted once the stores hold its entries. */
public record LogScrubTarget(LogScrubber log) implements ScrubTarget {
  private static final Duration RELEASE_TIMEOUT = Duration.ofMinutes(2);

  @Override
  public void scrubFiles(ScrubThrottle throttle, ScrubReport.Builder report) {
    List<String> problems = log.findCorruptSegments(throttle::acquireBytes);
    if (problems.isEmpty()) {
      return;
    }
    long deadlineNanos = System.nanoTime() + RELEASE_TIMEOUT.toNanos();
    throttle.waitUntil(() -> releaseSegments() || System.nanoTime() - deadlineNanos > 0);
    if (releaseSegments()) {
      report.addAllRepairs(problems);
    } else {
      report.addAllUnrepairedProblems(problems);
    }
  }

  private boolean releaseSegments() {
    try {
      return log.releaseCorruptSegments();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
