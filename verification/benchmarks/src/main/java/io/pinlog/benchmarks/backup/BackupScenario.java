package io.pinlog.benchmarks.backup;

import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.StoreHistoryReader;
import io.pinlog.objectstore.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the backup commands, including their JVM's start, and audits the restored cluster. */
@Command(
    name = "backup",
    description = "A full backup, an incremental one after 10%% more steps, and a restore.")
public final class BackupScenario extends Scenario {
  private static final int RECORDS_PER_STREAM = 100;
  private static final Duration COMMAND_TIMEOUT = Duration.ofHours(1);
  private static final Duration STEADY_DURATION = Duration.ofSeconds(5);
  private static final int MAX_REPLICA_COUNT = 3;

  @Option(
      names = "--streams",
      description = "Workflows, each with " + RECORDS_PER_STREAM + " steps.")
  private int streamCount = 10_000;

  @Option(names = "--payload-bytes", description = "The approximate size of a signal.")
  private int payloadBytes = 512;

  @Option(
      names = "--url",
      description = "s3://BUCKET/PREFIX, with the PINLOG_S3 variables. Default: a local directory.")
  private @Nullable String url;

  @Option(
      names = "--rate",
      description = "Steps per second during a second full backup. 0 omits it.")
  private int rate = 1_000;

  @Mixin private Profiler profiler = new Profiler();

  private record Outcome(JsonNode json, double seconds) {}

  @Override
  protected long runScenario(ScenarioRun run) throws IOException, InterruptedException {
    await(new DeployClient(run.client()).deployRelease(Examples.getReleaseJar("counter-v1")));
    CounterWorkload workload =
        new CounterWorkload(run.client(), run.keyPrefix(), streamCount, run.seed());
    workload.setPayloadBytes(payloadBytes);
    String diskUrl = Files.createDirectory(run.directory().resolve("backups")).toUri().toString();
    String baseUrl = url == null ? diskUrl : url + "/" + run.keyPrefix() + "/";
    try (LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations())) {
      load.preloadStreams(_ -> RECORDS_PER_STREAM);
      if (rate > 0) {
        measureSteps(run, load, baseUrl + "loaded");
      }
      Map<String, ProcessHandle> profiled =
          run.listStoreProcesses().stream()
              .limit(1)
              .collect(Collectors.toMap(_ -> "backup", store -> store));
      profiler.startProfiles(profiled);
      Outcome full = runCommand(run, "fullBackup", "create", baseUrl + "chain", run.addresses());
      profiler.stopProfiles(profiled);
      load.preloadStreams(_ -> RECORDS_PER_STREAM / 10);
      Outcome increment =
          runCommand(run, "incrementalBackup", "create", baseUrl + "chain", run.addresses());
      long fullBytes = full.json().path("writtenBytes").asLong();
      long sizeBytes = increment.json().path("sizeBytes").asLong();
      run.putResult("backupBytes", sizeBytes);
      run.putResult("incrementalWrittenBytes", increment.json().path("writtenBytes").asLong());
      Bandwidth disk = Bandwidth.measureStore(diskUrl, sizeBytes);
      Bandwidth location = url == null ? disk : Bandwidth.measureStore(baseUrl, sizeBytes);
      run.putResult("diskWriteMbPerSecond", disk.writeMbPerSecond());
      run.putResult("locationWriteMbPerSecond", location.writeMbPerSecond());
      run.putResult("locationReadMbPerSecond", location.readMbPerSecond());
      run.putResult(
          "backupBandwidthRatio", fullBytes / 1e6 / full.seconds() / location.writeMbPerSecond());
      try (LocalCluster target = startCluster(run.directory().resolve("restored"));
          PinlogClient client = target.connectClient()) {
        profiled = Map.of("restore", target.getNode(0).findStoreProcess().orElseThrow());
        profiler.startProfiles(profiled);
        Outcome restore =
            runCommand(run, "restore", "restore", baseUrl + "chain", target.getAddresses());
        profiler.stopProfiles(profiled);
        // Every replica reads the backup, and writes it to the one disk.
        long restoredBytes = sizeBytes * Math.min(MAX_REPLICA_COUNT, getNodeCount());
        double limit =
            url == null
                ? disk.writeMbPerSecond()
                : Math.min(disk.writeMbPerSecond(), location.readMbPerSecond());
        run.putResult("restoreBandwidthRatio", restoredBytes / 1e6 / restore.seconds() / limit);
        LOG.info("Auditing");
        return load.auditHistories(new StoreHistoryReader(client));
      }
    }
  }

  private void measureSteps(ScenarioRun run, LoadGenerator load, String location)
      throws IOException, InterruptedException {
    load.startOpenLoop(rate);
    Thread.sleep(STEADY_DURATION);
    LoadGenerator.Measurement before = load.startMeasurement();
    Thread.sleep(STEADY_DURATION);
    run.putResult("steadyP99Ms", before.finish().p99Ms());
    LoadGenerator.Measurement during = load.startMeasurement();
    runCommand(run, "loadedBackup", "create", location, run.addresses());
    LatencySummary summary = during.finish();
    load.stopLoad();
    run.putResult("p99Ms", summary.p99Ms());
    run.putResult("maxMs", summary.maxMs());
    Optional<Path> directory = ObjectStores.findDirectory(location);
    if (directory.isPresent()) {
      MoreFiles.deleteRecursively(directory.get());
    }
  }

  /** The command starts with none of the run's files in the page cache. */
  private static Outcome runCommand(
      ScenarioRun run, String resultName, String command, String location, String addresses) {
    DataFiles.evictPages(run.directory());
    long startNanos = System.nanoTime();
    try (CliProcess process =
        new CliProcess(
            run.directory(),
            Map.of("PINLOG_ADDRESS", addresses),
            "backup",
            command,
            location,
            "--json")) {
      CliProcess.Result result = process.awaitResult(COMMAND_TIMEOUT).requireSuccess();
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      run.putResult(resultName + "Seconds", seconds);
      LOG.info("{}", run.results());
      return new Outcome(result.parseJson(), seconds);
    }
  }
}
