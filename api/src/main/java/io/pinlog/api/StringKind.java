package io.pinlog.api;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The kinds of JSON strings in an index. Values of different kinds have no common order. */
enum StringKind {
  TEXT(3, "text", "(?s).*+"),
  PERIOD(4, "a period such as 'P1M'", "P(?:-?\\d++[YMWD]){1,4}"),
  DURATION(5, "a duration such as 'PT30M'", "-?P(?:-?\\d++D)?T[-\\d.HMS]++"),
  LOCAL_TIME(6, "a time of day such as '09:00'", "\\d\\d:\\d\\d[\\d:.]*+"),
  DATE(7, "a date such as '2030-01-31'", "[-+]?\\d{4,}+-\\d\\d-\\d\\d"),
  LOCAL_DATE_TIME(
      8,
      "a time without an offset such as '2030-01-31T09:00'",
      "[-+]?\\d{4,}+-\\d\\d-\\d\\d[Tt ][\\d:.]++"),
  INSTANT(
      9,
      "a time with an offset such as '2030-01-31T09:00Z'",
      "[-+]?\\d{4,}+-\\d\\d-\\d\\d[Tt ][\\d:.]++[-+Zz].*+");

  /** An offset such as +09 or +0900, which {@link DateTimeFormatter#ISO_DATE_TIME} refuses. */
  private static final Pattern SHORT_OFFSET = Pattern.compile("([-+]\\d\\d)(\\d\\d)?(?=$|\\[)");

  /** The first byte of an encoded value. */
  final byte tag;

  final String description;

  @SuppressWarnings("ImmutableEnumChecker") // Pattern is immutable.
  final Pattern pattern;

  StringKind(int tag, String description, String regex) {
    this.tag = (byte) tag;
    this.description = description;
    pattern = Pattern.compile(regex);
  }

  static @Nullable StringKind findByTag(int tag) {
    for (StringKind kind : values()) {
      if (kind.tag == tag) {
        return kind;
      }
    }
    return null;
  }

  /** Rewrites the short offset of an {@link #INSTANT} as +09:00. Other strings are unchanged. */
  static String expandOffset(String text) {
    return INSTANT.pattern.matcher(text).matches()
        ? SHORT_OFFSET
            .matcher(text)
            .replaceFirst(
                offset -> offset.group(1) + ":" + Objects.requireNonNullElse(offset.group(2), "00"))
        : text;
  }

  boolean hasDate() {
    return this == DATE || this == LOCAL_DATE_TIME || this == INSTANT;
  }

  /** Returns the distance of {@code text} from the kind's origin, or null if it is invalid. */
  @Nullable Duration parseOffset(String text) {
    String time = text.replace(' ', 'T');
    try {
      return switch (this) {
        case TEXT, PERIOD -> null;
        case DURATION -> Duration.parse(time);
        case LOCAL_TIME -> Duration.ofNanos(LocalTime.parse(time).toNanoOfDay());
        case DATE -> Duration.ofDays(LocalDate.parse(time).toEpochDay());
        case LOCAL_DATE_TIME -> toOffset(LocalDateTime.parse(time).toInstant(ZoneOffset.UTC));
        // Only Instant parses the ten-digit years of Instant.MIN and Instant.MAX.
        case INSTANT ->
            toOffset(
                time.indexOf('-', 1) > 10
                    ? Instant.parse(time)
                    : DateTimeFormatter.ISO_DATE_TIME.parse(time, Instant::from));
      };
    } catch (DateTimeParseException e) {
      return null;
    }
  }

  private static Duration toOffset(Instant instant) {
    return Duration.ofSeconds(instant.getEpochSecond(), instant.getNano());
  }
}
