package io.pinlog.server.node;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.pinlog.api.v1.Degradation;
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.DiskUsage;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.security.NodeSecurity;
import io.pinlog.server.worker.WorkerLink;
import io.pinlog.storage.runs.StoreStatistics;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.MultiCollector;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** The node's Prometheus registry. No label names a stream, a group or a release. */
final class NodeMetrics implements AutoCloseable {
  private static final int HEAP_SHARES_PER_BUDGET = 16;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final ClusterNode node;

  NodeMetrics(ClusterNode node, WorkerLink workerLink) {
    this.node = node;
    gcMetrics.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    addGauge(
        "pinlog.ready",
        "1 if the replicas and the worker are ready",
        () -> node.isReady() && workerLink.isAvailable() ? 1 : 0);
    addGauge(
        "pinlog.worker.available",
        "1 if the worker is connected",
        () -> workerLink.isAvailable() ? 1 : 0);
    FunctionCounter.builder(
            "pinlog.worker.outages", workerLink, link -> (double) link.getOutageCount())
        .description("How often the worker exited or stopped responding")
        .register(registry);
    workerLink.bindMetrics(registry);
    addGauge(
        "pinlog.queue.delay.seconds",
        "How long steps wait for the worker",
        () -> workerLink.getQueueDelayMs() / 1000.0);
    addBufferGauge("worker_requests", workerLink::getAdmittedBytes);
    addGauge(
        "pinlog.replicas.leading",
        "Replicas that lead their group",
        () -> node.getLedGroups().size());
    addReplicaGauge("pinlog.replicas", "Replicas on this node", replica -> 1);
    addReplicaGauge(
        "pinlog.replicas.recovering",
        "Replicas that have not recovered since a restart",
        replica -> replica.getRecovering() ? 1 : 0);
    addReplicaGauge(
        "pinlog.replicas.leaderless",
        "Replicas that know no leader",
        replica -> replica.getLeaderNodeId() == 0 ? 1 : 0);
    addReplicaGauge(
        "pinlog.unapplied.entries",
        "Committed log entries that are not applied yet",
        replica -> Math.max(0, replica.getCommitIndex() - replica.getAppliedIndex()));
    addReplicaGauge(
        "pinlog.replicas.fenced",
        "Replicas that the promotion of a standby has fenced",
        replica -> replica.getFencedBy().isEmpty() ? 0 : 1);
    addGauge(
        "pinlog.standby.lag.seconds",
        "In a standby, the age of the oldest cut that a replica has loaded; otherwise 0",
        () ->
            node.getNodeStatus().getReplicasList().stream()
                .filter(ReplicaReport::hasStandby)
                .mapToDouble(
                    replica ->
                        (System.currentTimeMillis() - replica.getStandby().getCutTimeMs()) / 1000.0)
                .max()
                .orElse(0));
    addDiskMetrics();
    addStoreMetrics();
  }

  PrometheusMeterRegistry getRegistry() {
    return registry;
  }

  void addCertificateExpiry(NodeSecurity security) {
    addGauge(
        "pinlog.certificate.expiry.time.seconds",
        "When the node's certificate or its authority's expires",
        () -> security.getExpiryTime().getEpochSecond());
  }

  void addCollector(MultiCollector collector) {
    registry.getPrometheusRegistry().register(collector);
  }

  /** Creates a budget of a fixed share of the heap, and exports its use. */
  MemoryBudget createBudget(String name) {
    MemoryBudget budget =
        new MemoryBudget(Runtime.getRuntime().maxMemory() / HEAP_SHARES_PER_BUDGET);
    addBufferGauge(name, budget::getUsedBytes);
    return budget;
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }

  private void addBufferGauge(String name, Supplier<Number> usedBytes) {
    Gauge.builder("pinlog.buffer.bytes", usedBytes)
        .description("The use of a memory budget")
        .tag("buffer", name)
        .register(registry);
  }

