package io.pinlog.cli.demo;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;

import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.JobProgress;
import io.pinlog.api.v1.Rollout;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportStatus;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.cluster.SmallJvms;
import io.pinlog.local.legacy.LegacyAuditResult;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.load.ClusterAudit;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Violations.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The demo's steps, in order, under continuous load. */
final class Demo implements AutoCloseable {
  private static final int WORKFLOW_COUNT = 20_000;

  /** Nine processes share the machine, so the load follows its size. */
  private static final int SIGNALS_PER_SECOND =
      Math.min(250 * Runtime.getRuntime().availableProcessors(), 5_000);

  private static final int COPIED_ROWS_PER_SECOND = 10 * SIGNALS_PER_SECOND;
  private static final int LEGACY_CHANGES_PER_SECOND = SIGNALS_PER_SECOND / 2;

  /** On few cores, one network message and one fsync per signal would use all the CPU time. */
  private static final Duration LINGER = Duration.ofMillis(100);

  private static final Duration PAUSE_DURATION = Duration.ofSeconds(10);
  private static final Duration WORKER_PAUSE_OFFSET = Duration.ofMillis(100);
  private static final Duration STALE_APPEND_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_PAUSE_COUNT = 8;
  private static final long MIN_CUTOVER_LAG_MS = 3_000;
  private static final long HANDOFF_LIMIT_MS = 2_000;

  private final LocalCluster cluster;
  private final LegacyDatabase legacy;
  private final DemoProgress progress;
  private final PinlogClient client;
  private final DeployClient deploys;
  private final LoadGenerator load;
  private final String busiestStreamId;
  private final Duration linger;
  private final Violations violations = new Violations();
  private final DemoReport report = new DemoReport();

  Demo(LocalCluster cluster, LegacyDatabase legacy, DemoProgress progress, long seed) {
    this.cluster = cluster;
    this.legacy = legacy;
    this.progress = progress;
    client = cluster.connectClient();
    deploys = new DeployClient(client);
    CounterWorkload workload = new CounterWorkload(client, "demo", WORKFLOW_COUNT, seed);
    load = new LoadGenerator(workload, seed, violations);
    busiestStreamId = workload.getStreamId(0);
    linger = SmallJvms.isOversubscribed(cluster.getNodes().size()) ? LINGER : Duration.ZERO;
  }

  DemoReport runSteps() throws IOException, InterruptedException {
    startWorkflows();
    LoadGenerator.Measurement measurement = load.startMeasurement();
    takeOverDuringPause();
    refuseDivergentRelease();
    rollBackTakeover();
    importLegacyDatabase();
    load.stopLoad();
    auditResult(measurement.finish());
    return report;
  }

  @Override
  public void close() {
    load.close();
    client.close();
  }

  private void startWorkflows() {
    progress.printStep(
        "Deploying counter-v1 and freight-v1, and starting %,d workflows", WORKFLOW_COUNT);
    await(deploys.deployRelease(getReleaseJar("counter-v1")));
    await(deploys.deployRelease(getReleaseJar("freight-v1")));
    load.preloadStreams(streamIndex -> 1);
    load.startOpenLoop(SIGNALS_PER_SECOND, linger);
    progress.printDetail(
        "Sending %,d signals/s, Zipf-distributed, until the audit", SIGNALS_PER_SECOND);
  }

  private void takeOverDuringPause() throws InterruptedException {
    LocalNode node = findOwner(busiestStreamId);
    progress.printStep(
        "Taking over with counter-v2 while node %s is paused for %d s",
        node.getAddress(), PAUSE_DURATION.toSeconds());
    LoadGenerator.Measurement measurement = load.startMeasurement();
    pauseOwner(node);
    CompletableFuture<?> takeover =
        deploys
            .deployTakeover(getReleaseJar("counter-v2"))
            .thenAccept(
                rollout ->
                    progress.printDetail(
                        "Verified %,d histories and handed off to generation %d",
                        rollout.getPreparation().getStreamCount(), rollout.getGeneration()));
    Thread.sleep(PAUSE_DURATION);
    resumeOwner(node);
    progress.printDetail("The node resumed, with counter-v1 and its old epochs");
    await(takeover);
    for (int pauseCount = 1;
        pauseCount < MAX_PAUSE_COUNT && ClusterAudit.countStaleAppends(client) == 0;
        pauseCount++) {
      progress.printDetail("The worker attempted no stale append, so the owner is paused again");
      LocalNode owner = findOwner(busiestStreamId);
      pauseOwner(owner);
      Thread.sleep(HANDOFF_LIMIT_MS);
      resumeOwner(owner);
    }
    cluster.waitUntilHealthy();
    progress.printDetail(
        "The partitions refused %,d appends with STALE_EPOCH",
        ClusterAudit.countStaleAppends(client));
    progress.printDetail("Signals: %s", measurement.finish());
  }

  private void pauseOwner(LocalNode node) throws InterruptedException {
    // The worker stops first, so it holds accepted signals that it executes when it resumes.
    ProcessHandle worker = node.findWorkerProcess().orElseThrow();
    Processes.sendSignal(worker, "STOP");
    Thread.sleep(WORKER_PAUSE_OFFSET.plus(linger));
    Processes.sendSignal(node.findStoreProcess().orElseThrow(), "STOP");
  }

