package io.pinlog.engine.schedule;

import io.pinlog.api.ClockLimits;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleRequest;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.engine.json.JsonException;
import io.pinlog.engine.json.JsonValueCodec;
import io.pinlog.sdk.JsonValue;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** Applies an operator's requests to a schedule. Repeating one changes nothing. */
public final class ScheduleEdits {
  private ScheduleEdits() {}

  /** {@code stored} and the result have no status if there is no such schedule. */
  public static StoredSchedule applyRequest(
      StoredSchedule stored, ScheduleRequest request, long timeMs) {
    if (request.hasPut()) {
      return putSchedule(stored, request.getPut(), timeMs);
    } else if (request.hasDelete()) {
      return stored.toBuilder().clearStatus().clearEarlierTimes().build();
    } else if (!stored.hasStatus()) {
      throw Schedules.createNotFoundException(Schedules.getName(request));
    }
    StoredSchedule.Builder next = stored.toBuilder();
    if (request.hasPause()) {
      keepDueTimes(next, timeMs);
      next.getStatusBuilder().setPaused(true).setPauseReason(request.getPause().getReason());
    } else if (request.hasTrigger()) {
      triggerRun(next, request.getTrigger().getTimeMs() / 1_000 * 1_000, timeMs);
    } else if (stored.getStatus().getPaused()) {
      next.setActiveSinceMs(Math.max(stored.getActiveSinceMs(), timeMs)).clearAbandonedCall();
      next.getStatusBuilder().setPaused(false).clearPauseReason();
    }
    return new ScheduleTimes(next).buildSchedule(next);
  }

  /**
   * Precedes a pause or a change of the times. A stuck start, an outage or the limit on waiting
   * runs may have kept the cursor from reaching times that were due.
   */
  private static void keepDueTimes(StoredSchedule.Builder next, long timeMs) {
    if (!next.hasStatus() || next.getStatus().getPaused()) {
      return;
    }
    Schedule schedule = next.getStatus().getSchedule();
    ScheduleTimes times = new ScheduleTimes(schedule);
    long firstMs = times.findNextTime(Math.max(next.getCursorMs(), next.getActiveSinceMs()));
    if (firstMs <= timeMs) {
      long lastMs = times.findLastTime(firstMs, timeMs);
      next.setActiveSinceMs(lastMs)
          .addEarlierTimesBuilder()
          .setCron(schedule.getCron())
          .setIntervalMs(schedule.getIntervalMs())
          .setTimeZone(schedule.getTimeZone())
          .setStartTimeMs(firstMs)
          .setEndTimeMs(lastMs);
    }
  }

  private static StoredSchedule putSchedule(
      StoredSchedule stored, PutScheduleRequest request, long timeMs) {
    Schedule schedule = Schedules.normalizeSchedule(request.getSchedule());
    Schedule previous = stored.getStatus().getSchedule();
    ScheduleTimes times = new ScheduleTimes(schedule);
    // A repeated creation must not undo a resume.
    boolean pauses = request.getPaused() && (request.getReplace() || !stored.hasStatus());
    if (schedule.equals(previous) && !pauses) {
      return stored;
    } else if (stored.hasStatus() && !request.getReplace()) {
      throw createException(
          schedule,
          ErrorCode.CONFLICT,
          "expected a new name or the stored definition, found another. To change it, pass --replace, or set replace");
    } else if (times.findNextTime(timeMs) == ScheduleTimes.NEVER
        && stored.getStatus().getWaitingTimesMsCount() == 0) {
      throw createException(
          schedule,
          ErrorCode.INVALID_ARGUMENT,
          "expected a run after %s, found none before the end time"
              .formatted(Instant.ofEpochMilli(timeMs)));
    }
    StoredSchedule.Builder next = stored.toBuilder();
    boolean changesTimes = !hasSameTimes(schedule, previous);
    if (pauses || changesTimes) {
      keepDueTimes(next, timeMs);
    }
    if (pauses) {
      next.getStatusBuilder().setPaused(true);
    }
    // A change must not start runs for times that only the new definition has had.
    if (changesTimes) {
      next.setActiveSinceMs(Math.max(next.getActiveSinceMs(), timeMs));
    }
    if (schedule.getOverlap() != previous.getOverlap()) {
      next.clearOverlapSinceMs();
    }
    if (!schedule.equals(previous)) {
      next.clearAbandonedCall();
    }
    next.getStatusBuilder().setSchedule(schedule);
    return new ScheduleTimes(next).buildSchedule(next);
  }

