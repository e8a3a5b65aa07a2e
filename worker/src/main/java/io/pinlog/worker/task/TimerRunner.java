package io.pinlog.worker.task;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PendingTask;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.engine.task.TaskRecords;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fires the due timers of one partition, with one thread per stream. Only a stream's state knows
 * their order, and it refuses a timer that is not its first. Thread-safe.
 *
 * <p>A stream can keep starting timers that are already due. So it leaves its task's thread and
 * quota after a few batches, and takes turns with the other such streams of its type.
 */
final class TimerRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TimerRunner.class);
  private static final int MAX_BATCH_COUNT = 512;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int INITIAL_BATCH_COUNT = 2;
  private static final int MAX_ROTATION_THREAD_COUNT = 64;
  private static final int MAX_ROTATION_STREAM_COUNT = 100_000;
  private static final int MAX_OFFERED_BYTES = 128 << 10;
  private static final long NONE_OFFERED = Long.MIN_VALUE;

  private record TimerKey(String streamId, String taskId, long position) {}

  private final OwnedPartition partition;
  private final StreamService streams;
  private final StoreClient store;
  // For each stream with a thread or in a rotation: the latest due time of the timers left to it.
  private final Map<String, Long> offeredDueTimesMs = new ConcurrentHashMap<>();

  /** Saves reading the records that started the offered timers. It is cleared when it is full. */
  private final Map<TimerKey, Task> offeredTimers = new ConcurrentHashMap<>();

  private final AtomicLong offeredBytes = new AtomicLong();
  private final Map<String, Rotation> rotationsByType = new ConcurrentHashMap<>();

  TimerRunner(OwnedPartition partition, StreamService streams, StoreClient store) {
    this.partition = partition;
    this.streams = streams;
    this.store = store;
  }

  /** Leaves {@code timer} to its stream's running thread, if there is one. It does not block. */
  boolean offerTimer(Task timer) {
    boolean isAccepted =
        offeredDueTimesMs.computeIfPresent(
                timer.getStreamId(), (_, dueTimeMs) -> Math.max(dueTimeMs, timer.getDueTimeMs()))
            != null;
    if (isAccepted && timer.getSerializedSize() <= MAX_OFFERED_BYTES) {
      if (offeredBytes.addAndGet(timer.getSerializedSize()) > MAX_OFFERED_BYTES) {
        offeredBytes.set(0);
        offeredTimers.clear();
      }
      offeredTimers.put(
          new TimerKey(timer.getStreamId(), timer.getTaskId(), timer.getPosition()), timer);
    }
    return isAccepted;
  }

  /**
   * Fires {@code timer}, its stream's earlier timers, and those offered meanwhile. After an
   * exception, a later scan finds the remaining ones.
   */
  void fireTimers(Task timer) {
    String streamId = timer.getStreamId();
    while (offeredDueTimesMs.putIfAbsent(streamId, NONE_OFFERED) != null) {
      if (offerTimer(timer)) {
        return;
      }
    }
    try {
      if (!awaitStep(startStep(timer))) {
        offerTimer(timer);
      }
      StreamTimers remaining = new StreamTimers(streamId);
      for (int batchCount = 0; remaining.fireBatch(); ) {
        if (++batchCount == INITIAL_BATCH_COUNT) {
          rotationsByType
              .computeIfAbsent(StreamIds.getType(streamId), _ -> new Rotation())
              .addStream(streamId);
          return;
        }
      }
    } catch (RuntimeException | Error e) {
      offeredDueTimesMs.remove(streamId);
      throw e;
    }
  }

  /** The offered timers of one stream. Not thread-safe. */
  private final class StreamTimers {
    private final String streamId;
    // One record may have started all of the timers, so it is not read again for each batch.
    private @Nullable StreamRecord record;

    StreamTimers(String streamId) {
      this.streamId = streamId;
    }

    /** Returns false, and stops accepting offers, if no offered timer is pending. */
    boolean fireBatch() {
      long timeMs = offeredDueTimesMs.getOrDefault(streamId, NONE_OFFERED);
      List<PendingTask> timers =
          timeMs == NONE_OFFERED
              ? List.of()
              : Futures.await(streams.listDueTimers(partition, streamId, timeMs, MAX_BATCH_COUNT));
      if (timers.isEmpty()) {
        return !offeredDueTimesMs.remove(streamId, timeMs);
      }
      List<CompletableFuture<?>> steps = new ArrayList<>();
      record = startSteps(streamId, timers, record, steps);
      steps.forEach(TimerRunner::awaitStep);
      return true;
    }
  }

  /** The streams of one type that fire one batch each, round-robin. Thread-safe. */
  private final class Rotation {
    private final Queue<String> streamIds = new ArrayDeque<>();
    private int threadCount;

    synchronized void addStream(String streamId) {
      if (streamIds.size() >= MAX_ROTATION_STREAM_COUNT) {
        // A later scan finds its timers.
        offeredDueTimesMs.remove(streamId);
        return;
      }
      streamIds.add(streamId);
      if (threadCount < MAX_ROTATION_THREAD_COUNT) {
        threadCount++;
        partition.startThread(this::serveStreams);
      }
    }

    private void serveStreams() {
      StreamTimers timers = switchStream(null);
      while (timers != null && !partition.isRevoked()) {
        boolean hasTimers = false;
        try {
          hasTimers = timers.fireBatch();
        } catch (RuntimeException | OutOfMemoryError e) {
          LOG.debug("Stream {}: leaving its timers to a later scan", timers.streamId, e);
          offeredDueTimesMs.remove(timers.streamId);
        }
        timers = switchStream(hasTimers ? timers : null);
      }
    }

    /** Returns the stream whose turn is next, or null if the calling thread must end. */
    private synchronized @Nullable StreamTimers switchStream(@Nullable StreamTimers unfinished) {
      String nextId = streamIds.poll();
      if (nextId == null) {
        threadCount -= unfinished == null ? 1 : 0;
        return unfinished;
      }
      if (unfinished != null) {
        streamIds.add(unfinished.streamId);
      }
      return new StreamTimers(nextId);
    }
  }

  /**
   * Queues a prefix of {@code timers} in order, with the events from their starting records. Adds
   * them to {@code steps}, and returns the last of those records.
   */
  private @Nullable StreamRecord startSteps(
      String streamId,
      List<PendingTask> timers,
      @Nullable StreamRecord lastRecord,
      List<CompletableFuture<?>> steps) {
    StreamRecord record = lastRecord;
    long byteCount = 0;
    while (steps.size() < timers.size() && byteCount < MAX_BATCH_BYTES) {
      PendingTask timer = timers.get(steps.size());
      Task task =
          offeredTimers.remove(new TimerKey(streamId, timer.getTaskId(), timer.getPosition()));
      if (task == null) {
        if (record == null || record.getPosition() != timer.getPosition()) {
          record = Futures.await(store.readRecord(streamId, timer.getPosition()));
        }
        int index = timer.getDecisionIndex();
        task = Tasks.createTask(streamId, timer.getPosition(), index, record);
      }
      byteCount += task.getSerializedSize();
      steps.add(startStep(task));
    }
    return record;
  }

  private CompletableFuture<?> startStep(Task timer) {
    return streams.finishTask(
        partition,
        timer,
        timeMs -> TaskRecords.createTimerFired(timer, Math.max(timeMs, timer.getDueTimeMs())));
  }

  /** Returns false if another timer must fire first. */
  private static boolean awaitStep(CompletableFuture<?> step) {
    try {
      Futures.await(step);
      return true;
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
      return false;
    }
  }
}
