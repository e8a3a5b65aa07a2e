package io.pinlog.server.threads;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on as few threads as keep their wait short. Waking a thread costs more than applying a
 * small entry, so a task joins a running thread's queue unless that thread is behind or blocked.
 * Thread-safe.
 */
final class CoalescingExecutor implements Executor {
  /** How long the results of finished tasks wait for those of the running one. */
  static final long MAX_REPORT_DELAY_NANOS = 1_000_000;

  private record Task(Runnable action, long submitNanos) {}

  private final Executor pool;
  private final int maxThreadCount;
  private final long maxWaitNanos;
  private final LongSupplier clockNanos;
  private final Runnable resultListener;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private int threadCount;
  private long lastStartNanos;
  private long lastTakeNanos;

  /**
   * {@code resultListener} runs after a thread's last task, and about once a millisecond before.
   */
  CoalescingExecutor(
      Executor pool,
      int maxThreadCount,
      long maxWaitNanos,
      LongSupplier clockNanos,
      Runnable resultListener) {
    this.maxWaitNanos = maxWaitNanos;
    this.resultListener = resultListener;
    this.pool = pool;
    this.maxThreadCount = maxThreadCount;
    this.clockNanos = clockNanos;
  }

  /** {@code action} must not throw. */
  @Override
  public void execute(Runnable action) {
    synchronized (this) {
      tasks.add(new Task(action, clockNanos.getAsLong()));
    }
    maybeAddThread();
  }

  /**
   * Must also be called periodically, so that a blocked task cannot delay the last ones for long.
   */
  void maybeAddThread() {
    if (reserveThread()) {
      try {
        pool.execute(this::runTasks);
      } catch (RejectedExecutionException e) {
        abandonTasks();
        throw e;
      }
    }
  }

  /** The pool has been shut down. */
  private synchronized void abandonTasks() {
    threadCount--;
    tasks.clear();
  }

  private synchronized boolean reserveThread() {
    Task oldest = tasks.peek();
    long nowNanos = clockNanos.getAsLong();
    if (oldest == null || threadCount == maxThreadCount) {
      return false;
    }
    long waitStartNanos = Math.max(lastStartNanos, Math.min(oldest.submitNanos(), lastTakeNanos));
    if (threadCount > 0 && nowNanos - waitStartNanos < maxWaitNanos) {
      return false;
    }
    threadCount++;
    lastStartNanos = nowNanos;
    return true;
  }

  private void runTasks() {
    long reportNanos = clockNanos.getAsLong();
    for (Task task = takeTask(); task != null; task = takeTask()) {
      long nowNanos = clockNanos.getAsLong();
      if (nowNanos - reportNanos >= MAX_REPORT_DELAY_NANOS) {
        reportNanos = nowNanos;
        resultListener.run();
      }
      task.action().run();
    }
    resultListener.run();
  }

  private synchronized @Nullable Task takeTask() {
    Task task = tasks.poll();
    lastTakeNanos = clockNanos.getAsLong();
    if (task == null) {
      threadCount--;
    }
    return task;
  }
}
