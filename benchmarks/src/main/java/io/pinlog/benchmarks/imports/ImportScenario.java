package io.pinlog.benchmarks.imports;

import static io.pinlog.client.Futures.await;
import static io.pinlog.harness.cluster.Examples.getReleaseJar;

import io.pinlog.benchmarks.Scenario;
import io.pinlog.benchmarks.ScenarioRun;
import io.pinlog.cli.demo.ImporterProcess;
import io.pinlog.client.DeployClient;
import io.pinlog.harness.cluster.Processes;
import io.pinlog.harness.legacy.LegacyAuditResult;
import io.pinlog.harness.legacy.LegacyDatabase;
import io.pinlog.harness.load.LatencySummary;
import io.pinlog.harness.load.LoadGenerator;
import io.pinlog.harness.load.StoreHistoryReader;
import io.pinlog.harness.load.Violations;
import io.pinlog.harness.postgres.LocalPostgres;
import io.pinlog.importer.ImportStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench import}. */
@Command(
    name = "import",
    description =
        "Copy, feed and cutover of a changing PostgreSQL database, beside workflow traffic.")
public final class ImportScenario extends Scenario {
  private static final int WORKFLOW_COUNT = 100_000;
  private static final Duration BACKLOG_DURATION = Duration.ofSeconds(10);
  private static final long CAUGHT_UP_LAG_MS = 1_000;
  private static final Map<String, String> POSTGRES_SETTINGS =
      Map.of("shared_buffers", "4GB", "max_wal_size", "4GB");

  @Option(names = "--rows", description = "The total of the three tables.")
  private int rowCount = 10_000_000;

  @Option(names = "--change-rate", description = "Legacy changes per second.")
  private int changeRate = 15_000;

  @Option(names = "--copy-limit", description = "The copy's limit in rows per second.")
  private int copyLimit = 10_000_000;

  @Option(names = "--rate", description = "Steps per second of the other workflows.")
  private int stepRate = 10_000;

  @Override
  protected long runScenario(ScenarioRun run) throws IOException, InterruptedException {
    DeployClient deploys = new DeployClient(run.client());
    await(deploys.deployRelease(getReleaseJar("counter-v1")));
    await(deploys.deployRelease(getReleaseJar("freight-v1")));
    LOG.info("Seeding {} rows", rowCount);
    try (LoadGenerator load = run.createCounterLoad(WORKFLOW_COUNT);
        LegacyDatabase legacy =
            LegacyDatabase.createInPostgres(
                LocalPostgres.start(POSTGRES_SETTINGS),
                run.directory().resolve("legacy"),
                rowCount / LegacyDatabase.SEEDED_ROWS_PER_CLAIM,
                run.seed())) {
      load.preloadStreams(streamIndex -> 2);
      load.startOpenLoop(stepRate);
      legacy.startWriters(changeRate);
      Path configurationFile =
          legacy.writeConfiguration("copy: {maxRowsPerSecond: " + copyLimit + "}");
      LoadGenerator.Measurement measurement = load.startMeasurement();
      try (ImporterProcess importer =
          new ImporterProcess(
              run.client(), run.addresses(), run.directory(), configurationFile, LOG::info)) {
        run.putResult("copyRowsPerSecond", measureCopyRate(importer));
        run.putResult("feedChangesPerSecond", measureFeedRate(importer, legacy));
        createBacklog(importer, importer::requestCutover);
        run.putResult("maxFenceMs", importer.awaitCompletion().maxFenceMs());
      }
      load.stopLoad();
      LatencySummary summary = measurement.finish();
      run.putResult("p99Ms", summary.p99Ms());
      run.putResult("maxMs", summary.maxMs());

      LOG.info("Auditing");
      LegacyAuditResult audit = legacy.auditImport(run.client());
      run.violations()
          .addViolations(Violations.Kind.WRONG_RECORD, audit.getViolationCount(), audit.toString());
      run.putResult("rowCount", audit.rowCount());
      run.putResult("changeCount", audit.changeCount());
      return audit.rowCount()
          + audit.changeCount()
          + load.auditHistories(new StoreHistoryReader(run.client()));
    }
  }

  private static long measureCopyRate(ImporterProcess importer) throws InterruptedException {
    long startNanos = System.nanoTime();
    ImportStatus copied = importer.awaitStatus(status -> status.copyPercent() == 100);
    return computeRate(copied.copiedRowCount(), startNanos);
  }

  /** Returns the rate at which the importer applies a backlog, from reading it to durability. */
  private static long measureFeedRate(ImporterProcess importer, LegacyDatabase legacy)
      throws InterruptedException {
    importer.awaitStatus(status -> status.lagMs() < CAUGHT_UP_LAG_MS);
    long committedBefore = legacy.getCommittedChangeCount();
    createBacklog(importer, () -> {});
    long startNanos = System.nanoTime();
    long backlogCount = legacy.getCommittedChangeCount() - committedBefore;
    long appliedBefore = importer.getStatus().appliedChangeCount();
    ImportStatus drained =
        importer.awaitStatus(status -> status.appliedChangeCount() >= appliedBefore + backlogCount);
    return computeRate(drained.appliedChangeCount() - appliedBefore, startNanos);
  }

  private static void createBacklog(ImporterProcess importer, Runnable beforeResume)
      throws InterruptedException {
    Processes.sendSignal(importer.getHandle(), "STOP");
    Thread.sleep(BACKLOG_DURATION);
    beforeResume.run();
    Processes.sendSignal(importer.getHandle(), "CONT");
  }

  private static long computeRate(long count, long startNanos) {
    return Math.round(count * 1e9 / (System.nanoTime() - startNanos));
  }
}
