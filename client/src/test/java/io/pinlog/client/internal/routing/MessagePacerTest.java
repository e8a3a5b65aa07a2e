package io.pinlog.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class MessagePacerTest {
  private final MessagePacer pacer = new MessagePacer(MessagePacer.DEFAULT_MESSAGE_RATE, 0);
  private long nowNanos;

  @Test
  void busyClientOfALargeClusterIsPacedUntilItsLoadEnds() {
    sendCalls(1_000, 25_000);
    assertThat(pacer.getIntervalMs()).isBetween(120, 130);
    sendCalls(1_000, 5_000);
    assertThat(pacer.getIntervalMs()).isZero();
  }

  @Test
  void clientOfASmallClusterIsNeverPaced() {
    sendCalls(47, 1_000_000);
    assertThat(pacer.getIntervalMs()).isZero();
  }

  @Test
  void intervalIsBounded() {
    sendCalls(4_000, 100_000);
    assertThat(pacer.getIntervalMs()).isEqualTo(MessagePacer.MAX_INTERVAL_MS);
  }

  /** Sends for one second, to each connection in turn. */
  private void sendCalls(int connectionCount, int callCount) {
    long[] batchNanos = new long[connectionCount];
    Arrays.fill(batchNanos, -1);
    for (int index = 0; index < callCount; index++) {
      nowNanos += 1_000_000_000 / callCount;
      pacer.recordBatch(1, batchNanos[index % connectionCount], nowNanos);
      batchNanos[index % connectionCount] = nowNanos;
    }
  }
}
