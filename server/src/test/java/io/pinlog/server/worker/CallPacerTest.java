package io.pinlog.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CallPacerTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "idle cores, 8, 100, 250, 2, 0",
    "single core, 1, 100, 250, 2, 8000",
    "sequential caller, 1, 5000, 250, 1, 0",
    "saturated cores, 8, 750, 40, 2, 20000",
    "maximum interval, 8, 5000, 40, 2, 60000",
    "high rate, 8, 5000, 100000, 2, 40"
  })
  void intervalFollowsRunDelayAndRate(
      String description,
      int coreCount,
      long runDelayMicros,
      int callsPerSecond,
      int unansweredCount,
      long expectedMicros) {
    CallPacer pacer = new CallPacer(coreCount, () -> runDelayMicros * 1_000, 0);
    long intervalNanos = -1;

    for (int index = 1; index <= callsPerSecond; index++) {
      intervalNanos =
          pacer.recordBatch(1, unansweredCount, index * 1_000_000_000L / callsPerSecond);
    }

    assertThat(intervalNanos).as(description).isEqualTo(expectedMicros * 1_000);
  }
}
