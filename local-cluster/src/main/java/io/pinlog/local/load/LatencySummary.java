package io.pinlog.local.load;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The writes acknowledged during one interval. Latency counts from the intended send time. */
public record LatencySummary(long count, double seconds, double p50Ms, double p99Ms, double maxMs) {
  public static LatencySummary fromMicroseconds(Histogram histogram, double seconds) {
    return new LatencySummary(
        histogram.getTotalCount(),
        seconds,
        histogram.getValueAtPercentile(50) / 1e3,
        histogram.getValueAtPercentile(99) / 1e3,
        histogram.getMaxValue() / 1e3);
  }

  public long getRatePerSecond() {
    return Math.round(count / seconds);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,d/s, p50 %.1f ms, p99 %.1f ms, max %.0f ms",
        getRatePerSecond(),
        p50Ms,
        p99Ms,
        maxMs);
  }
}
