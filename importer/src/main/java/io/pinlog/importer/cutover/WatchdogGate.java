package io.pinlog.importer.cutover;

import io.pinlog.api.ClusterMaps;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.NodeInfo;
import io.pinlog.api.v1.SourceProbe;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Holds a cutover back until a fence could be reopened without the importer: in every partition,
 * each running replica must have reached the source, and they must be a majority. Not thread-safe.
 */
final class WatchdogGate {
  /** A running node repeats a failed probe sooner, even after a login timeout. */
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RECHECK_INTERVAL = Duration.ofSeconds(1);

  /** {@code probeTimeMs} is 0 if the replica has not reported. */
  private record UnreadyReplica(int groupId, long nodeId, long probeTimeMs) {}

  private final ImportEnvironment environment;
  private final RequestExecutor executor;
  private final ImportNamespace namespace;
  private Map<UnreadyReplica, Long> firstSeenTimesNanos = new HashMap<>();
  private long nextCheckNanos;

  WatchdogGate(BucketClient buckets) {
    this.environment = buckets.getEnvironment();
    this.executor = buckets.getExecutor();
    this.namespace = buckets.getNamespace();
    this.nextCheckNanos = environment.getNanoTime();
  }

  /** Blocks, and returns what the cutover must wait for, if anything. */
  Optional<String> findBlocker() {
    long nowNanos = environment.getNanoTime();
    if (nowNanos - nextCheckNanos < 0) {
      return Optional.empty();
    }
    ClusterMap map = Futures.await(new ClusterClient(executor).getClusterMap());
    List<GroupInfo> partitions =
        map.getGroupsList().stream()
            .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
            .toList();
    List<ImportResponse> responses =
        BucketClient.awaitAll(
            partitions.stream()
                .map(partition -> BucketClient.listNamespaces(executor, partition.getGroupId())));
    Map<UnreadyReplica, Long> seenTimesNanos = new HashMap<>();
    List<SourceProbe> blockers = new ArrayList<>();
    for (int index = 0; index < partitions.size(); index++) {
      GroupInfo partition = partitions.get(index);
      List<SourceProbe> failures = listFailedProbes(partition, responses.get(index));
      for (SourceProbe probe : failures) {
        UnreadyReplica replica =
            new UnreadyReplica(partition.getGroupId(), probe.getNodeId(), probe.getTimeMs());
        long firstSeenNanos = firstSeenTimesNanos.getOrDefault(replica, nowNanos);
        seenTimesNanos.put(replica, firstSeenNanos);
        if (nowNanos - firstSeenNanos < SILENCE_TIMEOUT.toNanos()
            || 2 * failures.size() >= partition.getReplicaNodeIdsCount()) {
          blockers.add(probe);
        }
      }
    }
    firstSeenTimesNanos = seenTimesNanos;
    if (blockers.isEmpty()) {
      nextCheckNanos = nowNanos + RECHECK_INTERVAL.toNanos();
    }
    return blockers.stream()
        .max(Comparator.comparingLong(SourceProbe::getTimeMs))
        .map(probe -> describeBlocker(map, probe));
  }

  /** A missing probe counts as failed, unless the partition has no fence left to reopen. */
  private List<SourceProbe> listFailedProbes(GroupInfo partition, ImportResponse response) {
    if (response.getNamespacesList().stream()
        .anyMatch(
            listed ->
                listed.getCompleted()
                    && listed.getImportName().equals(namespace.getImportName()))) {
      return List.of();
    }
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
