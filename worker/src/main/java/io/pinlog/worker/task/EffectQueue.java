package io.pinlog.worker.task;

import com.google.protobuf.ByteString;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectOffer;
import io.pinlog.api.v1.EffectQueuePage;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.QueuedEffect;
import io.pinlog.api.v1.ReadEffectQueueRequest;
import io.pinlog.api.v1.Task;
import io.pinlog.client.Futures;
import io.pinlog.engine.task.Leases;
import io.pinlog.worker.deploy.job.Waits;
import io.pinlog.worker.effect.HandlerPolicies;
import io.pinlog.worker.environment.WakeupSignal;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.ownership.OwnedPartition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The head of one handler's queue in one partition. Its thread reads the store ahead of the polls,
 * and offers what it has to the handler's matcher. It ends once the queue stays empty. Thread-safe.
 *
 * <p>The matcher subtracts its grants from an offer, so a lease needs no new one. All partitions
 * share that node, and a backlog costs it one request for each half of a buffer.
 */
final class EffectQueue {
  private static final Logger LOG = LoggerFactory.getLogger(EffectQueue.class);
  private static final int MAX_BUFFERED_COUNT = 256;

  /** An offer is repeated, because its grant may reach a poller that has died. */
  private static final Duration OFFER_INTERVAL = Duration.ofSeconds(1);

  private static final Duration IDLE_OFFER_INTERVAL = Duration.ofSeconds(4);
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(2);
  private static final long IDLE_NANOS = Duration.ofSeconds(5).toNanos();

  private final RemoteTasks tasks;
  private final EffectName effect;
  private final OwnedPartition partition;
  private final WorkerEnvironment environment;
  private final WakeupSignal wakeups;
  private final AtomicLong wakeupCount = new AtomicLong();

  /** No effect that was queued under an earlier generation needs a local handler. */
  private final AtomicLong checkedGeneration = new AtomicLong();

  private final AtomicBoolean hasUnreadEffects = new AtomicBoolean();
  private final AtomicBoolean needsRewind = new AtomicBoolean();
  private final AtomicBoolean isOfferOutdated = new AtomicBoolean();

  // Guarded by this. An entry may be outdated, and then its lease fails.
  private final Deque<QueuedEffect> buffer = new ArrayDeque<>();

  // These belong to the thread.
  private ByteString cursor = ByteString.EMPTY;
  private int offeredCount;

  EffectQueue(RemoteTasks tasks, EffectName effect) {
    this.tasks = tasks;
    this.effect = effect;
    partition = tasks.partition;
    environment = partition.getEnvironment();
    wakeups = new WakeupSignal(environment);
  }

  /**
   * Announces an effect that has been queued under {@code generation}.
   *
   * @param rewinds whether it has returned to its former position, which may precede the cursor
   */
  void wakeUp(long generation, boolean rewinds) {
    if (rewinds) {
      needsRewind.set(true);
    }
    checkedGeneration.accumulateAndGet(generation, Math::min);
    hasUnreadEffects.set(true);
    wakeupCount.incrementAndGet();
    wakeups.wakeUp();
  }

  long getWakeupCount() {
    return wakeupCount.get();
  }

  /** Removes the first effects. The first one may exceed {@code maxBytes}. */
  synchronized List<QueuedEffect> takeEffects(int maxCount, int maxBytes) {
    List<QueuedEffect> taken = new ArrayList<>();
    long byteCount = 0;
    while (taken.size() < maxCount && !buffer.isEmpty()) {
      byteCount += buffer.getFirst().getRequestBytes();
      if (byteCount > maxBytes && !taken.isEmpty()) {
        break;
      }
      taken.add(buffer.removeFirst());
    }
    if (taken.size() < maxCount) {
      isOfferOutdated.set(true);
    }
    if (taken.size() < maxCount || needsRead()) {
      wakeups.wakeUp();
    }
    return taken;
  }

  /** Takes back an effect whose lease could not be attempted. It must not block the others. */
  synchronized void restoreEffect(QueuedEffect queued) {
    buffer.addLast(queued);
  }

