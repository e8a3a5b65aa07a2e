package io.pinlog.client;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.VersionCount;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The stream counts of every logic version, summed over all partitions. */
public final class VersionCounts {
  private final Map<Map.Entry<String, Integer>, VersionCount> counts = new ConcurrentHashMap<>();

  private VersionCounts() {}

  public static CompletableFuture<VersionCounts> fetchCounts(RequestExecutor executor) {
    VersionCounts totals = new VersionCounts();
    StoreClient store = new StoreClient(executor);
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                CompletableFuture.allOf(
                    partitions.stream()
                        .map(
                            partition ->
                                store
                                    .getPartitionState(partition.getGroupId())
                                    .thenAccept(
                                        state ->
                                            state.getVersionCountsList().forEach(totals::addCount)))
                        .toArray(CompletableFuture<?>[]::new)))
        .thenApply(unused -> totals);
  }

  public VersionCount getCount(String streamType, int logicVersion) {
    return counts.getOrDefault(
        Map.entry(streamType, logicVersion), VersionCount.getDefaultInstance());
  }

  private void addCount(VersionCount count) {
    counts.merge(
        Map.entry(count.getStreamType(), count.getLogicVersion()),
        count,
        (left, right) ->
            left.toBuilder()
                .setOpenCount(left.getOpenCount() + right.getOpenCount())
                .setClosedCount(left.getClosedCount() + right.getClosedCount())
                .setParkedCount(left.getParkedCount() + right.getParkedCount())
                .setMigratedCount(left.getMigratedCount() + right.getMigratedCount())
                .build());
  }
}
