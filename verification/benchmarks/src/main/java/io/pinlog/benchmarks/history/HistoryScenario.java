package io.pinlog.benchmarks.history;

import static com.google.common.base.Preconditions.checkState;
import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Examples.getReleaseJar;
import static java.util.Comparator.comparingDouble;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.benchmarks.scenario.Scenario;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.benchmarks.system.Commands;
import io.pinlog.benchmarks.system.DataFiles;
import io.pinlog.benchmarks.system.ProcessUsage;
import io.pinlog.benchmarks.system.Profiler;
import io.pinlog.client.DeployClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.local.load.CounterWorkload;
import io.pinlog.local.load.LatencySummary;
import io.pinlog.local.load.LoadGenerator;
import io.pinlog.local.load.SubscriptionScanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code scripts/bench history}. docs/internals/benchmarks.md defines its fields. */
@Command(
    name = "history",
    description =
        "Steps and live heap at two sizes of history, ten times apart. Then a catch-up, an"
            + " incremental backup and a late rollback at the larger size.")
public final class HistoryScenario extends Scenario {
  private static final int SIZE_RATIO = 10;
  private static final int INTERVALS_PER_SMALL_SIZE = 3;
  private static final int IN_FLIGHT_COUNT = 4_096;
  private static final int REPEATED_WRITE_COUNT = 2_000;
  private static final Duration COMMAND_TIMEOUT = Duration.ofHours(2);
  private static final Duration STEADY_DURATION = Duration.ofSeconds(3);

  /** A part of the run that follows the two step trials. */
  enum Phase {
    CATCH_UP,
    BACKUP,
    ROLLBACK
  }

  @Option(names = "--records", description = "The larger size.")
  private int recordCount = 15_000_000;

  @Option(names = "--streams")
  private int streamCount = 2_000;

  @Option(names = "--payload-bytes", description = "The approximate size of a signal.")
  private int payloadBytes = 128;

  @Option(names = "--missed-percent", description = "The growth of the history during the outage.")
  private int missedPercent = 20;

  @Option(names = "--rate", description = "Steps per second during the takeover and the rollback.")
  private int rate = 1_000;

  @Option(names = "--partitions", description = "0 selects the cluster's default.")
  private int partitionCount = 8;