  private void addDiskMetrics() {
    Supplier<DiskStatus> disk = () -> node.getNodeStatus().getDisk();
    addGauge(
        "pinlog.disk.free.bytes",
        "Free space of the data directory",
        () -> disk.get().getFreeBytes());
    addGauge(
        "pinlog.disk.reserve.bytes",
        "The free space below which writes are refused",
        () -> disk.get().getReserveBytes());
    addGauge("pinlog.disk.full", "1 if the disk is full", () -> disk.get().getFull() ? 1 : 0);
    addGauge(
        "pinlog.disk.sync.seconds",
        "The median fsync time of the last 2 s",
        () -> disk.get().getSyncLatencyMs() / 1000.0);
    addGauge("pinlog.disk.slow", "1 if the disk is slow", () -> disk.get().getSlow() ? 1 : 0);
    addGauge(
        "pinlog.node.degraded",
        "1 if the node avoids leadership because it is slow or was recently unstable",
        () -> node.getNodeStatus().getDegradation() == Degradation.DEGRADATION_NONE ? 0 : 1);
    Supplier<DiskUsage> usage = () -> node.getNodeStatus().getDiskUsage();
    addGauge(
        "pinlog.disk.days.until.full",
        "The days until the free space reaches the reserve; NaN without growth",
        () -> {
          DiskUsage current = usage.get();
          return current.hasDaysUntilFull() ? current.getDaysUntilFull() : Double.NaN;
        });
    GaugeWithCallback.builder()
        .name("pinlog_stream_type_bytes")
        .help("The estimated size of a stream type's records in the node's runs")
        .labelNames("stream_type")
        .callback(
            series ->
                usage
                    .get()
                    .getStreamTypesList()
                    .forEach(
                        type -> series.call((double) type.getSizeBytes(), type.getStreamType())))
        .register(registry.getPrometheusRegistry());
    Supplier<ScrubStatus> scrub = () -> node.getNodeStatus().getScrub();
    addGauge(
        "pinlog.scrub.completion.time.seconds",
        "When a scrub last ended",
        () -> scrub.get().getLastCompletionTimeMs() / 1000.0);
    addGauge(
        "pinlog.scrub.unrepaired",
        "Problems that need an operator",
        () -> scrub.get().getUnrepairedProblemsCount());
    addScrubCounter(
        "pinlog.scrub.bytes", "Bytes that scrubs have verified", ScrubStatus::getScrubbedBytes);
    addScrubCounter(
        "pinlog.scrub.corruptions",
        "Repairs started for a bad checksum",
        ScrubStatus::getCorruptionCount);
    addScrubCounter(
        "pinlog.scrub.divergences",
        "Repairs started for a different state hash",
        ScrubStatus::getDivergenceCount);
  }

  private void addStoreMetrics() {
    addGauge(
        "pinlog.store.bytes",
        "The size of all runs",
        () -> node.getStoreStatistics().storedBytes());
    addGauge("pinlog.store.runs", "The number of runs", () -> node.getStoreStatistics().runCount());
    addGauge(
        "pinlog.store.memtable.bytes",
        "Writes that have not been flushed",
        () -> node.getStoreStatistics().memtableBytes());
    addGauge(
        "pinlog.store.merge.backlog.bytes",
        "The runs whose merge is due or running",
        () -> node.getStoreStatistics().mergeBacklogBytes());
    addGauge(
        "pinlog.store.filter.bytes",
        "The memory of the filters of request IDs",
        () -> node.getStoreStatistics().filterBytes());
    addGauge(
        "pinlog.store.garbage.bytes",
        "The estimated size of the deleted data in runs",
        () -> node.getStoreStatistics().garbageBytes());
    addStoreCounter(
        "pinlog.store.flushed.bytes",
        "Bytes written by flushes",
        store -> (double) store.flushedBytes());
    addStoreCounter(
        "pinlog.store.merged.bytes",
        "Bytes written by merges",
        store -> (double) store.mergedBytes());
    addStoreCounter(
        "pinlog.store.throttled.seconds",
        "Time for which applying has waited for the disk",
        store -> store.throttledNanos() / 1e9);
  }

  private void addStoreCounter(
      String name, String description, ToDoubleFunction<StoreStatistics> value) {
    FunctionCounter.builder(name, node, source -> value.applyAsDouble(source.getStoreStatistics()))
        .description(description)
        .register(registry);
  }

  private void addScrubCounter(String name, String description, ToLongFunction<ScrubStatus> value) {
    FunctionCounter.builder(
            name, node, source -> (double) value.applyAsLong(source.getNodeStatus().getScrub()))
        .description(description)
        .register(registry);
  }

  private void addReplicaGauge(
      String name, String description, ToLongFunction<ReplicaReport> value) {
    addGauge(
        name,
        description,
        () -> node.getNodeStatus().getReplicasList().stream().mapToLong(value).sum());
  }

  private void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }
}
