package io.pinlog.cli.retention;

import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/** Parses and formats periods such as {@code 90d}. It refuses {@code m}, which may mean months. */
public final class PeriodConverter implements CommandLine.ITypeConverter<Duration> {
  private static final Pattern PERIOD =
      Pattern.compile("([0-9]{1,9}) *(s|min|h|d|(?:second|minute|hour|day)s?)");

  @Override
  public Duration convert(String text) {
    Matcher matcher = PERIOD.matcher(text.strip().toLowerCase(Locale.ROOT));
    long count = matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
    if (count == 0) {
      throw new CommandLine.TypeConversionException(
          "expected a positive whole number and the unit s, min, h or d, such as 90d, found "
              + text);
    }
    return switch (matcher.group(2).charAt(0)) {
      case 's' -> Duration.ofSeconds(count);
      case 'm' -> Duration.ofMinutes(count);
      case 'h' -> Duration.ofHours(count);
      default -> Duration.ofDays(count);
    };
  }

  /** Uses the largest unit that divides the whole seconds of {@code periodMs}. */
  public static String formatPeriod(long periodMs) {
    Duration period = Duration.ofMillis(periodMs);
    if (period.toSecondsPart() != 0 || period.toMinutes() == 0) {
      return period.toSeconds() + "s";
    } else if (period.toMinutesPart() != 0) {
      return period.toMinutes() + "min";
    }
    return period.toHoursPart() != 0 ? period.toHours() + "h" : period.toDays() + "d";
  }
}
