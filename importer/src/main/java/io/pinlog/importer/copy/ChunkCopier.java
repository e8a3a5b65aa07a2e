package io.pinlog.importer.copy;

import io.pinlog.api.Backoff;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.LoadSliceRequest;
import io.pinlog.api.v1.OpenSliceRequest;
import io.pinlog.api.v1.SlicePhase;
import io.pinlog.client.Futures;
import io.pinlog.importer.config.ImportConfiguration;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.feed.RateLimiter;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.LegacyPayloads;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.state.BucketPlacement;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Copies the chunks that are not yet loaded. Several threads may call {@link #copyChunks}. */
public final class ChunkCopier {
  private static final int MAX_PART_BYTES = 1 << 20;
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  /**
   * Each connection may have this many slices in flight, or two batches per node if that is more.
   */
  private static final int MIN_WINDOW_SLICE_COUNT = 32;

  private static final Backoff SNAPSHOT_BACKOFF = new Backoff(2, 500);

  private final ImportEnvironment environment;
  private final ChangeSource source;
  private final ImportDefinition definition;
  private final BucketClient buckets;
  private final RateLimiter rateLimiter;
  private final Path spillDirectory;
  private final long maxBufferBytes;
  private final int chunkCount;
  private final int firstChunk;
  private final long startTimeNanos;
  private final AtomicInteger nextChunk;
  private final BitSet copiedChunks = new BitSet();
  private volatile long blockingFloor;

  /** Every chunk below {@code firstChunk} must be loaded. */
  public ChunkCopier(
      ChangeSource source,
      ImportDefinition definition,
      BucketClient buckets,
      int firstChunk,
      ImportConfiguration configuration) {
    this.spillDirectory = configuration.feed().spoolDirectory();
    this.maxBufferBytes =
        Math.min(
            MAX_BUFFER_BYTES,
            Runtime.getRuntime().maxMemory() / 4 / configuration.copy().connectionCount());
    this.environment = buckets.getEnvironment();
    this.source = source;
    this.definition = definition;
    this.buckets = buckets;
    this.rateLimiter = new RateLimiter(environment, configuration.copy().maxRowsPerSecond());
    this.chunkCount = definition.getNamespace().getChunkCount();
    this.firstChunk = firstChunk;
    this.startTimeNanos = environment.getNanoTime();
    this.nextChunk = new AtomicInteger(firstChunk);
    copiedChunks.set(0, firstChunk);
  }

  /** Returns when no chunk is left to start. */
  public void copyChunks() throws InterruptedException {
    if (isComplete()) {
      return;
    }
    try (ChunkReader reader = source.openChunkReader(definition)) {
      ClaimedChunk chunk = new ClaimedChunk();
      buckets.readPlacement().listBatches().forEach(chunk::openSlices);
      while (chunk.index < chunkCount) {
        try (ChunkBuffer buffer = new ChunkBuffer(spillDirectory, maxBufferBytes)) {
          chunk = copyChunk(reader, chunk, buffer);
        }
      }
    }
  }

  /** Returns the index of the first chunk that is not loaded. */
  public synchronized int getCopiedChunkCount() {
    return copiedChunks.nextClearBit(0);
  }

  public boolean isComplete() {
    return getCopiedChunkCount() == chunkCount;
  }

  public synchronized OptionalLong estimateRemainingMs() {
    int copiedCount = copiedChunks.cardinality();
    long elapsedMs = TimeUnit.NANOSECONDS.toMillis(environment.getNanoTime() - startTimeNanos);
    if (copiedCount == chunkCount) {
      return OptionalLong.of(0);
    }
    return copiedCount == firstChunk
        ? OptionalLong.empty()
        : OptionalLong.of(elapsedMs * (chunkCount - copiedCount) / (copiedCount - firstChunk));
  }

  public Optional<String> describeWait() {
    long floor = blockingFloor;
    return floor == 0
        ? Optional.empty()
        : Optional.of(
            "the end of a source transaction with an ID of at most "
                + floor
                + " (see pg_stat_activity and pg_prepared_xacts)");
  }

  /** Returns the thread's next chunk, whose slices open in the messages that load this one's. */
  private ClaimedChunk copyChunk(ChunkReader reader, ClaimedChunk claimed, ChunkBuffer buffer)
      throws InterruptedException {
    BitSet openBuckets = new BitSet();
    long floor = definition.getSource().getInitialFloor();
    for (ImportResponse response : BucketClient.awaitAll(claimed.openResponses.stream())) {
      floor = Math.max(floor, response.getSlice().getFloor());
      openBuckets.set(
          response.getBuckets(0).getBucket(),
          response.getSlice().getPhase() == SlicePhase.SLICE_OPEN);
    }
    BucketPlacement placement = buckets.readPlacement();
    SliceLoader loader =
        openBuckets.isEmpty()
            ? null
            : new SliceLoader(
                claimed.index,
                readAboveFloor(reader, claimed.index, floor, buffer),
                buffer,
                placement);
    ClaimedChunk next = new ClaimedChunk();
    for (List<Integer> batch : placement.listBatches()) {
      if (loader != null) {
        loader.loadSlices(batch.stream().filter(openBuckets::get).toList());
      }
      next.openSlices(batch);
    }
    if (loader != null) {
      loader.inFlightSlices.forEach(ChunkCopier::awaitPart);
    }
    synchronized (this) {
      copiedChunks.set(claimed.index);
    }
    return next;
  }

  private ChunkReader.Chunk readAboveFloor(
      ChunkReader reader, int chunkIndex, long floor, ChunkBuffer buffer)
      throws InterruptedException {
    for (long delayMs = SNAPSHOT_BACKOFF.initialMs();
        ;
        delayMs = SNAPSHOT_BACKOFF.computeNextDelayMs(delayMs)) {
      Optional<ChunkReader.Chunk> chunk =
          reader.readChunk(
              chunkIndex,
              floor,
              (key, row) ->
                  buffer.addRow(Imports.computeBucket(definition.getNamespace(), key), key, row));
      if (delayMs == SNAPSHOT_BACKOFF.maxMs()) {
        blockingFloor = chunk.isPresent() ? 0 : floor;
      }
      if (chunk.isPresent()) {
        return chunk.get();
      }
      environment.sleepFor(Duration.ofMillis(delayMs));
    }
  }

  private static void awaitPart(CompletableFuture<ImportResponse> response) {
    try {
      Futures.await(response);
    } catch (PinlogException e) {
      // A delayed part of an earlier read replaced a staged one. Reading the chunk again repairs
      // it.
      throw e.getCode() == ErrorCode.CONFLICT
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
  }

  /**
   * The next chunk that no thread has started. Its index is at least the chunk count at the end.
   */
  private final class ClaimedChunk {
    final int index = nextChunk.getAndIncrement();
    final List<CompletableFuture<ImportResponse>> openResponses = new ArrayList<>();

    void openSlices(List<Integer> batch) {
      if (index < chunkCount) {
        ImportCommand.Builder open =
            ImportCommand.newBuilder().setOpenSlice(OpenSliceRequest.newBuilder().setChunk(index));
        batch.forEach(bucket -> openResponses.add(buckets.sendCommand(bucket, open)));
      }
    }
  }

  /** Sends one read of a chunk, and releases its rows as they are sent. */
  private final class SliceLoader {
    final Deque<CompletableFuture<ImportResponse>> inFlightSlices = new ArrayDeque<>();
    private final ImportNamespace namespace = definition.getNamespace();
    private final ChunkBuffer buffer;
    private final LoadSliceRequest emptyPart;
    private final int windowSliceCount;

    SliceLoader(
        int chunkIndex, ChunkReader.Chunk chunk, ChunkBuffer buffer, BucketPlacement placement) {
      this.buffer = buffer;
      this.emptyPart =
          LoadSliceRequest.newBuilder()
              .setChunk(chunkIndex)
              .setSnapshot(chunk.snapshot())
              .setTimeMs(chunk.timeMs())
              .setReadId(environment.drawRandomId())
              .setIncremental(true)
              .build();
      this.windowSliceCount =
          Math.max(
              MIN_WINDOW_SLICE_COUNT,
              2
                  * placement.getNodeCount()
                  * BucketPlacement.computeScaleFactor(namespace.getBucketCount()));
    }

    /** Stages and waits first, so that nothing separates the last parts of {@code batch}. */
    void loadSlices(List<Integer> batch) throws InterruptedException {
      List<LoadSliceRequest> lastParts = new ArrayList<>();
      long rowCount = 0;
      for (int bucket : batch) {
        List<Baseline> baselines = encodeSlice(bucket);
        rowCount += baselines.stream().mapToLong(Baseline::getRowCount).sum();
        lastParts.add(stageParts(bucket, baselines));
      }
      while (inFlightSlices.size() + batch.size() > windowSliceCount) {
        awaitPart(inFlightSlices.removeFirst());
      }
      rateLimiter.acquireUnits(rowCount);
      for (int index = 0; index < batch.size(); index++) {
        inFlightSlices.addLast(sendPart(batch.get(index), lastParts.get(index)));
      }
    }

    private List<Baseline> encodeSlice(int bucket) {
      List<Baseline> baselines = new ArrayList<>();
      buffer
          .removeRows(bucket)
          .forEach(
              (key, rows) ->
                  baselines.addAll(
                      LegacyPayloads.encodeBaselines(namespace.getStreamPrefix(), key, rows)));
      return baselines;
    }

    /** Returns the last part, which is not sent. */
    private LoadSliceRequest stageParts(int bucket, List<Baseline> baselines) {
      LoadSliceRequest.Builder part = emptyPart.toBuilder();
      long partBytes = 0;
      for (Baseline baseline : baselines) {
        if (partBytes >= MAX_PART_BYTES) {
          awaitPart(sendPart(bucket, part.build()));
          part.clearBaselines().setPartIndex(part.getPartIndex() + 1);
          partBytes = 0;
        }
        part.addBaselines(baseline);
        partBytes += baseline.getSerializedSize();
      }
      return part.setLastPart(true).build();
    }

    /** Also completes a publication that {@code part} starts, or that an earlier read started. */
    private CompletableFuture<ImportResponse> sendPart(int bucket, LoadSliceRequest part) {
      return buckets
          .sendCommand(bucket, ImportCommand.newBuilder().setLoadSlice(part))
          .thenCompose(
              response ->
                  response.hasSlice()
                      ? sendPart(bucket, emptyPart)
                      : CompletableFuture.completedFuture(response));
    }
  }
}
