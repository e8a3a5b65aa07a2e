package io.pinlog.server.worker;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Measures how long one platform thread waits for a core. Only that thread may call it. */
final class RunDelaySampler {
  /** Linux: the time on a core, the time in a run queue, and the count of time slices. */
  private static final Path STATISTICS_FILE = Path.of("/proc/thread-self/schedstat");

  private long totalDelayNanos;
  private long totalSliceCount;

  /** Returns the mean per time slice since the previous call, or 0 if the kernel reports none. */
  long sampleDelayNanos() {
    List<String> fields;
    try {
      fields = Splitter.on(' ').trimResults().splitToList(Files.readString(STATISTICS_FILE));
    } catch (IOException e) {
      return 0;
    }

    long delayNanos = Long.parseLong(fields.get(1)) - totalDelayNanos;
    long sliceCount = Long.parseLong(fields.get(2)) - totalSliceCount;
    totalDelayNanos += delayNanos;
    totalSliceCount += sliceCount;
    return delayNanos / Math.max(1, sliceCount);
  }
}
