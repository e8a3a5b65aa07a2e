package io.pinlog.audit;

import static io.pinlog.local.cluster.Polling.sleepFor;
import static java.util.Objects.requireNonNull;

import io.pinlog.audit.checks.Findings;
import io.pinlog.audit.clients.AccessScript;
import io.pinlog.audit.clients.AuditLoad;
import io.pinlog.audit.clients.EffectSink;
import io.pinlog.audit.clients.IsolationScript;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Promise;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.TemporaryDirectory;
import io.pinlog.local.postgres.LocalPostgres;
import io.pinlog.testsupport.faults.FaultInjector;
import io.pinlog.testsupport.faults.FaultKind;
import io.pinlog.testsupport.faults.ProxyNetwork;
import io.pinlog.testsupport.faults.StallMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code scripts/audit}. */
@Command(
    name = "audit",
    description =
        "Records clients under load and faults, and checks the record against each promise.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class AuditMain implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(AuditMain.class);
  private static final Duration FIRST_FAULT_DELAY = Duration.ofSeconds(5);

  @Option(names = "--seed", description = "Seeds the clients and the faults.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT,...",
      description = "Audits this cluster, and injects no faults. List every node.")
  private @Nullable String addresses;

  @Option(
      names = "--seconds",
      description = "The duration of the load with --address or --faults 0.")
  private int loadSeconds = 60;

  @Option(names = "--sink-host", description = "This machine's address, as the workers reach it.")
  private String sinkHost = "127.0.0.1";

  @Option(
      names = "--allow-other-applications",
      description =
          "Accepts a cluster that has other applications. The restored backup runs their effects.")
  private boolean allowsOtherApplications;

  @Option(names = "--nodes", description = "The size of the local cluster.")
  private int nodeCount = 5;

  @Option(names = "--replicas", description = "The replicas of each group: 3 or 5.")
  private int replicaCount = 3;

  @Option(names = "--faults", description = "The fault count.")
  private int faultCount = FaultKind.values().length;

  @Option(names = "--kinds", split = ",", description = "The fault kinds.")
  private List<FaultKind> kinds = List.of(FaultKind.values());

  @Option(
      names = "--small-jvms",
      description =
          "Runs the nodes without C2, unlike `pinlog node`. For nodes that share few cores.")
  private boolean smallJvms;

  @Option(names = "--data-dir", description = "The parent of the run's temporary directory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  private final AuditRecord record = new AuditRecord();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new AuditMain()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    System.out.println("Auditing these promises with seed " + seed + ":");
    for (Promise promise : Promise.values()) {
      System.out.println("  " + promise + " " + promise.getStatement());
    }
    try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "pinlog-audit-");
        StallMonitor stalls = new StallMonitor(directory.getPath())) {
      recordClients(directory.getPath());
      LOG.info("Checking the record");
      Report report = new Report(record, Findings.checkRecord(record));
      report.printReport(seed, stalls);
      if (report.isPassing()) {
        directory.markSucceeded();
        return 0;
      }
      report.writeEvidence(directory.getPath().resolve("evidence.txt"));
      report.writeDelays(directory.getPath().resolve("delays.csv"));
      return 1;
    }
  }

  private void recordClients(Path directory) throws IOException {
    try (ProxyNetwork network = new ProxyNetwork();
        LocalCluster cluster = addresses == null ? startCluster(directory, network) : null;
        EffectSink sink = new EffectSink(sinkHost, record);
        AuditLoad load =
            new AuditLoad(
                cluster == null ? requireNonNull(addresses) : cluster.getAddresses(),
                record,
                seed,
                allowsOtherApplications)) {
      // Nodes connect to the source too, and the local PostgreSQL listens on loopback only.
      boolean usesPostgres = cluster != null && LocalPostgres.isInstalled();
      LOG.info(
          "Import sources: {}", usesPostgres ? "PostgreSQL and a change log" : "a change log only");
      String archiveUrl =
          cluster == null
              ? ""
              : Files.createDirectory(directory.resolve("archive")).toUri().toString();
      load.startClients(directory, sink.getUrl(), archiveUrl, usesPostgres);
      if (cluster == null || faultCount == 0) {
        LOG.info("The load runs for {} s", loadSeconds);
        sleepFor(Duration.ofSeconds(loadSeconds));
      } else {
        sleepFor(FIRST_FAULT_DELAY);
        try (FaultInjector injector = new FaultInjector(cluster, network, seed)) {
          injector.injectFaults(kinds, faultCount);
          record.faults.addAll(injector.getFaults());
        }
      }
      LOG.info("Stopping the clients");
      load.finishRecord(directory);
      LOG.info("Running the faulty applications");
      IsolationScript.recordTrials(
          cluster == null ? requireNonNull(addresses) : cluster.getAddresses(), directory, record);
    }
    LOG.info("Revoking tokens and filling the disks of a secured cluster");
    AccessScript.recordCalls(directory.resolve("secured"), record, seed);
  }

  private LocalCluster startCluster(Path directory, ProxyNetwork network) throws IOException {
    System.out.println("Node JVMs: " + (smallJvms ? "without C2" : "default"));
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setNodeCount(nodeCount)
            .setSmallJvms(smallJvms)
            .setReplicaCount(replicaCount)
            // A short log makes lagging and wiped replicas catch up by state transfer.
            .addJavaOptions("-Dpinlog.wal.retentionBytes=" + (2 << 20))
            .setAdvertisedAddressMapper(network::addProxy);
    FaultInjector.prepareCluster(options, network, kinds);
    return LocalCluster.start(options);
  }
}
