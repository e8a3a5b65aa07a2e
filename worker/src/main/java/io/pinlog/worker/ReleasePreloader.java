package io.pinlog.worker;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.NodeStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.logic.ReleaseCache;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads each deployed release once and keeps it from expiring, so that a failover does not wait for
 * it. The releases of older logic versions are loaded newest first, while the cache has room.
 */
final class ReleasePreloader {
  private static final Logger LOG = LoggerFactory.getLogger(ReleasePreloader.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_OLDER_RELEASE_COUNT = 64;

  private final RequestExecutor executor;
  private final WorkerContext context;
  private final Set<ByteString> attemptedReleases = new HashSet<>();

  private ReleasePreloader(RequestExecutor executor, WorkerContext context) {
    this.executor = executor;
    this.context = context;
  }

  /** Returns a loop that has not started. */
  static BackgroundLoop createLoop(RequestExecutor executor, WorkerContext context) {
    ReleasePreloader preloader = new ReleasePreloader(executor, context);
    return new BackgroundLoop(
        context.getEnvironment(),
        "release-preloader",
        POLL_INTERVAL,
        () -> {
          try {
            return preloader.loadNewReleases();
          } catch (PinlogException e) {
            LOG.debug("Cannot preload the deployed releases", e);
            return POLL_INTERVAL;
          }
        });
  }

  /** Returns the delay until the next call. */
  private Duration loadNewReleases() {
    NodeStatus node = fetchNodeStatus();
    List<ReplicaReport> partitions = listPartitions(node);
    if (partitions.isEmpty()) {
      // After a power failure, requests arrive as soon as a partition has a leader.
      return node.getReady() || node.getMapVersion() == 0 ? POLL_INTERVAL : START_POLL_INTERVAL;
    }
    int groupId = partitions.getFirst().getGroupId();
    List<Deployment> deployments =
        Futures.await(new StoreClient(executor).getPartitionState(groupId))
            .getApplicationsList()
            .stream()
            .map(application -> application.getDeploymentsList().getLast())
            .toList();
    Set<ByteString> current =
        deployments.stream().map(Deployment::getCurrentRelease).collect(Collectors.toSet());
    Set<ByteString> releases = new LinkedHashSet<>(current);
    releases.addAll(listOlderReleases(deployments, current));
    attemptedReleases.retainAll(releases);

    ReleaseCache cache = context.getReleaseCache();
    long startNanos = context.getEnvironment().getNanoTime();
    for (ByteString release : releases) {
      boolean isLoaded = cache.isLoaded(release);
      if ((current.contains(release) || cache.hasSpareCapacity())
          && attemptedReleases.add(release)
          && !isLoaded) {
        cache.getRelease(release);
        if (context.getEnvironment().getNanoTime() - startNanos > POLL_INTERVAL.toNanos()) {
          // A release that has been deployed meanwhile goes first.
          return START_POLL_INTERVAL;
        }
      }
    }
    return POLL_INTERVAL;
  }

  private static List<ByteString> listOlderReleases(
      List<Deployment> deployments, Set<ByteString> current) {
    return deployments.stream()
        .flatMap(deployment -> deployment.getStreamTypesList().stream())
        .flatMap(type -> type.getVersionsList().stream())
        .sorted(Comparator.comparingInt(VersionAssignment::getLogicVersion).reversed())
        .flatMap(version -> Stream.of(version.getRelease(), version.getShadowRelease()))
        .filter(release -> !release.isEmpty() && !current.contains(release))
        .distinct()
        .limit(MAX_OLDER_RELEASE_COUNT)
        .toList();
  }

  private NodeStatus fetchNodeStatus() {
    return Futures.await(new ClusterClient(executor).getNodeStatus());
  }

  /** Returns the node's partition replicas that know a leader. */
  private static List<ReplicaReport> listPartitions(NodeStatus status) {
    return status.getReplicasList().stream()
        .filter(
            replica ->
                replica.getGroupId() != Protocol.METADATA_GROUP_ID
                    && replica.getLeaderNodeId() != 0)
        .toList();
  }
}
