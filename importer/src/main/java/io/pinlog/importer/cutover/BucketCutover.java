package io.pinlog.importer.cutover;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.verify.MappingException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Cuts one bucket over: catch up, fold the recent changes, arm, fence, fold the last changes,
 * activate. It catches up while legacy writes continue, so its fence lasts for a few round trips,
 * whatever the overall lag. It waits for no other bucket or partition. One thread at a time uses
 * it.
 */
final class BucketCutover {
  /** Counts from the request to close the fence, and leaves time to reopen it within a second. */
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofMillis(800);

  /** After this many timeouts of its fence, a bucket's transactions are presumed to overlap. */
  private static final int SHORT_ATTEMPT_COUNT = 3;

  private final CutoverRun run;
  private final CutoverParts parts;
  private final ImportEnvironment environment;
  private BucketState state;
  private int fenceTimeoutCount;

  BucketCutover(CutoverRun run, CutoverParts parts, BucketState state) {
    this.run = run;
    this.parts = parts;
    this.environment = parts.buckets().getEnvironment();
    this.state = state;
  }

  BucketState getState() {
    return state;
  }

  /** Returns what the bucket waits for, unless it is live. It leaves no fence closed otherwise. */
  Optional<String> tryCutover() throws InterruptedException {
    Optional<String> blocker = run.watchdogGate.findBlocker(state.getBucket());
    if (blocker.isEmpty()) {
      // A fence stays closed while the standbys flush it, so none closes while one is behind.
      blocker = Futures.await(run.standbyFlush.requestResult());
    }
    if (blocker.isPresent()) {
      return blocker;
    } else if (!catchUp()) {
      return Optional.of(parts.describeLagWait());
    }
    parts.verifier().checkRecentChanges(List.of(state));
    Futures.await(run.sourceCheck.requestResult());
    if (!run.isStopping() && parts.isCaughtUp(state)) {
      runAttempt();
    }
    if (Imports.isLive(state.getPhase())) {
      return Optional.empty();
    }
    return Optional.of(
        fenceTimeoutCount > 0
            ? "a retry of bucket %d, whose fence timed out. If it always has a legacy transaction with more than %d ms to run, raise cutover.maxFenceWaitMs"
                .formatted(state.getBucket(), parts.settings().maxFenceWaitMs())
            : "a retry of bucket %d, whose activation timed out".formatted(state.getBucket()));
  }

  /** Gives up when the bucket's backlog stops shrinking, so that another bucket gets its turn. */
  private boolean catchUp() throws InterruptedException {
    long sequence = -1;
    while (!run.isStopping() && sequence < getAppliedSequence()) {
      sequence = getAppliedSequence();
      if (parts.waitUntil(() -> parts.isCaughtUp(state), CutoverParts.GATE_TIMEOUT)) {
        return true;
      }
    }
    return false;
  }

  private long getAppliedSequence() {
    return parts.sender().getLatestState(state.getBucket()).getLastSequence();
  }

  private void runAttempt() throws InterruptedException {
    long startTimeMs = environment.getTimeMs();
    // The wait for long transactions precedes the attempt, which the nodes abort after a second.
    boolean drains = fenceTimeoutCount >= SHORT_ATTEMPT_COUNT;
    if (drains && !run.drainPermit.tryAcquire()) {
      return;
    }
    try {
      if (!drains
          || run.fence.drainBucket(
              state.getBucket(), Duration.ofMillis(parts.settings().maxFenceWaitMs()))) {
        armAndActivate(startTimeMs);
      }
    } catch (MappingException e) {
      resolveAttempt();
      throw e;
    } finally {
      if (drains) {
        run.drainPermit.release();
      }
    }
    resolveAttempt();
  }

  private void armAndActivate(long startTimeMs) throws InterruptedException {
    FenceAttempt.Builder attempt =
        FenceAttempt.newBuilder()
            .setAttempt(state.getAttempt() + 1)
            .setTimeMs(startTimeMs)
            .setAwaitsStandbys(true);
    CompletableFuture<BucketState> response =
        parts.buckets().updateBucket(state.getBucket(), ImportCommand.newBuilder().setArm(attempt));
    // If a late command arms the bucket, the watchdog or the next attempt ends that.
    parts.resolver().collectResponses(Stream.of(response)).forEach(result -> state = result);
    // A cancellation that this read misses lists the buckets later, and so finds this one armed.
    if (state.getBucket() >= parts.readRequestedBucketCount()) {
      run.stopRun();
    } else if (state.getPhase() == BucketPhase.BUCKET_ARMED) {
      activateBucket();
    }
  }

  private void activateBucket() throws InterruptedException {
    long deadlineNanos = environment.getNanoTime() + ACTIVATION_TIMEOUT.toNanos();
    Supplier<Duration> timeout = () -> Duration.ofNanos(deadlineNanos - environment.getNanoTime());
    FenceMarkers.Marker marker = parts.markers().expectMarker(state);
    boolean approved = false;
    try {
      if (!run.fence.closeBuckets(parts.owner(), List.of(state))) {
        fenceTimeoutCount++;
        return;
      }
      CompletableFuture<Optional<String>> laggingStandby = run.standbyFlush.requestResult();
      approved =
          awaitResult(marker.arrival(), timeout.get()).isPresent()
              && parts.verifier().checkLastChanges(List.of(state), timeout.get())
              && awaitResult(laggingStandby, timeout.get()).filter(Optional::isEmpty).isPresent();
    } finally {
      marker.approval().complete(approved);
    }
    if (approved) {
      awaitResult(marker.result(), timeout.get()).ifPresent(result -> state = result);
    }
  }

  private void resolveAttempt() {
    while (Imports.hasUnresolvedAttempt(state)) {
      parts.resolver().resolveAttempts(List.of(state)).forEach(result -> state = result);
    }
  }

  private <T> Optional<T> awaitResult(CompletableFuture<T> future, Duration timeout)
      throws InterruptedException {
    environment.awaitCompletion(future, timeout);
    return future.isDone() ? Optional.of(Futures.await(future)) : Optional.empty();
  }
}
