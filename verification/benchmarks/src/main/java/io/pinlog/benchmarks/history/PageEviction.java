package io.pinlog.benchmarks.history;

import io.pinlog.benchmarks.system.DataFiles;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Keeps the files of a directory out of the page cache until it is closed. */
final class PageEviction implements AutoCloseable {
  private static final long INTERVAL_MS = 100;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> evictions;

  PageEviction(Path directory) {
    DataFiles.evictPages(directory);
    evictions =
        timer.scheduleWithFixedDelay(
            () -> DataFiles.evictPages(directory), INTERVAL_MS, INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    boolean failed = evictions.state() == Future.State.FAILED;
    timer.close();
    if (failed) {
      throw new IllegalStateException("The eviction has failed", evictions.exceptionNow());
    }
  }
}
