package io.pinlog.importer.cutover;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node and ends the cutover attempts that an importer left unfinished in the
 * partitions that the node leads, so a dead importer cannot keep the legacy source fenced. The
 * leader of the first partition also runs each import's {@link SourceWatcher}.
 */
public final class FenceWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FenceWatchdog.class);
  private static final long POLL_INTERVAL_MS = 200;
  private static final long ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final Duration SOURCE_CHECK_INTERVAL = Duration.ofSeconds(2);

  private record AttemptId(String importName, int bucket, long attempt) {
    AttemptId(BucketState state) {
      this(state.getImportName(), state.getBucket(), state.getAttempt());
    }
  }

  private final RequestExecutor executor;
  private final Supplier<String> clusterId;
  private final Supplier<List<LedGroup>> ledGroups;
  private final Map<Integer, PartitionMonitor> monitors = new HashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("fence-watchdog").daemon().factory());
  private final ExecutorService checkers = Executors.newVirtualThreadPerTaskExecutor();

  private final Map<String, Future<?>> watchersByImport = new ConcurrentHashMap<>();
  private volatile boolean leadsFirstPartition;

  private FenceWatchdog(
      RequestExecutor executor, Supplier<String> clusterId, Supplier<List<LedGroup>> ledGroups) {
    this.executor = executor;
    this.clusterId = clusterId;
    this.ledGroups = ledGroups;
  }

  /**
   * Starts a watchdog. It polls only the partitions with an unsettled attempt. {@code clusterId}
   * must not need the metadata group.
   */
  public static FenceWatchdog start(
      RequestExecutor executor, Supplier<String> clusterId, Supplier<List<LedGroup>> ledGroups) {
    FenceWatchdog watchdog = new FenceWatchdog(executor, clusterId, ledGroups);
    watchdog.timer.scheduleWithFixedDelay(
        watchdog::startChecks, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    return watchdog;
  }

  @Override
  public void close() {
    timer.close();
    checkers.shutdownNow();
  }

  private void startChecks() {
    try {
      List<LedGroup> partitions =
          ledGroups.get().stream()
              .filter(group -> group.getGroupId() != Protocol.METADATA_GROUP_ID)
              .toList();
      monitors.keySet().retainAll(partitions.stream().map(LedGroup::getGroupId).toList());
      leadsFirstPartition = partitions.stream().anyMatch(FenceWatchdog::isFirstPartition);
      partitions.forEach(
          partition ->
              monitors
                  .computeIfAbsent(partition.getGroupId(), _ -> new PartitionMonitor())
                  .startCheck(partition));
    } catch (RuntimeException e) {
      // An exception would cancel the schedule.
      LOG.error("Cannot start the fence checks", e);
    }
  }

  private static boolean isFirstPartition(LedGroup partition) {
    return partition.getSlots().getStart() == 0;
  }

  /** A watcher idles while this node does not lead the first partition. */
  private void startWatcher(ImportNamespace namespace) {
    if (ChangeSources.hasAutomaticFence(namespace)) {
      String name = namespace.getImportName();
      watchersByImport.compute(
          name,
          (_, watcher) ->
              watcher == null || watcher.isDone()
                  ? checkers.submit(() -> watchSource(name))
                  : watcher);
    }
  }

  private boolean watchSource(String importName) throws InterruptedException {
    SourceWatcher watcher = new SourceWatcher(executor, importName);
    while (true) {
      try {
        if (leadsFirstPartition && !watcher.checkSource()) {
          return true;
        }
      } catch (RuntimeException e) {
        LOG.debug("Cannot check the source of import {}", importName, e);
      }
      Thread.sleep(SOURCE_CHECK_INTERVAL);
    }
  }

  /** At most one check runs at a time, which guards the fields. */
  private final class PartitionMonitor {
    private final Map<AttemptId, Long> firstSeenTimesNanos = new HashMap<>();
    private Future<?> check = CompletableFuture.completedFuture(true);
    private @Nullable LedGroup idlePartition;
    private String lastWarning = "";
    private boolean firstCheck = true;

    void startCheck(LedGroup partition) {
      // A new attempt raises the configuration index, so the LedGroup differs.
      if (check.isDone() && !partition.equals(idlePartition)) {
        check = checkers.submit(() -> logFailure(partition, () -> checkPartition(partition)));
      }
    }

    private void checkPartition(LedGroup partition) {

      ImportResponse response =
          BucketClient.listNamespaces(executor, partition.getGroupId())
              .handle((result, _) -> Optional.ofNullable(result))
              .join()
              .orElse(null);
      if (response == null) {
        return; // The leadership has moved, or the partition has no quorum.
      }
      if (isFirstPartition(partition)) {
        response.getNamespacesList().forEach(FenceWatchdog.this::startWatcher);
      }
      idlePartition = response.getBucketsCount() == 0 ? partition : null;
      firstSeenTimesNanos
          .keySet()
          .retainAll(
              response.getBucketsList().stream().map(AttemptId::new).collect(Collectors.toSet()));
      long nowNanos = System.nanoTime();
      // An attempt from before this leadership has already lasted for an election.
      long firstSeenNanos = firstCheck ? nowNanos - ATTEMPT_TIMEOUT_NANOS : nowNanos;
      firstCheck = false;
      for (ImportNamespace namespace : response.getNamespacesList()) {
        List<BucketState> expired =
            response.getBucketsList().stream()
                .filter(state -> state.getImportName().equals(namespace.getImportName()))
                .filter(
                    state ->
                        nowNanos
                                - firstSeenTimesNanos.computeIfAbsent(
                                    new AttemptId(state), _ -> firstSeenNanos)
                            >= ATTEMPT_TIMEOUT_NANOS)
                .toList();
        if (!expired.isEmpty()) {
          logFailure(partition, () -> resolveAttempts(namespace, expired));
        }
      }
    }

    private void resolveAttempts(ImportNamespace namespace, List<BucketState> expired) {
      try (ChangeSource source = ChangeSources.createSource(namespace)) {
        new AttemptResolver(
                new BucketClient(SystemImportEnvironment.INSTANCE, executor, namespace),
                source.getFence(),
                new SourceOwner(clusterId.get(), namespace))
            .resolveAttempts(expired);
      }
      lastWarning = "";
      LOG.info(
          "Import {}: ended the expired cutover attempts of buckets {}",
          namespace.getImportName(),
          expired.stream().map(BucketState::getBucket).toList());
    }

    private void logFailure(LedGroup partition, Runnable action) {
      try {
        action.run();
      } catch (RuntimeException e) {
        String warning = PinlogException.from(e).getFailure().getMessage();
        if (!warning.equals(lastWarning)) {
          LOG.warn(
              "Partition {} cannot end its cutover attempts yet, so legacy writes may stay fenced: {}",
              partition.getGroupId(),
              warning);
        }
        lastWarning = warning;
      }
    }
  }
}
