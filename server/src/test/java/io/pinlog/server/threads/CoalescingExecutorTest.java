package io.pinlog.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoalescingExecutorTest {
  private static final long MAX_WAIT_NANOS = 1_000_000;

  private final List<Integer> reportedCounts = new ArrayList<>();
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Integer> results = new ArrayList<>();
  private long nowNanos;
  private final CoalescingExecutor executor =
      new CoalescingExecutor(
          threads::add,
          3,
          MAX_WAIT_NANOS,
          () -> nowNanos,
          () -> reportedCounts.add(results.size()));

  @Test
  void tasksShareOneThreadUntilItEnds() {
    executor.execute(() -> results.add(1));
    executor.execute(() -> results.add(2));
    assertThat(threads).hasSize(1);

    threads.removeFirst().run();
    executor.execute(() -> results.add(3));
    threads.removeFirst().run();

    assertThat(results).containsExactly(1, 2, 3);
  }

  @Test
  void waitingTaskGetsOneMoreThreadPerIntervalUpToTheLimit() {
    executor.execute(() -> results.add(1));

    for (int expectedCount : List.of(2, 3, 3)) {
      nowNanos += MAX_WAIT_NANOS;
      executor.maybeAddThread();
      executor.maybeAddThread();
      assertThat(threads).hasSize(expectedCount);
    }

    threads.forEach(Runnable::run);
    assertThat(results).containsExactly(1);
  }

  @Test
  void taskDoesNotWaitForABlockedThread() {
    executor.execute(
        () -> {
          nowNanos += MAX_WAIT_NANOS;
          executor.execute(() -> results.add(1));
          threads.removeFirst().run();
          results.add(2);
        });

    threads.removeFirst().run();

    assertThat(results).containsExactly(1, 2);
  }

  @Test
  void resultsAreReportedAfterASlowTaskAndAfterTheLast() {
    executor.execute(() -> results.add(1));
    executor.execute(() -> nowNanos += CoalescingExecutor.MAX_REPORT_DELAY_NANOS);
    executor.execute(() -> results.add(2));
    executor.execute(() -> results.add(3));

    threads.removeFirst().run();

    assertThat(reportedCounts).containsExactly(1, 3);
  }
}
