package io.pinlog.server.threads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CoalescingExecutorTest {
  private final List<Runnable> threads = new ArrayList<>();
  private final List<Integer> results = new ArrayList<>();
  private long nowNanos;
  private final CoalescingExecutor executor =
      new CoalescingExecutor(threads::add, 3, () -> nowNanos);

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
      nowNanos += CoalescingExecutor.MAX_WAIT_NANOS;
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
          nowNanos += CoalescingExecutor.MAX_WAIT_NANOS;
          executor.execute(() -> results.add(1));
          threads.removeFirst().run();
          results.add(2);
        });

    threads.removeFirst().run();

    assertThat(results).containsExactly(1, 2);
  }
}