  private static boolean hasSameTimes(Schedule first, Schedule second) {
    return first.getCron().equals(second.getCron())
        && first.getIntervalMs() == second.getIntervalMs()
        && first.getTimeZone().equals(second.getTimeZone())
        && first.getStartTimeMs() == second.getStartTimeMs()
        && first.getEndTimeMs() == second.getEndTimeMs();
  }

  private static void triggerRun(StoredSchedule.Builder next, long runTimeMs, long timeMs) {
    ScheduleStatus.Builder status = next.getStatusBuilder();
    if (runTimeMs > timeMs + ClockLimits.MAX_STEP_SKEW_MS) {
      throw createException(
          status.getSchedule(),
          ErrorCode.INVALID_ARGUMENT,
          "expected a time up to %s to trigger, found %s"
              .formatted(Instant.ofEpochMilli(timeMs), Instant.ofEpochMilli(runTimeMs)));
    }
    for (ScheduleRun run : status.getRecentRunsList()) {
      if (run.getTimeMs() == runTimeMs && run.hasFailure()) {
        throw createException(
            status.getSchedule(),
            ErrorCode.CONFLICT,
            "the run %s was finally refused, so trigger another second: %s"
                .formatted(run.getStreamId(), run.getFailure().getMessage()));
      }
    }
    if (ScheduleMachine.hasRecentRun(status, runTimeMs)
        || next.getTriggeredTimesMsList().contains(runTimeMs)) {
      return;
    } else if (!status.getWaitingTimesMsList().contains(runTimeMs)) {
      if (status.getWaitingTimesMsCount() >= ScheduleMachine.MAX_WAITING_COUNT) {
        throw createException(
            status.getSchedule(),
            ErrorCode.LIMIT_EXCEEDED,
            "expected fewer than %d waiting runs, found that many"
                .formatted(ScheduleMachine.MAX_WAITING_COUNT));
      }
      status.addWaitingTimesMs(runTimeMs);
    }
    next.addTriggeredTimesMs(runTimeMs);
  }

  /** Returns the start signal of the run at {@code timeMs}. Its request ID makes it count once. */
  public static SignalRequest createSignal(Schedule schedule, long timeMs) {
    Payload.Builder payload = schedule.getSignal().toBuilder();
    if (!schedule.getTimeField().isEmpty()) {
      Map<String, JsonValue> fields = new LinkedHashMap<>(parseFields(schedule));
      fields.put(schedule.getTimeField(), JsonValue.of(Instant.ofEpochMilli(timeMs).toString()));
      payload.setData(JsonValueCodec.createPayload("", fields).getData());
    }
    return SignalRequest.newBuilder()
        .setStreamId(Schedules.createStreamId(schedule, timeMs))
        .setRequestId(Schedules.START_ID_PREFIX + schedule.getName())
        .setPayload(payload)
        .build();
  }

  private static Map<String, JsonValue> parseFields(Schedule schedule) {
    String found;
    try {
      JsonValue data = JsonValueCodec.parseJson(schedule.getSignal().getData());
      if (data.isObject() && !data.asMap().containsKey(schedule.getTimeField())) {
        return data.asMap();
      }
      found = "%.200s".formatted(schedule.getSignal().getData().toStringUtf8());
    } catch (JsonException e) {
      found = "invalid JSON: " + e.getMessage();
    }
    throw createException(
        schedule,
        ErrorCode.INVALID_ARGUMENT,
        "expected a JSON object without the time field \"%s\" as data, found %s"
            .formatted(schedule.getTimeField(), found));
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if no workflow could ever start with a signal whose trial step
   * has had {@code failure}. A logic may reject it, or fail, at one time only.
   */
  public static void checkTrialFailure(Schedule schedule, Failure failure) {
    if (failure.getCode() != ErrorCode.REJECTED && failure.getCode() != ErrorCode.LOGIC_FAILED) {
      throw createException(
          schedule,
          ErrorCode.INVALID_ARGUMENT,
          "its signal cannot start a workflow: " + failure.getMessage());
    }
  }

  static PinlogException createException(Schedule schedule, ErrorCode code, String message) {
    return new PinlogException(
        code,
        "Schedule %s: %s".formatted(Schedules.formatName(Schedules.getName(schedule)), message));
  }
}
