package io.pinlog.server.forward;

import com.google.common.primitives.Ints;
import io.pinlog.api.RequestExecutor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Detects pauses of the process, during which requests wait unread in its sockets. At feature level
 * 3, a leader needs that delay to recognize an attempt that is older than a refusal. Thread-safe.
 */
public final class PauseDetector implements AutoCloseable {
  static final long TICK_MS = 250;
  private static final long MIN_PAUSE_MS = 1_000;

  /** How long after a pause the process may still read requests that arrived during it. */
  private static final long BACKLOG_MS = 2_000;

  private record State(long tickTimeMs, long pauseStartMs, long backlogEndMs) {}

  private final LongSupplier monotonicClockMs;
  private volatile State state;
  private volatile boolean closed;

  PauseDetector(LongSupplier monotonicClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    long nowMs = monotonicClockMs.getAsLong();
    state = new State(nowMs, nowMs, nowMs);
  }

  /** The detector closes itself once {@code isNeeded} is false. */
  public static PauseDetector startDetector(BooleanSupplier isNeeded) {
    PauseDetector detector = new PauseDetector(() -> System.nanoTime() / 1_000_000);
    Thread.ofPlatform().name("pinlog-pauses").daemon().start(() -> detector.runTicks(isNeeded));
    return detector;
  }

  /** Returns an executor that tells the leader how long a workflow request may have waited. */
  public RequestExecutor wrapExecutor(RequestExecutor executor) {
    return request -> {
      int delayMs = closed || !request.hasWorkflow() ? 0 : getMaxDelayMs();
      return executor.execute(
          delayMs <= request.getMaxDelayMs()
              ? request
              : request.toBuilder().setMaxDelayMs(delayMs).build());
    };
  }

  @Override
  public void close() {
    closed = true;
  }

  void recordTick() {
    state = computeState();
  }

  private void runTicks(BooleanSupplier isNeeded) {
    try {
      while (!closed && isNeeded.getAsBoolean()) {
        Thread.sleep(TICK_MS);
        recordTick();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      close();
    }
  }

  private int getMaxDelayMs() {
    // The first requests after a pause can precede the first tick.
    State current = computeState();
    return current.tickTimeMs() < current.backlogEndMs()
        ? Ints.saturatedCast(current.tickTimeMs() - current.pauseStartMs())
        : 0;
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