  @Option(names = "--phases", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(names = "--store-java-option", description = "A JVM option of each store. Repeatable.")
  private List<String> storeJavaOptions = new ArrayList<>();

  @Option(
      names = "--install-dir",
      description = "Run the nodes and the backups from this unpacked release of Pinlog.")
  private @Nullable Path installDirectory;

  @Mixin private Profiler profiler = new Profiler();

  /** The writes from one request number to another, and their stored size once it is audited. */
  private static final class WriteRange {
    int startNumber;
    int endNumber;
    long sizeBytes;
  }

  private record Trial(double stepsPerSecond, double storeCpuMicros) {}

  private final WriteRange missedWrites = new WriteRange();
  private final WriteRange backedUpWrites = new WriteRange();
  private ByteString faultyRelease = ByteString.EMPTY;
  private long lastFaultyWriteMs;

  /** With this heap, the filters of the default history do not fit in a sixth of it. */
  public HistoryScenario() {
    super("128m");
    workerHeapSize = "768m";
  }

  @Override
  protected void configureCluster(LocalClusterOptions options) {
    options
        .setBuildDirectory(installDirectory)
        .setPartitionCount(partitionCount)
        .addJavaOptions(storeJavaOptions.toArray(String[]::new));
  }

  @Override
  protected long runScenario(ScenarioRun run) throws InterruptedException, IOException {
    LocalCluster cluster = run.requireLocalCluster();
    await(new DeployClient(run.client()).deployRelease(getReleaseJar("counter-v1")));
    CounterWorkload workload =
        new CounterWorkload(run.client(), run.keyPrefix(), streamCount, run.seed());
    workload.setPayloadBytes(payloadBytes);
    try (LoadGenerator load = new LoadGenerator(workload, run.seed(), run.violations())) {
      int intervalCount = recordCount / SIZE_RATIO / INTERVALS_PER_SMALL_SIZE;
      addRecords(load, streamCount, new WriteRange());
      // The fastest interval is the baseline, so JIT compilation cannot inflate the ratio.
      List<Trial> smallTrials = new ArrayList<>();
      for (int number = 1; number <= INTERVALS_PER_SMALL_SIZE; number++) {
        smallTrials.add(runTrial(run, load, number * intervalCount));
      }
      Trial small = Collections.max(smallTrials, comparingDouble(Trial::stepsPerSecond));
      reportTrial(run, "small", small);
      long smallHeapBytes = measureLiveHeapBytes(run, "small");
      int smallCount = load.getSentCount();
      addRecords(load, recordCount - intervalCount - smallCount, new WriteRange());
      Trial large = runTrial(run, load, recordCount);
      reportTrial(run, "large", large);
      long largeHeapBytes = measureLiveHeapBytes(run, "large");
      run.putResult("recordCountRatio", (double) load.getSentCount() / smallCount);
      run.putResult("stepRateRatio", large.stepsPerSecond / small.stepsPerSecond);
      run.putResult("liveHeapRatio", (double) largeHeapBytes / smallHeapBytes);
      run.putResult("diskBytes", DataFiles.sumFileSizes(cluster.getNode(0).getDataDirectory()));
      long catchUpBytes = phases.contains(Phase.CATCH_UP) ? measureCatchUp(run, load) : 0;
      long backupBytes = phases.contains(Phase.BACKUP) ? measureBackup(run, load) : 0;
      long rollbackMs = phases.contains(Phase.ROLLBACK) ? measureRollback(run, load) : 0;

      LOG.info("Auditing {}", run.results());
      load.repeatWrites(REPEATED_WRITE_COUNT);
      long acknowledgedCount = auditWrites(run, load);
      if (phases.contains(Phase.CATCH_UP)) {
        run.putResult("missedBytes", missedWrites.sizeBytes);
        run.putResult("catchUpBytesRatio", (double) catchUpBytes / missedWrites.sizeBytes);
      }
      if (phases.contains(Phase.BACKUP)) {
        run.putResult(
            "incrementalBackupBytesRatio", (double) backupBytes / backedUpWrites.sizeBytes);
      }
      if (phases.contains(Phase.ROLLBACK)) {
        run.putResult("rollbackFenceMs", Math.max(0, lastFaultyWriteMs - rollbackMs));
      }
      return acknowledgedCount;
    }
  }

  /** Times the steps that complete a history of {@code targetCount} records. */
  private Trial runTrial(ScenarioRun run, LoadGenerator load, int targetCount)
      throws InterruptedException {
    List<ProcessHandle> stores = run.listStoreProcesses();
    long startCpuMicros = ProcessUsage.measureProcesses(stores).cpuMicros();
    LatencySummary summary;
    try (PageEviction _ = new PageEviction(run.directory())) {
      LoadGenerator.Measurement measurement = load.startMeasurement();
      load.startClosedLoop(IN_FLIGHT_COUNT);
      while (load.getSentCount() < targetCount) {
        Thread.sleep(1);
      }
      load.stopLoad();
      summary = measurement.finish();
    }
    long cpuMicros = ProcessUsage.measureProcesses(stores).cpuMicros() - startCpuMicros;
    Trial trial = new Trial(summary.getRatePerSecond(), (double) cpuMicros / summary.count());
    LOG.info("At {} records: {}", load.getSentCount(), trial);
    return trial;
  }

  private static void reportTrial(ScenarioRun run, String name, Trial trial) {
    run.putResult(name + "StepsPerSecond", trial.stepsPerSecond);
    run.putResult(name + "StoreCpuMicros", trial.storeCpuMicros);
  }

  private static long measureLiveHeapBytes(ScenarioRun run, String name) {
    long heapBytes =
        run.listStoreProcesses().stream()
            .mapToLong(ProcessUsage::measureLiveHeapBytes)
            .max()
            .orElse(0);
    run.putResult(name + "LiveHeapBytes", heapBytes);
    return heapBytes;
  }

  private long measureCatchUp(ScenarioRun run, LoadGenerator load) {
    LOG.info("Stopping a node");
    CatchUpTrial trial = new CatchUpTrial(run);
    int missedCount = Math.toIntExact((long) recordCount * missedPercent / 100);
    addRecords(load, missedCount, missedWrites);
    LOG.info("Starting the node");
    return trial.measureReturn((long) missedCount * payloadBytes, profiler);
  }

  /** Returns the larger of the bytes that an incremental backup reads from disks and adds. */
  private long measureBackup(ScenarioRun run, LoadGenerator load) throws IOException {
    Path backups = run.directory().resolve("backups");
    run.putResult("fullBackupSeconds", runBackup(run, backups) / 1e9);
    addRecords(load, recordCount / SIZE_RATIO / 2, backedUpWrites);
    long initialBytes = DataFiles.sumFileSizes(backups);
    // The command's own reads are added to those of this process when it exits.
    List<ProcessHandle> processes = new ArrayList<>(run.listStoreProcesses());
    processes.add(ProcessHandle.current());
    DataFiles.evictPages(run.directory());
    long initialReadBytes = ProcessUsage.sumReadBytes(processes);
    run.putResult("incrementalBackupSeconds", runBackup(run, backups) / 1e9);
    long readBytes = ProcessUsage.sumReadBytes(processes) - initialReadBytes;
    long writtenBytes = DataFiles.sumFileSizes(backups) - initialBytes;
    run.putResult("incrementalBackupReadBytes", readBytes);
    run.putResult("incrementalBackupWrittenBytes", writtenBytes);
    MoreFiles.deleteRecursively(backups);
    return Math.max(readBytes, writtenBytes);
  }

  /** Returns the command's duration in nanoseconds. */
  private long runBackup(ScenarioRun run, Path backups) {
    LOG.info("Creating a backup");
    long startNanos = System.nanoTime();
    String[] arguments = {"backup", "create", backups.toString(), "--address", run.addresses()};
    if (installDirectory == null) {
      try (CliProcess process = new CliProcess(run.directory(), Map.of(), arguments)) {
        process.awaitResult(COMMAND_TIMEOUT).requireSuccess();
      }
    } else {
      Commands.runCommand(
          Lists.asList(installDirectory.resolve("bin/pinlog").toString(), arguments));
    }
    return System.nanoTime() - startNanos;
  }

  /** Returns the wall-clock time at which the rollback was requested. */
  private long measureRollback(ScenarioRun run, LoadGenerator load)
      throws InterruptedException, IOException {
    DeployClient deploys = new DeployClient(run.client());
    Path jar = getReleaseJar("counter-v2");
    faultyRelease = ByteString.copyFrom(Hashes.createSha256().digest(Files.readAllBytes(jar)));
    LOG.info("Taking over, finalizing and rolling back");
    load.startOpenLoop(rate);
    Thread.sleep(STEADY_DURATION);
    LoadGenerator.Measurement takeover = load.startMeasurement();
    await(deploys.deployTakeover(jar));
    await(deploys.finalizeTakeover("counter"));
    await(deploys.collectSnapshots());
    Thread.sleep(STEADY_DURATION);
    LoadGenerator.Measurement rollback = load.startMeasurement();
    LatencySummary takeoverSummary = takeover.finish();
    long rollbackMs = System.currentTimeMillis();
    await(deploys.rollBackApplication("counter"));
    run.putResult("rollbackSeconds", (System.currentTimeMillis() - rollbackMs) / 1e3);
    Thread.sleep(STEADY_DURATION);
    load.stopLoad();
    run.putResult("takeoverSeconds", takeoverSummary.seconds());
    run.putResult("takeoverMaxMs", takeoverSummary.maxMs());
    run.putResult("maxMs", rollback.finish().maxMs());
    return rollbackMs;
  }

  private long auditWrites(ScenarioRun run, LoadGenerator load) {
    SubscriptionScanner scanner = new SubscriptionScanner(run.client(), "counter/");
    long acknowledgedCount =
        load.auditChanges(
            auditor ->
                scanner.scanChanges(auditor.andThen(page -> page.forEach(this::countChange))));
    checkState(
        faultyRelease.isEmpty() || lastFaultyWriteMs > 0,
        "Expected a record of the release that took over, found none");
    return acknowledgedCount;
  }

  private void countChange(StreamChange change) {
    StreamRecord record = change.getRecord();
    if (!faultyRelease.isEmpty() && record.getRelease().equals(faultyRelease)) {
      lastFaultyWriteMs = Math.max(lastFaultyWriteMs, record.getTimeMs());
    }
    Integer number = Ints.tryParse(record.getRequestId());
    for (WriteRange range : List.of(missedWrites, backedUpWrites)) {
      if (number != null && number >= range.startNumber && number < range.endNumber) {
        range.sizeBytes += change.getSerializedSize();
      }
    }
  }

  /** Spreads {@code count} records evenly over the streams, interleaved. */
  private void addRecords(LoadGenerator load, int count, WriteRange range) {
    range.startNumber = load.getSentCount();
    load.preloadStreams(streamIndex -> (count + streamIndex) / streamCount);
    range.endNumber = load.getSentCount();
  }
}
