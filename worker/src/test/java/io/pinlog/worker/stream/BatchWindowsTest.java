package io.pinlog.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;

class BatchWindowsTest {
  private static final long HEAP_SHARE_BYTES = 64 << 20;
  private static final int BACKLOG_COUNT = 3000;

  private final BatchWindows windows =
      new BatchWindows(Runnable::run, HEAP_SHARE_BYTES, Duration.ofDays(1));

  @Test
  void scarcestResourceLimitsTheBatchesInProgress() {
    assertThat(measureWindowSize("cheap", 1000, 100, 1000)).isGreaterThan(2000);
    assertThat(measureWindowSize("computes", BatchWindows.CPU_SHARE_NANOS / 512, 100, 1000))
        .isBetween(511, 512);
    assertThat(measureWindowSize("appends", 1000, BatchWindows.LOG_SHARE_BYTES, 1000)).isEqualTo(1);
    assertThat(measureWindowSize("retains", 1000, 100, HEAP_SHARE_BYTES / 4)).isEqualTo(4);
  }

  @Test
  void slowCallsLeaveEnoughBatchesForEveryCore() {
    assertThat(measureWindowSize("cold", 100 * BatchWindows.CPU_SHARE_NANOS, 100, 1000))
        .isBetween(BatchWindows.MIN_CPU_BOUND_SIZE - 1, BatchWindows.MIN_CPU_BOUND_SIZE);
  }

  @Test
  void timersCostMoreThanEventsOfTheSameSize() {
    assertThat(computeCost(DecisionKind.START_TIMER))
        .isGreaterThan(10 * computeCost(DecisionKind.EMIT_EVENT));
  }

  @Test
  void blockedBatchesStopCounting() {
    BatchWindows.Window window =
        new BatchWindows(Runnable::run, HEAP_SHARE_BYTES, Duration.ofMillis(1))
            .getWindow("blocked", new SystemEnvironment());

    Queue<BatchWindows.Entry> running = startBatches(window, 100);

    Awaitility.await().atMost(Duration.ofSeconds(60)).until(() -> running.size() == 100);
  }

  private static long computeCost(DecisionKind kind) {
    return BatchWindows.computeAppendCost(
        AppendRequest.newBuilder()
            .addRecords(
                StreamRecord.newBuilder()
                    .addAllDecisions(
                        Collections.nCopies(10, Decision.newBuilder().setKind(kind).build())))
            .build());
  }

  /** Returns the batches in progress after 200 with these costs have ended. */
  private int measureWindowSize(
      String application, long logicNanos, long logBytes, long heapBytes) {
    Queue<BatchWindows.Entry> running =
        startBatches(windows.getWindow(application, new SystemEnvironment()), BACKLOG_COUNT);
    for (int index = 0; index < 200; index++) {
      running.remove().endBatch(logicNanos, logBytes, heapBytes);
    }
    return running.size();
  }

  private static Queue<BatchWindows.Entry> startBatches(BatchWindows.Window window, int count) {
    Queue<BatchWindows.Entry> running = new ConcurrentLinkedQueue<>();
    for (int index = 0; index < count; index++) {
      List<BatchWindows.Entry> entry = new ArrayList<>();
      entry.add(window.createEntry(() -> running.add(entry.getFirst())));
      entry.getFirst().startBatch();
    }
    return running;
  }
}
