package io.pinlog.worker.stream;

import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.logic.CpuShare;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/**
 * Bounds the work that each application has in progress on a node. Every queue after this one, from
 * the step executor to the followers' disks, serves all applications in order, so this bound is
 * what another application waits for. The admission queue cannot set it: it knows the bytes of
 * requests but not the work that they cause, and tasks bypass it. Thread-safe.
 *
 * <p>A batch's cost is the largest fraction that it uses of the application's share of CPU time,
 * log bytes and heap. A window admits batches until their expected costs add up to 1. It does not
 * react to latency, so a slow disk or another application cannot shrink it (journal/isolation.md).
 */
final class BatchWindows {
  static final long LOG_SHARE_BYTES = 4 << 20;

  /**
   * Applying a row costs a store far more than its bytes. A share has 256 per core, and 256 more.
   */
  private static final long ROW_BYTES =
      LOG_SHARE_BYTES / 256 / (Runtime.getRuntime().availableProcessors() + 1);

  static final long CPU_SHARE_NANOS = 25_000_000L * CpuShare.PERMIT_COUNT;

  /** CPU time alone never shrinks a window below this, because a cold JVM inflates it. */
  static final int MIN_CPU_BOUND_SIZE = Math.max(16, 2 * CpuShare.PERMIT_COUNT);

  static final Duration DEFAULT_PERIOD = Duration.ofMillis(500);

  private static final double INITIAL_COST = 1.0 / 8;
  private static final double MIN_COST = 1.0 / 16_384;
  private static final double SAMPLE_WEIGHT = 1.0 / 8;

  private final Map<String, Window> windowsByApplication = new ConcurrentHashMap<>();
  private final Executor executor;
  private final long heapShareBytes;
  private final Duration period;

  /** A batch that outlasts a whole {@code period} is probably blocked, so it stops counting. */
  BatchWindows(Executor executor, long heapShareBytes, Duration period) {
    this.period = period;
    this.executor = executor;
    this.heapShareBytes = heapShareBytes;
  }

  /**
   * Returns the log bytes that {@code append} counts as. A task is two rows, which its end deletes.
   */
  static long computeAppendCost(AppendRequest append) {
    long rowCount = 0;
    for (StreamRecord record : append.getRecordsList()) {
      rowCount += record.getTaskId().isEmpty() ? 1 : 3;
      for (int index = 0; index < record.getDecisionsCount(); index++) {
        rowCount += record.getDecisions(index).getKind() == DecisionKind.EMIT_EVENT ? 0 : 2;
      }
    }
    return append.getSerializedSize() + rowCount * ROW_BYTES;
  }

  Window getWindow(String application, WorkerEnvironment environment) {
    Window window = windowsByApplication.get(application);
    return window != null
        ? window
        : windowsByApplication.computeIfAbsent(application, _ -> new Window(environment));
  }

  /** The batches of one application. */
  final class Window {
    private final WorkerEnvironment environment;
    private final Queue<Entry> waitingEntries = new ArrayDeque<>();
    private double meanCost = INITIAL_COST;

    // The batches that have started in the current and in the previous period, and still run.
    private long periodNumber;
    private int currentCount;
    private int previousCount;
    private boolean countsPeriods;

    private Window(WorkerEnvironment environment) {
      this.environment = environment;
    }

    Entry createEntry(Runnable batch) {
      return new Entry(this, batch);
    }

    private void startWaitingBatches() {
      while (!waitingEntries.isEmpty()
          && (currentCount + previousCount == 0
              || (currentCount + previousCount + 1) * meanCost <= 1)) {
        Entry entry = waitingEntries.element();
        executor.execute(entry.batch);
        waitingEntries.remove().periodNumber = periodNumber;
        currentCount++;
      }
      if (!waitingEntries.isEmpty() && !countsPeriods) {
        Thread.startVirtualThread(this::countPeriods);
        countsPeriods = true;
      }
    }

    private void countPeriods() {
      try {
        do {
          environment.sleepFor(period);
        } while (startPeriod());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    /** Returns whether batches still wait. */
    private synchronized boolean startPeriod() {
      periodNumber++;
      previousCount = currentCount;
      currentCount = 0;
      try {
        startWaitingBatches();
      } catch (OutOfMemoryError e) {
        // Logic has exhausted the heap and is about to fail. The next period starts the batches.
      }
      countsPeriods = !waitingEntries.isEmpty();
      return countsPeriods;
    }

    private synchronized void addEntry(Entry entry) {
      waitingEntries.add(entry);
      try {
        startWaitingBatches();
      } catch (OutOfMemoryError e) {
        // The caller fails a batch that has not started, so it must not start later.
        if (waitingEntries.remove(entry)) {
          throw e;
        }
      }
    }

    private synchronized void removeEntry(Entry entry, double cost) {
      if (cost > 0) {
        meanCost += SAMPLE_WEIGHT * (Math.clamp(cost, MIN_COST, 1) - meanCost);
      }
      currentCount -= entry.periodNumber == periodNumber ? 1 : 0;
      previousCount -= entry.periodNumber == periodNumber - 1 ? 1 : 0;
      startWaitingBatches();
    }
  }

  /** One batch in its window. */
  final class Entry {
    private final Window window;
    private final Runnable batch;
    private long periodNumber;

    private Entry(Window window, Runnable batch) {
      this.window = window;
      this.batch = batch;
    }

    /** Executes the batch when there is room. It must then call {@link #endBatch}. */
    void startBatch() {
      window.addEntry(this);
    }

    /**
     * Records what the batch has used. One that has neither run logic nor appended is no sample.
     */
    void endBatch(long logicNanos, long logBytes, long heapBytes) {
      double cpuCost = Math.min((double) logicNanos / CPU_SHARE_NANOS, 1.0 / MIN_CPU_BOUND_SIZE);
      double workCost = Math.max(cpuCost, (double) logBytes / LOG_SHARE_BYTES);
      window.removeEntry(
          this, workCost == 0 ? 0 : Math.max(workCost, (double) heapBytes / heapShareBytes));
    }
  }
}
