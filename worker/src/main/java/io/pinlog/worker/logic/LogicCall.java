package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.engine.loading.PausableThread;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.lang.management.ManagementFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One call of user code on the thread that creates this object, as the watchdog observes it. */
final class LogicCall {
  static final long TICK_MS = 10;
  static final int BUSY_TICK_COUNT = 2;

  /** A call that has computed for this long needs a long-call permit of its {@link CpuShare}. */
  static final int LONG_TICK_COUNT = 10;

  /** A call is expensive if it continues for this long after a tick has found it. */
  private static final long EXPENSIVE_NANOS = 200_000;

  /** The time after its deadline that a call has to react to the interrupt. */
  static final int GRACE_TICK_COUNT = 100;

  static final long NO_DEADLINE = Long.MAX_VALUE;

  private static final int EARLY_REPEAT_DIVISOR = 8;

  /** The heap grew during a call on a virtual thread, whose allocations the JVM does not count. */
  static final class HeapGrowthException extends RuntimeException {}

  /** The call was interrupted because its application had no free long-call permit. */
  static final class PreemptionException extends RuntimeException {}

  /** Empty if the call cannot be repeated on another thread, or has no single release. */
  final ByteString release;

  private final Thread caller = Thread.currentThread();
  private final long maxTickCount;
  private final long maxHeapGrowthBytes;
  private final @Nullable Consumer<PinlogException> abandonmentHandler;

  private final @Nullable CpuShare share;
  private CpuShare.@Nullable Permits heldPermit;
  private long firstTickNanos;
  private boolean preempted;
  private long tickCount;
  private long runnableTickCount;
  private long abandonedTickCount;
  private long initialHeapBytes;
  private boolean interrupted;
  private boolean heapExceeded;
  private boolean finished;

  private CollectorShares.@Nullable Share collectorShare;
  private long initialAllocatedBytes;
  private long reportedAllocatedBytes;
  private boolean hasSeenLongPause;
  private volatile boolean paused;

  /**
   * Without an {@code abandonmentHandler}, the call is only interrupted. It releases {@code
   * heldPermit}.
   */
  LogicCall(
      ByteString release,
      long maxTickCount,
      long maxHeapGrowthBytes,
      @Nullable Consumer<PinlogException> abandonmentHandler,
      @Nullable CpuShare share,
      CpuShare.@Nullable Permits heldPermit) {
    this.release = release;
    this.share = share;
    this.heldPermit = heldPermit;
    this.maxTickCount = maxTickCount;
    this.maxHeapGrowthBytes = maxHeapGrowthBytes;
    this.abandonmentHandler = abandonmentHandler;
  }

  /** Returns whether the call has occupied a carrier thread for several ticks. */
  synchronized boolean countTick(Supplier<Long> usedHeapBytes, long nowNanos) {
    if (finished || paused) {
      return false;
    }
    long heapBytes = ++tickCount < BUSY_TICK_COUNT ? 0 : usedHeapBytes.get();
    // A short call can be suspended across one collection, so its first ticks are not compared.
    if (tickCount <= BUSY_TICK_COUNT || heapBytes < initialHeapBytes) {
      initialHeapBytes = heapBytes;
    }
    // Only the repetition can be measured and paused, so it starts early.
    long growthLimitBytes =
        maxHeapGrowthBytes / (hasSeenLongPause && caller.isVirtual() ? EARLY_REPEAT_DIVISOR : 1);
    heapExceeded |=
        maxTickCount != NO_DEADLINE
            && heapBytes - initialHeapBytes > growthLimitBytes
            && (caller.isVirtual() || getAllocatedBytes() > maxHeapGrowthBytes);
    if (tickCount > maxTickCount || heapExceeded) {
      caller.interrupt();
      interrupted = true;
    }
    if (abandonmentHandler != null
        && tickCount - GRACE_TICK_COUNT > maxTickCount
        && abandonedTickCount++ == 0) {
      abandonmentHandler.accept(
          new PinlogException(
              Failure.newBuilder()
                  .setCode(ErrorCode.LOGIC_FAILED)
                  .setReason(LogicWatchdog.ABANDONED_REASON)
                  .setMessage(
                      "expected the code to return within %d ms, found it in a JDK method or a static initializer that cannot be interrupted"
                          .formatted(maxTickCount * TICK_MS))
                  .build()));
    }
    runnableTickCount = caller.getState() == Thread.State.RUNNABLE ? runnableTickCount + 1 : 0;
    if (tickCount == 1) {
      firstTickNanos = nowNanos;
    }
    if (share != null && Math.min(tickCount, runnableTickCount) >= BUSY_TICK_COUNT) {
      enforceShare(share);
    }
    return caller.isVirtual() && runnableTickCount >= BUSY_TICK_COUNT;
  }

