package io.pinlog.benchmarks.retention;

import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.RetentionClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.Violations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * {@code scripts/bench retention}. A control without a policy runs on a new cluster before and
 * after the main run. It lasts one interval, because it keeps all that it writes.
 */
@Command(
    name = "retention",
    description =
        "Creates, closes and expires workflows within a disk limit, beside runs without retention.")
public final class RetentionScenario extends Scenario {
  private static final Duration DISK_SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXPIRY_TIMEOUT = Duration.ofMinutes(1);

  /** Covers the flush that follows a deletion, and the merges that follow the flush. */
  private static final Duration RECLAMATION_DELAY = Duration.ofSeconds(45);

  @Option(names = "--rate", description = "Signals per second. A workflow closes at its eighth.")
  private int ratePerSecond = 5_000;

  @Option(names = "--intervals", description = "The length of the main run.")
  private int intervalCount = 12;

  @Option(names = "--interval-seconds")
  private int intervalSeconds = 300;

  @Option(names = "--warm-up-seconds")
  private int warmUpSeconds = 180;

  @Option(
      names = "--closed-after-seconds",
      description = "The policy's retention period and its notice period.")
  private int closedAfterSeconds = 60;

  @Option(
      names = "--disk-limit-mib",
      description = "The run fails if a node's data directory exceeds this size.")
  private long diskLimitMib = 2_048;

  /** Sizes are those of the largest node, and heaps are measured after a full collection. */
  private record Interval(
      double p50Ms,
      double p99Ms,
      double maxMs,
      long minDiskMib,
      long maxDiskMib,
      long rssMib,
      long storeHeapMib,
      long workerHeapMib) {}

  private final Histogram controlLatencies = new Histogram(3);
  private final Histogram retentionLatencies = new Histogram(3);
  private final List<Interval> controlIntervals = new ArrayList<>();
  private boolean retentionEnabled;

  public RetentionScenario() {
    super("1g");
  }

  @Override
  protected long executeRuns(Map<String, Object> results) throws Exception {
    long acknowledgedCount = 0;
    for (boolean enabled : List.of(false, true, false)) {
      LOG.info("Starting a cluster {} retention", enabled ? "with" : "without");
      retentionEnabled = enabled;
      acknowledgedCount += runOnCluster(results);
    }
    double p99Ms = retentionLatencies.getValueAtPercentile(99) / 1e3;
    double controlP99Ms = controlLatencies.getValueAtPercentile(99) / 1e3;
    results.put("controlIntervals", controlIntervals);
    results.put("p99Ms", p99Ms);
    results.put("controlP99Ms", controlP99Ms);
    results.put("p99Ratio", Math.round(100 * p99Ms / controlP99Ms) / 100.0);
    return acknowledgedCount;
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    LocalCluster cluster = run.requireLocalCluster();
    Duration closedAfter = Duration.ofSeconds(closedAfterSeconds);
    TicketLoad load = new TicketLoad(run);
    TicketAudit audit = new TicketAudit(run, load, closedAfter);
    if (retentionEnabled) {
      Futures.await(
          new RetentionClient(run.client())
              .setPolicy(
                  RetentionPolicy.newBuilder()
                      .setStreamType(TicketLoad.STREAM_TYPE)
                      .setClosedAfterMs(closedAfter.toMillis())
                      .setNoticePeriodMs(closedAfter.toMillis())
                      .build()));
    }
    load.runLoad(ratePerSecond, Duration.ofSeconds(warmUpSeconds), audit::scheduleRead);
    if (!retentionEnabled) {
      controlIntervals.add(runInterval(cluster, load, audit, controlLatencies));
      audit.checkOpenTickets();
      return load.getAcknowledgedCount();
    }
    List<Interval> intervals = new ArrayList<>();
    while (intervals.size() < intervalCount) {
      intervals.add(runInterval(cluster, load, audit, retentionLatencies));
    }
    long maxDiskMib = intervals.stream().mapToLong(Interval::maxDiskMib).max().orElse(0);
    run.putResult("intervals", intervals);
    run.putResult("maxDiskMib", maxDiskMib);
    if (maxDiskMib > diskLimitMib) {
      run.violations()
          .addViolation(
              Violations.Kind.FAILED,
              "Expected at most %d MiB in a data directory, found %d"
                  .formatted(diskLimitMib, maxDiskMib));
    }
    auditExpiry(run, load, audit, closedAfter);
    return load.getAcknowledgedCount();
  }

