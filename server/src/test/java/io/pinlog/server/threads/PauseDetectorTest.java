package io.pinlog.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PauseDetectorTest {
  private long nowMs;
  private final PauseDetector detector = new PauseDetector(() -> nowMs);

  @Test
  void delayCoversConsecutivePausesUntilTheBacklogIsRead() {
    runTicks(4);
    assertThat(detector.getMaxDelayMs()).isZero();

    nowMs += 3_000;
    assertThat(detector.getMaxDelayMs()).isEqualTo(3_000);
    runTicks(4);
    nowMs += 60_000;
    runTicks(4);
    assertThat(detector.getMaxDelayMs()).isEqualTo(65_000);

    runTicks(20);
    assertThat(detector.getMaxDelayMs()).isZero();
  }

  private void runTicks(int tickCount) {
    for (int index = 0; index < tickCount; index++) {
      nowMs += 250;
      detector.recordTick();
    }
  }
}
