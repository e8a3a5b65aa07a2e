package io.pinlog.importer.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportPhase;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.SystemImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.RestartPositions;
import io.pinlog.importer.source.RowSet;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.ImportRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Compares every imported stream with the source, and each change's before-image with the row that
 * the earlier events produce. The latter finds a lost change that a later one has overwritten.
 */
public final class ImportVerifier {
  private static final int MAX_REPORTED_MISMATCH_COUNT = 100;
  private static final int CONCURRENT_STREAM_COUNT = 128;
  private static final Duration IMPORTER_TIMEOUT = Duration.ofSeconds(30);

  private final StoreClient store;
  private final ImportRegistry registry;
  private final ImportDefinition definition;
  private final ImportNamespace namespace;
  private final ImportMapping mapping;
  private final BucketClient buckets;
  private final List<BucketState> initialStates;
  private final Consumer<String> progressListener;
  private final LongAdder streamCount = new LongAdder();
  private final LongAdder recordCount = new LongAdder();
  private final List<String> mismatches = new ArrayList<>();
  private long mismatchCount;

  private ImportVerifier(
      ImportEnvironment environment,
      RequestExecutor executor,
      String importName,
      Consumer<String> progressListener) {
    this.store = new StoreClient(executor);
    this.registry = new ImportRegistry(executor);
    this.definition = registry.getDefinition(importName);
    this.namespace = definition.getNamespace();
    this.mapping = ConfigurationParser.parseMapping(namespace.getConfiguration());
    this.buckets = new BucketClient(environment, executor, namespace);
    this.initialStates = buckets.listBuckets();
    this.progressListener = progressListener;
  }

  /** Blocks. The copy must be complete, and an import in progress needs a running importer. */
  public static VerificationReport verifyImport(
      RequestExecutor executor, String importName, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    return verifyImport(executor, importName, progressListener, IMPORTER_TIMEOUT);
  }

  /**
   * Throws {@code UNAVAILABLE} after waiting {@code importerTimeout} for an absent or blocked
   * importer.
   */
  public static VerificationReport verifyImport(
      RequestExecutor executor,
      String importName,
      Consumer<String> progressListener,
      Duration importerTimeout)
      throws IOException, InterruptedException {
    return new ImportVerifier(
            SystemImportEnvironment.INSTANCE, executor, importName, progressListener)
        .verifyStreams(Slots.ALL, importerTimeout);
  }

  static VerificationReport verifyBucket(BucketClient buckets, int bucket)
      throws IOException, InterruptedException {
    ImportNamespace namespace = buckets.getNamespace();
    return new ImportVerifier(
            buckets.getEnvironment(), buckets.getExecutor(), namespace.getImportName(), _ -> {})
        .verifyStreams(Imports.computeSlots(namespace.getBucketCount(), bucket), IMPORTER_TIMEOUT);
  }

  private VerificationReport verifyStreams(SlotRange slots, Duration importerTimeout)
      throws IOException, InterruptedException {
    if (initialStates.stream()
            .filter(
                bucket ->
                    bucket.getGeneration() == namespace.getGeneration() && !bucket.getRetracting())
            .filter(bucket -> bucket.getLoadedSliceCount() == namespace.getChunkCount())
            .count()
        < namespace.getBucketCount()) {
      throw new PinlogException(
          ErrorCode.CONFLICT, "Import " + namespace.getImportName() + " has not finished its copy");
    }
    try (ChangeSource source = buckets.getEnvironment().createSource(namespace);
        FingerprintFiles files = new FingerprintFiles(namespace.getStreamPrefix(), slots)) {
      ImportProgress progress = registry.getProgress(namespace.getImportName());
      boolean isCompleted = progress.getPhase() == ImportPhase.IMPORT_PHASE_COMPLETED;
      ImportDefinition resolved =
          isCompleted
              ? definition.toBuilder()
                  .setSource(source.resolveTables(definition.getSource()))
                  .build()
              : definition;
      source.requireIntactSource(resolved, progress);
      SourceComparison comparison =
          source instanceof ChangeLogSource log
              ? new LogComparison(log, definition)
              : new RowComparison(source, resolved, isCompleted);
      progressListener.accept("Reading the source");
      awaitCheckpoint(source, comparison.collectFingerprints(files), importerTimeout);
      for (int range = 0; range < FingerprintFiles.RANGE_COUNT; range++) {
        progressListener.accept(
            "Comparing streams: " + 100 * range / FingerprintFiles.RANGE_COUNT + "%");
        SlotRange rangeSlots = Imports.computeSlots(FingerprintFiles.RANGE_COUNT, range);
        if (Slots.overlapsRange(rangeSlots, slots)) {
          // Both sizes are powers of two, so one range contains the other.
          verifyRange(
              comparison,
              Slots.countSlots(slots) < Slots.countSlots(rangeSlots) ? slots : rangeSlots,
              files.readRange(range));
        }
      }
    }
    buckets.listBuckets().forEach(this::reportQuarantinedChanges);
    return new VerificationReport(
        streamCount.sum(), recordCount.sum(), mismatchCount, List.copyOf(mismatches));
  }

