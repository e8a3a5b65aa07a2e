package io.pinlog.worker.effect;

import com.google.common.primitives.Ints;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.v1.AwaitGrantsRequest;
import io.pinlog.api.v1.AwaitPermitsRequest;
import io.pinlog.api.v1.EffectGrant;
import io.pinlog.api.v1.EffectOffer;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.api.v1.EffectResponse;
import io.pinlog.api.v1.EffectStatus;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a handler's polls meet the partitions that have its effects, and where its
 * rate is counted. It stores nothing: partitions repeat their offers, and pollers their waits. A
 * grant leases nothing by itself, so a poller that has died costs no attempt. Thread-safe.
 */
public final class EffectMatcher {
  /** Also how long a poller that has died can take a grant. */
  private static final long MAX_WAIT_MS = 3_000;

  private static final long OFFER_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MIN_THROTTLE_NANOS = Duration.ofMillis(5).toNanos();
  private static final int MAX_GRANT_COUNT = 16;
  private static final int MAX_GRANTED_BYTES = 8 << 20;

  private record Offer(EffectOffer content, long arrivalNanos, int remainingCount) {}

  private final class Waiter {
    final long sequence = waiterCount++;
    final boolean isPoll;
    final int maxCount;
    final WakeupSignal wakeups = new WakeupSignal(environment);
    @Nullable EffectResponse response;

    Waiter(boolean isPoll, int maxCount) {
      this.isPoll = isPoll;
      this.maxCount = maxCount;
    }

    SequencedSet<Waiter> getQueue() {
      return isPoll ? polls : permitWaiters;
    }
  }

  private final WorkerEnvironment environment;

  // Guarded by this. The offers are by slot, and take turns.
  private final SequencedMap<Integer, Offer> offers = new LinkedHashMap<>();
  private final SequencedSet<Waiter> polls = new LinkedHashSet<>();
  private final SequencedSet<Waiter> permitWaiters = new LinkedHashSet<>();
  private final TokenBucket bucket = new TokenBucket();
  private long waiterCount;

  public EffectMatcher(WorkerEnvironment environment) {
    this.environment = environment;
  }

  public synchronized void updateLimit(EffectRateLimit limit) {
    bucket.updateLimit(limit, environment.getNanoTime());
  }

  public synchronized boolean hasLimit() {
    return bucket.getRate() > 0;
  }

  public synchronized void addOffer(EffectOffer offer) {
    updateLimit(offer.getRateLimit());
    if (offer.getReadyCount() > 0) {
      offers.put(
          offer.getSlot(), new Offer(offer, environment.getNanoTime(), offer.getReadyCount()));
    } else {
      offers.remove(offer.getSlot());
    }
    serveWaiters(null);
  }

  public synchronized EffectStatus getStatus() {
    offers.values().removeIf(this::isExpired);
    return EffectStatus.newBuilder()
        .setReadyCount(offers.values().stream().mapToLong(Offer::remainingCount).sum())
        .setWaitingPollCount(polls.size())
        .setMaxAttemptsPerSecond(bucket.getRate())
        .build();
  }

  /** Blocks for a few seconds at most, and may return no grant. */
  public EffectResponse awaitGrants(AwaitGrantsRequest request) throws InterruptedException {
    return awaitResponse(addWaiter(/* isPoll= */ true, request.getMaxCount()), request.getWaitMs());
  }

  /** Blocks for a few seconds at most, and may return no permit. */
  public EffectResponse awaitPermits(AwaitPermitsRequest request) throws InterruptedException {
    updateLimit(request.getRateLimit());
    return awaitResponse(addWaiter(/* isPoll= */ false, request.getMaxCount()), MAX_WAIT_MS);
  }

  private synchronized Waiter addWaiter(boolean isPoll, int maxCount) {
    Waiter waiter = new Waiter(isPoll, maxCount);
    waiter.getQueue().add(waiter);
    return waiter;
  }

