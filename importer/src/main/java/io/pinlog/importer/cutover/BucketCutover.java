package io.pinlog.importer.cutover;

import com.google.common.collect.Maps;
import io.pinlog.api.Imports;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.verify.MappingException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts one bucket over: catch up, fold the recent changes, arm, fence, fold the last changes,
 * activate. It catches up while legacy writes continue, so its fence lasts for a few round trips,
 * whatever the overall lag. It waits for no other bucket or partition. One thread at a time uses
 * it.
 *
 * <p>Only this object can approve its attempt's marker, and an unapproved marker never activates
 * the bucket. So until the approval, the fence can reopen without an answer from the partition.
 */
final class BucketCutover {
  private static final Logger LOG = LoggerFactory.getLogger(BucketCutover.class);

  /**
   * Counts from the request to close the fence. After the approval, a writer still waits for three
   * commits: the marker, the handoff and its step. A partition that misses this is too slow for
   * them.
   */
  private static final Duration APPROVAL_TIMEOUT = Duration.ofMillis(500);

  /** For a bucket that keeps missing the former. It leaves time to reopen within a second. */
  private static final Duration MAX_APPROVAL_TIMEOUT = Duration.ofMillis(800);

  /** A watchdog would have to load a driver and log in to the source, on a node that is slow. */
  private static final Duration LATE_ARMING_TIMEOUT = Duration.ofSeconds(2);

  /** An attempt that takes longer is logged. */
  private static final Duration SLOW_ATTEMPT_DURATION = Duration.ofSeconds(1);

  private static final int SHORT_APPROVAL_COUNT = 2;

  /** After this many timeouts of its fence, a bucket's transactions are presumed to overlap. */
  private static final int SHORT_ATTEMPT_COUNT = 3;

  private final CutoverRun run;
  private final CutoverParts parts;
  private final ImportEnvironment environment;
  private final Map<String, Long> stageTimesMs = new LinkedHashMap<>();
  private BucketState state;
  private int fenceTimeoutCount;
  private int approvalTimeoutCount;
  private boolean wasFast;
  private boolean missedApproval;
  private OptionalLong reopenTimeMs = OptionalLong.empty();

  BucketCutover(CutoverRun run, CutoverParts parts, BucketState state) {
    this.run = run;
    this.parts = parts;
    this.environment = parts.buckets().getEnvironment();
    this.state = state;
  }

  BucketState getState() {
    return state;
  }

  /** Returns whether the last try had its marker approved within half of the usual timeout. */
  boolean wasFast() {
    return wasFast;
  }

  /** Returns whether the last try missed only the shorter timeout for its approval. */
  boolean missedShortTimeout() {
    return missedApproval && approvalTimeoutCount <= SHORT_APPROVAL_COUNT;
  }

  /** Returns what the bucket waits for, unless it is live. It leaves no fence closed otherwise. */
  Optional<String> tryCutover() throws InterruptedException {
    wasFast = false;
    missedApproval = false;
    reopenTimeMs = OptionalLong.empty();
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
    stageTimesMs.clear();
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
    long durationMs = environment.getTimeMs() - startTimeMs;
    if (durationMs > SLOW_ATTEMPT_DURATION.toMillis()) {
      LOG.info(
          "Bucket {} is in phase {} after an attempt of {} ms, whose stages were at {} ms",
          state.getBucket(),
          state.getPhase(),
          durationMs,
          Maps.transformValues(stageTimesMs, timeMs -> timeMs - startTimeMs));
    }
  }

  private void armAndActivate(long startTimeMs) throws InterruptedException {
    FenceAttempt.Builder attempt =
        FenceAttempt.newBuilder()
            .setAttempt(state.getAttempt() + 1)
            .setTimeMs(startTimeMs)
            .setAwaitsStandbys(true);
    CompletableFuture<BucketState> response =
        parts.buckets().updateBucket(state.getBucket(), ImportCommand.newBuilder().setArm(attempt));
    parts.resolver().collectResponses(Stream.of(response)).forEach(result -> state = result);
    if (!response.isDone()) {
      // The fence stays open. The watchdog or the next attempt ends an even later arming.
      awaitResult(response, LATE_ARMING_TIMEOUT).ifPresent(result -> state = result);
      if (state.getPhase() == BucketPhase.BUCKET_ARMED
          && state.getFenceStartTimeMs() == startTimeMs) {
        reopenTimeMs = OptionalLong.of(startTimeMs);
      }
      return;
    }
    // A cancellation that this read misses lists the buckets later, and so finds this one armed.
    if (state.getBucket() >= parts.readRequestedBucketCount()) {
      run.stopRun();
    } else if (state.getPhase() == BucketPhase.BUCKET_ARMED) {
      activateBucket();
    }
  }

  private void activateBucket() throws InterruptedException {
    stageTimesMs.put("armed", environment.getTimeMs());
    long startNanos = environment.getNanoTime();
    Supplier<Duration> elapsed = () -> Duration.ofNanos(environment.getNanoTime() - startNanos);
    Duration limit =
        approvalTimeoutCount < SHORT_APPROVAL_COUNT ? APPROVAL_TIMEOUT : MAX_APPROVAL_TIMEOUT;
    Supplier<Duration> timeout = () -> limit.minus(elapsed.get());
    FenceMarkers.Marker marker = parts.markers().expectMarker(state);
    boolean approved = false;
    try {
      if (!run.fence.closeBuckets(parts.owner(), List.of(state))) {
        fenceTimeoutCount++;
        return;
      }
      stageTimesMs.put("fence closed", environment.getTimeMs());
      CompletableFuture<Optional<String>> laggingStandby = run.standbyFlush.requestResult();
      approved =
          awaitResult(marker.arrival(), timeout.get()).isPresent()
              && parts.verifier().checkLastChanges(List.of(state), timeout.get())
              && awaitResult(laggingStandby, timeout.get()).filter(Optional::isEmpty).isPresent();
    } finally {
      marker.approval().complete(approved);
    }
    stageTimesMs.put(approved ? "marker sent" : "approval timed out", environment.getTimeMs());
    if (approved) {
      wasFast =
          approvalTimeoutCount == 0 && elapsed.get().compareTo(APPROVAL_TIMEOUT.dividedBy(2)) < 0;
      awaitResult(marker.result(), MAX_APPROVAL_TIMEOUT.minus(elapsed.get()))
          .ifPresent(result -> state = result);
    } else {
      approvalTimeoutCount++;
      missedApproval = true;
      run.fence.reopenBuckets(parts.owner(), List.of(state));
      reopenTimeMs = OptionalLong.of(environment.getTimeMs());
      stageTimesMs.put("fence reopened", environment.getTimeMs());
    }
  }

  private void resolveAttempt() {
    while (Imports.hasUnresolvedAttempt(state)) {
      parts
          .resolver()
          .resolveAttempts(List.of(state), reopenTimeMs)
          .forEach(result -> state = result);
    }
  }

  private <T> Optional<T> awaitResult(CompletableFuture<T> future, Duration timeout)
      throws InterruptedException {
    environment.awaitCompletion(future, timeout);
    return future.isDone() ? Optional.of(Futures.await(future)) : Optional.empty();
  }
}
