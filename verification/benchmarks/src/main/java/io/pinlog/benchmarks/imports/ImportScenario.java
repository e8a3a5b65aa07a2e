package io.pinlog.benchmarks.imports;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.cli.demo.ImporterProcess;
import io.pinlog.client.DeployClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.legacy.CutoverProbe;
import io.pinlog.local.legacy.LegacyAuditResult;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.SubscriptionScanner;
import io.pinlog.local.load.Violations;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code scripts/bench import}. Each case imports the same tables under its own prefix. */
@Command(
    name = "import",
    description =
        "Copy, feed and cutover of a changing PostgreSQL database and of a change log, beside workflow traffic.")
public final class ImportScenario extends Scenario {
  private static final int WORKFLOW_COUNT = 100_000;
  private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);
  private static final long CUTOVER_LAG_MS = 10_000;
  private static final long MAX_UNWRITABLE_MS = 2_000;
  private static final long CAUGHT_UP_LAG_MS = 1_000;
  private static final Map<String, String> POSTGRES_SETTINGS =
      Map.of(
          "max_connections",
          "200",
          "shared_buffers",
          "4GB",
          "max_wal_size",
          "4GB",
          "log_min_messages",
          "log",
          "log_min_error_statement",
          "panic");

  enum Case {
    /** The default copy limit, and a cutover with a backlog. */
    LIMITED,
    /** The copy and a backlog at full speed, beside Debezium, and the fence trigger's cost. */
    UNTHROTTLED,
    /** The snapshot and a backlog of a change log, and its cutover with checksums. */
    CHANGE_LOG
  }

  @Option(names = "--rows", description = "The total of the three tables.")
  private int rowCount = 10_000_000;

  @Option(names = "--log-rows", description = "The change log's snapshot, at most --rows.")
  private int logRowCount = 1_000_000;

  @Option(names = "--change-rate", description = "Legacy changes per second.")
  private int changeRate = 15_000;

  @Option(names = "--backlog", description = "The changes that the unthrottled feed drains.")
  private int backlogCount = 1_000_000;

  @Option(names = "--rate", description = "Steps per second of the other workflows.")
  private int stepRate = 10_000;

  @Option(names = "--copy-connections", description = "copy.connections of the unthrottled case.")
  private int copyConnectionCount = 8;

  @Option(names = "--cases", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Case> cases = List.of(Case.values());

  @Option(names = "--no-comparisons", description = "Omit Debezium and the fence trigger's cost.")
  private boolean omitsComparisons;

  @Option(names = "--partitions", description = "0 selects the cluster's default.")
  private int partitionCount;

  @Mixin private Profiler profiler = new Profiler();

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setPartitionCount(partitionCount);
  }

  @Override
  protected long runScenario(ScenarioRun run) throws Exception {
    DeployClient deploys = new DeployClient(run.client());
    await(deploys.deployRelease(getReleaseJar("counter-v1")));
    await(deploys.deployRelease(getReleaseJar("freight-v1")));
    try (LoadGenerator load = run.createCounterLoad(WORKFLOW_COUNT)) {
      load.preloadStreams(_ -> 2);
      long importedCount = 0;
      if (cases.contains(Case.UNTHROTTLED) || cases.contains(Case.LIMITED)) {
        importedCount += runPostgresCases(run, load);
      }
      if (cases.contains(Case.CHANGE_LOG)) {
        importedCount += runChangeLog(run, load);
      }
      return importedCount
          + load.auditChanges(new SubscriptionScanner(run.client(), "counter/" + run.keyPrefix()));
    }
  }

  private long runPostgresCases(ScenarioRun run, LoadGenerator load)
      throws IOException, InterruptedException, SQLException {
    LOG.info("Seeding {} rows", rowCount);
    LocalPostgres server = LocalPostgres.start(POSTGRES_SETTINGS);
    try (LegacyDatabase legacy =
        LegacyDatabase.createInPostgres(
            server,
            run.directory().resolve("legacy"),
            rowCount / LegacyDatabase.SEEDED_ROWS_PER_CLAIM,
            run.seed())) {
      load.startOpenLoop(stepRate);
      legacy.startWriters(changeRate);
      Thread.sleep(BASELINE_DURATION);
      LoadGenerator.Measurement baseline = load.startMeasurement();
      Thread.sleep(BASELINE_DURATION);
      run.putResult("baselineP99Ms", baseline.finish().p99Ms());

      long importedCount = 0;
      // The cutover comes last, because it closes the tables.
      if (cases.contains(Case.UNTHROTTLED)) {
        importedCount += runUnthrottled(run, server, legacy, load);
      }
      if (cases.contains(Case.LIMITED)) {
        importedCount += runLimited(run, legacy, load);
      }
      return importedCount;
    }
  }

  private long runChangeLog(ScenarioRun run, LoadGenerator load)
      throws IOException, InterruptedException {
    int claimCount = Math.min(rowCount, logRowCount) / LegacyDatabase.SEEDED_ROWS_PER_CLAIM;
    try (LegacyDatabase legacy =
        LegacyDatabase.createInChangeLog(run.directory().resolve("log"), claimCount, run.seed())) {
      legacy.setImportName("log" + run.keyPrefix());
      load.startOpenLoop(stepRate);
      try (ImporterProcess importer = startImporter(run, legacy, load, "")) {
        long snapshotRowCount = (long) claimCount * LegacyDatabase.SEEDED_ROWS_PER_CLAIM;
        long startNanos = System.nanoTime();
        importer.awaitStatus(status -> status.copiedRowCount() == snapshotRowCount);
        run.putResult("changeLogSnapshotRowsPerSecond", computeRate(snapshotRowCount, startNanos));
        legacy.startWriters(changeRate);
        awaitCaughtUp(importer);
        Processes.sendSignal(importer.getHandle(), "STOP");
        measureBacklog(run, "changeLog", /* server= */ null, legacy, importer);
        awaitCaughtUp(importer);
        try (CutoverProbe probe =
            legacy.startCutoverProbe(run.client(), importer.getStatus().bucketCount())) {
          importer.requestCutover();
          ImportStatus completed = importer.awaitCompletion();
          run.putResult("changeLogMaxFenceMs", completed.maxFenceMs());
          run.putResult("changeLogVerified", completed.verified());
          reportProbe(run, probe, "changeLogMaxUnwritableMs");
        }
      }
      load.stopLoad();
      return auditImport(run, legacy);
    }
  }

  /** Creates a backlog for {@code importer}, which is paused, and resumes it. */
  private void measureBacklog(
      ScenarioRun run,
      String phaseName,
      @Nullable LocalPostgres server,
      LegacyDatabase legacy,
      ImporterProcess importer)
      throws IOException, InterruptedException {
    createBacklog(legacy);
    long appliedCount = importer.getStatus().appliedChangeCount();
    long startNanos = System.nanoTime();
    Processes.sendSignal(importer.getHandle(), "CONT");
    PhaseCost cost = new PhaseCost(run, phaseName, profiler, server, importer.getHandle());
    long drainedCount =
        importer
                .awaitStatus(status -> status.appliedChangeCount() >= appliedCount + backlogCount)
                .appliedChangeCount()
            - appliedCount;
    run.putResult(phaseName + "ChangesPerSecond", computeRate(drainedCount, startNanos));
    cost.reportCost(drainedCount);
  }

  private long runUnthrottled(
      ScenarioRun run, LocalPostgres server, LegacyDatabase legacy, LoadGenerator load)
      throws IOException, InterruptedException, SQLException {
    String importName = "bulk" + run.keyPrefix();
    legacy.setImportName(importName);
    DebeziumBaseline debezium = new DebeziumBaseline(run, server, !omitsComparisons);
    debezium.measureSnapshot(rowCount);
    try (ImporterProcess importer =
        startImporter(
            run,
            legacy,
            load,
            "copy: {maxRowsPerSecond: 0, connections: " + copyConnectionCount + "}")) {
      long copyStartNanos = System.nanoTime();
      PhaseCost copyCost = new PhaseCost(run, "copy", profiler, server, importer.getHandle());
      LoadGenerator.Measurement measurement = load.startMeasurement();
      run.putResult("copyRowsPerSecond", measureCopyRate(importer, copyStartNanos));
      LatencySummary summary = measurement.finish();
      copyCost.reportCost(rowCount);
      run.putResult("unthrottledP99Ms", summary.p99Ms());
      run.putResult("unthrottledMaxMs", summary.maxMs());

      long verifyStartNanos = System.nanoTime();
      PhaseCost verifyCost = new PhaseCost(run, "verify", profiler, server, importer.getHandle());
      importer.awaitStatus(ImportStatus::verified);
      run.putResult("verifyRowsPerSecond", computeRate(rowCount, verifyStartNanos));
      verifyCost.reportCost(rowCount);

      awaitCaughtUp(importer);
      Processes.sendSignal(importer.getHandle(), "STOP");
      debezium.createSlot();
      measureBacklog(run, "feed", server, legacy, importer);
      awaitCaughtUp(importer);
      debezium.measureFeed(backlogCount);

      load.stopLoad();
      legacy.stopWriters();
      awaitCaughtUp(importer);
      ProcessMemory.reportMemory(run, importer.getHandle());
    }
    long importedCount = auditImport(run, legacy);
    if (!omitsComparisons) {
      TriggerCost.measureCost(run, server, legacy, importName);
    }
    new ImportAdministrator(run.client(), importName).abandonImport();
    load.startOpenLoop(stepRate);
    legacy.startWriters(changeRate);
    return importedCount;
  }

  private long runLimited(ScenarioRun run, LegacyDatabase legacy, LoadGenerator load)
      throws IOException, InterruptedException {
    legacy.setImportName("live" + run.keyPrefix());
    LoadGenerator.Measurement measurement = load.startMeasurement();
    try (ImporterProcess importer = startImporter(run, legacy, load, "")) {
      LoadGenerator.Measurement copy = load.startMeasurement();
      long initialCount = legacy.getCommittedChangeCount();
      long startNanos = System.nanoTime();
      run.putResult("limitedCopyRowsPerSecond", measureCopyRate(importer, startNanos));
      run.putResult("limitedCopyP99Ms", copy.finish().p99Ms());
      run.putResult(
          "sourceChangesPerSecond",
          computeRate(legacy.getCommittedChangeCount() - initialCount, startNanos));
    }

    // A feed that is slower than the source keeps its backlog throughout the cutover.
    try (ImporterProcess importer =
        startImporter(
            run,
            legacy,
            load,
            "feed: {maxChangesPerSecond: " + Math.ceilDiv(changeRate, 10) + "}")) {
      ImportStatus lagging =
          importer.awaitStatus(
              status ->
                  status.lagMs() >= CUTOVER_LAG_MS
                      && status.spooledChangeCount() >= changeRate * CUTOVER_LAG_MS / 1000);
      run.putResult("cutoverLagMs", lagging.lagMs());
      run.putResult("cutoverBacklogCount", lagging.spooledChangeCount());
      try (CutoverProbe probe = legacy.startCutoverProbe(run.client(), lagging.bucketCount())) {
        long startNanos = System.nanoTime();
        LoadGenerator.Measurement cutover = load.startMeasurement();
        importer.requestCutover();
        run.putResult("maxFenceMs", importer.awaitCompletion().maxFenceMs());
        run.putResult("cutoverSeconds", (System.nanoTime() - startNanos) / 1e9);
        run.putResult("cutoverP99Ms", cutover.finish().p99Ms());
        reportProbe(run, probe);
      }
    }
    load.stopLoad();
    LatencySummary summary = measurement.finish();
    run.putResult("p99Ms", summary.p99Ms());
    run.putResult("maxMs", summary.maxMs());
    return auditImport(run, legacy);
  }

  public static void reportProbe(ScenarioRun run, CutoverProbe probe) {
    reportProbe(run, probe, "maxUnwritableMs");
  }

  private static void reportProbe(ScenarioRun run, CutoverProbe probe, String resultName) {
    long unwritableMs = auditProbe(run, probe).maxUnwritableMs();
    run.putResult(resultName, unwritableMs);
    if (unwritableMs > MAX_UNWRITABLE_MS) {
      run.violations()
          .addViolation(
              Violations.Kind.LATE,
              "Expected every claim to be unwritable for at most %d ms, found %d ms"
                  .formatted(MAX_UNWRITABLE_MS, unwritableMs));
    }
  }

  /** Does not limit the unwritable time, which a fault of the source may prolong. */
  static CutoverProbe.Result auditProbe(ScenarioRun run, CutoverProbe probe) {
    CutoverProbe.Result result = probe.awaitResult();
    LOG.info("Slowest write during the cutover: {}", result.slowestWrite());
    run.violations()
        .addViolations(
            Violations.Kind.FENCING,
            result.dualWriteCount(),
            "The legacy database committed a write to a claim that had accepted a signal");
    return result;
  }

  /** Returns the count of imported rows and changes. */
  public static long auditImport(ScenarioRun run, LegacyDatabase legacy)
      throws IOException, InterruptedException {
    LOG.info("Auditing the import. So far: {}", run.results());
    LegacyAuditResult audit = legacy.auditImport(run.client());
    LOG.info("{}", audit);
    run.violations()
        .addViolations(Violations.Kind.WRONG_RECORD, audit.getViolationCount(), audit.toString());
    return audit.rowCount() + audit.changeCount();
  }

  private static ImporterProcess startImporter(
      ScenarioRun run, LegacyDatabase legacy, LoadGenerator load, String settings)
      throws IOException, InterruptedException {
    AtomicReference<LoadGenerator.Measurement> interval =
        new AtomicReference<>(load.startMeasurement());
    return new ImporterProcess(
        run.client(),
        run.addresses(),
        run.directory(),
        legacy.writeConfiguration(settings),
        progress ->
            LOG.info(
                "{}. Steps: {}", progress, interval.getAndSet(load.startMeasurement()).finish()));
  }

  private void createBacklog(LegacyDatabase legacy) throws IOException, InterruptedException {
    legacy.stopWriters();
    long targetCount = legacy.getCommittedChangeCount() + backlogCount;
    legacy.startWriters(Double.POSITIVE_INFINITY);
    while (legacy.getCommittedChangeCount() < targetCount) {
      Thread.sleep(20);
    }
    legacy.stopWriters();
    legacy.startWriters(changeRate);
  }

  /** Returns once every change that was committed before the call is applied. */
  private static void awaitCaughtUp(ImporterProcess importer) throws InterruptedException {
    Thread.sleep(CAUGHT_UP_LAG_MS);
    String earlierWatermark = importer.getStatus().watermark();
    importer.awaitStatus(
        status ->
            !status.watermark().equals(earlierWatermark) && status.lagMs() < CAUGHT_UP_LAG_MS / 2);
  }

  private static long measureCopyRate(ImporterProcess importer, long startNanos)
      throws InterruptedException {
    return computeRate(
        importer.awaitStatus(status -> status.copyPercent() == 100).copiedRowCount(), startNanos);
  }

  public static long computeRate(long count, long startNanos) {
    return Math.round(count * 1e9 / (System.nanoTime() - startNanos));
  }
}
