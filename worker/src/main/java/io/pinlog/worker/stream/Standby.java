package io.pinlog.worker.stream;

import com.google.common.collect.Lists;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HistoryStart;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.worker.logic.HistoryReplayer;
import io.pinlog.worker.logic.VersionReleases;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the releases that will take over a partition at the heads of its active streams. They write
 * snapshots, but no records, and run no effects. Thread-safe.
 *
 * <p>A step advances every standby state that its stream has cached. A stream that has none is
 * queued whenever its serving release takes a snapshot, and catches up in the background. So a
 * prepared stream is either queued, or at most about two snapshot intervals behind.
 */
public final class Standby {
  /** The gate's bound on the records that a stream replays after the handoff. */
  public static final int MAX_LAG_RECORD_COUNT = 4_096;

  /** The gate lets a stream with more lag catch up, and ignores shorter histories. */
  public static final int TARGET_LAG_RECORD_COUNT = 256;

  private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
  private static final int BATCH_STREAM_COUNT = 64;
  private static final int MAX_TRACKED_STREAM_COUNT = 16_384;
  private static final int MAX_GATE_ATTEMPT_COUNT = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final OwnedPartition partition;
  private final VersionReleases targets;
  private final StandbyReplayer replayer;

  // Guarded by itself. A stream that does not fit is queued at its next snapshot.
  private final Map<String, HistoryStart> queuedStreams = new LinkedHashMap<>();

  // The preparation or the shadow reports these.
  private final Set<String> unreplayableStreamIds = ConcurrentHashMap.newKeySet();
  private final Lock batchLock = new ReentrantLock(true);
  private volatile boolean stopped;
  private volatile boolean gatePassed;

  Standby(OwnedPartition partition, VersionReleases targets, StandbyReplayer replayer) {
    this.partition = partition;
    this.targets = targets;
    this.replayer = replayer;
  }

  public VersionReleases getTargets() {
    return targets;
  }

  public boolean isRunning() {
    return !stopped && !partition.isRevoked();
  }

  /** Each stream's next step then drops the state, unless its release now serves the stream. */
  public void stopFollowing() {
    stopped = true;
  }

  /** Returns whether every stream's lag has been measured since this standby started. */
  public boolean hasPassedGate() {
    return gatePassed;
  }

  public void markGatePassed() {
    gatePassed = true;
  }

  /** Blocks until each stream that is queued now has had one attempt to catch up. */
  public void drainQueue() {
    int queuedCount;
    synchronized (queuedStreams) {
      queuedCount = queuedStreams.size();
    }
    for (int count = 0; count < queuedCount; count += BATCH_STREAM_COUNT) {
      processQueuedBatch();
    }
  }

  /**
   * Lets streams catch up, and returns by stream ID the lag of those that stay above {@link
   * #MAX_LAG_RECORD_COUNT}. It blocks, but never waits for a stream's operations. An idle stream
   * that can have no snapshot does not count, because it replays its history without a handoff too.
   */
  public Map<String, Long> findLaggingStreams(List<StreamHead> heads) throws InterruptedException {
    List<HistoryStart> streams = heads.stream().map(this::createStart).toList();
    Map<String, Long> lags = replayer.measureLags(partition, streams, TARGET_LAG_RECORD_COUNT);
    for (int attempt = 0; attempt < MAX_GATE_ATTEMPT_COUNT && !lags.isEmpty(); attempt++) {
      partition.getEnvironment().sleepFor(POLL_INTERVAL.multipliedBy(attempt));
      Set<String> laggingIds = lags.keySet();
      streams = streams.stream().filter(start -> laggingIds.contains(start.getStreamId())).toList();
      Set<String> unstorableIds = new HashSet<>();
      catchUpStreams(streams, unstorableIds::add);
      lags = replayer.measureLags(partition, streams, MAX_LAG_RECORD_COUNT);
      lags.keySet().removeAll(unstorableIds);
      lags.keySet().removeIf(unreplayableStreamIds::contains);
    }
    return lags;
  }

  public boolean followsStream(StreamHead head) {
    return isRunning() && !head.hasParking() && !targets.getRelease(head).isEmpty();
  }

  /** Queues a stream that has advanced to {@code head} without a standby state. Does not block. */
  public void queueStream(StreamHead head) {
    if (!unreplayableStreamIds.contains(head.getStreamId())) {
      synchronized (queuedStreams) {
        if (queuedStreams.size() < MAX_TRACKED_STREAM_COUNT) {
          queuedStreams.computeIfAbsent(head.getStreamId(), _ -> createStart(head));
        }
      }
    }
  }

  /** Returns when the standby has stopped. */
  void followStreams() throws InterruptedException {
    while (isRunning()) {
      if (processQueuedBatch() < BATCH_STREAM_COUNT) {
        partition.getEnvironment().sleepFor(POLL_INTERVAL);
      }
    }
  }

  /** Returns the number of streams that were replayed. They stay queued meanwhile. */
  private int processQueuedBatch() {
    List<HistoryStart> batch = new ArrayList<>();
    batchLock.lock();
    try {
      synchronized (queuedStreams) {
        queuedStreams.values().stream().limit(BATCH_STREAM_COUNT).forEach(batch::add);
      }
      catchUpStreams(batch, _ -> {});
      return batch.size();
    } catch (PinlogException | OutOfMemoryError e) {
      LOG.debug("Partition {}: a standby batch failed", partition.getGroupId(), e);
      return 0;
    } finally {
      synchronized (queuedStreams) {
        Lists.transform(batch, HistoryStart::getStreamId).forEach(queuedStreams::remove);
      }
      batchLock.unlock();
    }
  }

  private void catchUpStreams(List<HistoryStart> streams, Consumer<String> unstorableIds) {
    if (!isRunning()) {
      return;
    }
    try {
      replayer.catchUpStreams(partition, streams, unstorableIds);
    } catch (PinlogException e) {
      if (!HistoryReplayer.isReplayFailure(e)
          && e.getCode() != ErrorCode.NOT_FOUND
          && e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      } else if (streams.size() > 1) {
        streams.forEach(stream -> catchUpStreams(List.of(stream), unstorableIds));
      } else if (unreplayableStreamIds.size() < MAX_TRACKED_STREAM_COUNT) {
        unreplayableStreamIds.add(streams.getFirst().getStreamId());
      }
    }
  }

  private HistoryStart createStart(StreamHead head) {
    return HistoryReplayer.createStart(head.getStreamId(), targets.getRelease(head));
  }
}
