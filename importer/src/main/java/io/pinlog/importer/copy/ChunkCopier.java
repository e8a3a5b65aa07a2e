package io.pinlog.importer.copy;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportResponse;
import io.pinlog.api.v1.LoadSliceRequest;
import io.pinlog.api.v1.OpenSliceRequest;
import io.pinlog.api.v1.SlicePhase;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.feed.RateLimiter;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.LegacyPayloads;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Copies the chunks that are not yet loaded. Several threads may call {@link #copyChunks}. */
public final class ChunkCopier {
  private static final int MAX_PART_BYTES = 1 << 20;
  private static final int MAX_IN_FLIGHT_SLICE_COUNT = 32;

  /** A chunk's slices are opened in this many steps, so that workflow steps pass in between. */
  private static final int OPEN_WINDOW_COUNT = 4;

  private static final long MAX_SNAPSHOT_RETRY_DELAY_MS = 500;

  private final ImportEnvironment environment;
  private final ChangeSource source;
  private final ImportDefinition definition;
  private final BucketClient buckets;
  private final RateLimiter rateLimiter;
  private final List<List<Integer>> bucketWindows;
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
      int maxRowsPerSecond) {
    this.environment = buckets.getEnvironment();
    this.source = source;
    this.definition = definition;
    this.buckets = buckets;
    this.rateLimiter = new RateLimiter(environment, maxRowsPerSecond);
    this.chunkCount = definition.getNamespace().getChunkCount();
    int bucketCount = definition.getNamespace().getBucketCount();
    // Reversing the bits alternates between partitions, whose buckets are adjacent.
    this.bucketWindows =
        IntStream.range(0, bucketCount)
            .boxed()
            .sorted(Comparator.comparingInt(Integer::reverse))
            .gather(
                Gatherers.windowFixed(
                    Math.max(MAX_IN_FLIGHT_SLICE_COUNT, bucketCount / OPEN_WINDOW_COUNT)))
            .toList();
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
      for (int chunk = nextChunk.getAndIncrement();
          chunk < chunkCount;
          chunk = nextChunk.getAndIncrement()) {
        copyChunk(reader, chunk);
        synchronized (this) {
          copiedChunks.set(chunk);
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

  private void copyChunk(ChunkReader reader, int chunkIndex) throws InterruptedException {
    List<Integer> openBuckets = new ArrayList<>();
    long floor = definition.getSource().getInitialFloor();
    ImportCommand.Builder open =
        ImportCommand.newBuilder().setOpenSlice(OpenSliceRequest.newBuilder().setChunk(chunkIndex));
    for (List<Integer> window : bucketWindows) {
      for (ImportResponse response :
          BucketClient.awaitAll(window.stream().map(bucket -> buckets.sendCommand(bucket, open)))) {
        floor = Math.max(floor, response.getSlice().getFloor());
        if (response.getSlice().getPhase() == SlicePhase.SLICE_OPEN) {
          openBuckets.add(response.getBuckets(0).getBucket());
        }
      }
    }
    if (openBuckets.isEmpty()) {
      return;
    }
    ChunkReader.Chunk chunk = readAboveFloor(reader, chunkIndex, floor);
    Map<Integer, List<String>> keysByBucket =
        chunk.rowsByKey().keySet().stream()
            .collect(
                Collectors.groupingBy(
                    key -> Imports.computeBucket(definition.getNamespace(), key)));
    LoadSliceRequest emptyPart =
        LoadSliceRequest.newBuilder()
            .setChunk(chunkIndex)
            .setSnapshot(chunk.snapshot())
            .setTimeMs(chunk.timeMs())
            .setReadId(environment.drawRandomId())
            .build();
    Deque<CompletableFuture<ImportResponse>> inFlightSlices = new ArrayDeque<>();
    for (int bucket : openBuckets) {
      if (inFlightSlices.size() == MAX_IN_FLIGHT_SLICE_COUNT) {
        awaitPart(inFlightSlices.removeFirst());
      }
      List<Baseline> baselines = new ArrayList<>();
      for (String key : keysByBucket.getOrDefault(bucket, List.of())) {
        baselines.addAll(
            LegacyPayloads.encodeBaselines(
                definition.getNamespace().getStreamPrefix(),
                key,
                requireNonNull(chunk.rowsByKey().remove(key))));
      }
      inFlightSlices.addLast(loadSlice(bucket, emptyPart, baselines));
    }
    inFlightSlices.forEach(ChunkCopier::awaitPart);
  }

  private ChunkReader.Chunk readAboveFloor(ChunkReader reader, int chunkIndex, long floor)
      throws InterruptedException {
    for (long delayMs = 2; ; delayMs = Math.min(2 * delayMs, MAX_SNAPSHOT_RETRY_DELAY_MS)) {
      Optional<ChunkReader.Chunk> chunk = reader.readChunk(chunkIndex, floor);
      if (delayMs == MAX_SNAPSHOT_RETRY_DELAY_MS) {
        blockingFloor = chunk.isPresent() ? 0 : floor;
      }
      if (chunk.isPresent()) {
        return chunk.get();
      }
      environment.sleepFor(Duration.ofMillis(delayMs));
    }
  }

  private CompletableFuture<ImportResponse> loadSlice(
      int bucket, LoadSliceRequest emptyPart, List<Baseline> baselines)
      throws InterruptedException {
    rateLimiter.acquireUnits(baselines.stream().mapToLong(Baseline::getRowCount).sum());
    LoadSliceRequest.Builder part = emptyPart.toBuilder();
    long partBytes = 0;
    for (Baseline baseline : baselines) {
      if (partBytes >= MAX_PART_BYTES) {
        awaitPart(buckets.sendCommand(bucket, ImportCommand.newBuilder().setLoadSlice(part)));
        part.clearBaselines().setPartIndex(part.getPartIndex() + 1);
        partBytes = 0;
      }
      part.addBaselines(baseline);
      partBytes += baseline.getSerializedSize();
    }
    return buckets.sendCommand(
        bucket, ImportCommand.newBuilder().setLoadSlice(part.setLastPart(true)));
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
}
