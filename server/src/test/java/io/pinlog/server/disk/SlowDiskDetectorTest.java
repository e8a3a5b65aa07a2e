package io.pinlog.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowDiskDetectorTest {
  private static final long[] FAST_PEERS = {2, 3};

  private final SlowDiskDetector detector = new SlowDiskDetector();

  @Test
  void hungDiskIsSlowWithin25SamplesAndStaysSlowThroughShortRecoveries() {
    for (int sample = 0; sample < 25; sample++) {
      detector.addSample(100L * sample, FAST_PEERS);
    }
    for (int sample = 0; sample < 600; sample++) {
      assertThat(detector.isSlow()).isTrue();
      detector.addSample(sample / 30 % 2 == 0 ? 1 : 300, FAST_PEERS);
    }
    for (int sample = 0; sample < 70; sample++) {
      detector.addSample(1, FAST_PEERS);
    }
    assertThat(detector.isSlow()).isFalse();
  }

  @Test
  void stallsOfOneSecondAreNotSlow() {
    for (int sample = 0; sample < 600; sample++) {
      detector.addSample(sample % 30 < 10 ? sample % 30 * 100L : 1, FAST_PEERS);
      assertThat(detector.isSlow()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {250, 800, 5_000, 1_000_000})
  void disksThatSlowDownTogetherAreNotSlowDespiteDelayedHeartbeats(long latencyMs) {
    Deque<Long> heartbeats = new ArrayDeque<>(Collections.nCopies(6, 0L));
    for (int sample = 0; sample < 600; sample++) {
      long peerMs = heartbeats.removeFirst();
      detector.addSample(Math.min(100L * sample, latencyMs), new long[] {peerMs / 2, peerMs});
      heartbeats.addLast(detector.getMedianMs());
      assertThat(detector.isSlow()).as("sample %d", sample).isFalse();
    }
  }
}
