package io.pinlog.worker.effect;

import io.pinlog.api.EffectRequests;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AwaitPermitsRequest;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.client.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Gets the permits of one local handler's attempts from its {@link EffectMatcher}. A worker has one
 * request outstanding for all its waiting attempts. Thread-safe.
 */
public final class RatePermits {
  private final RequestExecutor executor;
  private final EffectName effect;
  private final AtomicInteger waiterCount = new AtomicInteger();
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private final AtomicInteger permitCount = new AtomicInteger();
  private volatile CompletableFuture<Boolean> returnedPermit = new CompletableFuture<>();

  /** Guarded by the lock. It stays outstanding if a returned permit ends the wait. */
  private CompletableFuture<Boolean> request = CompletableFuture.completedFuture(true);

  public RatePermits(RequestExecutor executor, EffectName effect) {
    this.executor = executor;
    this.effect = effect;
  }

  /** Blocks until an attempt may start. Throws a retryable failure if the matcher is down. */
  public void acquirePermit(EffectRateLimit limit) throws InterruptedException {
    waiterCount.incrementAndGet();
    try {
      lock.lockInterruptibly();
      try {
        while (permitCount.getAndUpdate(count -> Math.max(0, count - 1)) == 0) {
          awaitPermits(limit);
        }
      } finally {
        lock.unlock();
      }
    } finally {
      if (waiterCount.decrementAndGet() == 0) {
        // A permit of an interrupted waiter must not add to a later burst.
        permitCount.set(0);
      }
    }
  }

  /** Passes the permit of an attempt that has not run on to the next waiter, if there is one. */
  public void returnPermit() {
    addPermits(1);
    returnedPermit.complete(true);
  }

  private void awaitPermits(EffectRateLimit limit) {
    returnedPermit = new CompletableFuture<>();
    if (permitCount.get() > 0) {
      return;
    }
    if (request.isDone()) {
      request = requestPermits(limit);
    }
    Futures.await(CompletableFuture.anyOf(request, returnedPermit));
  }

  /** Permits do not accumulate, because they would start their attempts together. */
  private void addPermits(int count) {
    if (waiterCount.get() > 0) {
      permitCount.accumulateAndGet(count, Math::max);
    }
  }

  private CompletableFuture<Boolean> requestPermits(EffectRateLimit limit) {
    var permits =
        AwaitPermitsRequest.newBuilder().setMaxCount(lock.getQueueLength() + 1).setRateLimit(limit);
    return executor
        .execute(
            EffectRequests.createRequest(
                EffectRequest.newBuilder().setEffect(effect).setAwaitPermits(permits)))
        .thenApply(
            response -> {
              addPermits(response.getEffect().getPermitCount());
              return true;
            });
  }
}
