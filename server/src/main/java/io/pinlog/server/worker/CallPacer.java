package io.pinlog.server.worker;

import java.util.function.LongSupplier;

/**
 * Chooses the minimum interval between two batches for the worker. The steps of a batch share their
 * wakeups, messages and fsyncs, which are most of a step's cost at a low rate. A node that is short
 * of CPU therefore delays calls to form batches (journal/control-plane.md). Not thread-safe.
 */
final class CallPacer {
  private static final long SAMPLE_NANOS = 500_000_000;
  private static final long SINGLE_CORE_INTERVAL_NANOS = 8_000_000;
  private static final long MAX_INTERVAL_NANOS = 60_000_000;

  /** A thread waits up to this long for a core on a machine that is busy but not saturated. */
  private static final long NORMAL_RUN_DELAY_NANOS = 500_000;

  /** A step waits for a core about 20 times, and a handoff takes several round trips. */
  private static final int INTERVAL_PER_RUN_DELAY = 80;

  /** Larger batches save little more, so the interval vanishes at high rates. */
  private static final int TARGET_BATCH_SIZE = 4;

  private final long minIntervalNanos;
  private final LongSupplier runDelayNanos;
  private long sampleStartNanos;
  private long sampleCallCount;
  private boolean callsOverlapped;
  private long intervalNanos;

  /** {@code runDelayNanos} returns the mean wait for a core since its previous call. */
  CallPacer(int coreCount, LongSupplier runDelayNanos, long nowNanos) {
    this.minIntervalNanos = coreCount == 1 ? SINGLE_CORE_INTERVAL_NANOS : 0;
    this.runDelayNanos = runDelayNanos;
    this.sampleStartNanos = nowNanos;
  }

  /**
   * Returns the nanoseconds until the next batch.
   *
   * @param unansweredCount the calls in flight, including the {@code callCount} of this batch
   */
  long recordBatch(int callCount, int unansweredCount, long nowNanos) {
    sampleCallCount += callCount;
    callsOverlapped |= unansweredCount > 1;
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      long excessNanos = runDelayNanos.getAsLong() - NORMAL_RUN_DELAY_NANOS;
      long requiredNanos =
          Math.clamp(INTERVAL_PER_RUN_DELAY * excessNanos, minIntervalNanos, MAX_INTERVAL_NANOS);
      // A caller that waits for each response would only be delayed.
      intervalNanos =
          callsOverlapped
              ? Math.min(requiredNanos, TARGET_BATCH_SIZE * elapsedNanos / sampleCallCount)
              : 0;
      sampleStartNanos = nowNanos;
      sampleCallCount = 0;
      callsOverlapped = false;
    }

    return intervalNanos;
  }
}
