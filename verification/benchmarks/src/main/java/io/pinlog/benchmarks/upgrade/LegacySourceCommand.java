package io.pinlog.benchmarks.upgrade;

import static com.google.common.base.Preconditions.checkState;
import static io.pinlog.local.cluster.Polling.sleepFor;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.benchmarks.imports.ImportScenario;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.Addresses;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.state.ImportRegistry;
import io.pinlog.local.legacy.CutoverProbe;
import io.pinlog.local.legacy.LegacyDatabase;
import io.pinlog.local.postgres.LocalPostgres;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The legacy side of an import whose importer and cluster are on other machines. */
@Command(
    name = "legacy-source",
    description = {
      "Run a changing PostgreSQL database for `pinlog import start`.",
      "Time the import, request its cutover, and audit every row."
    })
final class LegacySourceCommand extends Scenario {
  private static final int MAX_PROBED_BUCKET_COUNT = 256;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  @Option(names = "--rows", description = "The total of the three tables.")
  private int rowCount = 50_000_000;

  @Option(names = "--change-rate", description = "Legacy changes per second.")
  private int changeRate = 15_000;

  @Option(
      names = "--advertise",
      required = true,
      paramLabel = "HOST:PORT",
      description = "PostgreSQL listens here, and on loopback.")
  private String advertisedAddress = "";

  @Option(
      names = "--trusted-network",
      paramLabel = "CIDR",
      description = "The importer and the nodes, which get superuser access without a password.")
  private String trustedNetwork = "127.0.0.1/32";

  @Option(names = "--start", paramLabel = "EPOCH_SECOND", description = "When the changes start.")
  private long startSecond;

  @Option(names = "--cutover", paramLabel = "EPOCH_SECOND", description = "The earliest cutover.")
  private long cutoverSecond;

  @Option(
      names = "--end",
      required = true,
      paramLabel = "EPOCH_SECOND",
      description = "The earliest audit. The import may take 150 s longer.")
  private long endSecond;

  @Override
  protected void configureClient(PinlogClient.Builder builder) {
    builder
        .setRequestTimeout(UpgradeLoad.REQUEST_TIMEOUT)
        .setIoThreadCount(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
  }

  @Override
  protected long runScenario(ScenarioRun run) throws IOException, InterruptedException {
    LOG.info("Seeding {} rows", rowCount);
    try (LocalPostgres server =
            LocalPostgres.startOnNetwork(
                getParentDirectory(),
                Addresses.parseAddress(advertisedAddress),
                trustedNetwork,
                // Every node probes the source, so the connection limit must exceed the node count.
                Map.of(
                    "shared_buffers",
                    "4GB",
                    "max_wal_size",
                    "4GB",
                    "max_connections",
                    "1200",
                    "maintenance_work_mem",
                    "1GB",
                    "log_min_messages",
                    "log",
                    "log_min_error_statement",
                    "panic"));
        LegacyDatabase legacy =
            LegacyDatabase.createInPostgres(
                server,
                run.directory(),
                rowCount / LegacyDatabase.SEEDED_ROWS_PER_CLAIM,
                run.seed())) {
      LOG.info("Ready for `pinlog import start`");
      sleepUntil(startSecond);
      legacy.startWriters(changeRate);
      ImportRegistry registry = new ImportRegistry(run.client());
      while (registry.findDefinition(LegacyDatabase.IMPORT_NAME).isEmpty()) {
        awaitNextPoll("no import");
      }
      runImport(run, legacy, new ImportAdministrator(run.client(), LegacyDatabase.IMPORT_NAME));
      legacy.stopWriters();
      sleepUntil(endSecond);
      return ImportScenario.auditImport(run, legacy);
    }
  }

  private void runImport(ScenarioRun run, LegacyDatabase legacy, ImportAdministrator administrator)
      throws IOException {
    long startNanos = System.nanoTime();
    long initialChangeCount = legacy.getCommittedChangeCount();
    ImportStatus copied = awaitStatus(administrator, status -> status.copyPercent() == 100);
    run.putResult(
        "copyRowsPerSecond", ImportScenario.computeRate(copied.copiedRowCount(), startNanos));
    run.putResult(
        "sourceChangesPerSecond",
        ImportScenario.computeRate(
            legacy.getCommittedChangeCount() - initialChangeCount, startNanos));
    long verificationStartNanos = System.nanoTime();
    awaitStatus(administrator, ImportStatus::verified);
    run.putResult(
        "verifyRowsPerSecond",
        ImportScenario.computeRate(copied.copiedRowCount(), verificationStartNanos));
    sleepUntil(cutoverSecond);
    run.putResult("cutoverStartEpochSecond", Instant.now().getEpochSecond());
    SlowRequests slowSignals = new SlowRequests(run.client());
    List<GroupInfo> partitions = Futures.await(new ClusterClient(run.client()).listPartitions());
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
        CutoverProbe probe =
            legacy.startCutoverProbe(
                slowSignals, Math.min(MAX_PROBED_BUCKET_COUNT, copied.bucketCount()))) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> LOG.info("Slow partitions: {}", slowSignals.drainMaxMs(partitions)),
              /* initialDelay= */ 1,
              /* period= */ 1,
              TimeUnit.SECONDS);
      administrator.requestCutover(copied.bucketCount());
      run.putResult(
          "maxFenceMs",
          awaitStatus(administrator, status -> status.phase() == ImportStatus.Phase.COMPLETED)
              .maxFenceMs());
      run.putResult("cutoverEndEpochSecond", Instant.now().getEpochSecond());
      ImportScenario.reportProbe(run, probe);
    }
  }

  private ImportStatus awaitStatus(
      ImportAdministrator administrator, Predicate<ImportStatus> condition) {
    while (true) {
      ImportStatus status = administrator.getStatus();
      LOG.info("{}", status.formatSummary());
      if (condition.test(status)) {
        return status;
      }
      awaitNextPoll(status.formatSummary());
    }
  }

  private void awaitNextPoll(String summary) {
    checkState(
        Instant.now().getEpochSecond() < endSecond + UpgradeLoad.REQUEST_TIMEOUT.toSeconds(),
        "Expected a completed import after --end, found %s",
        summary);
    sleepFor(POLL_INTERVAL);
  }

  private static void sleepUntil(long epochSecond) {
    sleepFor(Duration.between(Instant.now(), Instant.ofEpochSecond(epochSecond)));
  }
}
