package io.pinlog.server.limits;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Divides a {@link MemoryBudget} among keys, such as stream types. A key may reserve half of what
 * the others leave. One that holds nothing gets any size, unless the budget is full. Thread-safe.
 */
public final class FairBudget {
  private static final long CONGESTED_WAIT_NANOS = 500_000_000;

  private record Waiter(long byteCount, long startNanos, CompletableFuture<Boolean> result) {}

  private final MemoryBudget budget;

  // Guarded by this.
  private final Map<String, Long> usedBytesByKey = new HashMap<>();
  private final Map<String, SequencedSet<Waiter>> waitersByKey = new LinkedHashMap<>();

  public FairBudget(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns whether the bytes are reserved. It does not overtake a waiter with the same key. */
  public synchronized boolean tryReserveBytes(String key, long byteCount) {
    return !waitersByKey.containsKey(key) && tryChargeBytes(key, byteCount);
  }

  /**
   * Yields true once the bytes are reserved, in the order of the calls with {@code key}, or false
   * after {@code timeout}. Completing the result with false withdraws the call.
   */
  public synchronized CompletableFuture<Boolean> reserveBytes(
      String key, long byteCount, Duration timeout) {
    boolean isReserved = tryReserveBytes(key, byteCount);
    if (isReserved || timeout.isZero()) {
      return CompletableFuture.completedFuture(isReserved);
    }
    Waiter waiter = new Waiter(byteCount, System.nanoTime(), new CompletableFuture<>());
    waitersByKey.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(waiter);
    var _ = waiter.result().thenRun(() -> removeWaiter(key, waiter));
    return waiter.result().completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Raises a reservation of {@code heldBytes} to {@code totalBytes}, ahead of the waiters. Returns
   * false if the other reservations fill the budget, or those of {@code key} three quarters of it.
   */
  synchronized boolean tryExtendBytes(String key, long heldBytes, long totalBytes) {
    long limitBytes = budget.getLimitBytes();
    if (budget.getUsedBytes() - heldBytes >= limitBytes
        || usedBytesByKey.getOrDefault(key, 0L) - heldBytes >= limitBytes / 4 * 3) {
      return false;
    }
    budget.chargeBytes(totalBytes - heldBytes);
    usedBytesByKey.merge(key, totalBytes - heldBytes, Long::sum);
    return true;
  }

  /** Returns whether the queue of {@code key} has lasted longer than a burst explains. */
  public synchronized boolean isCongested(String key) {
    SequencedSet<Waiter> waiters = waitersByKey.get(key);
    return waiters != null
        && System.nanoTime() - waiters.getFirst().startNanos() > CONGESTED_WAIT_NANOS;
  }

  public synchronized void releaseBytes(String key, long byteCount) {
    budget.releaseBytes(byteCount);
    usedBytesByKey.merge(key, -byteCount, Long::sum);
    usedBytesByKey.remove(key, 0L);
    admitWaiters();
  }

  private synchronized void removeWaiter(String key, Waiter waiter) {
    SequencedSet<Waiter> waiters = waitersByKey.get(key);
    if (waiters != null && waiters.remove(waiter)) {
      admitWaiters();
    }
  }

  /** A key whose waiter is admitted moves behind the other keys. */
  private void admitWaiters() {
    for (String key : List.copyOf(waitersByKey.keySet())) {
      SequencedSet<Waiter> waiters = waitersByKey.getOrDefault(key, new LinkedHashSet<>());
      int waiterCount = waiters.size();
      while (!waiters.isEmpty() && tryChargeBytes(key, waiters.getFirst().byteCount())) {
        Waiter waiter = waiters.removeFirst();
        // The waiter's callbacks must not run under this lock.
        Thread.startVirtualThread(
            () -> {
              if (!waiter.result().complete(true)) {
                releaseBytes(key, waiter.byteCount());
              }
            });
      }
      if (waiters.isEmpty()) {
        waitersByKey.remove(key);
      } else if (waiters.size() < waiterCount) {
        waitersByKey.remove(key);
        waitersByKey.put(key, waiters);
      }
    }
  }

  private boolean tryChargeBytes(String key, long byteCount) {
    long ownBytes = usedBytesByKey.getOrDefault(key, 0L);
    long otherBytes = budget.getUsedBytes() - ownBytes;
    if (ownBytes == 0
        ? budget.isExhausted()
        : ownBytes + byteCount > (budget.getLimitBytes() - otherBytes) / 2) {
      return false;
    }
    budget.chargeBytes(byteCount);
    usedBytesByKey.put(key, ownBytes + byteCount);
    return true;
  }
}
