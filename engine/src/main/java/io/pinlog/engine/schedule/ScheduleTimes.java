package io.pinlog.engine.schedule;

import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.StoredScheduleOrBuilder;
import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The times of one schedule, in milliseconds. Immutable. */
final class ScheduleTimes {
  /** Follows the last time. */
  static final long NEVER = Long.MAX_VALUE;

  private final Schedule schedule;
  private final @Nullable CronExpression cron;
  private final long activeSinceMs;
  private final List<ScheduleTimes> earlierTimes;

  /** Throws {@code INVALID_ARGUMENT} for the cron expression or zone of a normalized schedule. */
  ScheduleTimes(Schedule schedule) {
    this(schedule, 0, List.of());
  }

  /** Omits the times of pauses, and has those that earlier definitions have left. */
  ScheduleTimes(StoredScheduleOrBuilder stored) {
    this(stored.getStatus().getSchedule(), stored.getActiveSinceMs(), stored.getEarlierTimesList());
  }

  private ScheduleTimes(Schedule schedule, long activeSinceMs, List<Schedule> earlierTimes) {
    this.schedule = schedule;
    this.activeSinceMs = activeSinceMs;
    this.earlierTimes = earlierTimes.stream().map(ScheduleTimes::new).toList();
    try {
      cron =
          schedule.getCron().isEmpty()
              ? null
              : new CronExpression(schedule.getCron(), getRules(schedule.getTimeZone()));
    } catch (IllegalArgumentException e) {
      throw ScheduleEdits.createException(
          schedule, ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
    }
  }

  /** It refuses offsets such as UTC+2, whose sign POSIX inverts. */
  private static ZoneRules getRules(String timeZone) {
    Set<String> zoneIds = ZoneRulesProvider.getAvailableZoneIds();
    Optional<String> zoneId =
        zoneIds.contains(timeZone)
            ? Optional.of(timeZone)
            : zoneIds.stream().filter(timeZone::equalsIgnoreCase).findAny();
    return ZoneId.of(
            zoneId.orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "expected an IANA time zone such as Europe/Berlin or UTC, found \"%.100s\""
                            .formatted(timeZone))))
        .getRules();
  }

  /** Returns the first time after {@code timeMs}. */
  long findNextTime(long timeMs) {
    if (timeMs >= Tasks.NEVER_DUE_TIME_MS) {
      return NEVER;
    }
    for (ScheduleTimes earlier : earlierTimes) {
      if (timeMs < earlier.schedule.getEndTimeMs()) {
        return earlier.findNextTime(timeMs);
      }
    }
    long afterMs = Math.max(Math.max(timeMs, activeSinceMs), schedule.getStartTimeMs() - 1);
    long nextMs =
        cron == null
            ? (afterMs / schedule.getIntervalMs() + 1) * schedule.getIntervalMs()
            : cron.findNextTime(Instant.ofEpochMilli(afterMs)).toEpochMilli();
    long endMs = schedule.getEndTimeMs() == 0 ? Tasks.NEVER_DUE_TIME_MS : schedule.getEndTimeMs();
    return nextMs > endMs ? NEVER : nextMs;
  }

  /** Returns the last time up to {@code timeMs}. {@code knownMs} is one of those. */
  long findLastTime(long knownMs, long timeMs) {
    long lastMs = knownMs;
    // No time is in (highMs, timeMs].
    long highMs = timeMs;
    while (lastMs < highMs) {
      long middleMs = lastMs + (highMs - lastMs) / 2;
      long nextMs = findNextTime(middleMs);
      if (nextMs <= highMs) {
        lastMs = nextMs;
      } else {
        highMs = middleMs;
      }
    }
    return lastMs;
  }

  /** Drops the earlier times that the cursor has passed, and sets the next ones in the status. */
  StoredSchedule buildSchedule(StoredSchedule.Builder stored) {
    while (stored.getEarlierTimesCount() > 0
        && stored.getEarlierTimes(0).getEndTimeMs() <= stored.getCursorMs()) {
      stored.removeEarlierTimes(0);
    }
    ScheduleStatus.Builder status = stored.getStatusBuilder().clearNextTimesMs();
    for (long timeMs = status.getPaused() ? NEVER : findNextTime(stored.getCursorMs());
        timeMs != NEVER && status.getNextTimesMsCount() < 3;
        timeMs = findNextTime(timeMs)) {
      status.addNextTimesMs(timeMs);
    }
    return stored.build();
  }
}
