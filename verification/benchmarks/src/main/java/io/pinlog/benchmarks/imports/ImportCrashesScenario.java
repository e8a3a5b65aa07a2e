package io.pinlog.benchmarks.imports;

import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.Polling;
import io.pinlog.local.legacy.CutoverProbe;
import io.pinlog.local.legacy.LegacyAuditResult;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.load.Violations;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testsupport.postgres.PostgresCrash;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code scripts/bench import-crashes}. */
@Command(
    name = "import-crashes",
    description =
        "Audits imports whose PostgreSQL server crashes during the copy, the feed and the cutover.")
public final class ImportCrashesScenario extends Scenario {
  private static final int CRASHES_PER_IMPORT = 20;
  private static final int CLAIM_COUNT = 5_000;
  private static final int CHANGE_RATE = 300;
  private static final int BUCKETS_PER_CRASH = 32;
  private static final int MAX_STALL_MS = 1_200;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);

  @Option(names = "--crashes", description = "The crash count, over all imports.")
  private int crashCount = 200;

  @Option(
      names = "--parallel",
      description = "The count of concurrent imports, each with its own server.")
  private int parallelImportCount = 2;

  @Option(
      names = "--no-verification",
      description = "Cuts over without the importer's verification.")
  private boolean omitsVerification;

  private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

  public ImportCrashesScenario() {
    super("1g");
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options.setSmallJvms(true);
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException {
    Futures.await(
        new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("freight-v1")));
    try (ExecutorService threads = Executors.newFixedThreadPool(parallelImportCount)) {
      List<Future<Long>> importedCounts = new ArrayList<>();
      for (int index = 0; index * CRASHES_PER_IMPORT < crashCount; index++) {
        int importIndex = index;
        importedCounts.add(threads.submit(() -> runImport(run, importIndex)));
      }
      try {
        long importedCount = importedCounts.stream().mapToLong(Futures::await).sum();
        run.putResult("verification", !omitsVerification);
        counts.forEach(run::putResult);
        return importedCount;
      } finally {
        threads.shutdownNow();
      }
    }
  }

  /** Returns the count of imported rows and changes. */
  private long runImport(ScenarioRun run, int importIndex)
      throws IOException, InterruptedException {
    String name = "crashes" + run.keyPrefix() + "-" + importIndex;
    long seed = run.seed() + importIndex;
    LocalPostgres server = LocalPostgres.start(ImportFaults.SERVER_SETTINGS);
    try (LegacyDatabase legacy =
        LegacyDatabase.createInPostgres(server, run.directory().resolve(name), CLAIM_COUNT, seed)) {
      legacy.setImportName(name);
      legacy.startWriters(CHANGE_RATE);
      Path configurationFile =
          legacy.writeConfiguration(
              "copy: {chunkRows: 200, connections: 2, maxRowsPerSecond: 1000}",
              "cutover: {bucketsPerWave: 2}",
              omitsVerification ? "verification: {enabled: false}" : "");
      try (CliProcess importer = ImportFaults.startImporter(run, configurationFile)) {
        new CrashSchedule(run, name, server, importer, new SplittableRandom(seed))
            .runCrashes(
                legacy,
                Math.min(CRASHES_PER_IMPORT, crashCount - importIndex * CRASHES_PER_IMPORT));
      }
      LegacyAuditResult audit = legacy.auditImport(run.client());
      LOG.info("{}: {}", name, audit);
      addCount("lostCount", audit.lostCount());
      addCount("duplicatedCount", audit.duplicatedCount());
      addCount("reorderedCount", audit.reorderedCount());
      run.violations()
          .addViolations(
              Violations.Kind.WRONG_RECORD, audit.getViolationCount(), name + ": " + audit);
      return audit.rowCount() + audit.changeCount();
    }
  }

  private void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }

  /**
   * The crashes of one import. Its importer must survive all of them, and advance between any two.
   */
  private final class CrashSchedule {
    private final ScenarioRun run;
    private final String name;
    private final LocalPostgres server;
    private final CliProcess importer;
    private final SplittableRandom random;
    private final ImportAdministrator administrator;

    CrashSchedule(
        ScenarioRun run,
        String name,
        LocalPostgres server,
        CliProcess importer,
        SplittableRandom random) {
      this.run = run;
      this.name = name;
      this.server = server;
      this.importer = importer;
      this.random = random;
      ImportRegistry registry = new ImportRegistry(run.client());
      Polling.waitUntil(
          () -> {
            requireNoImporterFailure();
            return registry.findDefinition(name).isPresent();
          },
          PROGRESS_TIMEOUT);
      this.administrator = new ImportAdministrator(run.client(), name);
    }

    void runCrashes(LegacyDatabase legacy, int count) throws IOException {
      for (int index = 0; index < count; index += 3) {
        crashAfterProgress(ImportStatus::copiedRowCount, random.nextInt(1, 500), () -> {});
      }
      int bucketCount = awaitStatus(status -> status.copyPercent() == 100).bucketCount();
      for (int index = 2; index < count; index += 3) {
        crashAfterProgress(ImportStatus::appliedChangeCount, random.nextInt(1, 500), () -> {});
      }
      try (CutoverProbe probe = legacy.startCutoverProbe(run.client(), bucketCount / 8)) {
        for (int index = 1; index < count; index += 3) {
          crashAfterProgress(
              ImportStatus::liveBucketCount,
              random.nextInt(1, BUCKETS_PER_CRASH / 4),
              () ->
                  administrator.requestCutover(
                      administrator.getStatus().liveBucketCount() + BUCKETS_PER_CRASH));
        }
        administrator.requestCutover(bucketCount);
        awaitStatus(status -> status.phase() == ImportStatus.Phase.COMPLETED);
        run.violations()
            .addViolations(
                Violations.Kind.FENCING,
                probe.awaitResult().dualWriteCount(),
                name + ": a claim was writable in both systems");
      }
    }

    /**
     * Runs {@code trigger}, and crashes the server once {@code progress} has grown by {@code step}.
     */
    private void crashAfterProgress(
        ToLongFunction<ImportStatus> progress, int step, Runnable trigger) throws IOException {
      try (PostgresCrash crash =
          PostgresCrash.startRollbacks(server, ImportFaults.ROLLED_BACK_WRITE)) {
        long target = progress.applyAsLong(administrator.getStatus()) + step;
        trigger.run();
        awaitStatus(status -> progress.applyAsLong(status) >= target);
        if (random.nextBoolean()) {
          crash.stallWal(Duration.ofMillis(random.nextInt(MAX_STALL_MS)));
        }
        ImportStatus status = administrator.getStatus();
        long reusedCount = crash.restartServer();
        LOG.info(
            "{}: a crash reused {} transaction IDs at {}",
            name,
            reusedCount,
            status.formatSummary());
        String phase =
            status.copyPercent() < 100
                ? "copy"
                : status.liveBucketCount() == 0 ? "feed" : "cutover";
        addCount("crashCount", 1);
        addCount(phase + "CrashCount", 1);
        addCount("reusedTransactionIdCount", reusedCount);
      }
    }

    private ImportStatus awaitStatus(Predicate<ImportStatus> condition) {
      boolean reached =
          Polling.waitUntil(
              () -> {
                requireNoImporterFailure();
                return condition.test(administrator.getStatus());
              },
              PROGRESS_TIMEOUT);
      ImportStatus status = administrator.getStatus();
      if (!reached) {
        throw new IllegalStateException(
            "Expected progress of import %s within %s, found %s"
                .formatted(name, PROGRESS_TIMEOUT, status));
      }
      return status;
    }

    private void requireNoImporterFailure() {
      if (!importer.isRunning()) {
        importer.awaitResult(PROGRESS_TIMEOUT).requireSuccess();
      }
    }
  }
}
