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
    assertThat(SlotCredit.computeNextBytes(SlotCredit.TARGET_BACKLOG_BYTES, 0))
        .isEqualTo(SlotCredit.IDLE_BYTES);
  }
}
