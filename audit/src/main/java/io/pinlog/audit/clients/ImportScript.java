package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.harness.cluster.Polling.sleepFor;
import static io.pinlog.harness.cluster.Polling.waitUntil;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.StoreClient;
import io.pinlog.harness.cluster.CliProcess;
import io.pinlog.harness.cluster.Processes;
import io.pinlog.harness.faults.WriteDelay;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Imports one new legacy table per cycle through the CLI, while an application writes to it. */
final class ImportScript {
  private static final Logger LOG = LoggerFactory.getLogger(ImportScript.class);
  private static final Duration IMPORT_TIMEOUT = Duration.ofMinutes(3);

  private final RecordingClient client;
  private final AuditRecord record;
  private final String streamType;
  private final Path directory;
  private final boolean usesPostgres;
  private final AtomicInteger importCount = new AtomicInteger();
  private int cycleCount;

  private record Import(
      String name, String streamPrefix, Path configurationFile, LegacySource source)
      implements Closeable {
    @Override
    public void close() throws IOException {
      source.close();
    }
  }

  ImportScript(
      RecordingClient client,
      AuditRecord record,
      String streamType,
      Path directory,
      boolean usesPostgres) {
    this.client = client;
    this.record = record;
    this.streamType = streamType;
    this.directory = directory;
    this.usesPostgres = usesPostgres;
  }

  /** Kills or pauses the first importer. A paused one resumes while its successor runs. */
  void runCutover(SplittableRandom random) throws IOException {
    try (Import legacy = createImport(usesPostgres && cycleCount++ % 2 == 0)) {
      ClientScheduler writers = new ClientScheduler(record, random.nextLong());
      writers.repeatAction(
          legacy.name(),
          Duration.ofMillis(20),
          100,
          writerRandom -> writeEntity(legacy, writerRandom.nextInt(LegacySource.ROW_COUNT)));
      String outcome;
      try (CliProcess first = runCommand("start", legacy.configurationFile().toString())) {
        awaitFirstRecord(legacy, first);
        sleepFor(Duration.ofMillis(random.nextInt(2_000)));
        Processes.sendSignal(first.getHandle(), random.nextBoolean() ? "KILL" : "STOP");
        try (CliProcess second =
            runCommand("start", legacy.configurationFile().toString(), "--cutover")) {
          sleepFor(Duration.ofMillis(random.nextInt(1_000, 5_000)));
          Processes.sendSignal(first.getHandle(), "CONT");
          outcome = awaitOutcome(second);
        }
      } finally {
        writers.stopActions();
      }
      LOG.info("Cutover of {}: {}", legacy.name(), outcome);
      record.addProbe(Check.INTERRUPTED_IMPORT_CUTS_OVER, legacy.name(), Probe.OK, outcome);
      if (outcome.equals(Probe.OK)) {
        for (int rowId = 0; rowId < LegacySource.ROW_COUNT; rowId++) {
          record.legacyRevisions.put(
              legacy.streamPrefix() + rowId, legacy.source().getRevision(rowId));
        }
      }
    }
  }

  void runGaps() throws IOException {
    runGap(false);
    if (usesPostgres) {
      runGap(true);
    }
  }

  private void runGap(boolean isPostgres) throws IOException {
    try (Import legacy = createImport(isPostgres)) {
      try (CliProcess importer = runCommand("start", legacy.configurationFile().toString())) {
        awaitFirstRecord(legacy, importer);
      }
      legacy.source().createGap();
      try (CliProcess importer =
          runCommand("start", legacy.configurationFile().toString(), "--cutover")) {
        record.addProbe(
            Check.GAP_STOPS_THE_IMPORT,
            legacy.name(),
            ErrorCode.IMPORT_GAP,
            awaitOutcome(importer));
      }
      try (CliProcess abort = runCommand("abort", legacy.name(), "--abandon")) {
        record.addProbe(
            Check.GAP_STOPS_THE_IMPORT, "abandon " + legacy.name(), Probe.OK, awaitOutcome(abort));
      }
    }
  }

  /** Routes one write by the errors of the two systems, as docs/import.md tells callers to. */
  private void writeEntity(Import legacy, int rowId) {
    String streamId = legacy.streamPrefix() + rowId;
    SignalRequest signal = client.createSignal(streamId, Signals.createDeposit(1));
    long startNanos = System.nanoTime();
    waitUntil(
        () -> {
          try {
            return legacy.source().incrementRevision(rowId)
                || client.sendSignal(client.getRoutedConnection(), signal).isSuccessful();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        RecordingClient.RETRY_TIMEOUT);
    record.importWriteDelays.add(new WriteDelay(streamId, startNanos, System.nanoTime()));
  }

  private Import createImport(boolean isPostgres) throws IOException {
    String keyPrefix = (isPostgres ? "postgres-" : "changelog-") + importCount.incrementAndGet();
    Path importDirectory = Files.createDirectories(directory.resolve(keyPrefix));
    Import legacy =
        new Import(
            streamType + "-" + keyPrefix,
            streamType + "/" + keyPrefix + ":",
            importDirectory.resolve("import.yaml"),
            isPostgres ? new PostgresSource() : new ChangeLogSource(importDirectory));
    Files.writeString(
        legacy.configurationFile(),
        """
        name: %s
        streamPrefix: "%s"
        source: %s
        tables: [{name: accounts, streamKey: id}]
        copy: {chunkRows: 50, maxRowsPerSecond: 200}
        feed: {spoolDirectory: spool}
        """
            .formatted(legacy.name(), legacy.streamPrefix(), legacy.source().getSettings()));
    return legacy;
  }

  private void awaitFirstRecord(Import legacy, CliProcess importer) {
    StoreClient store = new StoreClient(client.getClient());
    BooleanSupplier hasRecord = () -> await(store.loadHead(legacy.streamPrefix() + 0)).hasHead();
    if (!waitUntil(() -> !importer.isRunning() || hasRecord.getAsBoolean(), IMPORT_TIMEOUT)) {
      throw new IllegalStateException(
          "Import " + legacy.name() + " stored no record within " + IMPORT_TIMEOUT);
    } else if (!importer.isRunning()) {
      throw new IllegalStateException(
          "Import " + legacy.name() + " exited: " + awaitOutcome(importer));
    }
  }

  private CliProcess runCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of("import"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--address", client.getAddresses()));
    return new CliProcess(directory, Map.of(), command.toArray(String[]::new));
  }

  private static String awaitOutcome(CliProcess process) {
    CliProcess.Result result = process.awaitResult(IMPORT_TIMEOUT);
    if (result.exitCode() == 0) {
      return Probe.OK;
    }
    return result.errorOutput().contains(ErrorCode.IMPORT_GAP.name())
        ? ErrorCode.IMPORT_GAP.name()
        : "exit code "
            + result.exitCode()
            + ": "
            + result.errorOutput().lines().reduce("", (_, last) -> last);
  }
}
