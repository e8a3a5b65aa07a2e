package io.pinlog.server.worker;

import java.util.function.LongSupplier;

/**
 * Distinguishes a worker that is short of CPU time from one that is paused. Failing over a slow one
 * only repeats its work on another (journal/cold-starts.md). Not thread-safe.
 */
final class WorkerProgressProbe {
  static final int MAX_SILENT_TICKS = 15;

  private static final int FIRST_SAMPLE_TICK = 3;
  private static final int MAX_IDLE_TICKS = 3;

  private final LongSupplier cpuNanos;
  private long sampledCpuNanos = Long.MAX_VALUE;
  private int progressTick;

  WorkerProgressProbe(LongSupplier cpuNanos) {
    this.cpuNanos = cpuNanos;
  }

  /** Records one tick of the link, and returns whether the worker is running although silent. */
  boolean pollProgress(int silentTicks) {
    if (silentTicks < FIRST_SAMPLE_TICK || silentTicks >= MAX_SILENT_TICKS) {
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
