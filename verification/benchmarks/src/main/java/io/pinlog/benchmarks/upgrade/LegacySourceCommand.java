package io.pinlog.benchmarks.upgrade;

import static io.pinlog.harness.cluster.Polling.sleepFor;

import io.pinlog.benchmarks.Scenario;
import io.pinlog.benchmarks.ScenarioRun;
import io.pinlog.benchmarks.imports.ImportScenario;
import io.pinlog.client.Addresses;
import io.pinlog.client.PinlogClient;
import io.pinlog.harness.legacy.CutoverProbe;
import io.pinlog.harness.legacy.LegacyDatabase;
import io.pinlog.harness.postgres.LocalPostgres;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The legacy side of an import whose importer and cluster are on other machines. */
@Command(
    name = "legacy-source",
    description = {
      "Run a changing PostgreSQL database, and write its import.yaml.",
      "Once `pinlog import start` has copied it, request the cutover and audit every row."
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

  @Option(names = "--output-dir", required = true, description = "Receives import.yaml.")
  private Path outputDirectory = Path.of("");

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
      String configuration =
          Files.readString(legacy.writeConfiguration())
              .replace("127.0.0.1:" + server.getPort(), advertisedAddress);
      LOG.info(
          "Ready for `pinlog import start {}`",
          Files.writeString(
              Files.createDirectories(outputDirectory).resolve("import.yaml"), configuration));
      legacy.startWriters(changeRate);
      ImportRegistry registry = new ImportRegistry(run.client());
      while (registry.findDefinition(LegacyDatabase.IMPORT_NAME).isEmpty()) {
        sleepFor(POLL_INTERVAL);
      }
      runImport(run, legacy, new ImportAdministrator(run.client(), LegacyDatabase.IMPORT_NAME));
      return ImportScenario.auditImport(run, legacy);
    }
  }

  private static void runImport(
      ScenarioRun run, LegacyDatabase legacy, ImportAdministrator administrator)
      throws IOException {
    long startNanos = System.nanoTime();
    long initialChangeCount = legacy.getCommittedChangeCount();
    ImportStatus copied = awaitPhase(administrator, ImportStatus.Phase.STREAMING);
    run.putResult(
        "copyRowsPerSecond", ImportScenario.computeRate(copied.copiedRowCount(), startNanos));
    run.putResult(
        "sourceChangesPerSecond",
        ImportScenario.computeRate(
            legacy.getCommittedChangeCount() - initialChangeCount, startNanos));
    run.putResult("cutoverLagMs", copied.lagMs());
    run.putResult("cutoverStartEpochSecond", Instant.now().getEpochSecond());
    try (CutoverProbe probe =
        legacy.startCutoverProbe(
            run.client(), Math.min(MAX_PROBED_BUCKET_COUNT, copied.bucketCount()))) {
      administrator.requestCutover(copied.bucketCount());
      run.putResult(
          "maxFenceMs", awaitPhase(administrator, ImportStatus.Phase.COMPLETED).maxFenceMs());
      run.putResult("cutoverEndEpochSecond", Instant.now().getEpochSecond());
      ImportScenario.reportProbe(run, probe);
    }
  }

  private static ImportStatus awaitPhase(
      ImportAdministrator administrator, ImportStatus.Phase phase) {
    while (true) {
      ImportStatus status = administrator.getStatus();
      LOG.info("{}", status.formatSummary());
      if (status.phase() == ImportStatus.Phase.ABANDONED) {
        throw new IllegalStateException("Expected phase " + phase + ", found " + status.phase());
      } else if (status.phase().compareTo(phase) >= 0) {
        return status;
      }
      sleepFor(POLL_INTERVAL);
    }
  }
}
