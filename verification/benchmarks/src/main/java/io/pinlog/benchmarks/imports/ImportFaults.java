package io.pinlog.benchmarks.imports;

import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.Processes;
import io.pinlog.local.legacy.CutoverProbe;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testsupport.postgres.PostgresCrash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An import from PostgreSQL with its own faults in each phase, beside the faults of the nodes. */
public final class ImportFaults implements AutoCloseable {
  static final Map<String, String> SERVER_SETTINGS = Map.of("max_connections", "200");
  static final String ROLLED_BACK_WRITE = "INSERT INTO claims (id) VALUES (%d)";

  private static final Logger LOG = LoggerFactory.getLogger(ImportFaults.class);
  private static final int CLAIM_COUNT = 10_000;
  private static final int CHANGE_RATE = 500;
  private static final Duration WAL_STALL_DURATION = Duration.ofSeconds(2);
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);

  private final ScenarioRun run;
  private final String importName;
  private final LocalPostgres server = LocalPostgres.start(SERVER_SETTINGS);
  private final LegacyDatabase legacy;
  private final List<CliProcess> importers = new ArrayList<>();
  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final Future<Long> importedCount;
  private int faultCount;

  /** Starts in the background. The requests of {@code run.client()} must outlast a node's fault. */
  public ImportFaults(ScenarioRun run) throws IOException {
    this.run = run;
    this.importName = "faults" + run.keyPrefix();
    this.legacy =
        LegacyDatabase.createInPostgres(
            server, run.directory().resolve("legacy"), CLAIM_COUNT, run.seed());
    legacy.setImportName(importName);
    Futures.await(
        new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("freight-v1")));
    this.importedCount = thread.submit(this::runImport);
  }

  /** Waits for the cutover and the audit, and returns the count of imported rows and changes. */
  public long awaitImportedCount() {
    long count = Futures.await(importedCount);
    run.putResult("importFaultCount", faultCount);
    return count;
  }

  @Override
  public void close() throws IOException {
    thread.shutdownNow();
    thread.close();
    importers.forEach(CliProcess::close);
    legacy.close();
  }

  private long runImport() throws IOException, InterruptedException {
    legacy.startWriters(CHANGE_RATE);
    startImporter();
    injectFaults(ImportStatus.Phase.COPYING, ImportStatus::copyPercent, 15);
    int bucketCount = awaitStatus(status -> status.copyPercent() == 100).bucketCount();
    injectFaults(ImportStatus.Phase.STREAMING, ImportStatus::appliedChangeCount, CHANGE_RATE);
    try (CutoverProbe probe = legacy.startCutoverProbe(run.client(), bucketCount / 8)) {
      new ImportAdministrator(run.client(), importName).requestCutover(bucketCount);
      Future<?> deploy =
          new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("freight-v2"));
      injectFaults(ImportStatus.Phase.CUTTING_OVER, ImportStatus::liveBucketCount, 8);
      awaitStatus(status -> status.phase() == ImportStatus.Phase.COMPLETED);
      Futures.await(deploy);
      run.putResult("maxUnwritableMs", ImportScenario.auditProbe(run, probe).maxUnwritableMs());
    }
    return ImportScenario.auditImport(run, legacy);
  }

  /** Injects each fault after {@code progress} has grown by {@code step}. */
  private void injectFaults(
      ImportStatus.Phase phase, ToLongFunction<ImportStatus> progress, long step)
      throws IOException, InterruptedException {
    awaitProgress(phase, progress, step, "importer killed");
    importers.getLast().close();
    startImporter();

    awaitProgress(phase, progress, step, "importer paused and taken over");
    CliProcess staleImporter = importers.getLast();
    Processes.sendSignal(staleImporter.getHandle(), "STOP");
    startImporter();

    awaitProgress(phase, progress, step, "stale importer resumed");
    Processes.sendSignal(staleImporter.getHandle(), "CONT");

    awaitProgress(phase, progress, step, "PostgreSQL crashed");
    try (PostgresCrash crash = PostgresCrash.startRollbacks(server, ROLLED_BACK_WRITE)) {
      crash.stallWal(WAL_STALL_DURATION);
      crash.restartServer();
    }
  }

  private void awaitProgress(
      ImportStatus.Phase phase, ToLongFunction<ImportStatus> progress, long step, String nextFault)
      throws IOException, InterruptedException {
    long target = progress.applyAsLong(awaitStatus(_ -> true)) + step;

    ImportStatus reached =
        awaitStatus(status -> progress.applyAsLong(status) >= target || status.phase() != phase);
    LOG.info("Import fault {}: {} at {}", ++faultCount, nextFault, reached.formatSummary());
  }

  /** Replaces an importer that could not start while the metadata group had no quorum. */
  private ImportStatus awaitStatus(Predicate<ImportStatus> condition)
      throws IOException, InterruptedException {
    while (true) {
      boolean running = importers.getLast().isRunning();
      if (new ImportRegistry(run.client()).findDefinition(importName).isPresent()) {
        ImportStatus status = new ImportAdministrator(run.client(), importName).getStatus();
        if (condition.test(status)) {
          return status;
        }
      }
      if (!running) {
        CliProcess.Result result = importers.getLast().awaitResult(EXIT_TIMEOUT);
        if (Stream.of("UNAVAILABLE", "STALE_EPOCH")
            .noneMatch(result.errorOutput().strip().lines().toList().getLast()::contains)) {
          result.requireSuccess();
        }
        startImporter();
      }
      Thread.sleep(100);
    }
  }

  /** Another feed limit gives other batch boundaries. */
  private void startImporter() throws IOException {
    Path configurationFile =
        legacy.writeConfiguration(
            "copy: {chunkRows: 2500, maxRowsPerSecond: 2000}",
            "feed: {maxChangesPerSecond: " + (300 + 200 * (importers.size() % 3)) + "}",
            "cutover: {bucketsPerWave: 2}");
    importers.add(startImporter(run, configurationFile));
  }

  static CliProcess startImporter(ScenarioRun run, Path configurationFile) {
    return new CliProcess(
        run.directory(),
        Map.of(),
        "import",
        "start",
        configurationFile.toString(),
        "--address",
        run.addresses());
  }
}
