package io.pinlog.server.threads;

import com.google.common.primitives.Ints;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Detects pauses of the process, during which requests wait unread in its sockets. Thread-safe. */
public final class PauseDetector {
  private static final long TICK_MS = 250;
  private static final long MIN_PAUSE_MS = 1_000;

  /** How long after a pause the process may still read requests that arrived during it. */
  private static final long BACKLOG_MS = 2_000;

  private record State(long tickTimeMs, long pauseStartMs, long backlogEndMs) {}

  private static final class ProcessHolder {
    static final PauseDetector DETECTOR = new PauseDetector(() -> System.nanoTime() / 1_000_000);

    static {
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("pause-detector").daemon().factory())
              .scheduleWithFixedDelay(
                  DETECTOR::recordTick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
    }
  }

  private final LongSupplier monotonicClockMs;
  private volatile State state;

  PauseDetector(LongSupplier monotonicClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    long nowMs = monotonicClockMs.getAsLong();
    state = new State(nowMs, nowMs, nowMs);
  }

  /** Returns the detector of this process, which starts with the first call. */
  public static PauseDetector getInstance() {
    return ProcessHolder.DETECTOR;
  }

  /** Returns how long a pause may have delayed a request that is read now; normally 0. */
  public int getMaxDelayMs() {
    // The first requests after a pause can precede the first tick.
    State current = computeState();
    return current.tickTimeMs() < current.backlogEndMs()
        ? Ints.saturatedCast(current.tickTimeMs() - current.pauseStartMs())
        : 0;
  }

  void recordTick() {
    state = computeState();
  }

  private State computeState() {
    State last = state;
    long nowMs = monotonicClockMs.getAsLong();
    if (nowMs - last.tickTimeMs() < MIN_PAUSE_MS) {
      return new State(nowMs, last.pauseStartMs(), last.backlogEndMs());
    }
    boolean hasBacklog = last.tickTimeMs() < last.backlogEndMs();
    return new State(
        nowMs, hasBacklog ? last.pauseStartMs() : last.tickTimeMs(), nowMs + BACKLOG_MS);
  }
}
