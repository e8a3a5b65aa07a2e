package io.pinlog.importer.feed;

import io.pinlog.api.v1.BucketState;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Decides when the marker of an automatic fence may reach its bucket. */
public interface MarkerApprover {
  /**
   * Calls {@code send} once the marker is approved or can no longer activate the bucket, and yields
   * its result. Must not block. A retryable failure leads to another call.
   *
   * @param state the bucket after every record that precedes the marker
   */
  CompletableFuture<BucketState> sendMarker(
      BucketState state, long attempt, Supplier<CompletableFuture<BucketState>> send);
}
