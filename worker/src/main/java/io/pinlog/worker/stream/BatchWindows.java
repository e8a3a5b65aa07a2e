package io.pinlog.worker.stream;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the batches that each application has in a partition's store, whose queues serve all
 * applications in order. The admission queue cannot: it counts the bytes of requests, not the work
 * that their steps create, and timers bypass it. Thread-safe.
 *
 * <p>A full window grows by half per round trip. While another application is active, a window
 * whose batches queue for too long halves instead. Queueing is the latency above the recent
 * minimum, so a slow disk or network does not count.
 */
final class BatchWindows {
  static final int MIN_SIZE = 8;
  static final int INITIAL_SIZE = 64;
  static final long TARGET_DELAY_NANOS = 100_000_000;
  static final long PERIOD_NANOS = 5_000_000_000L;

  private record WindowKey(int groupId, String application) {}

  private final Map<WindowKey, Window> windows = new ConcurrentHashMap<>();
  private volatile String lastApplication = "";

  // A window that sees this change knows that several applications are active.
  private final AtomicLong alternationCount = new AtomicLong();

  Window getWindow(int groupId, String application) {
    if (!application.equals(lastApplication)) {
      lastApplication = application;
      alternationCount.incrementAndGet();
    }
    return windows.computeIfAbsent(new WindowKey(groupId, application), _ -> new Window());
  }

  /** One application in one partition. */
  final class Window {
    private final Queue<Runnable> waitingBatches = new ArrayDeque<>();
    private double size = INITIAL_SIZE;
    private int runningCount;
    private long periodStartNanos;
    private long minLatencyNanos;
    private long previousMinLatencyNanos;
    private long periodAlternationCount = alternationCount.get();
    private long previousAlternationCount = periodAlternationCount;

    /**
     * Passes {@code batch} to {@code executor} when there is room. It must then call {@link
     * #endBatch}.
     */
    synchronized void startBatch(Runnable batch, Executor executor) {
      waitingBatches.add(batch);
      startWaitingBatches(executor);
    }

    /** {@code latencyNanos} is negative unless the batch has appended. */
    synchronized void endBatch(long latencyNanos, long nowNanos, Executor executor) {
      if (latencyNanos >= 0) {
        adjustSize(latencyNanos, nowNanos);
      }
      runningCount--;
      startWaitingBatches(executor);
    }

    private void adjustSize(long latencyNanos, long nowNanos) {
      if (Math.abs(nowNanos - periodStartNanos) >= PERIOD_NANOS) {
        periodStartNanos = nowNanos;
        previousMinLatencyNanos = minLatencyNanos;
        minLatencyNanos = latencyNanos;
        previousAlternationCount = periodAlternationCount;
        periodAlternationCount = alternationCount.get();
      }
      minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
      long delayNanos = latencyNanos - Math.min(minLatencyNanos, previousMinLatencyNanos);
      if (delayNanos > TARGET_DELAY_NANOS && alternationCount.get() != previousAlternationCount) {
        size = Math.max(MIN_SIZE, size - 0.5);
      } else if (!waitingBatches.isEmpty() || size < INITIAL_SIZE) {
        size += 0.5;
      }
    }

    private void startWaitingBatches(Executor executor) {
      while (runningCount < size && !waitingBatches.isEmpty()) {
        executor.execute(waitingBatches.element());
        waitingBatches.remove();
        runningCount++;
      }
    }
  }
}
