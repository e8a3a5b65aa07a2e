package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.HistoryStart;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the snapshots of the release that a finalized takeover has replaced, so that a rollback
 * can hand off at once and a stream's next step replays only a short tail. Thread-safe.
 *
 * <p>It is throttled background work, and nothing depends on it but that step's latency. A stream
 * that is dropped, or that the release cannot replay, is tried again after its next interval.
 */
final class RollbackSnapshots {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackSnapshots.class);

  /** A tail of this length takes about 2 ms to replay. */
  private static final long MIN_INTERVAL_RECORD_COUNT = 256;

  private static final int BATCH_STREAM_COUNT = 16;
  private static final int MAX_QUEUED_STREAM_COUNT = 16_384;

  private final HistoryReplayer replayer;
  private final LogicWatchdog watchdog;
  private final SnapshotWriter snapshots;

  /** A partition has an entry, and one thread, until its queue is found empty. */
  private final Map<OwnedPartition, Set<HistoryStart>> queues = new HashMap<>();

  RollbackSnapshots(
      HistoryReplayer backgroundReplayer, LogicWatchdog watchdog, SnapshotWriter snapshots) {
    this.replayer = backgroundReplayer;
    this.watchdog = watchdog;
    this.snapshots = snapshots;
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

  /** Does not block. */
  synchronized void queueStream(OwnedPartition partition, String streamId, ByteString release) {
    queues.keySet().removeIf(OwnedPartition::isRevoked);
    Set<HistoryStart> queue = queues.get(partition);
    if (queue == null) {
      queue = new LinkedHashSet<>();
      queues.put(partition, queue);
      partition.startThread(() -> drainQueue(partition));
    }
    if (queue.size() < MAX_QUEUED_STREAM_COUNT) {
      queue.add(HistoryReplayer.createStart(streamId, release));
    }
  }

  private void drainQueue(OwnedPartition partition) {
    for (List<HistoryStart> batch = takeBatch(partition);
        !batch.isEmpty();
        batch = takeBatch(partition)) {
      advanceSnapshots(batch);
    }
  }

  private synchronized List<HistoryStart> takeBatch(OwnedPartition partition) {
    Set<HistoryStart> queue = queues.get(partition);
    if (queue == null || queue.isEmpty() || partition.isRevoked()) {
      queues.remove(partition);
      return List.of();
    }
    List<HistoryStart> batch = queue.stream().limit(BATCH_STREAM_COUNT).toList();
    batch.forEach(queue::remove);
    return batch;
  }

  private void advanceSnapshots(List<HistoryStart> batch) {
    List<CompletableFuture<?>> writes = new ArrayList<>();
    try {
      for (HistoryReplayer.Replay replay :
          replayer.startReplays(
              batch,
              (index, page, runner) ->
                  replayer.startRehydration(page, batch.get(index).getRelease(), runner))) {
        HydratedState state = replay.replayToHead();
        watchdog
            .runCalls(
                runner ->
                    Optional.ofNullable(
                        snapshots.createIfDue(state, state.getInstance(), 0, runner)))
            .ifPresent(snapshot -> writes.add(snapshots.startWrite(state, snapshot)));
      }
      writes.forEach(Futures::await);
    } catch (RuntimeException | OutOfMemoryError e) {
      if (batch.size() > 1 && e instanceof PinlogException failure && !failure.isRetryable()) {
        batch.forEach(start -> advanceSnapshots(List.of(start)));
      } else {
        LOG.debug("Cannot advance the previous release's snapshots of {} streams", batch.size(), e);
      }
    }
  }
}
