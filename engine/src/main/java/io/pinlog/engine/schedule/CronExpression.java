package io.pinlog.engine.schedule;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Five cron fields in a time zone. Immutable.
 *
 * <p>As in Vixie cron, an expression with fixed hours runs once on a day whose offset changes: at
 * the end of a gap, and in the first pass of a repeated hour. Any other follows the elapsed time.
 */
final class CronExpression {
  /** Two 29ths of February can be eight years apart. */
  private static final int MAX_SEARCH_YEARS = 9;

  private static final Map<String, String> MACROS =
      Map.of(
          "@HOURLY", "0 * * * *",
          "@DAILY", "0 0 * * *",
          "@MIDNIGHT", "0 0 * * *",
          "@WEEKLY", "0 0 * * 0",
          "@MONTHLY", "0 0 1 * *",
          "@YEARLY", "0 0 1 1 *",
          "@ANNUALLY", "0 0 1 1 *");
  private static final Pattern ITEM_PATTERN =
      Pattern.compile("(?:([*?])|(\\w{1,9})(?:-(\\w{1,9}))?)(?:/([0-9]{1,4}))?");

  /** The bit of L, which no day of a month uses. */
  private static final int LAST_DAY = 0;

  private record Field(String label, int min, int max, List<String> names) {}

  private static final Field MINUTE = new Field("minute", 0, 59, List.of());
  private static final Field HOUR = new Field("hour", 0, 23, List.of());
  private static final Field DAY = new Field("day of the month", 1, 31, List.of());
  private static final Field MONTH =
      new Field(
          "month", 1, 12, List.of("JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC".split(" ")));
  private static final Field WEEKDAY =
      new Field("day of the week", 0, 7, List.of("SUN MON TUE WED THU FRI SAT".split(" ")));

  private final BitSet minutes;
  private final BitSet hours;
  private final BitSet days;
  private final BitSet months;
  private final BitSet weekdays;
  private final boolean hasFixedHours;
  private final ZoneRules rules;

  /** Throws {@link IllegalArgumentException} with what was expected and found. */
  CronExpression(String text, ZoneRules rules) {
    this.rules = rules;
    String upperCase = text.strip().toUpperCase(Locale.ROOT);
    String[] fields = MACROS.getOrDefault(upperCase, upperCase).split("\\s+", -1);
    if (fields.length != 5) {
      throw new IllegalArgumentException(
          "expected a macro such as @daily, or 5 cron fields (minute, hour, day of the month, month, day of the week), found %d in \"%s\"; use an interval for seconds"
              .formatted(fields.length, text));
    }
    minutes = parseField(MINUTE, fields[0]);
    hours = parseField(HOUR, fields[1]);
    days = parseField(DAY, fields[2]);
    months = parseField(MONTH, fields[3]);
    weekdays = parseField(WEEKDAY, fields[4]);
    hasFixedHours = !fields[1].startsWith("*") && hours.cardinality() < 24;
    if (!fields[2].matches("[*?]") && !fields[4].matches("[*?]")) {
      throw new IllegalArgumentException(
          "expected * as the day of the month or of the week, found %s and %s. Cron dialects differ on whether one or both must match"
              .formatted(fields[2], fields[4]));
    } else if (findLocalTime(LocalDateTime.of(2000, 1, 1, 0, 0)) == null) {
      throw new IllegalArgumentException(
          "expected a day that exists, found day %s of month %s".formatted(fields[2], fields[3]));
    }
  }

  private static BitSet parseField(Field field, String text) {
    BitSet values = new BitSet();
    for (String item : text.split(",", -1)) {
      Matcher matcher = ITEM_PATTERN.matcher(item);
      if (field.equals(DAY) && item.equals("L")) {
        values.set(LAST_DAY);
        continue;
      } else if (!matcher.matches()) {
        throw createException(field, "*, a value, a range or a step", item);
      }
      boolean hasStep = matcher.group(4) != null;
      int first = matcher.group(1) != null ? field.min() : parseValue(field, matcher.group(2));
      int last = matcher.group(1) != null || hasStep ? field.max() : first;
      if (matcher.group(3) != null) {
        last = parseValue(field, matcher.group(3));
        // Sunday ends a range such as MON-SUN.
        last = field.equals(WEEKDAY) && last == 0 && first > 0 ? 7 : last;
      }
      int step = hasStep ? Integer.parseInt(matcher.group(4)) : 1;
      if (last < first) {
        throw createException(field, "an ascending range", item);
      } else if (step < 1 || step > field.max()) {
        throw createException(
            field, "a step from 1 to " + field.max() + ", or else an interval", item);
      }
      for (int value = first; value <= last; value += step) {
        values.set(field.equals(WEEKDAY) ? value % 7 : value);
      }
    }
    return values;
  }

  private static int parseValue(Field field, String text) {
    int index = field.names().indexOf(text);
    int value = text.matches("[0-9]+") ? Integer.parseInt(text) : -1;
    if (index >= 0) {
      return field.min() + index;
    } else if (value < field.min() || value > field.max()) {
      throw createException(
          field,
          "a number from %d to %d%s"
              .formatted(
                  field.min(),
                  field.max(),
                  field.names().isEmpty() ? "" : " or a name such as " + field.names().get(1)),
          text);
    }
    return value;
  }

  private static IllegalArgumentException createException(
      Field field, String expected, String found) {
    return new IllegalArgumentException(
        "expected %s as the cron %s, found \"%s\"".formatted(expected, field.label(), found));
  }

  /** Returns the first time after {@code time}. It searches one constant offset at a time. */
  Instant findNextTime(Instant time) {
    Instant start = time.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
    Instant segment = time;
    while (true) {
      ZoneOffset offset = rules.getOffset(segment);
      ZoneOffsetTransition end = rules.nextTransition(segment);
      LocalDateTime local = requireNonNull(findLocalTime(LocalDateTime.ofInstant(start, offset)));
      Instant candidate = local.toInstant(offset);
      if (end == null || candidate.isBefore(end.getInstant())) {
        // A repeated local time resolves to the offset of its first pass.
        if (!hasFixedHours || rules.getOffset(local).equals(offset)) {
          return candidate;
        }
        start = candidate.plusSeconds(1);
      } else if (hasFixedHours && end.isGap() && local.isBefore(end.getDateTimeAfter())) {
        return end.getInstant();
      } else {
        segment = end.getInstant();
        start = segment;
      }
    }
  }

  /** Returns the first match from {@code start} on. */
  private @Nullable LocalDateTime findLocalTime(LocalDateTime start) {
    LocalDateTime time = start.plusSeconds(59).truncatedTo(ChronoUnit.MINUTES);
    while (time.getYear() <= start.getYear() + MAX_SEARCH_YEARS) {
      int minute = minutes.nextSetBit(time.getMinute());
      if (!matchesDate(time.toLocalDate())) {
        time = time.toLocalDate().plusDays(1).atStartOfDay();
      } else if (!hours.get(time.getHour()) || minute < 0) {
        time = time.withMinute(0).plusHours(1);
      } else {
        return time.withMinute(minute);
      }
    }
    return null;
  }

  private boolean matchesDate(LocalDate date) {
    return months.get(date.getMonthValue())
        && weekdays.get(date.getDayOfWeek().getValue() % 7)
        && (days.get(date.getDayOfMonth())
            || (days.get(LAST_DAY) && date.getDayOfMonth() == date.lengthOfMonth()));
  }
}
