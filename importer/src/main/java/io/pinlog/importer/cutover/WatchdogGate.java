package io.pinlog.importer.cutover;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Imports;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.SourceProbe;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.SharedCall;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Holds a bucket back until its fence could be reopened without the importer: each running replica
 * of its partition must have reached the source, and they must be a majority. Thread-safe.
 */
final class WatchdogGate {
  /** A running node repeats a failed probe sooner, even after a login timeout. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration MAP_VALIDITY = Duration.ofSeconds(1);

  /** {@code probeTimeMs} is 0 if the replica has not reported. */
  private record UnreadyReplica(long nodeId, long probeTimeMs) {}

  private record CachedMap(ClusterMap map, long expiryNanos) {}

  private final ImportEnvironment environment;
  private final BucketClient buckets;
  private final ImportNamespace namespace;
  private final SharedCall<CachedMap> mapRead;
  private final Map<Integer, Map<UnreadyReplica, Long>> firstSeenTimesByGroup = new HashMap<>();
  private volatile @Nullable CachedMap cachedMap;

  WatchdogGate(BucketClient buckets, Executor threads) {
    this.environment = buckets.getEnvironment();
    this.buckets = buckets;
    this.namespace = buckets.getNamespace();
    this.mapRead = new SharedCall<>(threads, this::readMap);
  }

  /** Blocks, and returns what {@code bucket} must wait for, if anything. */
  Optional<String> findBlocker(int bucket) throws InterruptedException {
    CompletableFuture<ImportResponse> response = buckets.listNamespaces(bucket);
    CachedMap cached = cachedMap;
    if (cached == null || environment.getNanoTime() - cached.expiryNanos() > 0) {
      cached = Futures.await(mapRead.requestResult());
    }
    ClusterMap map = cached.map();
    int slot = Imports.computeSlots(namespace.getBucketCount(), bucket).getStart();
    Optional<GroupInfo> partition =
        map.getGroupsList().stream()
            .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
            .filter(group -> Slots.containsSlot(group.getSlots(), slot))
            .findFirst();
    environment.awaitCompletion(response, CutoverParts.GATE_TIMEOUT);
    if (partition.isEmpty() || !response.isDone()) {
      return Optional.of("the partition of bucket %d to respond".formatted(bucket));
    }
    return findBlockingProbe(partition.get(), Futures.await(response))
        .map(probe -> describeBlocker(map, probe));
  }

  private CachedMap readMap() {
    ClusterMap map = Futures.await(new ClusterClient(buckets.getExecutor()).getClusterMap());
    CachedMap cached = new CachedMap(map, environment.getNanoTime() + MAP_VALIDITY.toNanos());
    cachedMap = cached;
    return cached;
  }

  private synchronized Optional<SourceProbe> findBlockingProbe(
      GroupInfo partition, ImportResponse response) {
    long nowNanos = environment.getNanoTime();
    Map<UnreadyReplica, Long> firstSeenTimesNanos =
        firstSeenTimesByGroup.getOrDefault(partition.getGroupId(), Map.of());
    Map<UnreadyReplica, Long> seenTimesNanos = new HashMap<>();
    List<SourceProbe> blockers = new ArrayList<>();
    List<SourceProbe> failures = listFailedProbes(partition, response);
    for (SourceProbe probe : failures) {
      UnreadyReplica replica = new UnreadyReplica(probe.getNodeId(), probe.getTimeMs());
      long firstSeenNanos = firstSeenTimesNanos.getOrDefault(replica, nowNanos);
      seenTimesNanos.put(replica, firstSeenNanos);
      if (nowNanos - firstSeenNanos < SILENCE_TIMEOUT.toNanos()
          || 2 * failures.size() >= partition.getReplicaNodeIdsCount()) {
        blockers.add(probe);
      }
    }
    firstSeenTimesByGroup.put(partition.getGroupId(), seenTimesNanos);
    return blockers.stream().max(Comparator.comparingLong(SourceProbe::getTimeMs));
  }

  /** A missing probe counts as failed. */
  private List<SourceProbe> listFailedProbes(GroupInfo partition, ImportResponse response) {
    int checksum = SourceProber.computeConfigurationChecksum(namespace);
    return partition.getReplicaNodeIdsList().stream()
        .map(
            nodeId ->
                response.getProbesList().stream()
                    .filter(
                        probe ->
                            probe.getNodeId() == nodeId
                                && probe.getConfigurationChecksum() == checksum
                                && probe.getImportName().equals(namespace.getImportName()))
                    .findFirst()
                    .orElseGet(
                        () ->
                            SourceProbe.newBuilder()
                                .setNodeId(nodeId)
                                .setError("it has not reported yet")
                                .build()))
        .filter(probe -> !probe.getError().isEmpty())
        .toList();
  }

  private static String describeBlocker(ClusterMap map, SourceProbe probe) {
    String address =
        map.getNodesList().stream()
            .filter(node -> node.getNodeId() == probe.getNodeId())
            .map(NodeInfo::getAddress)
            .findFirst()
            .orElseGet(() -> ClusterMaps.formatNodeId(probe.getNodeId()));
    return "node %s to reach the source, so that it can reopen the fence if the importer fails: %s"
        .formatted(address, probe.getError());
  }
}
