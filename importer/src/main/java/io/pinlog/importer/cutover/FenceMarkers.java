package io.pinlog.importer.cutover;

import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.importer.feed.MarkerApprover;
import io.pinlog.importer.state.BucketClient;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Holds one bucket's feed at the marker of an automatic fence, until the changes before it have
 * been checked. A marker activates its bucket, so this is the last point at which that can be
 * refused.
 *
 * <p>Sequence numbers depend only on the feed, so no marker is dropped. One without an approval,
 * such as an earlier importer's, passes after its attempt has been aborted. Thread-safe.
 */
public final class FenceMarkers implements MarkerApprover {
  /**
   * The marker of one attempt.
   *
   * @param arrival completes when the bucket has applied every earlier record
   * @param result yields the bucket's state after the marker
   */
  record Marker(
      long attempt,
      CompletableFuture<Boolean> arrival,
      CompletableFuture<Boolean> approval,
      CompletableFuture<BucketState> result) {}

  private final BucketClient buckets;
  private final Map<Integer, Marker> markersByBucket = new ConcurrentHashMap<>();

  public FenceMarkers(BucketClient buckets) {
    this.buckets = buckets;
  }

  @Override
  public CompletableFuture<BucketState> sendMarker(
      BucketState state, long attempt, Supplier<CompletableFuture<BucketState>> send) {
    Marker marker = markersByBucket.get(state.getBucket());
    if (marker == null || marker.attempt() != attempt) {
      return abortAttempt(state, attempt).thenCompose(_ -> send.get());
    }
    marker.arrival().complete(true);
    return marker
        .approval()
        .thenCompose(
            approved ->
                approved ? CompletableFuture.completedFuture(state) : abortAttempt(state, attempt))
        .thenCompose(_ -> send.get())
        .thenApply(
            result -> {
              marker.result().complete(result);
              return result;
            });
  }

  /** Must precede the closing of the fence. The caller must complete the approval. */
  Marker expectMarker(BucketState armed) {
    Marker marker =
        new Marker(
            armed.getAttempt(),
            new CompletableFuture<>(),
            new CompletableFuture<>(),
            new CompletableFuture<>());
    markersByBucket.put(armed.getBucket(), marker);
    return marker;
  }

  private CompletableFuture<BucketState> abortAttempt(BucketState state, long attempt) {
    boolean mayBeArmed =
        attempt > state.getAttempt()
            || (attempt == state.getAttempt() && state.getPhase() == BucketPhase.BUCKET_ARMED);
    return mayBeArmed
        ? AttemptResolver.abortAttempt(buckets, state.getBucket(), attempt)
        : CompletableFuture.completedFuture(state);
  }
}
