package io.pinlog.client;

import io.pinlog.api.Deployments;
import io.pinlog.api.FanOuts;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.VersionCount;
import io.pinlog.client.internal.Partitions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The stream counts of every logic version, summed over all partitions. */
public final class VersionCounts {
  private final Map<Map.Entry<String, Integer>, VersionCount> counts = new LinkedHashMap<>();

  private VersionCounts() {}

  public static CompletableFuture<VersionCounts> fetchCounts(RequestExecutor executor) {
    StoreQuery query =
        StoreQuery.newBuilder().setGetPartitionState(Empty.getDefaultInstance()).build();
    return new ClusterClient(executor)
        .listPartitions()
        .thenCompose(
            partitions ->
                Partitions.callAll(
                    partitions,
                    targets ->
                        executor.executeAll(
                            FanOuts.createForGroups(
                                    Request.newBuilder().setStoreQuery(query), targets)
                                .setMergeVersionCounts(true)
                                .build())))
        .thenApply(VersionCounts::sumCounts);
  }

  /** Sums the counts of the partition states among {@code responses}. */
  public static VersionCounts sumCounts(List<Response> responses) {
    VersionCounts totals = new VersionCounts();
    for (Response response : responses) {
      response.getStore().getPartitionState().getVersionCountsList().forEach(totals::addCount);
    }
    return totals;
  }

  public List<VersionCount> listCounts() {
    return List.copyOf(counts.values());
  }

  public VersionCount getCount(String streamType, int logicVersion) {
    return counts.getOrDefault(
        Map.entry(streamType, logicVersion), VersionCount.getDefaultInstance());
  }

  private void addCount(VersionCount count) {
    counts.merge(
        Map.entry(count.getStreamType(), count.getLogicVersion()),
        count,
        Deployments::addVersionCounts);
  }
}
