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
import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.dispatch.MemoryBudget;
import io.pinlog.server.worker.WorkerLink;
import io.pinlog.storage.runs.StoreStatistics;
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
    addGauge("pinlog.ready", () -> node.isReady() && workerLink.isAvailable() ? 1 : 0);
    addGauge("pinlog.worker.available", () -> workerLink.isAvailable() ? 1 : 0);
    FunctionCounter.builder(
            "pinlog.worker.outages", workerLink, link -> (double) link.getOutageCount())
        .register(registry);
    workerLink.bindMetrics(registry);
    addGauge("pinlog.queue.delay.seconds", () -> workerLink.getQueueDelayMillis() / 1000.0);
    addBufferGauge("worker_requests", workerLink::getAdmittedBytes);
    addGauge("pinlog.replicas.leading", () -> node.getLedGroups().size());
    addReplicaGauge("pinlog.replicas", replica -> 1);
    addReplicaGauge("pinlog.replicas.recovering", replica -> replica.getRecovering() ? 1 : 0);
    addReplicaGauge(
        "pinlog.replicas.leaderless", replica -> replica.getLeaderNodeId() == 0 ? 1 : 0);
    addReplicaGauge(
        "pinlog.unapplied.entries",
        replica -> Math.max(0, replica.getCommitIndex() - replica.getAppliedIndex()));
    addDiskMetrics();
    addStoreMetrics();
  }

  PrometheusMeterRegistry getRegistry() {
    return registry;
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
    Gauge.builder("pinlog.buffer.bytes", usedBytes).tag("buffer", name).register(registry);
  }

  private void addDiskMetrics() {
    Supplier<DiskStatus> disk = () -> node.getNodeStatus().getDisk();
    addGauge("pinlog.disk.free.bytes", () -> disk.get().getFreeBytes());
    addGauge("pinlog.disk.reserve.bytes", () -> disk.get().getReserveBytes());
    addGauge("pinlog.disk.full", () -> disk.get().getFull() ? 1 : 0);
    addGauge("pinlog.disk.sync.seconds", () -> disk.get().getSyncLatencyMs() / 1000.0);
    addGauge("pinlog.disk.slow", () -> disk.get().getSlow() ? 1 : 0);
    Supplier<ScrubStatus> scrub = () -> node.getNodeStatus().getScrub();
    addGauge(
        "pinlog.scrub.completion.time.seconds",
        () -> scrub.get().getLastCompletionTimeMs() / 1000.0);
    addGauge("pinlog.scrub.unrepaired", () -> scrub.get().getUnrepairedProblemsCount());
    addScrubCounter("pinlog.scrub.bytes", ScrubStatus::getScrubbedBytes);
    addScrubCounter("pinlog.scrub.corruptions", ScrubStatus::getCorruptionCount);
    addScrubCounter("pinlog.scrub.divergences", ScrubStatus::getDivergenceCount);
  }

  private void addStoreMetrics() {
    addGauge("pinlog.store.bytes", () -> node.getStoreStatistics().storedBytes());
    addGauge("pinlog.store.runs", () -> node.getStoreStatistics().runCount());
    addGauge("pinlog.store.memtable.bytes", () -> node.getStoreStatistics().memtableBytes());
    addGauge(
        "pinlog.store.merge.backlog.bytes", () -> node.getStoreStatistics().mergeBacklogBytes());
    addStoreCounter("pinlog.store.flushed.bytes", store -> (double) store.flushedBytes());
    addStoreCounter("pinlog.store.merged.bytes", store -> (double) store.mergedBytes());
    addStoreCounter("pinlog.store.throttled.seconds", store -> store.throttledNanos() / 1e9);
  }

  private void addStoreCounter(String name, ToDoubleFunction<StoreStatistics> value) {
    FunctionCounter.builder(name, node, source -> value.applyAsDouble(source.getStoreStatistics()))
        .register(registry);
  }

  private void addScrubCounter(String name, ToLongFunction<ScrubStatus> value) {
    FunctionCounter.builder(
            name, node, source -> (double) value.applyAsLong(source.getNodeStatus().getScrub()))
        .register(registry);
  }

  private void addReplicaGauge(String name, ToLongFunction<ReplicaReport> value) {
    addGauge(name, () -> node.getNodeStatus().getReplicasList().stream().mapToLong(value).sum());
  }

  private void addGauge(String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(registry);
  }
}
