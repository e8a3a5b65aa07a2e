package io.pinlog.worker.environment;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.engine.Release;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The environment of a real process. */
public final class SystemEnvironment implements WorkerEnvironment {
  @Override
  public long getTimeMs() {
    return System.currentTimeMillis();
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public UUID createUniqueId() {
    return UUID.randomUUID();
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    try {
      future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException | TimeoutException e) {
      return future.isDone();
    }
  }

  @Override
  public void sleepFor(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  @Override
  public void startPlatformThread(String name, Runnable task) {
    Thread.ofPlatform().name(name).daemon().start(task);
  }

  @Override
  public CompletableFuture<?> startTicker(
      Duration interval, Runnable tick, CompletableFuture<?> end) {
    return CompletableFuture.runAsync(
        () -> {
          while (!end.isDone()) {
            Uninterruptibles.sleepUninterruptibly(interval.toNanos(), TimeUnit.NANOSECONDS);
            tick.run();
          }
        },
        task -> startPlatformThread("worker-ticker", task));
  }

  @Override
  public Release loadRelease(byte[] jar) {
    return Release.load(jar);
  }
}
