package io.pinlog.server.monitoring;

import java.time.Duration;
import java.util.stream.LongStream;

/** The buckets that all of a node's latency histograms share. */
public final class LatencyBuckets {
  private LatencyBuckets() {}

  public static Duration[] createBounds() {
    return LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 1000, 2000, 10_000)
        .mapToObj(Duration::ofMillis)
        .toArray(Duration[]::new);
  }
}
