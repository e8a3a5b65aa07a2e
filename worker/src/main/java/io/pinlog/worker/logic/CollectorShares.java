package io.pinlog.worker.logic;

import com.google.protobuf.ByteString;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the garbage collection pauses that one release causes to a fraction of the elapsed time.
 * Consecutive pauses would otherwise delay each stage of another application's step
 * (journal/isolation.md). Thread-safe.
 *
 * <p>A release whose call is running during long or frequent pauses becomes <i>measured</i>: its
 * calls run on platform threads, whose allocations the JVM counts. Each pause is charged to it in
 * proportion to those, and its calls wait until the elapsed time covers the charge.
 */
final class CollectorShares {
  /** Pauses beyond the share make the running releases measured once they add up to this. */
  static final long MAX_EXCESS_MS = 30;

  /** A release's pauses may take the reciprocal of this as their fraction of the time. */
  static final int ELAPSED_TIME_FACTOR = 10;

  /** A release is measured until this many consecutive calls have allocated little. */
  static final int SMALL_CALL_COUNT = 32;

  private static final long MAX_SMALL_CALL_BYTES = 1 << 20;

  /** The most time without pauses that counts towards a later charge. */
  private static final long MAX_CREDIT_NANOS = 100_000_000;

  /** Shorter than the timeout of a permit, which a waiting call may hold. */
  private static final long MAX_WAIT_NANOS = 1_500_000_000;

  private final Map<ByteString, Share> sharesByRelease = new ConcurrentHashMap<>();
  private final WorkerEnvironment environment;

  // Used only by the ticker.
  private long totalPauseMs;
  private long totalAllocatedBytes;
  private long excessMs;

  CollectorShares(WorkerEnvironment environment) {
    this.environment = environment;
    totalPauseMs = environment.getCollectionPauseMs();
  }

  /** Returns null unless {@code release} is measured. */
  @Nullable Share findShare(ByteString release) {
    return sharesByRelease.isEmpty() ? null : sharesByRelease.get(release);
  }

  /** Charges the pauses since the previous tick. The only application is never measured. */
  void countTick(Collection<LogicCall> calls, boolean hasSeveralApplications) {
    long pauseMs = environment.getCollectionPauseMs() - totalPauseMs;
    totalPauseMs += pauseMs;
    excessMs =
        Math.clamp(excessMs + pauseMs - LogicCall.TICK_MS / ELAPSED_TIME_FACTOR, 0, MAX_EXCESS_MS);
    if (pauseMs == 0 || !hasSeveralApplications) {
      return;
    }
    long allocatedBytes = environment.getAllocatedBytes() - totalAllocatedBytes;
    totalAllocatedBytes += allocatedBytes;
    calls.forEach(LogicCall::reportAllocations);
    sharesByRelease.values().forEach(share -> share.chargePause(pauseMs, allocatedBytes));
    boolean isExcessive = excessMs == MAX_EXCESS_MS;
    excessMs = isExcessive ? 0 : excessMs;
    for (LogicCall call : calls) {
      if (isExcessive && call.recordLongPause()) {
        sharesByRelease.computeIfAbsent(call.release, Share::new);
      }
      call.requestPause();
    }
  }

  /** The account of one measured release. */
  final class Share {
    private final ByteString release;
    private long unchargedBytes;
    private int smallCallCount;
    private long resumeNanos = environment.getNanoTime();

    private Share(ByteString release) {
      this.release = release;
    }

    synchronized void addAllocatedBytes(long byteCount) {
      unchargedBytes += byteCount;
    }

    /** Notes that a call has ended after allocating {@code byteCount} in all. */
    void recordCall(long byteCount) {
      if (countSmallCalls(byteCount) >= SMALL_CALL_COUNT) {
        sharesByRelease.remove(release, this);
      }
    }

    private synchronized int countSmallCalls(long byteCount) {
      smallCallCount = byteCount > MAX_SMALL_CALL_BYTES ? 0 : smallCallCount + 1;
      return smallCallCount;
    }

    /** {@code allocatedBytes} are those of the whole process since the previous pause. */
    private synchronized void chargePause(long pauseMs, long allocatedBytes) {
      double fraction = (double) unchargedBytes / Math.max(1, allocatedBytes);
      long chargeNanos = (long) (Math.min(1, fraction) * pauseMs * 1e6);
      unchargedBytes = 0;
      long waitNanos = Math.max(getWaitNanos(), -chargeNanos - MAX_CREDIT_NANOS);
      resumeNanos =
          environment.getNanoTime()
              + Math.min(waitNanos + ELAPSED_TIME_FACTOR * chargeNanos, MAX_WAIT_NANOS);
    }

    /** Returns how long a call must still wait. It is negative while the release has credit. */
    synchronized long getWaitNanos() {
      return resumeNanos - environment.getNanoTime();
    }

    /** Blocks until the elapsed time covers the pauses that have been charged so far. */
    void awaitResumption() {
      long waitNanos = getWaitNanos();
      try {
        if (waitNanos > 0) {
          environment.sleepFor(Duration.ofNanos(waitNanos));
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
