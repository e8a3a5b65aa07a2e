package io.pinlog.cli.workflow;

import com.google.common.base.CharMatcher;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.cli.TextTable;
import io.pinlog.cli.retention.PeriodConverter;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Formats schedules for a terminal. Times are in each schedule's own zone. */
final class ScheduleText {
  private ScheduleText() {}

  static String formatList(List<ScheduleStatus> schedules) {
    TextTable table =
        new TextTable("TYPE", "NAME", "TIMES", "STATUS", "NEXT RUN", "STARTED", "LAST RUN");
    for (ScheduleStatus status : schedules) {
      Schedule schedule = status.getSchedule();
      table.addRow(
          schedule.getStreamType(),
          schedule.getName(),
          describeTimes(schedule),
          describeState(status),
          formatTimes(schedule, status.getNextTimesMsList().stream().limit(1)),
          status.getStartedCount(),
          status.getRecentRunsCount() == 0
              ? ""
              : describeRun(status.getRecentRunsList().getLast()));
    }
    return schedules.isEmpty() ? "There are no schedules" : table.toString();
  }

  static String formatStatus(ScheduleStatus status) {
    Schedule schedule = status.getSchedule();
    TextTable table = new TextTable("Schedule:", Schedules.formatName(Schedules.getName(schedule)));
    table.addRow("Status:", describeState(status));
    table.addRow("Times:", describeTimes(schedule));
    table.addRow(
        "Signal:",
        removeControls(
            schedule.getSignal().getType() + " " + schedule.getSignal().getData().toStringUtf8()));
    table.addRow("Overlap:", Schedules.formatRule(schedule.getOverlap()));
    table.addRow(
        "Missed runs:",
        "%s, if later than %s"
            .formatted(
                Schedules.formatRule(schedule.getMissedRuns()),
                PeriodConverter.formatPeriod(schedule.getToleranceMs())));
    table.addRow("Next runs:", formatTimes(schedule, status.getNextTimesMsList().stream()));
    table.addRow(
        "Runs:",
        "%,d started, %,d refused, %,d skipped, %,d missed, %,d waiting"
            .formatted(
                status.getStartedCount(),
                status.getRefusedCount(),
                status.getSkippedCount(),
                status.getMissedCount(),
                status.getWaitingTimesMsCount()));
    status.getRecentRunsList().forEach(run -> table.addRow("Recent run:", describeRun(run)));
    return table.toString();
  }

  private static String describeTimes(Schedule schedule) {
    return (schedule.getCron().isEmpty()
            ? "every " + PeriodConverter.formatPeriod(schedule.getIntervalMs())
            : schedule.getCron() + " in " + schedule.getTimeZone())
        + describeBound(" from ", schedule.getStartTimeMs())
        + describeBound(" until ", schedule.getEndTimeMs());
  }

  private static String describeBound(String prefix, long timeMs) {
    return timeMs == 0 ? "" : prefix + Instant.ofEpochMilli(timeMs);
  }

  private static String describeState(ScheduleStatus status) {
    String state = status.getNextTimesMsCount() == 0 ? "ENDED" : "ACTIVE";
    return removeControls(
        Stream.of(
                status.getPaused() ? "PAUSED" : state, status.getPauseReason(), status.getProblem())
            .filter(part -> !part.isEmpty())
            .collect(Collectors.joining(": ")));
  }

  private static String describeRun(ScheduleRun run) {
    return run.hasFailure()
        ? removeControls(run.getStreamId() + " was refused: " + run.getFailure().getMessage())
        : run.getStreamId();
  }

  private static String formatTimes(Schedule schedule, Stream<Long> timesMs) {
    ZoneId zone =
        ZoneId.getAvailableZoneIds().stream()
            .filter(schedule.getTimeZone()::equalsIgnoreCase)
            .findAny()
            .map(ZoneId::of)
            .orElse(ZoneOffset.UTC);
    return timesMs
        .map(
            timeMs ->
                DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
                    Instant.ofEpochMilli(timeMs).atZone(zone)))
        .collect(Collectors.joining(", "));
  }

  private static String removeControls(String text) {
    return CharMatcher.javaIsoControl().replaceFrom(text, ' ');
  }
}
