package io.pinlog.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Bounds the pages of upcast reads in memory. A converter that is stuck in JDK code never returns,
 * so its page loses the permit to a waiting read. {@link io.pinlog.worker.logic.ProjectorPermits}
 * bounds such pages. Thread-safe.
 */
final class PagePermits {
  /** How long the conversion of one record may keep a permit that another read waits for. */
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

  final class Permit implements AutoCloseable {
    private volatile long startNanos;
    private volatile boolean converting;

    <T> T runConversion(Supplier<T> conversion) {
      startNanos = nanoClock.getAsLong();
      converting = true;
      try {
        return conversion.get();
      } finally {
        converting = false;
      }
    }

    private boolean isStalled() {
      return converting && nanoClock.getAsLong() - startNanos >= STALL_TIMEOUT.toNanos();
    }

    @Override
    public void close() {
      if (heldPermits.remove(this)) {
        semaphore.release();
      }
    }
  }

  private final Semaphore semaphore;
  private final LongSupplier nanoClock;
  private final Set<Permit> heldPermits = ConcurrentHashMap.newKeySet();

  /** Only the first waiting read polls, so reads get their permits in order of arrival. */
  private final ReentrantLock queueLock = new ReentrantLock(true);

  PagePermits(int permitCount, LongSupplier nanoClock) {
    this.semaphore = new Semaphore(permitCount);
    this.nanoClock = nanoClock;
  }

  Permit acquirePermit() {
    queueLock.lock();
    try {
      while (!Uninterruptibles.tryAcquireUninterruptibly(semaphore, CHECK_INTERVAL)) {
        heldPermits.stream().filter(Permit::isStalled).forEach(Permit::close);
      }
      Permit permit = new Permit();
      heldPermits.add(permit);
      return permit;
    } finally {
      queueLock.unlock();
    }
  }
}
