package io.pinlog.worker.logic;

import io.pinlog.worker.environment.WorkerEnvironment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Runs many short tasks on one virtual thread, so that a batch of signals costs one thread handoff.
 * Another thread joins for each time slice that a backlog lasts. Expensive logic therefore uses all
 * cores, and a task that loops or blocks delays the others by one slice, or one watchdog tick on an
 * idle worker. Thread-safe. Callers bound the queues, and tasks must not throw.
 */
public final class StepExecutor implements Executor {
  private static final long SLICE_NANOS = 2_000_000;
  private static final int MAX_FINAL_DELAY_SLICES = 4;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private final WorkerEnvironment environment;
  private final Runnable taskListener;
  private final Queue<Runnable> continuations = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> finalTasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger threadCount = new AtomicInteger();
  // A thread has been started, but has not read the queues yet.
  private final AtomicBoolean starting = new AtomicBoolean();
  // No thread has found the queues empty since the last one started.
  private volatile boolean draining;
  private volatile long lastStartNanos;

  /** {@code taskListener} runs after each task is queued. */
  StepExecutor(WorkerEnvironment environment, Runnable taskListener) {
    this.taskListener = taskListener;
    this.environment = environment;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    taskListener.run();
    startThreadIfNeeded();
  }

  /**
   * Runs {@code task} before the tasks of {@link #execute}, so that started work finishes first.
   */
  public void executeFirst(Runnable task) {
    continuations.add(task);
    taskListener.run();
    startThreadIfNeeded();
  }

  /**
   * Runs {@code task} once no other is queued, or after a few time slices. One flush then serves
   * the tasks that a batch starts, and those that these start.
   */
  public void executeLast(Runnable task) {
    finalTasks.add(task);
    taskListener.run();
    startThreadIfNeeded();
  }

  boolean hasBacklog() {
    return !continuations.isEmpty() || !tasks.isEmpty() || !finalTasks.isEmpty();
  }

  /** Starts a thread for the tasks that no running thread is taking. */
  void checkBacklog() {
    if (hasBacklog()) {
      startThreadIfNeeded();
    }
  }

  private void startThreadIfNeeded() {
    if (!starting.get()
        && (!draining || environment.getNanoTime() - lastStartNanos > SLICE_NANOS)
        && starting.compareAndSet(false, true)) {
      try {
        Thread.startVirtualThread(this::drainQueues);
      } catch (OutOfMemoryError e) {
        // Logic has exhausted the heap and is about to fail. The next tick starts the thread.
        starting.set(false);
      }
    }
  }

  private void drainQueues() {
    long sliceStartNanos = environment.getNanoTime();
    lastStartNanos = sliceStartNanos;
    draining = true;
    starting.set(false);
    threadCount.incrementAndGet();
    int sliceCount = 0;
    try {
      for (Runnable task = pollTask(); task != null; task = pollTask()) {
        task.run();
        if (environment.getNanoTime() - sliceStartNanos > SLICE_NANOS) {
          Runnable finalTask =
              ++sliceCount % MAX_FINAL_DELAY_SLICES == 0 ? finalTasks.poll() : null;
          if (finalTask != null) {
            finalTask.run();
          }
          if (threadCount.get() > CORE_COUNT) {
            return;
          }
          environment.yieldCarrier();
          sliceStartNanos = environment.getNanoTime();
        }
      }
      draining = false;
      checkBacklog();
    } finally {
      threadCount.decrementAndGet();
    }
  }

  private @Nullable Runnable pollTask() {
    Runnable task = continuations.poll();
    task = task != null ? task : tasks.poll();
    return task != null ? task : finalTasks.poll();
  }
}
