package io.pinlog.server.disk;

import io.pinlog.api.v1.DiskUsage;
import io.pinlog.api.v1.StreamTypeUsage;
import io.pinlog.storage.runs.RunEnvironment;
import io.pinlog.storage.runs.StoreStatistics;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Summarizes what the stores of a node hold. One thread updates it, and any may read it. */
public final class DiskUsageTracker {
  /** Bounds the size of a cluster's status, and the series of a metric. */
  private static final int MAX_TYPE_COUNT = 50;

  private final RunEnvironment stores;
  private final DiskMonitor monitor;
  private final GrowthTrend trend = new GrowthTrend();
  private volatile DiskUsage usage = DiskUsage.getDefaultInstance();

  public DiskUsageTracker(RunEnvironment stores, DiskMonitor monitor) {
    this.stores = stores;
    this.monitor = monitor;
  }

  public DiskUsage getUsage() {
    return usage;
  }

  public void updateUsage() {
    StoreStatistics statistics = stores.getStatistics();
    trend.addSample(TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), statistics.storedBytes());
    DiskUsage.Builder next =
        DiskUsage.newBuilder()
            .setStoredBytes(statistics.storedBytes())
            .setGarbageBytes(statistics.garbageBytes());
    stores.estimateBytesByType().entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_TYPE_COUNT)
        .forEach(
            type ->
                next.addStreamTypes(
                    StreamTypeUsage.newBuilder()
                        .setStreamType(type.getKey())
                        .setSizeBytes(type.getValue())));
    usage = trend.addForecast(next, monitor.getStatus()).build();
  }
}
