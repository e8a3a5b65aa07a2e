package io.pinlog.core.step;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlotCreditTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 64})
  void backlogOfAFloodedStreamDoesNotDependOnItsClientCount(int clientCount) {
    long creditBytes = SlotCredit.IDLE_BYTES;
    for (int tick = 0; tick < 15; tick++) {
      creditBytes = SlotCredit.computeNextBytes(creditBytes, clientCount * creditBytes);
    }

    assertThat(clientCount * creditBytes)
        .isCloseTo(SlotCredit.TARGET_BACKLOG_BYTES, withinPercentage(5));
  }

  @Test
  void unusedCreditIsWithdrawn() {
    long creditBytes = SlotCredit.TARGET_BACKLOG_BYTES;
    for (int tick = 0; tick < 50; tick++) {
      creditBytes = SlotCredit.computeNextBytes(creditBytes, 0);
    }

    assertThat(creditBytes).isEqualTo(SlotCredit.IDLE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 10})
  void creditGrowsForAClientThatUsesAllOfItOncePerRoundTrip(int roundTripTicks) {
    long creditBytes = SlotCredit.IDLE_BYTES;
    long minBytes = Long.MAX_VALUE;
    for (int tick = 0; tick < 600; tick++) {
      long backlogBytes = tick % roundTripTicks == 0 ? creditBytes : 0;
      creditBytes = SlotCredit.computeNextBytes(creditBytes, backlogBytes);
      minBytes = tick < 500 ? minBytes : Math.min(minBytes, creditBytes);
    }

    assertThat(minBytes).isGreaterThan(4 * SlotCredit.IDLE_BYTES);
  }
}
