package io.pinlog.benchmarks.throughput;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.system.CpuAffinity;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.load.LoadGenerator;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Repeats a scenario, each time on a new cluster whose processes share a fixed set of cores. */
abstract class PinnedScenario extends Scenario {
  static final double SLO_P99_MS = 25;

  /** Three replicas of a record, with room for logs and merges. */
  private static final long DISK_BYTES_PER_WRITE = 2_200;

  private static final double WARM_UP_DISK_SHARE = 0.12;

  @Option(
      names = "--runs",
      description = "The result has the medians, and each figure's worst value.")
  private int runCount = 3;

  @Option(names = "--streams")
  int streamCount = 1_000_000;

  @Option(names = "--seconds", description = "The length of the main measurement.")
  int trialSeconds = 15;

  @Option(names = "--warm-up-seconds")
  int warmUpSeconds = 10;

  @Option(
      names = "--disk-gb",
      description = "Trials end early, so that a run stores about this much at most.")
  private int diskGigabytes = 36;

  @Option(
      names = "--in-flight",
      description = "The writes in flight while the maximum rate is measured.")
  private int inFlightCount = 16_384;

  @Option(
      names = "--server-cores",
      description =
          "All local servers share this many cores of the affinity mask, and the load generator gets the others.")
  int serverCoreCount = 6;

  @Option(names = "--partitions", description = "0 selects the cluster's default.")
  private int partitionCount;

  @Option(names = "--store-java-option", description = "A JVM option of each store. Repeatable.")
  private List<String> storeJavaOptions = new ArrayList<>();

  @Option(names = "--worker-java-option", description = "A JVM option of each worker. Repeatable.")
  private List<String> workerJavaOptions = new ArrayList<>();

  @Option(names = "--node-argument", description = "An argument of `pinlog node`. Repeatable.")
  private List<String> nodeArguments = new ArrayList<>();

  @Option(
      names = "--install-dir",
      description = "Run the nodes from this unpacked release of Pinlog.")
  private @Nullable Path installDirectory;

  @Mixin private Profiler profiler = new Profiler();

  private @Nullable List<String> serverCommandPrefix;

  /** Executes one of the runs. Every value put into {@code results} must be a number. */
  long executeRun(Map<String, Object> results) throws Exception {
    return runOnCluster(results);
  }

  @Override
  protected final long executeRuns(Map<String, Object> results) throws Exception {
    RunSummary summary = new RunSummary();
    long acknowledgedCount = 0;
    for (int runNumber = 1; runNumber <= runCount; runNumber++) {
      LOG.info("Run {} of {}", runNumber, runCount);
      Map<String, Object> runResults = new LinkedHashMap<>();
      acknowledgedCount += executeRun(runResults);
      summary.addRun(runResults);
    }
    results.put("streamCount", streamCount);
    summary.putResults(results);
    return acknowledgedCount;
  }

  @Override
  protected final void configureCluster(LocalClusterOptions options) {
    if (installDirectory != null && !Files.isDirectory(installDirectory.resolve("lib"))) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--install-dir " + installDirectory + " has no directory lib");
    }
    options
        .setBuildDirectory(installDirectory)
        .setPartitionCount(partitionCount)
        .addCommandPrefix(getServerCommandPrefix().toArray(String[]::new))
        .addJavaOptions(storeJavaOptions.toArray(String[]::new))
        .addNodeArguments(nodeArguments.toArray(String[]::new));
    if (!workerJavaOptions.isEmpty()) {
      options.putEnvironmentVariable(
          "PINLOG_WORKER_JAVA_OPTIONS", String.join(" ", workerJavaOptions));
    }
  }

  @Override
  protected final void configureClient(PinlogClient.Builder builder) {
    // On three cores the default is one thread, which would limit the rate.
    builder.setIoThreadCount(3);
  }

  final List<String> getServerCommandPrefix() {
    if (serverCommandPrefix == null) {
      serverCommandPrefix = CpuAffinity.reserveServerCores(serverCoreCount);
    }
    return serverCommandPrefix;
  }

  final Duration getTrialDuration() {
    return Duration.ofSeconds(trialSeconds);
  }

  final void runWarmUp(Target target) {
    runClosedLoop("Warm-up", target, Duration.ofSeconds(warmUpSeconds), WARM_UP_DISK_SHARE);
  }

  /** The trial ends early once it has filled {@code diskShare} of {@code --disk-gb}. */
  final Trial runClosedLoop(String name, Target target, Duration duration, double diskShare) {
    int count = Math.min(inFlightCount, Math.ceilDiv(streamCount, 2));
    return runTrial(name, target, load -> load.startClosedLoop(count), duration, diskShare);
  }

  final Trial runOpenLoop(Target target, long ratePerSecond, Duration duration, double diskShare) {
    return runTrial(
        "Offered " + ratePerSecond + "/s",
        target,
        load -> load.startOpenLoop((double) ratePerSecond),
        duration,
        diskShare);
  }

  /** Runs {@code trial} under {@code --profiler}. The servers of {@code target} must be JVMs. */
  final <T> T profileTrial(Target target, Supplier<T> trial) {
    return profileTrial("", target.servers(), trial);
  }

  /** The name of each profile starts with {@code namePrefix}. */
  final <T> T profileTrial(String namePrefix, List<ProcessHandle> stores, Supplier<T> trial) {
    Map<String, ProcessHandle> processes = new LinkedHashMap<>();
    Profiler.nameProcesses(stores)
        .forEach((name, process) -> processes.put(namePrefix + name, process));
    profiler.startProfiles(processes);
    T result = trial.get();
    profiler.stopProfiles(processes);
    return result;
  }

  private Trial runTrial(
      String name,
      Target target,
      Consumer<LoadGenerator> startLoad,
      Duration duration,
      double diskShare) {
    long maxWriteCount = Math.round(diskShare * diskGigabytes * 1e9 / DISK_BYTES_PER_WRITE);
    Trial trial = Trial.runTrial(target, startLoad, duration, maxWriteCount);
    LOG.info("{}: {}", name, trial);
    return trial;
  }
}
