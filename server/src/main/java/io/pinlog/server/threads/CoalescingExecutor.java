package io.pinlog.server.threads;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on as few threads as keep their wait short. Waking a thread costs more than applying a
 * small entry, so a task joins a running thread's queue unless that thread is behind or blocked.
 * Thread-safe.
 */
public final class CoalescingExecutor implements Executor {
  static final long MAX_WAIT_NANOS = 1_000_000;

  private record Task(Runnable action, long submitNanos) {}

  private final Executor pool;
  private final int maxThreadCount;
  private final LongSupplier clockNanos;
  private final Queue<Task> tasks = new ArrayDeque<>();
  private int threadCount;
  private long lastStartNanos;
  private long lastTakeNanos;

  CoalescingExecutor(Executor pool, int maxThreadCount, LongSupplier clockNanos) {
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
  public void maybeAddThread() {
    if (reserveThread()) {
      pool.execute(this::runTasks);
    }
  }

  private synchronized boolean reserveThread() {
    Task oldest = tasks.peek();
    long nowNanos = clockNanos.getAsLong();
    if (oldest == null || threadCount == maxThreadCount) {
      return false;
    }
    long waitStartNanos = Math.max(lastStartNanos, Math.min(oldest.submitNanos(), lastTakeNanos));
    if (threadCount > 0 && nowNanos - waitStartNanos < MAX_WAIT_NANOS) {
      return false;
    }
    threadCount++;
    lastStartNanos = nowNanos;
    return true;
  }

  private void runTasks() {
    for (Task task = takeTask(); task != null; task = takeTask()) {
      task.action().run();
    }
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
