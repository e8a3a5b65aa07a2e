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
  private static final long WINDOW_MILLIS = Duration.ofDays(1).toMillis();
  private static final long SAMPLE_INTERVAL_MILLIS = 10_000;
  private static final int MIN_SAMPLE_COUNT = 4;

  private record Sample(long timeMillis, long sizeBytes) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile long bytesPerDay;

  /** Ignores a sample that follows the previous one by less than 10 s. */
  public void addSample(long timeMillis, long sizeBytes) {
    if (!samples.isEmpty()
        && timeMillis - samples.getLast().timeMillis() < SAMPLE_INTERVAL_MILLIS) {
      return;
    }
    samples.add(new Sample(timeMillis, sizeBytes));
    samples.removeIf(sample -> timeMillis - sample.timeMillis() > WINDOW_MILLIS);
    PairedStatsAccumulator points = new PairedStatsAccumulator();
    for (Sample sample : samples) {
      points.add(
          (double) (sample.timeMillis() - timeMillis) / WINDOW_MILLIS, (double) sample.sizeBytes());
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
