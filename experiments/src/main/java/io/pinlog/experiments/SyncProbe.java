package io.pinlog.experiments;

import io.pinlog.storage.wal.DiskDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.HdrHistogram.Histogram;

/** Overwrites and syncs a small file as a write-ahead log does, to show what delays an fsync. */
final class SyncProbe {
  private static final int WRITE_BYTES = 16 << 10;
  private static final Duration INTERVAL = Duration.ofMillis(5);

  private SyncProbe() {}

  /** Returns the durations in microseconds, once {@code finished} is true. */
  static Histogram measureSyncs(Path directory, BooleanSupplier finished)
      throws IOException, InterruptedException {
    Histogram micros = new Histogram(3);
    ByteBuffer content = ByteBuffer.allocateDirect(WRITE_BYTES);
    try (LogFile file = DiskDirectory.open(directory).openFile("probe")) {
      while (!finished.getAsBoolean()) {
        long startNanos = System.nanoTime();
        file.writeBytes(content.clear(), 0);
        file.syncData();
        micros.recordValueWithExpectedInterval(
            (System.nanoTime() - startNanos) / 1000, INTERVAL.toNanos() / 1000);
        Thread.sleep(INTERVAL);
      }
    }
    return micros;
  }
}