  private void resumeOwner(LocalNode node) {
    // The worker also resumes first, so it appends before its store revokes its partitions.
    Processes.sendSignal(node.findWorkerProcess().orElseThrow(), "CONT");
    Polling.waitUntil(() -> ClusterAudit.countStaleAppends(client) > 0, STALE_APPEND_TIMEOUT);
    node.resume();
  }

  private void refuseDivergentRelease() {
    progress.printStep("Deploying counter-divergent, which changes past decisions");
    int acceptedCount = 0;
    try {
      await(deploys.deployTakeover(getReleaseJar("counter-divergent")));
      acceptedCount++;
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.DIGEST_MISMATCH) {
        throw e;
      }
      progress.printDetail("Refused: %s", e.getFailure().getMessage());
    }
    report.requireZero("Divergent releases accepted", acceptedCount);
  }

  private void rollBackTakeover() throws InterruptedException {
    progress.printStep("Rolling back to counter-v1");
    LoadGenerator.Measurement measurement = load.startMeasurement();
    Rollout rollout = await(deploys.rollBackApplication("counter"));
    progress.printDetail("Handed off to generation %d", rollout.getGeneration());
    Thread.sleep(HANDOFF_LIMIT_MS);
    progress.printDetail("Signals: %s", measurement.finish());
  }

  private void importLegacyDatabase() throws IOException, InterruptedException {
    progress.printStep(
        "Importing legacy claims that take %,d changes/s. Source: %s",
        LEGACY_CHANGES_PER_SECOND, legacy.getSourceName());
    LoadGenerator.Measurement measurement = load.startMeasurement();
    legacy.startWriters(LEGACY_CHANGES_PER_SECOND);
    // The feed is slower than the writers, so the lag grows until the cutover.
    Path configurationFile =
        legacy.writeConfiguration(
            "copy: {maxRowsPerSecond: " + COPIED_ROWS_PER_SECOND + "}",
            "feed: {maxChangesPerSecond: " + LEGACY_CHANGES_PER_SECOND / 2 + "}");
    try (ImporterProcess importer =
        new ImporterProcess(
            client,
            cluster.getAddresses(),
            cluster.getDirectory(),
            configurationFile,
            SmallJvms.COMMAND_OPTIONS,
            summary -> progress.printDetail("%s", summary))) {
      ImportStatus lagging =
          importer.awaitStatus(
              status -> status.copyPercent() == 100 && status.lagMs() >= MIN_CUTOVER_LAG_MS);
      progress.printStep("Cutting over while the import lags by %.1f s", lagging.lagMs() / 1e3);
      importer.requestCutover();
      ImportStatus completed = importer.awaitCompletion();
      progress.printDetail("%s", completed.formatSummary());
      report.requireAtMost("Longest cutover fence (ms)", completed.maxFenceMs(), HANDOFF_LIMIT_MS);
    }
    legacy.stopWriters();
    progress.printDetail(
        "The fence refused %,d legacy transactions", legacy.getRefusedTransactionCount());
    progress.printDetail("Signals: %s", measurement.finish());
  }

  private void auditResult(LatencySummary latency) throws IOException, InterruptedException {
    progress.printStep("Replaying every stream");
    JobProgress replay = ClusterAudit.replayAllStreams(client, violations);
    progress.printDetail("Replayed %,d records", replay.getRecordCount());

    progress.printStep(
        "Comparing the stored data with the clients' and the legacy writers' records");
    long acknowledgedCount = load.auditHistories(new StoreHistoryReader(client));
    LegacyAuditResult imported = legacy.auditImport(client);
    violations.getDescriptions().forEach(description -> progress.printDetail("%s", description));

    report.requireAtLeast(
        "Legacy rows and changes imported", imported.rowCount() + imported.changeCount(), 1);
    report.requireZero("Legacy rows lost, duplicated or reordered", imported.getViolationCount());
    report.requireAtLeast("Signals acknowledged", acknowledgedCount, WORKFLOW_COUNT);
    report.requireZero("Signals failed", violations.getCount(Kind.FAILED));
    report.requireZero("Signals lost", violations.getCount(Kind.LOST));
    report.requireZero("Signals duplicated", violations.getCount(Kind.DUPLICATED));
    report.requireZero(
        "Wrong records or states",
        violations.getCount(Kind.WRONG_RECORD) + violations.getCount(Kind.WRONG_STATE));
    report.requireAtLeast("Stale appends refused", ClusterAudit.countStaleAppends(client), 1);
    report.requireZero("Stale appends stored", violations.getCount(Kind.FENCING));
    report.requireAtLeast("Streams replayed", replay.getStreamCount(), WORKFLOW_COUNT);
    report.requireZero("Digest mismatches", violations.getCount(Kind.DIGEST_MISMATCH));
    report.requireAtMost("Worst latency (ms)", (long) Math.ceil(latency.maxMs()), HANDOFF_LIMIT_MS);
  }

  private LocalNode findOwner(String streamId) {
    cluster.waitUntilHealthy();
    return await(new ClusterClient(client).listPartitions()).stream()
        .filter(partition -> Slots.containsSlot(partition.getSlots(), Slots.computeSlot(streamId)))
        .findFirst()
        .flatMap(partition -> cluster.findLeader(partition.getGroupId()))
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.UNAVAILABLE,
                    "The partition of stream " + streamId + " has no leader"));
  }
}
