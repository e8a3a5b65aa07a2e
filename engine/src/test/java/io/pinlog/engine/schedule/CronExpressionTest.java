package io.pinlog.engine.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CronExpressionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 2 * * mon-fri  | UTC           | 2030-01-04T02:00Z      | 2030-01-07T02:00Z 2030-01-08T02:00Z
          0 0 * * FRI-SUN  | UTC           | 2030-01-05T00:00Z      | 2030-01-06T00:00Z 2030-01-11T00:00Z
          0 0 ? * 7        | UTC           | 2030-01-01T00:00Z      | 2030-01-06T00:00Z
          5/20 1,3 * * *   | UTC           | 2030-01-01T01:25Z      | 2030-01-01T01:45Z 2030-01-01T03:05Z
          30 23 L * *      | UTC           | 2032-02-01T00:00Z      | 2032-02-29T23:30Z 2032-03-31T23:30Z
          0 0 29 FEB *     | UTC           | 2096-03-01T00:00Z      | 2104-02-29T00:00Z
          @monthly         | Asia/Kolkata  | 2030-01-15T00:00Z      | 2030-02-01T00:00+05:30
          30 2 * * *       | Europe/Berlin | 2030-03-30T12:00+01:00 | 2030-03-31T03:00+02:00 2030-04-01T02:30+02:00
          0,30 2,3 * * *   | Europe/Berlin | 2030-03-31T00:00+01:00 | 2030-03-31T03:00+02:00 2030-03-31T03:30+02:00
          30 2 * * *       | Europe/Berlin | 2030-10-27T00:00+02:00 | 2030-10-27T02:30+02:00 2030-10-28T02:30+01:00
          30 * * * *       | Europe/Berlin | 2030-10-27T02:00+02:00 | 2030-10-27T02:30+02:00 2030-10-27T02:30+01:00
          30 * * * *       | Europe/Berlin | 2030-03-31T01:00+01:00 | 2030-03-31T01:30+01:00 2030-03-31T03:30+02:00
          """)
  void findsTheNextTimes(String text, String zone, String start, String expectedTimes) {
    CronExpression cron = new CronExpression(text, ZoneId.of(zone).getRules());
    Instant time = OffsetDateTime.parse(start).toInstant();
    for (String expected : expectedTimes.split(" ", -1)) {
      Instant expectedTime = OffsetDateTime.parse(expected).toInstant();
      time = cron.findNextTime(time);
      assertThat(time).isEqualTo(expectedTime);
      assertThat(cron.findNextTime(time.minusMillis(1))).isEqualTo(expectedTime);
    }
  }

  /** Some zones change their offset at midnight, or by half an hour. */
  @Test
  void dailyExpressionRunsOnceADayInEveryZone() {
    for (String zoneId : new TreeSet<>(ZoneId.getAvailableZoneIds())) {
      ZoneId zone = ZoneId.of(zoneId);
      for (String text : List.of("0 0 * * *", "30 1 * * *", "15 2 * * *")) {
        CronExpression cron = new CronExpression(text, zone.getRules());
        LocalDate date = LocalDate.of(2030, 1, 1);
        Instant time = date.atStartOfDay(zone).toInstant().minusSeconds(1);
        for (int index = 0; index < 365; index++) {
          time = cron.findNextTime(time);
          assertThat(LocalDate.ofInstant(time, zone)).as(zoneId).isEqualTo(date.plusDays(index));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 0 2 * * *     | found 6
          @reboot         | found 1
          60 * * * *      | from 0 to 59 as the cron minute
          */90 * * * *    | or else an interval
          */0 * * * *     | a step from 1
          0 22-2 * * *    | an ascending range
          0 0 * JANUARY * | a name such as FEB
          1,,2 * * * *    | a range or a step
          0 0 1 * MON     | dialects differ
          0 0 30 2 *      | a day that exists
          """)
  void refusesInvalidAndAmbiguousExpressions(String text, String expectedMessage) {
    assertThatThrownBy(() -> new CronExpression(text, ZoneOffset.UTC.getRules()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
