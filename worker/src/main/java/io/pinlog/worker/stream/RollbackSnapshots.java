package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.HydratedState;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.ownership.OwnedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the snapshots of the release that a finalized takeover has replaced, so that a rollback
 * can hand off at once and a stream's next step replays only a short tail. Thread-safe.
 *
 * <p>It is throttled background work, and nothing depends on it but that step's latency. A stream
 * that is dropped, or that the release cannot replay, is tried again after its next interval. A
 * release that throws or exceeds a limit is not run again: that may be the defect which the
 * takeover fixed.
 */
final class RollbackSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackSnapshots.class);

  /** A tail of this length takes about 2 ms to replay. */
  private static final long MIN_INTERVAL_RECORD_COUNT = 256;

  /** The execution time after which an interval ends, whatever its length. */
  private static final long MAX_INTERVAL_MICROS = 500_000;

  private static final int BATCH_STREAM_COUNT = 16;
  private static final int MAX_QUEUED_STREAM_COUNT = 16_384;

  private final HistoryReplayer replayer;
  private final LogicWatchdog watchdog;
  private final SnapshotWriter snapshots;

  private final StreamListener listener;
  private final Set<ByteString> failedReleases = ConcurrentHashMap.newKeySet();

  /** A key has an entry, and one thread, until its queue of stream IDs is found empty. */
  private final Map<QueueKey, Set<String>> queues = new HashMap<>();

  private record QueueKey(OwnedPartition partition, ByteString release) {}

  RollbackSnapshots(
      HistoryReplayer backgroundReplayer,
      LogicWatchdog watchdog,
      SnapshotWriter snapshots,
      StreamListener listener) {
    this.replayer = backgroundReplayer;
    this.watchdog = watchdog;
    this.snapshots = snapshots;
    this.listener = listener;
  }

  /**
   * Returns whether {@code recordCount} records that end at {@code nextPosition} end an interval.
   * The interval of a large state is as long as that of its own snapshots.
   */
  static boolean endsInterval(long nextPosition, int recordCount, long snapshotBytes) {
    long interval =
        Math.max(
            MIN_INTERVAL_RECORD_COUNT,
            2 * Long.highestOneBit(snapshotBytes / HydratedState.RECORD_COST));
    return nextPosition % interval < recordCount;
  }

  /**
   * Returns whether steps that took {@code micros} end an interval by their execution time.
   *
   * @param totalMicros includes {@code micros}. It restarts when the state is loaded, so within the
   *     first interval the earlier steps are taken to have been as slow as these.
   */
  static boolean endsTimeInterval(
      long nextPosition, int recordCount, long micros, long totalMicros) {
    if (totalMicros >= MAX_INTERVAL_MICROS || micros == 0) {
      return totalMicros % MAX_INTERVAL_MICROS < micros;
    }
    long interval = Long.highestOneBit(MAX_INTERVAL_MICROS * recordCount / micros);
    return nextPosition % Math.max(1, interval) < recordCount;
  }

  /** Does not block. */
  synchronized void queueStream(
      OwnedPartition partition, Deployment deployment, String streamId, ByteString release) {
    if (failedReleases.contains(release)) {
      listener.onPreviousReleaseFailed(deployment, release);
      return;
    }
    queues.keySet().removeIf(other -> other.partition().isRevoked());
    QueueKey key = new QueueKey(partition, release);
    Set<String> queue = queues.get(key);
    if (queue == null) {
      queue = new LinkedHashSet<>();
      queues.put(key, queue);
      partition.startThread(() -> drainQueue(key, deployment));
    }
    if (queue.size() < MAX_QUEUED_STREAM_COUNT) {
      queue.add(streamId);
    }
  }

  private void drainQueue(QueueKey key, Deployment deployment) {
    for (List<String> batch = takeBatch(key); !batch.isEmpty(); batch = takeBatch(key)) {
      advanceSnapshots(batch, key.release());
    }
    if (failedReleases.contains(key.release())) {
      listener.onPreviousReleaseFailed(deployment, key.release());
    }
  }

  private synchronized List<String> takeBatch(QueueKey key) {
    Set<String> queue = queues.get(key);
    if (queue == null
        || queue.isEmpty()
        || key.partition().isRevoked()
        || failedReleases.contains(key.release())) {
      queues.remove(key);
      return List.of();
    }
    List<String> batch = queue.stream().limit(BATCH_STREAM_COUNT).toList();
    batch.forEach(queue::remove);
    return batch;
  }

  private void advanceSnapshots(List<String> streamIds, ByteString release) {
    try {
      if (!failedReleases.contains(release)) {
        replayStreams(streamIds, release);
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      if (e instanceof PinlogException failure && failure.getCode() == ErrorCode.LOGIC_FAILED) {
        failedReleases.add(release);
        LOG.warn(
            "Release {} is no longer kept ready for a rollback: {}",
            Hashes.formatHex(release),
            e.getMessage());
      } else if (streamIds.size() > 1
          && e instanceof PinlogException failure
          && !failure.isRetryable()) {
        streamIds.forEach(streamId -> advanceSnapshots(List.of(streamId), release));
      } else {
        LOG.debug(
            "Cannot advance the previous release's snapshots of {} streams", streamIds.size(), e);
      }
    }
  }

  private void replayStreams(List<String> streamIds, ByteString release) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (HistoryReplayer.Replay replay :
        replayer.replayStreams(
            streamIds.stream()
                .map(streamId -> HistoryReplayer.createStart(streamId, release))
                .toList(),
            (_, page, runner) -> replayer.startRehydration(page, release, runner))) {
      HydratedState state = replay.replayToHead();
      // A tail of few bytes may have been queued for its execution time.
      long addedCost =
          state.getTailRecordCount() == 0
              ? 0
              : Math.max(HydratedState.MIN_SNAPSHOT_COST, state.getSnapshotBytes());
      watchdog
          .runCalls(
              runner ->
                  Optional.ofNullable(
                      snapshots.createIfDue(state, state.getInstance(), addedCost, runner)))
          .ifPresent(snapshot -> writes.add(snapshots.startWrite(state, snapshot)));
    }
    writes.forEach(Futures::await);
  }
}
