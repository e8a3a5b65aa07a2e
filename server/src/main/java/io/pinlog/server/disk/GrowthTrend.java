package io.pinlog.server.disk;

import com.google.common.math.PairedStatsAccumulator;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.DiskUsage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The least-squares slope of a size over the last day. Merges make the size oscillate, and so does
 * a daily load, so the difference of two samples would mislead. One thread adds samples.
 */
public final class GrowthTrend {
  private static final long WINDOW_MS = Duration.ofDays(1).toMillis();
  private static final long SAMPLE_INTERVAL_MS = 10_000;
  private static final int MIN_SAMPLE_COUNT = 4;

  private record Sample(long timeMs, long sizeBytes) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile long bytesPerDay;

  /** Ignores a sample that follows the previous one by less than 10 s. */
  public void addSample(long timeMs, long sizeBytes) {
    if (!samples.isEmpty() && timeMs - samples.getLast().timeMs() < SAMPLE_INTERVAL_MS) {
      return;
    }
    samples.add(new Sample(timeMs, sizeBytes));
    samples.removeIf(sample -> timeMs - sample.timeMs() > WINDOW_MS);
    PairedStatsAccumulator points = new PairedStatsAccumulator();
    for (Sample sample : samples) {
      points.add((double) (sample.timeMs() - timeMs) / WINDOW_MS, (double) sample.sizeBytes());
    }
    bytesPerDay =
        samples.size() < MIN_SAMPLE_COUNT ? 0 : Math.round(points.leastSquaresFit().slope());
  }

  /** Sets the growth and the days until {@code disk} is full. Thread-safe. */
  public DiskUsage.Builder addForecast(DiskUsage.Builder usage, DiskStatus disk) {
    long growth = bytesPerDay;
    if (growth > 0) {
      usage.setDaysUntilFull(
          (double) Math.max(0, disk.getFreeBytes() - disk.getReserveBytes()) / growth);
    }
    return usage.setGrowthBytesPerDay(growth);
  }
}
