package io.pinlog.worker.standby;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.engine.Release;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.logic.ReleaseCache;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the current releases, and those with open streams in the node's replicas, and keeps them
 * from expiring. If the cache cannot hold all, it prefers those with the most streams. Not
 * thread-safe.
 */
final class ReleasePreloader {
  private static final Logger LOG = LoggerFactory.getLogger(ReleasePreloader.class);
  private static final Duration MAX_PASS_DURATION = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMinutes(1);
  private static final long CURRENT_PRIORITY = Integer.MAX_VALUE;

  /** A download waits for two rounds of a busy store, which take longer than the load itself. */
  private static final int MAX_WINDOW_SIZE = 8;

  private record Load(ByteString release, CompletableFuture<Release> result) {}

  private final ReleaseCache releases;
  private final WorkerEnvironment environment;
  private final Map<Integer, Map<ByteString, Long>> prioritiesByGroupId = new HashMap<>();

  /** A release that the cache has evicted is not loaded again, which would evict another. */
  private final Set<ByteString> loadedReleases = new HashSet<>();

  private final Map<ByteString, Long> failureNanosByRelease = new HashMap<>();

  /** The size of the largest release so far; 0 before the first. */
  private long maxLoadedBytes;

  ReleasePreloader(ReleaseCache releases, WorkerEnvironment environment) {
    this.releases = releases;
    this.environment = environment;
  }

  void retainPartitions(Collection<Integer> groupIds) {
    prioritiesByGroupId.keySet().retainAll(groupIds);
  }

  void updatePartition(int groupId, PartitionState state) {
    Map<Map.Entry<String, Integer>, Long> openCounts = new HashMap<>();
    state
        .getVersionCountsList()
        .forEach(
            count ->
                openCounts.put(
                    Map.entry(count.getStreamType(), count.getLogicVersion()),
                    count.getOpenCount()));
    Map<ByteString, Long> priorities = new HashMap<>();
    for (ApplicationOwnership application : state.getApplicationsList()) {
      Deployment deployment = application.getDeploymentsList().getLast();
      priorities.put(deployment.getCurrentRelease(), CURRENT_PRIORITY);
      for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
        for (VersionAssignment version : type.getVersionsList()) {
          long openCount =
              openCounts.getOrDefault(
                  Map.entry(type.getStreamType(), version.getLogicVersion()), 0L);
          if (openCount > 0) {
            priorities.merge(version.getRelease(), openCount, Long::sum);
            priorities.merge(version.getShadowRelease(), openCount, Long::sum);
          }
        }
      }
    }
    priorities.remove(ByteString.EMPTY);
    prioritiesByGroupId.put(groupId, priorities);
  }

  /**
   * Blocks for a few seconds at most, so that a release that is deployed meanwhile goes first.
   * Returns whether nothing is left to load.
   */
  boolean loadReleases() {
    Map<ByteString, Long> priorities = new HashMap<>();
    prioritiesByGroupId
        .values()
        .forEach(group -> group.forEach((id, count) -> priorities.merge(id, count, Long::sum)));
    long startNanos = environment.getNanoTime();
    loadedReleases.retainAll(priorities.keySet());
    failureNanosByRelease.values().removeIf(nanos -> startNanos - nanos > RETRY_DELAY.toNanos());
    // The check counts as a use, which keeps a release from expiring.
    priorities.keySet().stream().filter(releases::isLoaded).forEach(loadedReleases::add);
    List<Map.Entry<ByteString, Long>> missing =
        priorities.entrySet().stream()
            .filter(entry -> !loadedReleases.contains(entry.getKey()))
            .filter(entry -> !failureNanosByRelease.containsKey(entry.getKey()))
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList();
    Queue<Load> loads = new ArrayDeque<>();
    boolean complete = true;
    for (Map.Entry<ByteString, Long> entry : missing) {
      if (entry.getValue() < CURRENT_PRIORITY && !releases.hasSpareCapacity()) {
        break;
      } else if (environment.getNanoTime() - startNanos > MAX_PASS_DURATION.toNanos()) {
        complete = false;
        break;
      }
      loads.add(new Load(entry.getKey(), releases.startLoad(entry.getKey())));
      while (loads.size() >= computeWindowSize()) {
        awaitLoad(loads.remove());
      }
    }
    loads.forEach(this::awaitLoad);
    return complete;
  }

  /** The loads in progress must fit the tenth of the cache that {@code hasSpareCapacity} leaves. */
  private int computeWindowSize() {
    return maxLoadedBytes == 0
        ? 1
        : Math.clamp(releases.getMaxBytes() / 10 / maxLoadedBytes, 1, MAX_WINDOW_SIZE);
  }

  private void awaitLoad(Load load) {
    ByteString release = load.release();
    try {
      maxLoadedBytes =
          Math.max(maxLoadedBytes, Futures.await(load.result()).getArchive().getAllocatedBytes());
      loadedReleases.add(release);
    } catch (PinlogException e) {
      LOG.debug("Cannot preload release {}", Hashes.formatHex(release), e);
      failureNanosByRelease.put(release, environment.getNanoTime());
    }
  }
}