  void runRounds() throws InterruptedException {
    long activeNanos = environment.getNanoTime();
    long refreshNanos = activeNanos;
    while (!partition.isRevoked()) {
      long startWakeupCount = wakeupCount.get();
      boolean isIdle = environment.getNanoTime() - activeNanos > IDLE_NANOS;
      try {
        Deployment deployment = tasks.getDeployment(effect);
        HandlerPolicies.Policy policy = tasks.effects.getPolicy(deployment, effect);
        releaseOutdatedEffects(deployment.getGeneration(), policy);
        if (needsRewind.getAndSet(false)) {
          rewindQueue();
        }
        boolean isEnding = isIdle && countEffects() == 0;
        if (isEnding) {
          // The last read starts at the beginning, so that the store decides that nothing is left.
          cursor = ByteString.EMPTY;
        }
        if ((isEnding || needsRead()) && fillBuffer()) {
          activeNanos = environment.getNanoTime();
          isIdle = false;
          isOfferOutdated.set(true);
        }
        if (isOfferOutdated.getAndSet(false)
            || isEnding
            || environment.getNanoTime() - refreshNanos >= 0) {
          sendOffer(policy.rateLimit());
          refreshNanos =
              environment.getNanoTime() + (isIdle ? IDLE_OFFER_INTERVAL : OFFER_INTERVAL).toNanos();
        }
        if (isEnding && isIdle && tasks.removeQueue(effect, this, startWakeupCount)) {
          return;
        }
      } catch (RuntimeException | OutOfMemoryError e) {
        hasUnreadEffects.set(true);
        isOfferOutdated.set(true);
        wakeups.wakeUp();
        if (!partition.isRevoked() && !PinlogException.from(e).isRetryable()) {
          LOG.warn("Cannot offer the effects of {}", EffectRequests.formatName(effect), e);
        }
        environment.sleepFor(OFFER_INTERVAL);
      }
      environment.sleepFor(MIN_ROUND_INTERVAL);
      if (!needsRead()) {
        wakeups.awaitWakeup(
            Duration.ofNanos(Math.max(0, refreshNanos - environment.getNanoTime())));
      }
    }
  }

  private boolean needsRead() {
    return hasUnreadEffects.get() && countEffects() <= MAX_BUFFERED_COUNT / 2;
  }

  private synchronized int countEffects() {
    return buffer.size();
  }

  /** Returns whether the store had more effects. */
  private boolean fillBuffer() {
    hasUnreadEffects.set(false);
    EffectQueuePage page = readPage(cursor, Math.max(1, MAX_BUFFERED_COUNT - countEffects()));
    if (page.getHasMore()) {
      hasUnreadEffects.set(true);
    }
    cursor = page.getCursor();
    synchronized (this) {
      buffer.addAll(page.getEffectsList());
    }
    return page.getEffectsCount() > 0;
  }

  private EffectQueuePage readPage(ByteString start, int maxCount) {
    return tasks.readQueue(
        ReadEffectQueueRequest.newBuilder()
            .setEffect(effect)
            .setCursor(start)
            .setMaxCount(maxCount));
  }

  private void sendOffer(EffectRateLimit rateLimit) {
    EffectOffer.Builder offer =
        EffectOffer.newBuilder()
            .setSlot(partition.getSlots().getStart())
            .setLeadershipNanos(partition.getAssignedNanos())
            .setTimeNanos(environment.getNanoTime())
            .setRateLimit(rateLimit);
    synchronized (this) {
      offer
          .setReadyCount(buffer.size())
          .setMaxRequestBytes(
              buffer.stream().mapToInt(QueuedEffect::getRequestBytes).max().orElse(0));
    }
    if (offer.getReadyCount() > 0 || offeredCount > 0) {
      Futures.await(
          tasks.cluster.execute(
              EffectRequests.createRequest(
                  EffectRequest.newBuilder().setEffect(effect).setOffer(offer))));
      offeredCount = offer.getReadyCount();
    }
  }

  /**
   * After a rollout, a queued effect may have a local handler or none, and no poll may ever come.
   * It then returns to the due index, whose scan decides again.
   */
  private void releaseOutdatedEffects(long generation, HandlerPolicies.Policy policy) {
    if (checkedGeneration.getAndSet(generation) >= generation
        || (policy.hasRemoteHandler() && !policy.hasLocalHandler())) {
      return;
    }
    try {
      for (EffectQueuePage page = readPage(ByteString.EMPTY, MAX_BUFFERED_COUNT);
          page.getEffectsCount() > 0;
          page = readPage(page.getCursor(), MAX_BUFFERED_COUNT)) {
        List<CompletableFuture<Optional<Task>>> releases =
            page.getEffectsList().stream()
                .map(QueuedEffect::getTask)
                .filter(task -> task.getRemote().getGeneration() < generation)
                .map(
                    task ->
                        Waits.startCall(
                            () ->
                                tasks.replaceTask(
                                    task, Leases.releaseTask(task, environment.getTimeMs()))))
                .toList();
        Futures.await(Futures.collectResults(releases));
      }
    } catch (RuntimeException | OutOfMemoryError e) {
      checkedGeneration.set(0);
      throw e;
    }
    rewindQueue();
  }

  private void rewindQueue() {
    synchronized (this) {
      buffer.clear();
    }
    hasUnreadEffects.set(true);
    isOfferOutdated.set(true);
    cursor = ByteString.EMPTY;
  }
}
