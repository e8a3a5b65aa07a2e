package io.pinlog.worker.task;

import io.pinlog.api.PinlogException;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fires the due timers of one partition, with one thread per stream. Only a stream's state knows
 * their order, and it refuses a timer that is not its first. Thread-safe.
 */
final class TimerRunner {
  private static final int MAX_BATCH_COUNT = 512;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long NONE_OFFERED = Long.MIN_VALUE;

  private final OwnedPartition partition;
  private final StreamService streams;
  private final StoreClient store;
  // For each stream with a running thread: the latest due time of the timers left to that thread.
  private final Map<String, Long> offeredDueTimesMs = new ConcurrentHashMap<>();

  TimerRunner(OwnedPartition partition, StreamService streams, StoreClient store) {
    this.partition = partition;
    this.streams = streams;
    this.store = store;
  }

  /** Leaves {@code timer} to its stream's running thread, if there is one. It does not block. */
  boolean offerTimer(Task timer) {
    return offeredDueTimesMs.computeIfPresent(
            timer.getStreamId(), (_, dueTimeMs) -> Math.max(dueTimeMs, timer.getDueTimeMs()))
        != null;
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
      long firedTimeMs = NONE_OFFERED;
      while (!offeredDueTimesMs.remove(streamId, firedTimeMs)) {
        firedTimeMs = offeredDueTimesMs.getOrDefault(streamId, NONE_OFFERED);
        fireDueTimers(streamId, firedTimeMs);
      }
    } catch (RuntimeException | Error e) {
      offeredDueTimesMs.remove(streamId);
      throw e;
    }
  }

  private void fireDueTimers(String streamId, long timeMs) {
    // One record may have started all of the timers, so it is not read again for each batch.
    StreamRecord record = null;
    while (true) {
      List<PendingTask> timers =
          Futures.await(streams.listDueTimers(partition, streamId, timeMs, MAX_BATCH_COUNT));
      if (timers.isEmpty()) {
        return;
      }
      List<CompletableFuture<?>> steps = new ArrayList<>();
      record = startSteps(streamId, timers, record, steps);
      steps.forEach(TimerRunner::awaitStep);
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
      if (record == null || record.getPosition() != timer.getPosition()) {
        record = Futures.await(store.readRecord(streamId, timer.getPosition()));
      }
      int index = timer.getDecisionIndex();
      Task task =
          Tasks.createTask(streamId, timer.getPosition(), index, record.getDecisions(index));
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
