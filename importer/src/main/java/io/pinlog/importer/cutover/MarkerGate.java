package io.pinlog.importer.cutover;

import io.pinlog.api.Imports;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.SourcePosition;
import io.pinlog.importer.feed.FeedSender;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.state.BucketClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what the feed has read, and holds it at the marker of a manual fence until the coordinator
 * has checked the changes before it. That marker activates every bucket. Thread-safe.
 */
public final class MarkerGate implements FeedListener {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final FeedListener spool;
  private final FeedSender sender;
  private final BucketClient buckets;
  private final AtomicReferenceArray<@Nullable SourcePosition> lastChangePositions;
  private volatile long committedOffset;
  private volatile long manualMarkerOffset = -1;
  private volatile long approvedManualMarkerOffset = -1;

  public MarkerGate(FeedListener spool, FeedSender sender, BucketClient buckets) {
    this.spool = spool;
    this.sender = sender;
    this.buckets = buckets;
    this.lastChangePositions = new AtomicReferenceArray<>(buckets.getNamespace().getBucketCount());
  }

  @Override
  public void onRecord(int bucket, FeedRecord record) throws InterruptedException {
    if (!record.hasFence()) {
      lastChangePositions.set(bucket, record.getPosition());
    } else if (record.getFence().getAttempt() == 0 && !hasApplied(bucket, record.getPosition())) {
      while (!requestMarkerApproval(record.getPosition().getOffset())) {
        buckets.getEnvironment().sleepFor(POLL_INTERVAL);
      }
    }
    spool.onRecord(bucket, record);
  }

  @Override
  public boolean requestMarkerApproval(long offset) {
    manualMarkerOffset = offset;
    return !isHoldingManualMarker();
  }

  @Override
  public void onCommit(long endOffset) {
    spool.onCommit(endOffset);
    committedOffset = endOffset;
  }

  @Override
  public void onHeartbeat(long timeMs) {
    spool.onHeartbeat(timeMs);
  }

  /** Returns whether every change below {@code offset} has been read. */
  boolean hasRead(long offset) {
    return committedOffset >= offset;
  }

  /** Returns a test of whether a bucket has applied the changes that were read before this call. */
  Predicate<BucketState> createAppliedCondition() {
    List<Optional<SourcePosition>> positions =
        IntStream.range(0, lastChangePositions.length())
            .mapToObj(bucket -> Optional.ofNullable(lastChangePositions.get(bucket)))
            .toList();
    return state ->
        positions
            .get(state.getBucket())
            .map(position -> hasApplied(state.getBucket(), position))
            .orElse(true);
  }

  boolean isHoldingManualMarker() {
    return manualMarkerOffset > approvedManualMarkerOffset;
  }

  void approveManualMarker() {
    approvedManualMarkerOffset = manualMarkerOffset;
  }

  boolean hasAppliedManualMarker(BucketState state) {
    BucketState latest = sender.getLatestState(state.getBucket());
    return latest.getLastSequence() > 0
        && latest.getLastPosition().getOffset() >= approvedManualMarkerOffset;
  }

  private boolean hasApplied(int bucket, SourcePosition position) {
    BucketState state = sender.getLatestState(bucket);
    return state.getLastSequence() > 0
        && Imports.comparePositions(state.getLastPosition(), position) >= 0;
  }
}
