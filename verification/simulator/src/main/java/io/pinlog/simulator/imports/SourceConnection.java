package io.pinlog.simulator.imports;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.client.Futures;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTransaction;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.source.SourceSetup;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One process's connection to the {@link SourceModel}. A restart of the source breaks it. */
final class SourceConnection implements ChangeSource, ChunkReader, Fence.Automatic {
  static final String SLOT_DROPPED = "The slot was dropped";

  private static final String TABLE = "claims";
  private static final int MAX_LOCK_ATTEMPT_COUNT = 20;

  private final ImportSimulation simulation;
  private final ImportProcess process;
  private final SourceModel source;
  private final int restartCount;
  private final int slotId;

  SourceConnection(ImportSimulation simulation, ImportProcess process) {
    this.simulation = simulation;
    this.process = process;
    this.source = simulation.source;
    this.restartCount = source.restartCount;
    this.slotId = source.slotId;
  }

  @Override
  public CheckReport checkPreconditions(SourceSetup setup) {
    return new CheckReport(List.of(), List.of(), "");
  }

  @Override
  public SourceDescription prepareImport(SourceSetup setup) {
    return executeAsOwner(
        setup.getOwner(),
        () -> {
          if (source.createdSlotId != source.slotId) {
            source.createdSlotId = source.slotId;
            source.confirmedOffset = source.log.size();
          }
          return SourceDescription.newBuilder()
              .setIdentity(Integer.toString(source.slotId))
              .setStartOffset(source.confirmedOffset)
              .setInitialFloor(source.nextTransactionId++)
              .setChunkCount(SourceModel.CHUNK_COUNT)
              .build();
        });
  }

  @Override
  public void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException {
    if (executeStatement(() -> slotId == source.slotId && source.confirmedOffset > checkpoint)) {
      throw new PinlogException(
          ErrorCode.IMPORT_GAP, "The slot is confirmed above the checkpoint " + checkpoint);
    }
    int offset = (int) checkpoint;
    while (true) {
      int endOffset = executeStatement(source.log::size);
      requireIntactSource(definition, ImportProgress.getDefaultInstance());

      for (; offset < endOffset; offset++) {
        SourceModel.LogEntry entry = source.log.get(offset);
        FeedTransaction transaction =
            new FeedTransaction(
                definition.getNamespace(),
                listener,
                offset,
                formatOffset(offset),
                entry.transactionId(),
                process.getTimeMs());
        for (Map.Entry<Integer, Integer> change : entry.revisionsByClaim().entrySet()) {
          int claim = change.getKey();
          transaction.emitChange(
              new RowChange(
                  TABLE,
                  RowChange.Operation.UPDATE,
                  SourceModel.createImage(claim, change.getValue() - 1),
                  SourceModel.createImage(claim, change.getValue())),
              FeedRecord.newBuilder().setChunk(findChunk(Integer.toString(claim))));
        }
        for (BucketState marker : entry.markers()) {
          transaction.emitFenceMarker(marker.getBucket(), marker.getAttempt());
        }
        if (entry.heartbeatTimeMs() > 0) {
          listener.onHeartbeat(entry.heartbeatTimeMs());
        }
        listener.onCommit(offset + 1L);
      }
    }
  }

  @Override
  public void acknowledgeCheckpoint(long checkpoint) {
    executeStatement(
        () ->
            source.confirmedOffset =
                slotId == source.slotId
                    ? Math.max(source.confirmedOffset, checkpoint)
                    : source.confirmedOffset);
  }

  @Override
  public int computeCheckpointChecksum(long checkpoint) {
    return 0;
  }

  @Override
  public void requireIntactSource(ImportDefinition definition, ImportProgress progress) {
    if (!definition.getSource().getIdentity().equals(Integer.toString(source.slotId))) {
      throw new PinlogException(ErrorCode.IMPORT_GAP, SLOT_DROPPED);
    }
  }

  @Override
  public long emitHeartbeat() {
    long timeMs = process.getTimeMs();
    return executeCommit(() -> source.appendMessage(List.of(), timeMs));
  }

  @Override
  public String readIncarnation() {
    return executeStatement(() -> Integer.toString(restartCount));
  }

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  @Override
  public String formatOffset(long offset) {
    return Long.toString(offset);
  }

  @Override
  public ChunkReader openChunkReader(ImportDefinition definition) {
    return this;
  }