  private void enforceShare(CpuShare owner) {
    owner.recordExpensiveSample();
    if (Math.min(tickCount, runnableTickCount) < LONG_TICK_COUNT
        || interrupted
        || owner.longCallPermits.equals(heldPermit)) {
      return;
    }
    if (owner.longCallPermits.tryAcquirePermit()) {
      releasePermit();
      heldPermit = owner.longCallPermits;
    } else {
      owner.recordPreemption();
      preempted = true;
      interrupted = true;
      caller.interrupt();
    }
  }

  /** Reports the allocations of this call, which is on a platform thread, to {@code account}. */
  synchronized void startMeasurement(CollectorShares.Share account) {
    collectorShare = account;
    initialAllocatedBytes = getAllocatedBytes();
    reportedAllocatedBytes = initialAllocatedBytes;
  }

  synchronized void reportAllocations() {
    if (collectorShare != null) {
      long allocatedBytes = getAllocatedBytes();
      collectorShare.addAllocatedBytes(allocatedBytes - reportedAllocatedBytes);
      reportedAllocatedBytes = allocatedBytes;
    }
  }

  /** Returns whether this call may have caused the long garbage collection that has just ended. */
  synchronized boolean recordLongPause() {
    hasSeenLongPause |= !release.isEmpty() && caller.getState() == Thread.State.RUNNABLE;
    return hasSeenLongPause;
  }

  /** Makes a measured call wait for its release's share. The wait does not count as its time. */
  synchronized void requestPause() {
    CollectorShares.Share account = collectorShare;
    if (account != null && account.getWaitNanos() > 0 && caller instanceof PausableThread thread) {
      thread.setPendingPause(
          () -> {
            paused = true;
            try {
              account.awaitResumption();
            } finally {
              paused = false;
            }
          });
    }
  }

  private void releasePermit() {
    if (heldPermit != null) {
      heldPermit.releasePermit();
    }
  }

  /** Only the caller may ask, after {@link #finishCall}. */
  boolean hasTimedOut() {
    return tickCount > maxTickCount;
  }

  /** Returns whether the call has kept running for {@code delayTickCount} after its abandonment. */
  synchronized boolean needsRestart(long delayTickCount) {
    return abandonedTickCount > delayTickCount;
  }

  synchronized void restartDeadline() {
    if (!interrupted) {
      tickCount = 0;
    }
  }

  /** Clears the interrupt, and throws if the outcome of the call must be discarded. */
  synchronized void finishCall(WorkerEnvironment environment) {
    finished = true;
    releasePermit();
    if (collectorShare != null && caller instanceof PausableThread thread) {
      thread.setPendingPause(null);
      reportAllocations();
      collectorShare.recordCall(reportedAllocatedBytes - initialAllocatedBytes);
      collectorShare = null;
    }
    if (tickCount > 0
        && runnableTickCount > 0
        && share != null
        && environment.getNanoTime() - firstTickNanos > EXPENSIVE_NANOS) {
      share.recordExpensiveSample();
    }
    if (interrupted) {
      Thread.interrupted();
    }
    if (abandonedTickCount > 0) {
      throw new CallAbandonedError();
    }
    if (preempted && !hasTimedOut()) {
      throw new PreemptionException();
    }
    if (heapExceeded) {
      throw caller.isVirtual()
          ? new HeapGrowthException()
          : new PinlogException(
              ErrorCode.LOGIC_FAILED,
              "the logic exceeded its memory limit of " + maxHeapGrowthBytes + " bytes",
              new OutOfMemoryError());
    }
  }

  /**
   * Computing an object's first identity hash costs more than the rest of the call's bookkeeping.
   */
  @Override
  public int hashCode() {
    return Long.hashCode(caller.threadId());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  private long getAllocatedBytes() {
    return ManagementFactory.getPlatformMXBean(ThreadMXBean.class)
        .getThreadAllocatedBytes(caller.threadId());
  }
}
