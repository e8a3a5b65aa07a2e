package io.pinlog.benchmarks.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Throwables;
import io.pinlog.cli.CredentialOptions;
import io.pinlog.cli.JsonOutput;
import io.pinlog.client.Credentials;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.cluster.TemporaryDirectory;
import io.pinlog.local.load.Violations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts or connects to a cluster, runs a measurement, and exits with 1 if its audit fails. */
public abstract class Scenario implements Callable<Integer> {
  protected static final Logger LOG = LoggerFactory.getLogger(Scenario.class);

  @Option(names = "--seed", description = "Seeds the load.")
  private long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(names = "--nodes", description = "The size of the local cluster.")
  private int nodeCount = 3;

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      description = "Use this cluster instead of a local one.")
  private @Nullable String address;

  @Mixin private CredentialOptions credentials = new CredentialOptions();

  @Option(names = "--data-dir", description = "The parent of the run's temporary directory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--heap", description = "The heap limit of each local store and worker.")
  private String heapSize;

  @Option(names = "--worker-heap", description = "Overrides --heap for the workers.")
  protected @Nullable String workerHeapSize;

  @Spec private @Nullable CommandSpec commandSpec;

  private final Violations violations = new Violations();

  protected Scenario() {
    this("3g");
  }

  protected Scenario(String defaultHeapSize) {
    heapSize = defaultHeapSize;
  }

  /** Measures and audits, and returns the count of acknowledged writes. */
  protected abstract long runScenario(ScenarioRun run) throws Exception;

  protected void configureCluster(LocalClusterOptions options) throws IOException {}

  protected void configureClient(PinlogClient.Builder builder) {}

  /** Fills {@code results}, by default from one run. Returns the count of acknowledged writes. */
  protected long executeRuns(Map<String, Object> results) throws Exception {
    return runOnCluster(results);
  }

  @Override
  public final Integer call() throws Exception {
    Map<String, Object> results =
        Collections.synchronizedMap(new LinkedHashMap<>(Map.of("seed", seed)));
    results.put("acknowledgedCount", executeRuns(results));
    violations.getDescriptions().forEach(LOG::error);
    if (violations.getTotalCount() > 0) {
      results.put("violationsByKind", violations.getCountsByKind());
    }
    results.put("violationCount", violations.getTotalCount());
    JsonOutput.printJson(results);
    return violations.getTotalCount() == 0 ? 0 : 1;
  }

  /** Calls {@link #runScenario} on a new local cluster, or on the one at {@code --address}. */
  protected final long runOnCluster(Map<String, Object> results) throws Exception {
    try (TemporaryDirectory directory = new TemporaryDirectory(parentDirectory, "pinlog-bench-")) {
      try {
        long acknowledgedCount = runInDirectory(directory.getPath(), results);
        if (violations.getTotalCount() == 0) {
          directory.markSucceeded();
        } else {
          writeFailure(directory.getPath(), results, null);
        }
        return acknowledgedCount;
      } catch (Exception e) {
        writeFailure(directory.getPath(), results, e);
        throw e;
      }
    }
  }

  private long runInDirectory(Path directory, Map<String, Object> results) throws Exception {
    try (LocalCluster cluster = address == null ? startCluster(directory) : null) {
      String addresses = cluster == null ? String.valueOf(address) : cluster.getAddresses();
      String keyPrefix = Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
      PinlogClient.Builder builder =
          PinlogClient.newBuilder(addresses)
              .setCredentials(cluster == null ? credentials.loadCredentials() : Credentials.NONE);
      configureClient(builder);
      try (PinlogClient client = builder.build()) {
        return runScenario(
            new ScenarioRun(
                client, addresses, cluster, directory, seed, keyPrefix, violations, results));
      }
    }
  }

  /** Writes {@code failure.json} beside the nodes' logs, which a failed run keeps. */
  private void writeFailure(
      Path directory, Map<String, Object> results, @Nullable Exception exception) {
    Map<String, Object> failure = new LinkedHashMap<>();
    failure.put("seed", seed);
    if (commandSpec != null) {
      failure.put("arguments", commandSpec.commandLine().getParseResult().originalArgs());
    }
    failure.put("violationsByKind", violations.getCountsByKind());
    failure.put("violations", violations.getDescriptions());
    if (exception != null) {
      failure.put("exception", Throwables.getStackTraceAsString(exception));
    }
    failure.put("results", results);
    try {
      new ObjectMapper()
          .writerWithDefaultPrettyPrinter()
          .writeValue(directory.resolve("failure.json").toFile(), failure);
    } catch (IOException e) {
      LOG.error("Cannot write the failure of seed {} to {}", seed, directory, e);
    }
  }

  protected final int getNodeCount() {
    return nodeCount;
  }

  protected final long getSeed() {
    return seed;
  }

  protected final Path getParentDirectory() {
    return parentDirectory;
  }

  protected final Violations getViolations() {
    return violations;
  }

  protected final LocalCluster startCluster(Path directory) throws IOException {
    LocalClusterOptions options =
        new LocalClusterOptions(directory)
            .setNodeCount(nodeCount)
            .addJavaOptions("-Xmx" + heapSize)
            .addNodeArguments("--worker-heap", workerHeapSize == null ? heapSize : workerHeapSize);
    configureCluster(options);
    return LocalCluster.start(options);
  }
}
