package io.pinlog.worker.environment;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.ThreadMXBean;
import io.pinlog.api.ClockLimits;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.engine.Release;
import io.pinlog.engine.loading.PausableThread;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;

/** The environment of a real process. */
public final class SystemEnvironment implements WorkerEnvironment {
  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  // A concurrent collector reports its cycles separately from their pauses.
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();
  private volatile @Nullable ClusterTime clusterTime;

  /**
   * The node and its worker share the monotonic clock, so a step of the wall clock shows at once.
   */
  @Override
  public long getTimeMs() {
    ClusterTime reference = clusterTime;
    long localMs = System.currentTimeMillis();
    if (reference == null) {
      return localMs;
    }
    long clusterMs =
        TimeUnit.NANOSECONDS.toMillis(getNanoTime()) + reference.getMonotonicOffsetMs();
    return ClockLimits.isWithinSkew(localMs, clusterMs) ? localMs : clusterMs;
  }

  @Override
  public void setClusterTime(ClusterTime time) {
    clusterTime = time;
  }

  @Override
  public boolean isTimeDisputed() {
    ClusterTime reference = clusterTime;
    return reference != null && (reference.getDisputed() || isOutdated(reference));
  }

  @Override
  public boolean isTimeContradicted() {
    ClusterTime reference = clusterTime;
    return reference != null && (reference.getContradicted() || isOutdated(reference));
  }

  private boolean isOutdated(ClusterTime reference) {
    // In the other order, a pause between the two readings would look like a jump ahead.
    long wallTimeMs = System.currentTimeMillis();
    long offsetMs = wallTimeMs - TimeUnit.NANOSECONDS.toMillis(getNanoTime());
    return reference.hasLocalOffsetMs()
        && ClockLimits.hasJumpedAhead(reference.getLocalOffsetMs(), offsetMs);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public UUID createUniqueId() {
    return UUID.randomUUID();
  }

  @Override
  public boolean awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    try {
      future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | CancellationException | TimeoutException e) {
      return future.isDone();
    }
  }

  @Override
  public void sleepFor(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
  }

  /**
   * A carrier reads one queue of the scheduler until that is empty, and {@link Thread#yield} puts
   * the caller back into that queue. The threads that a platform thread has started or woken are in
   * other queues, and would not run while the caller has work.
   */
  @Override
  public void yieldCarrier() {
    if (scheduler.getQueuedVirtualThreadCount() > 0) {
      LockSupport.parkNanos(1);
    }
  }

  @Override
  public void startPlatformThread(String name, Runnable task) {
    new PausableThread(name, task).start();
  }

  @Override
  public long getCollectionPauseMs() {
    return collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }

  @Override
  public long getAllocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class).getTotalThreadAllocatedBytes();
  }

  @Override
  public CompletableFuture<?> startTicker(
      Duration interval, Runnable tick, CompletableFuture<?> end) {
    return CompletableFuture.runAsync(
        () -> {
          while (!end.isDone()) {
            Uninterruptibles.sleepUninterruptibly(interval.toNanos(), TimeUnit.NANOSECONDS);
            tick.run();
          }
        },
        task -> startPlatformThread("worker-ticker", task));
  }

  @Override
  public Release loadRelease(byte[] jar) {
    return Release.load(jar);
  }
}
