package io.pinlog.worker.logic;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Interrupts user code that exceeds its deadline, and keeps it from delaying other streams until
 * then.
 *
 * <p>Virtual threads are not preempted, so each busy call gets an additional carrier thread. Time
 * is counted in ticks of the watchdog, so a paused process or a long garbage collection does not
 * expire a call.
 *
 * <p>The JVM does not account allocations to virtual threads. A call is also interrupted if the old
 * generation grows by a quarter of the heap while it runs, before full collections stall every
 * stream.
 */
public final class LogicWatchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogicWatchdog.class);
  private static final long TICK_MS = 10;
  private static final int BUSY_TICK_COUNT = 2;
  private static final int MAX_ADDED_CARRIERS = 128;
  private static final long MAX_HEAP_GROWTH_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final List<MemoryPoolMXBean> OLD_GENERATION_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().matches(".*(Old|Tenured) Gen.*"))
          .toList();

  private final Set<Call> calls = ConcurrentHashMap.newKeySet(256);
  private final long stepTickCount;
  private final Thread thread;
  // Used only by the watchdog thread.
  private int addedCarrierCount;

  public LogicWatchdog(Duration stepTimeout) {
    stepTickCount = Math.max(BUSY_TICK_COUNT, stepTimeout.toMillis() / TICK_MS);
    thread = Thread.ofPlatform().name("logic-watchdog").daemon().start(this::runTicks);
  }

  /** Calls {@code logic} on the current thread, which is interrupted only during the call. */
  public <T> T runLogic(Supplier<T> logic) {
    return new Call(stepTickCount).run(logic);
  }

  /** Like {@link #runLogic}, with a new deadline whenever {@code logic} reads an item. */
  public <E, T> T runLogicPerItem(List<E> items, Function<List<E>, T> logic) {
    Call call = new Call(stepTickCount);
    return call.run(
        () ->
            logic.apply(
                Lists.transform(
                    items,
                    item -> {
                      call.restartDeadline();
                      return item;
                    })));
  }

  /** Calls user code whose timeout the caller enforces. */
  public <T> T runWithoutDeadline(Supplier<T> code) {
    return new Call(Long.MAX_VALUE).run(code);
  }

  @Override
  public void close() {
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void runTicks() {
    while (true) {
      try {
        Thread.sleep(TICK_MS);
        int busyCallCount = 0;
        long oldGenerationBytes =
            OLD_GENERATION_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
        for (Call call : calls) {
          busyCallCount += call.countTick(oldGenerationBytes) ? 1 : 0;
        }
        setAddedCarrierCount(Math.min(busyCallCount, MAX_ADDED_CARRIERS));
      } catch (InterruptedException e) {
        setAddedCarrierCount(0);
        return;
      } catch (OutOfMemoryError e) {
        // Logic has exhausted the heap and is about to fail. The next tick repeats the work.
      }
    }
  }

  private void setAddedCarrierCount(int count) {
    if (count == addedCarrierCount) {
      return;
    }
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    // The scheduler is shared by all workers in the process.
    synchronized (LogicWatchdog.class) {
      scheduler.setParallelism(scheduler.getParallelism() + count - addedCarrierCount);
    }
    addedCarrierCount = count;
    // The scheduler starts a carrier only when a task is submitted.
    Thread.startVirtualThread(() -> {});
  }

  private final class Call {
    private final Thread caller = Thread.currentThread();
    private final long maxTickCount;
    private long tickCount;
    private long runnableTickCount;
    private long initialHeapBytes;
    private boolean interrupted;
    private boolean finished;

    Call(long maxTickCount) {
      this.maxTickCount = maxTickCount;
    }

    <T> T run(Supplier<T> code) {
      try {
        calls.add(this);
        return code.get();
      } finally {
        finish();
        calls.remove(this);
      }
    }

    /** Returns whether the call has occupied its carrier thread for several ticks. */
    synchronized boolean countTick(long oldGenerationBytes) {
      // A short call can be suspended across one collection, so its first ticks are not compared.
      if (++tickCount <= BUSY_TICK_COUNT || oldGenerationBytes < initialHeapBytes) {
        initialHeapBytes = oldGenerationBytes;
      }
      boolean exceedsMemory =
          maxTickCount != Long.MAX_VALUE
              && oldGenerationBytes - initialHeapBytes > MAX_HEAP_GROWTH_BYTES;
      if (!finished && (tickCount > maxTickCount || exceedsMemory)) {
        caller.interrupt();
        boolean isFirstInterrupt = !interrupted;
        interrupted = true;
        if (exceedsMemory && isFirstInterrupt) {
          LOG.warn(
              "Interrupted logic during which the heap grew by more than {} bytes",
              MAX_HEAP_GROWTH_BYTES);
        }
      }
      runnableTickCount = caller.getState() == Thread.State.RUNNABLE ? runnableTickCount + 1 : 0;
      return runnableTickCount >= BUSY_TICK_COUNT;
    }

    synchronized void restartDeadline() {
      tickCount = 0;
    }

    private synchronized void finish() {
      finished = true;
      if (interrupted) {
        Thread.interrupted();
      }
    }
  }
}
