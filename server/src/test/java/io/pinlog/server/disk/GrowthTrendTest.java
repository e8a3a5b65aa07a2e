package io.pinlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.pinlog.api.v1.DiskStatus;
import io.pinlog.api.v1.DiskUsage;
import org.junit.jupiter.api.Test;

class GrowthTrendTest {
  private static final long GIB = 1L << 30;
  private static final int MINUTES_PER_DAY = 24 * 60;
  private static final DiskStatus DISK =
      DiskStatus.newBuilder().setFreeBytes(110 * GIB).setReserveBytes(10 * GIB).build();

  private final GrowthTrend trend = new GrowthTrend();

  @Test
  void forecastIgnoresOscillationAndEndsADayAfterTheGrowth() {
    assertThat(getForecast().hasDaysUntilFull()).isFalse();
    for (long minute = 0; minute < MINUTES_PER_DAY; minute++) {
      long unmergedBytes = minute % 10 * GIB / 2;
      trend.addSample(minute * 60_000, 10 * GIB * minute / MINUTES_PER_DAY + unmergedBytes);
    }
    assertThat(getForecast().getDaysUntilFull()).isCloseTo(10, withinPercentage(2));

    for (long minute = MINUTES_PER_DAY; minute <= 2 * MINUTES_PER_DAY; minute++) {
      trend.addSample(minute * 60_000, 10 * GIB);
    }
    assertThat(getForecast().hasDaysUntilFull()).isFalse();
  }

  private DiskUsage.Builder getForecast() {
    return trend.addForecast(DiskUsage.newBuilder(), DISK);
  }
}
