package io.pinlog.worker.replay;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.Futures;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Limits one thread to a share of the elapsed time. Each request to the store counts as work, so
 * this bounds the CPU time of the store too. Not thread-safe.
 */
final class DutyCycle implements StreamVerifier.Pacer {
  private static final Duration WORK_INTERVAL = Duration.ofMillis(5);

  /** A slow release or a pause of this process must not suspend the check for longer. */
  private static final Duration MAX_PAUSE = Duration.ofMinutes(1);

  /** About the store's work for a page. A request that takes longer waits behind live steps. */
  private static final Duration MAX_REQUEST_COST = Duration.ofMillis(2);

  private final WorkerEnvironment environment;
  private final double pauseRatio;
  private long workStartNanos;

  /** {@code coreCount} may be a fraction. One thread uses at most one core. */
  DutyCycle(WorkerEnvironment environment, double coreCount) {
    this.environment = environment;
    pauseRatio = Math.max(0, 1 / coreCount - 1);
  }

  void startWork() {
    workStartNanos = environment.getNanoTime();
  }

  /** Blocks until {@code response} is complete, and returns it. */
  <T> CompletableFuture<T> awaitResponse(CompletableFuture<T> response) {
    long startNanos = environment.getNanoTime();
    Futures.await(response);
    workStartNanos +=
        Math.max(0, environment.getNanoTime() - startNanos - MAX_REQUEST_COST.toNanos());
    return response;
  }

  @Override
  public boolean isPauseDue() {
    return environment.getNanoTime() - workStartNanos >= WORK_INTERVAL.toNanos();
  }

  @Override
  public void pauseIfDue() {
    if (!isPauseDue()) {
      return;
    }
    long pauseNanos = Math.round((environment.getNanoTime() - workStartNanos) * pauseRatio);
    try {
      environment.sleepFor(Duration.ofNanos(Math.min(MAX_PAUSE.toNanos(), pauseNanos)));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new PinlogException(ErrorCode.UNAVAILABLE, "The background replay was stopped", e);
    }
    startWork();
  }
}
