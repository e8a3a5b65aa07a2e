package io.pinlog.importer.feed;

import java.util.concurrent.TimeUnit;

/** Spaces out work: whatever is consumed now delays the next work. Thread-safe. */
public final class RateLimiter {
  private static final long MAX_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final double nanosPerUnit;
  private long nextTimeNanos = System.nanoTime();

  /** A {@code unitsPerSecond} of 0 means no limit. */
  public RateLimiter(int unitsPerSecond) {
    this.nanosPerUnit = unitsPerSecond == 0 ? 0 : 1e9 / unitsPerSecond;
  }

  public void acquireUnits(long unitCount) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(reserveUnits(unitCount));
  }

  synchronized boolean hasCapacity() {
    return nextTimeNanos - System.nanoTime() <= 0;
  }

  /** Returns the delay, in nanoseconds, after which the units may be used. */
  synchronized long reserveUnits(long unitCount) {
    long nowNanos = System.nanoTime();
    long delayNanos = Math.max(nextTimeNanos - nowNanos, -MAX_BURST_NANOS);
    nextTimeNanos = nowNanos + delayNanos + (long) (unitCount * nanosPerUnit);
    return delayNanos;
  }
}
