package io.pinlog.worker.schedule;

import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Schedules;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.SchedulePage;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.client.Futures;
import io.pinlog.engine.schedule.ScheduleEdits;
import io.pinlog.engine.schedule.ScheduleMachine;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Edits and runs the schedules of one partition. It holds only their names and wakeup times, and
 * has no thread for an application without one. Each step reads the store, and ends with a
 * compare-and-set. Thread-safe.
 */
public final class ScheduleRunner {
  private static final Logger LOG = LoggerFactory.getLogger(ScheduleRunner.class);
  private static final int MAX_RUNNING_COUNT = 256;
  private static final int MAX_SCHEDULE_COUNT = 100_000;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** The wall clock may jump. */
  private static final long MAX_SLEEP_MS = 5_000;

  private final OwnedPartition partition;
  private final WorkerEnvironment environment;
  private final RequestExecutor localExecutor;
  private final ScheduleHost host;
  private final StartSignalCheck signalCheck;
  private final Map<String, Dispatcher> dispatchersByApplication = new ConcurrentHashMap<>();
  private final Set<String> loadedApplications = ConcurrentHashMap.newKeySet();

  /** The steps of one application, which never wait for those of another. */
  private record Dispatcher(WakeupQueue queue, WakeupSignal changes, AtomicBoolean isStarted) {}

  /** {@code localExecutor} reaches only this node, which refuses once it is deposed. */
  public ScheduleRunner(
      OwnedPartition partition,
      RequestExecutor localExecutor,
      RequestExecutor cluster,
      StartSignalCheck signalCheck) {
    this.partition = partition;
    this.localExecutor = localExecutor;
    this.signalCheck = signalCheck;
    environment = partition.getEnvironment();
    host = new ScheduleHost(environment, cluster);
  }

  /** Call it after each handoff, which fences the former owner's edits. It does not block. */
  public void loadSchedules() {
    List<String> applications =
        partition.getApplications().stream()
            .map(owned -> owned.deployment().getApplication())
            .toList();
    // The feature level is no condition: this node may learn of a finalization after its peers.
    if (loadedApplications.addAll(applications)) {
      partition.startThread(this::readSchedules);
    }
  }

  private void readSchedules() throws InterruptedException {
    var request = ListSchedulesRequest.newBuilder().setMaxCount(Schedules.MAX_PAGE_COUNT);
    for (boolean hasMore = true; hasMore && !partition.isRevoked(); ) {
      try {
        SchedulePage page = executeQuery(ScheduleQuery.newBuilder().setList(request));
        for (StoredSchedule schedule : page.getSchedulesList()) {
          String name = Schedules.formatName(Schedules.getName(schedule.getStatus().getSchedule()));
          boolean isRestored = schedule.getRestoreCount() != page.getRestoreCount();
          addWakeup(schedule, name, isRestored ? 0 : ScheduleMachine.getFirstStepTime(schedule));
          request.setCursor(name);
        }
        hasMore = page.getHasMore();
      } catch (PinlogException | OutOfMemoryError e) {
        environment.sleepFor(RETRY_DELAY);
      }
    }
  }

  /** Blocks. {@code request} must be valid. The result is empty after a deletion. */
  public ScheduleStatus handleRequest(ScheduleRequest request) {
    FeatureLevels.requireFourthLevel(partition.getFeatureLevel(), "Schedules");
    ScheduleName name = Schedules.getName(request);
    SchedulePage page = executeQuery(ScheduleQuery.newBuilder().setGet(name));
    while (true) {
      StoredSchedule stored = getSchedule(page);
      StoredSchedule next = ScheduleEdits.applyRequest(stored, request, host.getTimeMs());
      if (next.equals(stored)) {
        // An earlier attempt may have stored this without learning of it.
        addWakeup(stored, Schedules.formatName(name), ScheduleMachine.getFirstStepTime(stored));
        return stored.getStatus();
      } else if (request.hasPut()) {
        next = checkDefinition(stored, next);
      }
      StoreCommand.Builder edit = StoreCommand.newBuilder();
      edit.getWriteScheduleBuilder().setIsEdit(true);
      if (request.hasEditRevision()) {
        edit.setEditRevision(request.getEditRevision());
      }
      page = writeSchedule(name, next, edit);
      if (getSchedule(page).getStatus().equals(next.getStatus())) {
        addWakeup(next, Schedules.formatName(name), ScheduleMachine.getFirstStepTime(next));
        return next.getStatus();
      }
    }
  }