  private EffectResponse awaitResponse(Waiter waiter, long waitMs) throws InterruptedException {
    long deadlineNanos = environment.getNanoTime() + Math.clamp(waitMs, 0, MAX_WAIT_MS) * 1_000_000;
    try {
      for (long sleepNanos = computeSleepNanos(waiter, deadlineNanos);
          sleepNanos > 0;
          sleepNanos = computeSleepNanos(waiter, deadlineNanos)) {
        waiter.wakeups.awaitWakeup(Duration.ofNanos(sleepNanos));
      }
    } finally {
      removeWaiter(waiter);
    }
    return Objects.requireNonNullElse(waiter.response, EffectResponse.getDefaultInstance());
  }

  /** Only the next waiter wakes up for a token. */
  private synchronized long computeSleepNanos(Waiter waiter, long deadlineNanos) {
    serveWaiters(waiter);
    long nowNanos = environment.getNanoTime();
    long remainingNanos = waiter.response == null ? deadlineNanos - nowNanos : 0;
    return waiter.equals(findNextWaiter())
        ? Math.min(remainingNanos, Math.max(MIN_THROTTLE_NANOS, bucket.computeDelayNanos(nowNanos)))
        : remainingNanos;
  }

  private synchronized void removeWaiter(Waiter waiter) {
    if (waiter.getQueue().remove(waiter)) {
      serveWaiters(null);
    }
  }

  /** Serves the waiters in order of arrival. {@code caller} needs no wakeup. */
  private void serveWaiters(@Nullable Waiter caller) {
    for (Waiter next = findNextWaiter(); next != null; next = findNextWaiter()) {
      int count = Math.min(next.maxCount, bucket.countTokens(environment.getNanoTime()));
      if (count > 0) {
        next.response = next.isPoll ? createGrants(count) : createPermits(count);
        next.getQueue().remove(next);
      }
      if (!next.equals(caller)) {
        next.wakeups.wakeUp();
      }
      if (count <= 0) {
        return;
      }
    }
  }

  /** Returns the oldest waiter that needs only a token. */
  private @Nullable Waiter findNextWaiter() {
    Waiter permitWaiter = permitWaiters.isEmpty() ? null : permitWaiters.getFirst();
    if (polls.isEmpty() || findNextOffer() == null) {
      return permitWaiter;
    }
    Waiter poll = polls.getFirst();
    return permitWaiter == null || poll.sequence < permitWaiter.sequence ? poll : permitWaiter;
  }

  private @Nullable Offer findNextOffer() {
    while (!offers.isEmpty() && isExpired(offers.firstEntry().getValue())) {
      offers.pollFirstEntry();
    }
    return offers.isEmpty() ? null : offers.firstEntry().getValue();
  }

  private boolean isExpired(Offer offer) {
    return environment.getNanoTime() - offer.arrivalNanos() > OFFER_TIMEOUT_NANOS;
  }

  private EffectResponse createPermits(int count) {
    bucket.takeTokens(count);
    return EffectResponse.newBuilder().setPermitCount(count).build();
  }

  private EffectResponse createGrants(int maxCount) {
    EffectResponse.Builder response = EffectResponse.newBuilder();
    int remainingCount = maxCount;
    int remainingBytes = MAX_GRANTED_BYTES;
    for (Offer offer = findNextOffer();
        offer != null && response.getGrantsCount() < MAX_GRANT_COUNT;
        offer = findNextOffer()) {
      EffectOffer content = offer.content();
      int requestBytes = Math.clamp(content.getMaxRequestBytes(), 1, MAX_GRANTED_BYTES);
      int count = Ints.min(remainingCount, offer.remainingCount(), remainingBytes / requestBytes);
      if (count == 0) {
        break;
      }
      offers.remove(content.getSlot());
      if (count < offer.remainingCount()) {
        offers.put(
            content.getSlot(),
            new Offer(content, offer.arrivalNanos(), offer.remainingCount() - count));
      }
      long ageNanos = environment.getNanoTime() - offer.arrivalNanos();
      response.addGrants(
          EffectGrant.newBuilder()
              .setSlot(content.getSlot())
              .setLeadershipNanos(content.getLeadershipNanos())
              .setDeadlineNanos(
                  content.getTimeNanos() + ageNanos + EffectRequests.GRANT_TIMEOUT_MS * 1_000_000)
              .setCount(count)
              .setMaxBytes(count * requestBytes));
      remainingCount -= count;
      remainingBytes -= count * requestBytes;
    }
    bucket.takeTokens(maxCount - remainingCount);
    return response.build();
  }
}
