package io.pinlog.worker.task;

import static io.pinlog.worker.task.TaskQuotas.computeWeight;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.pinlog.api.PinlogException;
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
 * <p>{@link TaskQuotas} limits the running tasks. A task does not count during its backoff. Of the
 * signals from one stream to another, one runs at a time.
 */
final class TaskDispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(TaskDispatcher.class);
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

  private record SignalRoute(String sourceId, String targetId) {}

  private record RetryState(int failureCount, long dueNanos) {}

  private final OwnedPartition partition;
  private final WorkerEnvironment environment;
  private final TaskRunner runner;
  private final TimerRunner timers;
  private final Consumer<Task> scanRequester;

  // Guarded by this.
  private final Map<TaskKey, TaskQuotas.Admission> runningTasks = new HashMap<>();
  private final TaskQuotas quotas;
  private final Set<SignalRoute> truncatedRoutes = new HashSet<>();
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
      LargeTaskBudget budget,
      Consumer<Task> scanRequester) {
    this.partition = partition;
    this.environment = partition.getEnvironment();
    this.runner = runner;
    this.timers = timers;
    this.quotas = new TaskQuotas(budget);
    this.scanRequester = scanRequester;
  }

  /**
   * Starts {@code task}, unless it is running, in its backoff or over its quota. Returns false if
   * it is over its quota. {@code firstQueue} applies to a first attempt. It does not block.
   */
  synchronized boolean offerTask(Task task, TaskQueue firstQueue) {
    TaskKey key = createKey(task);
    RetryState retry = findRetryState(key, task);
    if (partition.isRevoked()
        || runningTasks.containsKey(key)
        || (retry != null && retry.dueNanos() - environment.getNanoTime() > 0)
        || (TaskTable.isTimer(task) && timers.offerTimer(task))) {
      return true;
    }
    NavigableSet<Task> queue = isSignal(task) ? successors.get(createRoute(task)) : null;
    if (queue != null) {
      addSuccessor(queue, task);
      return true;
    }
    int failureCount = retry == null ? 0 : retry.failureCount();
    TaskQuotas.Admission admission =
        quotas.admitTask(
            task,
            retry == null ? firstQueue : TaskQueue.getRetryQueue(failureCount),
            retry == null ? null : retry.dueNanos(),
            environment.getNanoTime());
    if (admission == null) {
      return false;
    }
    runningTasks.put(key, admission);
    if (isSignal(task)) {
      successors.put(createRoute(task), new TreeSet<>(DECISION_ORDER));
    }
    partition.startThread(() -> runAttempt(task, admission.queue(), failureCount));
    return true;
  }

  /** Returns whether another full scan would start retries that this one could not. */
  synchronized boolean finishFullScan() {
    return quotas.finishFullScan(environment.getNanoTime());
  }

  /** Returns the worker's budget that attempts still hold. Call it after the revocation. */
  synchronized void releaseAdmissions() {
    runningTasks.values().forEach(quotas::releaseTask);
    runningTasks.clear();
  }

  /** Ends the backoff of {@code task}, and offers it. Returns false if it is over its quota. */
  synchronized boolean retryTask(Task task) {
    TaskKey key = createKey(task);
    RetryState retry = findRetryState(key, task);
    if (retry != null) {
      retryStates.put(key, createRetryState(retry.failureCount(), Duration.ZERO));
    }
    return offerTask(task, TaskQueue.PUNCTUAL);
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
      truncatedRoutes.add(createRoute(task));
    }
  }

  private void runAttempt(Task task, TaskQueue queue, int failureCount)
      throws InterruptedException {
    boolean finished = false;
    RetryState retry = null;
    try {
      switch (runner.runAttempt(task, queue, failureCount + 1)) {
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
    TaskQuotas.Admission admission = runningTasks.remove(key);
    if (admission == null) {
      return;
    }
    boolean needsScan = quotas.releaseTask(admission);
    if (isSignal(task) && !startSuccessor(task, finished)) {
      // A retried signal has also left its successors in the store.
      needsScan |= truncatedRoutes.remove(createRoute(task)) && finished;
      needsScan |= finished && retryStates.getIfPresent(key) != null;
    }
    if (needsScan && (finished || retry != null)) {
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
    successorBytes -= queue.stream().mapToLong(TaskQuotas::computeWeight).sum();
    if (!finished && DECISION_ORDER.compare(task, queue.first()) < 0) {
      return false;
    }
    // The first signal of a busy route must not keep the quota from a route that waits for it.
    queue.forEach(successor -> offerTask(successor, TaskQueue.BULK));
    return successors.containsKey(createRoute(task));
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
    offerTask(task, TaskQueue.PUNCTUAL);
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
}