  /** Returns {@code next} with its application. */
  private StoredSchedule checkDefinition(StoredSchedule stored, StoredSchedule next) {
    Schedule schedule = next.getStatus().getSchedule();
    if (!stored.hasStatus() && countSchedules() >= MAX_SCHEDULE_COUNT) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Schedule %s: expected fewer than %d active schedules in partition %d, found that many"
              .formatted(schedule.getName(), MAX_SCHEDULE_COUNT, partition.getGroupId()));
    }
    Deployment deployment = partition.awaitApplication(schedule.getStreamType()).deployment();
    signalCheck.checkSignal(deployment, schedule, host.getTimeMs());
    return next.toBuilder().setApplication(deployment.getApplication()).build();
  }

  private int countSchedules() {
    return dispatchersByApplication.values().stream()
        .mapToInt(dispatcher -> dispatcher.queue().countSchedules())
        .sum();
  }

  private void addWakeup(StoredSchedule schedule, String name, long timeMs) {
    if (timeMs == ScheduleMachine.NEVER) {
      return;
    }
    Dispatcher dispatcher =
        dispatchersByApplication.computeIfAbsent(
            schedule.getApplication(),
            _ ->
                new Dispatcher(
                    new WakeupQueue(), new WakeupSignal(environment), new AtomicBoolean()));
    dispatcher.queue().addWakeup(name, timeMs);
    dispatcher.changes().wakeUp();
    if (dispatcher.isStarted().compareAndSet(false, true)) {
      partition.startThread(() -> dispatchSteps(dispatcher.queue(), dispatcher.changes()));
    }
  }

  private void dispatchSteps(WakeupQueue queue, WakeupSignal queueChanges)
      throws InterruptedException {
    Semaphore permits = new Semaphore(MAX_RUNNING_COUNT);
    while (!partition.isRevoked()) {
      long nowMs = environment.getTimeMs();
      String name = queue.startStep(nowMs);
      if (name == null) {
        queueChanges.awaitWakeup(
            Duration.ofMillis(Math.clamp(queue.getNextTimeMs() - nowMs, 0, MAX_SLEEP_MS)));
        continue;
      }
      permits.acquire();
      partition.startThread(
          () -> {
            long wakeupTimeMs = nowMs + RETRY_DELAY.toMillis();
            try {
              wakeupTimeMs =
                  runSteps(Schedules.createName(StreamIds.getType(name), StreamIds.getKey(name)));
            } catch (RuntimeException | OutOfMemoryError e) {
              if (!partition.isRevoked() && !PinlogException.from(e).isRetryable()) {
                LOG.warn("Schedule {}: a step failed", name, e);
                wakeupTimeMs = nowMs + MAX_SLEEP_MS;
              }
            } finally {
              permits.release();
              queue.finishStep(name, wakeupTimeMs);
              queueChanges.wakeUp();
            }
          });
    }
  }

  /** Decides a run and starts it, and returns the time of the next step. */
  private long runSteps(ScheduleName name) {
    SchedulePage page = executeQuery(ScheduleQuery.newBuilder().setGet(name));
    StoredSchedule stored = getSchedule(page);
    if (stored.getRestoreCount() != page.getRestoreCount()) {
      ScheduleMachine.confirmRecentRuns(stored, host, host::hasReset);
      writeSchedule(name, stored.toBuilder().setRestoreCount(page.getRestoreCount()).build());
      return 0;
    }
    while (stored.hasStatus()) {
      ScheduleMachine.Step step = ScheduleMachine.runStep(stored, host);
      if (step.next().equals(stored)) {
        return step.wakeupTimeMs();
      }
      logFailures(stored.getStatus(), step.next().getStatus());
      boolean isDecided = step.next().getStarting() && !stored.getStarting();
      stored = getSchedule(writeSchedule(name, step.next()));
      if (!isDecided && stored.getStatus().equals(step.next().getStatus())) {
        return step.wakeupTimeMs();
      }
    }
    return ScheduleMachine.NEVER;
  }

  private static void logFailures(ScheduleStatus previous, ScheduleStatus next) {
    String name = Schedules.formatName(Schedules.getName(next.getSchedule()));
    if (next.getRefusedCount() > previous.getRefusedCount()) {
      Failure refusal = next.getRecentRunsList().getLast().getFailure();
      LOG.warn("Schedule {}: a run was refused: {}", name, refusal.getMessage());
    } else if (next.getMissedCount() > previous.getMissedCount()) {
      LOG.warn(
          "Schedule {} missed {} runs", name, next.getMissedCount() - previous.getMissedCount());
    } else if (!next.getProblem().isEmpty() && previous.getProblem().isEmpty()) {
      LOG.warn("Schedule {}: {}", name, next.getProblem());
    }
  }

  /** Returns a schedule without a status if {@code page} has none. */
  private static StoredSchedule getSchedule(SchedulePage page) {
    return page.getSchedulesCount() > 0
        ? page.getSchedules(0)
        : StoredSchedule.newBuilder().setRestoreCount(page.getRestoreCount()).build();
  }

  private SchedulePage writeSchedule(ScheduleName name, StoredSchedule next) {
    return writeSchedule(name, next, StoreCommand.newBuilder());
  }

  private SchedulePage writeSchedule(
      ScheduleName name, StoredSchedule next, StoreCommand.Builder command) {
    command
        .getWriteScheduleBuilder()
        .setName(name)
        .setSchedule(next)
        .setOwner(partition.getOwner());
    if (next.hasStatus()
        && next.getOverlapSinceMs() == 0
        && partition.getFeatureLevel() >= FeatureLevels.FIFTH_LEVEL) {
      command.getWriteScheduleBuilder().getScheduleBuilder().setOverlapSinceMs(host.getTimeMs());
    }
    try {
      return executeRequest(Request.newBuilder().setStoreCommand(command));
    } catch (PinlogException e) {
      // The command may still commit.
      addWakeup(next, Schedules.formatName(name), environment.getTimeMs() + RETRY_DELAY.toMillis());
      throw e;
    }
  }

  private SchedulePage executeQuery(ScheduleQuery.Builder query) {
    return executeRequest(
        Request.newBuilder().setStoreQuery(StoreQuery.newBuilder().setSchedule(query)));
  }

  private SchedulePage executeRequest(Request.Builder request) {
    try {
      return Futures.await(
              localExecutor.execute(request.setGroupId(partition.getGroupId()).build()))
          .getStore()
          .getSchedules();
    } catch (PinlogException e) {
      // The caller's retry reaches the new owner of the slot.
      throw e.getCode() == ErrorCode.STALE_EPOCH || e.getCode() == ErrorCode.WRONG_PARTITION
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
  }
}
