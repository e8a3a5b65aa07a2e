package io.pinlog.worker.environment;

import io.pinlog.api.ClockLimits;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.engine.Release;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Every source of nondeterminism in a worker, apart from the cluster and the order in which its
 * virtual threads run. Thread-safe.
 *
 * <p>Worker code may start virtual threads and wait without a timeout on futures, locks and
 * semaphores. It must not use {@link Object#wait}, or block while it holds a monitor: the JVM ends
 * those waits from a thread that the simulator does not control.
 */
public interface WorkerEnvironment {
  /** Returns the wall-clock time, which may jump in either direction. */
  long getTimeMs();

  /** Makes {@link #getTimeMs} follow {@code time} while the local wall clock differs from it. */
  default void setClusterTime(ClusterTime time) {}

  /** Returns whether no majority of the node and its peers confirms {@link #getTimeMs}. */
  default boolean isTimeDisputed() {
    return false;
  }

  /** Returns whether {@link #getTimeMs} is disputed, and too far from the peers' to be stored. */
  default boolean isTimeContradicted() {
    return false;
  }

  /** Returns the time of a new record. Throws {@code UNAVAILABLE} if it is contradicted. */
  default long getRecordTimeMs(String streamId) {
    if (isTimeContradicted()) {
      throw ClockLimits.createContradictionError(streamId);
    }
    return getTimeMs();
  }

  /** Returns the value of a monotonic clock. */
  long getNanoTime();

  /** Returns how long garbage collections have paused this process in all. */
  default long getCollectionPauseMs() {
    return 0;
  }

  /** Returns the bytes that this process has allocated on its heap in all. */
  default long getAllocatedBytes() {
    return 0;
  }

  /** Returns an ID that no other call, in any process, returns. */
  UUID createUniqueId();

  /** Returns whether {@code future} completes, normally or not, within {@code timeout}. */
  boolean awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException;

  default void sleepFor(Duration duration) throws InterruptedException {
    awaitCompletion(new CompletableFuture<>(), duration);
  }

  /** Lets the virtual threads that wait for a carrier run, which cannot preempt the caller. */
  @SuppressWarnings("ThreadPriorityCheck")
  default void yieldCarrier() {
    Thread.yield();
  }

  /** Runs {@code task} on a daemon thread that does not occupy a carrier of virtual threads. */
  void startPlatformThread(String name, Runnable task);

  /**
   * Calls {@code tick} periodically, even while every carrier thread is busy, until {@code end}
   * completes.
   *
   * @return a future that completes after the last call
   */
  CompletableFuture<?> startTicker(Duration interval, Runnable tick, CompletableFuture<?> end);

  Release loadRelease(byte[] jar);
}
