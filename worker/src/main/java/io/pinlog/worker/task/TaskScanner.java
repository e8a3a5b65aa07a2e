package io.pinlog.worker.task;

import static io.pinlog.api.TaskTable.isTimer;

import com.google.common.collect.Sets;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskTable;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListDueTasksRequest;
import io.pinlog.api.v1.ListDueTasksResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.engine.task.Leases;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import io.pinlog.worker.stream.StreamService;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the due tasks of one partition, without rehydrating any stream. Thread-safe.
 *
 * <p>A task that is due when its step commits is offered at once. One thread reads the tasks that
 * have just become due, so timers are punctual behind any backlog; it sleeps until the next known
 * due time. Another reads all overdue tasks, which alone guarantees that every task runs. A stream
 * type with a backlog of timers gets a third thread, which reads them as fast as they fire. The
 * scan of all overdue tasks skips them meanwhile.
 */
public final class TaskScanner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskScanner.class);
  private static final Duration RECENT_SCAN_INTERVAL = Duration.ofMillis(100);
  private static final Duration FULL_SCAN_INTERVAL = Duration.ofSeconds(1);

  /** Below the store's lookahead, so that each due time is known in advance. */
  private static final Duration IDLE_SCAN_INTERVAL = Duration.ofSeconds(5);

  private static final long MIN_FULL_SCAN_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();

  private static final int BACKLOG_TIMER_COUNT = 256;
  private static final int MAX_RECENT_SCAN_COUNT = 2;
  private static final int UNPACED_PAUSE_FACTOR = 4;

  private final OwnedPartition partition;
  private final StoreClient store;

  /** Lists tasks without a read barrier, which takes as long as a commit. */
  private final StoreClient localStore;

  private final TaskRunner runner;
  private final RemoteTasks remoteTasks;
  private final LeaseService leases;
  private final TaskDispatcher dispatcher;
  private final WorkerEnvironment environment;
  private final WakeupSignal scanRequests;
  private final WakeupSignal dueTimeChanges;
  private final AtomicLong nextDueTimeMs = new AtomicLong(Long.MAX_VALUE);
  // By stream type. Each signal wakes the thread that reads the type's timers.
  private final Map<String, WakeupSignal> timerBacklogs = new ConcurrentHashMap<>();

  public TaskScanner(
      OwnedPartition partition,
      RequestExecutor executor,
      RequestExecutor localExecutor,
      StreamService streams,
      EffectRunner effects,
      LargeTaskBudget budget,
      AncestorTerminations ancestors) {
    this.partition = partition;
    this.environment = partition.getEnvironment();
    this.scanRequests = new WakeupSignal(environment);
    this.dueTimeChanges = new WakeupSignal(environment);
    this.store = new StoreClient(executor);
    this.localStore = new StoreClient(localExecutor);
    TimerRunner timers = new TimerRunner(partition, streams, store);
    remoteTasks = new RemoteTasks(partition, effects, executor, localStore, this::scheduleTask);
    leases = new LeaseService(remoteTasks, streams, store);
    this.runner =
        new TaskRunner(
            partition,
            streams,
            effects,
            timers,
            remoteTasks,
            new WorkflowClient(executor),
            store,
            ancestors);
    this.dispatcher = new TaskDispatcher(partition, runner, timers, budget, this::resumeScan);
  }

  /** Scans until the partition is revoked. */
  public void startScanning() {
    partition.startThread(
        () -> {
          try {
            runRecentScans();
          } finally {
            dispatcher.releaseAdmissions();
          }
        });
    partition.startThread(this::runFullScans);
  }

  public void requestFullScan() {
    scanRequests.wakeUp();
  }

  /**
   * Requests a full scan that also starts the signals in backoff, which a deploy may have fixed.
   */
  public void retryPendingSignals() {
    runner.recordHandoff();
    dispatcher.resetSignalBackoffs();
    requestFullScan();
  }

  /** Offers the stored remote effects to their pollers. Call it after each handoff. */
  public void resumeEffectQueues() {
    remoteTasks.resumeQueues();
  }

  public LeaseService getLeaseService() {
    return leases;
  }

  /** The attempt that has changed {@code task} may still be running, so a scan offers it too. */
  private void scheduleTask(Task task) {
    if (task.getDueTimeMs() <= environment.getTimeMs()) {
      dispatcher.offerTask(task, TaskQueue.PUNCTUAL);
    }
    recordDueTime(task.getDueTimeMs());
  }

  /** Starts a pending effect or signal without waiting for its backoff. It does not block. */
  public void retryTask(Task task) {
    long timeMs = environment.getTimeMs();
    // The backoff of a remote effect is its due time, before which no scan would offer it again.
    if (!dispatcher.retryTask(task)
        && task.hasRemote()
        && !task.getRemote().hasLease()
        && task.getDueTimeMs() > timeMs) {
      partition.startThread(
          () -> {
            try {
              remoteTasks.replaceTask(task, Leases.releaseTask(task, timeMs));
            } catch (PinlogException e) {
              LOG.debug(
                  "Stream {}: cannot end the backoff of {}",
                  task.getStreamId(),
                  task.getTaskId(),
                  e);
            }
          });
    }
  }

  /** Returns why this worker's last attempt at a pending delivery failed. */
  public Optional<Failure> findLastFailure(DeliveryId id) {
    return runner.findLastFailure(id);
  }

  /** Offers the due tasks that committed {@code records} have created. It does not block. */
  public void offerNewTasks(String streamId, List<StreamRecord> records) {
    if (records.stream().allMatch(record -> record.getDecisionsCount() == 0)) {
      return;
    }
    long nowMs = environment.getTimeMs();
    for (Task task : TaskTable.listCreatedTasks(streamId, records)) {
      // A task that a later append deletes is dropped when it is about to run.
      if (task.getDueTimeMs() <= nowMs) {
        if (!dispatcher.offerTask(task, TaskQueue.PUNCTUAL)) {
          // The store has it, and a scan offers it to another quota.
          requestFullScan();
        }
      } else {
        recordDueTime(task.getDueTimeMs());
      }
    }
  }

  private void runRecentScans() throws InterruptedException {
    long scannedTimeMs = environment.getTimeMs();
    Semaphore scanPermits = new Semaphore(MAX_RECENT_SCAN_COUNT);
    while (!partition.isRevoked()) {
      long nowMs = environment.getTimeMs();
      long dueTimeMs = nextDueTimeMs.get();
      if (dueTimeMs > nowMs) {
        // The wait is bounded, because the wall clock may jump.
        dueTimeChanges.awaitWakeup(
            Duration.ofMillis(Math.min(dueTimeMs, nowMs + IDLE_SCAN_INTERVAL.toMillis()) - nowMs));
        continue;
      }
      long minDueTimeMs = Math.min(scannedTimeMs + 1, nextDueTimeMs.getAndSet(Long.MAX_VALUE));
      // Skipping a burst takes many pages, for which later timers must not wait.
      scanPermits.acquire();
      partition.startThread(
          () -> {
            try {
              if (scanTasks(localStore, minDueTimeMs, nowMs, TaskQueue.PUNCTUAL)) {
                recordDueTime(nowMs + 1);
              }
            } finally {
              scanPermits.release();
            }
          });
      scannedTimeMs = nowMs;
      environment.sleepFor(RECENT_SCAN_INTERVAL);
      if (scanPermits.availablePermits() < MAX_RECENT_SCAN_COUNT) {
        // The running scan has not found the next due time yet.
        recordDueTime(nowMs + 1);
      }
    }
  }

  private void recordDueTime(long dueTimeMs) {
    if (dueTimeMs < nextDueTimeMs.get()) {
      nextDueTimeMs.accumulateAndGet(dueTimeMs, Math::min);
      dueTimeChanges.wakeUp();
    }
  }

  private void runFullScans() throws InterruptedException {
    boolean tasksPending = true;
    while (!partition.isRevoked()) {
      scanRequests.awaitWakeup(tasksPending ? FULL_SCAN_INTERVAL : IDLE_SCAN_INTERVAL);
      long startNanos = environment.getNanoTime();
      tasksPending = scanTasks(store, Long.MIN_VALUE, environment.getTimeMs(), TaskQueue.OVERDUE);
      if (dispatcher.finishFullScan()) {
        requestFullScan();
      }
      // A large backlog is scanned for at most half of the time.
      environment.sleepFor(
          Duration.ofNanos(
              Math.max(MIN_FULL_SCAN_INTERVAL_NANOS, environment.getNanoTime() - startNanos)));
    }
  }

  private void resumeScan(Task finished) {
    WakeupSignal backlog = isTimer(finished) ? timerBacklogs.get(getStreamType(finished)) : null;
    (backlog == null ? scanRequests : backlog).wakeUp();
  }

  /** Returns false if no task is due in the range, and true if one is or the scan fails. */
  private boolean scanTasks(
      StoreClient source, long minDueTimeMs, long maxDueTimeMs, TaskQueue queue)
      throws InterruptedException {
    Map<String, Integer> timerCounts = new HashMap<>();
    // A scan of recent tasks skips only a burst in its own range, so later timers are punctual.
    Set<String> skippedTypes =
        new HashSet<>(queue == TaskQueue.PUNCTUAL ? Set.of() : timerBacklogs.keySet());
    return readTasks(
        source,
        minDueTimeMs,
        maxDueTimeMs,
        () -> skippedTypes,
        task -> {
          boolean admitted = dispatcher.offerTask(task, queue);
          if (isTimer(task)
              && (!admitted
                  || timerCounts.merge(getStreamType(task), 1, Integer::sum)
                      >= BACKLOG_TIMER_COUNT)) {
            skippedTypes.add(getStreamType(task));
            startBacklogScan(getStreamType(task));
          }
        });
  }

  private void startBacklogScan(String streamType) {
    WakeupSignal quotaReleases = new WakeupSignal(environment);
    if (timerBacklogs.putIfAbsent(streamType, quotaReleases) == null) {
      partition.startThread(() -> scanBacklog(streamType, quotaReleases));
    }
  }

  private void scanBacklog(String streamType, WakeupSignal quotaReleases)
      throws InterruptedException {
    long startNanos = environment.getNanoTime();
    AtomicBoolean hasWaited = new AtomicBoolean();
    try {
      readTasks(
          store,
          Long.MIN_VALUE,
          environment.getTimeMs(),
          () -> Sets.difference(timerBacklogs.keySet(), Set.of(streamType)),
          task -> {
            while (isTimer(task)
                && getStreamType(task).equals(streamType)
                && !dispatcher.offerTask(task, TaskQueue.OVERDUE)) {
              hasWaited.set(true);
              quotaReleases.awaitWakeup(RECENT_SCAN_INTERVAL);
            }
          });
      // The timers of a few streams never fill the quota, so nothing else paces their scans.
      long pauseNanos =
          hasWaited.get() ? 0 : UNPACED_PAUSE_FACTOR * (environment.getNanoTime() - startNanos);
      environment.sleepFor(
          Duration.ofNanos(
              Math.clamp(
                  pauseNanos, RECENT_SCAN_INTERVAL.toNanos(), FULL_SCAN_INTERVAL.toNanos())));
    } finally {
      timerBacklogs.remove(streamType);
      requestFullScan();
    }
  }

  private static String getStreamType(Task task) {
    return StreamIds.getType(task.getStreamId());
  }

  private interface TaskVisitor {
    void visitTask(Task task) throws InterruptedException;
  }

  /** Returns what {@link #scanTasks} does. */
  private boolean readTasks(
      StoreClient source,
      long minDueTimeMs,
      long maxDueTimeMs,
      Supplier<Set<String>> skippedTimerTypes,
      TaskVisitor visitor)
      throws InterruptedException {
    if (partition.getApplications().isEmpty()) {
      return false;
    }
    try {
      boolean found = false;
      var request =
          ListDueTasksRequest.newBuilder()
              .setMinDueTimeMs(minDueTimeMs)
              .setMaxDueTimeMs(maxDueTimeMs)
              .setMaxTaskCount(BACKLOG_TIMER_COUNT);
      do {
        request
            .clearSkippedTimerTypes()
            .addAllSkippedTimerTypes(List.copyOf(skippedTimerTypes.get()));
        ListDueTasksResponse page =
            Futures.await(source.listDueTasks(partition.getGroupId(), request.build()));
        for (Task task : page.getTasksList()) {
          visitor.visitTask(task);
        }
        found |= page.getTasksCount() > 0;
        if (page.hasNextDueTimeMs()) {
          recordDueTime(page.getNextDueTimeMs());
        }
        // Only the first page is short, so that a burst is skipped as soon as it is recognized.
        request.setCursor(page.getCursor()).clearMaxTaskCount();
      } while (!request.getCursor().isEmpty());
      return found;
    } catch (PinlogException | OutOfMemoryError e) {
      if (!PinlogException.from(e).isRetryable()) {
        LOG.warn("Cannot list the due tasks of partition {}", partition.getGroupId(), e);
      }
      return true;
    }
  }
}