  /** The load pauses at the end, so that the full collections delay no signal. */
  private Interval runInterval(
      LocalCluster cluster, TicketLoad load, TicketAudit audit, Histogram totalLatencies) {
    CompletableFuture<Histogram> latencies =
        CompletableFuture.supplyAsync(
            () ->
                load.runLoad(
                    ratePerSecond, Duration.ofSeconds(intervalSeconds), audit::scheduleRead),
            Thread.ofPlatform()::start);
    LongSummaryStatistics diskBytes = new LongSummaryStatistics();
    do {
      diskBytes.accept(
          findMaximum(cluster, node -> DataFiles.sumFileSizes(node.getDataDirectory())));
    } while (!Polling.waitUntil(latencies::isDone, DISK_SAMPLE_INTERVAL));
    totalLatencies.add(latencies.join());
    LatencySummary latency = LatencySummary.fromMicroseconds(latencies.join(), intervalSeconds);
    Interval interval =
        new Interval(
            latency.p50Ms(),
            latency.p99Ms(),
            latency.maxMs(),
            diskBytes.getMin() >> 20,
            diskBytes.getMax() >> 20,
            findMaximum(
                    cluster, node -> ProcessUsage.measureProcesses(node.listProcesses()).rssBytes())
                >> 20,
            findMaximum(
                    cluster,
                    node ->
                        ProcessUsage.measureLiveHeapBytes(node.findStoreProcess().orElseThrow()))
                >> 20,
            findMaximum(
                    cluster,
                    node ->
                        ProcessUsage.measureLiveHeapBytes(node.findWorkerProcess().orElseThrow()))
                >> 20);
    LOG.info("{}", interval);
    return interval;
  }

  private void auditExpiry(
      ScenarioRun run, TicketLoad load, TicketAudit audit, Duration closedAfter) {
    // The last workflows expire, and then their notices do.
    Polling.sleepFor(closedAfter.multipliedBy(2).plus(RECLAMATION_DELAY));
    if (!Polling.waitUntil(() -> !audit.hasClosedTickets(), EXPIRY_TIMEOUT)) {
      run.violations().addViolation(Violations.Kind.LATE, "Expired workflows are still listed");
    }
    long openBytes = audit.checkOpenTickets();
    long deletedCount = audit.checkDeletedTickets();
    long openRecordCount =
        load.getAcknowledgedCount() - deletedCount * TicketLoad.SIGNALS_PER_WORKFLOW;
    long writtenMib =
        (openBytes / Math.max(1, openRecordCount) * load.getAcknowledgedCount()) >> 20;
    ClusterClient cluster = new ClusterClient(run.client());
    int replicaCount = Futures.await(cluster.listPartitions()).getFirst().getReplicaNodeIdsCount();
    run.putResult("deletedCount", deletedCount);
    run.putResult(
        "diskLimitsWritten", (double) writtenMib * replicaCount / getNodeCount() / diskLimitMib);
    // All that the stores hold beyond the open workflows' records counts as tombstones.
    DoubleSupplier bytesPerTombstone =
        () ->
            ((double) sumStoreBytes(run.requireLocalCluster()) / replicaCount - openBytes)
                / deletedCount;
    run.putResult("bytesPerTombstone", bytesPerTombstone.getAsDouble());
    long startNanos = System.nanoTime();
    Futures.await(cluster.purgeCluster());
    run.putResult("purgeSeconds", (System.nanoTime() - startNanos) / 1e9);
    run.putResult("purgedBytesPerTombstone", bytesPerTombstone.getAsDouble());
    audit.checkOpenTickets();
  }

  private static long sumStoreBytes(LocalCluster cluster) {
    return cluster.getNodes().stream()
        .mapToLong(node -> DataFiles.sumFileSizes(node.getDataDirectory().resolve("groups")))
        .sum();
  }

  private static long findMaximum(LocalCluster cluster, ToLongFunction<LocalNode> measurement) {
    return cluster.getNodes().stream().mapToLong(measurement).max().orElseThrow();
  }
}