  private void awaitCheckpoint(ChangeSource source, long offset, Duration timeout)
      throws InterruptedException {
    long advanceTimeMs = 0;
    long checkpoint = -1;
    while (true) {
      ImportProgress progress = registry.getProgress(namespace.getImportName());
      if (progress.getCheckpoint() >= offset || Imports.hasEnded(progress)) {
        return;
      }
      if (progress.hasFailure()) {
        throw new PinlogException(progress.getFailure());
      }
      long nowMs = buckets.getEnvironment().getTimeMs();
      if (progress.getCheckpoint() != checkpoint) {
        checkpoint = progress.getCheckpoint();
        advanceTimeMs = nowMs;
      }
      long activeTimeMs =
          Math.max(advanceTimeMs, Math.max(progress.getReportTimeMs(), progress.getAliveTimeMs()));
      if (nowMs - activeTimeMs > timeout.toMillis()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Import %s must apply the source's latest changes first, but no importer has run for %d s; run pinlog import start"
                .formatted(namespace.getImportName(), timeout.toSeconds()));
      }
      if (source instanceof ChangeLogSource
          && progress.getSpooledChangeCount() == 0
          && activeTimeMs - advanceTimeMs > timeout.toMillis()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Import %s has not read past offset %s of the change log for %d s. If redelivered changes follow a fence marker there, append a new marker"
                .formatted(
                    namespace.getImportName(),
                    source.formatOffset(checkpoint),
                    timeout.toSeconds()));
      }
      progressListener.accept(
          "Waiting for the importer to advance the watermark from %s to %s"
              .formatted(
                  source.formatOffset(progress.getCheckpoint()), source.formatOffset(offset)));
      buckets.getEnvironment().sleepFor(Duration.ofMillis(200));
    }
  }

  private void verifyRange(
      SourceComparison comparison, SlotRange slots, Map<String, List<Long>> fingerprintsByKey) {
    String prefix = namespace.getStreamPrefix();
    Set<String> storedKeys =
        store
            .scanStreams(
                ListStreamsRequest.newBuilder().setSlots(slots).setStreamIdPrefix(prefix).build())
            .map(head -> head.getStreamId().substring(prefix.length()))
            .collect(Collectors.toSet());
    fingerprintsByKey.keySet().stream()
        .filter(key -> !storedKeys.contains(key) && !isDeleted(key))
        .forEach(key -> reportMismatch(key, "it is in the source but does not exist"));
    storedKeys.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_STREAM_COUNT,
                key ->
                    verifyStream(key, comparison, fingerprintsByKey.getOrDefault(key, List.of()))))
        .filter(importedCount -> importedCount > 0)
        .forEach(
            importedCount -> {
              streamCount.increment();
              recordCount.add(importedCount);
            });
  }

  /** A workflow can be deleted, or expire, once its bucket is completed. */
  private boolean isDeleted(String key) {
    if (initialStates.get(Imports.computeBucket(namespace, key)).getPhase()
        != BucketPhase.BUCKET_COMPLETED) {
      return false;
    }
    try {
      Futures.await(store.readStream(namespace.getStreamPrefix() + key, 0));
      return false;
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED && e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return e.getCode() == ErrorCode.STREAM_DELETED;
    }
  }

  /** Returns the number of imported records. */
  private long verifyStream(String key, SourceComparison comparison, List<Long> fingerprints) {
    long retractionLogIndex =
        initialStates.get(Imports.computeBucket(namespace, key)).getRetractionLogIndex();
    Iterator<StreamRecord> records =
        store
            .scanRecords(namespace.getStreamPrefix() + key, 0)
            .takeWhile(record -> record.getKind() == RecordKind.IMPORTED)
            .iterator();
    if (!records.hasNext() && fingerprints.isEmpty()) {
      return 0; // A workflow created the stream after the cutover.
    }
    SourceComparison.StreamComparison streamComparison = comparison.startStream(key, fingerprints);
    RowSet rows = new RowSet();
    RowSet earlierRows = new RowSet(mapping);
    long restartPosition = RestartPositions.getPosition(definition, key);
    long importedCount = 0;
    for (; records.hasNext(); importedCount++) {
      StreamRecord record = records.next();
      JsonNode event = RowSet.parseJson(record.getPayload().getData());
      if (record.getLogIndex() <= retractionLogIndex || record.getPosition() < restartPosition) {
        // An earlier generation may have a gap, but must leave no row behind.
        earlierRows.applyEvent(record.getPayload().getType(), event);
        continue;
      }
      streamComparison.addRecord(record, event);
      if (!rows.applyEvent(record.getPayload().getType(), comparison.omitExcludedColumns(event))) {
        reportMismatch(
            key,
            "the before-image at position %d (table %s, source position %s) is not a row that the earlier events produce"
                .formatted(
                    record.getPosition(),
                    event.path("table").asText(),
                    event.path("position").asText()));
      }
    }
    if (earlierRows.getRowCount() > 0) {
      reportMismatch(
          key,
          earlierRows.getRowCount() + " rows from before the resynchronization are not retracted");
    }
    streamComparison.describeMismatch().ifPresent(detail -> reportMismatch(key, detail));
    return importedCount;
  }

  private void reportQuarantinedChanges(BucketState bucket) {
    for (long index = 0; index < bucket.getQuarantinedChangeCount(); index++) {
      FeedRecord change = Futures.await(buckets.readQuarantinedChange(bucket.getBucket(), index));
      reportMismatch(
          change.getKey(),
          "a change bypassed the fence and is quarantined: " + change.getData().toStringUtf8());
    }
  }

  private synchronized void reportMismatch(String key, String detail) {
    if (mismatchCount++ < MAX_REPORTED_MISMATCH_COUNT) {
      mismatches.add("Stream " + namespace.getStreamPrefix() + key + ": " + detail);
    }
  }
}
