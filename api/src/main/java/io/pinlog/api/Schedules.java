package io.pinlog.api;

import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleName;
import io.pinlog.api.v1.ScheduleQuery;
import io.pinlog.api.v1.ScheduleRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** The names, limits and validation of schedules. */
public final class Schedules {
  public static final int MAX_PAGE_COUNT = 1_000;
  public static final int DEFAULT_PAGE_COUNT = 100;

  private static final int MAX_DATA_BYTES = 64 << 10;
  private static final long MAX_PERIOD_MS = Duration.ofDays(3_660).toMillis();
  private static final long DEFAULT_TOLERANCE_MS = 60_000;

  /** A failover must not make a run count as missed. */
  private static final long MIN_TOLERANCE_MS = 5_000;

  /** The start of 2001. A smaller number is probably in seconds. */
  private static final long MIN_TIME_MS = 978_307_200_000L;

  /** Precedes the schedule's name in the request ID of a run's start signal. */
  public static final String START_ID_PREFIX = "schedule:";

  /** Starts the ID of a cancellation whose {@link #isRepairableRefusal} is not stored. */
  public static final String RETRY_ID_PREFIX = "schedule-retry:";

  private Schedules() {}

  /** Returns whether a deploy or a migration can end this refusal of a cancellation. */
  public static boolean isRepairableRefusal(Failure failure) {
    return failure.getReason().equals("PROJECTOR_INCOMPLETE")
        || failure.getReason().equals("NO_CANCELLATION_HANDLER");
  }

  public static ScheduleName createName(String streamType, String name) {
    return ScheduleName.newBuilder().setStreamType(streamType).setName(name).build();
  }

  public static ScheduleName getName(Schedule schedule) {
    return createName(schedule.getStreamType(), schedule.getName());
  }

  /** Returns {@code TYPE/NAME}. The partition of this stream ID's slot stores the schedule. */
  public static String formatName(ScheduleName name) {
    return name.getStreamType() + "/" + name.getName();
  }

  /** Validates {@code name}. */
  public static int computeSlot(ScheduleName name) {
    StreamIds.validateName("stream type", name.getStreamType());
    StreamIds.validateName("schedule name", name.getName());
    return Slots.computeSlot(formatName(name));
  }

  public static ScheduleName getName(ScheduleRequest request) {
    return switch (request.getOperationCase()) {
      case PUT -> getName(request.getPut().getSchedule());
      case PAUSE -> request.getPause().getSchedule();
      case RESUME -> request.getResume();
      case TRIGGER -> request.getTrigger().getSchedule();
      case DELETE -> request.getDelete();
      case OPERATION_NOT_SET -> ScheduleName.getDefaultInstance();
    };
  }

  /** Returns the ID of the workflow that {@code schedule} starts for {@code timeMs}. */
  public static String createStreamId(Schedule schedule, long timeMs) {
    return formatName(getName(schedule)) + "-" + Instant.ofEpochMilli(timeMs);
  }

  /**
   * Returns {@code schedule} with its defaults, or throws. It does not parse the cron expression.
   */
  public static Schedule normalizeSchedule(Schedule schedule) {
    computeSlot(getName(schedule));
    FieldChecker checker = createChecker(getName(schedule));
    boolean hasCron = !schedule.getCron().isBlank();
    if (hasCron == (schedule.getIntervalMs() != 0)) {
      throw checker.createException(
          "either a cron expression or an interval", hasCron ? "both" : "neither");
    }
    checker.checkLimit("characters in cron", schedule.getCron().length(), Protocol.MAX_KEY_LENGTH);
    if (!hasCron) {
      checker.checkRange("intervalMs", schedule.getIntervalMs(), 1_000, MAX_PERIOD_MS);
      if (schedule.getIntervalMs() % 1_000 != 0) {
        throw checker.createException("whole seconds in intervalMs", schedule.getIntervalMs());
      } else if (!schedule.getTimeZone().isBlank()) {
        throw checker.createException("a time zone only with cron", "one with an interval");
      }
    }
    checker.checkText("signal type", schedule.getSignal().getType(), Protocol.MAX_KEY_LENGTH);
    checker.checkLimit("bytes of data", schedule.getSignal().getData().size(), MAX_DATA_BYTES);
    checker.checkLimit(
        "characters in timeField", schedule.getTimeField().length(), Protocol.MAX_NAME_LENGTH);
    checkRules(checker, schedule);
    checkTimes(checker, schedule);
    long toleranceMs =
        schedule.getToleranceMs() == 0 ? DEFAULT_TOLERANCE_MS : schedule.getToleranceMs();
    checker.checkRange("toleranceMs", toleranceMs, MIN_TOLERANCE_MS, MAX_PERIOD_MS);
    String timeZone = schedule.getTimeZone().strip();
    return schedule.toBuilder()
        .setCron(schedule.getCron().strip().replaceAll("\\s+", " "))
        .setTimeZone(hasCron && timeZone.isEmpty() ? "UTC" : timeZone)
        .setToleranceMs(toleranceMs)
        .build();
  }

