package io.pinlog.importer.cutover;

import com.google.common.collect.Maps;
import io.pinlog.api.v1.BucketState;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.environment.ParallelTasks;
import io.pinlog.importer.environment.SharedCall;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.state.BucketPlacement;
import io.pinlog.importer.verify.MappingException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the requested buckets over behind an automatic fence, several at a time and each on its own
 * thread. A bucket that fails goes to the end of the queue, so it delays no other.
 */
final class CutoverRun implements AutoCloseable {
  /** Legacy writers queued behind a fence's lock request, and get this interval to proceed. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /**
   * The concurrency starts at this fraction of its limit or of the nodes, whichever is more. Fast
   * attempts raise it and others lower it, so the cutover does not saturate the nodes.
   */
  private static final int MIN_CONCURRENCY_DIVISOR = 8;

  /** Tells the run to end after the attempts in progress. It may block. */
  @FunctionalInterface
  interface StopCondition {
    boolean isMet(List<BucketState> waitingBuckets) throws InterruptedException;
  }

  private record Attempt(BucketCutover bucket, CompletableFuture<Optional<String>> blocker) {}

  private record Retry(BucketCutover bucket, long dueNanos) {}

  final Fence.Automatic fence;
  final WatchdogGate watchdogGate;
  final SharedCall<Optional<String>> standbyFlush;
  final SharedCall<Boolean> sourceCheck;

  /** A drain holds a connection to the source, so only one runs at a time. */
  final Semaphore drainPermit = new Semaphore(1);

  private final CutoverParts parts;
  private final ImportEnvironment environment;
  private final Consumer<Optional<String>> waitListener;
  private final ExecutorService threads;
  private final int maxConcurrency;
  private volatile boolean stopping;
  private volatile CompletableFuture<Boolean> nextCompletion = new CompletableFuture<>();

  // Only the calling thread uses these.
  private final Deque<Retry> queue = new ArrayDeque<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private CompletableFuture<Boolean> poll = CompletableFuture.completedFuture(false);
  private long nextPollNanos;
  private int minConcurrency;
  private int concurrency;
  private @Nullable MappingException mappingFailure;

  CutoverRun(CutoverParts parts, Fence.Automatic fence, Consumer<Optional<String>> waitListener) {
    this.parts = parts;
    this.fence = fence;
    this.waitListener = waitListener;
    this.environment = parts.buckets().getEnvironment();
    this.threads = Executors.newThreadPerTaskExecutor(environment.getThreadFactory());
    this.watchdogGate = new WatchdogGate(parts.buckets(), threads);
    this.standbyFlush =
        new SharedCall<>(threads, () -> fence.awaitStandbys(CutoverParts.GATE_TIMEOUT));
    this.sourceCheck =
        new SharedCall<>(
            threads,
            () -> {
              parts.context().checkSource();
              return true;
            });
    this.maxConcurrency =
        parts.settings().computeConcurrency(parts.buckets().getNamespace().getBucketCount());
  }

  /**
   * Returns when each bucket of {@code pending} is live, or {@code stopCondition} is met. After a
   * {@link MappingException} too, every attempt has ended.
   */
  void cutOverBuckets(List<BucketState> pending, StopCondition stopCondition)
      throws InterruptedException {
    Map<Integer, BucketState> statesByBucket = Maps.uniqueIndex(pending, BucketState::getBucket);
    BucketPlacement placement = parts.buckets().readPlacement();
    minConcurrency =
        Math.min(
            maxConcurrency,
            Math.max(
                2, Math.max(maxConcurrency, placement.getNodeCount()) / MIN_CONCURRENCY_DIVISOR));
    concurrency = minConcurrency;
    for (int bucket : placement.listBuckets(statesByBucket::containsKey)) {
      BucketState state = Objects.requireNonNull(statesByBucket.get(bucket));
      queue.add(new Retry(new BucketCutover(this, parts, state), environment.getNanoTime()));
    }
    nextPollNanos = environment.getNanoTime() + POLL_INTERVAL.toNanos();
    while (!attempts.isEmpty() || !(stopping || queue.isEmpty())) {
      startAttempts();
      environment.awaitCompletion(nextCompletion, CutoverParts.IDLE_INTERVAL);
      nextCompletion = new CompletableFuture<>();
      List.copyOf(attempts).stream()
          .filter(attempt -> attempt.blocker().isDone())
          .forEach(this::finishAttempt);
      pollStopCondition(stopCondition);
    }
    if (mappingFailure != null) {
      throw mappingFailure;
    }
  }

  boolean isStopping() {
    return stopping;
  }

  /** Starts no further attempt. */
  void stopRun() {
    stopping = true;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  /** The condition asks a single partition, which must not delay the others. */
  private void pollStopCondition(StopCondition condition) {
    if (!poll.isDone()) {
      return;
    }
    if (ParallelTasks.awaitOutcome(poll)) {
      stopRun();
    } else if (environment.getNanoTime() - nextPollNanos >= 0) {
      nextPollNanos = environment.getNanoTime() + POLL_INTERVAL.toNanos();
      List<BucketState> waiting = queue.stream().map(retry -> retry.bucket().getState()).toList();
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      poll = result;
      threads.execute(
          () -> ParallelTasks.runTask(() -> result.complete(condition.isMet(waiting)), result));
    }
  }

  private void startAttempts() {
    List<Attempt> started = new ArrayList<>();
    while (!stopping
        && attempts.size() + started.size() < concurrency
        && !queue.isEmpty()
        && environment.getNanoTime() - queue.getFirst().dueNanos() >= 0) {
      started.add(new Attempt(queue.removeFirst().bucket(), new CompletableFuture<>()));
    }
    attempts.addAll(started);
    parts
        .sender()
        .setPriorityBuckets(attempts.stream().map(attempt -> attempt.bucket().getState()).toList());
    started.forEach(attempt -> threads.execute(() -> runAttempt(attempt)));
  }

  private void runAttempt(Attempt attempt) {
    ParallelTasks.runTask(
        () -> {
          Optional<String> blocker = attempt.bucket().tryCutover();
          // At the end of the queue, the bucket would collect new changes to fold.
          while (blocker.isPresent() && attempt.bucket().missedShortTimeout() && !stopping) {
            environment.sleepFor(RETRY_DELAY);
            blocker = attempt.bucket().tryCutover();
          }
          if (blocker.isPresent()) {
            // Bounds the rate of attempts while every bucket is blocked.
            environment.sleepFor(CutoverParts.IDLE_INTERVAL);
          }
          attempt.blocker().complete(blocker);
        },
        attempt.blocker());
    nextCompletion.complete(true);
  }

  private void finishAttempt(Attempt attempt) {
    attempts.remove(attempt);
    Optional<String> blocker;
    try {
      blocker = ParallelTasks.awaitOutcome(attempt.blocker());
    } catch (MappingException e) {
      stopRun();
      mappingFailure = mappingFailure == null ? e : mappingFailure;
      return;
    }
    waitListener.accept(blocker);
    concurrency =
        Math.clamp(
            concurrency + (attempt.bucket().wasFast() ? 1 : -1), minConcurrency, maxConcurrency);
    if (blocker.isPresent()) {
      queue.add(new Retry(attempt.bucket(), environment.getNanoTime() + RETRY_DELAY.toNanos()));
    }
  }
}
