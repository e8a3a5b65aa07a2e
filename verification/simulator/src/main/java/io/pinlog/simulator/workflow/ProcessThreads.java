package io.pinlog.simulator.workflow;

import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.kernel.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The virtual threads of one simulated process. The simulation's own thread is their only carrier:
 * it runs one at a time, in an order drawn from the seed, until that thread blocks.
 */
public final class ProcessThreads {
  private static final double DELAY_PROBABILITY = 0.01;
  private static final long MAX_DELAY_MS = 200;
  private static final long MONITOR_TIMEOUT_SECONDS = 120;

  // A carrier must load no class while its thread waits for a monitor. That can be a JAR's, which
  // the JVM passes to the waiting thread first, and only this carrier can run it.
  static {
    var _ = isWaitingForMonitor(Thread.currentThread());
    var _ = awaitResubmission(new Semaphore(1));
  }

  private record SimulatedThread(int sequence, Thread thread, Runnable continuation) {}

  private final Scheduler scheduler;
  private final LongSupplier pausedUntilMs;
  private final Thread carrier = Thread.currentThread();
  private final ThreadFactory factory = VirtualThreads.createFactory(this::submitContinuation);
  private final Map<Thread, SimulatedThread> threads = new HashMap<>();
  private final List<SimulatedThread> runnableThreads = new ArrayList<>();
  private final Semaphore resubmissions = new Semaphore(0);
  private volatile @Nullable Thread runningThread;
  private volatile @Nullable Throwable failure;
  private int startedCount;

  public ProcessThreads(Scheduler scheduler, LongSupplier pausedUntilMs) {
    this.scheduler = scheduler;
    this.pausedUntilMs = pausedUntilMs;
  }

  public ThreadFactory getFactory() {
    return factory;
  }

  public void startThread(Runnable task) {
    factory.newThread(task).start();
  }

  public boolean haveTerminated() {
    checkFailure();
    return threads.isEmpty();
  }

  public String describeThreads() {
    return threads.keySet().stream()
        .map(thread -> "\n  " + Arrays.toString(thread.getStackTrace()))
        .collect(Collectors.joining());
  }

  /** Blocks one of these threads until {@code future} completes or simulated time has passed. */
  public boolean awaitCompletion(CompletableFuture<?> future, long timeoutMs)
      throws InterruptedException {
    CountDownLatch end = new CountDownLatch(1);
    future.whenComplete((_, _) -> end.countDown());
    scheduler.scheduleTask(timeoutMs, end::countDown);
    end.await();
    return future.isDone();
  }

  private void submitContinuation(Runnable continuation) {
    Thread thread = VirtualThreads.getThread(continuation);
    Thread submitter = Thread.currentThread();
    if (thread.equals(runningThread)) {
      resubmissions.release();
    } else if (submitter.equals(carrier) || submitter.equals(runningThread)) {
      addRunnableThread(
          threads.computeIfAbsent(
              thread,
              _ -> {
                thread.setUncaughtExceptionHandler((_, error) -> failure = error);
                return new SimulatedThread(startedCount++, thread, continuation);
              }));
    } else {
      failure = new IllegalStateException(submitter + ", which is not simulated, woke " + thread);
    }
  }

  private void addRunnableThread(SimulatedThread thread) {
    runnableThreads.add(thread);
    scheduler.scheduleTask(0, this::dispatchThread);
  }

  private void dispatchThread() {
    long pauseMs = pausedUntilMs.getAsLong() - scheduler.getTimeMillis();
    if (pauseMs > 0) {
      scheduler.scheduleTask(pauseMs, this::dispatchThread);
      return;
    }
    // Executors interrupt their threads in hash order, which differs between runs.
    runnableThreads.sort(Comparator.comparingInt(SimulatedThread::sequence));
    SimulatedThread next = runnableThreads.remove(scheduler.random.nextInt(runnableThreads.size()));
    if (scheduler.drawBoolean(DELAY_PROBABILITY)) {
      scheduler.scheduleTask(scheduler.drawDuration(MAX_DELAY_MS), () -> addRunnableThread(next));
    } else {
      runUntilParked(next);
      checkFailure();
    }
  }

  private void runUntilParked(SimulatedThread next) {
    Thread thread = next.thread();
    runningThread = thread;
    next.continuation().run();
    // A JVM-wide monitor that another simulation holds must not change this one's schedule.
    while (isWaitingForMonitor(thread)) {
      if (!awaitResubmission(resubmissions)) {
        throw new Violation(
            WorkflowInvariant.LIVENESS,
            "a thread blocks while it holds a monitor" + describeThreads());
      }
      next.continuation().run();
    }
    runningThread = null;
    if (!thread.isAlive()) {
      threads.remove(thread);
    }
  }

  private static boolean isWaitingForMonitor(Thread thread) {
    return EnumSet.of(Thread.State.BLOCKED, Thread.State.RUNNABLE).contains(thread.getState());
  }

  private static boolean awaitResubmission(Semaphore resubmissions) {
    return Uninterruptibles.tryAcquireUninterruptibly(
        resubmissions, MONITOR_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void checkFailure() {
    Throwable error = failure;
    if (error != null) {
      throw error instanceof Violation violation
          ? violation
          : new Violation(WorkflowInvariant.NO_UNEXPECTED_FAILURE, error.toString(), error);
    }
  }
}
