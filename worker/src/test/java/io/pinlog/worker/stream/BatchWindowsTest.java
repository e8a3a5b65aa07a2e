package io.pinlog.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchWindowsTest {
  @Test
  void backlogKeepsTheStoresQueueShortOnlyWhileAnotherApplicationIsActive() {
    assertThat(measureWindowSize(1, 10, true)).isBetween(BatchWindows.MIN_SIZE, 30);
    assertThat(measureWindowSize(1, 10, false)).isGreaterThan(1000);
  }

  @Test
  void constantLatencyDoesNotLimitTheWindow() {
    assertThat(measureWindowSize(2000, 0, true)).isGreaterThan(1000);
  }

  /** Returns the batches in flight after 20 round trips with a backlog. */
  private static int measureWindowSize(
      long baseLatencyMs, long batchCostMs, boolean hasOtherApplication) {
    BatchWindows windows = new BatchWindows();
    BatchWindows.Window window = windows.getWindow(1, "busy");
    List<Runnable> running = new ArrayList<>();
    IntStream.range(0, 2000).forEach(_ -> window.startBatch(() -> {}, running::add));
    long nowNanos = 0;
    for (int round = 0; round < 20; round++) {
      windows.getWindow(1, hasOtherApplication && round % 2 == 0 ? "other" : "busy");
      List<Runnable> finished = List.copyOf(running);
      running.clear();
      long latencyNanos = (baseLatencyMs + batchCostMs * finished.size()) * 1_000_000;
      nowNanos += latencyNanos;
      for (Runnable batch : finished) {
        window.endBatch(latencyNanos, nowNanos, running::add);
        window.startBatch(batch, running::add);
      }
    }
    return running.size();
  }
}
