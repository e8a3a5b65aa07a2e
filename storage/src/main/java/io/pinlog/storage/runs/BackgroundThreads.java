package io.pinlog.storage.runs;

import io.pinlog.storage.runs.file.RunKind;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The threads that all stores of a node share. They exist only while there is work. */
public final class BackgroundThreads implements BackgroundExecutor, AutoCloseable {
  /** The flushes, one merge for each kind of run, and the read queues. */
  private final ScheduledThreadPoolExecutor pool =
      new ScheduledThreadPoolExecutor(
          RunEnvironment.MAX_FLUSH_TASK_COUNT
              + RunKind.ALL.size()
              + RunEnvironment.READ_QUEUE_COUNT,
          Thread.ofPlatform().name("pinlog-store-", 0).daemon().factory());

  public BackgroundThreads() {
    pool.setKeepAliveTime(1, TimeUnit.MINUTES);
    pool.allowCoreThreadTimeOut(true);
  }

  @Override
  public void scheduleTask(long delayNanos, Runnable task) {
    try {
      var _ = pool.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      // A view may outlive the threads, and its runs must still be closed.
      task.run();
    }
  }

  @Override
  public void delayCaller(long delayNanos) {
    LockSupport.parkNanos(delayNanos);
  }

  /** Must follow the closing of the stores. */
  @Override
  public void close() {
    pool.shutdown();
  }
}