  private static void checkRules(FieldChecker checker, Schedule schedule) {
    OverlapRule overlap = schedule.getOverlap();
    if (overlap == OverlapRule.UNRECOGNIZED
        || schedule.getMissedRuns() == MissedRunRule.UNRECOGNIZED) {
      throw checker.createException("known rules for overlap and missed runs", "another");
    } else if (schedule.getMissedRuns() == MissedRunRule.MISSED_ALL
        && overlap != OverlapRule.OVERLAP_BUFFER_ALL
        && overlap != OverlapRule.OVERLAP_ALLOW) {
      throw checker.createException(
          "the overlap rule BUFFER_ALL or ALLOW with the missed-run rule ALL",
          formatRule(overlap) + ", under which the missed runs would displace one another");
    }
  }

  private static void checkTimes(FieldChecker checker, Schedule schedule) {
    if (schedule.getStartTimeMs() != 0) {
      checker.checkRange(
          "startTimeMs", schedule.getStartTimeMs(), MIN_TIME_MS, Tasks.NEVER_DUE_TIME_MS);
    }
    if (schedule.getEndTimeMs() != 0) {
      checker.checkRange(
          "endTimeMs",
          schedule.getEndTimeMs(),
          Math.max(MIN_TIME_MS, schedule.getStartTimeMs()),
          Tasks.NEVER_DUE_TIME_MS);
    }
  }

  /** Returns the slot whose leader answers {@code request}. */
  public static int validateRequest(ScheduleRequest request) {
    int slot = computeSlot(getName(request));
    FieldChecker checker = createChecker(getName(request));
    checker.checkLimit(
        "characters in reason",
        request.getPause().getReason().length(),
        WorkflowRequests.MAX_REASON_LENGTH);
    if (request.hasPut()) {
      normalizeSchedule(request.getPut().getSchedule());
    } else if (request.hasTrigger()) {
      checker.checkRange(
          "timeMs", request.getTrigger().getTimeMs(), MIN_TIME_MS, Tasks.NEVER_DUE_TIME_MS);
    }
    return slot;
  }

  public static void validateQuery(ScheduleQuery query) {
    if (query.hasGet()) {
      computeSlot(query.getGet());
      return;
    }
    ListSchedulesRequest list = query.getList();
    if (!list.getStreamType().isEmpty()) {
      StreamIds.validateName("stream type", list.getStreamType());
    }
    new FieldChecker("Schedule", "listing")
        .checkRange("a limit", list.getMaxCount(), 0, MAX_PAGE_COUNT);
  }

  /** Returns the name of a rule without its prefix, such as {@code BUFFER_ONE}. */
  public static String formatRule(Enum<?> rule) {
    return rule.name().substring(rule.name().indexOf('_') + 1);
  }

  /** Accepts the result of {@link #formatRule} in any letter case, and with dashes. */
  public static <E extends Enum<E>> E parseRule(Class<E> type, String text) {
    List<E> rules =
        Stream.of(type.getEnumConstants())
            .filter(rule -> !rule.name().equals("UNRECOGNIZED"))
            .toList();
    return rules.stream()
        .filter(rule -> formatRule(rule).equalsIgnoreCase(text.strip().replace('-', '_')))
        .findAny()
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Expected a rule in %s, found \"%.100s\""
                        .formatted(rules.stream().map(Schedules::formatRule).toList(), text)));
  }

  public static PinlogException createNotFoundException(ScheduleName name) {
    return new PinlogException(
        ErrorCode.NOT_FOUND, "Schedule %s does not exist".formatted(formatName(name)));
  }

  private static FieldChecker createChecker(ScheduleName name) {
    return new FieldChecker("Schedule", formatName(name));
  }
}
