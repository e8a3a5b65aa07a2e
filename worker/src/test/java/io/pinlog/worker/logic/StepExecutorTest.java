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
