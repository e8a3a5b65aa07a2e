package io.pinlog.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class BatchLimiterTest {
  private final WorkerEnvironment environment = new SystemEnvironment();

  @Test
  void eachReleasedPermitStartsTheOldestBatch() throws InterruptedException {
    BatchLimiter limiter = new BatchLimiter(1, Duration.ofHours(1));
    BlockingQueue<Long> startedBatches = new LinkedBlockingQueue<>();
    limiter.acquirePermit(environment, 0, () -> {});
    for (long arrivalNanos : new long[] {30, 10, 20, 10}) {
      limiter.acquirePermit(environment, arrivalNanos, () -> startedBatches.add(arrivalNanos));
    }

    for (long expectedNanos : new long[] {10, 10, 20, 30}) {
      assertThat(startedBatches).isEmpty();
      limiter.releasePermit();
      assertThat(startedBatches.take()).isEqualTo(expectedNanos);
    }
  }

  @Test
  void blockedBatchDelaysAnotherUntilTheTimeout() {
    Duration timeout = Duration.ofMillis(50);
    BatchLimiter limiter = new BatchLimiter(1, timeout);
    limiter.acquirePermit(environment, 0, () -> {});

    for (int attempt = 0; attempt < 2; attempt++) {
      long startNanos = System.nanoTime();
      CompletableFuture<Boolean> started = new CompletableFuture<>();
      limiter.acquirePermit(environment, 0, () -> started.complete(true));
      started.join();
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(timeout.toNanos());
      limiter.releasePermit();
    }
  }
}
