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
 * Another thread joins for each time slice that a backlog of slow tasks lasts; short ones would
 * only contend for locks and cache lines. Expensive logic therefore uses all cores, and a task that
 * loops or blocks delays the others by one slice, or one watchdog tick on an idle worker.
 * Thread-safe. Callers bound the queues, and tasks must not throw.
 */
public final class StepExecutor implements Executor {
  private static final long SLICE_NANOS = 2_000_000;
  private static final int ROUNDS_PER_SLICE = 4;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private static final int SHORT_TASK_THREAD_COUNT = Math.max(1, CORE_COUNT / 8);
  private static final long SLOW_TASK_NANOS = 50_000;

  private final WorkerEnvironment environment;
  private final Runnable taskListener;
  private final Queue<Runnable> continuations = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger threadCount = new AtomicInteger();
  // A thread has been started, but has not read the queues yet.
  private final AtomicBoolean starting = new AtomicBoolean();
  // No thread has found the queues empty since the last one started.
  private volatile boolean draining;
  // Before this time, no further thread starts while one is draining.
  private volatile long nextStartNanos;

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

  boolean hasBacklog() {
    return !continuations.isEmpty() || !tasks.isEmpty();
  }

  /** Starts a thread for the tasks that no running thread is taking. */
  void checkBacklog() {
    if (hasBacklog()) {
      startThreadIfNeeded();
    }
  }

  private void startThreadIfNeeded() {
    if (!starting.get()
        && (!draining || environment.getNanoTime() - nextStartNanos > 0)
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
    nextStartNanos = environment.getNanoTime() + SLICE_NANOS;
    draining = true;
    starting.set(false);
    threadCount.incrementAndGet();
    for (int roundCount = 1; ; roundCount++) {
      int maxThreadCount = runTasks();
      // Of the threads that exceed the limit together, one stays.
      if (threadCount.getAndUpdate(count -> count > maxThreadCount ? count - 1 : count)
          > maxThreadCount) {
        if (maxThreadCount == 0) {
          draining = false;
          checkBacklog();
        }
        return;
      }
      if (threadCount.get() == maxThreadCount) {
        nextStartNanos = environment.getNanoTime() + SLICE_NANOS;
      }
      if (roundCount % ROUNDS_PER_SLICE == 0) {
        yieldCarrier();
      }
    }
  }

  /** Runs tasks for one round, and returns how many threads they are worth; 0 if none is left. */
  private int runTasks() {
    long startNanos = environment.getNanoTime();
    int taskCount = 0;
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      task.run();
      taskCount++;
      long elapsedNanos = environment.getNanoTime() - startNanos;
      if (elapsedNanos >= SLICE_NANOS / ROUNDS_PER_SLICE) {
        return elapsedNanos < taskCount * SLOW_TASK_NANOS ? SHORT_TASK_THREAD_COUNT : CORE_COUNT;
      }
    }
    return 0;
  }

  @SuppressWarnings(
      "ThreadPriorityCheck") // Virtual threads, such as a handoff's, cannot preempt this one.
  private static void yieldCarrier() {
    Thread.yield();
  }

  private @Nullable Runnable pollTask() {
    Runnable continuation = continuations.poll();
    return continuation != null ? continuation : tasks.poll();
  }
}
