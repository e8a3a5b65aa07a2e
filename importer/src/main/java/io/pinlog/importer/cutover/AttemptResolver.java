package io.pinlog.importer.cutover;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FenceAttempt;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.SettleRequest;
import io.pinlog.client.Futures;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Ends cutover attempts. The partition's log decides between an attempt's marker and its abort, and
 * this class reopens a fence only after a committed abort, so any number of processes may do this
 * at once.
 */
public final class AttemptResolver {
  /** A partition without a quorum must not keep the fences of other partitions closed. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofMillis(400);

  private final ImportEnvironment environment;
  private final BucketClient buckets;
  private final Fence fence;
  private final SourceOwner owner;

  public AttemptResolver(BucketClient buckets, Fence fence, SourceOwner owner) {
    this.environment = buckets.getEnvironment();
    this.buckets = buckets;
    this.fence = fence;
    this.owner = owner;
  }

  /**
   * Aborts the attempts that are still armed, reopens the fences of buckets that are not live, and
   * records the fence durations. A bucket that does not respond in time stays unresolved. Returns
   * the responses, in which a bucket's later state follows its earlier one.
   */
  public List<BucketState> resolveAttempts(List<BucketState> attempts) {
    return resolveAttempts(attempts, OptionalLong.empty());
  }

  /** {@code reopenTimeMs} is present if the caller has already reopened the fences. */
  List<BucketState> resolveAttempts(List<BucketState> attempts, OptionalLong reopenTimeMs) {
    List<BucketState> responses =
        new ArrayList<>(collectResponses(attempts.stream().map(this::abortIfArmed)));
    List<BucketState> decided =
        responses.stream()
            .filter(
                state ->
                    Imports.hasUnresolvedAttempt(state)
                        && state.getPhase() != BucketPhase.BUCKET_ARMED)
            .toList();
    List<BucketState> aborted =
        decided.stream().filter(state -> !Imports.isLive(state.getPhase())).toList();
    if (!aborted.isEmpty() && fence instanceof Fence.Automatic automaticFence) {
      automaticFence.reopenBuckets(owner, aborted);
    }
    long timeMs = reopenTimeMs.orElseGet(environment::getTimeMs);
    responses.addAll(
        collectResponses(
            decided.stream()
                .map(
                    state ->
                        buckets.updateBucket(
                            state.getBucket(),
                            ImportCommand.newBuilder()
                                .setSettle(
                                    SettleRequest.newBuilder()
                                        .setAttempt(state.getAttempt())
                                        .setPhase(state.getPhase())
                                        .setTimeMs(timeMs))))));
    return responses;
  }

  /** Resolves attempts until none is unresolved, and returns every bucket's state. */
  public List<BucketState> resolveAllAttempts() {
    while (true) {
      List<BucketState> states = buckets.listBuckets();
      List<BucketState> unresolved = states.stream().filter(Imports::hasUnresolvedAttempt).toList();
      if (unresolved.isEmpty()) {
        return states;
      }
      resolveAttempts(unresolved);
    }
  }

  /** Repeats the outcome of each decided attempt, which a restored or promoted source may lack. */
  public void restoreFences() {
    if (fence instanceof Fence.Automatic automaticFence) {
      repeatReopenings();
      List<BucketState> states = buckets.listBuckets();
      if (!automaticFence.closeBuckets(
          owner, states.stream().filter(state -> Imports.isLive(state.getPhase())).toList())) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE, "Timed out while closing the fences of the live buckets");
      }
    }
  }

  /** Reopens each bucket whose last attempt was aborted or rolled back. Returns whether any was. */
  public boolean repeatReopenings() {
    if (!(fence instanceof Fence.Automatic automaticFence)) {
      return false;
    }
    List<BucketState> reopened =
        buckets.listBuckets().stream()
            .filter(
                state -> state.getPhase() == BucketPhase.BUCKET_IMPORTING && state.getAttempt() > 0)
            .toList();
    if (!reopened.isEmpty()) {
      automaticFence.reopenBuckets(owner, reopened);
    }
    return !reopened.isEmpty();
  }

  /** Yields the bucket's state, which is live if the attempt's marker came first. */
  static CompletableFuture<BucketState> abortAttempt(
      BucketClient buckets, int bucket, long attempt) {
    return buckets.updateBucket(
        bucket, ImportCommand.newBuilder().setAbort(FenceAttempt.newBuilder().setAttempt(attempt)));
  }

  private CompletableFuture<BucketState> abortIfArmed(BucketState state) {
    return state.getPhase() == BucketPhase.BUCKET_ARMED
        ? abortAttempt(buckets, state.getBucket(), state.getAttempt())
        : CompletableFuture.completedFuture(state);
  }

  /** Returns the responses that arrive within the timeout. */
  List<BucketState> collectResponses(Stream<CompletableFuture<BucketState>> requests) {
    List<CompletableFuture<BucketState>> responses = requests.toList();
    try {
      environment.awaitCompletion(
          CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new)),
          RESPONSE_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(ErrorCode.UNAVAILABLE, "Interrupted during a cutover attempt", e);
    }
    return responses.stream().filter(CompletableFuture::isDone).map(Futures::await).toList();
  }
}
