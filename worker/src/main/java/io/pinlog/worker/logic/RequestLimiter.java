package io.pinlog.worker.logic;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bounds the requests in flight. The others wait in order, without a thread. Thread-safe. */
final class RequestLimiter {
  private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private final AtomicInteger pendingReleaseCount = new AtomicInteger();
  private int freePermitCount;

  RequestLimiter(int maxRequestCount) {
    freePermitCount = maxRequestCount;
  }

  /** Calls {@code sender}, which must not block, once a permit is free. */
  <T> CompletableFuture<T> submitRequest(Supplier<CompletableFuture<T>> sender) {
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    CompletableFuture<T> response =
        permit.thenCompose(_ -> sender.get()).whenComplete((_, _) -> releasePermit());
    if (acquireOrQueue(permit)) {
      permit.complete(true);
    }
    return response;
  }

  private synchronized boolean acquireOrQueue(CompletableFuture<Boolean> permit) {
    if (freePermitCount == 0) {
      waiters.add(permit);
      return false;
    }
    freePermitCount--;
    return true;
  }

  /** A loop, because requests that fail at once would otherwise recurse. */
  private void releasePermit() {
    if (pendingReleaseCount.getAndIncrement() == 0) {
      do {
        CompletableFuture<Boolean> waiter = pollWaiterOrFreePermit();
        if (waiter != null) {
          waiter.complete(true);
        }
      } while (pendingReleaseCount.decrementAndGet() > 0);
    }
  }

  private synchronized @Nullable CompletableFuture<Boolean> pollWaiterOrFreePermit() {
    if (waiters.isEmpty()) {
      freePermitCount++;
    }
    return waiters.poll();
  }
}
