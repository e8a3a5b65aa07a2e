package io.pinlog.server.threads;

import static io.pinlog.server.transport.ShortSliceThreadFactory.createYieldingFactory;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import io.pinlog.api.PinlogException;
import io.pinlog.client.Futures;
import io.pinlog.server.transport.ShortSliceThreadFactory;
import io.pinlog.server.transport.TimeSlices;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads of a node. The submitters of each executor bound its queue. */
public final class NodeThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeThreads.class);
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();
  private static final int APPLY_THREAD_COUNT = Math.clamp(PROCESSOR_COUNT, 2, 8);
  private static final int READ_THREAD_COUNT = Math.clamp(PROCESSOR_COUNT, 4, 16);
  private static final long APPLY_SLICE_NANOS = 1_000_000;
  private static final long LEADER_WAIT_NANOS = 1_000_000;
  private static final long FOLLOWER_WAIT_NANOS = 10_000_000;
  private static final int MAX_CONTROL_THREADS = 64;
  private static final Duration IDLE_BACKGROUND_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REJECTION_DELAY = Duration.ofMillis(10);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);

  private final Consumer<Throwable> fatalErrorHandler;
  private final ActivityMonitor activity = new ActivityMonitor();

  private final NodeLoop loop;
  private final EventLoop eventLoop;

  /** Grows on demand, so that a sync never queues behind reads or segment preparation. */
  private final ExecutorService logExecutor =
      createPool(
          new ShortSliceThreadFactory("pinlog-wal"),
          0,
          Integer.MAX_VALUE,
          new SynchronousQueue<>());

  /** A SynchronousQueue wakes the thread that ran last, whose caches are still warm. */
  private final ExecutorService applyPool =
      createPool(
          createYieldingFactory("pinlog-apply", APPLY_SLICE_NANOS),
          0,
          Integer.MAX_VALUE,
          new SynchronousQueue<>());

  /**
   * No request waits for a follower's state machine, so it neither preempts nor delays a leader's.
   */
  private final ExecutorService followerPool =
      createPool(
          createYieldingFactory("pinlog-follow", /* sliceNanos= */ 0),
          0,
          Integer.MAX_VALUE,
          new SynchronousQueue<>());

  private final CoalescingExecutor readExecutor;
  private final CoalescingExecutor leaderExecutor;
  private final CoalescingExecutor followerExecutor;
  private final ExecutorService readPool =
      createReadPool(createYieldingFactory("pinlog-read", TimeSlices.SHORT_SLICE_NANOS));
  private final ExecutorService scanExecutor =
      createReadPool(createYieldingFactory("pinlog-scan", /* sliceNanos= */ 0));
  private final ExecutorService controlExecutor =
      createPool(
          createYieldingFactory("pinlog-control", /* sliceNanos= */ 0),
          0,
          MAX_CONTROL_THREADS,
          new SynchronousQueue<>());

  public NodeThreads(Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    loop = new NodeLoop(fatalErrorHandler);
    eventLoop = loop.getEventLoop();
    leaderExecutor = createExecutor(applyPool, APPLY_THREAD_COUNT, LEADER_WAIT_NANOS);
    readExecutor = createExecutor(readPool, READ_THREAD_COUNT, LEADER_WAIT_NANOS);
    followerExecutor = createExecutor(followerPool, APPLY_THREAD_COUNT, FOLLOWER_WAIT_NANOS);
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public NodeLoop getLoop() {
    return loop;
  }

  public Executor getLogExecutor() {
    return logExecutor;
  }

  public Executor getApplyExecutor(boolean isLeader) {
    return isLeader ? leaderExecutor : followerExecutor;
  }

  /** Must be called periodically; see {@link CoalescingExecutor#maybeAddThread}. */
  public void maybeAddThreads() {
    if (!readPool.isShutdown()) {
      readExecutor.maybeAddThread();
    }
    leaderExecutor.maybeAddThread();
    followerExecutor.maybeAddThread();
  }

  public Executor getReadExecutor() {
    return readExecutor;
  }

  /** Runs the queries of {@code LocalGroup.isScan}. */
  public Executor getScanExecutor() {
    return scanExecutor;
  }

  /** Runs blocking membership operations, and rejects a task when all its threads are busy. */
  public Executor getControlExecutor() {
    return controlExecutor;
  }

  /** An exception in {@code task} is fatal. After shutdown, the task is discarded. */
  public void runOnLoop(Runnable task) {
    loop.runOnLoop(task);
  }

  /** Blocks until the event loop has run {@code task}. */
  public <T> T callOnLoop(Supplier<T> task) {
    return Futures.await(CompletableFuture.supplyAsync(task, eventLoop));
  }

  public void repeatOnLoop(Duration interval, Runnable task) {
    eventLoop.scheduleWithFixedDelay(
        () -> loop.runGuarded(task), 0, interval.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Waits {@code idleInterval} instead of {@code interval} while the node is idle. */
  public void repeatOnLoop(Duration interval, Duration idleInterval, Runnable task) {
    LoopTask loopTask = new LoopTask(interval, idleInterval, task);
    activity.addWakeupListener(() -> runOnLoop(loopTask));
    runOnLoop(loopTask);
  }

  /** See {@link ActivityMonitor}. */
  public void reportActivity() {
    activity.reportActivity();
  }

  /** See {@link ActivityMonitor}. */
  public boolean isIdle() {
    return activity.isIdle();
  }

  /** Like {@link #repeatInBackground}, but only every few seconds while the node is idle. */
  public void repeatWhileActive(String description, Duration interval, Runnable task) {
    Semaphore wakeups = new Semaphore(0);
    activity.addWakeupListener(wakeups::release);
    Pause pause =
        () -> {
          Duration timeout = activity.isIdle() ? IDLE_BACKGROUND_INTERVAL : interval;
          if (wakeups.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            wakeups.drainPermits();
          }
        };
    controlExecutor.execute(() -> repeatTask(description, pause, task));
  }

  /**
   * Repeats a blocking task on its own thread. A {@link PinlogException} is logged and the next run
   * retries; any other exception is fatal.
   */
  public void repeatInBackground(String description, Duration interval, Runnable task) {
    controlExecutor.execute(() -> repeatTask(description, () -> Thread.sleep(interval), task));
  }

  /** Runs a blocking task on its own thread. An exception is fatal, except during shutdown. */
  public void runInBackground(Runnable task) {
    try {
      controlExecutor.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error e) {
              if (!controlExecutor.isShutdown()) {
                fatalErrorHandler.accept(e);
              }
            }
          });
    } catch (RejectedExecutionException e) {
      if (!controlExecutor.isShutdown()) {
        CompletableFuture.delayedExecutor(REJECTION_DELAY.toMillis(), TimeUnit.MILLISECONDS)
            .execute(() -> runInBackground(task));
      }
    }
  }

  /** Interrupts and awaits all membership operations. */
  public void stopControlThreads() {
    controlExecutor.shutdownNow();
    stopPool(controlExecutor);
  }

  /** Awaits the running queries, and rejects later ones. */
  public void stopReadThreads() {
    stopPool(readPool);
    stopPool(scanExecutor);
  }

  @Override
  public void close() {
    stopControlThreads();
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    stopReadThreads();
    stopPool(applyPool);
    stopPool(followerPool);
    stopPool(logExecutor);
  }

  private void repeatTask(String description, Pause pause, Runnable task) {
    String lastError = "";
    try {
      while (!controlExecutor.isShutdown()) {
        try {
          task.run();
        } catch (PinlogException e) {
          String error = e.getFailure().getMessage();
          if (!error.equals(lastError) && !controlExecutor.isShutdown()) {
            LOG.info("{} will be retried: {}", description, error);
          }
          lastError = error;
        }
        pause.awaitNextRun();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException | Error e) {
      if (!controlExecutor.isShutdown()) {
        fatalErrorHandler.accept(e);
      }
    }
  }

  private CoalescingExecutor createExecutor(Executor pool, int maxThreadCount, long maxWaitNanos) {
    return new CoalescingExecutor(
        task -> pool.execute(() -> loop.runWithoutWakeups(task)),
        maxThreadCount,
        maxWaitNanos,
        System::nanoTime,
        loop::wakeUp);
  }

  private static void stopPool(ExecutorService pool) {
    pool.shutdown();
    if (!Uninterruptibles.awaitTerminationUninterruptibly(pool, SHUTDOWN_TIMEOUT)) {
      LOG.warn(
          "Threads are still running {} s after shutdown: {}", SHUTDOWN_TIMEOUT.toSeconds(), pool);
    }
  }

  private static ExecutorService createReadPool(ThreadFactory factory) {
    return createPool(factory, READ_THREAD_COUNT, READ_THREAD_COUNT, new LinkedBlockingQueue<>());
  }

  private static ExecutorService createPool(
      ThreadFactory factory, int coreCount, int maxCount, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(coreCount, maxCount, 1, TimeUnit.MINUTES, queue, factory);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  private interface Pause {
    void awaitNextRun() throws InterruptedException;
  }

  /** Each run replaces the one that is scheduled. Confined to the event loop. */
  private final class LoopTask implements Runnable {
    private final Duration interval;
    private final Duration idleInterval;
    private final Runnable task;
    private Future<?> nextRun = CompletableFuture.completedFuture(true);

    LoopTask(Duration interval, Duration idleInterval, Runnable task) {
      this.interval = interval;
      this.idleInterval = idleInterval;
      this.task = task;
    }

    @Override
    public void run() {
      nextRun.cancel(false);
      loop.runGuarded(task);
      nextRun =
          eventLoop.schedule(
              this, (activity.isIdle() ? idleInterval : interval).toNanos(), TimeUnit.NANOSECONDS);
    }
  }
}