  @Override
  public Optional<ChunkReader.Chunk> readUnflushedChunk(
      int chunk, long floor, BiConsumer<String, ChunkReader.Row> rowConsumer) {
    Map<String, ChunkReader.Row> rowsByKey = new TreeMap<>();
    Optional<ChunkReader.Chunk> result =
        executeStatement(
            () -> {
              for (int claim = chunk;
                  claim < SourceModel.CLAIM_COUNT;
                  claim += SourceModel.CHUNK_COUNT) {
                RowChange.Image image =
                    SourceModel.createImage(claim, source.visibleRevisions[claim]);
                rowsByKey.put(image.key(), new ChunkReader.Row(TABLE, image.json()));
              }
              return Optional.of(new ChunkReader.Chunk(source.takeSnapshot(), process.getTimeMs()))
                  .filter(read -> read.snapshot().getXmin() > floor);
            });
    result.ifPresent(_ -> rowsByKey.forEach(rowConsumer));
    return result;
  }

  @Override
  public void flushSourceLog() {
    executeCommit(() -> source.appendMessage(List.of(), 0));
  }

  @Override
  public int findChunk(String key) {
    return Integer.parseInt(key) % SourceModel.CHUNK_COUNT;
  }

  @Override
  public Fence getFence() {
    return this;
  }

  @Override
  public boolean closeBuckets(SourceOwner owner, List<BucketState> buckets) {
    simulation.scheduleTargetedFault();
    return IntStream.range(0, MAX_LOCK_ATTEMPT_COUNT)
        .anyMatch(_ -> executeCommit(() -> source.closeFences(buckets)));
  }

  @Override
  public void reopenBuckets(SourceOwner owner, List<BucketState> buckets) {
    executeCommit(
        () -> {
          source.reopenFences(buckets);
          return true;
        });
  }

  @Override
  public Optional<String> awaitStandbys(Duration timeout) {
    long deadlineMs = simulation.scheduler.getTimeMillis() + timeout.toMillis();
    long offset = executeStatement(source.log::size);
    while (executeStatement(() -> source.standbyOffset) < offset) {
      if (simulation.scheduler.getTimeMillis() > deadlineMs) {
        simulation.coverage.incrementCount(ImportPath.STANDBY_TIMED_OUT);
        return Optional.of("the standby");
      }
    }
    return Optional.empty();
  }

  @Override
  public void removeFeed(SourceOwner owner) {
    process.pauseIfRequested();
    executeAsOwner(
        owner,
        () -> {
          ImportInvariant.GENERATION_FENCES_SOURCE.checkCondition(
              owner.generation() >= source.resumedGeneration,
              "generation %d has removed the feed of generation %d"
                  .formatted(owner.generation(), source.resumedGeneration));
          return ++source.slotId;
        });
  }

  @Override
  public void recordGeneration(SourceOwner owner) {
    executeAsOwner(owner, () -> source.recordedGeneration = owner.generation());
  }

  @Override
  public void resumeImport(
      ImportDefinition definition, ImportProgress progress, List<BucketState> buckets) {
    source.resumedGeneration =
        Math.max(source.resumedGeneration, definition.getNamespace().getGeneration());
  }

  @Override
  public void removeFence(SourceOwner owner) {
    throw new UnsupportedOperationException("No simulated operator abandons the import");
  }

  @Override
  public void close() {}

  private <T> T executeAsOwner(SourceOwner owner, Supplier<T> statement) {
    return executeCommit(
            () ->
                owner.generation() < source.recordedGeneration
                    ? Optional.<T>empty()
                    : Optional.of(statement.get()))
        .orElseThrow(
            () -> {
              simulation.coverage.incrementCount(ImportPath.STALE_GENERATION_REFUSED);
              return new PinlogException(ErrorCode.CONFLICT, "The source has a later generation");
            });
  }

  /** While the log is stalled, a commit waits for the crash that closes its connection. */
  private <T> T executeCommit(Supplier<T> statement) {
    Optional<T> result = Optional.empty();
    while (result.isEmpty()) {
      result =
          executeStatement(
              () -> source.logStalled ? Optional.empty() : Optional.of(statement.get()));
    }
    return result.get();
  }

  /** A statement that was sent runs even if its process is killed or paused meanwhile. */
  private <T> T executeStatement(Supplier<T> statement) {
    CompletableFuture<T> result = new CompletableFuture<>();
    boolean sent = !process.isKilled();
    simulation.scheduler.scheduleTask(
        10 + simulation.drawMessageDelayMs(),
        () -> {
          if (sent && restartCount == source.restartCount) {
            result.complete(statement.get());
          } else {
            result.completeExceptionally(
                new PinlogException(
                    ErrorCode.UNAVAILABLE, "The connection to the source is closed"));
          }
        });
    return Futures.await(result);
  }
}
