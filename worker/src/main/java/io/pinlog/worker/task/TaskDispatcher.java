package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.TaskTable;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.engine.task.AttemptResult;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Admits the due tasks of one partition, and runs each attempt on a thread of its own. The store is
 * the queue: a task that is not admitted stays there until a scan offers it again. Thread-safe.
 *
 * <p>Each effect handler, and each stream type's timers and signals, has its own quota. A task does
 * not count against the quota during its backoff, and retries get only half of it, so slow or
 * failing tasks do not starve others. Of the signals from one stream to another, one runs at a
 * time.
 */
final class TaskDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(TaskDispatcher.class);
  private static final int TASK_OVERHEAD_BYTES = 4 << 10;
  private static final long QUOTA_BYTES = 2 << 20;
  private static final long MAX_WAITING_BYTES = 4 << 20;
  private static final int MAX_SUCCESSOR_COUNT = 128;
  private static final int MAX_RETRY_STATE_COUNT = 100_000;
  private static final Duration ERROR_BACKOFF = Duration.ofMillis(250);

  // The IDs of one record's signals differ only in a trailing decimal index.
  private static final Comparator<Task> DECISION_ORDER =
      Comparator.comparingLong(Task::getPosition)
          .thenComparingInt(task -> task.getTaskId().length())
          .thenComparing(Task::getTaskId);

  private record TaskKey(String streamId, String taskId, long position) {}

  private record QuotaKey(String streamType, TaskKind kind, String effectName) {}

  private record SignalRoute(String sourceId, String targetId) {}

  private record RetryState(int failureCount, long dueNanos) {}

  private final OwnedPartition partition;
  private final WorkerEnvironment environment;
  private final TaskRunner runner;
  private final TimerRunner timers;
  private final Consumer<Task> scanRequester;

  // Guarded by this.
  private final Set<TaskKey> runningTasks = new HashSet<>();
  private final Map<QuotaKey, Long> usedBytes = new HashMap<>();
  private final Set<QuotaKey> backloggedQuotas = new HashSet<>();
  // Has an entry while a signal of the route runs.
  private final Map<SignalRoute, NavigableSet<Task>> successors = new HashMap<>();
  private final Cache<TaskKey, RetryState> retryStates =
      Caffeine.newBuilder().maximumSize(MAX_RETRY_STATE_COUNT).executor(Runnable::run).build();
  private long successorBytes;
  private long delayedBytes;

  /**
   * Passes a finished task to {@code scanRequester} when its quota has room for tasks that were
   * left in the store.
   */
  TaskDispatcher(
      OwnedPartition partition,
      TaskRunner runner,
      TimerRunner timers,
      Consumer<Task> scanRequester) {
    this.partition = partition;
    this.environment = partition.getEnvironment();
    this.runner = runner;
    this.timers = timers;
    this.scanRequester = scanRequester;
  }

  /**
   * Starts {@code task}, unless it is running, in its backoff or over its quota. Returns false if
   * it is over its quota. It does not block.
   */
  synchronized boolean offerTask(Task task) {
    TaskKey key = createKey(task);
    RetryState retry = findRetryState(key, task);
    if (runningTasks.contains(key)
        || (retry != null && retry.dueNanos() - environment.getNanoTime() > 0)
        || (TaskTable.isTimer(task) && timers.offerTimer(task))) {
      return true;
    }
    NavigableSet<Task> queue = isSignal(task) ? successors.get(createRoute(task)) : null;
    QuotaKey quota = createQuotaKey(task);
    if (queue != null) {
      addSuccessor(queue, task);
    } else if (usedBytes.getOrDefault(quota, 0L)
        >= (retry == null ? QUOTA_BYTES : QUOTA_BYTES / 2)) {
      backloggedQuotas.add(quota);
      return false;
    } else {
      partition.startThread(() -> runAttempt(task, retry == null ? 0 : retry.failureCount()));
      runningTasks.add(key);
      usedBytes.merge(quota, computeWeight(task), Long::sum);
      if (isSignal(task)) {
        successors.put(createRoute(task), new TreeSet<>(DECISION_ORDER));
      }
    }
    return true;
  }

  /** Ends the backoff of {@code task}, and offers it. */
  synchronized void retryTask(Task task) {
    TaskKey key = createKey(task);
    RetryState retry = findRetryState(key, task);
    if (retry != null) {
      retryStates.put(key, createRetryState(retry.failureCount(), Duration.ZERO));
    }
    offerTask(task);
  }

  /** Continues from the attempts that an earlier owner has stored. */
  private @Nullable RetryState findRetryState(TaskKey key, Task task) {
    RetryState retry = retryStates.getIfPresent(key);
    TaskAttempts stored = task.getAttempts();
    if (stored.getFailedCount() > (retry == null ? 0 : retry.failureCount())) {
      // The earlier owner's clock may be ahead. A signal is retried after every handoff.
      long elapsedMs = Math.max(0, environment.getTimeMs() - stored.getFailureTimeMs());
      long backoffMs = isSignal(task) ? 0 : Math.max(0, stored.getBackoffMs() - elapsedMs);
      retry = createRetryState(stored.getFailedCount(), Duration.ofMillis(backoffMs));
      retryStates.put(key, retry);
    }
    return retry;
  }

  /** Ends the backoff of every signal, so that the next scan starts it. */
  synchronized void resetSignalBackoffs() {
    retryStates
        .asMap()
        .replaceAll(
            (key, retry) ->
                key.taskId().startsWith(Tasks.SIGNAL_ID_PREFIX)
                    ? createRetryState(retry.failureCount(), Duration.ZERO)
                    : retry);
  }

  /** Keeps the earliest signals, in whatever order the scan lists them. */
  private void addSuccessor(NavigableSet<Task> queue, Task task) {
    successorBytes += queue.add(task) ? computeWeight(task) : 0;
    while (queue.size() > (successorBytes > MAX_WAITING_BYTES ? 1 : MAX_SUCCESSOR_COUNT)) {
      successorBytes -= computeWeight(queue.removeLast());
      backloggedQuotas.add(createQuotaKey(task));
    }
  }

  private void runAttempt(Task task, int failureCount) throws InterruptedException {
    boolean finished = false;
    RetryState retry = null;
    try {
      switch (runner.runAttempt(task, failureCount + 1)) {
        case AttemptResult.Finished _ -> finished = true;
        case AttemptResult.Failed(TaskAttempts attempts) ->
            retry = createRetryState(failureCount + 1, Duration.ofMillis(attempts.getBackoffMs()));
        case AttemptResult.Skipped _ -> {}
      }
    } catch (PinlogException e) {
      // A stream is deleted only after its last task has finished.
      finished = e.getCode() == ErrorCode.STREAM_DELETED;
      if (!finished && !e.isRetryable() && e.getCode() != ErrorCode.STREAM_PARKED) {
        LOG.warn("Stream {}: task {} failed", task.getStreamId(), task.getTaskId(), e);
      }
      retry = createRetryState(failureCount, ERROR_BACKOFF);
    } finally {
      releaseTask(task, finished, retry);
    }
  }

  private synchronized void releaseTask(Task task, boolean finished, @Nullable RetryState retry) {
    TaskKey key = createKey(task);
    QuotaKey quota = createQuotaKey(task);
    runningTasks.remove(key);
    long remainingBytes = usedBytes.merge(quota, -computeWeight(task), Long::sum);
    boolean hasSuccessor = isSignal(task) && startSuccessor(task, finished);
    if (finished
        && !hasSuccessor
        && remainingBytes < QUOTA_BYTES / 2
        && backloggedQuotas.remove(quota)) {
      scanRequester.accept(task);
    }
    if (finished) {
      retryStates.invalidate(key);
    } else if (retry != null) {
      retryStates.put(key, retry);
      scheduleRetry(task, retry);
    }
  }

  /**
   * Continues the route, unless its next signal would have to wait for the unfinished {@code task}.
   */
  private boolean startSuccessor(Task task, boolean finished) {
    NavigableSet<Task> queue = successors.remove(createRoute(task));
    if (queue == null || queue.isEmpty()) {
      return false;
    }
    successorBytes -= queue.stream().mapToLong(TaskDispatcher::computeWeight).sum();
    if (!finished && DECISION_ORDER.compare(task, queue.first()) < 0) {
      backloggedQuotas.add(createQuotaKey(task));
      return false;
    }
    queue.forEach(this::offerTask);
    return true;
  }

  /** Beyond the memory limit, a retry starts with the first scan after its backoff. */
  private void scheduleRetry(Task task, RetryState retry) {
    if (delayedBytes < MAX_WAITING_BYTES) {
      delayedBytes += computeWeight(task);
      partition.startThread(
          () -> {
            environment.sleepFor(Duration.ofNanos(retry.dueNanos() - environment.getNanoTime()));
            offerDelayedTask(task);
          });
    }
  }

  private synchronized void offerDelayedTask(Task task) {
    delayedBytes -= computeWeight(task);
    offerTask(task);
  }

  private RetryState createRetryState(int failureCount, Duration backoff) {
    return new RetryState(
        failureCount, environment.getNanoTime() + TimeUnit.NANOSECONDS.convert(backoff));
  }

  private static boolean isSignal(Task task) {
    return TaskKind.getKind(task).getOrder() == TaskKind.Order.PER_RECEIVER;
  }

  private static TaskKey createKey(Task task) {
    return new TaskKey(task.getStreamId(), task.getTaskId(), task.getPosition());
  }

  private static SignalRoute createRoute(Task task) {
    return new SignalRoute(task.getStreamId(), task.getDecision().getName());
  }

  private static QuotaKey createQuotaKey(Task task) {
    TaskKind kind = TaskKind.getKind(task);
    return new QuotaKey(
        StreamIds.getType(task.getStreamId()),
        kind,
        switch (kind) {
          case EFFECT -> task.getDecision().getName();
          case TIMER, SIGNAL -> "";
        });
  }

  private static long computeWeight(Task task) {
    return (long) task.getSerializedSize() + TASK_OVERHEAD_BYTES;
  }
}
