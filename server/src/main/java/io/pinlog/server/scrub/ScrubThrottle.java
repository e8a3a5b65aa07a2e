package io.pinlog.server.scrub;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.pinlog.api.Backoff;
import io.pinlog.client.Futures;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Paces and counts the reads of one scrub. Once it is cancelled, from any thread, every wait throws
 * {@link CancellationException}.
 */
public final class ScrubThrottle {
  private static final int STEP_BYTES = 64 << 10;
  private static final Backoff POLL_BACKOFF = new Backoff(5, 1_000);

  private final RateLimiter limiter;
  private final AtomicLong nodeBytes;
  private final CountDownLatch cancellation = new CountDownLatch(1);
  private long scrubbedBytes;
  private long pacedBytes;

  /** All scrubs of a node share {@code limiter} and {@code nodeBytes}. */
  ScrubThrottle(RateLimiter limiter, AtomicLong nodeBytes) {
    this.limiter = limiter;
    this.nodeBytes = nodeBytes;
  }

  /** Records a read, and blocks as the rate limit requires. */
  public void acquireBytes(long sizeBytes) {
    scrubbedBytes += sizeBytes;
    for (; pacedBytes + STEP_BYTES <= scrubbedBytes; pacedBytes += STEP_BYTES) {
      sleepUnlessCancelled(0);
      limiter.acquire(STEP_BYTES);
    }
    nodeBytes.addAndGet(sizeBytes);
  }

  /** Polls with a growing interval until {@code condition} holds. */
  public void waitUntil(BooleanSupplier condition) {
    for (long delayMs = POLL_BACKOFF.initialMs();
        !condition.getAsBoolean();
        delayMs = POLL_BACKOFF.computeNextDelayMs(delayMs)) {
      sleepUnlessCancelled(delayMs);
    }
  }

  /** Like {@link Futures#await}, but cancellable. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return Futures.await(future);
  }

  long getScrubbedBytes() {
    return scrubbedBytes;
  }

  void cancelScrub() {
    cancellation.countDown();
  }

  void sleepUnlessCancelled(long delayMillis) {
    if (Uninterruptibles.awaitUninterruptibly(cancellation, delayMillis, TimeUnit.MILLISECONDS)) {
      throw new CancellationException("The scrub was cancelled");
    }
  }
}
