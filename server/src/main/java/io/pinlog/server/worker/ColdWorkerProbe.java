package io.pinlog.server.worker;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Distinguishes a new worker that is short of CPU time from one that is paused. After a power
 * failure all workers are cold, so failing over a slow one only repeats its work on another
 * (journal/cold-starts.md). Not thread-safe.
 */
final class ColdWorkerProbe {
  static final long COLD_NANOS = Duration.ofSeconds(20).toNanos();
  static final int MAX_SILENT_TICKS = 15;

  private static final int FIRST_SAMPLE_TICK = 3;
  private static final int MAX_IDLE_TICKS = 3;

  private final LongSupplier cpuNanos;
  private final long attachNanos;
  private long sampledCpuNanos = Long.MAX_VALUE;
  private int progressTick;

  ColdWorkerProbe(LongSupplier cpuNanos, long attachNanos) {
    this.cpuNanos = cpuNanos;
    this.attachNanos = attachNanos;
  }

  /** Records one tick of the link, and returns whether the worker is running although silent. */
  boolean pollProgress(int silentTicks, long nowNanos) {
    if (silentTicks < FIRST_SAMPLE_TICK
        || silentTicks >= MAX_SILENT_TICKS
        || nowNanos - attachNanos >= COLD_NANOS) {
      sampledCpuNanos = Long.MAX_VALUE;
      progressTick = 0;
      return false;
    }
    long previousNanos = sampledCpuNanos;
    sampledCpuNanos = cpuNanos.getAsLong();
    if (sampledCpuNanos > previousNanos) {
      progressTick = silentTicks;
    }
    return silentTicks - progressTick < MAX_IDLE_TICKS;
  }
}
