package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;
import static io.pinlog.local.cluster.Polling.sleepFor;
import static io.pinlog.local.cluster.Polling.waitUntil;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.ImportQuery;
import io.pinlog.api.v1.MetadataEntry;
import io.pinlog.api.v1.Request;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Probe;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.MetadataClient;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.cluster.Processes;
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
import java.util.random.RandomGenerator;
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

  /**
   * Kills or pauses one importer during the copy, and another during the feed or the cutover.
   * PostgreSQL crashes before each. Paused importers resume while the third one runs.
   */
  void runCutover(SplittableRandom random) throws IOException {
    try (Import legacy = createImport(usesPostgres && cycleCount++ % 2 == 0)) {
      LegacyApplication application =
          new LegacyApplication(client, record, legacy.source(), legacy.streamPrefix());
      ClientScheduler writers = new ClientScheduler(record, random.nextLong());
      writers.repeatAction(legacy.name(), Duration.ofMillis(20), 100, application::writeEntity);
      writers.repeatAction(
          legacy.name() + " fence",
          Duration.ofMillis(20),
          1,
          _ -> legacy.source().answerFenceRequest(() -> readCutoverId(legacy)));
      // Nothing can reopen the fence behind a change log, so its cutover is not interrupted.
      boolean interruptsCutover = random.nextBoolean() && legacy.source() instanceof PostgresSource;
      String outcome;
      try (CliProcess first = startImporter(legacy, false, random)) {
        awaitProgress(first, () -> hasRecord(legacy, 0));
        application.restartSource();
        interruptImporter(first, random);
        try (CliProcess second = startImporter(legacy, interruptsCutover, random)) {
          if (interruptsCutover) {
            awaitProgress(second, application::hasMetFence);
            application.restartSource();
          } else {
            awaitProgress(second, () -> hasRecord(legacy, LegacySource.ROW_COUNT - 1));
            application.restartSource();
            sleepFor(Duration.ofMillis(random.nextInt(3_000)));
          }
          interruptImporter(second, random);
          outcome = finishImport(legacy, List.of(first, second), random);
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

  void runGaps(SplittableRandom random) throws IOException {
    runGap(false, random);
    if (usesPostgres) {
      runGap(true, random);
    }
  }

  private void runGap(boolean isPostgres, RandomGenerator random) throws IOException {
    try (Import legacy = createImport(isPostgres)) {
      try (CliProcess importer = startImporter(legacy, false, random)) {
        awaitProgress(importer, () -> hasRecord(legacy, 0));
      }
      legacy.source().createGap();
      record.addProbe(
          Check.GAP_STOPS_THE_IMPORT,
          legacy.name(),
          ErrorCode.IMPORT_GAP,
          runUntilAnswered("start", legacy.configurationFile().toString(), "--cutover"));
      record.addProbe(
          Check.GAP_STOPS_THE_IMPORT,
          "abandon " + legacy.name(),
          Probe.OK,
          runUntilAnswered("abort", legacy.name(), "--abandon"));
    }
  }

  /** A command that starts while every node is down exits with the retryable UNAVAILABLE. */
  private String runUntilAnswered(String... arguments) {
    return RecordingClient.retryUntil(
        () -> {
          try (CliProcess command = runCommand(arguments)) {
            return awaitOutcome(command);
          }
        },
        outcome -> !isUnavailable(outcome));
  }

  private static boolean isUnavailable(String outcome) {
    return outcome.contains(ErrorCode.UNAVAILABLE.name());
  }

  private String finishImport(Import legacy, List<CliProcess> predecessors, RandomGenerator random)
      throws IOException {
    try (CliProcess importer = startImporter(legacy, true, random)) {
      sleepFor(Duration.ofMillis(random.nextInt(1_000)));
      predecessors.forEach(predecessor -> Processes.sendSignal(predecessor.getHandle(), "CONT"));
      return awaitOutcome(importer);
    }
  }

  private static void interruptImporter(CliProcess importer, RandomGenerator random) {
    Processes.sendSignal(importer.getHandle(), random.nextBoolean() ? "KILL" : "STOP");
  }

  private Import createImport(boolean isPostgres) throws IOException {
    String keyPrefix = (isPostgres ? "postgres-" : "changelog-") + importCount.incrementAndGet();
    Path importDirectory = Files.createDirectories(directory.resolve(keyPrefix));
    return new Import(
        streamType + "-" + keyPrefix,
        streamType + "/" + keyPrefix + ":",
        importDirectory.resolve("import.yaml"),
        isPostgres ? new PostgresSource() : new ChangeLogSource(importDirectory));
  }

  /** Starts an importer with new rate limits, and returns once it has taken the import over. */
  private CliProcess startImporter(Import legacy, boolean cutsOver, RandomGenerator random)
      throws IOException {
    String file =
        Files.writeString(
                legacy.configurationFile(),
                """
                name: %s
                streamPrefix: "%s"
                source: %s
                tables: [{name: accounts, streamKey: id}]
                copy: {chunkRows: 20, connections: %s, maxRowsPerSecond: 200}
                cutover: {allowUnverified: true}
                feed: {spoolDirectory: spool-%s, maxChangesPerSecond: %s}
                """
                    .formatted(
                        legacy.name(),
                        legacy.streamPrefix(),
                        legacy.source().getSettings(),
                        random.nextInt(1, 4),
                        client.createRequestId(),
                        random.nextInt(3) * 300))
            .toString();
    long previousEpoch = getImporterEpoch(legacy);
    BooleanSupplier hasTakenOver = () -> getImporterEpoch(legacy) > previousEpoch;
    // Once it has taken over, an importer must survive an unavailable cluster by itself.
    return RecordingClient.retryUntil(
        () -> {
          CliProcess importer =
              cutsOver ? runCommand("start", file, "--cutover") : runCommand("start", file);
          waitUntil(() -> !importer.isRunning() || hasTakenOver.getAsBoolean(), IMPORT_TIMEOUT);
          return importer;
        },
        importer -> hasTakenOver.getAsBoolean() || !isUnavailable(awaitOutcome(importer)));
  }

  private long getImporterEpoch(Import legacy) {
    ImportQuery.Builder query =
        ImportQuery.newBuilder()
            .setImportName(legacy.name())
            .setListBuckets(Empty.getDefaultInstance());
    try {
      return await(
              client
                  .getClient()
                  .execute(Request.newBuilder().setSlot(0).setImportQuery(query).build()))
          .getImportResponse()
          .getBucketsList()
          .stream()
          .mapToLong(BucketState::getImporterEpoch)
          .max()
          .orElse(0);
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return 0;
      }
      throw e;
    }
  }

  /** Returns the cutoverId of {@code pinlog import status}, without the start of a JVM. */
  private String readCutoverId(Import legacy) {
    MetadataEntry entry =
        await(
                new MetadataClient(client.getClient().withTimeout(IMPORT_TIMEOUT))
                    .getEntry(Protocol.IMPORT_PROGRESS_KEY_PREFIX + legacy.name()))
            .orElseThrow();
    try {
      return ImportProgress.parseFrom(entry.getValue()).getCutoverId();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean hasRecord(Import legacy, int rowId) {
    return await(new StoreClient(client.getClient()).loadHead(legacy.streamPrefix() + rowId))
        .hasHead();
  }

  private static void awaitProgress(CliProcess importer, BooleanSupplier condition) {
    waitUntil(() -> !importer.isRunning() || condition.getAsBoolean(), IMPORT_TIMEOUT);
    if (!condition.getAsBoolean()) {
      // Throws unless the importer has exited because the import is complete.
      importer.awaitResult(Duration.ZERO).requireSuccess();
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
