package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Edits;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.client.ScheduleClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;

/**
 * Edits one schedule, which has no runs. After each edit it sends attempts of earlier calls again,
 * as a healed link delivers them, and expects the last edit's result. Not thread-safe.
 */
final class EditScript {
  private static final String NAME = "edited";
  private static final String ABSENT = "no schedule";
  private static final int RECENT_ATTEMPT_COUNT = 6;

  private final RequestExecutor executor;
  private final AuditRecord record;
  private final ScheduleClient schedules;
  private final Schedule.Builder schedule;
  private final List<Request> attempts = new CopyOnWriteArrayList<>();
  private boolean exists;
  private boolean isPaused;

  /** {@code executor} must retry through every fault. */
  EditScript(RequestExecutor executor, AuditRecord record, String streamType) {
    this.executor = executor;
    this.record = record;
    schedules =
        new ScheduleClient(
            request -> {
              if (request.hasSchedule()) {
                attempts.add(request);
              }
              return executor.execute(request);
            });
    schedule =
        Schedule.newBuilder()
            .setStreamType(streamType)
            .setName(NAME)
            .setIntervalMs(60_000)
            .setStartTimeMs(System.currentTimeMillis() + Duration.ofDays(365).toMillis())
            .setSignal(RecordingClient.createPayload("Run", 1, "{\"delayMs\":1}"))
            .setTimeField("due");
  }

  void runEdit(RandomGenerator random) {
    int earlierCount = attempts.size();
    editSchedule(random);
    if (earlierCount == 0) {
      return;
    }
    for (int range : List.of(earlierCount, Math.min(earlierCount, RECENT_ATTEMPT_COUNT))) {
      Request attempt = attempts.get(earlierCount - 1 - random.nextInt(range));
      repeatAttempt(attempt);
      record.addProbe(
          Check.DELAYED_EDIT_UNDOES_NOTHING,
          "a delayed " + attempt.getSchedule().getOperationCase(),
          exists ? formatState(schedule.getIntervalMs(), isPaused) : ABSENT,
          readState());
    }
  }

  void deleteSchedule() {
    schedules.deleteSchedule(schedule.getStreamType(), NAME);
    exists = false;
    isPaused = false;
  }

  private void editSchedule(RandomGenerator random) {
    int choice = random.nextInt(4);
    if (!exists || choice == 0) {
      schedule.setIntervalMs(schedule.getIntervalMs() + 1_000);
      schedules.putSchedule(
          PutScheduleRequest.newBuilder().setSchedule(schedule).setReplace(true).build());
      exists = true;
    } else if (choice == 1) {
      deleteSchedule();
    } else if (isPaused) {
      schedules.resumeSchedule(schedule.getStreamType(), NAME);
      isPaused = false;
    } else {
      schedules.pauseSchedule(schedule.getStreamType(), NAME, "audit");
      isPaused = true;
    }
  }

  private void repeatAttempt(Request attempt) {
    try {
      await(executor.execute(attempt));
    } catch (PinlogException e) {
      if (!Edits.isOutdated(e.getFailure()) && e.getCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }

  private String readState() {
    try {
      ScheduleStatus status = schedules.getSchedule(schedule.getStreamType(), NAME);
      return formatState(status.getSchedule().getIntervalMs(), status.getPaused());
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return ABSENT;
      }
      throw e;
    }
  }

  private static String formatState(long intervalMs, boolean isPaused) {
    return "intervalMs=" + intervalMs + ", paused=" + isPaused;
  }
}
