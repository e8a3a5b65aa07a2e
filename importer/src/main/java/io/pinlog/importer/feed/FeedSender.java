package io.pinlog.importer.feed;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AppendFeedRequest;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the spool to the buckets, with one batch in flight per bucket. Priority buckets, which
 * are about to cut over, are exempt from the rate limit and from the batching delay.
 */
public final class FeedSender {
  private static final long MIN_BATCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With many buckets, a short delay would make nearly every change a command of its own. */
  private static final int MAX_BATCHES_PER_SECOND = 4_096;

  private static final Duration TICK_INTERVAL = Duration.ofMillis(5);

  /**
   * Keeps the partitions' queues short. The batches of priority buckets do not count, and a cutover
   * does not lower it: the window per round trip bounds the feed's rate.
   */
  private static final long WINDOW_BYTES_PER_NODE = 256 << 10;

  private static final long MIN_WINDOW_BYTES = 2 << 20;
  private static final long MAX_WINDOW_BYTES = 32 << 20;

  private record Completion(
      int bucket, int sizeBytes, @Nullable BucketState state, @Nullable Throwable error) {}

  private final ImportEnvironment environment;
  private final Spool spool;
  private final BucketClient buckets;
  private final MarkerApprover markerApprover;
  private final long windowBytes;
  private final long batchDelayNanos;
  private final RateLimiter rateLimiter;
  private final AtomicReferenceArray<BucketState> latestStates;
  private final BlockingQueue<Completion> completions;
  private volatile CompletableFuture<Boolean> nextCompletion = new CompletableFuture<>();
  private volatile BitSet priorityBuckets = new BitSet();

  // Only the sending thread uses these.
  private final boolean[] inFlight;
  private final long[] dueTimesNanos;
  private long inFlightBytes;
  private int nextBucket;

  public FeedSender(
      Spool spool,
      BucketClient buckets,
      MarkerApprover markerApprover,
      List<BucketState> initialStates,
      int maxChangesPerSecond) {
    this.environment = buckets.getEnvironment();
    this.spool = spool;
    this.buckets = buckets;
    this.markerApprover = markerApprover;
    this.windowBytes =
        Math.clamp(
            WINDOW_BYTES_PER_NODE * buckets.readPlacement().getNodeCount(),
            MIN_WINDOW_BYTES,
            MAX_WINDOW_BYTES);
    this.batchDelayNanos =
        Math.max(
            MIN_BATCH_DELAY_NANOS,
            TimeUnit.SECONDS.toNanos(initialStates.size()) / MAX_BATCHES_PER_SECOND);
    this.rateLimiter = new RateLimiter(environment, maxChangesPerSecond);
    this.latestStates = new AtomicReferenceArray<>(initialStates.toArray(BucketState[]::new));
    this.completions = new ArrayBlockingQueue<>(initialStates.size());
    this.inFlight = new boolean[initialStates.size()];
    this.dueTimesNanos = new long[initialStates.size()];
    Arrays.fill(dueTimesNanos, environment.getNanoTime());
  }

  /** Runs until the thread is interrupted or a bucket refuses a batch permanently. */
  public void sendBatches() throws InterruptedException {
    while (true) {
      sendDueBatches();
      environment.awaitCompletion(nextCompletion, TICK_INTERVAL);
      nextCompletion = new CompletableFuture<>();
      for (Completion completion = completions.poll();
          completion != null;
          completion = completions.poll()) {
        handleCompletion(completion);
      }
    }
  }

  public void setPriorityBuckets(List<BucketState> states) {
    BitSet indexes = new BitSet();
    states.forEach(state -> indexes.set(state.getBucket()));
    priorityBuckets = indexes;
  }

  /** Returns the bucket's state after its last acknowledged batch. */
  public BucketState getLatestState(int bucket) {
    return latestStates.get(bucket);
  }

  private void sendDueBatches() {
    BitSet priority = priorityBuckets;
    priority.stream().forEach(this::sendBatch);
    // A full spool stops the reader, and then no bucket can catch up.
    boolean draining = !priority.isEmpty() && spool.isNearlyFull();
    long nowNanos = environment.getNanoTime();
    for (int visitedCount = 0;
        visitedCount < inFlight.length && inFlightBytes < windowBytes;
        visitedCount++) {
      if (dueTimesNanos[nextBucket] - nowNanos <= 0) {
        if (!draining && !rateLimiter.hasCapacity()) {
          return;
        }
        int recordCount = sendBatch(nextBucket);
        rateLimiter.reserveUnits(draining ? 0 : recordCount);
      }
      nextBucket = (nextBucket + 1) % inFlight.length;
    }
  }

  /** Returns the number of records sent. */
  private int sendBatch(int bucket) {
    if (inFlight[bucket]) {
      return 0;
    }
    dueTimesNanos[bucket] = computeDueTime(bucket);
    AppendFeedRequest batch = spool.peekBatch(bucket);
    if (batch == null) {
      return 0;
    }
    int sizeBytes = priorityBuckets.get(bucket) ? 0 : batch.getSerializedSize();
    inFlight[bucket] = true;
    inFlightBytes += sizeBytes;
    Supplier<CompletableFuture<BucketState>> send =
        () -> buckets.updateBucket(bucket, ImportCommand.newBuilder().setAppendFeed(batch));
    long attempt = batch.getRecords(0).getFence().getAttempt();
    (attempt == 0 ? send.get() : markerApprover.sendMarker(getLatestState(bucket), attempt, send))
        .whenComplete(
            (state, error) -> {
              completions.add(new Completion(bucket, sizeBytes, state, error));
              nextCompletion.complete(true);
            });
    return batch.getRecordsCount();
  }

  /**
   * Each bucket has its own phase, so that batches do not arrive in bursts. Reversing the bits
   * spreads the phases of a partition's buckets, which are adjacent.
   */
  private long computeDueTime(int bucket) {
    long phaseNanos = Math.unsignedMultiplyHigh(Long.reverse(bucket), batchDelayNanos);
    long latestNanos = environment.getNanoTime() + batchDelayNanos;
    return latestNanos - Math.floorMod(latestNanos - phaseNanos, batchDelayNanos);
  }

  private void handleCompletion(Completion completion) {
    int bucket = completion.bucket();
    inFlight[bucket] = false;
    inFlightBytes -= completion.sizeBytes();
    if (completion.state() != null) {
      latestStates.set(bucket, completion.state());
      if (spool.removeBatch(bucket)) {
        dueTimesNanos[bucket] = environment.getNanoTime();
      }
      return;
    }
    PinlogException failure = PinlogException.from(requireNonNull(completion.error()));
    if (!failure.isRetryable()) {
      throw failure;
    }
  }
}
