package io.pinlog.worker.logic;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.worker.environment.SystemEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StepExecutorTest {
  @Test
  void tasksBehindBlockedOnesRunWithoutAFurtherSubmission() {
    CompletableFuture<Boolean> lastTask = new CompletableFuture<>();
    try (LogicWatchdog watchdog =
        new LogicWatchdog(Duration.ofMinutes(1), new SystemEnvironment())) {
      for (int index = 0; index < Runtime.getRuntime().availableProcessors() + 2; index++) {
        watchdog.getStepExecutor().execute(lastTask::join);
      }
      watchdog.getStepExecutor().execute(() -> lastTask.complete(true));

      assertThat(lastTask).succeedsWithin(Duration.ofSeconds(60));
    }
  }

  /** Each platform thread submits to a queue of its own, which a busy carrier may never read. */
  @Test
  void otherVirtualThreadsRunDuringABacklog() throws InterruptedException {
    StepExecutor executor = new StepExecutor(new SystemEnvironment(), () -> {});
    CompletableFuture<Boolean> backlogEnd = new CompletableFuture<>();
    LongAdder runCount = new LongAdder();
    try {
      for (int index = 0; index < 1_000_000; index++) {
        executor.execute(
            () -> {
              long endNanos =
                  System.nanoTime() + 1_000_000L * Runtime.getRuntime().availableProcessors();
              while (!backlogEnd.isDone() && System.nanoTime() - endNanos < 0) {
                Thread.onSpinWait();
              }
              runCount.increment();
            });
      }
      for (int index = 0; index < 32; index++) {
        executor.checkBacklog();
        CompletableFuture<Boolean> started = new CompletableFuture<>();
        Thread.ofPlatform()
            .start(() -> Thread.startVirtualThread(() -> started.complete(true)))
            .join();

        assertThat(started).succeedsWithin(Duration.ofSeconds(30));
      }
      assertThat(runCount.sum()).isLessThan(1_000_000);
    } finally {
      backlogEnd.complete(true);
    }
  }

  @Test
  void noTaskIsLostWhileThreadsStartAndEnd() {
    StepExecutor executor = new StepExecutor(new SystemEnvironment(), () -> {});
    LongAdder runCount = new LongAdder();
    try (ExecutorService submitters = Executors.newFixedThreadPool(3)) {
      for (int index = 0; index < 3_000; index++) {
        Executor target = index % 2 == 0 ? executor : executor::executeFirst;
        submitters.execute(() -> CompletableFuture.runAsync(runCount::increment, target).join());
      }
    }
    assertThat(runCount.sum()).isEqualTo(3_000);
  }
}
