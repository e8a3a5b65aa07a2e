package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Task;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the due tasks of one partition, and runs each attempt on a thread of its own. The store is
 * the queue: a task that is not admitted stays there until a scan offers it again. Thread-safe.
 *
 * <p>Each effect handler, and each stream type's timers and signals, has its own quota. A task does
 * not count against the quota during its backoff, and retries get only half of it, so slow or
 * failing tasks do not starve others.
 */
final class TaskDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(TaskDispatcher.class);
  private static final int TASK_OVERHEAD_BYTES = 4 << 10;
  private static final long QUOTA_BYTES = 2 << 20;
  private static final long MAX_DELAYED_BYTES = 4 << 20;
  private static final int MAX_RETRY_STATE_COUNT = 100_000;
  private static final Duration ERROR_BACKOFF = Duration.ofMillis(250);

  private record TaskKey(String streamId, String taskId, long position) {}

  private record QuotaKey(String streamType, DecisionKind kind, String effectName) {}

  private record SignalRoute(String sourceId, String targetId) {}

  private record RetryState(int failureCount, long dueNanos) {}

  private final OwnedPartition partition;
  private final TaskRunner runner;
  private final Runnable scanRequester;

  // Guarded by this.
  private final Set<TaskKey> runningTasks = new HashSet<>();
  private final Map<QuotaKey, Long> usedBytes = new HashMap<>();
  private final Set<QuotaKey> backloggedQuotas = new HashSet<>();
  private final Map<SignalRoute, CountDownLatch> lastSignals = new HashMap<>();
  private final Cache<TaskKey, RetryState> retryStates =
      Caffeine.newBuilder().maximumSize(MAX_RETRY_STATE_COUNT).executor(Runnable::run).build();
  private long delayedBytes;

  /** Calls {@code scanRequester} when there is room for tasks that were left in the store. */
  TaskDispatcher(OwnedPartition partition, TaskRunner runner, Runnable scanRequester) {
    this.partition = partition;
    this.runner = runner;
    this.scanRequester = scanRequester;
  }

  /**
   * Starts {@code task}, unless it is running, in its backoff or over its quota. It does not block.
   */
  synchronized void offerTask(Task task) {
    TaskKey key = new TaskKey(task.getStreamId(), task.getTaskId(), task.getPosition());
    RetryState retry = retryStates.getIfPresent(key);
    if (runningTasks.contains(key) || (retry != null && retry.dueNanos() - System.nanoTime() > 0)) {
      return;
    }
    QuotaKey quota = createQuotaKey(task);
    if (usedBytes.getOrDefault(quota, 0L) >= (retry == null ? QUOTA_BYTES : QUOTA_BYTES / 2)) {
      backloggedQuotas.add(quota);
      return;
    }
    CountDownLatch ended = new CountDownLatch(1);
    CountDownLatch predecessor = isSignal(task) ? lastSignals.get(createRoute(task)) : null;
    int failureCount = retry == null ? 0 : retry.failureCount();
    partition.startThread(
        () -> {
          try {
            if (predecessor != null) {
              predecessor.await();
            }
            runAttempt(task, key, failureCount);
          } finally {
            ended.countDown();
            releaseTask(task, key, ended);
          }
        });
    runningTasks.add(key);
    usedBytes.merge(quota, computeWeight(task), Long::sum);
    if (isSignal(task)) {
      lastSignals.put(createRoute(task), ended);
    }
  }

  private void runAttempt(Task task, TaskKey key, int failureCount) throws InterruptedException {
    try {
      switch (runner.runAttempt(task, failureCount + 1)) {
        case TaskOutcome.Finished _ -> recordProgress(task, key);
        case TaskOutcome.Failed failed -> recordRetry(key, failureCount + 1, failed.backoff());
        case TaskOutcome.Skipped _ -> recordSkip(task, key);
      }
    } catch (PinlogException e) {
      if (!e.isRetryable() && e.getCode() != ErrorCode.STREAM_PARKED) {
        LOG.warn("Stream {}: task {} failed", task.getStreamId(), task.getTaskId(), e);
      }
      recordRetry(key, failureCount, ERROR_BACKOFF);
    }
  }

  private void recordRetry(TaskKey key, int failureCount, Duration backoff) {
    retryStates.put(
        key,
        new RetryState(failureCount, System.nanoTime() + TimeUnit.NANOSECONDS.convert(backoff)));
  }

  /**
   * A skipped signal may be waiting for an earlier one, so it is found again after the next
   * delivery.
   */
  private synchronized void recordSkip(Task task, TaskKey key) {
    retryStates.invalidate(key);
    if (isSignal(task)) {
      backloggedQuotas.add(createQuotaKey(task));
    }
  }

  private synchronized void recordProgress(Task task, TaskKey key) {
    retryStates.invalidate(key);
    QuotaKey quota = createQuotaKey(task);
    if (usedBytes.getOrDefault(quota, 0L) - computeWeight(task) < QUOTA_BYTES / 2
        && backloggedQuotas.remove(quota)) {
      scanRequester.run();
    }
  }

  private synchronized void releaseTask(Task task, TaskKey key, CountDownLatch ended) {
    runningTasks.remove(key);
    usedBytes.merge(createQuotaKey(task), -computeWeight(task), Long::sum);
    lastSignals.remove(createRoute(task), ended);
    // Beyond MAX_DELAYED_BYTES, a retry starts with the first scan after its backoff.
    RetryState retry = retryStates.getIfPresent(key);
    if (retry != null && delayedBytes < MAX_DELAYED_BYTES) {
      delayedBytes += computeWeight(task);
      partition.startThread(
          () -> {
            TimeUnit.NANOSECONDS.sleep(retry.dueNanos() - System.nanoTime());
            offerDelayedTask(task);
          });
    }
  }

  private synchronized void offerDelayedTask(Task task) {
    delayedBytes -= computeWeight(task);
    offerTask(task);
  }

  private static boolean isSignal(Task task) {
    return task.getDecision().getKind() == DecisionKind.SEND_SIGNAL;
  }

  private static SignalRoute createRoute(Task task) {
    return new SignalRoute(task.getStreamId(), task.getDecision().getName());
  }

  private static QuotaKey createQuotaKey(Task task) {
    DecisionKind kind = task.getDecision().getKind();
    return new QuotaKey(
        StreamIds.getType(task.getStreamId()),
        kind,
        kind == DecisionKind.SCHEDULE_EFFECT ? task.getDecision().getName() : "");
  }

  private static long computeWeight(Task task) {
    return (long) task.getSerializedSize() + TASK_OVERHEAD_BYTES;
  }
}
