package io.pinlog.simulator.workflow;

import io.pinlog.api.Hashes;
import io.pinlog.engine.Release;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The clocks, timeouts and IDs of one simulated worker. */
record SimulatedEnvironment(
    Scheduler scheduler, ProcessThreads threads, LongSupplier wallClock, SampleReleases releases)
    implements WorkerEnvironment {
  private static final long NANOS_PER_MILLISECOND = 1_000_000;

  @Override
  public long getTimeMs() {
    return wallClock.getAsLong();
  }

  @Override
  public long getNanoTime() {
    return scheduler.getTimeMillis() * NANOS_PER_MILLISECOND;
  }

  @Override
  public UUID createUniqueId() {
    return new UUID(scheduler.random.nextLong(), scheduler.random.nextLong());
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException {
    return threads.awaitCompletion(
        future, Math.max(0, Math.ceilDiv(timeout.toNanos(), NANOS_PER_MILLISECOND)));
  }

  @Override
  public void startPlatformThread(String name, Runnable task) {
    threads.startThread(task);
  }

  /** Code takes no simulated time, so a tick would never find a call in progress. */
  @Override
  public CompletableFuture<?> startTicker(
      Duration interval, Runnable tick, CompletableFuture<?> end) {
    return end;
  }

  @Override
  public Release loadRelease(byte[] jar) {
    return releases.getRelease(Hashes.computeSha256(jar));
  }
}
