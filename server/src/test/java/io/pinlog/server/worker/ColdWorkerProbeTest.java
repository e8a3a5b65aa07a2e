package io.pinlog.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ColdWorkerProbeTest {
  private final AtomicLong cpuNanos = new AtomicLong();
  private final ColdWorkerProbe probe = new ColdWorkerProbe(cpuNanos::get, 0);

  @Test
  void runningWorkerIsToleratedForALimitedTime() {
    assertThat(findLastToleratedTick(100, 0)).isEqualTo(ColdWorkerProbe.MAX_SILENT_TICKS - 1);
  }

  @Test
  void pausedWorkerIsNotToleratedEvenAfterAnEarlierSilence() {
    assertThat(findLastToleratedTick(8, 0)).isEqualTo(10);
    assertThat(findLastToleratedTick(1, 0)).isZero();
  }

  @Test
  void warmWorkerIsNotTolerated() {
    assertThat(findLastToleratedTick(100, ColdWorkerProbe.COLD_NANOS)).isZero();
  }

  private int findLastToleratedTick(int runningTickCount, long nowNanos) {
    int lastTick = 0;
    for (int tick = 1; tick <= 100; tick++) {
      cpuNanos.addAndGet(tick <= runningTickCount ? 1 : 0);
      lastTick = probe.pollProgress(tick, nowNanos) ? tick : lastTick;
    }
    return lastTick;
  }
}
