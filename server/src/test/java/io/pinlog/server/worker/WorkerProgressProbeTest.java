package io.pinlog.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class WorkerProgressProbeTest {
  private final AtomicLong cpuNanos = new AtomicLong();
  private final WorkerProgressProbe probe = new WorkerProgressProbe(cpuNanos::get);

  @Test
  void runningWorkerIsToleratedForALimitedTime() {
    assertThat(findLastToleratedTick(100)).isEqualTo(WorkerProgressProbe.MAX_SILENT_TICKS - 1);
  }

  @Test
  void pausedWorkerIsNotToleratedEvenAfterAnEarlierSilence() {
    assertThat(findLastToleratedTick(8)).isEqualTo(10);
    assertThat(findLastToleratedTick(1)).isZero();
  }

  private int findLastToleratedTick(int runningTickCount) {
    int lastTick = 0;
    for (int tick = 1; tick <= 100; tick++) {
      cpuNanos.addAndGet(tick <= runningTickCount ? 1 : 0);
      lastTick = probe.pollProgress(tick) ? tick : lastTick;
    }
    return lastTick;
  }
}
