package io.pinlog.importer.source;

import io.pinlog.api.v1.BucketState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Stops legacy writes. A marker in the feed then follows the last write of each fenced bucket. */
public sealed interface Fence {
  /**
   * A fence that Pinlog closes and reopens, per bucket. Both operations throw {@code CONFLICT}, and
   * change nothing, if it belongs to another import than that of {@code owner}.
   */
  non-sealed interface Automatic extends Fence {
    /** How long the new legacy writes of a live bucket may wait for their refusal. */
    Duration LIVE_DRAIN_TIMEOUT = Duration.ofSeconds(10);

    /**
     * The attempt with which a promoted cluster reopens a fence. No attempt is higher, so the
     * former primary cannot close that fence again.
     */
    long FINAL_ATTEMPT = Long.MAX_VALUE;

    /** Returns the problem of a cluster that has {@code count} live buckets at that attempt. */
    static String describeFinalAttempts(long count) {
      return "a promoted standby has reopened the fences of %d buckets that are live in this cluster, so the source accepts their legacy writes. If this cluster replaces that one, drop the import's schema and run pinlog import resync"
          .formatted(count);
    }

    /**
     * Waits briefly for the buckets' open transactions, then closes their fences for their current
     * attempts. An attempt that was already reopened stays open. Returns false on a timeout.
     */
    boolean closeBuckets(SourceOwner owner, List<BucketState> buckets);

    /** Reopens the fences of attempts whose abort or rollback is committed. Safe to repeat. */
    void reopenBuckets(SourceOwner owner, List<BucketState> buckets);

    /**
     * Closes one bucket per call, so that a long legacy transaction keeps only its own buckets
     * open. Returns those. The buckets must be live, so that no legacy write is worth letting pass.
     * Not thread-safe.
     */
    default List<BucketState> closeEachBucket(SourceOwner owner, List<BucketState> buckets) {
      List<BucketState> busy =
          buckets.stream().filter(state -> !closeBuckets(owner, List.of(state))).toList();
      // Overlapping transactions never leave a bucket idle, so new ones must wait.
      return busy.stream()
          .filter(
              state ->
                  !drainBucket(state.getBucket(), LIVE_DRAIN_TIMEOUT)
                      || !closeBuckets(owner, List.of(state)))
          .toList();
    }

    /**
     * Waits for the bucket's open transactions, and makes new ones wait until its {@link
     * #closeBuckets}, the next drain, or for half a second. Returns false after {@code timeout}.
     * Unlike the other methods, it is not thread-safe.
     */
    default boolean drainBucket(int bucket, Duration timeout) {
      return true;
    }

    /**
     * Waits until no failover can lose what the source has committed so far. After {@code timeout},
     * returns the standby that it still waits for.
     */
    default Optional<String> awaitStandbys(Duration timeout) throws InterruptedException {
      return Optional.empty();
    }

    /**
     * Returns the last attempt of each bucket whose fence is open. Returns empty if the fence was
     * removed, or belongs to another import.
     */
    default Optional<Map<Integer, Long>> readOpenFences(SourceOwner owner) {
      return Optional.empty();
    }

    /** Throws {@code UNAVAILABLE} if a failover of the source could undo the fence's changes. */
    default void requireReplication() {}
  }

  /** A fence that the source's operator closes, once and for all buckets. */
  non-sealed interface Manual extends Fence {
    /** Tells the operator whether the import has caught up and waits for the marker. */
    void setMarkerRequested(boolean requested);

    /**
     * Returns what must precede the request for a marker, if anything. Throws if no marker could
     * pass, so that the legacy writers do not stop for it.
     */
    Optional<String> checkTrialMarker();

    /** Returns why a marker that the operator has appended may not have counted. */
    Optional<String> describeUnreadMarker();
  }
}
