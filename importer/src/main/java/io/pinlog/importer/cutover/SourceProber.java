package io.pinlog.importer.cutover;

import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SourceProbe;
import io.pinlog.importer.connector.ChangeSources;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs on every node, and reports to each partition of which the node is a replica whether its
 * {@link FenceWatchdog} can reach the source of an import in progress. A probe also loads the
 * classes that the watchdog needs. It sends no requests while there is no such import.
 */
public final class SourceProber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SourceProber.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration SUCCESS_VALIDITY = Duration.ofSeconds(10);

  private record ProbeResult(SourceProbe probe, long expiryNanos) {}

  private final RequestExecutor executor;
  private final Supplier<String> clusterId;
  private final long nodeId;
  private final Supplier<Map<Integer, Long>> configurationIndexes;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("source-prober").daemon().factory());

  // Only the timer's thread uses these.
  private final Map<Integer, Long> idleConfigurationIndexes = new HashMap<>();
  private final Map<Integer, Long> reportedConfigurationIndexes = new HashMap<>();
  private final Map<String, ProbeResult> resultsByConfiguration = new HashMap<>();

  private SourceProber(
      RequestExecutor executor,
      Supplier<String> clusterId,
      long nodeId,
      Supplier<Map<Integer, Long>> configurationIndexes) {
    this.executor = executor;
    this.clusterId = clusterId;
    this.nodeId = nodeId;
    this.configurationIndexes = configurationIndexes;
  }

  /** {@code configurationIndexes} supplies the index of each local replica, by group ID. */
  public static SourceProber start(
      RequestExecutor executor,
      Supplier<String> clusterId,
      long nodeId,
      Supplier<Map<Integer, Long>> configurationIndexes) {
    SourceProber prober = new SourceProber(executor, clusterId, nodeId, configurationIndexes);
    prober.timer.scheduleWithFixedDelay(
        prober::checkPartitions, 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    return prober;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  static int computeConfigurationChecksum(ImportNamespace namespace) {
    return Hashes.computeCrc32c(namespace.getConfigurationBytes());
  }

  private void checkPartitions() {
    try {
      if (resultsByConfiguration
          .values()
          .removeIf(result -> result.expiryNanos() - System.nanoTime() < 0)) {
        reportedConfigurationIndexes.clear();
      }
      // A new or changed namespace raises the configuration index.
      Map<Integer, Long> indexes = configurationIndexes.get();
      idleConfigurationIndexes.entrySet().retainAll(indexes.entrySet());
      reportedConfigurationIndexes.entrySet().retainAll(indexes.entrySet());
      Map<Integer, CompletableFuture<Optional<ImportResponse>>> queries = new HashMap<>();
      for (int groupId : indexes.keySet()) {
        if (groupId != Protocol.METADATA_GROUP_ID
            && !idleConfigurationIndexes.containsKey(groupId)
            && !reportedConfigurationIndexes.containsKey(groupId)) {
          queries.put(groupId, ignoreFailure(BucketClient.listNamespaces(executor, groupId)));
        }
      }
      queries.forEach(
          (groupId, query) ->
              query
                  .join()
                  .ifPresent(
                      response ->
                          reportProbes(
                              groupId, Objects.requireNonNull(indexes.get(groupId)), response)));
    } catch (RuntimeException e) {
      // An exception would cancel the schedule.
      if (!timer.isShutdown()) {
        LOG.warn("Cannot probe the sources of imports", e);
      }
    }
  }

  /** A partition that has every current result is not queried again until one of them expires. */
  private void reportProbes(int groupId, long configurationIndex, ImportResponse partition) {
    List<ImportNamespace> namespaces =
        partition.getNamespacesList().stream().filter(SourceProber::needsProbes).toList();
    (namespaces.isEmpty() ? idleConfigurationIndexes : reportedConfigurationIndexes)
        .put(groupId, configurationIndex);
    for (ImportNamespace namespace : namespaces) {
      SourceProbe probe =
          resultsByConfiguration
              .computeIfAbsent(namespace.getConfiguration(), _ -> probeSource(namespace))
              .probe();
      // The failure of a probe that a stop has interrupted would hold the node's buckets back.
      if (!timer.isShutdown() && !partition.getProbesList().contains(probe)) {
        reportedConfigurationIndexes.remove(groupId);
        ImportCommand.Builder command =
            ImportCommand.newBuilder()
                .setImportName(namespace.getImportName())
                .setReportProbe(probe);
        ignoreFailure(
                executor.execute(
                    Request.newBuilder().setGroupId(groupId).setImportCommand(command).build()))
            .join();
      }
    }
  }

  private static boolean needsProbes(ImportNamespace namespace) {
    return !namespace.getCompleted()
        && !namespace.getAbandoned()
        && ChangeSources.hasAutomaticFence(namespace);
  }

  /** Makes the watchdog's own call, for no buckets. */
  private ProbeResult probeSource(ImportNamespace namespace) {
    SourceProbe.Builder probe =
        SourceProbe.newBuilder()
            .setImportName(namespace.getImportName())
            .setNodeId(nodeId)
            .setConfigurationChecksum(computeConfigurationChecksum(namespace));
    try (ChangeSource source = ChangeSources.createSource(namespace)) {
      ((Fence.Automatic) source.getFence())
          .reopenBuckets(new SourceOwner(clusterId.get(), namespace), List.of());
      return new ProbeResult(probe.build(), System.nanoTime() + SUCCESS_VALIDITY.toNanos());
    } catch (PinlogException e) {
      probe.setError(e.getFailure().getMessage()).setTimeMs(System.currentTimeMillis());
      return new ProbeResult(probe.build(), System.nanoTime());
    }
  }

  /** The next poll repeats a request that fails or times out. */
  private static <T> CompletableFuture<Optional<T>> ignoreFailure(CompletableFuture<T> request) {
    return request
        .handle((result, _) -> Optional.ofNullable(result))
        .completeOnTimeout(Optional.empty(), POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }
}
