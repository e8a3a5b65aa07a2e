package io.pinlog.importer.feed;

import io.pinlog.importer.environment.ImportEnvironment;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Spaces out work: whatever is consumed now delays the next work. Thread-safe. */
public final class RateLimiter {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final ImportEnvironment environment;
  private final double nanosPerUnit;
  private long nextTimeNanos;

  /** A {@code unitsPerSecond} of 0 means no limit. */
  public RateLimiter(ImportEnvironment environment, int unitsPerSecond) {
    this.environment = environment;
    this.nanosPerUnit = unitsPerSecond == 0 ? 0 : 1e9 / unitsPerSecond;
    this.nextTimeNanos = environment.getNanoTime();
  }

  public void acquireUnits(long unitCount) throws InterruptedException {
    environment.sleepFor(Duration.ofNanos(reserveUnits(unitCount)));
  }

  synchronized boolean hasCapacity() {
    return nextTimeNanos - environment.getNanoTime() <= 0;
  }

  /** Returns the delay, in nanoseconds, after which the units may be used. */
  synchronized long reserveUnits(long unitCount) {
    long nowNanos = environment.getNanoTime();
    long delayNanos = Math.max(nextTimeNanos - nowNanos, -MAX_BURST_NANOS);
    nextTimeNanos = nowNanos + delayNanos + (long) (unitCount * nanosPerUnit);
    return delayNanos;
  }
}
